package quorum_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/store"
	"plenum/internal/testcluster"
)

func TestBatchDeleteRepeatsOnlyThePrepareThatWasTooLow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.New(t, testcluster.Options{Size: 3, ManualRepair: true, ConfigureStore: func(options *store.Options) {
			options.SlotCount = 1 << 17
		}})
		items := generateItems("o", 40, true)
		require.NoError(t, writeItems(t, cluster.Nodes[0], items...))
		time.Sleep(30*time.Second + time.Millisecond) // The clocks pass the marks of the start, and no heartbeat is due.
		page, err := cluster.Nodes[0].GetCoordinator().List(t.Context(), quorum.ConsistencyQuorum, listEverything)
		require.NoError(t, err)
		for _, node := range cluster.Nodes[1:] {
			rival := replica.Proposal{Mode: replica.ModePropose, Version: record.Version{Time: uint64(time.Now().Add(time.Second).UnixMicro())}}
			require.Equal(t, replica.ProposalAccepted, node.GetStore().RecordProposal(items[7].Key, rival))
		}
		prepares := cluster.Observe(testcluster.Requests("Query", "Propose").From(0).And(func(message *testcluster.Message) bool {
			return len(message.Request.(*replica.QueryRequest).Proposals) > 0
		}))
		deletedCount, _, err := cluster.Nodes[0].GetCoordinator().DeleteUnchanged(
			t.Context(), record.KeyVersion{Key: "oguard"}, quorum.UnversionedBucket{}, page.Records)
		require.NoError(t, err)
		require.Equal(t, len(items), deletedCount)
		proposalCounts := map[int]bool{}
		for _, message := range prepares.GetMessages() {
			proposalCounts[len(message.Request.(*replica.QueryRequest).Proposals)] = true
		}
		require.Equal(t, map[int]bool{len(items): true, 1: true}, proposalCounts)
	})
}

func TestBatchDeleteWaitsBrieflyForATrailingMember(t *testing.T) {
	for delay, expected := range map[time.Duration]time.Duration{time.Second: time.Second, 5 * time.Second: 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			cluster := testcluster.New(t, testcluster.Options{Size: 3, ManualRepair: true})
			coordinator := cluster.Nodes[0].GetCoordinator()
			require.NoError(t, writeItems(t, cluster.Nodes[0], generateItems("o", 1, true)...))
			time.Sleep(30 * time.Second) // The clocks pass the marks of the start.
			page, err := coordinator.List(t.Context(), quorum.ConsistencyQuorum, listEverything)
			require.NoError(t, err)
			time.AfterFunc(delay, cluster.Hold(testcluster.Requests("Apply").To(2)).Release)
			started := time.Now()
			deletedCount, _, err := coordinator.DeleteUnchanged(t.Context(), record.KeyVersion{Key: "oguard"}, quorum.UnversionedBucket{}, page.Records)
			require.NoError(t, err)
			require.Equal(t, 1, deletedCount)
			require.Equal(t, expected, time.Since(started))
			time.Sleep(delay)
		})
	}
}
