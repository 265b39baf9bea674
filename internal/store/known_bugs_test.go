package store

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/test/xfail"
)

func TestFileTruncatedDuringAStopIsFoundInFiveMinutes(t *testing.T) {
	t.Parallel()
	// These are the files of 18 GB of scans in parts of 8 MiB. By default, a check runs once a minute.
	const fileCount, checkCount = 2200, 5
	options := Options{Directory: t.TempDir(), MemberCount: 1, Witness: NewMemoryWitness(), CheckInterval: time.Hour}
	s, err := Open(options)
	require.NoError(t, err)
	h := &harness{Store: s, t: t}
	defer func() { require.NoError(t, h.Close()) }()
	h.vote()
	var items []replica.Item
	for index := range fileCount {
		blob := record.Blob{ID: record.BlobID{byte(index >> 8), byte(index), 1}, Size: 1000}
		_, err := h.WriteBlob(background, &replica.WriteBlobRequest{ID: blob.ID, Last: true, Data: make([]byte, blob.Size)})
		require.NoError(t, err)
		items = append(items, makeBlobObject(fmt.Sprint("o", index), 1, blob))
	}
	h.apply(items...)
	path := h.findBlobPath(items[0].Blobs[0].ID)
	require.NoError(t, h.Close())
	require.NoError(t, os.Truncate(path, 100))
	h.Store, err = Open(options)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(h.GetJobStates(), func(job replica.JobState) bool {
			return job.Name == "blob check" && !job.HasWork && job.Progress > 0
		})
	}, 3*time.Minute, time.Millisecond, "the first check ends")
	for range checkCount {
		_, err := h.blobs.CheckFiles(background)
		require.NoError(t, err)
	}
	isDamaged := h.lookup(items[0].Key).Damaged
	xfail.ExpectFailure(t, func(t require.TestingT) { require.True(t, isDamaged) })
}
