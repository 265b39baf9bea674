package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/quorum"
	"plenum/internal/testcluster"
	"plenum/test/xfail"
)

// prepareRivalCompletions returns a function that completes one upload of "scan" with only the part of that index, through that member.
func (f *fixture) prepareRivalCompletions() (completeWithPart func(index int) error) {
	upload := f.createUpload("scan", catalog.Checksum{})
	parts := f.uploadParts(upload, []byte("first"), []byte("second")).Parts
	return func(index int) error {
		return getError(f.completeUpload(index, upload, catalog.Completion{Parts: parts[index : index+1], Size: -1}))
	}
}

func TestReplacedCompletionKeepsTheResultOfAnother(t *testing.T) {
	delayEachStep(t, func(t *testing.T, f *fixture, startDelayed func(func() error) func() error) {
		completeWithPart := f.prepareRivalCompletions()
		resume := startDelayed(func() error { return completeWithPart(0) })
		_, _, readError := f.readObject(2, newRoot(), "scan")
		require.NoError(t, f.deleteObjects(2, "scan"))
		secondResult := completeWithPart(1)
		if firstResult := resume(); readError == nil && firstResult != nil {
			require.ErrorIs(t, firstResult, quorum.ErrNoQuorum, "a reader has seen the object")
		}
		if secondResult == nil {
			require.NoError(t, completeWithPart(1))
			require.ErrorIs(t, completeWithPart(0), catalog.ErrNoSuchUpload)
		}
	})
}

func TestCompletionThatWasReadIsNotRefusedAfterADenial(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		completeWithPart := f.prepareRivalCompletions()
		f.waitForReplicas()
		held := f.Hold(selectWrites("o").From(0).To(1, 2))
		result := startCall(func() error { return completeWithPart(0) })
		f.WaitForMessages(held, 2)
		held.Disable()
		time.Sleep(100 * time.Millisecond)
		queries := f.Hold(testcluster.Requests("Query").To(2))
		_, body, err := f.readObject(1, newRoot(), "scan")
		queries.Release()
		require.NoError(t, err)
		require.Equal(t, "first", string(body))
		require.NoError(t, f.deleteObjects(2, "scan"))
		// Both other members prepare the second completion, and so deny the first.
		queries = f.Hold(testcluster.Requests("Query", "Propose").From(1).To(0))
		require.NoError(t, completeWithPart(1))
		queries.Release()
		held.Release()
		require.ErrorIs(t, <-result, quorum.ErrNoQuorum)
	})
}

func TestOverlappingClosesOfAnUploadAcknowledgeOneResult(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		completeWithPart := f.prepareRivalCompletions()
		resume := f.holdCall(selectWrites("u"), func() error { return completeWithPart(0) })
		require.NoError(t, f.deleteObjects(2, "scan"))
		require.NoError(t, completeWithPart(1))
		err := resume()
		xfail.ExpectFailure(t, func(t require.TestingT) { require.ErrorIs(t, err, quorum.ErrNoQuorum) })
	})
}

func TestFailedCompletionReopensNoAbortedUpload(t *testing.T) {
	delayEachStep(t, func(t *testing.T, f *fixture, startDelayed func(func() error) func() error) {
		upload := f.createUpload("scan", catalog.Checksum{})
		completion := f.uploadParts(upload, tile)
		resume := startDelayed(func() error { return getError(f.completeUpload(0, upload, completion)) })
		require.NoError(t, f.deleteObjects(1, "scan"))
		abortResult := f.abortUpload(1, upload)
		_ = resume() // Its client has timed out.
		if abortResult != nil {
			require.ErrorIs(t, abortResult, catalog.ErrNoSuchUpload)
			return
		}
		require.ErrorIs(t, getError(f.completeUpload(2, upload, completion)), catalog.ErrNoSuchUpload)
		f.requireAbsent("scan")
	})
}
