package peer

import (
	"crypto/tls"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
)

func (n *testNode) waitForError(t *testing.T, member int, expected string) {
	t.Helper()
	waitUntil(t, func() bool { return strings.Contains(n.GetStats()[member].LastError, expected) })
}

func TestMisconfiguredPeerIsRefusedAndLoggedOnceOnBothSides(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		change                   func(server *Options)
		clientError, serverError string
	}{
		"secret":      {func(o *Options) { o.Secret = []byte("other") }, "different cluster secrets", "different cluster secrets"},
		"member list": {func(o *Options) { o.Names = []string{"a", "b", "c"} }, `"b" has the member list ["a" "b" "c"]`, `"a" has the member list ["a" "b"]`},
		"name":        {func(o *Options) { o.Self = 0 }, `belongs to member "a", expected "b"`, `dialed member "b" but reached "a"`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := newOptions(1, "")
			test.change(&options)
			server, address := startServer(t, options, &stubReplica{})
			client := startNode(t, newOptions(0, address))
			client.waitForError(t, 1, test.clientError)
			server.waitForError(t, options.Self, test.serverError)
			time.Sleep(4 * heartbeatInterval)
			require.ErrorIs(t, callLane(t.Context(), replica.NewClient(client.GetTransport(1)), replica.LaneQuery), replica.ErrUnreachable)
			require.Equal(t, 1, client.log.countMatches("handshake refused"))
			require.Equal(t, 1, server.log.countMatches("handshake refused"))
		})
	}
}

func dialAddress(t *testing.T, address string) net.Conn {
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
	return conn
}

// sendFrames writes frames, and requires that the other side then closes c.
func sendFrames(t *testing.T, c *connection, frames ...frame) {
	for _, f := range frames {
		f.writeTo(c.plaintext)
	}
	require.NoError(t, c.plaintext.Flush())
	_, err := io.Copy(io.Discard, c.source)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}

func newHelloFrame(version int, sender string, lane replica.Lane) frame {
	versions := replica.VersionRange{Min: version, Max: version}
	return (&hello{versions: versions, names: testNames, sender: sender, recipient: "b", lane: lane}).encodeFrame()
}

func TestServerRefusesInvalidHello(t *testing.T) {
	server, address := startServer(t, newOptions(1, ""), &stubReplica{})
	for expected, f := range map[string]frame{
		"protocol version 99":       newHelloFrame(99, "a", 0),
		`"b" is not another member`: newHelloFrame(replica.ProtocolVersion, "b", 0),
		`"x" is not another member`: newHelloFrame(replica.ProtocolVersion, "x", 0),
		"unknown lane 9":            newHelloFrame(replica.ProtocolVersion, "a", 9),
		"malformed":                 newFrame(replica.ProtocolVersion, [][]byte{{200}}),
	} {
		sendFrames(t, newConnection(dialAddress(t, address), server.tlsConfig, tls.Client), f)
		server.waitForError(t, 1, expected)
	}
}

func TestClientRefusesOtherProtocolVersion(t *testing.T) {
	listener := openListener(t)
	client := startNode(t, newOptions(0, listener.Addr().String()))
	conn, err := listener.Accept()
	require.NoError(t, err)
	defer conn.Close()
	sendFrames(t, newConnection(conn, client.tlsConfig, tls.Server), newHelloFrame(99, "b", 0))
	waitUntil(t, func() bool { return client.log.countMatches("protocol version 99") == 1 })
}

func TestServerSendsNothingToClientWithoutClusterKey(t *testing.T) {
	server, address := startServer(t, newOptions(1, ""), &stubReplica{})
	otherKey, err := newTLSConfig([]byte("other"), nil)
	require.NoError(t, err)
	// The cluster's certificate is public; only its private key authenticates.
	copied := tls.Certificate{Certificate: server.tlsConfig.Certificates[0].Certificate, PrivateKey: otherKey.Certificates[0].PrivateKey}
	for _, certificates := range [][]tls.Certificate{nil, otherKey.Certificates, {copied}} {
		data, err := io.ReadAll(tls.Client(dialAddress(t, address), &tls.Config{InsecureSkipVerify: true, Certificates: certificates}))
		require.ErrorContains(t, err, "remote error: tls")
		require.Empty(t, data)
	}
}

func TestMalformedFrameEndsConnection(t *testing.T) {
	server, address := startServer(t, newOptions(1, ""), &stubReplica{})
	for _, f := range []frame{{id: 1, size: replica.MaxMessageSize + 1}, {id: heartbeatID, size: 1}} {
		c := newConnection(dialAddress(t, address), server.tlsConfig, tls.Client)
		require.NoError(t, c.socket.SetDeadline(time.Now().Add(laneSilenceTicks*heartbeatInterval/2)))
		sendFrames(t, c, newHelloFrame(replica.ProtocolVersion, "a", 0), f)
	}
}

func TestSilentConnectionsTimeOutAndFreeHandshakeSlots(t *testing.T) {
	t.Parallel()
	_, address := startServer(t, newOptions(1, ""), &stubReplica{})
	first := dialAddress(t, address)
	for range defaultMaxHandshakes {
		dialAddress(t, address)
	}
	startNode(t, newOptions(0, address)).waitUntilConnected(t, true)
	_, err := first.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}
