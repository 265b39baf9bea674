package simulation

import (
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"plenum/internal/catalog"
	"plenum/internal/quorum"
	"plenum/internal/testcluster"
)

// writtenValue is the content of one PUT or upload. No two are equal.
type writtenValue struct {
	id   int
	body []byte
	// etag is catalog.Object.MD5.
	etag [md5.Size]byte
}

// valueTable holds every value that a client has tried to write.
type valueTable struct {
	mutex  sync.Mutex
	byETag map[[md5.Size]byte]*writtenValue
}

func (v *valueTable) addValue(value *writtenValue) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.byETag[value.etag] = value
}

func (v *valueTable) findValue(object *catalog.Object) (*writtenValue, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if value := v.byETag[object.MD5]; value != nil {
		return value, nil
	}
	return nil, fmt.Errorf("key %s has ETag %x, which no client wrote", object.Key, object.MD5)
}

// request is one call of the catalog.
type request struct {
	*run
	ctx     context.Context
	catalog *catalog.Catalog
	caller  *catalog.Caller
	call    time.Duration
	detail  string
}

func (r *run) newNodeRequest(ctx context.Context, node *testcluster.Node, name string) *request {
	return &request{
		run: r, ctx: ctx, catalog: node.GetCatalog(), caller: testcluster.NewRootCaller(),
		call: r.getElapsed(), detail: fmt.Sprintf("%s via node %d", name, node.Member),
	}
}

func (r *request) recordEvent(kind eventKind, b bucket, key string, value int) {
	r.addEvent(event{kind: kind, key: b.name + "/" + key, value: value, call: r.call, end: r.getElapsed(), detail: r.detail})
}

func (r *request) recordNote(err error) {
	r.addEvent(event{kind: kindNote, call: r.call, end: r.getElapsed(), detail: fmt.Sprintf("%s: %v", r.detail, err)})
}

func (r *request) recordWrite(b bucket, key string, value int, err error) {
	switch {
	case err == nil:
		r.recordEvent(kindWrite, b, key, value)
	// A definite refusal must have no effect.
	case errors.Is(err, catalog.ErrNoSuchBucket):
		r.recordEvent(kindNoBucket, b, key, absent)
	case errors.Is(err, catalog.ErrNoSuchUpload), errors.Is(err, catalog.ErrInvalidPart):
		r.recordNote(err)
	default:
		failed := *r
		failed.detail += ": " + err.Error()
		failed.recordEvent(kindFailedWrite, b, key, value)
	}
}

// recordRead records that key held object, or was absent if object is nil.
func (r *request) recordRead(kind eventKind, b bucket, key string, object *catalog.Object) {
	id := absent
	if object != nil {
		value, err := r.values.findValue(object)
		if err != nil {
			r.addViolation(err)
			return
		}
		id = value.id
	}
	if r.caller.PossiblyStale {
		if r.caller.Consistency != quorum.ConsistencyAvailable {
			r.addViolation(fmt.Errorf("%s: a quorum read is labeled as possibly stale", r.detail))
		}
		kind = kindStaleRead
	}
	r.recordEvent(kind, b, key, id)
}

// listBucket reads every key of b in one page.
func (r *request) listBucket(b bucket) {
	if _, err := r.listPage(b, catalog.ListOptions{Limit: 1000}); err != nil {
		r.recordNote(err)
	}
}

func (r *request) deleteKeys(b bucket, keys []string) {
	err := r.catalog.DeleteObjects(r.ctx, r.caller, b.name, keys)
	for _, key := range keys {
		r.recordWrite(b, key, absent, err)
	}
}

// readKey reads the body from the fraction start of its length on, and records
// the answer. The error means that there was none.
func (r *request) readKey(b bucket, key string, start float64) error {
	var selected catalog.Range
	object, body, err := r.catalog.GetObject(r.ctx, r.caller, b.name, key, func(object *catalog.Object, _ bool) (catalog.Range, error) {
		selected.Offset = int64(start * float64(object.Size))
		selected.Length = object.Size - selected.Offset
		return selected, nil
	})
	switch {
	case errors.Is(err, catalog.ErrNoSuchBucket):
		r.recordRead(kindNoBucket, b, key, nil)
		return nil
	case errors.Is(err, catalog.ErrNoSuchKey):
		r.recordRead(kindRead, b, key, nil)
		return nil
	case err != nil:
		return err
	}
	defer body.Close()
	r.recordRead(kindRead, b, key, object)
	content, err := io.ReadAll(body)
	if value, _ := r.values.findValue(object); err == nil && value != nil {
		if err := checkBody(value, object, selected, content); err != nil {
			r.addViolation(fmt.Errorf("%s: %w", r.detail, err))
		}
	}
	return err
}

func (r *request) listPage(b bucket, options catalog.ListOptions) (*catalog.Page[catalog.Object], error) {
	page, err := r.catalog.ListObjects(r.ctx, r.caller, b.name, options)
	if err != nil {
		return nil, err
	}
	listed, err := interpretPage(b.keys, options, page)
	if err != nil {
		r.addViolation(fmt.Errorf("%s: %w", r.detail, err))
	}
	for _, entry := range listed {
		r.recordRead(entry.kind, b, entry.key, entry.object)
	}
	return page, err
}
