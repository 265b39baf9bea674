package testcluster

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/members"
	"plenum/internal/quorum"
	"plenum/internal/repair"
	"plenum/internal/replica"
	"plenum/internal/store"
)

// Node is one machine: a disk, a witness, a clock and at most one process. Its
// getters return the parts of the newest process, so call them again after
// Start. One goroutine at a time may start, crash or pause a node.
type Node struct {
	// Member is the node's index in Cluster.Nodes.
	Member int
	Identity
	// BodyDisks has Options.BodyDiskCount elements.
	BodyDisks []*BodyDisk
	// IsEarlierRelease makes the node's next processes imitate the last release with disk format 3: they use
	// protocol 4, check no handshake, and leave a state that needs a migration. Unlike that release, they store no fork.
	IsEarlierRelease bool

	cluster     *Cluster
	process     atomic.Pointer[process]
	clockOffset atomic.Int64
	diskHook    atomic.Pointer[errorfs.InjectorFunc]
	diskQueue   diskQueue
	diskSize    diskSize
	startCount  uint64

	mutex   sync.Mutex
	volume  *volume
	witness *store.MemoryWitness
}

func (n *Node) getProcess() *process { return n.process.Load() }

// GetStore returns the node's store, which bypasses the network and its rules.
func (n *Node) GetStore() *store.Store { return n.getProcess().store }

// GetView returns the members as the node sees them over the network.
func (n *Node) GetView() *members.Cluster { return n.getProcess().view }

// GetCoordinator returns the node's quorum coordinator.
func (n *Node) GetCoordinator() *quorum.Coordinator { return n.getProcess().coordinator }

// GetRepairer returns the node's repairer.
func (n *Node) GetRepairer() *repair.Repairer { return n.getProcess().repairer }

// GetCatalog returns the node's catalog.
func (n *Node) GetCatalog() *catalog.Catalog { return n.getProcess().catalog }

// GetFS returns the node's file system, without its limits. A crash replaces it.
func (n *Node) GetFS() *vfs.MemFS { return n.getVolume().MemFS }

func (n *Node) getVolume() *volume {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.volume
}

// setFS replaces the node's files. previous, unless nil, is what they derive from.
func (n *Node) setFS(files *vfs.MemFS, previous *volume) {
	v, err := newVolume(files, &n.diskSize, previous)
	require.NoError(n.cluster.t, err, "measure the disk of node %d", n.Member)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.volume = v
}

// GetStatus returns the status of the store of a running node.
func (n *Node) GetStatus() *replica.StatusReply {
	process := n.getProcess()
	status, err := process.store.GetStatus(process.ctx, &replica.StatusRequest{})
	require.NoError(n.cluster.t, err, "status of node %d", n.Member)
	return status
}

// GetPendingCalls returns how many calls the node's process is waiting for.
func (n *Node) GetPendingCalls() int64 { return n.getProcess().pendingCalls.Load() }

// IsRunning reports whether the node has a process, paused or not.
func (n *Node) IsRunning() bool { return n.getProcess() != nil && n.getProcess().ctx.Err() == nil }

// Server is one process of a node, as its clients see it.
type Server struct{ process *process }

// GetServer returns the node's newest process.
func (n *Node) GetServer() Server { return Server{n.getProcess()} }

// GetCatalog returns the process's catalog.
func (s Server) GetCatalog() *catalog.Catalog { return s.process.catalog }

// GetCoordinator returns the process's quorum coordinator.
func (s Server) GetCoordinator() *quorum.Coordinator { return s.process.coordinator }

// GetLifetime returns a context that ends when the process crashes. That of a spare node has ended.
func (s Server) GetLifetime() context.Context {
	if s.process == nil {
		ctx, cancel := context.WithCancel(context.Background())
		cancel()
		return ctx
	}
	return s.process.ctx
}

// WaitUntilRunning waits for the end of a pause. It returns false after a crash.
func (s Server) WaitUntilRunning() bool { return s.process.waitUntilRunning() }

// IsVoting reports whether the node is running and voting.
func (n *Node) IsVoting() bool { return n.IsRunning() && n.GetStore().GetHeader().Voting }

// Start starts a process on a node that has none. It does not wait until the
// node votes. Repair runs unless Options.ManualRepair is set.
func (n *Node) Start() { require.NoError(n.cluster.t, n.TryStart(), "start node %d", n.Member) }

// TryStart is Start, but returns the error with which the process exits at once.
func (n *Node) TryStart() error {
	require.False(n.cluster.t, n.IsRunning(), "node %d is running already", n.Member)
	n.startCount++
	process, err := startProcess(n)
	// A node opens its store again after ErrReopen, and a supervisor would try
	// again after FailNextSync has hit the replay.
	for attempt := 0; attempt < 2 && (errors.Is(err, store.ErrReopen) || errors.Is(err, errorfs.ErrInjected)); attempt++ {
		process, err = startProcess(n)
	}
	if err != nil {
		return err
	}
	n.process.Store(process)
	if !n.cluster.options.ManualRepair {
		n.StartRepair()
	}
	return nil
}

// Kill ends the node's process, if it has one, as SIGKILL does: the witness
// stays, and unsynced writes stay readable and unsynced.
func (n *Node) Kill() {
	n.getProcess().crash(func() {
		files, err := cloneWithPageCache(n.GetFS())
		require.NoError(n.cluster.t, err, "copy the page cache of node %d", n.Member)
		n.setFS(files, n.getVolume())
	})
}

// LosePower ends the node's process, if it has one, and drops the witness and
// all unsynced writes.
func (n *Node) LosePower() { n.LosePowerDuringWriteBack(0) }

// LosePowerDuringWriteBack is LosePower, except that each unsynced block and
// directory entry has reached the disk with a probability of percent.
func (n *Node) LosePowerDuringWriteBack(percent int) {
	n.Kill()
	n.setFS(cloneAfterPowerLoss(n.GetFS(), percent, n.cluster.options.Seed+n.startCount), n.getVolume())
	n.witness = store.NewMemoryWitness()
}

// Restart is Kill and Start.
func (n *Node) Restart() {
	n.Kill()
	n.Start()
}

// Pause delays every message to and from the node's process, and its writes to
// its own store, until Resume. Its timers keep running.
func (n *Node) Pause() { n.getProcess().pause() }

// Resume ends a Pause.
func (n *Node) Resume() { n.getProcess().resume() }

// StartRepair starts anti-entropy, recovery, tombstone collection, the scrub
// and the catalog's sweeper, unless they are running.
func (n *Node) StartRepair() { n.getProcess().startRepair() }

// StopRepair stops what StartRepair starts. The node still serves its peers.
func (n *Node) StopRepair() { n.getProcess().stopRepair() }

// SetClockOffset sets how far the node's wall clock is ahead of time.Now.
func (n *Node) SetClockOffset(offset time.Duration) { n.clockOffset.Store(int64(offset)) }

func (n *Node) getTime() time.Time {
	return time.Now().Add(time.Duration(n.clockOffset.Load())).Round(0)
}

// SetDiskHook makes hook run before each file system operation of the node's
// processes. The operation fails with the error that hook returns, and hook may
// block to stall the disk. A nil hook removes it.
func (n *Node) SetDiskHook(hook errorfs.InjectorFunc) { n.diskHook.Store(&hook) }

// FailNextSync makes the next sync of a log segment fail, through SetDiskHook.
func (n *Node) FailNextSync() {
	var failed atomic.Bool
	n.SetDiskHook(func(operation errorfs.Op) error {
		if IsLogSync(operation) && failed.CompareAndSwap(false, true) {
			return errorfs.ErrInjected
		}
		return nil
	})
}
