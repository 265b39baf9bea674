package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	model "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"plenum/internal/peer"
	"plenum/internal/repair"
	"plenum/internal/replica"
	"plenum/internal/store"
)

const testToken = "test-token"

// newTestMonitor returns the monitor of a single voting node that calls onPoll before each answer.
func newTestMonitor(onPoll func()) *monitor {
	getStatus := func(context.Context, *replica.StatusRequest) (*replica.StatusReply, error) {
		onPoll()
		return &replica.StatusReply{Header: replica.Header{Voting: true}}, nil
	}
	return &monitor{
		template: Status{Node: "n0"}, members: []polledMember{{getStatus: getStatus}},
		listMembers: func() []int { return []int{0} }, getName: func(int) string { return "n0" },
		isReady: func() bool { return true }, getPeerStats: func() []peer.Stats { return make([]peer.Stats, 1) },
	}
}

// testServer is an admin port that counts its work and its descriptors.
type testServer struct {
	net.Listener

	pollCount, gatherCount, openCount, peakOpenCount atomic.Int64
	// hasLoggedRequest means that a request with the token has reached its handler.
	hasLoggedRequest atomic.Bool
}

// Write receives the server's log.
func (s *testServer) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "admin request") {
		s.hasLoggedRequest.Store(true)
	}
	return len(line), nil
}

type countedConnection struct {
	net.Conn
	countClose func()
}

func (c *countedConnection) Close() error {
	defer c.countClose()
	return c.Conn.Close()
}

func (s *testServer) Accept() (net.Conn, error) {
	connection, err := s.Listener.Accept()
	if err != nil {
		return nil, err
	}
	s.peakOpenCount.Store(max(s.peakOpenCount.Load(), s.openCount.Add(1)))
	return &countedConnection{connection, sync.OnceFunc(func() { s.openCount.Add(-1) })}, nil
}

func startServer(t *testing.T, options Options) *testServer {
	return startServerWithMonitor(t, options, func(s *testServer) *monitor { return newTestMonitor(func() { s.pollCount.Add(1) }) })
}

func startServerWithMonitor(t *testing.T, options Options, createMonitor func(*testServer) *monitor) *testServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	s := &testServer{Listener: listener}
	options.Tokens = append(options.Tokens, Token{Value: testToken})
	options.Traffic, options.Logger = NewTraffic(), slog.New(slog.NewTextHandler(s, nil))
	options.GetStoreMetrics = func() store.Metrics { return store.Metrics{} }
	gather := func() ([]*model.MetricFamily, error) {
		s.gatherCount.Add(1)
		return nil, nil
	}
	server := newServer(options, createMonitor(s), prometheus.GathererFunc(gather))
	served := make(chan error)
	go func() { served <- server.Serve(s) }()
	t.Cleanup(func() {
		require.NoError(t, server.Close())
		require.ErrorIs(t, <-served, http.ErrServerClosed)
	})
	return s
}

// fetchPath returns an error with the status and the body unless the status is 200.
func (s *testServer) fetchPath(client *http.Client, token, path string) error {
	response, err := client.Get("http://admin:" + token + "@" + s.Addr().String() + path)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%d %s", response.StatusCode, body)
	}
	return err
}

func newHTTPClient(t *testing.T) *http.Client {
	client := &http.Client{Transport: &http.Transport{}, Timeout: time.Minute}
	t.Cleanup(client.CloseIdleConnections)
	return client
}

func TestPollsAndRenderingDoNotGrowWithClientCount(t *testing.T) {
	t.Parallel()
	server, started := startServer(t, Options{}), time.Now()
	var clients errgroup.Group
	for index := range 150 {
		client := newHTTPClient(t)
		clients.Go(func() (err error) {
			for range 4 {
				err = errors.Join(err, server.fetchPath(client, "", []string{"/", "/v1/status", "/metrics"}[index%3]))
			}
			return err
		})
	}
	require.NoError(t, clients.Wait())
	maxRunCount := int64(1 + time.Since(started)/minRefreshInterval)
	for _, runCount := range []int64{server.pollCount.Load(), server.gatherCount.Load()} {
		require.LessOrEqual(t, runCount, maxRunCount)
		require.GreaterOrEqual(t, runCount, int64(4), "each of a client's requests needs a new result")
	}
}

