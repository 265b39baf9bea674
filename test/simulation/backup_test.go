package simulation

import (
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"plenum/internal/backup/archive"
	"plenum/internal/backup/backuptest"
	"plenum/internal/backup/feed"
	"plenum/internal/backup/follower"
	"plenum/internal/catalog"
	"plenum/internal/ctxtime"
	"plenum/test/history"
)

// Seeds from firstBackupSeed to firstHandoffSeed run a backup follower beside the usual faults, and kill, pause and stop it.
// Each checkpoint is then restored, and enters the history as a GET of every key, from the checkpoint's time until it was
// durable. So the checker finds a missing write, a deleted object, a refused write and wrong bytes.
const (
	firstBackupSeed = 100_000
	// maxCheckedCheckpoints bounds the time of the checker.
	maxCheckedCheckpoints = 40
	// backupEndpoint marks the reads of a checkpoint in the history.
	backupEndpoint = -1
)

func TestBackupSeeds(t *testing.T) { runSeeds(t, firstBackupSeed, *seedCount/3) }

func isBackupSeed(seed uint64) bool { return firstBackupSeed <= seed && seed < firstHandoffSeed }

// backupRun is the follower of one seed, with its faults.
type backupRun struct {
	*run

	target  *backuptest.MemoryTarget
	options follower.Options
	// lateWrites has the writes to the target that take effect after their caller has given up.
	lateWrites sync.WaitGroup

	mutex  sync.Mutex
	random *rand.Rand
	// pauseEnd is the time until which the follower's requests wait.
	pauseEnd time.Time
	// creationTimes has the time in the history at which each file was first created.
	creationTimes map[string]time.Duration
	hasFaults     bool
}

func newBackupRun(r *run, seed uint64, logger *slog.Logger) *backupRun {
	b := &backupRun{
		run: r, target: backuptest.NewMemoryTarget(), random: rand.New(rand.NewPCG(seed, 9<<32)),
		creationTimes: map[string]time.Duration{}, hasFaults: true,
	}
	credential, err := r.cluster.Nodes[0].GetCatalog().CreateFollower(r.t.Context(), "backup")
	require.NoError(r.t, err)
	b.options = follower.Options{
		Target:    backuptest.InterceptedTarget{Store: b.target, Intercept: b.interceptWrite},
		Retention: []time.Duration{20 * time.Second, time.Hour}[b.random.IntN(2)], Interval: b.drawDuration(300*time.Millisecond, 4*time.Second),
		Concurrency: 3, IndexDirectory: "/index", Logger: cmp.Or(logger, slog.New(slog.DiscardHandler)).With("node", "follower"), FS: vfs.NewCrashableMem(),
		PackBytes: 2000 << b.random.IntN(5), SegmentKeys: []int{3, 20, 1000}[b.random.IntN(3)], MaxClockDifference: math.MaxInt64,
	}
	for _, node := range r.cluster.Nodes {
		b.options.Nodes = append(b.options.Nodes, follower.Node{Name: strconv.Itoa(node.Member), Dial: func(context.Context) (feed.Transport, error) {
			transport, err := node.DialFollower(credential.ID)
			return delayedTransport{transport, b}, err
		}})
	}
	return b
}

func (b *backupRun) drawDuration(low, high time.Duration) time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return history.DrawDuration(b.random, low, high)
}

func (b *backupRun) drawIndex(count int) int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.random.IntN(count)
}

// waitForLink delays one message of the follower, also until the end of a pause.
func (b *backupRun) waitForLink(ctx context.Context) error {
	delay := b.drawDuration(100*time.Microsecond, 30*time.Millisecond)
	b.mutex.Lock()
	delay = max(delay, time.Until(b.pauseEnd))
	b.mutex.Unlock()
	return ctxtime.Sleep(ctx, delay)
}

type delayedTransport struct {
	feed.Transport
	run *backupRun
}

