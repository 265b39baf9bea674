package testcluster

import (
	"errors"
	"fmt"
	"slices"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/recovery"
	"plenum/internal/replica"
	"plenum/internal/store"
	"plenum/internal/wire"
)

// GetHistoryID returns that of the node's newest process.
func (n *Node) GetHistoryID() replica.HistoryID {
	return n.getProcess().handshake.GetStatus().History.ID
}

// ResetHistory kills the node's process, and runs store.Store.ResetHistory on its disk.
func (n *Node) ResetHistory(absentNames ...string) (id replica.HistoryID) {
	require.NoError(n.cluster.t, n.runOffline(func(opened *store.Store) (err error) {
		id, err = opened.ResetHistory(n.getFirstNames(), absentNames)
		return err
	}), "reset the history of node %d", n.Member)
	return id
}

// JoinHistory kills the node's process, and runs store.Store.JoinHistory on its disk.
func (n *Node) JoinHistory(id replica.HistoryID) {
	require.NoError(n.cluster.t, n.TryJoinHistory(id), "join a history on node %d", n.Member)
}

// TryJoinHistory is JoinHistory, but returns the error.
func (n *Node) TryJoinHistory(id replica.HistoryID) error {
	return n.runOffline(func(opened *store.Store) error { return opened.JoinHistory(id) })
}

// runOffline runs command in a process that has no network.
func (n *Node) runOffline(command func(*store.Store) error) error {
	n.Kill()
	options := store.Options{
		FS: n.getVolume(), Directory: DataDirectory, BodyDirectories: n.listBodyDirectories(), Witness: n.witness, ClusterID: "test",
		Member: n.Member, MemberID: n.ID, MemberCount: len(n.getFirstNames()), Logger: n.cluster.options.Logger, Now: n.getTime,
		AbridgeMetadata: catalog.AbridgeMetadata,
	}.WithSmallSizes()
	opened, err := store.Open(configure(options, n.cluster.options.ConfigureStore))
	if err != nil {
		return err
	}
	return errors.Join(command(opened), opened.Close())
}

// selectVersion returns the protocol version between p and other.
func (p *process) selectVersion(other *process) int {
	if p.isEarlierRelease || other.isEarlierRelease {
		return replica.MinProtocolVersion
	}
	return replica.ProtocolVersion
}

// connect runs the handshake of the peer transport between p and server, unless that has succeeded since their last failed call.
func (p *process) connect(server *process) error {
	sides := [2]*process{p, server}
	if p.ctx.Err() == nil && p.connections[server.node.Member].Load() == server {
		return nil
	}
	known := [2]*replica.StatusReply{p.handshake.GetStatus(), server.handshake.GetStatus()}
	// A message of a crashed process says nothing about its successor, so it only has to pass the check.
	if p.ctx.Err() != nil {
		if recovery.FindConflict(p.node.Member, known[0], server.node.Member, known[1]) != "" {
			return replica.ErrUnreachable
		}
		return nil
	}
	version := wire.Version(p.selectVersion(server))
	var statuses [2]replica.StatusReply
	var failures error
	for index, side := range sides {
		failures = errors.Join(failures, version.Decode(slices.Concat(version.EncodeBuffers(nil, side.handshake.GetStatus())...), &statuses[index]))
	}
	for index, side := range sides {
		if err := side.checkMembers(sides[1-index], &statuses[1-index]); err != nil {
			failures = errors.Join(failures, err)
		} else if !side.isEarlierRelease {
			failures = errors.Join(failures, side.handshake.CheckStatus(sides[1-index].node.Member, &statuses[1-index], known[index]))
		}
	}
	if failures != nil {
		return fmt.Errorf("%w: %w", replica.ErrUnreachable, failures)
	}
	p.connections[server.node.Member].Store(server)
	return nil
}

// disconnect makes the next call to member begin with a handshake.
func (p *process) disconnect(member int) { p.connections[member].Store(nil) }
