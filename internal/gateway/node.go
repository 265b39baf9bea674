package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/cpu"
)

const (
	// maxNodeCount leaves room for the old and the new address of each member.
	maxNodeCount = 64
	// After minRefusalCount refusals in a row, requests avoid a node for refusingDuration.
	minRefusalCount  = 3
	refusingDuration = time.Second
	// startTimeout bounds the wait for the first probe of a new node.
	startTimeout = 500 * time.Millisecond
)

// nodeState is the result of the last probe.
type nodeState int32

const (
	// stateDown is also the state before the first probe.
	stateDown nodeState = iota
	// stateNotCurrent is that of a node that drains, lacks a majority or is far behind.
	stateNotCurrent
	stateCurrent
)

func (s nodeState) String() string { return [...]string{"down", "not_current", "current"}[s] }

// node is one S3 port of the cluster.
type node struct {
	gateway *Gateway
	// url is SCHEME://address. tlsConfig is nil for HTTP.
	url, address string
	tlsConfig    *tls.Config
	// hashSeed depends only on the address, so that all gateways prefer the same node for a key.
	hashSeed uint64
	// ctx ends when the node leaves the list.
	ctx    context.Context
	cancel context.CancelFunc

	state atomic.Int32
	// hasProtocol is false for a node of a release without package gatewayprotocol, which gets only plain reads.
	hasProtocol atomic.Bool
	// silenceLimit is the number of ticks after which a node with an unanswered probe is silent.
	silenceLimit atomic.Int64
	// probeTick is when the first unanswered probe was sent, or 0.
	probeTick atomic.Int64
	// responseTick is the time of the last response headers, and successTick that of the last ones below 500 that a client got.
	responseTick, successTick atomic.Int64
	// refusalCount is the number of responses with 503 since the last success, and refusalTick the time of the last one.
	refusalCount, refusalTick atomic.Int64
	// departureCount is the number of requests that have left the node for free since it last answered a probe.
	departureCount atomic.Int64
	probeRequests  chan struct{}
	speed          speed

	_ cpu.CacheLinePad
	// pendingCount is the number of requests that the node has yet to answer. Downloads that wait for their clients do not count.
	pendingCount atomic.Int64
	samples      latencySamples
	_            cpu.CacheLinePad
	pool         pool
}

// parseNodeURL returns the canonical form of text, SCHEME://HOST:PORT.
func parseNodeURL(text string) (*url.URL, error) {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Hostname() == "" || parsed.User != nil ||
		strings.Trim(parsed.Path, "/") != "" || parsed.RawQuery != "" || parsed.Fragment != "" {
		return nil, fmt.Errorf("the node URL %.200q is invalid: expected http://HOST:PORT or https://HOST:PORT", text)
	}
	port := cmp.Or(parsed.Port(), map[string]string{"http": "80", "https": "443"}[parsed.Scheme])
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return nil, fmt.Errorf("the node URL %.200q is invalid: expected a port from 1 to 65535", text)
	}
	return &url.URL{Scheme: parsed.Scheme, Host: net.JoinHostPort(strings.ToLower(parsed.Hostname()), port)}, nil
}

func parseNodeURLs(texts []string) (urls []*url.URL, err error) {
	if len(texts) == 0 {
		return nil, errors.New("the node list is empty: expected the URL of at least one node")
	}
	if len(texts) > maxNodeCount {
		return nil, fmt.Errorf("the node list has %d URLs, and the limit is %d", len(texts), maxNodeCount)
	}
	for _, text := range texts {
		parsed, err := parseNodeURL(text)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(urls, func(other *url.URL) bool { return other.Host == parsed.Host }) {
			return nil, fmt.Errorf("the node list has the address %s twice", parsed.Host)
		}
		urls = append(urls, parsed)
	}
	return urls, nil
}

// SetNodes replaces the node list, unless a URL is invalid. A removed node finishes its requests.
func (g *Gateway) SetNodes(texts []string) error {
	urls, err := parseNodeURLs(texts)
	if err != nil {
		return err
	}
	g.nodesMutex.Lock()
	defer g.nodesMutex.Unlock()
	if g.ctx.Err() != nil {
		return errStopped
	}
	previous := g.getNodes()
	var nodes []*node
	var firstProbes []chan struct{}
	for _, nodeURL := range urls {
		if index := slices.IndexFunc(previous, func(n *node) bool { return n.url == nodeURL.String() }); index >= 0 {
			nodes = append(nodes, previous[index])
			continue
		}
		n, firstProbe := g.newNode(nodeURL), make(chan struct{})
		nodes, firstProbes = append(nodes, n), append(firstProbes, firstProbe)
		g.background.Go(func() { n.runProbes(firstProbe) })
	}
	ctx, cancel := context.WithTimeout(g.ctx, startTimeout)
	defer cancel()
	for _, firstProbe := range firstProbes {
		select {
		case <-firstProbe:
		case <-ctx.Done():
		}
	}
	g.nodes.Store(&nodes)
	for _, n := range previous {
		if !slices.Contains(nodes, n) {
			n.cancel()
		}
	}
	return nil
}

func (g *Gateway) newNode(nodeURL *url.URL) *node {
	n := &node{gateway: g, url: nodeURL.String(), address: nodeURL.Host, hashSeed: xxh3.HashString(nodeURL.Host), probeRequests: make(chan struct{}, 1)}
	if nodeURL.Scheme == "https" {
		n.tlsConfig = g.nodeTLS.Clone()
		n.tlsConfig.ServerName, n.tlsConfig.ClientSessionCache = nodeURL.Hostname(), tls.NewLRUClientSessionCache(1)
	}
	n.ctx, n.cancel = context.WithCancel(g.ctx)
	n.setSilenceLimit(computeSilenceLimit(0))
	n.pool.node, n.pool.open = n, map[*connection]struct{}{}
	return n
}

func (n *node) getState() nodeState { return nodeState(n.state.Load()) }

// getSilentTicks returns for how long the node has answered neither a probe nor any request.
func (n *node) getSilentTicks() int64 {
	probeTick := n.probeTick.Load()
	if probeTick == 0 {
		return 0
	}
	return n.gateway.tick.Load() - max(probeTick, n.responseTick.Load())
}

func (n *node) isResponsive() bool {
	return n.getState() != stateDown && n.getSilentTicks() < n.silenceLimit.Load()
}

// recordResponse takes the status of a final response to a request.
func (n *node) recordResponse(status int) {
	if status == http.StatusServiceUnavailable {
		n.refusalCount.Add(1)
		n.storeTick(&n.refusalTick)
	} else if status < http.StatusInternalServerError {
		if n.storeTick(&n.successTick); n.refusalCount.Load() > 0 {
			n.refusalCount.Store(0)
		}
	}
}

// isRefusing is true for a node that serves nothing, whatever its health check says. One that is only overloaded also
// finishes requests, each of which ends that state.
func (n *node) isRefusing() bool {
	return n.refusalCount.Load() >= minRefusalCount && n.gateway.tick.Load()-n.refusalTick.Load() < countTicks(refusingDuration)
}

// hasRoom is true for a node that has refused no request lately.
func (n *node) hasRoom() bool {
	refusalTick := n.refusalTick.Load()
	return refusalTick == 0 || n.gateway.tick.Load()-refusalTick >= countTicks(refusingDuration)
}

// storeTick leaves the cache line shared while the value does not change.
func (n *node) storeTick(target *atomic.Int64) {
	if tick := n.gateway.tick.Load(); target.Load() != tick {
		target.Store(tick)
	}
}
