package damage

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
	"plenum/internal/store"
	"plenum/internal/store/keyindex"
	"plenum/internal/testcluster"
)

// historyKind selects the end of a history, and whether its log is compacted.
type historyKind struct {
	name string
	// Without compaction, a replay of the whole log arrives at the witness.
	compacts bool
	// A store that is killed has frames that its index lacks.
	isClosed bool
	// keepsTables ends the history with purgeAndKeepTables.
	keepsTables bool
}

var historyKinds = []historyKind{
	{name: "killed", compacts: true}, {name: "closed", compacts: true, isClosed: true}, {name: "uncompacted"},
	{name: "purged", compacts: true, keepsTables: true},
}

// history is a stopped cluster from which many cases start. It is immutable.
type history struct {
	historyKind
	model     model
	snapshots []testcluster.Snapshot
	endTime   time.Time
	// files are the subject's, and olderCopies those of earlier times, oldest first.
	files       testcluster.Files
	olderCopies []testcluster.Files
}

// makeHistory starts over if purgeAndKeepTables fails. Repeating only that step can leave the index in a shape in which each purge is compacted.
func makeHistory(t *testing.T, kind historyKind) *history {
	const maxAttemptCount = 20
	for range maxAttemptCount {
		if h := tryMakeHistory(t, kind); h != nil {
			return h
		}
	}
	require.FailNow(t, "no purge has ended without an index compaction", "%d attempts", maxAttemptCount)
	return nil
}

func tryMakeHistory(t *testing.T, kind historyKind) (h *history) {
	synctest.Test(t, func(t *testing.T) {
		r := newRun(t, *seed, kind.compacts)
		candidate := &history{historyKind: kind}
		candidate.writeRecords(r)
		if kind.keepsTables && !r.purgeAndKeepTables() {
			return
		}
		h = candidate
		r.checkSubject(false)
		if kind.isClosed {
			require.NoError(t, r.subject.GetStore().Close())
		}
		synctest.Wait()
		for _, node := range r.cluster.Nodes {
			h.snapshots = append(h.snapshots, node.TakeSnapshot())
		}
		h.model, h.files, h.endTime = r.model, r.subject.CopyFiles(), time.Now()
	})
	return h
}

func (h *history) writeRecords(r *run) {
	copyFiles := func() {
		synctest.Wait()
		h.olderCopies = append(h.olderCopies, r.subject.CopyFiles())
	}
	restartCleanly := func() {
		require.NoError(r.t, r.subject.GetStore().Close())
		r.restartSubject()
	}

	// The subject has no body disks at first, so the data directory has body files and blobs too.
	r.configureSubject = func(o *store.Options) { o.BodyDirectories = nil }
	for _, node := range r.cluster.Nodes {
		node.Start()
	}
	r.converge(false)
	r.putEachKind("first")
	r.configureSubject = func(*store.Options) {}
	r.restartSubject()
	for _, prefix := range []string{"kept", "overwritten", "deleted", "deleted-later"} {
		r.putEachKind(prefix)
	}
	r.overwriteKeys("busy", 32, 320)
	r.maintainSubject()
	r.converge(false)
	copyFiles()

	// The newest file of each body disk is deleted, and the next process could reuse its name.
	restartCleanly()
	for range 3 {
		r.putEachKind("temporary")
	}
	copyFiles()
	r.deleteEachKind("temporary")
	r.restartSubject()
	r.maintainSubject()
	r.maintainSubject()
	restartCleanly()
	r.putEachKind("overwritten")
	r.writeToAll(r.makeObject("kept/chunks", "chunks"))
	r.overwriteKeys("busy", 32, 320)
	r.putEachKind("purged") // These have higher sequence numbers in the index than a replay reaches.
	copyFiles()

	// The index's last manifest begins before a purge, and has several records after it.
	restartCleanly()
	r.deleteEachKind("purged")
	r.converge(true)
	r.maintainSubject()
	r.putEachKind("late")
	r.converge(false)
	require.NoError(r.t, r.subject.GetStore().Flush(r.newContext()))
	copyFiles()

	// These follow the last flush, and the last checkpoint that the peers know.
	r.deleteEachKind("deleted")
	r.putEachKind("last")
	_, err := r.subject.GetStore().WriteBlob(r.newContext(), &replica.WriteBlobRequest{
		Data: r.makeBytes(replica.BlobChunkSize), // The blob stays partial.
	})
	require.NoError(r.t, err)
	r.writeToAll(r.makeObject("last/frame", "log"))
}

// purgeAndKeepTables runs a restart and a purge, and reports whether the index has deleted no table meanwhile.
// Pebble can then open any prefix of its manifest without an error.
func (r *run) purgeAndKeepTables() bool {
	r.overwriteKeys("busy", 32, 64)
	r.putEachKind("purged-last")
	require.NoError(r.t, r.subject.GetStore().Close())
	r.restartSubject()
	before := r.subject.CopyFiles()
	r.deleteEachKind("purged-last")
	r.converge(true)
	// A table of only deletions would be compacted at once.
	r.overwriteKeys(fmt.Sprint("new-", time.Now().UnixNano()), 32, 32)
	require.NoError(r.t, r.subject.GetStore().Flush(r.newContext()))
	synctest.Wait()
	after := r.subject.CopyFiles()
	return !slices.ContainsFunc(before.ListPaths(), func(name string) bool {
		return keyindex.IsTable(name) && after[name] == nil
	})
}

// startMode is what happens to the subject's machine besides the fault of a case.
type startMode string

const (
	// modeRestart keeps the witness, and modeReboot loses it.
	modeRestart startMode = "restart"
	modeReboot  startMode = "reboot"
	// modeRebuild requests a rebuild of the index, which reads the whole log and its manifest.
	modeRebuild startMode = "rebuild"
	// modeRemount starts the subject without the damaged body disk, and mounts that later.
	modeRemount startMode = "remount"
)

// restoreRun returns a run at the end of the history, in which the subject has files and is stopped.
func (h *history) restoreRun(t *testing.T, seed uint64, mode startMode, files testcluster.Files) *run {
	time.Sleep(time.Until(h.endTime) + time.Second)
	r := newRun(t, seed, h.compacts)
	r.model = maps.Clone(h.model)
	for member, node := range r.cluster.Nodes {
		node.RestoreSnapshot(h.snapshots[member])
		if node != r.subject {
			node.Start()
		}
	}
	if mode == modeRebuild {
		files = maps.Clone(files)
		files[testcluster.DataDirectory], files[testcluster.DataDirectory+"/"+keyindex.RebuildName] = nil, []byte{}
	}
	r.subject.RestoreFiles(files)
	if mode == modeReboot {
		r.subject.LosePower()
	}
	return r
}
