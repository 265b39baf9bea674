package catalog_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/register"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// selectFromStep narrows filter to node 0's messages on objects and uploads, from the one with that index on.
func selectFromStep(filter testcluster.Filter, stepIndex int) testcluster.Filter {
	var messageCount atomic.Int64
	isRelevant := func(key record.KeyVersion) bool { return strings.ContainsAny(key.Key[:1], "ou") }
	return filter.From(0).And(func(message *testcluster.Message) bool {
		query, isQuery := message.Request.(*replica.QueryRequest)
		return (!isQuery || slices.ContainsFunc(query.Keys, isRelevant)) && messageCount.Add(1) > int64(stepIndex)
	})
}

// delayEachStep runs test once for the requests, and once for the replies, of each step of a Complete through node 0.
// startDelayed returns once call is blocked at that step or has ended.
func delayEachStep(t *testing.T, test func(t *testing.T, f *fixture, startDelayed func(call func() error) (resume func() error))) {
	const stepCount = 16
	methods := []string{"Query", "Propose", "Apply"}
	for name, filter := range map[string]testcluster.Filter{"request": testcluster.Requests(methods...), "reply": testcluster.Replies(methods...)} {
		for stepIndex := range stepCount {
			t.Run(fmt.Sprint(name, stepIndex), func(t *testing.T) {
				runFixture(t, func(t *testing.T, f *fixture) {
					test(t, f, func(call func() error) func() error {
						f.waitForReplicas()
						held := f.Hold(selectFromStep(filter, stepIndex))
						result := startCall(call)
						time.Sleep(100 * time.Millisecond)
						held.Disable()
						return func() error {
							held.Release()
							return <-result
						}
					})
				})
			})
		}
	}
}

func TestDelayedDuplicateCompletionDoesNotRestoreADeletedObject(t *testing.T) {
	delayEachStep(t, func(t *testing.T, f *fixture, startDelayed func(func() error) func() error) {
		for _, condition := range []catalog.Condition{{}, ifAbsent} {
			upload := f.createUpload("scan", catalog.Checksum{})
			completion := f.uploadParts(upload, tile)
			completion.Condition = condition
			resume := startDelayed(func() error { return getError(f.completeUpload(0, upload, completion)) })
			require.NoError(t, getError(f.completeUpload(1, upload, completion)))
			require.NoError(t, f.deleteObjects(1, "scan"))
			time.Sleep(950 * time.Millisecond) // The delayed write expires, but its call does not time out.
			if err := resume(); !condition.IfAbsent || !errors.Is(err, register.ErrOutcomeUnknown) {
				require.NoError(t, err)
			}
			f.requireAbsent("scan")
		}
	})
}

func TestOneOfTwoCompletionsWithDifferentPartsSucceeds(t *testing.T) {
	delayEachStep(t, func(t *testing.T, f *fixture, startDelayed func(func() error) func() error) {
		upload, bodies := f.createUpload("scan", catalog.Checksum{}), [][]byte{[]byte("first"), []byte("second")}
		parts := f.uploadParts(upload, bodies...).Parts
		completeWithPart := func(index int) error {
			return getError(f.completeUpload(index, upload, catalog.Completion{Parts: parts[index : index+1], Size: -1}))
		}
		objectWrites := f.Observe(selectWrites("o"))
		resume := startDelayed(func() error { return completeWithPart(0) })
		secondResult := completeWithPart(1)
		results := []error{resume(), secondResult}
		winner := slices.Index(results, nil)
		require.GreaterOrEqual(t, winner, 0, "%v", errors.Join(results...))
		// A completion that has sent its object cannot tell whether a read saw that.
		if errors.Is(results[1-winner], quorum.ErrNoQuorum) {
			require.ErrorContains(t, results[1-winner], "completed the upload with other parts")
			require.True(t, slices.ContainsFunc(objectWrites.GetMessages(), func(message testcluster.Message) bool {
				return getFirstItem(&message).Size == int64(len(bodies[1-winner]))
			}), "completion %d has not sent its object", 1-winner)
		} else {
			require.ErrorIs(t, results[1-winner], catalog.ErrNoSuchUpload)
		}
		require.ErrorIs(t, completeWithPart(1-winner), catalog.ErrNoSuchUpload)
		require.NoError(t, completeWithPart(winner))
		f.requireBody("scan", bodies[winner])
	})
}

