package catalog_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/quorum"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

// operation is a call with the names of the callers that may make it, besides root.
type operation struct {
	name    string
	allowed []string
	call    func(caller *catalog.Caller, bucket string) error
}

func getError[T any](_ T, err error) error { return err }

func getLastError[T, U any](_ T, _ U, err error) error { return err }

// listOperations returns every operation on a bucket. Each leaves "key" in place.
func listOperations(f *fixture) []operation {
	c, ctx := f.getCatalog(1), f.ctx
	writers := []string{"writer", "writer of all"}
	readers := []string{"reader", "writer", "writer of all"}
	source := catalog.Source{Bucket: bucket, Key: "key"}
	shared := f.createUpload("scan", catalog.Checksum{})
	page := catalog.ListOptions{Limit: 10}
	type caller = *catalog.Caller
	return []operation{
		{"GetObject", append(readers, "public read"), func(u caller, b string) error { return getLastError(c.GetObject(ctx, u, b, "key", nil)) }},
		{"ListObjects", append(readers, "public list"), func(u caller, b string) error { return getError(c.ListObjects(ctx, u, b, page)) }},
		{"HeadBucket", append(readers, "public read", "public list"), func(u caller, b string) error { return c.HeadBucket(ctx, u, b) }},
		{"GetTags", readers, func(u caller, b string) error { return getError(c.GetTags(ctx, u, b, "key")) }},
		{"ListUploads", readers, func(u caller, b string) error { return getError(c.ListUploads(ctx, u, b, page, "")) }},
		{"ListParts", readers, func(u caller, b string) error { return getLastError(c.ListParts(ctx, u, b, "scan", shared.ID, 0, 1)) }},
		{"PutObject", writers, func(u caller, b string) error {
			return getError(c.PutObject(ctx, u, b, "new", catalog.Attributes{}, newContent(nil), catalog.Condition{}))
		}},
		{"CopyObject", writers, func(u caller, b string) error {
			return getError(c.CopyObject(ctx, u, b, "new", source, catalog.CopyOptions{}))
		}},
		{"DeleteObjects", writers, func(u caller, b string) error { return c.DeleteObjects(ctx, u, b, []string{"new"}) }},
		{"SetTags", writers, func(u caller, b string) error { return c.SetTags(ctx, u, catalog.Source{Bucket: b, Key: "key"}, nil) }},
		{"CreateUpload", writers, func(u caller, b string) error {
			return getError(c.CreateUpload(ctx, u, b, "new", catalog.Attributes{}, catalog.Checksum{}))
		}},
		{"UploadPart", writers, func(u caller, b string) error {
			return getError(c.UploadPart(ctx, u, b, "scan", shared.ID, 1, func(*catalog.Upload) (catalog.Content, error) { return newContent(nil), nil }))
		}},
		{"CopyPart", writers, func(u caller, b string) error { return getError(c.CopyPart(ctx, u, b, "scan", shared.ID, 1, source)) }},
		{"CompleteUpload", writers, func(u caller, b string) error {
			upload := f.createUpload("new", catalog.Checksum{})
			return getError(c.CompleteUpload(ctx, u, b, "new", upload.ID, f.uploadParts(upload, nil)))
		}},
		{"AbortUpload", writers, func(u caller, b string) error {
			return c.AbortUpload(ctx, u, b, "new", f.createUpload("new", catalog.Checksum{}).ID)
		}},
		{"GetPolicy", nil, func(u caller, b string) error { return getError(c.GetPolicy(ctx, u, b)) }},
		{"SetPolicy", nil, func(u caller, b string) error { return c.SetPolicy(ctx, u, b, nil) }},
		{"GetCORS", nil, func(u caller, b string) error { return getError(c.GetCORS(ctx, u, b)) }},
		{"SetCORS", nil, func(u caller, b string) error { return c.SetCORS(ctx, u, b, nil) }},
		{"DeleteBucket", nil, func(u caller, b string) error {
			if err := c.DeleteBucket(ctx, u, b); !errors.Is(err, catalog.ErrBucketNotEmpty) {
				return err
			}
			return nil
		}},
	}
}

func (f *fixture) createKeyWithRight(bucket string, right catalog.Right) *catalog.Caller {
	return f.createKey(catalog.AccessKey{Rights: map[string]catalog.Right{bucket: right}})
}

