package peer

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"plenum/internal/replica"
)

func TestConcurrentCallsReceiveTheirOwnReplies(t *testing.T) {
	pair := startPair(t, &stubReplica{})
	sizes := []int{0, 1, 500, maxRecordSize - 20, maxRecordSize, maxDirectSize - 40, maxDirectSize + 1, socketBufferSize, 1 << 20}
	var group errgroup.Group
	for range 16 {
		group.Go(func() error {
			for range 40 {
				offset, size := rand.IntN(1<<20), sizes[rand.IntN(len(sizes))]
				query, err := pair.Query(t.Context(), newQuery(offset))
				if err != nil {
					return err
				}
				applied, err := pair.Apply(t.Context(), newApply(offset, size))
				if err != nil {
					return err
				}
				body, err := pair.ReadBody(t.Context(), &replica.ReadBodyRequest{Offset: int64(offset), Length: int64(size)})
				if err != nil {
					return err
				}
				if query.ClockFloor != uint64(offset) || applied.ClockFloor != uint64(offset) || !bytes.Equal(body.Data, testContent[offset:][:size]) {
					return fmt.Errorf("wrong reply for offset %d and size %d", offset, size)
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
}

func TestOversizedMessageFailsOnlyItsCall(t *testing.T) {
	pair := startPair(t, &stubReplica{})
	_, err := pair.Apply(t.Context(), newApply(0, replica.MaxMessageSize))
	require.ErrorIs(t, err, replica.ErrTooLarge)
	_, err = pair.ReadBody(t.Context(), &replica.ReadBodyRequest{Length: replica.MaxMessageSize})
	require.ErrorIs(t, err, replica.ErrTooLarge)
	_, err = pair.Apply(t.Context(), newApply(0, replica.MaxMessageSize-100))
	require.NoError(t, err)
	require.Empty(t, pair.client.GetStats()[1].LastError)
}

func TestStatsCountFramesPerLaneOnBothSides(t *testing.T) {
	pair := startPair(t, &stubReplica{})
	_, err := pair.Apply(t.Context(), newApply(0, 100_000))
	require.NoError(t, err)
	time.Sleep(3 * heartbeatInterval)
	client, server := pair.client.GetStats()[1], pair.server.GetStats()[0]
	require.Equal(t, "b", client.Name)
	written := client.Lanes[replica.LaneWrite]
	require.InDelta(t, 100_050, written.SentBytes, 50)
	require.Equal(t, LaneStats{SentBytes: written.ReceivedBytes, ReceivedBytes: written.SentBytes}, server.Lanes[replica.LaneWrite])
	require.Zero(t, client.Lanes[replica.LaneQuery])
}

func TestAddressMayBeHostName(t *testing.T) {
	_, address := startServer(t, newOptions(1, ""), &stubReplica{})
	client := startNode(t, newOptions(0, strings.Replace(address, "127.0.0.1", "localhost", 1)))
	client.waitUntilConnected(t, true)
}

func TestCallDuringStartupWaitsForFirstDial(t *testing.T) {
	_, address := startServer(t, newOptions(1, ""), &stubReplica{})
	started := time.Now()
	client := startNode(t, newOptions(0, address))
	if err := callLane(t.Context(), replica.NewClient(client.GetTransport(1)), replica.LaneQuery); err != nil {
		require.GreaterOrEqual(t, time.Since(started), peerSilenceTicks*heartbeatInterval, "failed early: %v", err)
	}
}

func TestBlockedLaneDoesNotDelayOthers(t *testing.T) {
	gate := newGate()
	pair := startPair(t, &stubReplica{onRequest: gate.block})
	for range 100 {
		go func() { _, _ = pair.WriteBlob(t.Context(), &replica.WriteBlobRequest{Data: testContent[:1<<20]}) }()
	}
	gate.waitUntilBlocked(t, laneLimits[replica.LaneBlob].handlerCount)
	_, err := pair.GetStatus(t.Context(), &replica.StatusRequest{})
	require.NoError(t, err)
}

func TestBlockedQueryDoesNotStallItsLane(t *testing.T) {
	gate := newGate()
	pair := startPair(t, &stubReplica{onRequest: gate.block})
	results := make(chan error, 10)
	for range cap(results) {
		go func() { results <- callLane(t.Context(), pair, replica.LaneQuery) }()
	}
	gate.waitUntilBlocked(t, cap(results))
	_, err := pair.GetStatus(t.Context(), &replica.StatusRequest{})
	require.NoError(t, err)
	close(gate.opened)
	for range cap(results) {
		require.NoError(t, receiveValue(t, results))
	}
}

func TestCloseFailsCallsAndWaitsForHandlers(t *testing.T) {
	gate := newGate()
	pair := startPair(t, &stubReplica{onRequest: gate.block})
	results := make(chan error, 1)
	go func() { results <- callLane(t.Context(), pair, replica.LaneWrite) }()
	gate.waitUntilBlocked(t, 1)
	require.NoError(t, pair.server.Close())
	require.Zero(t, gate.blockedCount.Load())
	require.ErrorIs(t, receiveValue(t, results), replica.ErrUnreachable)
	require.NoError(t, pair.client.Close())
	require.ErrorIs(t, callLane(t.Context(), pair, replica.LaneQuery), replica.ErrUnreachable)
}

func TestServeReturnsWhenListenerOrNetworkCloses(t *testing.T) {
	node, results := startNode(t, Options{Secret: []byte("s"), Names: []string{"a"}, Addresses: []string{""}}), make(chan error, 1)
	listener := openListener(t)
	go func() { results <- node.Serve(listener, nil) }()
	require.NoError(t, listener.Close())
	require.ErrorIs(t, receiveValue(t, results), net.ErrClosed)

	listener = openListener(t)
	go func() { results <- node.Serve(listener, nil) }()
	require.NoError(t, node.Close())
	require.NoError(t, receiveValue(t, results))
	_, err := listener.Accept()
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestNewRejectsInvalidOptions(t *testing.T) {
	for expected, change := range map[string]func(*Options){
		"secret is empty":           func(o *Options) { o.Secret = nil },
		"member count 0":            func(o *Options) { o.Names = nil },
		"member count 16":           func(o *Options) { o.Names = make([]string, 16) },
		"1 addresses for 2 members": func(o *Options) { o.Addresses = o.Addresses[:1] },
		"own member index 2":        func(o *Options) { o.Self = 2 },
	} {
		options := newOptions(0, "")
		change(&options)
		_, err := New(options)
		require.ErrorContains(t, err, expected)
	}
}
