package nonblocking

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type endpoint struct {
	*net.TCPConn
	reader *Reader
	writer *Writer
}

func openPair(t *testing.T) (client, server endpoint) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	wrap := func(connection net.Conn, err error) endpoint {
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
		raw, err := connection.(*net.TCPConn).SyscallConn()
		require.NoError(t, err)
		return endpoint{connection.(*net.TCPConn), NewReader(raw), NewWriter(raw)}
	}
	client = wrap(net.Dial("tcp", listener.Addr().String()))
	return client, wrap(listener.Accept())
}

func TestWriteContinuesExactlyAfterEachDeadline(t *testing.T) {
	content := make([]byte, 48<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for _, firstBytes := range []int{0, 100, len(content) / 2, len(content)} {
		client, server := openPair(t)
		received := make(chan []byte)
		for offset, attempt := 0, 0; offset < len(content); attempt++ {
			require.NoError(t, client.SetWriteDeadline(time.Now().Add(10*time.Millisecond)))
			boundary := max(offset, firstBytes)
			written, err := client.writer.WriteBuffers(content[offset:boundary], content[boundary:])
			if offset += written; attempt == 0 || offset < len(content) {
				require.ErrorIs(t, err, os.ErrDeadlineExceeded)
			}
			if attempt == 0 {
				go func() {
					data, _ := io.ReadAll(server.reader)
					received <- data
				}()
			}
		}
		require.NoError(t, client.Close())
		require.True(t, bytes.Equal(content, <-received), "first buffer of %d bytes", firstBytes)
	}
}

func TestErrorsAreThoseOfTheSocket(t *testing.T) {
	client, server := openPair(t)
	buffer := make([]byte, 1)
	require.NoError(t, client.SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err := client.reader.Read(buffer)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	require.NoError(t, client.SetReadDeadline(time.Time{}))
	require.NoError(t, server.SetLinger(0))
	require.NoError(t, server.Close())
	count, err := client.reader.Read(buffer)
	require.ErrorIs(t, err, syscall.ECONNRESET)
	require.Zero(t, count)
	count, err = client.writer.WriteBuffers(buffer, nil)
	require.ErrorIs(t, err, syscall.EPIPE)
	require.Zero(t, count)
	_, err = server.reader.Read(buffer)
	require.ErrorIs(t, err, net.ErrClosed)
}
