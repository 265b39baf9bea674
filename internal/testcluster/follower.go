package testcluster

import (
	"bytes"
	"context"
	"syscall"

	"plenum/internal/backup/feed"
)

// followerConnection treats a node as a socket does: a paused process answers when it resumes, and a crash breaks the connection.
type followerConnection struct {
	process *process
	// requests is closed by Close.
	requests chan []byte
	replies  chan []byte
}

// DialFollower opens a session of the follower with the credential id on the node's newest process. The caller must close it.
func (n *Node) DialFollower(id string) (feed.Transport, error) {
	p := n.GetServer().process
	if p.ctx.Err() != nil {
		return nil, syscall.ECONNREFUSED
	}
	c := &followerConnection{process: p, requests: make(chan []byte, 1), replies: make(chan []byte, 1)}
	service := &feed.Service{Cluster: p.view, Store: p.store, Coordinator: p.coordinator, Catalog: p.catalog, Donor: p.repairer.GetReplica()}
	go c.serveRequests(service.NewSession(id))
	return c, nil
}

func (c *followerConnection) serveRequests(session *feed.Session) {
	defer session.Close()
	for request := range c.requests {
		if !c.process.waitUntilRunning() {
			return
		}
		reply := bytes.Join(session.Serve(c.process.ctx, request), nil)
		if c.process.waitUntilRunning() {
			c.replies <- reply
		}
	}
}

func (c *followerConnection) RoundTrip(ctx context.Context, request [][]byte) ([]byte, error) {
	c.requests <- bytes.Join(request, nil)
	select {
	case reply := <-c.replies:
		return reply, nil
	case <-c.process.ctx.Done():
		return nil, syscall.ECONNRESET
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (c *followerConnection) Close() error {
	close(c.requests)
	return nil
}
