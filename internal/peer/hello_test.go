package peer

import (
	"context"
	"crypto/tls"
	"encoding/hex"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
	"plenum/internal/testproxy"
)

// nextVersions is the range of a later release that can still run beside this one.
var nextVersions = replica.VersionRange{Min: replica.ProtocolVersion, Max: replica.ProtocolVersion + 1}

func TestMembersUseHighestCommonVersion(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		client, server replica.VersionRange
		expected       int
	}{
		{replica.SupportedVersions, nextVersions, replica.ProtocolVersion},
		{nextVersions, replica.SupportedVersions, replica.ProtocolVersion},
		{nextVersions, nextVersions, nextVersions.Max},
	} {
		options := newOptions(1, "")
		options.versions = test.server
		_, address := startServer(t, options, &stubReplica{})
		options = newOptions(0, address)
		options.versions = test.client
		client := startNode(t, options)
		client.waitUntilConnected(t, true)
		require.Equal(t, test.expected, client.GetTransport(1).GetProtocolVersion())
	}
}

func TestHelloOfLaterVersionMayHaveMoreFields(t *testing.T) {
	sent := &hello{versions: nextVersions, names: testNames, sender: "a", recipient: "b", sessionID: 7}
	payload := append(slices.Concat(sent.encodeFrame().payload...), "later fields"...)
	received, err := decodeHello(&hello{versions: replica.SupportedVersions, names: testNames}, nextVersions.Max, payload)
	require.NoError(t, err)
	sent.version = replica.ProtocolVersion
	require.Equal(t, sent, received)
}

func TestHelloHasTheAncestry(t *testing.T) {
	sent := &hello{versions: replica.SupportedVersions, names: testNames, sender: "a", status: &replica.StatusReply{}}
	sent.status.Activate(replica.NewHistoryID(), replica.HistoryID{})
	sent.status.Forks = sent.status.Forks.With(replica.Fork{ID: 5, Member: 1, IsFinal: true})
	received, err := decodeHello(sent, sent.versions.Max, slices.Concat(sent.encodeFrame().payload...))
	require.NoError(t, err)
	require.Equal(t, sent.status, received.status)
}

// The last release with protocol 4 has encoded this hello.
func TestHelloOfProtocolVersion4HasItsForks(t *testing.T) {
	payload, err := hex.DecodeString("02020161016201610162000000000000000000007e000000000000000000000000000000000000000000000000000000000000000000000000000000" +
		"00000000000000000000000005020502000000000000000000000000000000000000000000000000000000000000000000087265626f6f7465640000" +
		"0000000000000000000000000000000000000000000000000000000001000000000500010000000000000000000000000000")
	require.NoError(t, err)
	received, err := decodeHello(&hello{versions: replica.SupportedVersions, names: testNames}, 4, payload)
	require.NoError(t, err)
	require.Equal(t, []any{4, "rebooted", uint64(2)}, []any{received.version, received.status.Reason, received.status.Checkpoints[0].Counter})
	require.Equal(t, []replica.LegacyFork{{Incarnation: 5, Absent: 1}}, received.status.Legacy.Forks.Get(1))
}

func TestNodeBelowTheLowestProtocolVersionIsRefusedWithUpgradeAdvice(t *testing.T) {
	server, address := startServer(t, newOptions(1, ""), &stubReplica{})
	// The hello of version 1: the names "a" and "b", sender "a", recipient "b" and lane 0.
	payload, err := hex.DecodeString("02016101620161016200")
	require.NoError(t, err)
	for version := uint64(1); version < replica.MinProtocolVersion; version++ {
		sendFrames(t, newConnection(dialAddress(t, address), server.tlsConfig, tls.Client), newFrame(version, [][]byte{payload}))
		server.waitForError(t, 1, fmt.Sprintf("protocol version %d and this node has %v: stop all nodes, upgrade them together", version, replica.SupportedVersions))
	}
}

// interceptedTransport calls beforeSend with each encoded request.
type interceptedTransport struct {
	replica.Transport
	beforeSend func(request []byte)
}

func (i interceptedTransport) RoundTrip(ctx context.Context, lane replica.Lane, request [][]byte) ([]byte, error) {
	i.beforeSend(slices.Concat(request...))
	return i.Transport.RoundTrip(ctx, lane, request)
}

func TestRequestIsEncodedAgainWhenPeerIsDowngradedBeforeItIsSent(t *testing.T) {
	t.Parallel()
	options := newOptions(1, "")
	options.versions = nextVersions
	newServer, address := startServer(t, options, &stubReplica{})
	proxy := testproxy.Start(t, address)
	options = newOptions(0, proxy.GetAddress())
	options.versions = nextVersions
	client := startNode(t, options)
	client.waitUntilConnected(t, true)

	var sentVersions []int
	transport := interceptedTransport{client.GetTransport(1), func(request []byte) {
		sentVersions = append(sentVersions, int(request[1]))
		if len(sentVersions) == 1 {
			require.NoError(t, newServer.Close())
			client.waitUntilConnected(t, false)
			_, address := startServer(t, newOptions(1, ""), &stubReplica{})
			proxy.SetTarget(address)
			client.waitUntilConnected(t, true)
		}
	}}
	reply, err := replica.NewClient(transport).Query(t.Context(), newQuery(42))
	require.NoError(t, err)
	require.EqualValues(t, 42, reply.ClockFloor)
	require.Equal(t, []int{nextVersions.Max, replica.ProtocolVersion}, sentVersions)
}