func TestEveryOperationChecksTheCallersRight(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.putObject(0, "key", []byte("tile")))
		stranger := f.createKeyWithRight("other", catalog.RightWrite)
		operations := listOperations(f)
		for _, subject := range []struct {
			name   string
			caller *catalog.Caller
			policy *catalog.Policy
		}{
			{"anonymous", &catalog.Caller{}, nil},
			{"stranger", stranger, nil},
			{"public read", &catalog.Caller{}, &catalog.Policy{PublicRead: true}},
			{"public read", stranger, &catalog.Policy{PublicRead: true}},
			{"public list", &catalog.Caller{}, &catalog.Policy{PublicList: true}},
			{"reader", f.createKeyWithRight(bucket, catalog.RightRead), nil},
			{"writer", f.createKeyWithRight(bucket, catalog.RightWrite), nil},
			{"writer of all", f.createKeyWithRight("*", catalog.RightWrite), nil},
			{"root", newRoot(), nil},
		} {
			require.NoError(t, f.getCatalog(0).SetPolicy(f.ctx, newRoot(), bucket, subject.policy))
			for _, operation := range operations {
				expected, expectedIfAbsent := catalog.ErrAccessDenied, catalog.ErrAccessDenied
				if subject.name == "root" || slices.Contains(operation.allowed, subject.name) {
					expected = nil
					if subject.name == "root" || subject.name == "writer of all" {
						expectedIfAbsent = catalog.ErrNoSuchBucket
					}
				}
				require.ErrorIs(t, operation.call(subject.caller, bucket), expected, "%s by %s", operation.name, subject.name)
				require.ErrorIs(t, operation.call(subject.caller, "absent"), expectedIfAbsent, "%s by %s", operation.name, subject.name)
			}
		}
	})
}

func TestOnlyReadersLearnThatAKeyIsAbsent(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		require.ErrorIs(t, getLastError(f.readObject(1, &catalog.Caller{}, "absent")), catalog.ErrAccessDenied)
		require.NoError(t, f.getCatalog(0).SetPolicy(f.ctx, newRoot(), bucket, &catalog.Policy{PublicRead: true}))
		require.ErrorIs(t, getLastError(f.readObject(1, &catalog.Caller{}, "absent")), catalog.ErrNoSuchKey)
	})
}

func TestCopyNeedsTheRightToReadItsSource(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		c, caller := f.getCatalog(0), f.createKeyWithRight("other", catalog.RightWrite)
		require.NoError(t, f.putObject(0, "key", []byte("private")))
		require.ErrorIs(t, c.CreateBucket(f.ctx, caller, "other"), catalog.ErrAccessDenied)
		require.NoError(t, c.CreateBucket(f.ctx, newRoot(), "other"))
		require.NoError(t, c.CreateBucket(f.ctx, caller, "other"))
		require.ErrorIs(t, c.CreateBucket(f.ctx, caller, bucket), catalog.ErrAccessDenied)
		upload, err := c.CreateUpload(f.ctx, caller, "other", "copy", catalog.Attributes{}, catalog.Checksum{})
		require.NoError(t, err)
		source := catalog.Source{Bucket: bucket, Key: "key"}
		require.ErrorIs(t, getError(c.CopyObject(f.ctx, caller, "other", "copy", source, catalog.CopyOptions{})), catalog.ErrAccessDenied)
		require.ErrorIs(t, getError(c.CopyPart(f.ctx, caller, "other", "copy", upload.ID, 1, source)), catalog.ErrAccessDenied)

		// A public-read policy covers the content, but not the tags.
		require.NoError(t, c.SetTags(f.ctx, newRoot(), catalog.Source{Bucket: bucket, Key: "key"}, testAttributes.Tags))
		require.NoError(t, c.SetPolicy(f.ctx, newRoot(), bucket, &catalog.Policy{PublicRead: true}))
		copied, err := c.CopyObject(f.ctx, caller, "other", "copy", source, catalog.CopyOptions{})
		require.NoError(t, err)
		require.Empty(t, copied.Tags)
	})
}

