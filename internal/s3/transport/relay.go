package transport

import (
	"net"
	"net/netip"
)

// HasBody reports, before the first Read of Body, whether the request has a body, perhaps of unknown length.
func (r *Request) HasBody() bool { return r.QueuedBytes > 0 || r.call.expectsBody.Load() }

// GetClientAddressPort is GetClientAddress without an allocation.
func (r *Request) GetClientAddressPort() netip.AddrPort {
	address := r.call.socket.RemoteAddr().(*net.TCPAddr).AddrPort()
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}

// GetConnectionCount returns the number of open connections.
func (s *Server) GetConnectionCount() int { return s.connections.GetOpenCount() }
