package damage

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/repair"
	"plenum/internal/replica"
	"plenum/internal/store"
	"plenum/internal/testcluster"
)

const (
	keyPrefix = "o"
	// requestTimeout, in virtual time, is longer than any injected fault.
	requestTimeout = 10 * time.Minute
	// checkInterval separates the store's file checks.
	checkInterval = time.Minute
	// repairDuration suffices for a recovery, a purge and a scrub.
	repairDuration = 5 * time.Second
	// furtherWriteCount exceeds the changes of a history, so that an index that has lost its
	// sequence number passes the old one.
	furtherWriteCount = 2000
)

// contentSizes has the size of each body or blob of a record, for each way to store content.
var contentSizes = map[string][]int{
	"inline": {40}, "log": {600}, "file": {5000}, "blocks": {40_000}, "blob": {3000}, "parts": {2000, 40_000},
	"chunks": {replica.BlobChunkSize + 1000},
}

// commonKinds omits the one kind of content that is expensive to copy.
var commonKinds = []string{"inline", "log", "file", "blocks", "blob", "parts"}

// run is a cluster of three nodes and the model of its records. Only the subject has faults. Repair
// runs only in converge, and writes go straight to each store, so that the model knows who has voted.
type run struct {
	t             *testing.T
	cluster       *testcluster.Cluster
	subject, peer *testcluster.Node
	model         model
	random        *rand.ChaCha8
	lastTime      uint64
	// configureSubject changes the options of each store of the subject.
	configureSubject func(*store.Options)
}

// newRun returns a run whose nodes are stopped.
func newRun(t *testing.T, seed uint64, compacts bool) *run {
	r := &run{t: t, model: model{}, configureSubject: func(*store.Options) {}}
	r.random = rand.NewChaCha8([32]byte(fmt.Appendf(nil, "%32d", seed)))
	options := testcluster.Options{
		Size: 3, Seed: seed, BodyDiskCount: 2, ManualRepair: true,
		ConfigureRepair: func(o *repair.Options) { o.TombstoneGrace, o.ScrubInterval = time.Second, 3*time.Second },
		ConfigureStore: func(o *store.Options) {
			o.CheckInterval = checkInterval
			if !compacts {
				o.CompactionThreshold = 2
			}
			if o.Member == 0 {
				r.configureSubject(o)
			}
		},
	}
	if *logsNodes {
		options.Logger = slog.New(slog.NewTextHandler(t.Output(), nil))
	}
	r.cluster = testcluster.NewStopped(t, options)
	r.subject, r.peer = r.cluster.Nodes[0], r.cluster.Nodes[1]
	return r
}

func (r *run) newContext() context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	r.t.Cleanup(cancel)
	return ctx
}

// requireNoTimeout accepts any outcome of a request to the subject but a hang.
func (r *run) requireNoTimeout(err error) { require.NotErrorIs(r.t, err, context.DeadlineExceeded) }

func (r *run) makeBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = r.random.Read(data)
	return data
}

func (r *run) makeRecord(name string) record.Record {
	r.lastTime = max(r.lastTime+1, uint64(time.Now().UnixMicro()))
	version := record.Version{Time: r.lastTime, Writer: record.NewWriter(1, r.peer.Member)}
	return record.Record{Key: keyPrefix + name, Version: version}
}

func (r *run) makeTombstone(name string) write {
	w := write{Record: r.makeRecord(name)}
	w.Tombstone = true
	return w
}

// makeObject returns a write whose content is of a kind in contentSizes.
func (r *run) makeObject(name, kind string) write {
	w := write{Record: r.makeRecord(name)}
	for _, size := range contentSizes[kind] {
		w.content = append(w.content, r.makeBytes(size)...)
		if slices.Contains([]string{"blob", "parts", "chunks"}, kind) {
			w.Blobs = append(w.Blobs, record.Blob{ID: record.BlobID(r.makeBytes(16)), Size: int64(size)})
		}
	}
	w.Size, w.Metadata = int64(len(w.content)), r.makeBytes(8)
	return w
}

// putEachKind writes one key of each common kind, each in a commit of its own.
func (r *run) putEachKind(prefix string) {
	for _, kind := range commonKinds {
		r.writeToAll(r.makeObject(prefix+"/"+kind, kind))
	}
}

func (r *run) deleteEachKind(prefix string) {
	for _, kind := range commonKinds {
		r.writeToAll(r.makeTombstone(prefix + "/" + kind))
	}
}

// overwriteKeys makes count writes to keyCount keys. The peers get only the last write of each key.
func (r *run) overwriteKeys(prefix string, keyCount, count int) {
	for ; count > 0; count -= keyCount {
		var writes []write
		for index := range keyCount {
			writes = append(writes, r.makeObject(fmt.Sprint(prefix, "/", index), "inline"))
		}
		if count > keyCount {
			r.writeToSubject(writes)
		} else {
			r.writeToAll(writes...)
		}
	}
}

func (r *run) writeToAll(writes ...write) {
	for _, peer := range r.cluster.Nodes[1:] {
		reply, err := r.applyWrites(peer, writes)
		require.NoError(r.t, err)
		for _, result := range reply.Results {
			require.Equal(r.t, replica.Stored, result.Outcome)
		}
	}
	r.writeToSubject(writes)
}

