package nonblocking

import (
	"bytes"
	"crypto/rand"
	"io"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/immutable"
)

func newContent(length int) []byte {
	content := make([]byte, length)
	_, _ = rand.Read(content) // It never fails.
	return content
}

func requireContent(t *testing.T, source io.Reader, expected []byte) {
	received := make([]byte, len(expected))
	_, err := io.ReadFull(source, received)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, received))
}

// Without this, the other tests would pass on a system that only copies.
func TestOnlyImmutableMemoryIsSentByReference(t *testing.T) {
	content := newContent(immutable.MinBytes)
	for isReference, data := range map[bool][]byte{false: bytes.Clone(content), true: immutable.Clone(content)} {
		client, server := openPair(t)
		_, err := client.writer.WriteBuffers([]byte("header"), data)
		require.NoError(t, err)
		clear(data)
		requireContent(t, server, []byte("header"))
		if isReference {
			requireContent(t, server, data)
		} else {
			requireContent(t, server, content)
		}
	}
}

func TestUnreadReferencesSurviveTheReuseOfTheirAddresses(t *testing.T) {
	content := newContent(immutable.MinBytes + 5000)
	var receivers []endpoint
	for range 32 {
		client, server := openPair(t)
		_, err := client.writer.WriteBuffers(nil, immutable.Clone(content))
		require.NoError(t, err)
		receivers = append(receivers, server)
	}
	var retained [][]byte
	for range 20 {
		runtime.GC()
		time.Sleep(time.Millisecond) // The finalizers run.
		for range 16 {
			retained = append(retained, bytes.Repeat([]byte{1}, len(content)))
		}
	}
	runtime.KeepAlive(retained)
	for _, receiver := range receivers {
		requireContent(t, receiver, content)
	}
}

func TestPagesThatOneSocketRefusesNeverReachAnother(t *testing.T) {
	blocked, other := newContent(32<<20), newContent(3<<20+1)
	client, server := openPair(t)
	clone := immutable.Clone(blocked)
	require.NoError(t, client.SetWriteDeadline(time.Now().Add(50*time.Millisecond)))
	written, err := client.writer.WriteBuffers(nil, clone)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	resetClient, resetServer := openPair(t)
	require.NoError(t, resetServer.SetLinger(0))
	require.NoError(t, resetServer.Close())
	_, err = resetClient.writer.WriteBuffers(nil, clone)
	require.Error(t, err)

	otherClient, otherServer := openPair(t)
	go func() { _, _ = otherClient.writer.WriteBuffers(nil, immutable.Clone(other)) }()
	requireContent(t, otherServer, other)

	require.NoError(t, client.Close())
	received, err := io.ReadAll(server)
	require.NoError(t, err)
	require.True(t, bytes.Equal(blocked[:written], received))
}

func TestImmutableMemoryIsCopiedWithoutAPipe(t *testing.T) {
	for p, isAcquired := acquirePipe(); isAcquired; p, isAcquired = acquirePipe() {
		defer p.release(0)
	}
	content := newContent(immutable.MinBytes)
	client, server := openPair(t)
	_, err := client.writer.WriteBuffers([]byte("header"), immutable.Clone(content))
	require.NoError(t, err)
	requireContent(t, server, append([]byte("header"), content...))
}
