package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/sigv4"
)

func TestInsertedHeadersStayOneLineEach(t *testing.T) {
	text := insertHeaders([]byte("HTTP/1.1 200 OK\r\n\r\n"), sigv4.Fields{{Name: "A", Value: "1\r\nB: 2\n"}, {Name: "c\r", Value: "ü"}})
	require.Equal(t, "HTTP/1.1 200 OK\r\nA: 1  B: 2 \r\nc : ü\r\n\r\n", string(text))
}
