package admin

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/peer"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

func TestStatusOfClusterWithStalledCatchUpNamesTheStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.New(t, testcluster.Options{Size: 2, ManualRepair: true})
		behind, donor := cluster.Nodes[0], cluster.Nodes[1]
		request := &replica.ApplyRequest{Origin: donor.GetView().CaptureOrigin(), Items: make([]replica.Item, 2000)}
		for index := range request.Items {
			version := record.Version{Time: uint64(time.Now().UnixMicro()) + uint64(index), Writer: 1}
			request.Items[index].Record = record.Record{Key: fmt.Sprint("o", index), Version: version}
			request.Items[index].Committed = true
		}
		_, err := donor.GetStore().Apply(t.Context(), request)
		require.NoError(t, err)
		fetches := cluster.Hold(testcluster.Requests("Fetch").From(behind.Member))
		defer fetches.Release()
		behind.StartRepair()
		time.Sleep(3 * time.Minute)

		m := newMonitor(Options{
			Traffic: NewTraffic(),
			Cluster: behind.GetView(), Coordinator: behind.GetCoordinator(), Repairer: behind.GetRepairer(),
			GetPeerStats: func() []peer.Stats { return make([]peer.Stats, len(cluster.Nodes)) },
		})
		var text strings.Builder
		require.NoError(t, m.poll().WriteText(&text))
		require.NotContains(t, text.String(), "finishes by itself")
		require.Contains(t, text.String(), "node00 has made no progress in catch-up")
	})
}