func TestAbortBeforeTheObjectIsStoredRefusesTheCompletion(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		upload := f.createUpload("scan", catalog.Checksum{})
		completion := f.uploadParts(upload, tile)
		resume := f.holdCall(selectWrites("o"), func() error { return getError(f.completeUpload(0, upload, completion)) })
		require.NoError(t, f.abortUpload(1, upload))
		require.ErrorIs(t, resume(), catalog.ErrNoSuchUpload)
		time.Sleep(blobCleanupTime)
		f.requireAbsent("scan")
		require.Empty(t, f.listLocalRecords(0, "m"))
	})
}

func TestAbortBeforeTheUploadIsClosedIsRefused(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		upload := f.createUpload("scan", catalog.Checksum{})
		completion := f.uploadParts(upload, tile)
		resume := f.holdCall(selectWrites("u"), func() error { return getError(f.completeUpload(0, upload, completion)) })
		require.ErrorIs(t, f.abortUpload(1, upload), catalog.ErrNoSuchUpload)
		require.NoError(t, resume())
		require.NoError(t, getError(f.completeUpload(0, upload, completion)))
		time.Sleep(blobCleanupTime)
		f.requireBody("scan", tile)
		require.Empty(t, f.listLocalRecords(0, "m"))
	})
}

func TestAbortOnFullDisksKeepsTheObjectOfItsKey(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		body := generateBody(4 << 20)
		require.NoError(t, f.putObject(0, "scan", body))
		upload := f.createUpload("scan", catalog.Checksum{})
		f.uploadParts(upload, tile)
		f.waitForReplicas()
		for _, node := range f.Nodes {
			node.FillDisk(1 << 20)
		}
		time.Sleep(10 * time.Second)
		require.ErrorIs(t, f.putObject(0, "other", body), quorum.ErrDiskFull)
		require.NoError(t, f.abortUpload(1, upload))
		f.requireBody("scan", body)
	})
}

func TestAbortFailsAfterACompletionHasStoredOnlyItsObject(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		upload := f.createUpload("scan", catalog.Checksum{})
		completion := f.uploadParts(upload, tile)
		synctest.Wait()
		dropped := f.Drop(selectWrites("u"))
		require.Error(t, getError(f.completeUpload(0, upload, completion)))
		dropped.Release()
		source := catalog.Source{Bucket: bucket, Key: "scan"}
		require.NoError(t, f.getCatalog(1).SetTags(f.ctx, newRoot(), source, testAttributes.Tags))

		require.ErrorIs(t, f.abortUpload(1, upload), catalog.ErrNoSuchUpload)
		require.NoError(t, f.deleteObjects(1, "scan"))
		require.NoError(t, getError(f.completeUpload(2, upload, completion)))
		time.Sleep(time.Second)
		f.requireAbsent("scan")
	})
}

func TestFailedCompletionDoesNotTakeEffectAfterAnAbort(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		upload := f.createUpload("scan", catalog.Checksum{})
		completion := f.uploadParts(upload, tile)
		f.waitForReplicas()
		dropped := f.Drop(selectWrites("o").To(1, 2))
		require.Error(t, getError(f.completeUpload(0, upload, completion)))
		time.Sleep(time.Second)
		require.Len(t, f.listLocalRecords(0, "o"), 1)
		f.Nodes[0].Kill()
		dropped.Release()

		require.NoError(t, f.abortUpload(1, upload))
		f.Nodes[0].Start()
		f.StartRepair()
		f.WaitUntilConverged()
		f.requireAbsent("scan")
	})
}

// putDamagedObject stores an object, and lets every node find its copy damaged.
func (f *fixture) putDamagedObject(key string) {
	body := generateBody(100 << 10)
	require.NoError(f.t, f.putObject(0, key, body))
	f.waitForReplicas()
	for _, node := range f.Nodes {
		require.NotZero(f.t, node.CorruptContent(body[100:132]))
	}
	for _, node := range f.Nodes {
		_, _, err := f.readObject(node.Member, newRoot(), key)
		require.Error(f.t, err)
		time.Sleep(time.Second)
	}
}

func TestUploadsOfAKeyWhoseCopiesAreAllDamagedEnd(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.putDamagedObject("scan")
		require.NoError(t, f.abortUpload(1, f.createUpload("scan", catalog.Checksum{})))
		upload := f.createUpload("scan", catalog.Checksum{})
		require.NoError(t, getError(f.completeUpload(0, upload, f.uploadParts(upload, tile))))
		f.requireBody("scan", tile)
	})
}
