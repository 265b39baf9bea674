package catalog_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/repair"
	"plenum/internal/replica"
	"plenum/internal/store"
	"plenum/internal/testcluster"
)

var (
	firstRangeSeed = flag.Uint64("first-range-seed", 1, "first seed of TestRangeOperationsMatchAModel")
	rangeSeedCount = flag.Uint64("range-seeds", 3, "number of seeds of TestRangeOperationsMatchAModel")
)

const (
	rangeKeyCount, keysPerDirectory = 600, 100
	// rangeTimeout bounds the retries of one operation, and the expiry of one directory.
	rangeTimeout = 6 * time.Minute
)

// rangeClient is the only writer of its bucket, and repeats each request until it succeeds.
// Every answer must therefore equal sizes.
type rangeClient struct {
	t       *testing.T
	cluster *testcluster.Cluster
	random  *rand.Rand
	bucket  string
	// sizes has the size of each live object, which identifies its write.
	sizes     map[string]int64
	lastSize  int64
	logAction func(format string, arguments ...any)
}

func formatRangeKey(index int) string { return fmt.Sprintf("d%d/%03d", index/keysPerDirectory, index) }

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

// retryRequest runs request through random nodes until it returns nil.
func (c *rangeClient) retryRequest(name string, request func(context.Context, testcluster.Server) error) {
	for started := time.Now(); !c.t.Failed(); time.Sleep(50 * time.Millisecond) {
		node := c.cluster.Nodes[c.random.IntN(len(c.cluster.Nodes))]
		server := node.GetServer()
		if server.GetLifetime().Err() != nil {
			continue
		}
		ctx, cancel := context.WithTimeout(server.GetLifetime(), 8*time.Second)
		err := request(ctx, server)
		cancel()
		if err == nil {
			return
		}
		c.logAction("%s: %s via node %d: %v", c.bucket, name, node.Member, err)
		if time.Since(started) > rangeTimeout {
			c.t.Errorf("bucket %s: %s has failed for %v: %v", c.bucket, name, rangeTimeout, err)
		}
	}
}

func (c *rangeClient) drawKeys() (keys []string) {
	first := c.random.IntN(rangeKeyCount)
	count := 1 + c.random.IntN(drawElement(c.random, 3, 80, 600))
	for index := first; index < min(first+count, rangeKeyCount); index++ {
		keys = append(keys, formatRangeKey(index))
	}
	return keys
}

func (c *rangeClient) drawSize() int64 {
	c.lastSize++
	return 1 + c.lastSize%200
}

func (c *rangeClient) putRange() {
	keys, size := c.drawKeys(), c.drawSize()
	c.logAction("%s: put %s to %s", c.bucket, keys[0], keys[len(keys)-1])
	c.retryRequest("put", func(ctx context.Context, server testcluster.Server) error {
		var items []replica.Item
		var recordKeys []string
		for _, key := range keys {
			object := &catalog.Object{Key: key, Size: size, Modified: time.Now()}
			item := catalog.NewObjectItem(c.bucket, object, make([]byte, size))
			items, recordKeys = append(items, item), append(recordKeys, item.Key)
		}
		write, err := server.GetCoordinator().BeginWrite(ctx, recordKeys, nil)
		if err != nil {
			return err
		}
		return write.Commit(ctx, nil, items)
	})
	for _, key := range keys {
		c.sizes[key] = size
	}
}

func (c *rangeClient) deleteRange() {
	keys := c.drawKeys()
	c.logAction("%s: delete %s to %s", c.bucket, keys[0], keys[len(keys)-1])
	c.retryRequest("delete", func(ctx context.Context, server testcluster.Server) error {
		return server.GetCatalog().DeleteObjects(ctx, newRoot(), c.bucket, keys)
	})
	for _, key := range keys {
		delete(c.sizes, key)
	}
}

func (c *rangeClient) putIfAbsent() {
	key, size, hasFailed := formatRangeKey(c.random.IntN(rangeKeyCount)), c.drawSize(), false
	_, exists := c.sizes[key]
	c.logAction("%s: put %s if absent", c.bucket, key)
	c.retryRequest("conditional put", func(ctx context.Context, server testcluster.Server) error {
		content := newContent(make([]byte, size))
		_, err := server.GetCatalog().PutObject(ctx, newRoot(), c.bucket, key, catalog.Attributes{}, content, ifAbsent)
		if errors.Is(err, catalog.ErrPreconditionFailed) {
			assert.True(c.t, exists || hasFailed, "bucket %s: 412 for the absent key %s", c.bucket, key)
			return nil
		}
		assert.False(c.t, err == nil && exists, "bucket %s: If-None-Match has replaced the key %s", c.bucket, key)
		hasFailed = true
		return err
	})
	if !exists {
		c.sizes[key] = size
	}
}