// writeToSubject adds writes to the model, with the votes that the subject gives them.
func (r *run) writeToSubject(writes []write) {
	for _, w := range writes {
		r.model.addWrite(w)
	}
	if !r.subject.IsRunning() {
		return
	}
	reply, err := r.applyWrites(r.subject, writes)
	r.requireNoTimeout(err)
	for index, w := range writes {
		if err == nil && reply.Voting && reply.Results[index].Outcome == replica.Stored {
			r.model.updateKey(w.Key, func(state *keyState) { state.voted = w.Version })
		}
	}
}

func (r *run) applyWrites(node *testcluster.Node, writes []write) (*replica.ApplyReply, error) {
	request, blobs := &replica.ApplyRequest{Origin: r.peer.GetView().CaptureOrigin()}, blobSource{}
	for _, w := range writes {
		// Committed makes the item a vote although a restart has raised the promises.
		item, content := replica.Item{Entry: replica.Entry{Record: w.Record}, Committed: true}, w.content
		for _, blob := range w.Blobs {
			blobs[blob.ID], content = content[:blob.Size], content[blob.Size:]
		}
		item.Body = content
		request.Items = append(request.Items, item)
	}
	reader := &replica.BlobReader{Sources: []replica.BlobSource{blobs}}
	return replica.ApplyWithBlobs(r.newContext(), node.GetStore(), request, reader)
}

// blobSource has the content of some blobs.
type blobSource map[record.BlobID][]byte

func (s blobSource) ReadBlob(_ context.Context, request *replica.ReadBlobRequest) (*replica.DataReply, error) {
	return &replica.DataReply{Data: s[request.ID][request.Offset:][:request.Length]}, nil
}

// writeMore writes to old and new keys, and lets the subject compact and check its files.
func (r *run) writeMore() {
	r.putEachKind("new")
	r.deleteEachKind("deleted-later")
	r.overwriteKeys("new", 50, furtherWriteCount)
	r.maintainSubject()
}

func (r *run) maintainSubject() {
	if r.subject.IsRunning() {
		r.requireNoTimeout(r.subject.GetStore().Flush(r.newContext()))
		r.requireNoTimeout(r.subject.GetStore().Compact(r.newContext()))
	}
	time.Sleep(checkInterval + time.Second)
	synctest.Wait()
}

// killSubject waits for the subject's background work first, which keeps the runs of one seed alike.
func (r *run) killSubject() {
	synctest.Wait()
	r.subject.Kill()
}

func (r *run) restartSubject() {
	r.killSubject()
	r.subject.Start()
	synctest.Wait()
}

// reopenCorruptSubject does what a node does after its store has found the index corrupt. It reports
// whether that was the case.
func (r *run) reopenCorruptSubject() bool {
	isCorrupt := errors.Is(r.subject.GetStore().Err(), store.ErrReopen)
	if isCorrupt {
		r.restartSubject()
	}
	return isCorrupt
}

// tryCheck compares a node with the model, and returns the error of a request that the node has refused.
func (r *run) tryCheck(node *testcluster.Node, allowsUnmarkedDamage bool) error {
	r.t.Helper()
	c := checker{
		ctx: r.newContext(), model: r.model, store: node.GetStore(), peer: r.peer.GetStore(),
		role: getRole(node.Member, node.GetStatus(), r.peer.GetStatus()), allowsUnmarkedDamage: allowsUnmarkedDamage,
	}
	err := c.checkStore()
	if errors.As(err, new(violationError)) {
		require.FailNow(r.t, fmt.Sprintf("node %d, as %s: %v", node.Member, c.role, err), r.cluster.DescribeNodes())
	}
	r.requireNoTimeout(err)
	return err
}

// checkSubject requires that the subject answers every request correctly, at the latest after one rebuild.
func (r *run) checkSubject(allowsUnmarkedDamage bool) {
	r.t.Helper()
	err := r.tryCheck(r.subject, allowsUnmarkedDamage)
	if r.reopenCorruptSubject() {
		err = r.tryCheck(r.subject, allowsUnmarkedDamage)
	}
	require.NoError(r.t, err)
}

// converge runs repair until all nodes vote and agree, and if mustPurge is set, have no tombstones.
func (r *run) converge(mustPurge bool) {
	r.t.Helper()
	r.cluster.StartRepair()
	hasCheckpoint := false
	r.cluster.WaitUntil("all nodes converge", func() bool {
		if r.reopenCorruptSubject() {
			r.subject.StartRepair()
		}
		isConverged := r.cluster.IsConverged() && (!mustPurge || r.subject.GetStatus().TombstoneCount == 0)
		// The checkpoint that the peer knows may precede the last writes, so there must be a later one.
		hasCheckpoint = isConverged && (hasCheckpoint || r.subject.GetStore().AdvanceCheckpoint(r.newContext()) == nil)
		return hasCheckpoint && r.subject.GetStatus().Checkpoint == r.peer.GetStatus().Checkpoints[0]
	})
	r.cluster.StopRepair()
	synctest.Wait()
	r.model.recordConvergence(mustPurge)
}

// checkRepair requires that repair alone gives every node all records of the model with their content.
func (r *run) checkRepair() {
	r.t.Helper()
	r.converge(false)
	r.checkSubject(false)
	for _, peer := range r.cluster.Nodes[1:] {
		require.NoError(r.t, r.tryCheck(peer, false))
	}
}
