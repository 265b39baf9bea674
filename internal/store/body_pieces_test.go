package store

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
)

func TestLargeBodyIsWrittenInPiecesBesideReadersOfASlowDisk(t *testing.T) {
	const pieceCount = 8
	for name, failingWrite := range map[string]int32{"intact": 0, "failed piece": pieceCount / 2} {
		t.Run(name, func(t *testing.T) {
			runStoreTest(t, threeDisks, func(t *testing.T, h *harness) {
				tiles := h.applyObjects(30, tileSize)
				var writeCount atomic.Int32
				h.inject(func(operation errorfs.Op) error {
					switch isBody := strings.HasSuffix(operation.Path, ".body"); {
					case isBody && operation.Kind == errorfs.OpFileReadAt:
						time.Sleep(30 * time.Millisecond)
					case isBody && operation.Kind == errorfs.OpFileWriteAt && writeCount.Add(1) == failingWrite:
						return syscall.EIO
					}
					return nil
				})
				for _, tile := range tiles {
					_, err := h.read(tile.Key)
					require.NoError(t, err)
				}

				large := makeObject("olarge", 100, pieceCount*replica.PieceBytes)
				h.apply(large)
				require.Greater(t, writeCount.Load(), failingWrite+2, "a whole body and its checksums take two writes")
				body, err := h.read(large.Key)
				require.NoError(t, err)
				require.True(t, string(large.Body) == string(body), "the body differs")
			})
		})
	}
}
