package catalog_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"plenum/internal/catalog"
)

// listModel returns the keys and common prefixes that options select from keys.
func listModel(keys []string, options catalog.ListOptions) (names []string) {
	for _, key := range slices.Sorted(slices.Values(keys)) {
		rest, matches := strings.CutPrefix(key, options.Prefix)
		group, _, grouped := strings.Cut(rest, options.Delimiter)
		if grouped = grouped && options.Delimiter != ""; grouped {
			key = options.Prefix + group + options.Delimiter
		}
		if matches && key > options.StartAfter && (!grouped || !slices.Contains(names, key)) {
			names = append(names, key)
		}
	}
	return names
}

// collectPages returns the names on all pages. listPage gets the previous page, or nil.
func collectPages[T any](t require.TestingT, limit int, getKey func(T) string, listPage func(*catalog.Page[T]) (*catalog.Page[T], error)) (names []string) {
	var page *catalog.Page[T]
	for page == nil || page.Truncated {
		isFirst := page == nil
		var err error
		page, err = listPage(page)
		require.NoError(t, err)
		pageNames := slices.Clone(page.CommonPrefixes)
		for _, item := range page.Items {
			pageNames = append(pageNames, getKey(item))
		}
		require.True(t, slices.IsSorted(page.CommonPrefixes) && slices.IsSorted(pageNames[len(page.CommonPrefixes):]))
		require.True(t, len(pageNames) == limit || !page.Truncated && len(pageNames) < limit && (isFirst || len(pageNames) > 0))
		slices.Sort(pageNames)
		names = append(names, pageNames...)
		require.Less(t, len(names), 1000, "the listing does not end")
	}
	return names
}

func (f *fixture) listObjects(t require.TestingT, member int, bucket string, options catalog.ListOptions) []string {
	getKey := func(object catalog.Object) string { return object.Key }
	return collectPages(t, options.Limit, getKey, func(previous *catalog.Page[catalog.Object]) (*catalog.Page[catalog.Object], error) {
		if previous != nil {
			options.StartAfter = previous.Last
		}
		return f.getCatalog(member).ListObjects(f.ctx, newRoot(), bucket, options)
	})
}

func (f *fixture) listUploads(t require.TestingT, bucket string, options catalog.ListOptions) []string {
	getKey := func(upload catalog.Upload) string { return upload.Key }
	return collectPages(t, options.Limit, getKey, func(previous *catalog.Page[catalog.Upload]) (*catalog.Page[catalog.Upload], error) {
		afterUploadID := ""
		if previous != nil {
			options.StartAfter = previous.Last
			if count := len(previous.Items); count > 0 && previous.Items[count-1].Key == previous.Last {
				afterUploadID = previous.Items[count-1].ID
			}
		}
		return f.getCatalog(1).ListUploads(f.ctx, newRoot(), bucket, options, afterUploadID)
	})
}

func TestListingsMatchAModel(t *testing.T) {
	f := newFixture(t)
	fragments := rapid.SampledFrom([]string{"a", "a", "b", "0", "/", "/", "..", "+", "%", " ", "é", "\U0010ffff", "\x00", "\x01", "\xff"})
	generateName := func(minimum, maximum int) *rapid.Generator[string] {
		return rapid.Map(rapid.SliceOfN(fragments, minimum, maximum), func(parts []string) string { return strings.Join(parts, "") })
	}
	bucketCount := 0
	rapid.Check(t, func(t *rapid.T) {
		bucketCount++
		c, bucket := f.getCatalog(0), fmt.Sprintf("bucket%d", bucketCount)
		require.NoError(t, c.CreateBucket(f.ctx, newRoot(), bucket))
		var objectKeys, uploadKeys []string
		for _, key := range rapid.SliceOfN(rapid.OneOf(generateName(1, 4), generateName(1, 2), rapid.Just(strings.Repeat("a/", 512))), 0, 20).Draw(t, "keys") {
			objectKeys = slices.DeleteFunc(objectKeys, func(other string) bool { return other == key })
			require.NoError(t, getError(c.PutObject(f.ctx, newRoot(), bucket, key, catalog.Attributes{}, newContent(nil), catalog.Condition{})))
			upload, err := c.CreateUpload(f.ctx, newRoot(), bucket, key, catalog.Attributes{}, catalog.Checksum{})
			require.Equal(t, strings.Contains(key, "\x00"), err != nil)
			if rapid.IntRange(0, 3).Draw(t, "fate") == 3 {
				require.NoError(t, c.DeleteObjects(f.ctx, newRoot(), bucket, []string{key}))
				if upload != nil {
					require.NoError(t, c.AbortUpload(f.ctx, newRoot(), bucket, key, upload.ID))
				}
			} else if objectKeys = append(objectKeys, key); upload != nil {
				uploadKeys = append(uploadKeys, key)
			}
		}
		for range 5 {
			options := catalog.ListOptions{
				Prefix: generateName(0, 1).Draw(t, "prefix"), Delimiter: generateName(0, 2).Draw(t, "delimiter"),
				StartAfter: generateName(0, 2).Draw(t, "start"), Limit: rapid.IntRange(1, 4).Draw(t, "limit"),
			}
			require.Equal(t, listModel(objectKeys, options), f.listObjects(t, 2, bucket, options))
			require.Equal(t, listModel(uploadKeys, options), f.listUploads(t, bucket, options))
		}
	})
}

func TestStaleReplicasCauseNoPhantomPrefixOrSkippedKey(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		for _, key := range []string{"a/only", "b/deleted", "c", "d/only", "f"} {
			require.NoError(t, f.putObject(2, key, tile))
		}
		f.waitForReplicas()
		for member, keys := range [][]string{{"b/live", "a/only", "b/deleted"}, {"e", "c", "d/only"}} {
			missed := f.Drop(selectWrites("o").To(member))
			require.NoError(t, f.putObject(2, keys[0], tile))
			require.NoError(t, f.deleteObjects(2, keys[1:]...))
			time.Sleep(time.Millisecond)
			missed.Release()
		}
		f.Nodes[2].Kill()
		require.Equal(t, []string{"b/", "e", "f"}, f.listObjects(t, 0, bucket, catalog.ListOptions{Delimiter: "/", Limit: 1}))
	})
}
