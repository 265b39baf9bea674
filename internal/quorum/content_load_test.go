package quorum_test

import (
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/quorum"
	"plenum/internal/store"
	"plenum/internal/testcluster"
)

// delayingFS calls delayRead before each read of a body file.
type delayingFS struct {
	vfs.FS
	delayRead func(size int)
}

type delayingFile struct {
	vfs.File
	delayRead func(size int)
}

func (f delayingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err == nil && strings.HasSuffix(name, ".body") {
		file = delayingFile{file, f.delayRead}
	}
	return file, err
}

func (f delayingFile) ReadAt(data []byte, offset int64) (int, error) {
	f.delayRead(len(data))
	return f.File.ReadAt(data, offset)
}

// diskSpeed describes a disk that serves one read at a time.
type diskSpeed struct{ timePerRead, timePerMB time.Duration }

var (
	bandwidthLimited = diskSpeed{timePerMB: time.Second / 30}
	operationLimited = diskSpeed{timePerRead: 10 * time.Millisecond}
)

func (s diskSpeed) getTime(size int) time.Duration {
	return s.timePerRead + s.timePerMB*time.Duration(size)/1e6
}

// archive is a cluster of seven nodes without caches, whose body disks all have one speed.
type archive struct {
	*testcluster.Cluster
	t         *testing.T
	speed     diskSpeed
	tileSizes []int

	mutex     sync.Mutex
	readBytes int
	// slowdowns multiplies the time of each node's reads.
	slowdowns [7]time.Duration
	idleAt    [7]time.Time
	ended     chan struct{}
}

func (a *archive) delayRead(member, size int) {
	a.mutex.Lock()
	delay := max(0, time.Until(a.idleAt[member])) + max(1, a.slowdowns[member])*a.speed.getTime(size)
	a.readBytes, a.idleAt[member] = a.readBytes+size, time.Now().Add(delay)
	a.mutex.Unlock()
	select {
	case <-time.After(delay):
	case <-a.ended:
	}
}

func (a *archive) setSlowdown(member int, factor time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.slowdowns[member] = factor
}

func runArchive(t *testing.T, speed diskSpeed, test func(t *testing.T, a *archive)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const sizeCount = 100
		a := &archive{t: t, speed: speed, ended: make(chan struct{})}
		defer close(a.ended)
		delayReads := func(o *store.Options) {
			member := o.Member
			o.FS = delayingFS{o.FS, func(size int) { a.delayRead(member, size) }}
		}
		a.Cluster = testcluster.New(t, testcluster.Options{Size: 7, ManualRepair: true, ConfigureStore: delayReads})
		require.NoError(t, a.Nodes[0].GetCatalog().CreateBucket(t.Context(), testcluster.NewRootCaller(), tileBucket))
		for index := range sizeCount {
			// These are quantiles of a Pareto distribution from 16 KB to 8 MB, with a mean of 333 KB.
			size := int(16_000 * math.Pow(1-0.9619*(float64(index)+0.5)/sizeCount, -1/0.5257))
			a.tileSizes = append(a.tileSizes, size)
			require.NoError(t, putTile(t, a.Nodes[0], fmt.Sprint(index), getTileContent()[:size]))
		}
		time.Sleep(time.Second)
		a.SetAllLinks(testcluster.Link{Delay: 100 * time.Microsecond})
		time.Sleep(time.Second)
		a.offerLoad(0.5, time.Second, a.Nodes)
		test(t, a)
	})
}

var getTileContent = sync.OnceValue(func() []byte {
	content := make([]byte, 8e6)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
})

func (a *archive) readTile(node *testcluster.Node, index int) error {
	selectAll := func(object *catalog.Object, _ bool) (catalog.Range, error) {
		return catalog.Range{Length: object.Size}, nil
	}
	_, body, err := node.GetCatalog().GetObject(
		a.t.Context(), testcluster.NewRootCaller(), tileBucket, fmt.Sprint(index), selectAll)
	if err != nil {
		return err
	}
	defer body.Close()
	for expected := getTileContent()[:a.tileSizes[index]]; ; {
		chunk, err := body.Next()
		switch {
		case errors.Is(err, io.EOF) && len(expected) == 0:
			return nil
		case err != nil:
			return err
		case string(chunk) != string(expected[:len(chunk)]):
			return fmt.Errorf("tile %d has wrong content", index)
		}
		expected = expected[len(chunk):]
	}
}

type loadResult struct {
	latencies []time.Duration
	// idealLatencies would result if the same reads came from one queue for the disks of the nodes that got requests.
	idealLatencies []time.Duration
	refusedCount   int
	// amplification is the bytes read per byte served. utilization is the share of all disks' time that was useful.
	amplification, utilization float64
}

func getP99(latencies []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(latencies))[len(latencies)*99/100]
}

