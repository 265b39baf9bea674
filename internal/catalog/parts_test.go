package catalog_test

import (
	"fmt"
	"io"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/checksum"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store"
	"plenum/internal/testcluster"
	"plenum/internal/wire"
)

// plantMultipartObjects writes objects under prefix whose parts all share one blob of partBody.
func (f *fixture) plantMultipartObjects(prefix string, objectCount, partCount int, partBody []byte) {
	coordinator := f.Nodes[0].GetCoordinator()
	blob, err := coordinator.UploadBlob(f.ctx, newContent(partBody))
	require.NoError(f.t, err)
	parts := make([]catalog.Part, partCount)
	for index := range parts {
		parts[index] = catalog.Part{Number: index + 1, Size: blob.Size, Checksum: computeChecksum(checksum.CRC32, partBody)}
	}
	for index := range objectCount {
		object := &catalog.Object{
			Key: fmt.Sprint(prefix, index), Size: blob.Size * int64(partCount), PartCount: partCount, Parts: catalog.NewPartList(parts),
		}
		item := catalog.NewObjectItem(bucket, object, nil)
		item.Blobs = slices.Repeat([]record.Blob{blob}, partCount)
		write, err := coordinator.BeginWrite(f.ctx, []string{item.Key}, nil)
		require.NoError(f.t, err)
		require.NoError(f.t, write.Commit(f.ctx, nil, []replica.Item{item}))
	}
	f.waitForReplicas()
}

// countAllocatedBytes returns the least that all nodes allocate during one of several calls.
func countAllocatedBytes(call func()) uint64 {
	var counts []uint64
	for range 5 {
		var before, after runtime.MemStats
		synctest.Wait()
		runtime.ReadMemStats(&before)
		call()
		runtime.ReadMemStats(&after)
		counts = append(counts, after.TotalAlloc-before.TotalAlloc)
	}
	return slices.Min(counts)
}

func TestCostOfReadsDoesNotGrowWithThePartCount(t *testing.T) {
	const objectCount = 8
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, ctx: t.Context(), Cluster: testcluster.New(t, testcluster.Options{
			Size: 3, ManualRepair: true,
			// The memory tables count against the block cache. Without cgo, each miss allocates a block on the Go heap.
			ConfigureStore: func(options *store.Options) { options.MemTableBytes, options.CacheBytes = 16<<20, 256<<20 },
		})}
		c := f.getCatalog(1)
		require.NoError(t, c.CreateBucket(f.ctx, newRoot(), bucket))
		f.plantMultipartObjects("10/", objectCount, 10, []byte("part"))
		f.plantMultipartObjects("10000/", objectCount, 10_000, []byte("part"))
		for name, read := range map[string]func(prefix string, partCount int){
			"listing": func(prefix string, partCount int) {
				page, err := c.ListObjects(f.ctx, newRoot(), bucket, catalog.ListOptions{Prefix: prefix, Limit: 1000})
				require.NoError(t, err)
				require.Len(t, page.Items, objectCount)
				require.Equal(t, partCount, page.Items[0].PartCount)
			},
			"HEAD": func(prefix string, partCount int) {
				object, _, err := c.GetObject(f.ctx, newRoot(), bucket, prefix+"0", nil)
				require.NoError(t, err)
				require.Equal(t, partCount, object.PartCount)
			},
			"range": func(prefix string, _ int) {
				_, body, err := c.GetObject(f.ctx, newRoot(), bucket, prefix+"0", func(object *catalog.Object, _ bool) (catalog.Range, error) {
					return catalog.Range{Offset: object.Size - 6, Length: 5}, nil
				})
				require.NoError(t, err)
				defer body.Close()
				content, err := io.ReadAll(body)
				require.NoError(t, err)
				require.Equal(t, "rtpar", string(content))
			},
		} {
			few, many := countAllocatedBytes(func() { read("10/", 10) }), countAllocatedBytes(func() { read("10000/", 10_000) })
			t.Logf("%s allocates %d bytes with 10 parts, and %d with 10,000", name, few, many)
			require.Less(t, many, few+few/4, name)
		}

		page, err := f.Nodes[0].GetStore().List(f.ctx, &replica.ListRequest{Prefix: "o" + bucket + "/10000/", Limit: 1000})
		require.NoError(t, err)
		require.Less(t, len(wire.Append(nil, page)), 100*(1+objectCount))
	})
}

func TestObjectWithManyPartsSurvivesCopyOverwriteAndRestart(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.plantMultipartObjects("scan", 1, 20, []byte("a"))
		source := catalog.Source{Bucket: bucket, Key: "scan0"}
		options := catalog.CopyOptions{Headers: &[]catalog.Pair{}}
		f.plantMultipartObjects("scan", 1, 30, generateBody(300<<10))
		require.NoError(t, getError(f.getCatalog(1).CopyObject(f.ctx, newRoot(), bucket, "copy", source, options)))
		require.NoError(t, f.putObject(2, "scan0", tile))
		f.waitForReplicas()
		f.Nodes[1].Restart()
		f.requireBody("scan0", tile)
		object := f.requireBody("copy", slices.Repeat(generateBody(300<<10), 30))
		selected, err := object.Parts.FindRange(30)
		require.NoError(t, err)
		require.Equal(t, catalog.Range{Offset: 29 * 300 << 10, Length: 300 << 10}, selected)
	})
}
