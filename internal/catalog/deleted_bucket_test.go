package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/testcluster"
)

// storeOnlyOnFirstNode leaves the object of a failed PUT on node 0, and returns the rule that holds its copy for node 2.
func (f *fixture) storeOnlyOnFirstNode() *testcluster.Rule {
	dropped, held := f.Drop(selectWrites("o").To(1)), f.Hold(selectWrites("o").To(2))
	require.Error(f.t, f.putObject(0, "key", tile))
	dropped.Release()
	held.Disable()
	// A DeleteBucket through node 1 does not reach node 0.
	f.Drop(testcluster.Requests("List", "Apply").From(1).To(0))
	time.Sleep(time.Second)
	return held
}

func TestWriteBackReportsNoObjectOfADeletedBucket(t *testing.T) {
	for name, read := range map[string]func(f *fixture) error{
		"GetObject": func(f *fixture) error { return getLastError(f.readObject(0, newRoot(), "key")) },
		"ListObjects": func(f *fixture) error {
			return getError(f.getCatalog(0).ListObjects(f.ctx, newRoot(), bucket, catalog.ListOptions{Limit: 1}))
		},
		"failed condition": func(f *fixture) error { return f.putObjectIf(0, "key", tile, ifAbsent) },
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				defer f.storeOnlyOnFirstNode().Release()
				f.Drop(testcluster.Requests("Query", "Propose", "List").From(0).To(2))
				writeBacks := f.Hold(selectWrites("o").From(0))
				result := startCall(func() error { return read(f) })
				f.WaitForMessages(writeBacks, 2)
				require.NoError(t, f.deleteBucket(1))
				writeBacks.Release()
				require.ErrorIs(t, <-result, catalog.ErrNoSuchBucket)
			})
		})
	}
}

// Nodes 0 and 1 report the active bucket, and nodes 0 and 2 the object.
func TestDifferentMajoritiesReportNoObjectOfADeletedBucket(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		lateCopy, lateQuery := f.storeOnlyOnFirstNode(), f.Hold(testcluster.Requests("Query").From(0).To(2))
		earlyReply := f.Hold(testcluster.Replies("Query").From(0).To(1))
		result := startCall(func() error { return getLastError(f.readObject(0, newRoot(), "key")) })
		time.Sleep(300 * time.Millisecond)
		require.NoError(t, f.deleteBucket(1))
		for _, rule := range []*testcluster.Rule{lateCopy, lateQuery, earlyReply} {
			rule.Release()
			time.Sleep(10 * time.Millisecond)
		}
		require.ErrorIs(t, <-result, catalog.ErrNoSuchBucket)
	})
}
