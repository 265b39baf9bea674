// Package packetloss injects a network fault into one socket, and needs no privileges.
package packetloss

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// DropIncomingPackets makes the kernel discard every further packet for socket, without an acknowledgement.
func DropIncomingPackets(socket *net.TCPConn) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	program := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
	controlError := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program)
	})
	return errors.Join(controlError, err)
}
