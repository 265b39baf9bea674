package simulation

import (
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"plenum/internal/catalog"
	"plenum/internal/quorum"
	"plenum/internal/testcluster"
)

// bucket is a bucket and every key that clients use in it, the busiest first.
type bucket struct {
	name string
	keys []string
}

var (
	// mainBucket is rarely empty, so nearly every DeleteBucket on it is refused.
	mainBucket = bucket{"main", []string{"b", "d/1", "e/1", "a", "d/2", "f", "d", "g/x/1", "h", "i", "j", "k"}}
	// volatileBucket is emptied, deleted and created again throughout a run.
	volatileBucket = bucket{"volatile", []string{"a", "b"}}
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

// client issues one operation at a time, each through a random node.
type client struct {
	*run
	index      int
	random     *rand.Rand
	valueCount int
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

// newRequest returns a request to a running node, or to any if none runs.
func (c *client) newRequest(ctx context.Context, name string) *request {
	var node *testcluster.Node
	for _, member := range c.random.Perm(len(c.cluster.Nodes)) {
		if node = c.cluster.Nodes[member]; node.IsRunning() {
			break
		}
	}
	return c.newNodeRequest(ctx, node, fmt.Sprintf("client %d %s", c.index, name))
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

// runOperations issues operations until stop is closed.
func (c *client) runOperations(stop <-chan struct{}) {
	operations := []struct {
		weight int
		run    func(context.Context)
	}{
		{22, c.putObject}, {36, c.getObject}, {12, c.deleteObject}, {2, c.deleteBatch},
		{12, c.listObjects}, {5, c.uploadObject}, {5, c.deleteBucket}, {6, c.createBucket},
	}
	for {
		select {
		case <-stop:
			return
		case <-time.After(drawDuration(c.random, 100*time.Microsecond, time.Second)):
		}
		draw := c.random.IntN(100)
		for _, operation := range operations {
			if draw -= operation.weight; draw < 0 {
				ctx, cancel := context.WithTimeout(context.Background(), drawDuration(c.random, 50*time.Millisecond, 10*time.Second))
				operation.run(ctx)
				cancel()
				break
			}
		}
	}
}

func (c *client) drawBucket() bucket {
	if c.random.IntN(4) == 0 {
		return volatileBucket
	}
	return mainBucket
}

// drawKey favors the first keys, so that some are contended and others stay
// unchanged across several faults.
func (c *client) drawKey() (bucket, string) {
	b, draw := c.drawBucket(), c.random.Float64()
	return b, b.keys[int(draw*draw*draw*float64(len(b.keys)))]
}

// bodyMarker starts each body that is too large for the index, so that the
// fault injector can find it on a disk.
const bodyMarker = "segment body "

func (c *client) newValue() *writtenValue {
	c.valueCount++
	value := &writtenValue{id: (c.index+1)*10000 + c.valueCount}
	value.body = fmt.Appendf(nil, "%d;", value.id)
	if c.random.IntN(4) > 0 {
		value.body = append([]byte(bodyMarker), value.body...)
		for range 128 + c.random.IntN(512) {
			value.body = fmt.Appendf(value.body, "%08x", c.random.Uint32())
		}
	}
	value.etag = md5.Sum(value.body)
	return value
}

func (c *client) putObject(ctx context.Context) {
	b, key := c.drawKey()
	c.putKey(ctx, b, key)
}

func (c *client) putKey(ctx context.Context, b bucket, key string) {
	value, r := c.newValue(), c.newRequest(ctx, "PUT")
	c.values.addValue(value)
	_, err := r.catalog.PutObject(ctx, r.caller, b.name, key, catalog.Attributes{}, testcluster.NewContent(value.body))
	r.recordWrite(b, key, value.id, err)
}

func (c *client) deleteObject(ctx context.Context) {
	b, key := c.drawKey()
	c.newRequest(ctx, "DELETE").deleteKeys(b, []string{key})
}

func (c *client) deleteBatch(ctx context.Context) {
	var keys []string
	for _, index := range c.random.Perm(len(mainBucket.keys))[:3] {
		keys = append(keys, mainBucket.keys[index])
	}
	c.newRequest(ctx, "DeleteObjects").deleteKeys(mainBucket, keys)
}

func (r *request) deleteKeys(b bucket, keys []string) {
	err := r.catalog.DeleteObjects(r.ctx, r.caller, b.name, keys)
	for _, key := range keys {
		r.recordWrite(b, key, absent, err)
	}
}

func (c *client) getObject(ctx context.Context) {
	b, key := c.drawKey()
	r := c.newRequest(ctx, "GET")
	if c.random.IntN(5) == 0 {
		r.caller.Consistency = quorum.ConsistencyAvailable
	}
	if err := r.readKey(b, key, max(0, 2*c.random.Float64()-1)); err != nil {
		r.recordNote(err)
	}
}

// readKey reads the body from the fraction start of its length on, and records
// the answer. The error means that there was none.
func (r *request) readKey(b bucket, key string, start float64) error {
	var selected catalog.Range
	object, body, err := r.catalog.GetObject(r.ctx, r.caller, b.name, key, func(object *catalog.Object) (catalog.Range, error) {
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

// listObjects pages through a bucket, with each page from another node.
func (c *client) listObjects(ctx context.Context) {
	b := c.drawBucket()
	options := catalog.ListOptions{
		Prefix:    []string{"", "", "", "d", "g/"}[c.random.IntN(5)],
		Delimiter: []string{"", "/"}[c.random.IntN(2)],
		Limit:     []int{1, 2, 3, 1000}[c.random.IntN(4)],
	}
	for {
		r := c.newRequest(ctx, fmt.Sprintf("LIST %+v", options))
		page, err := r.listPage(b, options)
		if err != nil {
			r.recordNote(err)
		}
		if err != nil || !page.Truncated {
			return
		}
		options.StartAfter = page.Last
	}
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

func (c *client) createBucket(ctx context.Context) {
	b := []bucket{volatileBucket, volatileBucket, mainBucket}[c.random.IntN(3)]
	r := c.newRequest(ctx, "CreateBucket "+b.name)
	r.recordNote(r.catalog.CreateBucket(ctx, r.caller, b.name))
}

// deleteBucket races DeleteBucket against a PUT, usually on an emptied bucket.
func (c *client) deleteBucket(ctx context.Context) {
	b := mainBucket
	if c.random.IntN(5) > 0 {
		b = volatileBucket
		c.newRequest(ctx, "DeleteObjects").deleteKeys(b, b.keys)
	}
	deletion := c.newRequest(ctx, "DeleteBucket "+b.name)
	var racers sync.WaitGroup
	racers.Go(func() { deletion.recordNote(deletion.catalog.DeleteBucket(ctx, deletion.caller, b.name)) })
	time.Sleep(drawDuration(c.random, 100*time.Microsecond, 50*time.Millisecond))
	key := b.keys[c.random.IntN(len(b.keys))]
	c.putKey(ctx, b, key)
	racers.Wait()
	r := c.newRequest(ctx, "GET")
	if err := r.readKey(b, key, 0); err != nil {
		r.recordNote(err)
	}
}
