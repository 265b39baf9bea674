package testcluster

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"plenum/internal/catalog"
	"plenum/internal/members"
	"plenum/internal/membership"
	"plenum/internal/quarantine"
	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/repair"
	"plenum/internal/scheduler"
	"plenum/internal/store"
)

// process is one run of a node's program.
//
// Goroutines cannot be killed, so a crash detaches the process instead: the node
// takes a copy of the file system, and the process shuts down on the original,
// with no witness and no network.
type process struct {
	node        *Node
	store       *store.Store
	view        *members.Cluster
	coordinator *quorum.Coordinator
	repairer    *repair.Repairer
	changer     *membership.Changer
	catalog     *catalog.Catalog
	handshake   *repair.HandshakeCheck
	// connections has, for each member, the process with which the last handshake succeeded, or nil.
	connections [record.MaxMembers]atomic.Pointer[process]
	// isEarlierRelease is Node.IsEarlierRelease at the start.
	isEarlierRelease bool

	// ctx ends at the crash.
	ctx    context.Context
	cancel context.CancelFunc
	// shutDown is closed after the crash, once nothing but the store runs.
	shutDown chan struct{}
	// crashMutex is held for writing during the crash, which keeps the disk and
	// the witness as they were at one instant.
	crashMutex   sync.RWMutex
	pendingCalls atomic.Int64

	mutex sync.Mutex
	// resumed is nil unless the process is paused.
	resumed chan struct{}
	// endRepair is nil unless repair runs.
	endRepair func()
}

func startProcess(n *Node) (*process, error) {
	c := n.cluster
	p := &process{node: n, isEarlierRelease: n.IsEarlierRelease, shutDown: make(chan struct{})}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	logger := c.options.Logger.With("node", n.Member)

	nodeScheduler := scheduler.New(configure(scheduler.Options{}, c.options.ConfigureScheduler))
	storeOptions := store.Options{
		FS: errorfs.Wrap(n.getVolume(), errorfs.InjectorFunc(p.interceptDisk)), Directory: DataDirectory,
		BodyDirectories: n.listBodyDirectories(),
		Witness:         processWitness{n.witness, p}, ClusterID: "test",
		Member: n.Member, MemberID: n.ID, MemberCount: len(n.getFirstNames()), Logger: logger, Now: n.getTime,
		AbridgeMetadata: catalog.AbridgeMetadata, Scheduler: nodeScheduler, SkipsMigration: p.isEarlierRelease,
		CloseTimeout: 24 * time.Hour, // The next process needs the directory's lock.
	}.WithSmallSizes()
	var err error
	if p.store, err = store.Open(configure(storeOptions, c.options.ConfigureStore)); err != nil {
		p.cancel()
		return nil, err
	}

	c.tasks.Go(p.closeStoreWhenDue)

	local := localReplica{p.store, peerReplica{p, n.Member}}
	p.view = &members.Cluster{Self: n.Member, Name: n.Name, ID: n.ID, Names: n.getFirstNames(), Local: local, Scheduler: nodeScheduler}
	for member := range c.Nodes {
		p.view.Replicas = append(p.view.Replicas, peerReplica{p, member})
	}
	p.view.Replicas[n.Member] = p.view.Local
	p.handshake = &repair.HandshakeCheck{Cluster: p.view, Local: p.store, Logger: logger}
	p.coordinator = quorum.New(p.view, configure(quorum.Options{
		Now: n.getTime, Random: n.newRandom("quorum"), Logger: logger,
	}, c.options.ConfigureQuorum))
	// The intervals are short, but the tombstone grace has its production value, so
	// that a slow machine does not get operations fenced.
	repairOptions := configure(repair.Options{
		Now: n.getTime, Logger: logger, Jobs: p.coordinator,
		Quarantine: quarantine.New(quarantine.Options{
			FS: storeOptions.FS, Directory: QuarantineDirectory, NodeName: n.Name, Source: p.store, Now: n.getTime,
		}),
		StatusInterval: 500 * time.Millisecond, RecoveryInterval: 50 * time.Millisecond,
		PassInterval: time.Second, SettleDelay: 50 * time.Millisecond, DamageInterval: 200 * time.Millisecond,
		CollectInterval: 200 * time.Millisecond, TakeoverDelay: time.Second, ScrubInterval: 20 * time.Second,
	}, c.options.ConfigureRepair)
	p.repairer = repair.New(p.view, local, repairOptions)
	p.changer = membership.New(membership.Options{
		Cluster: p.view, Coordinator: p.coordinator, Repairer: p.repairer, Interval: repairOptions.StatusInterval, Logger: logger,
	})
	p.catalog = catalog.New(p.coordinator, configure(catalog.Options{
		RootKeys: []catalog.RootKey{{ID: RootAccessKeyID, Secret: RootSecret}},
		Now:      n.getTime, Random: n.newRandom("catalog"), Logger: logger,
	}, c.options.ConfigureCatalog))
	return p, nil
}

