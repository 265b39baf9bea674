package follower_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/backup/archive"
)

func TestEveryMomentOfTheRetentionIsRestorableAndSpaceStaysBounded(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			runWithCluster(t, oneNode, func(t *testing.T, h *harness) {
				const objectCount, objectBytes = 40, 1000
				random := rand.New(rand.NewPCG(seed, 0))
				h.options.Retention = time.Minute
				names := h.putMany("tiles/", objectCount, objectBytes)
				states := map[time.Time]map[string]string{}
				for round := range 40 {
					// Each pack keeps one object for good, so only a rewrite frees the rest of it.
					h.put("tiles/kept-"+strconv.Itoa(round), "kept")
					for range 6 {
						h.put(names[random.IntN(objectCount)], generateContent(strconv.Itoa(random.Int()), objectBytes))
					}
					h.remove(names[random.IntN(objectCount)])
					checkpoint, _ := h.backUp()
					states[checkpoint.Time] = maps.Clone(h.expected)
					times := slices.SortedFunc(maps.Keys(states), time.Time.Compare)
					oldest := time.Now().Add(-h.options.Retention)
					if count, _ := slices.BinarySearchFunc(times, oldest.Add(1), time.Time.Compare); count > 0 {
						h.requireCheckpoint(oldest, states[times[count-1]])
					}
					time.Sleep(time.Duration(10+random.IntN(15)) * time.Second)
				}
				require.Empty(t, h.verify(h.target).failures)
				require.Less(t, len(h.target.ListNames("log/")), 10)
				require.Less(t, len(h.target.ListNames("manifest-parts/")), 10)
				require.Less(t, h.target.CountBytes("packs/"), 4*objectCount*objectBytes, "280 kB were written")
			})
		})
	}
}

func TestWrongClockExpiresNothing(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, h *harness) {
		h.put("tiles/a", "a")
		first, _ := h.backUp()
		h.remove("tiles/a")
		const year = 365 * 24 * time.Hour
		h.options.Now = func() time.Time { return time.Now().Add(year) }
		_, _, err := h.tryBackUp()
		require.ErrorContains(t, err, "correct the wrong one")

		h.options.Now = nil
		h.Nodes[0].SetClockOffset(year)
		_, _, err = h.tryBackUp()
		require.ErrorContains(t, err, "correct the wrong one")
		h.requireCheckpoint(first.Time, map[string]string{"tiles/a": "a"})
	})
}

func TestObjectsOfALostPackAreCopiedAgain(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, h *harness) {
		h.options.Retention = time.Minute
		h.putMany("tiles/", 12, 2000)
		h.backUp()
		packs := h.target.ListNames("packs/")
		h.target.ChangeFile(packs[0], func([]byte) []byte { return nil })
		h.target.ChangeFile(packs[1], func(data []byte) []byte { return data[:len(data)-1] })
		time.Sleep(20 * time.Second)
		_, _, err := h.tryBackUp()
		require.NoError(t, err)
		h.backUp()
	})
}

func TestDamagedManifestKeepsTheFilesThatReplaceIt(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, h *harness) {
		h.options.Retention = time.Minute
		h.put("tiles/a", "a")
		h.backUp()
		time.Sleep(20 * time.Second)
		h.put("tiles/b", "b")
		second, _ := h.backUp()
		secondObjects := maps.Clone(h.expected)
		part := h.target.ListNames("manifest-parts/")[1]
		for _, name := range []string{part, "copy/" + part} {
			h.target.ChangeFile(name, func([]byte) []byte { return nil })
		}
		h.requireCheckpoint(second.Time, secondObjects)
		time.Sleep(2 * time.Minute)
		_, _, err := h.tryBackUp()
		require.ErrorIs(t, err, archive.ErrDamaged)
		h.requireCheckpoint(second.Time, secondObjects)
		h.requireCheckpoint(time.Time{}, h.expected)
	})
}