func TestOtherClientsNeitherExceedTheLimitNorLockTheOperatorOut(t *testing.T) {
	const maxConnections, clientCount = 16, 100
	for name, request := range map[string]string{
		"silent":            "",
		"incomplete header": "GET / HTTP/1.1\r\n",
		"idle":              "GET /v1/status HTTP/1.1\r\nHost: a\r\n\r\n",
		"missing body":      "POST /v1/vouch HTTP/1.1\r\nHost: a\r\nContent-Length: 10\r\n\r\n",
		"never reading":     strings.Repeat("GET / HTTP/1.1\r\nHost: a\r\n\r\n", 500),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := startServer(t, Options{MaxConnections: maxConnections})
			profile := make(chan error, 1)
			go func() { profile <- server.fetchPath(newHTTPClient(t), testToken, "/debug/pprof/heap?seconds=1") }()
			require.Eventually(t, server.hasLoggedRequest.Load, time.Minute, time.Millisecond)
			for range clientCount {
				connection, err := net.Dial("tcp", server.Addr().String())
				require.NoError(t, err)
				defer connection.Close()
				_, err = io.WriteString(connection, request)
				require.NoError(t, err)
			}
			status, err := NewClient(server.Addr().String(), testToken).GetStatus(t.Context())
			require.NoError(t, err)
			require.Equal(t, "Healthy: 1 of 1 nodes vote", status.Headline)
			require.NoError(t, <-profile, "a request with the token must not be evicted")
			require.EqualValues(t, maxConnections, server.peakOpenCount.Load())
		})
	}
}

func TestOutdatedTokenIsRefused(t *testing.T) {
	t.Parallel()
	fetchProfile := func(isCurrent bool, err error) error {
		server := startServer(t, Options{Tokens: []Token{{testToken, func(context.Context) (bool, error) { return isCurrent, err }}}})
		return server.fetchPath(newHTTPClient(t), testToken, "/debug/pprof/heap")
	}
	require.NoError(t, fetchProfile(true, nil))
	require.ErrorContains(t, fetchProfile(false, nil), "401 this node's cluster.admin_token differs")
	require.ErrorContains(t, fetchProfile(false, errors.New("too few members")), "503 too few members")
}

func TestSharedResultIsNeverOlderThanTheCallerAllows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := sharedResult[time.Time]{compute: func() time.Time {
			defer time.Sleep(time.Second)
			return time.Now()
		}}
		getStart := func(maxAge time.Duration) time.Time {
			started, err := shared.get(t.Context(), maxAge)
			require.NoError(t, err)
			return started
		}
		go getStart(0)
		time.Sleep(time.Second / 2)
		called := time.Now()
		started := getStart(0)
		require.Equal(t, called.Add(time.Second/2), started)
		require.Equal(t, started, getStart(2*time.Second))
		require.Equal(t, started.Add(time.Second), getStart(time.Second))
	})
}

func TestHungLocalDiskEndsHealthyStatusAndAccumulatesNoCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var callCount atomic.Int64
		diskAnswers := make(chan struct{})
		m := newTestMonitor(func() {
			callCount.Add(1)
			<-diskAnswers
		})
		for range 3 {
			require.Equal(t, "no_majority: unreachable:n0", formatConditions(m.poll()))
		}
		require.EqualValues(t, 1, callCount.Load())
		close(diskAnswers)
		require.Equal(t, SeverityOK, m.poll().Severity)
		require.EqualValues(t, 2, callCount.Load(), "the late answer must not pass as a current one")
	})
}

type collectorFunc func(metricWriter)

func (collectorFunc) Describe(chan<- *prometheus.Desc) {}

func (f collectorFunc) Collect(output chan<- prometheus.Metric) { f(output) }

func TestMetricsShowStallsLossBacklogAndConfiguration(t *testing.T) {
	status := newStatus(func(n []NodeStatus) {
		n[0].Repair.CatchUp = &repair.Progress{Remaining: 10, SecondsLeft: 1}
		n[0].Repair.CatchUpBytes = &repair.Progress{Remaining: 5000, SecondsLeft: 50}
		n[0].Repair.Stalls = []repair.Stall{{Job: "scrub", Seconds: 90}, {Job: "catch-up", Seconds: 70}}
		n[0].Repair.PossibleDataLoss = "4 disks were empty"
		n[1].ConfigurationDifferences, n[1].BehindSeconds, n[1].DiskFull = []string{"s3.region"}, 7200, true
	})
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectorFunc(func(writer metricWriter) {
		writer.addClusterStatus(status)
		writer.addNodeStatus(status.getSelf())
	}))
	var text strings.Builder
	require.NoError(t, writeMetrics(&text, registry))
	for _, line := range []string{
		"catch_up_remaining_bytes 5000", "catch_up_remaining_seconds 50", `stalled_seconds{task="scrub"} 90`,
		"possible_data_loss 1", "disk_total_bytes 100", "failure_tolerance 2", `peer_behind_seconds{peer="n1"} 7200`,
		`peer_configuration_differences{peer="n1"} 1`, `condition{code="stalled",member="n0",severity="warning"} 1`,
	} {
		require.Contains(t, text.String(), "\nplenum_"+line+"\n")
	}
}

func TestRequestWithATruncatedBodyEnds(t *testing.T) {
	t.Parallel()
	connection, err := net.Dial("tcp", startServer(t, Options{}).Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(6*readTimeout)))
	_, err = io.WriteString(connection, "POST /v1/keys HTTP/1.1\r\nHost: node\r\nContent-Length: 2\r\n\r\n{")
	require.NoError(t, err)
	_, err = io.ReadAll(connection)
	require.NoError(t, err)
}
