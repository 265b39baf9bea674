package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// overlapHistoryRead runs change after call, through member 2, has read the key's own record and before it has read the history.
func (f *fixture) overlapHistoryRead(call func() error, change func()) error {
	f.waitForReplicas()
	held := f.Hold(testcluster.Requests("List").From(2).And(func(message *testcluster.Message) bool {
		return message.Request.(*replica.ListRequest).Prefix[0] == record.HistoryKeySpace
	}))
	result := startCall(call)
	f.WaitForMessages(held, 1)
	held.Disable()
	change()
	f.waitForReplicas()
	held.Release()
	return <-result
}

// putReplicatedVersion returns once all members have the version, so that its history record cannot overtake it.
func (f *fixture) putReplicatedVersion(body []byte) catalog.VersionID {
	defer f.waitForReplicas()
	return f.putVersion(0, "key", body)
}

func TestReadThatOverlapsWritesReturnsAnObjectOrTheNewestMarker(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.enableVersioning()
		removed := f.putReplicatedVersion([]byte("removed"))
		f.putReplicatedVersion([]byte("old"))
		marker := f.runDeletes(0, catalog.ConditionalDelete{Key: "key"})[0].MarkerID
		// This tombstone does not name the marker.
		f.runDeletes(0, catalog.ConditionalDelete{Key: "key", Version: removed})
		var body []byte
		err := f.overlapHistoryRead(func() (err error) {
			_, body, err = f.readObject(2, newRoot(), "key")
			return err
		}, func() {
			f.putReplicatedVersion([]byte("new"))
			f.runDeletes(0, catalog.ConditionalDelete{Key: "key", Version: marker})
		})
		require.NoError(t, err, "the marker was the newest version until the new object was")
		require.Equal(t, "new", string(body))
	})
}

func TestReadThatLosesItsBodyToADeleteNamesTheMarker(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.enableVersioning()
		f.Nodes[2].Kill()
		f.putVersion(0, "key", generateBody(sharedBodySize))
		time.Sleep(time.Second) // The write's request to member 2 fails.
		f.Nodes[2].Start()
		f.WaitUntilVoting()
		f.Refuse(testcluster.Requests("Apply").To(2)) // Member 2 must read each body from a peer.
		var marker catalog.VersionID
		attemptCount := 0
		source := catalog.Source{Bucket: bucket, Key: "key", Select: func(object *catalog.Object, _ bool) (catalog.Range, error) {
			if attemptCount++; attemptCount == 1 {
				f.putVersion(0, "key", generateBody(sharedBodySize))
			} else {
				marker = f.runDeletes(0, catalog.ConditionalDelete{Key: "key"})[0].MarkerID
			}
			for _, node := range f.Nodes[:2] {
				node.Restart() // It forgets the replaced version.
			}
			f.WaitUntilVoting()
			return selectAll(object, false)
		}}
		_, _, err := f.getCatalog(2).GetVersion(f.ctx, newRoot(), source)
		var markerError *catalog.DeleteMarkerError
		require.ErrorAs(t, err, &markerError)
		require.Equal(t, marker, markerError.Marker.VersionID)
	})
}

func TestListingThatOverlapsARemovalHasDescendingTimes(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.enableVersioning()
		f.setClockOffsets(time.Hour, time.Hour, time.Hour)
		removed := f.putReplicatedVersion(nil)
		f.setClockOffsets(0, 0, 0)
		var page *catalog.Page[catalog.ListedVersion]
		var expected []catalog.VersionID
		require.NoError(t, f.overlapHistoryRead(func() (err error) {
			page, err = f.getCatalog(2).ListVersions(f.ctx, newRoot(), bucket, catalog.ListOptions{Limit: 10}, catalog.VersionID{})
			return err
		}, func() {
			f.runDeletes(0, catalog.ConditionalDelete{Key: "key", Version: removed})
			older := f.putReplicatedVersion(nil)
			expected = []catalog.VersionID{f.putReplicatedVersion(nil), older}
		}))
		require.Len(t, page.Items, 2)
		require.Greater(t, page.Items[0].Modified, page.Items[1].Modified)
		require.Equal(t, expected, []catalog.VersionID{page.Items[0].VersionID, page.Items[1].VersionID})
	})
}
