package catalog_test

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/testcluster"
)

var rivalBody = []byte("the body of a rival write")

// newPausedContent returns content that calls pause before its last byte.
func newPausedContent(body []byte, pause func()) catalog.Content {
	last := len(body) - 1
	reader := io.MultiReader(bytes.NewReader(body[:last]), &hookedContent{newContent(body[last:]), pause})
	return streamedContent{reader, len(body)}
}

// newPausedSource stores body, and returns it as a source that calls pause before it is read.
func (f *fixture) newPausedSource(body []byte, pause func()) catalog.Source {
	require.NoError(f.t, f.putObject(0, "source", body))
	selectRange := func(object *catalog.Object, _ bool) (catalog.Range, error) {
		pause()
		return selectAll(object, false)
	}
	return catalog.Source{Bucket: bucket, Key: "source", Select: selectRange}
}

// slowWrite writes body to "key" through node 0, and calls pause before it has all of the content.
type slowWrite func(caller *catalog.Caller, condition catalog.Condition, pause func()) error

// runSlowWrites runs test for a PUT and a copy of each size class.
func runSlowWrites(t *testing.T, test func(t *testing.T, f *fixture, body []byte, write slowWrite)) {
	for _, size := range []int{16, 1 << 20, record.MaxBodySize + 1} {
		body := generateBody(size)
		for _, isUnasked := range []bool{false, true} {
			t.Run(fmt.Sprint("PutObject/", size, "/isUnasked=", isUnasked), func(t *testing.T) {
				runFixture(t, func(t *testing.T, f *fixture) {
					test(t, f, body, func(caller *catalog.Caller, condition catalog.Condition, pause func()) error {
						caller.SendsBodyImmediately = isUnasked
						c, content := f.getCatalog(0), newPausedContent(body, pause)
						return getError(c.PutObject(f.ctx, caller, bucket, "key", testAttributes, content, condition))
					})
				})
			})
		}
		t.Run(fmt.Sprint("CopyObject/", size), func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				test(t, f, body, func(caller *catalog.Caller, condition catalog.Condition, pause func()) error {
					source, options := f.newPausedSource(body, pause), catalog.CopyOptions{Condition: condition}
					return getError(f.getCatalog(0).CopyObject(f.ctx, caller, bucket, "key", source, options))
				})
			})
		})
	}
}

func TestSlowWriteFollowsWritesAcknowledgedBeforeItsLastByte(t *testing.T) {
	runSlowWrites(t, func(t *testing.T, f *fixture, body []byte, write slowWrite) {
		for _, writeRival := range []func(){
			func() { require.NoError(t, f.putObjectIf(1, "key", rivalBody, ifAbsent)) },
			func() { require.NoError(t, f.putObject(1, "key", rivalBody)) },
			func() { require.NoError(t, f.deleteObjects(1, "key")) },
		} {
			require.NoError(t, write(newRoot(), catalog.Condition{}, writeRival))
			f.requireBody("key", body)
		}
	})
}

func TestSlowWriteChecksItsConditionAfterItsLastByte(t *testing.T) {
	runSlowWrites(t, func(t *testing.T, f *fixture, body []byte, write slowWrite) {
		putRival := func() { require.NoError(t, f.putObject(1, "key", rivalBody)) }
		require.ErrorIs(t, write(newRoot(), ifAbsent, putRival), catalog.ErrPreconditionFailed)
		f.requireBody("key", rivalBody)

		require.NoError(t, f.deleteObjects(1, "key"))
		require.NoError(t, write(newRoot(), ifAbsent, func() {
			putRival()
			require.NoError(t, f.deleteObjects(1, "key"))
		}))
		f.requireBody("key", body)
	})
}

func TestSlowWriteIsDroppedIfItsClientClosesBeforeItsLastByte(t *testing.T) {
	runSlowWrites(t, func(t *testing.T, f *fixture, _ []byte, write slowWrite) {
		caller, isClosed := newRoot(), false
		caller.IsDisconnected = func() bool { return isClosed }
		err := write(caller, catalog.Condition{}, func() {
			isClosed = true
			require.NoError(t, f.putObject(1, "key", rivalBody))
		})
		require.ErrorIs(t, err, quorum.ErrAbandoned)
		f.requireBody("key", rivalBody)
	})
}

func TestSlowPartFollowsPartsAcknowledgedBeforeItsLastByte(t *testing.T) {
	for _, isCopy := range []bool{false, true} {
		t.Run(fmt.Sprint("isCopy=", isCopy), func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				c, upload := f.getCatalog(0), f.createUpload("scan", catalog.Checksum{})
				uploadRival := func() { require.NoError(t, getError(f.uploadPart(1, upload, 1, rivalBody))) }
				var part *catalog.Part
				var err error
				if isCopy {
					part, err = c.CopyPart(f.ctx, newRoot(), bucket, "scan", upload.ID, 1, f.newPausedSource(tile, uploadRival))
				} else {
					open := func(*catalog.Upload) (catalog.Content, error) { return newPausedContent(tile, uploadRival), nil }
					part, err = c.UploadPart(f.ctx, newRoot(), bucket, "scan", upload.ID, 1, open)
				}
				require.NoError(t, err)
				completion := catalog.Completion{Size: -1, Parts: []catalog.CompletedPart{{Number: 1, MD5: part.MD5}}}
				require.NoError(t, getError(f.completeUpload(2, upload, completion)))
				f.requireBody("scan", tile)
			})
		})
	}
}

func TestCompletionFollowsWritesAcknowledgedWhileItListsParts(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		upload := f.createUpload("scan", catalog.Checksum{})
		completion := f.uploadParts(upload, tile)
		held := f.Hold(testcluster.Requests("List"))
		result := startCall(func() error { return getError(f.completeUpload(0, upload, completion)) })
		f.WaitForMessages(held, 1)
		require.NoError(t, f.putObject(1, "scan", rivalBody))
		held.Disable()
		held.Release()
		require.NoError(t, <-result)
		f.requireBody("scan", tile)
	})
}