// offerLoad sends GETs to nodes at the given share of the rate that seven disks allow.
func (a *archive) offerLoad(share float64, duration time.Duration, nodes []*testcluster.Node) (result loadResult) {
	var totalTime, usefulTime time.Duration
	for _, size := range a.tileSizes {
		totalTime += a.speed.getTime(size)
	}
	meanInterval := float64(totalTime) / float64(len(a.tileSizes)*len(a.Nodes)) / share
	random, idleTimes, started := rand.New(rand.NewPCG(1, 2)), make([]time.Duration, len(nodes)), time.Now()
	var readers sync.WaitGroup
	var servedBytes int
	a.mutex.Lock()
	a.readBytes = 0
	a.mutex.Unlock()
	for time.Since(started) < duration {
		for _, index := range random.Perm(len(a.tileSizes)) {
			node, size, arrival := nodes[random.IntN(len(nodes))], a.tileSizes[index], time.Since(started)
			slices.Sort(idleTimes)
			idleTimes[0] = max(idleTimes[0], arrival) + a.speed.getTime(size)
			result.idealLatencies = append(result.idealLatencies, idleTimes[0]-arrival)
			readers.Go(func() {
				err := a.readTile(node, index)
				a.mutex.Lock()
				defer a.mutex.Unlock()
				if errors.Is(err, quorum.ErrOverloaded) {
					result.refusedCount++
				} else if assert.NoError(a.t, err) {
					result.latencies = append(result.latencies, time.Since(started)-arrival)
					servedBytes, usefulTime = servedBytes+size, usefulTime+a.speed.getTime(size)
				}
			})
			time.Sleep(time.Duration(random.ExpFloat64() * meanInterval))
		}
	}
	readers.Wait()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	result.amplification = float64(a.readBytes) / float64(servedBytes)
	result.utilization = usefulTime.Seconds() / time.Since(started).Seconds() / float64(len(a.Nodes))
	a.t.Logf("load %.2f: p99 %v, as one queue %v, maximum %v, %d refused, %.3f bytes per byte, utilization %.2f",
		share, getP99(result.latencies), getP99(result.idealLatencies), slices.Max(result.latencies),
		result.refusedCount, result.amplification, result.utilization)
	return result
}

func TestSlowDisksActAsOneQueueAndMoreLoadNeverServesLess(t *testing.T) {
	for name, speed := range map[string]diskSpeed{"bandwidth": bandwidthLimited, "operations": operationLimited} {
		t.Run(name, func(t *testing.T) {
			runArchive(t, speed, func(t *testing.T, a *archive) {
				for _, share := range []float64{0.75, 0.9, 2, 5} {
					result := a.offerLoad(share, 3*time.Second, a.Nodes)
					assert.Less(t, result.amplification, 1.02, "load %v", share)
					assert.Greater(t, result.utilization, 0.93*min(share, 1), "load %v", share)
					if share < 1 {
						assert.Zero(t, result.refusedCount, "load %v", share)
						assert.Less(t, getP99(result.latencies), getP99(result.idealLatencies)*5/4, "load %v", share)
					} else {
						assert.Less(t, slices.Max(result.latencies), 2*time.Second, "load %v", share)
					}
				}
			})
		})
	}
}

func TestColdReadsHardlyNoticeAFailingNode(t *testing.T) {
	slowDown := func(factor time.Duration) func(*archive) {
		return func(a *archive) { a.setSlowdown(0, factor) }
	}
	for name, test := range map[string]struct {
		injectFault func(*archive)
		firstClient int
	}{
		"killed":    {func(a *archive) { a.Nodes[0].Kill() }, 1},
		"paused":    {func(a *archive) { a.Nodes[0].Pause() }, 1},
		"slow disk": {slowDown(30), 0},
		"hung disk": {slowDown(1e5), 0},
	} {
		t.Run(name, func(t *testing.T) {
			runArchive(t, bandwidthLimited, func(t *testing.T, a *archive) {
				healthy := a.offerLoad(0.7, 3*time.Second, a.Nodes[test.firstClient:])
				time.AfterFunc(time.Second, func() { test.injectFault(a) })
				failing := a.offerLoad(0.7, 3*time.Second, a.Nodes[test.firstClient:])
				assert.Zero(t, failing.refusedCount)
				assert.Less(t, failing.amplification, 1.05)
				assert.Less(t, getP99(failing.latencies), 2*getP99(healthy.latencies))
				assert.Less(t, slices.Max(failing.latencies), time.Second)
			})
		})
	}
}

func TestRecoveredDiskReturnsToFullLoad(t *testing.T) {
	runArchive(t, bandwidthLimited, func(t *testing.T, a *archive) {
		a.setSlowdown(0, 30)
		a.offerLoad(0.7, 3*time.Second, a.Nodes)
		a.setSlowdown(0, 1)
		a.mutex.Lock()
		backlogTime := time.Until(a.idleAt[0]) // Reads that have started remain slow.
		a.mutex.Unlock()
		time.Sleep(backlogTime)
		a.offerLoad(0.7, 3*time.Second, a.Nodes)
		assert.Greater(t, a.offerLoad(1.2, 3*time.Second, a.Nodes).utilization, 0.93, "six disks allow at most 0.86")
	})
}
