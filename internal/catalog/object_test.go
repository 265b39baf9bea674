package catalog_test

import (
	"bytes"
	"crypto/md5"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/checksum"
	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

var testAttributes = catalog.Attributes{
	Headers: []catalog.Pair{{Name: "Content-Type", Value: "image/png"}, {Name: "x-amz-meta-stain", Value: "DAPI"}},
	Tags:    []catalog.Pair{{Name: "project", Value: "first"}},
}

func TestObjectsOfEverySizeClassRoundTrip(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		for _, size := range []int{0, 1, 300 << 10, record.MaxBodySize, record.MaxBodySize + 1} {
			body := generateBody(size)
			sum := computeChecksum(checksum.CRC64NVME, body)
			stored, err := f.getCatalog(1).PutObject(f.ctx, newRoot(), bucket, "key", testAttributes, checksummedContent{newContent(body), sum}, catalog.Condition{})
			require.NoError(t, err)
			require.Equal(t, &catalog.Object{
				Key: "key", Size: int64(size), Modified: time.Now().Truncate(time.Second).UTC(), MD5: md5.Sum(body), Checksum: sum, Attributes: testAttributes,
			}, stored)
			require.Equal(t, stored, f.requireBody("key", body))
		}
		require.NoError(t, f.deleteObjects(2, "key", "absent", "key"))
		f.requireAbsent("key")
	})
}

func TestSelectorChoosesTheBytes(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.putObject(0, "key", []byte("0123456789")))
		getRange := func(selected catalog.Range, selectError error) (*quorum.Body, error) {
			_, body, err := f.getCatalog(1).GetObject(f.ctx, newRoot(), bucket, "key", func(*catalog.Object, bool) (catalog.Range, error) { return selected, selectError })
			return body, err
		}
		body, err := getRange(catalog.Range{Offset: 7, Length: 3}, nil)
		require.NoError(t, err)
		defer body.Close()
		require.NoError(t, iotest.TestReader(body, []byte("789")))
		_, err = getRange(catalog.Range{Offset: 7, Length: 4}, nil)
		require.ErrorIs(t, err, catalog.ErrInvalidRequest)
		_, err = getRange(catalog.Range{}, errors.ErrUnsupported)
		require.ErrorIs(t, err, errors.ErrUnsupported)
	})
}

func TestFailedContentStoresNothing(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		for _, size := range []int{10, 1 << 20, record.MaxBodySize + 1} {
			body := generateBody(size)
			for _, failure := range []struct {
				content  catalog.Content
				expected error
			}{
				{streamedContent{iotest.DataErrReader(io.MultiReader(bytes.NewReader(body), iotest.ErrReader(catalog.ErrBadChecksum))), size}, catalog.ErrBadChecksum},
				{streamedContent{iotest.ErrReader(io.ErrUnexpectedEOF), size}, io.ErrUnexpectedEOF},
				{streamedContent{bytes.NewReader(body[:5]), size}, catalog.ErrInvalidRequest},
				{streamedContent{bytes.NewReader(body), size + 1}, catalog.ErrInvalidRequest},
				{streamedContent{bytes.NewReader(body), size - 1}, catalog.ErrInvalidRequest},
				{streamedContent{bytes.NewReader(body), -1}, catalog.ErrInvalidRequest},
				{checksummedContent{newContent(body), catalog.Checksum{Algorithm: checksum.CRC32}}, catalog.ErrInvalidRequest},
			} {
				_, err := f.getCatalog(0).PutObject(f.ctx, newRoot(), bucket, "key", catalog.Attributes{}, failure.content, catalog.Condition{})
				require.ErrorIs(t, err, failure.expected)
				f.requireAbsent("key")
			}
		}
	})
}

func TestInvalidNamesAreRefused(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		for _, key := range []string{"", strings.Repeat("k", 1025)} {
			require.ErrorIs(t, f.putObject(0, key, nil), catalog.ErrInvalidRequest)
			require.ErrorIs(t, f.deleteObjects(0, key), catalog.ErrInvalidRequest)
		}
		require.NoError(t, f.putObject(0, "a/b", nil))
		for _, name := range []string{"", "ab", bucket + "/a", "Tiles", "-abc", "abc.", "a..b", "10.0.0.1", strings.Repeat("b", 2000)} {
			require.ErrorIs(t, f.getCatalog(0).CreateBucket(f.ctx, newRoot(), name), catalog.ErrInvalidRequest, name)
			_, _, err := f.getCatalog(0).GetObject(f.ctx, newRoot(), name, "b", nil)
			require.ErrorIs(t, err, catalog.ErrNoSuchBucket, name)
		}
	})
}

