package peer

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/testproxy"
)

const (
	testTimeout  = 30 * time.Second
	pollInterval = 2 * time.Millisecond
	// detectionTime is long enough for a false alarm to have been raised.
	detectionTime = 3 * peerSilenceTicks * heartbeatInterval
)

var testNames = []string{"a", "b"}

// TestMain fails the run if a goroutine of this package outlives the tests.
func TestMain(m *testing.M) {
	code := m.Run()
	for deadline := time.Now().Add(5 * time.Second); code == 0; time.Sleep(pollInterval) {
		buffer := make([]byte, 1<<20)
		_, others, _ := strings.Cut(string(buffer[:runtime.Stack(buffer, true)]), "\n\n")
		if !strings.Contains(others, "plenum/internal/peer") {
			break
		}
		if time.Now().After(deadline) {
			fmt.Fprintf(os.Stderr, "leaked goroutines:\n%s\n", others)
			code = 1
		}
	}
	os.Exit(code)
}

// stubReplica derives each reply from its request.
type stubReplica struct {
	replica.Replica
	// onRequest, if set, runs at the start of each method but GetStatus.
	onRequest func(ctx context.Context)
}

var testContent = bytes.Repeat([]byte("0123456789abcdefg"), replica.MaxMessageSize/16)

func (s *stubReplica) runHook(ctx context.Context) {
	if s.onRequest != nil {
		s.onRequest(ctx)
	}
}

func (s *stubReplica) GetStatus(context.Context, *replica.StatusRequest) (*replica.StatusReply, error) {
	return &replica.StatusReply{}, nil
}

func (s *stubReplica) Query(ctx context.Context, request *replica.QueryRequest) (*replica.QueryReply, error) {
	s.runHook(ctx)
	return &replica.QueryReply{Header: replica.Header{ClockFloor: request.Keys[0].Version.Time}}, nil
}

func (s *stubReplica) Apply(ctx context.Context, request *replica.ApplyRequest) (*replica.ApplyReply, error) {
	s.runHook(ctx)
	item := request.Items[0]
	if !bytes.Equal(item.Body, testContent[item.Version.Time:][:item.Size]) {
		return nil, replica.ErrDamaged
	}
	results := make([]replica.ApplyResult, len(request.Items))
	return &replica.ApplyReply{Header: replica.Header{ClockFloor: item.Version.Time}, Results: results}, nil
}

func (s *stubReplica) ReadBody(ctx context.Context, request *replica.ReadBodyRequest) (*replica.DataReply, error) {
	s.runHook(ctx)
	return &replica.DataReply{Data: testContent[request.Offset:][:request.Length]}, nil
}

func (s *stubReplica) WriteBlob(ctx context.Context, _ *replica.WriteBlobRequest) (*replica.Header, error) {
	s.runHook(ctx)
	return &replica.Header{}, nil
}

func (s *stubReplica) Scan(ctx context.Context, _ *replica.ScanRequest) (*replica.ScanReply, error) {
	s.runHook(ctx)
	return &replica.ScanReply{}, nil
}

func newQuery(tag int) *replica.QueryRequest {
	return &replica.QueryRequest{Keys: []record.KeyVersion{{Key: "tile", Version: record.Version{Time: uint64(tag)}}}}
}

func newApply(offset, size int) *replica.ApplyRequest {
	entry := replica.Entry{Record: record.Record{Version: record.Version{Time: uint64(offset)}, Size: int64(size)}}
	return &replica.ApplyRequest{Items: []replica.Item{{Entry: entry, Body: testContent[offset:][:size]}}}
}

// callLane makes one small call on lane.
func callLane(ctx context.Context, client replica.Replica, lane replica.Lane) (err error) {
	switch lane {
	case replica.LaneQuery:
		_, err = client.Query(ctx, newQuery(0))
	case replica.LaneRead:
		_, err = client.ReadBody(ctx, &replica.ReadBodyRequest{})
	case replica.LaneWrite:
		_, err = client.Apply(ctx, newApply(0, 1))
	case replica.LaneBlob:
		_, err = client.WriteBlob(ctx, &replica.WriteBlobRequest{})
	default:
		_, err = client.Scan(ctx, &replica.ScanRequest{})
	}
	return err
}

// logBuffer collects log output.
type logBuffer struct {
	mutex sync.Mutex
	text  strings.Builder
}

func (b *logBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.Write(data)
}

func (b *logBuffer) countMatches(substring string) int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return strings.Count(b.text.String(), substring)
}

type testNode struct {
	*Network
	log *logBuffer
}

func openListener(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// newOptions returns the options of one of testNames that reaches the other at
// address.
func newOptions(self int, address string) Options {
	return Options{Secret: []byte("test secret"), Names: testNames, Self: self, Addresses: []string{address, address}}
}

func startNode(t testing.TB, options Options) *testNode {
	log := &logBuffer{}
	options.Logger = slog.New(slog.NewTextHandler(log, nil))
	network, err := New(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, network.Close()) })
	return &testNode{Network: network, log: log}
}

// startServer starts a node that serves target, and returns its address. The
// node dials a listener that never accepts.
func startServer(t testing.TB, options Options, target replica.Replica) (*testNode, string) {
	options.Addresses = slices.Repeat([]string{openListener(t).Addr().String()}, len(options.Names))
	node, listener := startNode(t, options), openListener(t)
	go func() { _ = node.Serve(listener, target) }()
	return node, listener.Addr().String()
}

// testPair is member a, which calls member b through a proxy.
type testPair struct {
	replica.Replica
	client, server *testNode
	proxy          *testproxy.Proxy
}

func startPair(t testing.TB, target replica.Replica, changes ...func(client *Options)) *testPair {
	server, address := startServer(t, newOptions(1, ""), target)
	proxy := testproxy.Start(t, address)
	options := newOptions(0, proxy.GetAddress())
	for _, change := range changes {
		change(&options)
	}
	client := startNode(t, options)
	client.waitUntilConnected(t, true)
	return &testPair{Replica: replica.NewClient(client.GetTransport(1)), client: client, server: server, proxy: proxy}
}

func (n *testNode) waitUntilConnected(t testing.TB, expected bool) {
	t.Helper()
	waitUntil(t, func() bool { return n.GetStats()[1-n.options.Self].Connected == expected })
}

func waitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, pollInterval)
}

func receiveValue[T any](t testing.TB, channel <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(testTimeout):
		require.FailNow(t, "timeout waiting for a channel")
	}
	return value
}

// gate blocks handlers until it is opened or their context ends.
type gate struct {
	opened       chan struct{}
	blockedCount atomic.Int64
}

func newGate() *gate { return &gate{opened: make(chan struct{})} }

func (g *gate) block(ctx context.Context) {
	g.blockedCount.Add(1)
	defer g.blockedCount.Add(-1)
	select {
	case <-g.opened:
	case <-ctx.Done():
	}
}

func (g *gate) waitUntilBlocked(t testing.TB, count int) {
	t.Helper()
	waitUntil(t, func() bool { return g.blockedCount.Load() == int64(count) })
}
