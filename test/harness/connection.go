package harness

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// CloseWithoutFIN closes connection as if the network had lost its FIN.
func CloseWithoutFIN(t testing.TB, connection net.Conn) {
	defer connection.Close()
	raw, err := connection.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_ON)
	}))
	if err != nil {
		ReportMissingTool(t, "cannot set TCP_REPAIR: %v", err)
	}
}
