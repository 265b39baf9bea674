package peer

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
	"plenum/internal/testproxy"
)

// faults maps a name to a function that starts or ends that fault.
var faults = map[string]func(p *testproxy.Proxy, isActive bool){
	"pause":          (*testproxy.Proxy).SetStalled,
	"drop to server": func(p *testproxy.Proxy, isActive bool) { p.ToServer.IsDropping.Store(isActive) },
	"drop to client": func(p *testproxy.Proxy, isActive bool) { p.ToClient.IsDropping.Store(isActive) },
	"drop both ways": func(p *testproxy.Proxy, isActive bool) {
		p.ToServer.IsDropping.Store(isActive)
		p.ToClient.IsDropping.Store(isActive)
	},
	"kill": (*testproxy.Proxy).SetDown,
}

func TestFaultFailsCallsOnAllLanesUntilItEnds(t *testing.T) {
	t.Parallel()
	for name, setFault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			gate := newGate()
			pair := startPair(t, &stubReplica{onRequest: gate.block})
			results := make(chan error, replica.LaneCount)
			for lane := range replica.LaneCount {
				go func() { results <- callLane(t.Context(), pair, lane) }()
			}
			gate.waitUntilBlocked(t, cap(results))
			started := time.Now()
			setFault(pair.proxy, true)
			for range cap(results) {
				require.ErrorIs(t, receiveValue(t, results), replica.ErrUnreachable)
			}
			require.ErrorIs(t, callLane(t.Context(), pair, replica.LaneWrite), replica.ErrUnreachable)
			stats := pair.client.GetStats()[1]
			require.False(t, stats.Connected)
			require.NotEmpty(t, stats.LastError)
			require.True(t, stats.Since.After(started))
			require.EqualValues(t, 2, stats.Lanes[replica.LaneWrite].DroppedCalls)

			time.Sleep(3 * heartbeatInterval)
			setFault(pair.proxy, false)
			pair.client.waitUntilConnected(t, true)
			gate.waitUntilBlocked(t, 0) // The old connections' contexts have ended.
			close(gate.opened)
			for lane := range replica.LaneCount {
				require.NoError(t, callLane(t.Context(), pair, lane))
			}
			require.Equal(t, 1, pair.client.log.countMatches("peer unreachable"))
			if name != "kill" {
				require.Equal(t, 1, pair.client.log.countMatches("no bytes received for"), "expected the peer timeout")
			}
		})
	}
}

func TestServerCancelsHandlersOfSilentClient(t *testing.T) {
	t.Parallel()
	gate := newGate()
	pair := startPair(t, &stubReplica{onRequest: gate.block})
	go func() { _ = callLane(t.Context(), pair, replica.LaneWrite) }()
	gate.waitUntilBlocked(t, 1)
	faults["drop both ways"](pair.proxy, true)
	gate.waitUntilBlocked(t, 0)
}

func TestIdlePeerStaysConnected(t *testing.T) {
	t.Parallel()
	pair := startPair(t, &stubReplica{})
	time.Sleep(laneSilenceTicks*heartbeatInterval + time.Second)
	require.Empty(t, pair.client.GetStats()[1].LastError)
}

func TestPeerWithAllHandlersBusyStaysConnected(t *testing.T) {
	t.Parallel()
	gate := newGate()
	pair := startPair(t, &stubReplica{onRequest: gate.block})
	results, handlerCount := make(chan error), 0
	for lane, limit := range laneLimits {
		handlerCount += limit.handlerCount
		for range limit.handlerCount + 1 {
			go func() { results <- callLane(t.Context(), pair, replica.Lane(lane)) }()
		}
	}
	gate.waitUntilBlocked(t, handlerCount)
	time.Sleep(detectionTime)
	require.EqualValues(t, handlerCount, gate.blockedCount.Load())
	close(gate.opened)
	for range handlerCount + len(laneLimits) {
		require.NoError(t, receiveValue(t, results))
	}
}

func TestLongTransferOnSlowLinkSucceeds(t *testing.T) {
	t.Parallel()
	pair := startPair(t, &stubReplica{})
	pair.proxy.ToServer.IsSlow.Store(true)
	pair.proxy.ToClient.IsSlow.Store(true)
	_, err := pair.Apply(t.Context(), newApply(0, 1<<20))
	require.NoError(t, err)
	_, err = pair.ReadBody(t.Context(), &replica.ReadBodyRequest{Length: 1 << 20})
	require.NoError(t, err)
}

func TestRestartedPeerIsReconnected(t *testing.T) {
	t.Parallel()
	pair := startPair(t, &stubReplica{})
	require.NoError(t, pair.server.Close())
	pair.client.waitUntilConnected(t, false)
	_, address := startServer(t, newOptions(1, ""), &stubReplica{})
	pair.proxy.SetTarget(address)
	pair.client.waitUntilConnected(t, true)
	require.NoError(t, callLane(t.Context(), pair, replica.LaneQuery))
}

func TestInboundProbeRequestsRedial(t *testing.T) {
	t.Parallel()
	pair := startPair(t, &stubReplica{})
	listener := openListener(t)
	go func() { _ = pair.client.Serve(listener, &stubReplica{}) }()
	// The request stays in the channel, because the session to b is up.
	startNode(t, newOptions(1, listener.Addr().String()))
	receiveValue(t, pair.client.members[1].redial)
}

// BenchmarkFailure reports the longest time to detect each fault, and to
// reconnect after it.
func BenchmarkFailure(b *testing.B) {
	for name, setFault := range faults {
		b.Run(name, func(b *testing.B) {
			pair := startPair(b, &stubReplica{})
			var detection, recovery time.Duration
			measure := func(isActive bool) time.Duration {
				time.Sleep(2*heartbeatInterval + rand.N(heartbeatInterval))
				started := time.Now()
				setFault(pair.proxy, isActive)
				pair.client.waitUntilConnected(b, !isActive)
				return time.Since(started)
			}
			for b.Loop() {
				detection, recovery = max(detection, measure(true)), max(recovery, measure(false))
			}
			b.ReportMetric(float64(detection.Milliseconds()), "max-detection-ms")
			b.ReportMetric(float64(recovery.Milliseconds()), "max-recovery-ms")
		})
	}
}