func (t delayedTransport) RoundTrip(ctx context.Context, request [][]byte) ([]byte, error) {
	if err := t.run.waitForLink(ctx); err != nil {
		return nil, err
	}
	reply, err := t.Transport.RoundTrip(ctx, request)
	return reply, errors.Join(err, t.run.waitForLink(ctx))
}

// interceptWrite fails some writes to the target: without an effect, after it, or before it.
func (b *backupRun) interceptWrite(ctx context.Context, name string, run func() error) error {
	write := func() error {
		err := run()
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if _, isKnown := b.creationTimes[name]; !isKnown && err == nil {
			b.creationTimes[name] = b.recorder.GetTime()
		}
		return err
	}
	if err := b.waitForLink(ctx); err != nil {
		return err
	}
	errInjected := errors.New("injected failure of the target")
	switch outcome := b.drawIndex(90); {
	case !b.hasFaults || outcome > 2:
		return write()
	case outcome == 0:
		_ = write() // The reply is lost.
	case outcome == 1:
		delay := b.drawDuration(10*time.Millisecond, 3*time.Second)
		b.lateWrites.Go(func() {
			time.Sleep(delay)
			_ = write() // No one waits for the reply.
		})
	}
	return errInjected
}

// runProcesses starts one follower after another until ctx ends.
func (b *backupRun) runProcesses(ctx context.Context) {
	defer b.lateWrites.Wait()
	for ctx.Err() == nil {
		disk := b.runProcess(ctx)
		switch b.drawIndex(6) {
		case 0:
			b.addNote("FAULT the follower loses its index")
			b.options.FS = vfs.NewCrashableMem()
		case 1, 2, 3:
			b.addNote("FAULT the follower loses its unsynced writes")
			b.options.FS = disk
		}
		_ = ctxtime.Sleep(ctx, b.drawDuration(time.Millisecond, 20*time.Second))
	}
}

// runProcess returns the follower's disk as a power loss at the time of its kill leaves it.
func (b *backupRun) runProcess(ctx context.Context) (disk *vfs.MemFS) {
	processContext, kill := context.WithCancel(ctx)
	var faults sync.WaitGroup
	faults.Go(func() {
		defer kill()
		for ctxtime.Sleep(processContext, b.drawDuration(200*time.Millisecond, 20*time.Second)) == nil && b.drawIndex(2) == 0 {
			duration := b.drawDuration(100*time.Millisecond, 20*time.Second)
			b.addNote("FAULT pause the follower for %s", duration)
			b.mutex.Lock()
			b.pauseEnd = time.Now().Add(duration)
			b.mutex.Unlock()
		}
		b.addNote("FAULT kill the follower")
		random := rand.New(rand.NewPCG(uint64(b.drawIndex(1000)), 0))
		disk = b.options.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * b.drawIndex(2), RNG: random})
	})
	// An injected failure may end the start, as it would a process.
	if running, err := follower.Open(processContext, b.options); err == nil {
		assert.NoError(b.t, running.Run(processContext))
		kill()
		faults.Wait()
		assert.NoError(b.t, running.Close())
	}
	kill()
	faults.Wait()
	return disk
}

// finish writes a last checkpoint without faults, and returns the reads that stand for all checkpoints.
func (b *backupRun) finish() (reads []history.Operation) {
	ctx := b.t.Context()
	b.hasFaults, b.pauseEnd = false, time.Time{}
	running, err := follower.Open(ctx, b.options)
	require.NoError(b.t, err)
	last, err := running.RunOnce(ctx)
	require.NoError(b.t, errors.Join(err, running.Close()))
	require.Zero(b.t, last.UnreadableCount)

	files, err := backuptest.OpenCatalog(ctx, b.target)
	require.NoError(b.t, err)
	checkpoints, err := files.ListCheckpoints(ctx, time.Time{}, time.Time{}, math.MaxInt)
	require.NoError(b.t, err)
	require.Equal(b.t, last, checkpoints[len(checkpoints)-1])
	for len(checkpoints) > maxCheckedCheckpoints {
		index := b.drawIndex(len(checkpoints) - 1)
		checkpoints = slices.Delete(checkpoints, index, index+1)
	}
	for _, checkpoint := range checkpoints {
		reads = append(reads, b.readCheckpoint(files, checkpoint)...)
	}
	b.addNote("CHECK %d checkpoints with %d reads", len(checkpoints), len(reads))
	return reads
}

