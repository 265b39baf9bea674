package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/store/commitlog"
)

func TestScrubReturnsToOldObjectsWhileWritesOutpaceIt(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		items := h.applyObjects(10, 3000)
		for step := range uint64(40) {
			for index := range uint64(8) {
				h.apply(makeObject(fmt.Sprint("oactive", index), 100+8*step+index, 3000))
			}
			_, err := h.ScrubNext(background, 10_000)
			require.NoError(t, err)
			if step == 0 {
				h.corruptBody(items[0].Key, 5)
			}
			h.crash()
		}
		require.Equal(t, []record.KeyVersion{items[0].KeyVersion()}, h.listDamage())
	})
}

func TestScrubReplacesACorruptFrame(t *testing.T) {
	for name, isSealed := range map[string]bool{"sealed segment": true, "current segment": false} {
		t.Run(name, func(t *testing.T) {
			runStoreTest(t, oneDisk, func(t *testing.T, h *harness) {
				items := h.applyObjects(60, tileSize)
				position := h.index.GetOverview().Position
				if isSealed {
					require.NoError(t, h.Flush(background))
					h.restart()
				}
				h.apply(makeObject("olater", 100, tileSize))
				h.flipBit(h.log.GetSegmentPath(position.Segment), position.Offset-1)
				h.scrub()
				time.Sleep(time.Minute)
				end, err := h.log.FindRebuildEnd()
				require.NoError(t, err)
				require.Equal(t, h.index.GetOverview().Position, end)
				h.requireStored(items...)
			})
		})
	}
}

func TestScrubLeavesAnIntactLogAlone(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		h.applyObjects(200, 3000)
		h.scrub()
		time.Sleep(time.Minute)
		require.Zero(t, h.copiedChangeCount.Load())
	})
}

func TestVerifyFindsALogThatCannotRebuildTheIndex(t *testing.T) {
	const manifestPath = "/data/" + commitlog.ManifestName
	for name, damage := range map[string]func(h *harness, path string){
		"missing segment":   func(h *harness, path string) { require.NoError(h.t, h.disk.Remove(path)) },
		"truncated segment": func(h *harness, path string) { h.replaceFile(path, h.readFile(path)[:100]) },
		"corrupt frame":     func(h *harness, path string) { h.flipBit(path, 40) },
		"missing manifest":  func(h *harness, _ string) { require.NoError(h.t, h.disk.Remove(manifestPath)) },
		"corrupt manifest":  func(h *harness, _ string) { h.flipBit(manifestPath, 3) },
	} {
		t.Run(name, func(t *testing.T) {
			runStoreTest(t, oneDisk, func(t *testing.T, h *harness) {
				for index := range uint64(3) {
					h.restart()
					h.apply(makeObject(fmt.Sprint("o", index), index+1, tileSize))
				}
				require.NoError(t, h.Close())
				require.Empty(t, h.verify().Problems)
				damage(h, h.log.GetSegmentPath(2))
				report, err := Verify(background, Options{FS: h.disk, Directory: "/data"}.WithSmallSizes())
				require.NoError(t, err)
				require.Len(t, report.Problems, 1)
			})
		})
	}
}