func TestReadRestartsWhenItsVersionIsOverwritten(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.Drop(selectWrites("o").To(2))
		require.NoError(t, f.putObject(0, "key", generateBody(5000)))
		var sizes []int64
		_, body, err := f.getCatalog(2).GetObject(f.ctx, newRoot(), bucket, "key", func(object *catalog.Object, _ bool) (catalog.Range, error) {
			if sizes = append(sizes, object.Size); len(sizes) == 1 {
				require.NoError(t, f.putObject(0, "key", []byte("second")))
				// A running store may still serve the version that was replaced last.
				f.Nodes[0].Restart()
				f.Nodes[1].Restart()
			}
			return selectAll(object, false)
		})
		require.NoError(t, err)
		defer body.Close()
		require.NoError(t, iotest.TestReader(body, []byte("second")))
		require.Equal(t, []int64{5000, 6}, sizes)
	})
}

func TestSlowPutGetsItsVersionAfterItsBody(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.Nodes[1].SetClockOffset(time.Hour)
		_, err := f.getCatalog(0).PutObject(f.ctx, newRoot(), bucket, "key", catalog.Attributes{}, &hookedContent{newContent([]byte("slow")), func() {
			require.NoError(t, f.deleteObjects(1, "key"))
			f.StartRepair()
			f.WaitUntilCollected()
			time.Sleep(2 * time.Second)
		}}, catalog.Condition{})

		require.NoError(t, err)
		f.requireBody("key", []byte("slow"))
	})
}

func TestCopyKeepsOrReplacesAttributes(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		for _, size := range []int{0, 5000, record.MaxBodySize + 1} {
			body := generateBody(size)
			original, err := f.getCatalog(0).PutObject(f.ctx, newRoot(), bucket, "source", testAttributes, newContent(body), catalog.Condition{})
			require.NoError(t, err)
			tags := []catalog.Pair{{Name: "project", Value: "second"}}
			require.NoError(t, f.getCatalog(0).SetFormatOneTags(f.ctx, newRoot(), bucket, "source", tags))
			blobWrites := f.Observe(testcluster.Requests("WriteBlob").From(1))

			source := catalog.Source{Bucket: bucket, Key: "source"}
			_, err = f.getCatalog(1).CopyObject(f.ctx, newRoot(), bucket, "same", source, catalog.CopyOptions{})
			require.NoError(t, err)
			_, err = f.getCatalog(1).CopyObject(f.ctx, newRoot(), bucket, "changed", source,
				catalog.CopyOptions{Headers: new([]catalog.Pair), Tags: new([]catalog.Pair), Algorithm: checksum.SHA256})
			require.NoError(t, err)
			source.Select = func(*catalog.Object, bool) (catalog.Range, error) { return catalog.Range{}, errors.ErrUnsupported }
			_, err = f.getCatalog(1).CopyObject(f.ctx, newRoot(), bucket, "refused", source, catalog.CopyOptions{})
			require.ErrorIs(t, err, errors.ErrUnsupported)
			require.Empty(t, blobWrites.GetMessages())

			require.NoError(t, f.deleteObjects(0, "source"))
			time.Sleep(blobCleanupTime)
			same, changed := f.requireBody("same", body), f.requireBody("changed", body)
			require.Equal(t, catalog.Attributes{Headers: testAttributes.Headers, Tags: tags}, same.Attributes)
			require.Equal(t, original.MD5, same.MD5)
			require.Zero(t, changed.Attributes)
			require.Equal(t, original.MD5, changed.MD5)
			require.Equal(t, computeChecksum(checksum.SHA256, body), changed.Checksum)
			f.requireAbsent("refused")
		}
	})
}