func TestRevocationAppliesAtOnceOnANodeThatMissedIt(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.putObject(0, "key", nil))
		key, err := f.getCatalog(0).CreateAccessKey(f.ctx, catalog.AccessKey{Name: "scanner", Rights: map[string]catalog.Right{bucket: catalog.RightWrite, "b2b": catalog.RightRead}})
		require.NoError(t, err)
		caller := &catalog.Caller{AccessKeyID: key.ID}
		secret, err := f.getCatalog(1).GetSecret(f.ctx, caller)
		require.NoError(t, err)
		require.Equal(t, key.Secret, secret)
		keys, err := f.getCatalog(2).ListAccessKeys(f.ctx)
		require.NoError(t, err)
		key.Secret = ""
		require.Equal(t, []catalog.AccessKey{key}, keys)

		f.Drop(selectWrites("k").To(1))
		_, err = f.getCatalog(1).PutObject(f.ctx, caller, bucket, "slow", catalog.Attributes{}, &hookedContent{newContent(nil), func() {
			require.NoError(t, f.getCatalog(0).RevokeAccessKey(f.ctx, key.ID))
			time.Sleep(2 * time.Second)
		}}, catalog.Condition{})

		require.ErrorIs(t, err, catalog.ErrNoSuchAccessKey)
		for _, operation := range listOperations(f) {
			if operation.allowed != nil {
				require.ErrorIs(t, operation.call(caller, bucket), catalog.ErrNoSuchAccessKey, operation.name)
			}
		}
		require.ErrorIs(t, getError(f.getCatalog(1).ListBuckets(f.ctx, caller)), catalog.ErrNoSuchAccessKey)
		require.ErrorIs(t, getError(f.getCatalog(2).GetSecret(f.ctx, caller)), catalog.ErrNoSuchAccessKey)
		require.ErrorIs(t, getError(f.getCatalog(2).GetSecret(f.ctx, &catalog.Caller{})), catalog.ErrNoSuchAccessKey)
		require.ErrorIs(t, f.getCatalog(2).RevokeAccessKey(f.ctx, key.ID), catalog.ErrNoSuchAccessKey)
		_, err = f.getCatalog(0).CreateAccessKey(f.ctx, catalog.AccessKey{Rights: map[string]catalog.Right{bucket: catalog.RightWrite + 1}})
		require.ErrorIs(t, err, catalog.ErrInvalidRequest)
	})
}

func TestKeyDefaultsToAvailableModeWithoutAMajority(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		rules := []catalog.CORSRule{{AllowedOrigins: []string{"*"}}}
		require.NoError(t, f.getCatalog(0).SetCORS(f.ctx, newRoot(), bucket, rules))
		require.NoError(t, f.putObject(0, "key", []byte("tile")))
		id := f.createKey(catalog.AccessKey{Rights: map[string]catalog.Right{bucket: catalog.RightWrite}, Consistency: quorum.ConsistencyAvailable}).AccessKeyID
		f.waitForReplicas()
		f.Nodes[0].Kill()
		f.Nodes[1].Pause()
		f.Nodes[2].Restart()
		c := f.getCatalog(2)

		for key, expected := range map[string]error{"key": nil, "absent": catalog.ErrNoSuchKey} {
			caller := &catalog.Caller{AccessKeyID: id}
			require.ErrorIs(t, getLastError(f.readObject(2, caller, key)), expected)
			require.True(t, caller.PossiblyStale)
		}
		caller := &catalog.Caller{AccessKeyID: id}
		page, err := c.ListObjects(f.ctx, caller, bucket, catalog.ListOptions{Limit: 10})
		require.NoError(t, err)
		require.Len(t, page.Items, 1)
		require.True(t, caller.PossiblyStale)
		require.Equal(t, rules, c.GetEffectiveCORS(f.ctx, bucket))

		require.ErrorIs(t, getLastError(f.readObject(2, &catalog.Caller{AccessKeyID: id, Consistency: quorum.ConsistencyQuorum}, "key")), quorum.ErrNoQuorum)
		require.ErrorIs(t, c.DeleteObjects(f.ctx, caller, bucket, []string{"key"}), quorum.ErrNoQuorum)
	})
}

func TestGetReadsOnlyWhatItsCallerNeedsInOneQuery(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.putObject(0, "key", []byte("tile")))
		require.NoError(t, f.getCatalog(0).SetPolicy(f.ctx, newRoot(), bucket, &catalog.Policy{PublicRead: true}))
		reader := f.createKeyWithRight(bucket, catalog.RightRead)
		f.waitForReplicas()
		for expectedSpaces, caller := range map[string]*catalog.Caller{"bo": newRoot(), "bko": reader, "bop": {}} {
			requests := f.Observe(testcluster.Requests("Query", "List", "ReadBody").From(1))
			require.NoError(t, getLastError(f.readObject(1, caller, "key")))
			requests.Disable()
			require.Len(t, requests.GetMessages(), 1)
			var spaces []byte
			for _, queried := range requests.GetMessages()[0].Request.(*replica.QueryRequest).Keys {
				spaces = append(spaces, queried.Key[0])
			}
			slices.Sort(spaces)
			require.Equal(t, expectedSpaces, string(spaces))
		}
	})
}
