package simulation

import (
	"context"
	"crypto/md5"
	"fmt"
	"sync"
	"time"

	"plenum/internal/catalog"
	"plenum/internal/testcluster"
)

// uploadObject runs a multipart upload with each step on a random node. The
// completion races against a second completion, an abort, a replacement of the
// part, or nothing.
func (c *client) uploadObject(ctx context.Context) {
	b, key := c.drawKey()
	r := c.newRequest(ctx, "CreateUpload")
	upload, err := r.catalog.CreateUpload(ctx, r.caller, b.name, key, catalog.Attributes{}, catalog.Checksum{})
	if err != nil {
		r.recordNote(err)
		return
	}
	uploadPart := func(r *request, body []byte) error {
		_, err := r.catalog.UploadPart(ctx, r.caller, b.name, key, upload.ID, 1, func(*catalog.Upload) (catalog.Content, error) {
			return testcluster.NewContent(body), nil
		})
		r.recordNote(err)
		return err
	}
	value := c.newValue()
	completion := catalog.Completion{Parts: []catalog.CompletedPart{{Number: 1, MD5: value.etag}}, Size: -1}
	value.etag = md5.Sum(value.etag[:])
	c.values.addValue(value)
	if uploadPart(c.newRequest(ctx, "UploadPart"), value.body) != nil {
		return
	}
	complete := func(r *request) error {
		object, err := r.catalog.CompleteUpload(ctx, r.caller, b.name, key, upload.ID, completion)
		if err == nil && object.MD5 != value.etag {
			c.addViolation(fmt.Errorf("%s returned ETag %x, expected %x", r.detail, object.MD5, value.etag))
		}
		return err
	}

	// Each concurrent completion may be a write of its own. The first success
	// proves that one of them has taken effect since the first began.
	var mutex sync.Mutex
	acknowledged, firstCall := false, c.getElapsed()
	completeAndRecord := func(r *request) {
		err := complete(r)
		mutex.Lock()
		defer mutex.Unlock()
		r.call = firstCall
		if err == nil && acknowledged {
			r.recordEvent(kindFailedWrite, b, key, value.id)
			return
		}
		acknowledged = acknowledged || err == nil
		r.recordWrite(b, key, value.id, err)
	}
	var racers sync.WaitGroup
	startRacer := func(name string, run func(*request)) {
		r, delay := c.newRequest(ctx, name), drawDuration(c.random, 100*time.Microsecond, 20*time.Millisecond)
		racers.Go(func() {
			time.Sleep(delay)
			run(r)
		})
	}
	startRacer("CompleteUpload", completeAndRecord)
	switch c.random.IntN(4) {
	case 0:
		startRacer("CompleteUpload", completeAndRecord)
	case 1:
		startRacer("AbortUpload", func(r *request) { r.recordNote(r.catalog.AbortUpload(ctx, r.caller, b.name, key, upload.ID)) })
	case 2:
		replacement := c.newValue().body
		startRacer("UploadPart again", func(r *request) { _ = uploadPart(r, replacement) })
	}
	racers.Wait()

	if acknowledged && c.random.IntN(2) == 0 {
		// A retry after the acknowledgment must write nothing, so it is no event.
		c.newRequest(ctx, "DELETE").deleteKeys(b, []string{key})
		r = c.newRequest(ctx, "CompleteUpload again")
		r.recordNote(complete(r))
	}
}