func TestFormatOneTagsAffectOnlyTheVersionThatWasRead(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		setTag := func(member int, value string) error {
			return f.getCatalog(member).SetFormatOneTags(f.ctx, newRoot(), bucket, "key", []catalog.Pair{{Name: "name", Value: value}})
		}
		requireTags := func(expected ...catalog.Pair) {
			tags, err := f.getCatalog(2).GetTags(f.ctx, newRoot(), bucket, "key")
			require.NoError(t, err)
			require.Equal(t, expected, tags)
		}
		require.ErrorIs(t, setTag(0, "absent"), catalog.ErrNoSuchKey)
		_, err := f.getCatalog(1).PutObject(f.ctx, newRoot(), bucket, "key", testAttributes, newContent([]byte("first")), catalog.Condition{})
		require.NoError(t, err)
		requireTags(testAttributes.Tags...)
		require.NoError(t, f.getCatalog(1).SetFormatOneTags(f.ctx, newRoot(), bucket, "key", nil))
		requireTags()

		f.Nodes[0].SetClockOffset(time.Hour)
		resume := f.holdCall(testcluster.Requests("Apply").From(0), func() error { return setTag(0, "delayed") })
		require.NoError(t, f.putObject(1, "key", []byte("second")))
		require.NoError(t, setTag(1, "current"))
		require.NoError(t, resume())
		f.requireBody("key", []byte("second"))
		requireTags(catalog.Pair{Name: "name", Value: "current"})

		f.startSweeper(1)
		time.Sleep(10 * time.Second)
		synctest.Wait()
		require.Len(t, f.listLocalRecords(1, "t"), 1)
		requireTags(catalog.Pair{Name: "name", Value: "current"})
	}, withUploadExpiry(time.Minute))
}

func TestTagsAreReadAgainAfterAnOverwriteAndSweep(t *testing.T) {
	for _, key := range []string{"key", "copy"} {
		runFixture(t, func(t *testing.T, f *fixture) {
			_, err := f.getCatalog(1).PutObject(f.ctx, newRoot(), bucket, "key", testAttributes, newContent([]byte("first")), catalog.Condition{})
			require.NoError(t, err)
			require.NoError(t, f.getCatalog(1).SetFormatOneTags(f.ctx, newRoot(), bucket, "key", nil))
			f.waitForReplicas()
			held := f.Hold(testcluster.Requests("Query").From(0).And(func(message *testcluster.Message) bool {
				return message.Request.(*replica.QueryRequest).Keys[0].Key[0] == 't'
			}))
			var tags []catalog.Pair
			result := startCall(func() (err error) {
				if key == "copy" {
					_, err = f.getCatalog(0).CopyObject(f.ctx, newRoot(), bucket, key, catalog.Source{Bucket: bucket, Key: "key"}, catalog.CopyOptions{})
				}
				if err == nil {
					tags, err = f.getCatalog(0).GetTags(f.ctx, newRoot(), bucket, key)
				}
				return err
			})
			f.WaitForMessages(held, 1)
			require.NoError(t, f.putObject(1, "key", []byte("second")))
			f.startSweeper(1)
			f.WaitUntil("the tags are swept", func() bool { return len(f.listLocalRecords(1, "t"))+len(f.listLocalRecords(2, "t")) == 0 })
			held.Release()
			require.NoError(t, <-result)
			require.Empty(t, tags, "these tags were deleted before the read of %q began", key)
		}, withUploadExpiry(100*time.Millisecond))
	}
}

func TestSetTagsKeepsTheObjectAndUndoesNoConcurrentWrite(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		tags := []catalog.Pair{{Name: "project", Value: "second"}}
		setTags := func() error {
			return f.getCatalog(0).SetTags(f.ctx, newRoot(), catalog.Source{Bucket: bucket, Key: "key"}, tags)
		}
		require.ErrorIs(t, setTags(), catalog.ErrNoSuchKey)
		for _, size := range []int{0, 50_000, record.MaxBodySize + 1} {
			body := generateBody(size)
			require.NoError(t, getError(f.getCatalog(1).PutObject(f.ctx, newRoot(), bucket, "key", testAttributes, newContent(body), catalog.Condition{})))
			require.NoError(t, f.getCatalog(1).SetFormatOneTags(f.ctx, newRoot(), bucket, "key", nil))
			expected := f.requireBody("key", body)
			time.Sleep(time.Minute)
			require.NoError(t, setTags())
			expected.Tags = tags
			require.Equal(t, expected, f.requireBody("key", body))
			actual, err := f.getCatalog(2).GetTags(f.ctx, newRoot(), bucket, "key")
			require.NoError(t, err)
			require.Equal(t, tags, actual)
		}

		resume := f.holdCall(testcluster.Requests("Apply").From(0), setTags)
		require.NoError(t, f.putObject(1, "key", []byte("second")))
		_ = resume() // It may not learn whether it took effect before the PUT.
		f.requireBody("key", []byte("second"))
		resume = f.holdCall(testcluster.Requests("Apply").From(0), setTags)
		require.NoError(t, f.deleteObjects(1, "key"))
		_ = resume()
		f.requireAbsent("key")
	})
}
