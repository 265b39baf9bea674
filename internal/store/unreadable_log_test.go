package store

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestUnreadableEndOfTheLogIsNotTakenForATornCommit(t *testing.T) {
	for name, memberCount := range map[string]int{"single node": 1, "cluster": 3} {
		t.Run(name, func(t *testing.T) {
			runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
				h.kill()
				h.options.Directory, h.options.MemberCount = "/other", memberCount
				h.open(h.disk)
				h.vote()
				require.NoError(t, h.Flush(background))
				require.NoError(t, h.runInCommitter(background, h.log.Close))
				sealedPath := h.log.GetSegmentPath(h.index.GetOverview().Position.Segment)
				sealed := h.readFile(sealedPath)
				items := h.applyObjects(3, 1000)
				path := h.log.GetSegmentPath(h.index.GetOverview().Position.Segment)
				h.kill()
				h.replaceFile(sealedPath, sealed) // The continuation marker is not synced.
				h.options.Witness = NewMemoryWitness()
				h.inject(func(operation errorfs.Op) error {
					if operation.Kind == errorfs.OpFileReadAt && operation.Path == path {
						return syscall.EIO
					}
					return nil
				})
				s, err := Open(h.options)
				if err == nil {
					h.Store = s
				}
				if memberCount > 1 {
					require.NoError(t, err)
					require.True(t, h.getStatus().DataLost)
					return
				}
				require.ErrorIs(t, err, syscall.EIO)
				require.ErrorContains(t, err, path)
				h.inject(nil)
				h.open(h.disk)
				h.requireStored(items...)
			})
		})
	}
}
