package peer

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"plenum/internal/replica"
)

const transferSize = 64 << 10

// transfers move transferSize bytes in one direction, and check them.
var transfers = map[replica.Lane]func(ctx context.Context, client replica.Replica) error{
	replica.LaneWrite: func(ctx context.Context, client replica.Replica) error {
		_, err := client.Apply(ctx, newApply(3, transferSize))
		return err
	},
	replica.LaneRead: func(ctx context.Context, client replica.Replica) error {
		reply, err := client.ReadBody(ctx, &replica.ReadBodyRequest{Offset: 5, Length: transferSize})
		if err == nil && !bytes.Equal(reply.Data, testContent[5:][:transferSize]) {
			return errors.New("reply has other content")
		}
		return err
	},
}

func startRenewingPair(t *testing.T, target replica.Replica, renewalBytes uint64) *testPair {
	return startPair(t, target, func(options *Options) { options.keyRenewalBytes = renewalBytes })
}

func (p *testPair) getConnections(lane replica.Lane) []*outboundConnection {
	return p.client.members[1].session.Load().lanes[lane].getConnections()
}

func TestKeysAreRenewedInEachDirectionWithoutFailedCall(t *testing.T) {
	t.Parallel()
	const renewalBytes = 32 << 20
	for lane, transfer := range transfers {
		pair := startRenewingPair(t, &stubReplica{}, renewalBytes)
		ctx, stop := context.WithCancel(t.Context())
		var callers errgroup.Group
		for range 8 {
			callers.Go(func() (err error) {
				for err == nil && ctx.Err() == nil {
					err = transfer(t.Context(), pair)
					// Loopback could otherwise reach this test's small key limit within one tick.
					for pair.getConnections(lane)[0].socket.getKeyUsage() > 3*renewalBytes && ctx.Err() == nil {
						time.Sleep(pollInterval)
					}
				}
				return err
			})
		}
		// Equal keying material would mean equal keys.
		keyingMaterials := map[string]bool{}
		for len(keyingMaterials) < 3 {
			state := pair.getConnections(lane)[0].source.(*tls.Conn).ConnectionState()
			material, err := state.ExportKeyingMaterial("test", nil, 32)
			require.NoError(t, err)
			keyingMaterials[string(material)] = true
			require.Empty(t, pair.client.GetStats()[1].LastError)
			time.Sleep(pollInterval)
		}
		stop()
		require.NoError(t, callers.Wait())
		waitUntil(t, func() bool { return len(pair.getConnections(lane)) == 1 })
		require.Empty(t, pair.client.GetStats()[1].LastError)
	}
}

func TestCallOutlivesRenewalAndDelaysNoOther(t *testing.T) {
	t.Parallel()
	gate := newGate()
	var requestCount atomic.Int64
	pair := startRenewingPair(t, &stubReplica{onRequest: func(ctx context.Context) {
		if requestCount.Add(1) == 1 {
			gate.block(ctx)
		}
	}}, transferSize)
	first := pair.getConnections(replica.LaneWrite)[0]
	result := make(chan error, 1)
	go func() { result <- transfers[replica.LaneWrite](t.Context(), pair) }()
	gate.waitUntilBlocked(t, 1)
	waitUntil(t, func() bool { return len(pair.getConnections(replica.LaneWrite)) == 2 })
	require.NoError(t, callLane(t.Context(), pair, replica.LaneWrite))

	time.Sleep(laneSilenceTicks*heartbeatInterval + time.Second)
	close(gate.opened)
	require.NoError(t, receiveValue(t, result))
	waitUntil(t, func() bool { return first.socket.SetDeadline(time.Time{}) != nil })
	require.NoError(t, callLane(t.Context(), pair, replica.LaneWrite))
	require.Empty(t, pair.client.GetStats()[1].LastError)
}

func TestFailedRenewalKeepsConnectionUntilKeyLimit(t *testing.T) {
	t.Parallel()
	pair := startRenewingPair(t, &stubReplica{}, transferSize)
	pair.proxy.IsRefusing.Store(true)
	for range keyLimitFactor - 1 {
		require.NoError(t, transfers[replica.LaneRead](t.Context(), pair))
		waitUntil(t, func() bool { return pair.client.log.countMatches("cannot renew the keys") == 1 })
	}
	require.Empty(t, pair.client.GetStats()[1].LastError)
	_ = transfers[replica.LaneRead](t.Context(), pair) // The session can end before the reply is complete.
	waitUntil(t, func() bool { return pair.client.log.countMatches("its renewal has failed") == 1 })
}

func TestDefaultKeyLimitIsBelowThatOfAESGCM(t *testing.T) {
	require.Less(t, float64(keyLimitFactor*defaultKeyRenewalBytes), math.Pow(2, 24.5)*maxRecordSize)
}
