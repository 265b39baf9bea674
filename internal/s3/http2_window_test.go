package s3_test

import (
	"encoding/binary"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/s3"
)

// With a smaller window, uploads that wait for memory could block all others on their connection.
func TestHTTP2ConnectionWindowHasRoomForAllStreams(t *testing.T) {
	t.Parallel()
	const (
		settingsType, windowUpdateType         = 4, 8
		maxStreamsSetting, streamWindowSetting = 3, 4
		initialWindowBytes                     = 65535
	)
	e := startProtocolEndpoint(t, "h2", s3.Options{})
	e.tlsConfig.NextProtos = []string{"h2"}
	c := e.connect()
	c.sendText("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + "\x00\x00\x00\x04\x00\x00\x00\x00\x00")
	for settings := map[uint16]uint32{}; ; {
		var header [9]byte
		_, err := io.ReadFull(c, header[:])
		require.NoError(t, err)
		payload := make([]byte, binary.BigEndian.Uint32(header[:])>>8)
		_, err = io.ReadFull(c, payload)
		require.NoError(t, err)
		for ; header[3] == settingsType && len(payload) > 0; payload = payload[6:] {
			settings[binary.BigEndian.Uint16(payload)] = binary.BigEndian.Uint32(payload[2:])
		}
		if header[3] == windowUpdateType {
			require.Equal(t, settings[maxStreamsSetting]*settings[streamWindowSetting], initialWindowBytes+binary.BigEndian.Uint32(payload))
			return
		}
	}
}
