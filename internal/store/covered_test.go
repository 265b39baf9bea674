package store

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
)

// listChanges returns the pages from since to the end of the log.
func (h *harness) listChanges(since replica.LogPosition, limit int) (keys []record.KeyVersion, err error) {
	for page := (&replica.ScanReply{LogEnd: since}); !page.IsAtLogEnd; keys = append(keys, page.Keys...) {
		if page, err = h.Scan(background, &replica.ScanRequest{ChangedSince: page.LogEnd, Limit: limit}); err != nil {
			return nil, err
		}
	}
	return keys, nil
}

func TestChangesSinceEachPositionAreListedAcrossSegmentsAndCrashes(t *testing.T) {
	runStoreTest(t, Options{CompactionInterval: time.Hour}, func(t *testing.T, h *harness) {
		random := rand.New(rand.NewPCG(1, 2))
		var written []record.KeyVersion
		var positions []replica.LogPosition
		for index := range uint64(100) {
			positions = append(positions, h.getStatus().LogEnd)
			item := makeObject(fmt.Sprint("o", index), 1+index, random.IntN(1000))
			if h.apply(item); index%40 == 39 {
				h.crash()
			}
			written = append(written, item.KeyVersion())
		}
		require.Greater(t, h.getStatus().LogEnd.Segment, positions[0].Segment+1)
		for index, position := range append(positions, h.getStatus().LogEnd) {
			keys, err := h.listChanges(position, 1+random.IntN(10))
			require.NoError(t, err)
			require.Equal(t, fmt.Sprint(written[index:]), fmt.Sprint(keys))
		}
	})
}

func TestChangesAreNotListedFromAPositionThatTheLogLacks(t *testing.T) {
	runStoreTest(t, Options{CompactionInterval: time.Hour}, func(t *testing.T, h *harness) {
		h.apply(makeObject("okey", 1, 900))
		first := h.getStatus().LogEnd
		for index := range uint64(100) {
			h.apply(makeObject("okey", 2+index, 900))
		}
		for _, valid := range []replica.LogPosition{first, h.getStatus().LogEnd} {
			for name, change := range map[string]func(*replica.LogPosition){
				"another history":   func(p *replica.LogPosition) { p.History += 2 },
				"an earlier commit": func(p *replica.LogPosition) { p.Commit-- },
				"a later commit":    func(p *replica.LogPosition) { p.Commit, p.History = p.Commit+1000, p.History+2 },
				"a later offset":    func(p *replica.LogPosition) { p.Commit, p.Offset = first.Commit, p.Offset+1 },
				"a later segment":   func(p *replica.LogPosition) { p.Commit, p.Segment = first.Commit, p.Segment+1 },
			} {
				position := valid
				change(&position)
				_, err := h.listChanges(position, 10)
				require.ErrorIs(t, err, errLogDiffers, name)
			}
		}
		require.NoError(t, h.Compact(background))
		_, err := h.listChanges(first, 10)
		require.ErrorIs(t, err, errLogDiffers, "a deleted segment")
	})
}

func TestCoveredPositionIsDurableUntilARecordIsLost(t *testing.T) {
	runStoreTest(t, Options{}, func(t *testing.T, h *harness) {
		position, tile := replica.LogPosition{Commit: 1, Segment: 2, Offset: 3, History: 5}, makeObject("otile", 1, 900)
		h.apply(tile)
		before := h.getStatus()
		require.NoError(t, h.SaveCoveredPosition(background, 1, position, before))
		h.crash()
		require.Equal(t, position, h.GetCoveredPosition(1))

		h.corruptBody(tile.Key, 0)
		_, err := h.ReadEntryBody(background, h.lookup(tile.Key), 0, tile.Size)
		require.ErrorIs(t, err, replica.ErrDamaged)
		time.Sleep(time.Second) // The mark is committed.
		before = h.getStatus()
		_, err = h.Revert(replica.Origin{Epoch: h.GetOperationEpoch()}, tile.KeyVersion(), nil)
		require.NoError(t, err)
		require.Zero(t, h.GetCoveredPosition(1))
		require.NoError(t, h.SaveCoveredPosition(background, 1, position, before))
		require.Zero(t, h.GetCoveredPosition(1), "the pass began before the revert")
		require.NoError(t, h.SaveCoveredPosition(background, 1, position, h.getStatus()))
		require.Equal(t, position, h.GetCoveredPosition(1))
	})
}
