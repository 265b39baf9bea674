package testcluster

import "plenum/internal/store"

// Snapshot is a copy of a machine with its memory, and so with its witness.
type Snapshot struct {
	disk    Disk
	history uint64
	gossip  []byte
}

// TakeSnapshot kills the node's process, and returns a copy of its machine.
func (n *Node) TakeSnapshot() Snapshot {
	n.Kill()
	return Snapshot{disk: n.CopyDisk(), history: n.witness.Load(), gossip: n.witness.LoadGossip()}
}

// RestoreSnapshot kills the node's process, and replaces its disk and its witness.
func (n *Node) RestoreSnapshot(snapshot Snapshot) {
	n.RestoreDisk(snapshot.disk)
	n.witness = store.NewMemoryWitness()
	n.witness.Store(snapshot.history)
	n.witness.StoreGossip(snapshot.gossip)
}
