package interleaving

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/repair"
	"plenum/internal/replica"
	"plenum/internal/store"
	"plenum/internal/testcluster"
)

// The member indexes.
const (
	nodeA = iota
	nodeB
	nodeC
	nodeD
	nodeE
)

const (
	key = "o/key"
	// absent is what a read returns for a key with no live record.
	absent = "<absent>"
	// bodySize is too large for the index, so bodies are in segments.
	bodySize = 2048
	// startDelay is the virtual time that startWrite takes.
	startDelay = 100 * time.Millisecond
	// collectionTime is enough to collect a tombstone, and less than the timeout
	// of a repair call.
	collectionTime = 5 * time.Second
	// settleTime is long enough for many rounds of every background task.
	settleTime = time.Minute
)

// script is a cluster with background repair off, and the steps of a test.
type script struct {
	*testcluster.Cluster
	t *testing.T
	// heartbeats is the rule that drops them in a protocol script.
	heartbeats *testcluster.Rule
}

func runScript(t *testing.T, size int, steps func(s *script)) {
	t.Helper()
	runScriptWithStore(t, size, nil, steps)
}

// useLargeStore suits scripts with many records, on which the test cluster's tiny
// memtables and digest runs would spend most of the time.
func useLargeStore(options *store.Options) {
	options.CacheBytes, options.MemTableBytes, options.SegmentBytes, options.RunLength = 32<<20, 8<<20, 256<<10, 256
}

func runScriptWithStore(t *testing.T, size int, configureStore func(*store.Options), steps func(s *script)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		steps(&script{t: t, Cluster: testcluster.New(t, testcluster.Options{
			Size: size, ManualRepair: true, ConfigureStore: configureStore,
			ConfigureRepair: func(options *repair.Options) { options.TombstoneGrace = 100 * time.Millisecond },
		})})
	})
}

// encodeValue returns a body in which value occurs once, between angle brackets.
func encodeValue(value string) []byte {
	body := []byte("<<" + value + ">>")
	return append(body, bytes.Repeat([]byte{'.'}, bodySize-len(body))...)
}

func newItem(key, value string) replica.Item {
	item := replica.Item{Entry: replica.Entry{Record: record.Record{Key: key, Tombstone: value == absent}}}
	if value != absent {
		item.Body, item.Size, item.Metadata = encodeValue(value), bodySize, []byte(value)
	}
	return item
}

func (s *script) tryWriteItems(via int, items ...replica.Item) error {
	var keys []string
	for _, item := range items {
		keys = append(keys, item.Key)
	}
	write, err := s.Nodes[via].GetCoordinator().BeginWrite(s.t.Context(), keys, nil)
	if err != nil {
		return err
	}
	return write.Commit(s.t.Context(), nil, items)
}

// startWrite writes in the background, and returns once the write has finished
// or is blocked.
func (s *script) startWrite(via int, key, value string) <-chan error {
	result := make(chan error, 1)
	go func() { result <- s.tryWriteItems(via, newItem(key, value)) }()
	time.Sleep(startDelay)
	return result
}

// write requires that a PUT, or a DELETE if value is absent, is acknowledged.
// It returns once all reachable members have stored it.
func (s *script) write(via int, key, value string) {
	s.t.Helper()
	require.NoError(s.t, <-s.startWrite(via, key, value))
}

// writeOnly lets a write reach only holders, and requires that it is
// acknowledged exactly if they are a majority.
func (s *script) writeOnly(via int, key, value string, holders ...int) {
	s.t.Helper()
	rule := s.Drop(testcluster.Requests("Apply").From(via).And(func(m *testcluster.Message) bool {
		return !slices.Contains(holders, m.To)
	}))
	defer rule.Release()
	err := <-s.startWrite(via, key, value)
	require.Equal(s.t, len(holders) > len(s.Nodes)/2, err == nil, "write to %v: %v", holders, err)
}

func (s *script) tryRead(via int, key string) (string, error) {
	coordinator, values := s.Nodes[via].GetCoordinator(), make([]quorum.Value, 1)
	if _, err := coordinator.Read(s.t.Context(), quorum.ConsistencyQuorum, []string{key}, values); err != nil || !values[0].IsLive() {
		return absent, err
	}
	body, err := coordinator.OpenBody(s.t.Context(), &values[0], 0, values[0].Size)
	if err != nil {
		return "", err
	}
	defer body.Close()
	content, err := io.ReadAll(body)
	return strings.TrimSuffix(strings.TrimPrefix(strings.TrimRight(string(content), "."), "<<"), ">>"), err
}

func (s *script) requireRead(via int, key, expected string) {
	s.t.Helper()
	value, err := s.tryRead(via, key)
	require.NoError(s.t, err, "read via node %d", via)
	require.Equal(s.t, expected, value, "read via node %d", via)
}

// requireReadOrRefusal requires that no read via members returns another value.
func (s *script) requireReadOrRefusal(key, expected string, members ...int) {
	s.t.Helper()
	for _, via := range members {
		if value, err := s.tryRead(via, key); err == nil {
			require.Equal(s.t, expected, value, "read via node %d", via)
		}
	}
}

// listKeys returns the live keys, reading pageSize at a time.
func (s *script) listKeys(via, pageSize int) []string {
	s.t.Helper()
	keys := []string{}
	for options := (quorum.ListOptions{Prefix: "o/", Limit: pageSize}); ; options.Start = keys[len(keys)-1] + "\x00" {
		page, err := s.Nodes[via].GetCoordinator().List(s.t.Context(), quorum.ConsistencyQuorum, options)
		require.NoError(s.t, err, "list via node %d", via)
		for _, live := range page.Records {
			keys = append(keys, live.Key)
		}
		if !page.Truncated {
			return keys
		}
	}
}

