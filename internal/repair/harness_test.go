package repair_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/register"
	"plenum/internal/repair"
	"plenum/internal/replica"
	"plenum/internal/store"
	"plenum/internal/testcluster"
)

// harness writes records straight to chosen stores, so that a test decides which
// member holds what.
type harness struct {
	*testcluster.Cluster
	t     testing.TB
	clock register.Clock
}

// newHarness starts a cluster whose repair has the production defaults, except
// as options.ConfigureRepair changes them.
func newHarness(t testing.TB, options testcluster.Options) *harness {
	configure := options.ConfigureRepair
	options.ConfigureRepair = func(options *repair.Options) {
		*options = repair.Options{Now: options.Now, Logger: options.Logger, Quarantine: options.Quarantine}
		if configure != nil {
			configure(options)
		}
	}
	h := &harness{Cluster: testcluster.New(t, options), t: t}
	return h
}

// runCluster runs test on a formed cluster, in virtual time.
func runCluster(t *testing.T, options testcluster.Options, test func(*testing.T, *harness)) {
	t.Parallel()
	// Constant index flushes would dominate the tests with many records.
	options.ConfigureStore = func(options *store.Options) {
		options.CacheBytes, options.MemTableBytes, options.SegmentBytes, options.RunLength = 64<<20, 16<<20, 1<<20, 100
	}
	synctest.Test(t, func(t *testing.T) { test(t, newHarness(t, options)) })
}

func runSizes(t *testing.T, sizes []int, test func(*testing.T, *harness)) {
	t.Parallel()
	for _, size := range sizes {
		t.Run(fmt.Sprintf("N=%d", size), func(t *testing.T) { runCluster(t, testcluster.Options{Size: size}, test) })
	}
}

func formatKey(index int) string {
	return fmt.Sprintf("olab/scan.zarr/0/%d/%d", index%1000, index/1000)
}

// newItem returns a record with the next version, written by member 0.
func (h *harness) newItem(key string, body []byte) replica.Item {
	// Like a real write, it is above the promises of all members.
	for _, node := range h.Nodes {
		h.clock.Observe(node.GetStore().GetHeader().Clock)
	}
	version := record.Version{Time: h.clock.Reserve(250), Writer: record.NewWriter(1, 0)}
	return replica.Item{Entry: replica.Entry{Record: record.Record{Key: key, Version: version, Size: int64(len(body))}}, Body: body}
}

// newTile returns a record whose unique body is too large for the index.
func (h *harness) newTile(key string) replica.Item {
	return h.newItem(key, append(fmt.Appendf(nil, "<tile %016d>", h.clock.Reserve(1)), bytes.Repeat([]byte{'.'}, 4096)...))
}

// newItems returns tiny records for count keys: first, first+stride, and so on.
func (h *harness) newItems(first, count, stride int) []replica.Item {
	items := make([]replica.Item, count)
	for index := range items {
		items[index] = h.newItem(formatKey(first+index*stride), []byte("sixteen bytes..."))
	}
	return items
}

func (h *harness) newTombstones(deleted ...replica.Item) []replica.Item {
	tombstones := make([]replica.Item, len(deleted))
	for index := range deleted {
		tombstones[index] = h.newItem(deleted[index].Key, nil)
		tombstones[index].Tombstone = true
	}
	return tombstones
}

// getMembers returns all member indexes but those in excluded.
func (h *harness) getMembers(excluded ...int) (members []int) {
	for member := range h.Nodes {
		if !slices.Contains(excluded, member) {
			members = append(members, member)
		}
	}
	return members
}

func (h *harness) write(members []int, items ...replica.Item) {
	errs := make([]error, len(members))
	var group sync.WaitGroup
	for index, member := range members {
		group.Go(func() {
			for batch := range slices.Chunk(items, 4096) {
				request := &replica.ApplyRequest{Origin: h.Nodes[members[0]].GetView().CaptureOrigin(), Items: batch}
				if _, err := h.Nodes[member].GetStore().Apply(context.Background(), request); err != nil {
					errs[index] = err
				}
			}
		})
	}
	group.Wait()
	for _, err := range errs {
		require.NoError(h.t, err)
	}
}

// startWrites calls write every 10 ms until stop is called.
func startWrites(write func()) (stop func()) {
	var stopped atomic.Bool
	var group sync.WaitGroup
	group.Go(func() {
		for ; !stopped.Load(); time.Sleep(10 * time.Millisecond) {
			write()
		}
	})
	return func() {
		stopped.Store(true)
		group.Wait()
	}
}

func (h *harness) getEntry(member int, key string) *replica.LocalEntry {
	var entry replica.LocalEntry
	require.NoError(h.t, h.Nodes[member].GetStore().Lookup(key, &entry))
	return &entry
}

// requireHeld checks that member has exactly item, countable and intact.
func (h *harness) requireHeld(member int, item replica.Item) {
	h.t.Helper()
	entry := h.getEntry(member, item.Key)
	require.Equal(h.t, item.Version, entry.GetWriteVersion(), "version of %q on member %d", item.Key, member)
	require.True(h.t, entry.IsCountable(), "%q is uncountable on member %d", item.Key, member)
	if len(item.Body) > 0 {
		body, err := h.Nodes[member].GetStore().ReadEntryBody(h.t.Context(), entry, 0, item.Size)
		require.NoError(h.t, err)
		require.Equal(h.t, item.Body, body.Data)
	}
}

// corrupt flips a bit in a body from newTile, which the store does not notice yet.
func (h *harness) corrupt(member int, tile replica.Item) {
	require.Positive(h.t, h.Nodes[member].CorruptContent(tile.Body[:23]))
}

// damage corrupts a body from newTile and makes the store notice it.
func (h *harness) damage(member int, tile replica.Item) {
	h.corrupt(member, tile)
	_, err := h.Nodes[member].GetStore().ReadEntryBody(h.t.Context(), h.getEntry(member, tile.Key), 0, tile.Size)
	require.ErrorIs(h.t, err, replica.ErrDamaged)
}

func (h *harness) getReport(member int) repair.Report {
	return h.Nodes[member].GetRepairer().GetReport()
}

// getBytesExchanged returns the repair traffic of member 0.
func (h *harness) getBytesExchanged() (byteCount int64) {
	for _, peer := range h.getReport(0).Peers {
		byteCount += peer.BytesExchanged
	}
	return byteCount
}

// reboot restarts members without their witnesses, all at the same time.
func (h *harness) reboot(members ...int) {
	for _, member := range members {
		h.Nodes[member].LosePower()
	}
	for _, member := range members {
		h.Nodes[member].Start()
	}
}

// makeStale gives member 0 a disk from before deleted were deleted and their
// tombstones purged, and leaves it stopped.
func (h *harness) makeStale(deleted ...replica.Item) {
	disk := h.Nodes[0].CopyDisk()
	h.write(h.getMembers(), h.newTombstones(deleted...)...)
	h.WaitUntilCollected()
	h.Nodes[0].RestoreDisk(disk)
}
