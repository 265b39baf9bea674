package catalog_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/quorum"
	"plenum/internal/testcluster"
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
		require.ErrorIs(t, resume(), quorum.ErrNoQuorum)
		require.NoError(t, completeWithPart(1))
		require.ErrorIs(t, completeWithPart(0), catalog.ErrNoSuchUpload)
	})
}

// The closing write with the higher version has read the upload as open, and arrives after the other has been acknowledged.
func TestDelayedCloseDoesNotReplaceAnAcknowledgedResult(t *testing.T) {
	for _, name := range []string{"first request", "retry", "retry after a sweep"} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				completeWithPart := f.prepareRivalCompletions()
				resumeFirst := f.holdCall(selectWrites("u"), func() error { return completeWithPart(0) })
				require.NoError(t, f.deleteObjects(2, "scan"))
				resumeSecond := f.holdCall(selectWrites("u"), func() error { return completeWithPart(1) })
				if name != "first request" {
					dropped := f.Drop(testcluster.Replies("Apply").From(0))
					require.ErrorIs(t, resumeFirst(), quorum.ErrNoQuorum)
					synctest.Wait()
					dropped.Release()
					if name == "retry after a sweep" {
						require.NoError(t, f.getCatalog(2).SweepParts(f.ctx))
						synctest.Wait()
						require.Empty(t, f.listLocalRecords(2, "m"))
					}
					require.NoError(t, completeWithPart(0))
				} else {
					require.NoError(t, resumeFirst())
				}
				require.ErrorIs(t, resumeSecond(), quorum.ErrNoQuorum)
				require.NoError(t, completeWithPart(0))
				require.ErrorIs(t, completeWithPart(1), catalog.ErrNoSuchUpload)
			})
		})
	}
}

func TestDelayedCloseReopensNoAbortedUpload(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		upload := f.createUpload("scan", catalog.Checksum{})
		completion := f.uploadParts(upload, tile)
		resumeAbort := f.holdCall(selectWrites("u"), func() error { return f.abortUpload(1, upload) })
		resumeCompletion := f.holdCall(selectWrites("u"), func() error { return getError(f.completeUpload(0, upload, completion)) })
		require.NoError(t, resumeAbort())
		require.NoError(t, resumeCompletion())
		require.ErrorIs(t, getError(f.completeUpload(2, upload, completion)), catalog.ErrNoSuchUpload)
	})
}

func TestConcurrentEndsOfOneUploadSucceed(t *testing.T) {
	for name, isAbort := range map[string]bool{"complete": false, "abort": true} {
		t.Run(name, func(t *testing.T) {
			runExpiryFixture(t, 7, func(t *testing.T, f *fixture) {
				upload := f.createUpload("scan", catalog.Checksum{})
				completion := f.uploadParts(upload, tile)
				f.SetAllLinks(testcluster.Link{Delay: 2 * time.Millisecond})
				var results []<-chan error
				for index := range 28 {
					results = append(results, startCall(func() error {
						if isAbort {
							return f.abortUpload(index%len(f.Nodes), upload)
						}
						return getError(f.completeUpload(index%len(f.Nodes), upload, completion))
					}))
					time.Sleep(time.Millisecond)
				}
				for _, result := range results {
					if err := <-result; !isAbort || !errors.Is(err, catalog.ErrNoSuchUpload) {
						require.NoError(t, err)
					}
				}
			})
		})
	}
}

// A restart makes a member report every earlier version as below its floor.
func TestCompletionIsRepeatedAfterRestarts(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		completeWithPart := f.prepareRivalCompletions()
		require.NoError(t, completeWithPart(0))
		require.NoError(t, f.deleteObjects(2, "scan"))
		for _, node := range f.Nodes {
			node.Restart()
		}
		f.WaitUntilVoting()
		require.ErrorIs(t, completeWithPart(1), catalog.ErrNoSuchUpload)
		require.NoError(t, completeWithPart(0))
		f.requireAbsent("scan")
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

func TestOverlappingAbortLetsAtMostOneCompletionSucceed(t *testing.T) {
	for _, name := range []string{"both replaced", "first replaced"} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				upload := f.createUpload("scan", catalog.Checksum{})
				parts := f.uploadParts(upload, []byte("first"), []byte("second")).Parts
				holdClose := func(index int) (resume func() error) {
					return f.holdCall(selectWrites("u"), func() error {
						return getError(f.completeUpload(index, upload, catalog.Completion{Parts: parts[index : index+1], Size: -1}))
					})
				}
				resumeFirst := holdClose(0)
				require.NoError(t, f.putObject(2, "scan", tile))
				resumeAbort := f.holdCall(selectWrites("u"), func() error { return f.abortUpload(2, upload) })
				resumeSecond := holdClose(1)
				if name == "both replaced" {
					require.NoError(t, f.putObject(2, "scan", tile))
				}
				require.NoError(t, resumeAbort())
				require.ErrorIs(t, resumeFirst(), quorum.ErrNoQuorum)
				if name == "both replaced" {
					require.ErrorIs(t, resumeSecond(), quorum.ErrNoQuorum)
					f.requireBody("scan", tile)
				} else {
					require.NoError(t, resumeSecond())
					f.requireBody("scan", []byte("second"))
				}
			})
		})
	}
}
