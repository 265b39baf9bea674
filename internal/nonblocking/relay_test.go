package nonblocking

import (
	"bytes"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// relayAll returns how many bytes have been sent without a copy.
func relayAll(t *testing.T, source, destination endpoint, waitsForRoom bool) (splicedCount int) {
	var relay Relay
	for buffer := make([]byte, 100_000); ; {
		if waitsForRoom {
			require.NoError(t, destination.writer.WaitUntilWritable())
		}
		sentCount, unsentCount, err := relay.Pass(source.reader, destination.writer, buffer)
		if err != nil {
			require.ErrorIs(t, err, io.EOF)
			return splicedCount
		}
		splicedCount += sentCount
		_, err = destination.writer.WriteBuffers(nil, buffer[:unsentCount])
		require.NoError(t, err)
	}
}

func TestRelayKeepsTheOrderOfSplicedAndCopiedBytes(t *testing.T) {
	content := newContent(4<<20 + 1)
	for _, name := range []string{"waits for room", "full destination", "no pipe"} {
		t.Run(name, func(t *testing.T) {
			for name == "no pipe" {
				p, isAcquired := acquirePipe()
				if !isAcquired {
					break
				}
				defer p.release(0)
			}
			node, source := openPair(t)
			destination, client := openPair(t)
			require.NoError(t, destination.SetWriteBuffer(32<<10))
			go func() {
				_, _ = node.Write(content)
				node.Close()
			}()
			received := make(chan []byte)
			go func() {
				data, _ := io.ReadAll(client)
				received <- data
			}()
			splicedCount := relayAll(t, source, destination, name == "waits for room")
			require.NoError(t, destination.Close())
			require.True(t, bytes.Equal(content, <-received))
			require.Equal(t, name == "no pipe", splicedCount == 0)
		})
	}
}

func TestRelayLeavesNoBytesOfAClosedDestinationInItsPipe(t *testing.T) {
	var relay Relay
	buffer := make([]byte, 100)
	node, source := openPair(t)
	closed, _ := openPair(t)
	require.NoError(t, closed.Close())
	_, err := node.Write([]byte("first"))
	require.NoError(t, err)
	sentCount, unsentCount, err := relay.Pass(source.reader, closed.writer, buffer)
	require.NoError(t, err)
	require.Zero(t, sentCount)
	require.Equal(t, "first", string(buffer[:unsentCount]))

	destination, client := openPair(t)
	_, err = node.Write([]byte("other"))
	require.NoError(t, err)
	_, _, err = relay.Pass(source.reader, destination.writer, buffer)
	require.NoError(t, err)
	requireContent(t, client, []byte("other"))

	require.NoError(t, source.SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, _, err = relay.Pass(source.reader, destination.writer, buffer)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}
