package simulation

import (
	"context"
	"crypto/md5"
	"fmt"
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
	// Each key of archiveBucket is written at most once and then deleted at most
	// once, so no later write conceals a loss or a resurrection.
	archiveBucket = bucket{"archive", listArchiveKeys()}

	allBuckets = []bucket{mainBucket, volatileBucket, archiveBucket}
)

const archiveKeysPerClient = 16

func listArchiveKeys() (keys []string) {
	for index := range clientCount * archiveKeysPerClient {
		keys = append(keys, fmt.Sprintf("%02d", index))
	}
	return keys
}

// client issues one operation at a time, each through a random node.
type client struct {
	*run
	index      int
	random     *rand.Rand
	valueCount int
	// These count the client's keys in archiveBucket.
	archivedCount, expiredCount int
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

// runOperations issues operations until stop is closed.
func (c *client) runOperations(stop <-chan struct{}) {
	operations := []struct {
		weight int
		run    func(context.Context)
	}{
		{16, c.putObject}, {28, c.getObject}, {9, c.deleteObject}, {2, c.deleteBatch},
		{10, c.listObjects}, {5, c.uploadObject}, {4, c.deleteBucket}, {5, c.createBucket},
		{11, c.putArchiveKey}, {6, c.deleteArchiveKey}, {4, c.listArchive},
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
	_, err := r.catalog.PutObject(ctx, r.caller, b.name, key, catalog.Attributes{}, testcluster.NewContent(value.body), catalog.Condition{})
	r.recordWrite(b, key, value.id, err)
}

func (c *client) deleteObject(ctx context.Context) {
	b, key := c.drawKey()
	c.newRequest(ctx, "DELETE").deleteKeys(b, []string{key})
}

func (c *client) putArchiveKey(ctx context.Context) {
	if c.archivedCount < archiveKeysPerClient {
		c.putKey(ctx, archiveBucket, archiveBucket.keys[c.archivedCount*clientCount+c.index])
		c.archivedCount++
	}
}

// deleteArchiveKey deletes the client's oldest key, unless that is recent.
func (c *client) deleteArchiveKey(ctx context.Context) {
	if c.expiredCount+2 < c.archivedCount {
		c.newRequest(ctx, "DELETE").deleteKeys(archiveBucket, []string{archiveBucket.keys[c.expiredCount*clientCount+c.index]})
		c.expiredCount++
	}
}

func (c *client) listArchive(ctx context.Context) {
	c.newRequest(ctx, "LIST").listBucket(archiveBucket)
}

func (c *client) deleteBatch(ctx context.Context) {
	var keys []string
	for _, index := range c.random.Perm(len(mainBucket.keys))[:3] {
		keys = append(keys, mainBucket.keys[index])
	}
	c.newRequest(ctx, "DeleteObjects").deleteKeys(mainBucket, keys)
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
