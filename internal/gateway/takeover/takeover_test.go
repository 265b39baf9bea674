package takeover

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"plenum/test/harness"
)

const testTimeout = 20 * time.Second

// fixture is one listener that stands for both hosts, and a follower of it.
type fixture struct {
	t         *testing.T
	announcer *Announcer
	follower  *follower
	// hasAddress makes the follower find the listener's IP address on this host.
	hasAddress atomic.Bool
}

func newFixture(t *testing.T, address string) *fixture {
	listener, err := net.Listen("tcp", address)
	if errors.Is(err, unix.EADDRNOTAVAIL) {
		t.Skipf("this host cannot listen on %s", address)
	}
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	require.NoError(t, AllowResets(listener))
	f := &fixture{t: t, announcer: NewAnnouncer(listener)}
	admin := httptest.NewServer(f.announcer)
	t.Cleanup(admin.Close)
	f.follower = newFollower(admin.Listener.Addr().String(), slog.New(slog.DiscardHandler))
	return f
}

func (f *fixture) startFollower() {
	var group sync.WaitGroup
	f.t.Cleanup(group.Wait)
	firstPoll := make(chan struct{})
	reportPoll := sync.OnceFunc(func() { close(firstPoll) })
	group.Go(func() { f.follower.readLists(f.t.Context()) })
	group.Go(func() {
		f.follower.watchAddresses(f.t.Context(), func() (map[netip.Addr]bool, error) {
			defer reportPoll()
			if !f.hasAddress.Load() {
				return map[netip.Addr]bool{}, nil
			}
			return map[netip.Addr]bool{netip.MustParseAddrPort(f.announcer.Addr().String()).Addr(): true}, nil
		})
	})
	<-firstPoll
}

func (f *fixture) connect() (client, server *net.TCPConn) {
	// A keepalive probe would find the half-open connection too.
	dialed, err := (&net.Dialer{KeepAlive: -1}).Dial("tcp", f.announcer.Addr().String())
	require.NoError(f.t, err)
	accepted, err := f.announcer.Accept()
	require.NoError(f.t, err)
	f.t.Cleanup(func() { dialed.Close(); accepted.Close() })
	require.NoError(f.t, dialed.SetDeadline(time.Now().Add(testTimeout)))
	return dialed.(*net.TCPConn), accepted.(*net.TCPConn)
}

func (f *follower) countConnections() int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return max(len(f.current), len(f.previous))
}

func TestWaitingClientsAreResetWhenTheAddressMoves(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", "[::1]:0"} {
		t.Run(address, func(t *testing.T) {
			f := newFixture(t, address)
			earlierClient, earlierServer := f.connect()
			liveClient, liveServer := f.connect()
			f.startFollower()
			require.Eventually(t, func() bool { return f.follower.countConnections() == 2 }, testTimeout, time.Millisecond)
			laterClient, laterServer := f.connect()
			require.Eventually(t, func() bool { return f.follower.countConnections() == 3 }, testTimeout, time.Millisecond)
			harness.CloseWithoutFIN(t, earlierServer)
			harness.CloseWithoutFIN(t, laterServer)
			buffer := make([]byte, 1)
			require.NoError(t, earlierClient.SetDeadline(time.Now().Add(3*pollInterval)))
			_, err := earlierClient.Read(buffer)
			require.ErrorIs(t, err, os.ErrDeadlineExceeded, "before the address has moved")
			require.NoError(t, earlierClient.SetDeadline(time.Now().Add(testTimeout)))

			f.hasAddress.Store(true)
			for _, client := range []net.Conn{earlierClient, laterClient} {
				_, err := client.Read(buffer)
				require.ErrorIs(t, err, unix.ECONNRESET)
			}
			_, err = liveServer.Write([]byte("x"))
			require.NoError(t, err)
			_, err = liveClient.Read(buffer)
			require.NoError(t, err, "a connection that this host has")
		})
	}
}

func TestSecondListenerStillCannotTakeThePort(t *testing.T) {
	_, err := net.Listen("tcp", newFixture(t, "127.0.0.1:0").announcer.Addr().String())
	require.ErrorIs(t, err, unix.EADDRINUSE)
}

func TestAnnouncerForgetsClosedConnectionsWithoutAFollower(t *testing.T) {
	f := newFixture(t, "127.0.0.1:0")
	f.connect()
	for range minPruneCount + 10 {
		client, server := f.connect()
		require.NoError(t, errors.Join(client.SetLinger(0), client.Close(), server.Close()))
	}
	require.Less(t, len(f.announcer.connections), 20)
	connections, _ := f.announcer.addFollower()
	require.Len(t, connections, 1)
}

func TestOnlyAWholeListReplacesTheEarlierOnes(t *testing.T) {
	var text string
	var missingBytes int
	admin := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Length", fmt.Sprint(len(text)+missingBytes))
		_, _ = io.WriteString(writer, text)
	}))
	defer admin.Close()
	f := newFollower(admin.Listener.Addr().String(), slog.New(slog.DiscardHandler))
	readList := func(body string, missingCount int) error {
		text, missingBytes = body, missingCount
		return f.readList(t.Context(), admin.Client().Transport)
	}
	require.NoError(t, readList("192.0.2.1:443 192.0.2.2:1000\n", 0))
	require.NoError(t, readList("192.0.2.1:443 192.0.2.2:2000\n192.0.2.9:443 192.0.2.2:2500\n", 0))
	require.ErrorIs(t, readList("192.0.2.1:443 192.0.2.2:3000\n192.0.2.1:443 192.0.2.2:40", 3), io.ErrUnexpectedEOF)
	require.ErrorContains(t, readList("<html>\n", 0), "expected two IP addresses")
	var ports []uint16
	for connection := range f.takeConnections(netip.MustParseAddr("192.0.2.1")) {
		ports = append(ports, connection.client.Port())
	}
	require.ElementsMatch(t, []uint16{2000, 3000}, ports)
}

func FuzzParseEndpoints(f *testing.F) {
	f.Add("192.0.2.1:443 192.0.2.2:1000")
	f.Add("[2001:db8::1]:443 [fe80::1%eth0]:1000")
	f.Fuzz(func(t *testing.T, line string) {
		if connection, err := parseEndpoints(line); err == nil {
			require.NotNil(t, convertAddress(connection.local))
			require.NotNil(t, convertAddress(connection.client))
			require.True(t, connection.local.IsValid() && connection.client.IsValid())
		}
	})
}