func (c *rangeClient) setRules(rules ...catalog.LifecycleRule) {
	c.retryRequest("set rules", func(ctx context.Context, server testcluster.Server) error {
		return server.GetCatalog().SetLifecycle(ctx, newRoot(), c.bucket, rules)
	})
}

// expireDirectory follows "Delete an acquisition" in docs/expiry.md.
func (c *rangeClient) expireDirectory() {
	prefix := fmt.Sprintf("d%d/", c.random.IntN(rangeKeyCount/keysPerDirectory))
	c.logAction("%s: expire %s", c.bucket, prefix)
	c.setRules(catalog.LifecycleRule{Prefix: prefix, Date: pastDate, IsEnabled: true})
	for started := time.Now(); !c.t.Failed(); time.Sleep(time.Second) {
		remaining := c.listObjects(catalog.ListOptions{Prefix: prefix, Limit: 1000})
		if len(remaining) == 0 {
			break
		} else if time.Since(started) > rangeTimeout {
			c.t.Errorf("bucket %s: %d objects under %s remain after %v", c.bucket, len(remaining), prefix, rangeTimeout)
		}
	}
	c.setRules()
	maps.DeleteFunc(c.sizes, func(key string, _ int64) bool { return strings.HasPrefix(key, prefix) })
}

// listObjects returns the size of each object, and 0 for each common prefix.
func (c *rangeClient) listObjects(options catalog.ListOptions) map[string]int64 {
	listed := map[string]int64{}
	for isTruncated := true; isTruncated && !c.t.Failed(); {
		c.retryRequest("list", func(ctx context.Context, server testcluster.Server) error {
			page, err := server.GetCatalog().ListObjects(ctx, newRoot(), c.bucket, options)
			if err != nil {
				return err
			}
			for _, object := range page.Items {
				listed[object.Key] = object.Size
			}
			for _, prefix := range page.CommonPrefixes {
				listed[prefix] = 0
			}
			options.StartAfter, isTruncated = page.Last, page.Truncated
			return nil
		})
	}
	return listed
}

func (c *rangeClient) checkListing() {
	options := catalog.ListOptions{
		Delimiter: drawElement(c.random, "", "/", "5"), Limit: drawElement(c.random, 1000, 40, 7),
	}
	if options.Limit == 7 && options.Delimiter != "/" {
		options.Prefix = formatRangeKey(c.random.IntN(rangeKeyCount))[:3+c.random.IntN(3)]
	}
	expected := map[string]int64{}
	for key, size := range c.sizes {
		rest, hasPrefix := strings.CutPrefix(key, options.Prefix)
		group, _, isGrouped := strings.Cut(rest, options.Delimiter)
		if hasPrefix && isGrouped && options.Delimiter != "" {
			expected[options.Prefix+group+options.Delimiter] = 0
		} else if hasPrefix {
			expected[key] = size
		}
	}
	if listed := c.listObjects(options); !c.t.Failed() {
		assert.Equal(c.t, expected, listed, "bucket %s, %+v", c.bucket, options)
	}
}

func (c *rangeClient) checkObject() {
	key := formatRangeKey(c.random.IntN(rangeKeyCount))
	c.retryRequest("get", func(ctx context.Context, server testcluster.Server) error {
		object, body, err := server.GetCatalog().GetObject(ctx, newRoot(), c.bucket, key, selectAll)
		if errors.Is(err, catalog.ErrNoSuchKey) {
			assert.NotContains(c.t, c.sizes, key, "bucket %s", c.bucket)
			return nil
		} else if err != nil {
			return err
		}
		assert.Equal(c.t, c.sizes[key], object.Size, "bucket %s, key %s", c.bucket, key)
		return body.Close()
	})
}

