// Package takeover resets the client connections of a gateway whose virtual address has moved to this host. A client that
// waits for a response sends nothing, so it would not notice the loss of that gateway's host until its own timeout.
// Each gateway announces its connections, and the others follow that list. See journal/gateway-host-loss.md.
package takeover

import (
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	// Path is where a gateway's admin port serves its Announcer.
	Path = "/connections"
	// streamDuration is the time after which a follower gets a new list, without the connections that have closed.
	streamDuration = 5 * time.Second
	// maxFollowerCount bounds the streams that are served at once.
	maxFollowerCount = 16
	// maxBacklogCount is the number of new connections by which a follower may lag. It gets a new list instead of more.
	maxBacklogCount = 4096
	// minPruneCount is the least length of Announcer.connections at which the closed ones are removed.
	minPruneCount = 1024
)

// Announcer is a listener that streams the addresses of its connections over HTTP.
type Announcer struct {
	net.Listener

	mutex sync.Mutex
	// connections includes closed ones, which are removed when it has pruneCount entries.
	connections []net.Conn
	pruneCount  int
	followers   map[chan net.Conn]struct{}
}

// NewAnnouncer wraps a TCP listener, and returns its connections unchanged.
func NewAnnouncer(listener net.Listener) *Announcer {
	return &Announcer{Listener: listener, followers: map[chan net.Conn]struct{}{}}
}

// Accept implements net.Listener.
func (a *Announcer) Accept() (net.Conn, error) {
	connection, err := a.Listener.Accept()
	if err != nil {
		return nil, err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.connections = append(a.connections, connection); len(a.connections) >= a.pruneCount {
		a.pruneConnections()
	}
	for follower := range a.followers {
		select {
		case follower <- connection:
		default:
			close(follower)
			delete(a.followers, follower)
		}
	}
	return connection, nil
}

// pruneConnections requires the mutex.
func (a *Announcer) pruneConnections() {
	a.connections = slices.DeleteFunc(a.connections, func(connection net.Conn) bool {
		raw, err := connection.(syscall.Conn).SyscallConn()
		return err != nil || raw.Control(func(uintptr) {}) != nil
	})
	a.pruneCount = max(2*len(a.connections), minPruneCount)
}

// addFollower returns the open connections, and a channel for later ones, which is nil above maxFollowerCount.
func (a *Announcer) addFollower() ([]net.Conn, chan net.Conn) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.followers) >= maxFollowerCount {
		return nil, nil
	}
	a.pruneConnections()
	follower := make(chan net.Conn, maxBacklogCount)
	a.followers[follower] = struct{}{}
	return slices.Clone(a.connections), follower
}

func (a *Announcer) removeFollower(follower chan net.Conn) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	delete(a.followers, follower)
}

// ServeHTTP writes the line "LOCAL_ADDRESS CLIENT_ADDRESS" for each open connection, and then for each new one, for
// streamDuration.
func (a *Announcer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	connections, follower := a.addFollower()
	if follower == nil {
		http.Error(writer, fmt.Sprintf("this gateway already has %d followers", maxFollowerCount), http.StatusServiceUnavailable)
		return
	}
	defer a.removeFollower(follower)
	writer.Header().Set("Content-Type", "text/plain")
	writeLine := func(connection net.Conn) { fmt.Fprintln(writer, connection.LocalAddr(), connection.RemoteAddr()) }
	for _, connection := range connections {
		writeLine(connection)
	}
	for end := time.After(streamDuration); len(follower) > 0 || http.NewResponseController(writer).Flush() == nil; {
		select {
		case connection, isOpen := <-follower:
			if !isOpen {
				return
			}
			writeLine(connection)
		case <-end:
			return
		case <-request.Context().Done():
			return
		}
	}
}
