package transport

import "time"

// oldProxyMemory is how long after its last health check a proxy counts as running.
const oldProxyMemory = 30 * time.Second

// IsBehindOldProxy reports whether the HAProxy configuration of earlier releases is checking the health of this server.
func (s *Server) IsBehindOldProxy() bool {
	s.proxyClocks.mutex.Lock()
	defer s.proxyClocks.mutex.Unlock()
	for _, clock := range s.proxyClocks.clocks {
		if time.Since(clock.lastCheckTime) < oldProxyMemory {
			return true
		}
	}
	return false
}