// readCheckpoint returns a GET for each key that was written before checkpoint was durable, or that it has.
func (b *backupRun) readCheckpoint(files *archive.Catalog, checkpoint archive.Header) (reads []history.Operation) {
	restored, err := backuptest.RestoreToMemory(b.t.Context(), files, checkpoint, archive.Filter{})
	require.NoError(b.t, err, "checkpoint %d", checkpoint.Number)
	segment, err := files.ReadSegment(b.t.Context(), checkpoint.Number)
	require.NoError(b.t, err)
	require.Len(b.t, restored.Losses, len(segment.UnreadableKeys))
	recorded := b.recorder.GetHistory()
	template := history.Operation{
		Kind: history.KindGet, Endpoint: backupEndpoint, Label: history.LabelQuorum, Error: fmt.Sprint("checkpoint ", checkpoint.Number),
		OmitsMarker: true, // A restore drops the markers that follow no object.
		Start:       checkpoint.Time.Sub(recorded.StartTime), End: b.creationTimes[fmt.Sprintf("log/%012d", checkpoint.Number)],
	}
	names := map[string]bool{}
	for name := range restored.Objects {
		names[name] = true
	}
	for _, operation := range recorded.Operations {
		if operation.Start < template.End && slices.Contains([]history.Kind{history.KindPut, history.KindCopy, history.KindComplete}, operation.Kind) {
			names[operation.Bucket+"/"+operation.Key] = true
		}
	}
	if len(segment.UnreadableKeys) == 0 {
		b.checkVersions(restored, recorded, &template)
	}
	for _, key := range segment.UnreadableKeys {
		_, name := catalog.DescribeRecordKey(key)
		b.addNote("CHECK checkpoint %d lacks the newest version of %s", checkpoint.Number, name)
		name, _, _ = strings.Cut(name, "?versionId=")
		delete(names, name)
	}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		read := template
		read.Bucket, read.Key, _ = strings.Cut(name, "/")
		read.Status = http.StatusNotFound
		if object, exists := restored.Objects[name]; exists {
			require.NoError(b.t, object.Err, "%s in checkpoint %d", name, checkpoint.Number)
			read.Status, read.BodyHash, read.Value = http.StatusOK, xxh3.Hash(object.Content), history.Value{ETag: formatETag(object.Object), Size: object.Size}
			read.Value.WriteID, err = strconv.ParseUint(object.Headers[0].Value, 10, 64)
			require.NoError(b.t, err)
		}
		reads = append(reads, read)
	}
	return reads
}

// checkVersions requires each version that was acknowledged before the checkpoint and not removed until its end, and none that was removed before it.
func (b *backupRun) checkVersions(restored *backuptest.Restored, recorded *history.History, checkpoint *history.Operation) {
	firstRemovalStarts, isRemoved := map[string]time.Duration{}, map[string]bool{}
	for _, removal := range recorded.Operations {
		if start, isKnown := firstRemovalStarts[removal.VersionID]; removal.Kind == history.KindDeleteVersion && (!isKnown || removal.Start < start) {
			firstRemovalStarts[removal.VersionID] = removal.Start
		}
		if removal.Kind == history.KindDeleteVersion && removal.IsSuccess() && removal.End < checkpoint.Start {
			isRemoved[removal.Key+removal.VersionID] = true
		}
	}
	for _, write := range recorded.Operations {
		if write.Kind != history.KindPut || !write.IsSuccess() || write.VersionID == "" || write.Bucket != mainBucket || write.End >= checkpoint.Start {
			continue
		}
		name := write.Bucket + "/" + write.Key
		newest, isLive := restored.Objects[name]
		if !isLive {
			newest = restored.Markers[name]
		}
		isPresent := newest.Object != nil && slices.ContainsFunc(append(newest.Earlier, newest), func(version backuptest.RestoredObject) bool {
			return !version.IsDeleteMarker && version.Headers[0].Value == strconv.FormatUint(write.Value.WriteID, 10) &&
				fmt.Sprintf("%x", md5.Sum(version.Content)) == write.Value.ETag
		})
		if start, hasRemoval := firstRemovalStarts[write.VersionID]; !hasRemoval || start > checkpoint.End {
			require.True(b.t, isPresent, "%s lacks the version of %s", checkpoint.Error, &write)
		} else if isRemoved[write.Key+write.VersionID] {
			require.False(b.t, isPresent, "%s has the removed version of %s", checkpoint.Error, &write)
		}
	}
}

