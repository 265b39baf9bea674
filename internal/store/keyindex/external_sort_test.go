package keyindex

import (
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/store/datadir"
	"plenum/internal/store/filesystem"
	"plenum/internal/store/lifecycle"
)

func newTestSorter(disk vfs.FS, bufferBytes int) *externalSorter {
	logger := slog.New(slog.DiscardHandler)
	directory := datadir.New(datadir.Options{FS: disk, Path: "/", Logger: logger}, lifecycle.New(logger, nil))
	return &externalSorter{files: newBuildFiles(directory), bufferBytes: bufferBytes}
}

func TestExternalSorterKeepsTheLastValueOfEachKey(t *testing.T) {
	for seed := range uint64(24) {
		random, disk := rand.New(rand.NewPCG(seed, 0)), vfs.NewMem()
		sorter, keyCount := newTestSorter(disk, []int{1, 300, 200_000, 1 << 20}[seed%4]), 1+random.IntN(1<<(1+seed%13))
		expected := map[string]string{}
		for number := range random.IntN(10_000) {
			key := strings.Repeat("k", 1+random.IntN(2)*200) + strconv.Itoa(random.IntN(keyCount))
			expected[key] = strings.Repeat(strconv.Itoa(number), random.IntN(3))
			require.NoError(t, sorter.add([]byte(key), []byte(expected[key])))
			require.Less(t, len(sorter.runs), 2*maxMergeWidth)
		}
		var keys []string
		require.NoError(t, sorter.drain(func(key, value []byte) error {
			require.Equal(t, expected[string(key)], string(value), "seed %d", seed)
			keys = append(keys, string(key))
			return nil
		}))
		require.Equal(t, slices.Sorted(maps.Keys(expected)), keys, "seed %d", seed)
		names, _ := disk.List("/" + buildName) // A sort in memory creates no directory.
		require.Empty(t, names, "seed %d", seed)
	}
}

func TestExternalSorterRejectsAChangedFile(t *testing.T) {
	disk := vfs.NewMem()
	sorter := newTestSorter(disk, 1)
	require.NoError(t, sorter.add([]byte("key"), []byte("value")))
	require.NoError(t, sorter.workers.wait())
	data, err := disk.UnsafeGetFileDataBuffer(sorter.runs[0].chunks[0].path)
	require.NoError(t, err)
	data[len(data)-1] ^= 1
	require.ErrorIs(t, sorter.drain(func(_, _ []byte) error { return nil }), filesystem.ErrChecksum)
}
