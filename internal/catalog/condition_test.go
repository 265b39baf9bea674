package catalog_test

import (
	"crypto/md5"
	"fmt"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/testcluster"
)

// ifContent requires a single-part object with that content.
func ifContent(content []byte) catalog.Condition {
	return catalog.Condition{IfMatch: func(current *catalog.Object) bool { return current.MD5 == md5.Sum(content) }}
}

func TestEveryConditionalWriteChecksItsCondition(t *testing.T) {
	large := generateBody(record.MaxBodySize + 1)
	for name, subject := range map[string]struct {
		content []byte
		write   func(f *fixture, key string, condition catalog.Condition) error
	}{
		"PutObject": {tile, func(f *fixture, key string, condition catalog.Condition) error {
			return f.putObjectIf(1, key, tile, condition)
		}},
		"PutObject of a blob": {large, func(f *fixture, key string, condition catalog.Condition) error {
			return f.putObjectIf(1, key, large, condition)
		}},
		"CopyObject": {tile, func(f *fixture, key string, condition catalog.Condition) error {
			source, options := catalog.Source{Bucket: bucket, Key: "source"}, catalog.CopyOptions{Condition: condition}
			return getError(f.getCatalog(1).CopyObject(f.ctx, newRoot(), bucket, key, source, options))
		}},
		"CompleteUpload": {tile, func(f *fixture, key string, condition catalog.Condition) error {
			upload := f.createUpload(key, catalog.Checksum{})
			completion := f.uploadParts(upload, tile)
			completion.Condition = condition
			return getError(f.completeUpload(1, upload, completion))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				old := []byte("old")
				require.NoError(t, f.putObject(0, "source", tile))
				require.NoError(t, f.putObject(0, "present", old))
				require.ErrorIs(t, subject.write(f, "present", ifAbsent), catalog.ErrPreconditionFailed)
				require.ErrorIs(t, subject.write(f, "present", ifContent(tile)), catalog.ErrPreconditionFailed)
				require.ErrorIs(t, subject.write(f, "absent", ifContent(old)), catalog.ErrNoSuchKey)
				f.requireBody("present", old)
				f.requireAbsent("absent")

				require.NoError(t, subject.write(f, "present", ifContent(old)))
				require.NoError(t, subject.write(f, "absent", ifAbsent))
				f.requireBody("present", subject.content)
				f.requireBody("absent", subject.content)
			})
		})
	}
}

func TestSelfCopyChecksItsCondition(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.putObject(0, "key", tile))
		copyIf := func(condition catalog.Condition) error {
			source := catalog.Source{Bucket: bucket, Key: "key"}
			options := catalog.CopyOptions{Headers: &testAttributes.Headers, Condition: condition}
			return getError(f.getCatalog(1).CopyObject(f.ctx, newRoot(), bucket, "key", source, options))
		}
		require.ErrorIs(t, copyIf(ifAbsent), catalog.ErrPreconditionFailed)
		require.ErrorIs(t, copyIf(ifContent(nil)), catalog.ErrPreconditionFailed)
		require.Empty(t, f.requireBody("key", tile).Headers)
		require.NoError(t, copyIf(ifContent(tile)))
		require.Equal(t, testAttributes.Headers, f.requireBody("key", tile).Headers)
	})
}

func TestRefusalFollowsAuthorizationAndPrecedesTheContent(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.putObject(0, "key", tile))
		revoked := f.createKeyWithRight(bucket, catalog.RightWrite)
		f.waitForReplicas()
		require.NoError(t, f.getCatalog(1).HeadBucket(f.ctx, revoked, bucket))
		require.NoError(t, f.getCatalog(0).RevokeAccessKey(f.ctx, revoked.AccessKeyID))
		for caller, expected := range map[*catalog.Caller]error{
			newRoot(): catalog.ErrPreconditionFailed, {}: catalog.ErrAccessDenied, revoked: catalog.ErrNoSuchAccessKey,
		} {
			content := &hookedContent{newContent(tile), func() { t.Error("the content was read") }}
			_, err := f.getCatalog(1).PutObject(f.ctx, caller, bucket, "key", catalog.Attributes{}, content, ifAbsent)
			require.ErrorIs(t, err, expected)
		}
	})
}

func TestConditionIsCheckedAfterTheContent(t *testing.T) {
	for _, size := range []int{1, record.MaxBodySize + 1} {
		for _, delay := range []time.Duration{0, 2 * time.Second} {
			runFixture(t, func(t *testing.T, f *fixture) {
				content := &hookedContent{newContent(generateBody(size)), func() {
					require.NoError(t, f.putObjectIf(1, "key", tile, ifAbsent))
					time.Sleep(delay)
				}}
				_, err := f.getCatalog(0).PutObject(f.ctx, newRoot(), bucket, "key", testAttributes, content, ifAbsent)
				require.ErrorIs(t, err, catalog.ErrPreconditionFailed, "size %d, delay %v", size, delay)
				f.requireBody("key", tile)
			})
		}
	}
}

// countRoundTrips returns the number of sequential round trips of call through node 0.
func (f *fixture) countRoundTrips(call func() error) int {
	const delay = 100 * time.Microsecond // Too short for a hedged request.
	f.waitForReplicas()
	time.Sleep(time.Second)
	f.SetAllLinks(testcluster.Link{Delay: delay})
	defer f.Heal()
	started := time.Now()
	require.NoError(f.t, call())
	return int(time.Since(started) / (2 * delay))
}