// addBackupReads returns h with reads.
func addBackupReads(h *history.History, reads []history.Operation) *history.History {
	return &history.History{Header: h.Header, Operations: slices.Concat(h.Operations, reads)}
}

// TestCheckerFindsErrorsPlantedInCheckpoints changes one object of one checkpoint at a time. scripts/check-safeguards.sh plants errors in the follower itself.
func TestCheckerFindsErrorsPlantedInCheckpoints(t *testing.T) {
	t.Parallel()
	r := new(run)
	synctest.Test(t, func(t *testing.T) { r.simulate(t, firstBackupSeed+2) })
	recorded := r.excuseUndecidableWrites(r.recorder.GetHistory())
	require.Empty(t, history.Check(addBackupReads(recorded, r.backupReads)).Violations)

	// findWrite returns a PUT of the key of read that has status and ended before the checkpoint's time.
	findWrite := func(read *history.Operation, status int) *history.Operation {
		for index, write := range recorded.Operations {
			if write.Kind == history.KindPut && write.Bucket == read.Bucket && write.Key == read.Key && write.Status == status &&
				write.End < read.Start && write.Value.ETag != read.Value.ETag {
				return &recorded.Operations[index]
			}
		}
		return nil
	}
	// replaceWith makes read a HEAD that returns write, so that only the choice of the write is wrong.
	replaceWith := func(read, write *history.Operation) bool {
		if write != nil {
			read.Kind, read.Status, read.Value = history.KindHead, http.StatusOK, write.Value
		}
		return write != nil
	}
	for rule, plant := range map[history.Rule]func(read *history.Operation) bool{
		history.RuleLostWrite: func(read *history.Operation) bool {
			isLive := read.IsSuccess() && strings.HasPrefix(read.Key, "once/")
			read.Status, read.Value = http.StatusNotFound, history.Value{}
			return isLive
		},
		history.RuleStaleRead: func(read *history.Operation) bool {
			return read.IsSuccess() && replaceWith(read, findWrite(read, http.StatusOK))
		},
		history.RuleResurrection: func(read *history.Operation) bool {
			return !read.IsSuccess() && replaceWith(read, findWrite(read, http.StatusOK))
		},
		history.RuleRefusedWrite: func(read *history.Operation) bool {
			return replaceWith(read, findWrite(read, http.StatusPreconditionFailed))
		},
		history.RuleContent: func(read *history.Operation) bool {
			read.BodyHash++
			return read.IsSuccess()
		},
	} {
		// Some changes describe another legal outcome, so each rule gets several, from the last checkpoint back.
		const maxAttemptCount = 10
		attemptCount, isDetected := 0, false
		for index := len(r.backupReads) - 1; index >= 0 && attemptCount < maxAttemptCount && !isDetected; index-- {
			if read := r.backupReads[index]; read.Bucket == mainBucket && plant(&read) {
				violations := history.Check(addBackupReads(recorded, []history.Operation{read})).Violations
				attemptCount, isDetected = attemptCount+1, slices.ContainsFunc(violations, func(v history.Violation) bool { return v.Rule == rule })
			}
		}
		assert.True(t, isDetected, "no violation of %q in %d attempts", rule, attemptCount)
	}
}