// injectRangeFault impairs a minority for up to 40 s, and waits until all members vote again.
func injectRangeFault(
	cluster *testcluster.Cluster, random *rand.Rand, disks []testcluster.Disk, logAction func(string, ...any),
) {
	var undos []func()
	link := testcluster.Link{Delay: 200 * time.Microsecond, Jitter: time.Duration(random.IntN(4)) * time.Millisecond}
	cluster.SetAllLinks(link)
	for _, member := range random.Perm(len(cluster.Nodes))[:1+random.IntN(len(cluster.Nodes)/2)] {
		node, size := cluster.Nodes[member], len(cluster.Nodes)
		kind := drawElement(random, "kill", "kill", "power loss", "wiped disk", "restored disk", "partition",
			"slow disk", "lost incoming writes", "lost outgoing writes", "delayed writes")
		logAction("fault: %s on node %d", kind, member)
		switch kind {
		case "kill":
			node.Kill()
		case "power loss":
			node.LosePowerDuringWriteBack(50)
		case "wiped disk":
			node.LosePower()
			node.WipeDisk()
		case "restored disk":
			node.LosePower()
			node.RestoreDisk(disks[member])
		case "partition":
			cluster.Partition(member)
		case "slow disk":
			node.SlowDisk(drawElement(random, 5*time.Millisecond, 200*time.Millisecond))
			undos = append(undos, node.HealDisk)
		case "lost incoming writes":
			undos = append(undos, cluster.Drop(testcluster.Requests("Apply").To(member)).Release)
		case "lost outgoing writes":
			writes := testcluster.Requests("Apply").From(member).To((member+1)%size, (member+2)%size)
			undos = append(undos, cluster.Drop(writes).Release)
		case "delayed writes":
			undos = append(undos, cluster.Hold(testcluster.Requests("Apply", "Purge").From(member)).Release)
		}
		if !node.IsRunning() {
			undos = append(undos, node.Start)
		}
	}
	time.Sleep(time.Duration(random.IntN(drawElement(random, 2, 10, 40)*1000)) * time.Millisecond)
	logAction("end of the faults")
	cluster.SetAllLinks(link)
	for _, undo := range undos {
		undo()
	}
	cluster.WaitUntilVoting()
	member := random.IntN(len(disks))
	if random.IntN(3) == 0 {
		disks[member] = cluster.Nodes[member].CopyDisk()
		time.Sleep(5 * time.Second) // Peers must see a later checkpoint to recognize the copy as old.
	}
	time.Sleep(time.Duration(random.IntN(drawElement(random, 1, 30)*1000)) * time.Millisecond)
}

// TestRangeOperationsMatchAModel covers what the simulation's few keys do not: long gaps, mass
// deletes, batches of expiry and re-created ranges, with the production intervals of repair.
func TestRangeOperationsMatchAModel(t *testing.T) {
	for seed := *firstRangeSeed; seed < *firstRangeSeed+*rangeSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { synctest.Test(t, func(t *testing.T) { runRangeSeed(t, seed) }) })
	}
}

func runRangeSeed(t *testing.T, seed uint64) {
	var logMutex sync.Mutex
	var log []string
	started := time.Now()
	logAction := func(format string, arguments ...any) {
		logMutex.Lock()
		defer logMutex.Unlock()
		if !t.Failed() {
			log = append(log, fmt.Sprintf("%9.3f ", time.Since(started).Seconds())+fmt.Sprintf(format, arguments...))
		}
	}
	defer func() {
		if t.Failed() {
			t.Log("\n" + strings.Join(log, "\n"))
		}
	}()
	cluster := testcluster.New(t, testcluster.Options{
		Size: []int{3, 3, 5}[seed%3], Seed: seed, SyncDelay: time.Millisecond,
		ConfigureStore: func(options *store.Options) {
			options.SlotCount, options.RunLength, options.MemTableBytes, options.SegmentBytes = 1<<12, 128, 1<<20, 1<<20
			options.MinHiddenTombstones = []int{32, 4}[seed/3%2]
		},
		ConfigureRepair: func(options *repair.Options) {
			*options = repair.Options{Now: options.Now, Logger: options.Logger}
		},
	})
	ctx, stop := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stop()
	var clients []*rangeClient
	for index := range uint64(2) {
		c := &rangeClient{
			t: t, cluster: cluster, random: rand.New(rand.NewPCG(seed, index)), bucket: fmt.Sprint("bucket-", index),
			sizes: map[string]int64{}, logAction: logAction,
		}
		require.NoError(t, cluster.Nodes[0].GetCatalog().CreateBucket(ctx, newRoot(), c.bucket))
		clients = append(clients, c)
		steps := []func(){
			c.putRange, c.putRange, c.putRange, c.deleteRange, c.deleteRange, c.deleteRange,
			c.putIfAbsent, c.putIfAbsent, c.expireDirectory,
			c.checkListing, c.checkListing, c.checkListing, c.checkListing, c.checkObject, c.checkObject,
		}
		workers.Go(func() {
			for ; ctx.Err() == nil && !t.Failed(); time.Sleep(time.Duration(c.random.IntN(1500)) * time.Millisecond) {
				steps[c.random.IntN(len(steps))]()
			}
		})
	}
	workers.Go(func() { // These observations make the schedulers pace the deletes.
		for ; seed%2 == 0 && ctx.Err() == nil; time.Sleep(40 * time.Millisecond) {
			for _, node := range cluster.Nodes {
				node.GetView().Scheduler.ObserveRead()
			}
		}
	})
	var disks []testcluster.Disk
	for _, node := range cluster.Nodes {
		disks = append(disks, node.CopyDisk())
	}
	time.Sleep(8 * time.Second)
	for random, count := rand.New(rand.NewPCG(seed, 99)), 0; count < 8 && !t.Failed(); count++ {
		injectRangeFault(cluster, random, disks, logAction)
	}
	stop()
	workers.Wait()
	if t.Failed() {
		return
	}
	cluster.WaitUntilCollected()
	for _, c := range clients {
		for range 6 {
			c.checkListing()
		}
	}
}
