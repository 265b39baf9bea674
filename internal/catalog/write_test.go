package catalog_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/quorum"
	"plenum/internal/testcluster"
)

func newDisconnectedRoot() *catalog.Caller {
	caller := newRoot()
	caller.IsDisconnected = func() bool { return true }
	return caller
}

func TestNoWriteOfADisconnectedClientIsSent(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		c, ctx := f.getCatalog(1), f.ctx
		require.NoError(t, errors.Join(f.putObject(0, "key", tile), c.CreateBucket(ctx, newRoot(), "empty")))
		upload := f.createUpload("scan", catalog.Checksum{})
		completion := f.uploadParts(upload, tile)
		source, options, sum := catalog.Source{Bucket: bucket, Key: "key"}, catalog.CopyOptions{}, catalog.Checksum{}
		putObject := func(content catalog.Content, condition catalog.Condition) error {
			return getError(c.PutObject(ctx, newDisconnectedRoot(), bucket, "new", testAttributes, content, condition))
		}
		newSlowContent := func() catalog.Content {
			return &hookedContent{newContent(tile), func() { time.Sleep(2 * time.Second) }}
		}
		openPart := func(*catalog.Upload) (catalog.Content, error) { return newSlowContent(), nil }
		deletes := []catalog.ConditionalDelete{{Key: "key", Condition: ifContent(tile)}, {Key: "other"}}
		f.waitForReplicas()

		writes, caller := f.Observe(testcluster.Requests("Apply")), newDisconnectedRoot()
		for name, err := range map[string]error{
			"PutObject":                putObject(newContent(tile), catalog.Condition{}),
			"conditional PutObject":    putObject(newContent(tile), ifAbsent),
			"renewed PutObject":        putObject(newSlowContent(), catalog.Condition{}),
			"renewed with a condition": putObject(newSlowContent(), ifAbsent),
			"CopyObject":               getError(c.CopyObject(ctx, caller, bucket, "new", source, options)),
			"self-copy":                getError(c.CopyObject(ctx, caller, bucket, "key", source, options)),
			"DeleteObjects":            c.DeleteObjects(ctx, caller, bucket, []string{"key"}),
			"DeleteObjectsIf":          getError(c.DeleteObjectsIf(ctx, caller, bucket, deletes)),
			"SetTags":                  c.SetTags(ctx, caller, catalog.Source{Bucket: bucket, Key: "key"}, nil),
			"CreateUpload":             getError(c.CreateUpload(ctx, caller, bucket, "new", testAttributes, sum)),
			"UploadPart":               getError(c.UploadPart(ctx, caller, bucket, "scan", upload.ID, 2, openPart)),
			"CopyPart":                 getError(c.CopyPart(ctx, caller, bucket, "scan", upload.ID, 2, source)),
			"CompleteUpload":           getError(c.CompleteUpload(ctx, caller, bucket, "scan", upload.ID, completion)),
			"AbortUpload":              c.AbortUpload(ctx, caller, bucket, "scan", upload.ID),
			"SetPolicy":                c.SetPolicy(ctx, caller, bucket, publicPolicy),
			"SetCORS":                  c.SetCORS(ctx, caller, bucket, nil),
			"CreateBucket":             c.CreateBucket(ctx, caller, "new"),
			"DeleteBucket":             c.DeleteBucket(ctx, caller, "empty"),
		} {
			require.ErrorIs(t, err, quorum.ErrAbandoned, name)
		}
		require.Empty(t, writes.GetMessages())
	})
}

func TestUploadClosesAlthoughItsClientDisconnects(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		upload := f.createUpload("scan", catalog.Checksum{})
		completion := f.uploadParts(upload, tile)
		var isDisconnected atomic.Bool
		caller := newRoot()
		caller.IsDisconnected = isDisconnected.Load
		resume := f.holdCall(selectWrites("o"), func() error {
			return getError(f.getCatalog(0).CompleteUpload(f.ctx, caller, bucket, "scan", upload.ID, completion))
		})
		isDisconnected.Store(true)
		require.NoError(t, resume())
		require.Empty(t, f.listUploads(t, bucket, catalog.ListOptions{Limit: 1}))
	})
}

func TestStoredPutCancelsAMarkAlthoughItsClientDisconnects(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		var isDisconnected atomic.Bool
		caller := newRoot()
		caller.IsDisconnected = isDisconnected.Load
		resumePut := f.holdCall(selectWrites("o"), func() error {
			content := newContent(tile)
			return getError(f.getCatalog(0).PutObject(f.ctx, caller, bucket, "key", testAttributes, content, ifAbsent))
		})
		resumeDelete := f.holdDeleteBucket(1, phaseDeleted)
		isDisconnected.Store(true)
		require.NoError(t, resumePut())
		require.ErrorIs(t, resumeDelete(), catalog.ErrBucketNotEmpty)
		f.requireBody("key", tile)
	})
}