func (s *script) getLocalEntry(member int, key string) replica.Entry {
	var entry replica.LocalEntry
	require.NoError(s.t, s.Nodes[member].GetStore().Lookup(key, &entry))
	return entry.Entry
}

// waitUntilPurged waits until members hold no record of key.
func (s *script) waitUntilPurged(members ...int) {
	s.t.Helper()
	s.WaitUntil("the tombstone is purged", func() bool {
		return !slices.ContainsFunc(members, func(member int) bool { return !s.getLocalEntry(member, key).Version.IsZero() })
	})
}

// corruptValue flips a bit in member's copy of value, and lets member detect it.
func (s *script) corruptValue(member int, value string) {
	s.t.Helper()
	require.Equal(s.t, 1, s.Nodes[member].CorruptContent([]byte("<<"+value+">>")))
	reply, err := s.Nodes[member].GetStore().Fetch(s.t.Context(), &replica.FetchRequest{Keys: []string{key}, MaxBytes: bodySize})
	require.NoError(s.t, err)
	require.True(s.t, reply.Items[0].Damaged)
	s.WaitUntil("the damage is recorded", func() bool { return s.getLocalEntry(member, key).Damaged })
}

// rebootFrom restarts member from a copy of its disk, with no witness.
func (s *script) rebootFrom(member int, disk testcluster.Disk) {
	s.Nodes[member].RestoreDisk(disk)
	s.Nodes[member].LosePower()
	s.Nodes[member].Start()
}

// recoverNode runs repair on member until it votes.
func (s *script) recoverNode(member int) {
	s.t.Helper()
	s.Nodes[member].StartRepair()
	s.WaitUntil("the recovering node votes", s.Nodes[member].IsVoting)
	s.Nodes[member].StopRepair()
}

// requireFinalValue heals the network, runs repair until all nodes are equal and
// hold no tombstone, and requires that each reads and stores expected.
func (s *script) requireFinalValue(key, expected string) {
	s.t.Helper()
	s.Heal()
	s.StartRepair()
	s.WaitUntilCollected()
	for member := range s.Nodes {
		entry := s.getLocalEntry(member, key)
		require.Equal(s.t, expected != absent, entry.IsLive(), "record on node %d", member)
		s.requireRead(member, key, expected)
		require.Equal(s.t, expected != absent, slices.Contains(s.listKeys(member, 1000), key), "listing via node %d", member)
	}
}

// carriesValue selects the Apply calls that have a body with value.
func carriesValue(value string) testcluster.Filter {
	return func(m *testcluster.Message) bool {
		request, isApply := m.Request.(*replica.ApplyRequest)
		return isApply && slices.ContainsFunc(request.Items, func(item replica.Item) bool {
			return bytes.Equal(item.Body, encodeValue(value))
		})
	}
}

// requireFenced releases the Apply requests that held holds, and requires that
// each is refused for its epoch.
func (s *script) requireFenced(held *testcluster.Rule, value string) {
	s.t.Helper()
	require.NotEmpty(s.t, held.GetMessages())
	replies := s.Observe(testcluster.Replies("Apply").And(carriesValue(value)))
	held.Release()
	s.WaitForMessages(replies, len(held.GetMessages()))
	for _, reply := range replies.GetMessages() {
		require.ErrorIs(s.t, reply.Err, replica.ErrFenced)
	}
}

// rebootAll cuts the power of all nodes at once, and starts them again.
func (s *script) rebootAll() {
	for _, node := range s.Nodes {
		node.LosePower()
	}
	for _, node := range s.Nodes {
		node.Start()
	}
}

// writeKeys writes value, with no padding, to every stride-th of count numbered
// keys that start with prefix.
func (s *script) writeKeys(via int, prefix string, count, stride int, value string) {
	s.t.Helper()
	var items []replica.Item
	for index := 0; index < count; index += stride {
		item := replica.Item{Entry: replica.Entry{Record: record.Record{Key: fmt.Sprintf("%s/%07d", prefix, index), Tombstone: value == absent}}}
		if value != absent {
			item.Body, item.Size = []byte(value), int64(len(value))
		}
		items = append(items, item)
	}
	for batch := range slices.Chunk(items, 1000) {
		require.NoError(s.t, s.tryWriteItems(via, batch...))
		time.Sleep(startDelay)
	}
}

// forEachStep runs steps on three nodes with step = 1, 2, ... until it reports that the
// sequence of messages that it counts is shorter than step.
func forEachStep(t *testing.T, steps func(s *script, step int) (reached bool)) {
	t.Helper()
	for step, reached := 1, true; reached; step++ {
		require.Less(t, step, 500, "the message sequence does not end")
		if !t.Run(fmt.Sprint(step), func(t *testing.T) {
			runScript(t, 3, func(s *script) { reached = steps(s, step) })
		}) {
			return
		}
		require.True(t, reached || step > 3, "the message sequence ends at step %d", step)
	}
}

// isHeartbeat reports whether m is one of the coordinator's periodic probes.
func isHeartbeat(m *testcluster.Message) bool {
	query, isQuery := m.Request.(*replica.QueryRequest)
	return isQuery && len(query.Keys) == 0
}

// holdFromStep holds the repair requests of member from the one with number step
// on, starts its repair, and reports whether that one came before isDone.
func (s *script) holdFromStep(member, step int, isDone func() bool) (rule *testcluster.Rule, reached bool) {
	var count atomic.Int64
	rule = s.Hold(testcluster.Requests().From(member).And(func(m *testcluster.Message) bool {
		return !isHeartbeat(m) && count.Add(1) >= int64(step)
	}))
	s.Nodes[member].StartRepair()
	s.WaitUntil("the node is done or reaches the step", func() bool { return isDone() || len(rule.GetMessages()) > 0 })
	return rule, !isDone()
}
