package peer

import (
	"errors"
	"fmt"
)

// crypto/tls never starts a key update and has no function that does. A lane therefore gets new keys by moving to a
// new connection: calls switch once its handshake is complete, and the old one closes after its last reply.

// errReplaced ends a connection without failing its session.
var errReplaced = errors.New("connection was replaced")

// renewKeys is a tick of its own, so that a handshake delays no heartbeat.
func (s *session) renewKeys() error {
	for _, lane := range s.lanes {
		current := lane.getConnections()[0]
		if !lane.closeDrainedConnection() || current.socket.getKeyUsage() < s.member.network.options.keyRenewalBytes {
			continue
		}
		next, _, err := s.openConnection(lane)
		if err == nil {
			lane.replaceConnection(next)
		} else if !current.hasFailedRenewal && s.ctx.Err() == nil {
			current.hasFailedRenewal = true
			s.member.network.options.Logger.Warn("cannot renew the keys of a peer connection; retrying",
				"member", s.member.getContact().name, "error", err)
		}
	}
	return nil
}

// checkKeyUsage fails if c is close to the limit of its cipher, because no renewal has succeeded.
func (s *session) checkKeyUsage(c *connection) error {
	usage := c.socket.getKeyUsage()
	if usage >= keyLimitFactor*s.member.network.options.keyRenewalBytes {
		return fmt.Errorf("one TLS key has encrypted %d bytes, and its renewal has failed", usage)
	}
	return nil
}

// replaceConnection sends all further calls on next.
func (l *outboundLane) replaceConnection(next *outboundConnection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.connections = append([]*outboundConnection{next}, l.connections...)
}

// closeDrainedConnection closes the replaced connection if it has no calls, and reports whether none remains.
func (l *outboundLane) closeDrainedConnection() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.connections) > 1 && l.connections[1].callCount == 0 {
		l.connections[1].cancel(errReplaced)
		l.connections = []*outboundConnection{l.connections[0]}
	}
	return len(l.connections) == 1
}
