package catalog_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/testcluster"
)

// makeDeletes returns plain deletes of the keys that plantObjects writes.
func makeDeletes(prefix string, count int) []catalog.ConditionalDelete {
	deletes := make([]catalog.ConditionalDelete, count)
	for index := range deletes {
		deletes[index].Key = fmt.Sprintf("%s%07d", prefix, index)
	}
	return deletes
}

func hasTombstone(message *testcluster.Message) bool { return getFirstItem(message).Tombstone }

func TestMassDeleteIsNotRefusedAfterItHasDeletedKeys(t *testing.T) {
	const keyCount, objectCount, keyLifetime = 1000, 200, 3 * time.Second
	for name, endAuthorization := range map[string]func(f *fixture, caller *catalog.Caller){
		"revoked key": func(f *fixture, caller *catalog.Caller) {
			require.NoError(f.t, f.getCatalog(1).RevokeAccessKey(f.ctx, caller.AccessKeyID))
		},
		"expired key": func(*fixture, *catalog.Caller) { time.Sleep(keyLifetime) },
		"deleted bucket": func(f *fixture, _ *catalog.Caller) {
			require.NoError(f.t, f.deleteObjects(1, "tile"))
			require.NoError(f.t, f.deleteBucket(1))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runExpiryFixture(t, 3, func(t *testing.T, f *fixture) {
				f.plantObjects("run/", objectCount)
				require.NoError(t, f.putObject(0, "tile", tile))
				f.startViewer(0)() // The scheduler still has these reads during the delete.
				caller := f.createKey(catalog.AccessKey{
					Rights: map[string]catalog.Right{bucket: catalog.RightWrite}, Expires: time.Now().Add(keyLifetime),
				})
				var results []error
				resume := f.holdCall(testcluster.Replies("Apply").From(0).And(hasTombstone), func() (err error) {
					results, err = f.getCatalog(0).DeleteObjectsIf(f.ctx, caller, bucket, makeDeletes("run/", keyCount))
					return err
				})
				endAuthorization(f, caller)

				require.NoError(t, resume())
				require.Equal(t, make([]error, keyCount), results)
				require.Empty(t, f.listLocalRecords(0, "o"+bucket+"/run/"))
			})
		})
	}
}

// The plain deletes are stored on all nodes, and time out. The conditional one is refused before that.
func TestRefusalOfOneDeleteDoesNotHideTheUnknownOutcomeOfOthers(t *testing.T) {
	runExpiryFixture(t, 3, func(t *testing.T, f *fixture) {
		const plainCount = 20 // So many keys have a query of their own.
		f.plantObjects("run/", plainCount)
		f.putObjects("conditional")
		caller := f.createKey(catalog.AccessKey{Rights: map[string]catalog.Right{bucket: catalog.RightWrite}})
		ifPresent := catalog.Condition{IfMatch: func(*catalog.Object) bool { return true }}
		deletes := append(makeDeletes("run/", plainCount), catalog.ConditionalDelete{Key: "conditional", Condition: ifPresent})
		f.waitForReplicas()
		prepares := f.Hold(selectPrepares())
		plainWrites := f.Hold(selectWrites("o").From(0))
		// Node 0 may also write the tombstone of the access key back, which must succeed.
		acknowledgments := f.Drop(testcluster.Replies("Apply").From(0).And(func(message *testcluster.Message) bool {
			return getFirstItem(message).Key[0] == record.ObjectKeySpace
		}))
		var results []error
		done := startCall(func() (err error) {
			results, err = f.getCatalog(0).DeleteObjectsIf(f.ctx, caller, bucket, deletes)
			return err
		})
		// The conditional delete would not start after the failure of the plain ones.
		f.WaitForMessages(prepares, 1)
		plainWrites.Release()
		f.WaitForMessages(acknowledgments, len(f.Nodes))
		require.NoError(t, f.getCatalog(1).RevokeAccessKey(f.ctx, caller.AccessKeyID))
		synctest.Wait()
		prepares.Release()

		require.NoError(t, <-done)
		for _, result := range results[:plainCount] {
			require.ErrorIs(t, result, quorum.ErrNoQuorum)
		}
		require.ErrorIs(t, results[plainCount], catalog.ErrNoSuchAccessKey)
		acknowledgments.Disable()
		f.requireKeys("conditional")
	})
}
