package quorum_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
	"plenum/internal/wire"
)

// largeRecordBytes is about the size of the record of a scan with 10,000 parts.
const largeRecordBytes = 512 << 10

// runWithMissedLargeRecords passes the keys of records that node 0 lacks, and that do not fit in one reply.
func runWithMissedLargeRecords(t *testing.T, test func(t *testing.T, cluster *testcluster.Cluster, keys []string)) {
	runLargeCluster(t, 3, func(t *testing.T, cluster *testcluster.Cluster) {
		var keys []string
		for index, item := range generateItems("oscan", replica.MaxMessageSize/largeRecordBytes+8, true) {
			item.Metadata, keys = make([]byte, largeRecordBytes), append(keys, item.Key)
			applyItemsDirectly(t, cluster, []int{1, 2}, uint64(index), item)
		}
		test(t, cluster, keys)
	})
}

func TestWriteToManyKeysReceivesNoRecords(t *testing.T) {
	runWithMissedLargeRecords(t, func(t *testing.T, cluster *testcluster.Cluster, keys []string) {
		replies := cluster.Observe(testcluster.Replies("Propose"))
		write, err := cluster.Nodes[0].GetCoordinator().BeginWrite(t.Context(), keys, nil)
		require.NoError(t, err)
		require.True(t, write.HasFoundLiveRecord)
		require.NotEmpty(t, replies.GetMessages())
		for _, message := range replies.GetMessages() {
			require.NoError(t, message.Err)
			require.Less(t, wire.MeasureEncoding(message.Reply), largeRecordBytes)
		}
	})
}

func TestReadOfRecordsThatExceedOneReplyIsSplit(t *testing.T) {
	runWithMissedLargeRecords(t, func(t *testing.T, cluster *testcluster.Cluster, keys []string) {
		values := make([]quorum.Value, len(keys))
		_, err := cluster.Nodes[0].GetCoordinator().Read(t.Context(), quorum.ConsistencyQuorum, keys, values)
		require.NoError(t, err)
		for index, key := range keys {
			require.Equal(t, key, values[index].Key)
			require.EqualValues(t, plantedTime+index, values[index].Version.Time)
			require.Len(t, values[index].Metadata, largeRecordBytes)
		}
	})
}

func TestLargeRecordsFailNoReadOfTheirRound(t *testing.T) {
	runWithMissedLargeRecords(t, func(t *testing.T, cluster *testcluster.Cluster, keys []string) {
		require.NoError(t, writeItems(t, cluster.Nodes[0], newItem("okey", "tile")))
		cluster.SetAllLinks(testcluster.Link{Delay: 5 * time.Millisecond})
		replies := cluster.Observe(testcluster.Replies("Query").And(func(message *testcluster.Message) bool { return message.Err != nil }))
		var readers sync.WaitGroup
		startRead := func(key string) {
			readers.Go(func() {
				body, _, err := readBody(t, cluster.Nodes[0], quorum.ConsistencyQuorum, key)
				assert.NoError(t, err, key)
				assert.NotEqual(t, "absent", body, key)
			})
		}
		// The first rounds occupy the dispatchers, so that all further reads share one.
		for range 8 {
			startRead("okey")
			time.Sleep(time.Microsecond)
		}
		for _, key := range append(keys, "okey") {
			startRead(key)
		}
		readers.Wait()
		require.NotEmpty(t, replies.GetMessages())
		require.ErrorIs(t, replies.GetMessages()[0].Err, replica.ErrTooLarge)
	})
}
