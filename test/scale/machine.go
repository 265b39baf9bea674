package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"plenum/internal/config"
)

const (
	// waitTimeout bounds every wait that no case sets a limit for.
	waitTimeout = 90 * time.Minute
	// attemptTimeout bounds a request that is then repeated through the next node.
	attemptTimeout = 5 * time.Second
	// A poll follows the previous one after a hundredth of the time waited so far, within these bounds.
	minPollInterval, maxPollInterval = 20 * time.Millisecond, time.Second
)

// machine is a server or a load generator. All machines execute the same sequence of
// barriers, and each does the work of its role between them.
type machine struct {
	options
	history history
	logger  *slog.Logger
	// settings configure this server, or on a generator the first member.
	settings   *config.Config
	configPath string
	// server is nil on a generator.
	server *server
	// addresses and clients have an element for each member's S3 port.
	addresses []string
	clients   []*s3.Client

	barrierCount, wrongCount int
}

func newMachine(o options) (*machine, error) {
	paths, err := filepath.Glob(filepath.Join(o.clusterDirectory, "*", config.FileName))
	if err != nil || len(paths) < 3 {
		return nil, fmt.Errorf("--cluster %q: expected at least 3 files NAME/%s, found %d", o.clusterDirectory, config.FileName, len(paths))
	}
	if o.generatorCount < 1 || o.runCount < 1 || o.index < 0 || o.index >= len(paths)+o.generatorCount {
		return nil, fmt.Errorf("--generators %d, --runs %d, --index %d: expected positive counts, and the index of one of %d members or of a generator",
			o.generatorCount, o.runCount, o.index, len(paths))
	}
	if o.isLoadWarm && o.healthPath == "" && o.gatewayPort == 0 {
		return nil, errors.New("--warm: expected --health-path or --gateway-port, since one node is down when the load starts")
	}
	m := &machine{options: o, configPath: paths[0], logger: slog.New(slog.NewTextHandler(os.Stderr, nil)).With("machine", o.index)}
	if o.index < len(paths) {
		m.configPath, m.server = paths[o.index], &server{}
	}
	if m.settings, err = config.Load(m.configPath); err != nil {
		return nil, err
	}
	if m.history, err = newHistory(o.objectCount, len(paths)); err != nil {
		return nil, err
	}
	m.history.isScattered, m.history.hasLabSpacing = o.isScattered, o.hasLabSpacing
	for _, name := range m.settings.GetMemberNames() {
		peer, err := config.ParseMember(name + "=" + m.settings.Members[name])
		if err != nil {
			return nil, err
		}
		address := net.JoinHostPort(peer.Host, strconv.Itoa(peer.Port-config.PeerPortOffset))
		m.addresses = append(m.addresses, address)
		m.clients = append(m.clients, s3.New(s3.Options{
			BaseEndpoint: aws.String("http://" + address), UsePathStyle: true, Region: m.settings.S3.Region, Retryer: aws.NopRetryer{},
			Credentials: credentials.NewStaticCredentialsProvider(m.settings.Cluster.RootAccessKeyID, m.settings.Cluster.RootSecretAccessKey, ""),
		}))
	}
	if err := os.Mkdir(o.outputDirectory, 0o755); err != nil {
		return nil, fmt.Errorf("--output: %w", err)
	}
	return m, nil
}

// getVictimIndex returns the member that lags, restarts or diverges.
func (m *machine) getVictimIndex() int { return len(m.addresses) - 1 }

func (m *machine) isVictim() bool { return m.index == m.getVictimIndex() }

// isCoordinator reports whether this is the first generator, which makes the requests that are not load.
func (m *machine) isCoordinator() bool { return m.index == len(m.addresses) }

// getEndpoints returns the S3 URLs of all members but excludedIndex, which may be -1.
func (m *machine) getEndpoints(excludedIndex int) (endpoints []string) {
	for index, address := range m.addresses {
		if index != excludedIndex {
			endpoints = append(endpoints, "http://"+address)
		}
	}
	return endpoints
}

// exitOnError ends the run on all machines unless err is nil. The child processes end with this one.
func (m *machine) exitOnError(err error) {
	if err != nil {
		m.logger.Error("the run cannot continue", "error", err)
		m.publishFailure()
		os.Exit(1)
	}
}

// pollUntil calls check until it returns nil. At timeout, or when ctx ends, it returns the last error.
func pollUntil(ctx context.Context, timeout time.Duration, check func() error) error {
	for started := time.Now(); ; time.Sleep(min(max(time.Since(started)/100, minPollInterval), maxPollInterval)) {
		if err := check(); err == nil {
			return nil
		} else if time.Since(started) >= timeout || ctx.Err() != nil {
			return fmt.Errorf("timeout after %v: %w", time.Since(started).Round(time.Second), err)
		}
	}
}

// callAnyNode repeats request through one node after another until it succeeds.
func (m *machine) callAnyNode(ctx context.Context, request func(context.Context, *s3.Client) error) error {
	index := m.index - 1
	return pollUntil(ctx, waitTimeout, func() error {
		ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		index++
		return request(ctx, m.clients[index%len(m.clients)])
	})
}
