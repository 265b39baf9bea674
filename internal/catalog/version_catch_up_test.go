package catalog_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// sharedBodySize is above the size up to which a body is copied.
const sharedBodySize = 17 << 10

// catchUp starts member 2, and returns the content bytes that it receives until it is up to date.
func (f *fixture) catchUp() (byteCount int) {
	replies := f.Observe(testcluster.Replies("Fetch", "ReadBlob").From(2))
	f.Nodes[2].Start()
	f.StartRepair()
	f.WaitUntilVoting()
	f.WaitUntilConverged()
	f.StopRepair()
	for _, message := range replies.GetMessages() {
		switch reply := message.Reply.(type) {
		case *replica.FetchReply:
			for _, item := range reply.Items {
				byteCount += len(item.Body)
			}
		case *replica.DataReply:
			byteCount += len(reply.Data)
		}
	}
	return byteCount
}

func TestCatchUpKeepsTheContentOfVersionsThatMoved(t *testing.T) {
	// The larger count makes it a bulk copy.
	for _, keyCount := range []int{3, 600} {
		t.Run(fmt.Sprint(keyCount), func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				bodies, ids := map[string][]byte{"null": generateBody(sharedBodySize)}, map[string]catalog.VersionID{"null": catalog.NullVersion}
				require.NoError(t, f.putObject(0, "null", bodies["null"]))
				f.enableVersioning()
				upload, parts := f.createUpload("scan", catalog.Checksum{}), [][]byte{generateBody(minPartSize), generateBody(minPartSize)}
				scan, err := f.completeUpload(0, upload, f.uploadParts(upload, parts...))
				require.NoError(t, err)
				bodies["scan"], ids["scan"] = slices.Concat(parts...), scan.VersionID
				for index := range keyCount {
					key := fmt.Sprint("tile/", index)
					bodies[key] = generateBody(sharedBodySize)
					ids[key] = f.putVersion(0, key, bodies[key])
				}
				f.waitForReplicas()
				time.Sleep(blobCleanupTime)

				var deletes []catalog.ConditionalDelete
				for key := range bodies {
					deletes = append(deletes, catalog.ConditionalDelete{Key: key})
				}
				f.Nodes[2].Kill()
				f.runDeletes(0, deletes...)
				require.Less(t, f.catchUp(), sharedBodySize, "after the deletes")

				for index := range deletes {
					deletes[index].Version = deletes[index].MarkerID
				}
				f.Nodes[2].Kill()
				f.runDeletes(0, deletes[1:]...)
				require.Less(t, f.catchUp(), sharedBodySize, "after the removal of the markers")

				f.Nodes[2].Kill()
				f.Nodes[2].WipeDisk()
				require.Greater(t, f.catchUp(), keyCount*sharedBodySize, "on an empty disk")
				f.Refuse(testcluster.Requests("ReadBody", "ReadBlob"))
				for key, expected := range bodies {
					body, err := f.readVersion(2, key, ids[key])
					require.NoError(t, err)
					require.Equal(t, expected, body)
				}
			})
		})
	}
}
