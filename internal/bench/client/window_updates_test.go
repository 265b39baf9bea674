package client

import (
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

type recordingConnection struct {
	net.Conn
	written []byte
}

func (connection *recordingConnection) Write(data []byte) (int, error) {
	connection.written = append(connection.written, data...)
	return len(data), nil
}

func TestWindowUpdatesWaitForHalfAWindowOrAnotherFrame(t *testing.T) {
	preface, headers := []byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), []byte{0, 0, 1, 1, 5, 0, 0, 0, 3, 0x82}
	quarter, half := appendWindowUpdate(nil, 1, streamWindowBytes/4), appendWindowUpdate(nil, 1, streamWindowBytes/2)
	input := slices.Concat(preface, quarter, headers, quarter, quarter, quarter)
	for size := 1; size <= len(input); size++ {
		var recorder recordingConnection
		joiner := windowUpdateJoiner{Conn: &recorder, increments: map[uint32]uint32{}}
		for data := range slices.Chunk(input, size) {
			_, err := joiner.Write(data)
			require.NoError(t, err)
		}
		require.Equal(t, slices.Concat(preface, quarter, headers, half), recorder.written)
	}
}