func TestRoundTripsDependOnNeitherConditionNorGeneration(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		for range 2 {
			getObject := func() error { return getLastError(f.readObject(0, newRoot(), "key")) }
			require.Equal(t, 3, f.countRoundTrips(func() error { return f.putObjectIf(0, "key", tile, ifAbsent) }))
			require.Equal(t, 3, f.countRoundTrips(func() error { return f.putObjectIf(0, "key", tile, ifContent(tile)) }))
			require.Equal(t, 3, f.countRoundTrips(func() error { return f.putObject(0, "key", tile) }))
			require.Equal(t, 1, f.countRoundTrips(getObject))
			f.Nodes[0].Restart()
			require.Equal(t, 1, f.countRoundTrips(getObject))

			require.NoError(t, f.deleteObjects(0, "key"))
			f.recreateBucket()
			require.NoError(t, f.getCatalog(0).HeadBucket(f.ctx, newRoot(), bucket))
		}
	})
}

func TestPutWithUnaskedContentHasOneQuery(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		for _, test := range []struct {
			bucket         string
			condition      catalog.Condition
			expectedError  error
			roundTripCount int
		}{
			{bucket, ifAbsent, nil, 2}, {bucket, catalog.Condition{}, nil, 2},
			{bucket, ifAbsent, catalog.ErrPreconditionFailed, 1},
			{"absent", catalog.Condition{}, catalog.ErrNoSuchBucket, 1},
		} {
			c, caller := f.getCatalog(0), newRoot()
			caller.SendsBodyImmediately = true
			require.Equal(t, test.roundTripCount, f.countRoundTrips(func() error {
				_, err := c.PutObject(f.ctx, caller, test.bucket, "key", testAttributes, newContent(tile), test.condition)
				require.ErrorIs(t, err, test.expectedError)
				return nil
			}))
		}
	})
}

func TestConditionalIncrementsAreNeitherLostNorDoubled(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const clientCount, incrementCount = 9, 10
		require.NoError(t, f.putObject(0, "counter", []byte("0")))
		increment := func(member int) error {
			_, content, err := f.readObject(member, newRoot(), "counter")
			if err != nil {
				return err
			}
			count, _ := strconv.Atoi(string(content))
			return f.putObjectIf(member, "counter", []byte(strconv.Itoa(count+1)), ifContent(content))
		}
		var clients sync.WaitGroup
		for client := range clientCount {
			clients.Go(func() {
				for successCount := 0; successCount < incrementCount; {
					if err := increment(client % len(f.Nodes)); err == nil {
						successCount++
					} else if !assert.ErrorIs(t, err, catalog.ErrPreconditionFailed) {
						return
					}
				}
			})
		}
		clients.Wait()
		f.requireBody("counter", []byte(strconv.Itoa(clientCount*incrementCount)))
	})
}

func TestConditionalCompletionClosesOnlyOnSuccessAndRepeatsItsResult(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		upload := f.createUpload("key", catalog.Checksum{})
		completion := f.uploadParts(upload, tile)
		completion.Condition = ifAbsent
		require.NoError(t, f.putObject(0, "key", nil))
		require.ErrorIs(t, getError(f.completeUpload(0, upload, completion)), catalog.ErrPreconditionFailed)
		require.NoError(t, f.deleteObjects(0, "key"))

		// The object is stored, but the upload stays open.
		closing := f.Drop(selectWrites("u"))
		require.ErrorIs(t, getError(f.completeUpload(0, upload, completion)), quorum.ErrNoQuorum)
		closing.Release()
		stored := f.requireBody("key", tile)
		stored.Parts, stored.Attributes = nil, catalog.Attributes{}
		time.Sleep(2 * time.Second)
		for _, member := range []int{1, 2} { // The first retry closes the upload.
			result, err := f.completeUpload(member, upload, completion)
			require.NoError(t, err)
			require.Equal(t, stored, result)
			require.Empty(t, f.listUploads(t, bucket, catalog.ListOptions{Limit: 1}))
		}
	})
}

func TestDeleteObjectsIfHasAResultForEachKey(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		var deletes []catalog.ConditionalDelete
		var expected []error
		for index := range 200 {
			key := fmt.Sprint(index)
			conditions := []catalog.Condition{{}, ifContent(tile), ifContent(nil), ifContent(tile)}
			deletes = append(deletes, catalog.ConditionalDelete{Key: key, Condition: conditions[index%4]})
			expected = append(expected, []error{nil, nil, catalog.ErrPreconditionFailed, catalog.ErrNoSuchKey}[index%4])
			if index%4 != 3 {
				require.NoError(t, f.putObject(0, key, tile))
			}
		}
		c := f.getCatalog(1)
		anonymous := new(catalog.Caller)
		require.ErrorIs(t, getError(c.DeleteObjectsIf(f.ctx, anonymous, bucket, deletes)), catalog.ErrAccessDenied)
		require.ErrorIs(t, getError(c.DeleteObjectsIf(f.ctx, newRoot(), "absent", nil)), catalog.ErrNoSuchBucket)
		invalid := []catalog.ConditionalDelete{deletes[2], {}}
		require.ErrorIs(t, getError(c.DeleteObjectsIf(f.ctx, newRoot(), bucket, invalid)), catalog.ErrInvalidRequest)

		results, err := c.DeleteObjectsIf(f.ctx, newRoot(), bucket, deletes)
		require.NoError(t, err)
		require.Equal(t, expected, results)
		for index, deleted := range deletes {
			if index%4 == 2 {
				f.requireBody(deleted.Key, tile)
			} else {
				f.requireAbsent(deleted.Key)
			}
		}

		f.Nodes[0].Pause()
		f.Nodes[2].Pause()
		started := time.Now()
		require.ErrorIs(t, getError(c.DeleteObjectsIf(f.ctx, newRoot(), bucket, deletes)), quorum.ErrNoQuorum)
		require.Less(t, time.Since(started), 2*time.Second)
	})
}