func configure[T any](options T, change func(*T)) T {
	if change != nil {
		change(&options)
	}
	return options
}

// newRandom returns a source that no other process or purpose shares.
func (n *Node) newRandom(purpose string) io.Reader {
	return rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "%d %d %d %s", n.cluster.options.Seed, n.Member, n.startCount, purpose)))
}

// IsLogSync reports whether operation syncs a segment of the store's log.
func IsLogSync(operation errorfs.Op) bool {
	return operation.Kind == errorfs.OpFileSyncData && strings.HasPrefix(operation.Path, DataDirectory+"/segments/")
}

func (p *process) interceptDisk(operation errorfs.Op) (err error) {
	if hook := p.node.diskHook.Load(); hook != nil && *hook != nil && p.ctx.Err() == nil {
		err = (*hook)(operation)
	}
	p.node.diskQueue.delayOperation(p.ctx, operation)
	if delay := p.node.cluster.options.SyncDelay; delay > 0 && IsLogSync(operation) {
		time.Sleep(delay)
	}
	p.crashMutex.RLock()
	defer p.crashMutex.RUnlock()
	return cmp.Or(err, p.node.diskSize.checkFailure(operation.Path))
}

// processWitness ignores the updates of a process that has crashed.
type processWitness struct {
	store.Witness
	process *process
}

func (w processWitness) Store(history uint64) {
	w.process.crashMutex.RLock()
	defer w.process.crashMutex.RUnlock()
	if w.process.ctx.Err() == nil {
		w.Witness.Store(history)
	}
}

func (w processWitness) StoreGossip(encoded []byte) {
	w.process.crashMutex.RLock()
	defer w.process.crashMutex.RUnlock()
	if w.process.ctx.Err() == nil {
		w.Witness.StoreGossip(encoded)
	}
}

// crash detaches the process, and calls copyDisk at that instant. It does
// nothing if the process has crashed already.
func (p *process) crash(copyDisk func()) {
	if p == nil || p.ctx.Err() != nil {
		return
	}
	p.crashMutex.Lock()
	defer p.crashMutex.Unlock()
	p.cancel()
	p.node.ReleaseDescriptors() // The shutdown would wait for them forever.
	copyDisk()
	p.node.cluster.tasks.Go(func() {
		p.coordinator.Close()
		p.stopRepair()
		close(p.shutDown)
	})
}

// closeStoreWhenDue closes the store after the crash. If its index is corrupt it
// does so at once, as a node does in order to reopen it.
func (p *process) closeStoreWhenDue() {
	select {
	case <-p.shutDown:
	case <-p.store.Stopped():
		if !errors.Is(p.store.Err(), store.ErrReopen) {
			<-p.shutDown
		}
	}
	if err := p.store.Close(); err != nil {
		p.node.cluster.t.Errorf("close the store of node %d: %v", p.node.Member, err)
	}
}

// startTask runs task in a goroutine of tasks, unless the process has crashed.
func (p *process) startTask(tasks *sync.WaitGroup, task func()) {
	p.crashMutex.RLock()
	defer p.crashMutex.RUnlock()
	if p.ctx.Err() == nil {
		tasks.Go(task)
	}
}

// serve runs request, and reports whether the process lived to send the reply.
func (p *process) serve(request Message, handle handler) (reply Message, sent bool) {
	if p == nil || !p.waitUntilRunning() {
		return reply, false
	}
	reply = request
	reply.IsReply = true
	reply.Reply, reply.Err = handle(p)
	return reply, p.waitUntilRunning()
}

// waitUntilRunning waits for the end of a pause. It returns false after a crash.
func (p *process) waitUntilRunning() bool {
	p.mutex.Lock()
	resumed := p.resumed
	p.mutex.Unlock()
	if resumed != nil {
		select {
		case <-resumed:
		case <-p.ctx.Done():
		}
	}
	return p.ctx.Err() == nil
}

func (p *process) pause() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.resumed == nil {
		p.resumed = make(chan struct{})
	}
}

func (p *process) resume() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.resumed != nil {
		close(p.resumed)
		p.resumed = nil
	}
}

func (p *process) startRepair() {
	if p == nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.endRepair != nil || p.ctx.Err() != nil {
		return
	}
	ctx, cancel := context.WithCancel(p.ctx)
	var workers sync.WaitGroup
	workers.Go(func() { p.repairer.Run(ctx) })
	workers.Go(func() { p.changer.Run(ctx) })
	workers.Go(func() { p.catalog.RunSweeper(ctx) })
	p.endRepair = func() {
		cancel()
		workers.Wait()
	}
}

func (p *process) stopRepair() {
	if p == nil {
		return
	}
	p.mutex.Lock()
	endRepair := p.endRepair
	p.endRepair = nil
	p.mutex.Unlock()
	if endRepair != nil {
		endRepair()
	}
}
