package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/repair"
	"plenum/internal/usage"
)

func TestForecastFollowsRecentGrowthOfCurrentNodes(t *testing.T) {
	var growth growthHistory
	start := time.Now()
	describe := func(elapsed time.Duration, usedBytes int64) string {
		status := &Status{Time: start.Add(elapsed), Nodes: []NodeStatus{
			{Name: "large", State: StateVoting, UsedBytes: usedBytes, FreeBytes: 1 << 50},
			{Name: "small", State: StateVoting, UsedBytes: usedBytes, FreeBytes: 3 * 3600 << 20},
			{Name: "copying", State: StateVoting, UsedBytes: 100 * usedBytes, FreeBytes: 1, Repair: repair.Report{CatchUp: &repair.Progress{}}},
		}}
		growth = growth.addStatus(status)
		return status.describeSpace()
	}
	require.Equal(t, "The growth has not been measured yet.", describe(0, 0))
	require.Equal(t, "The growth has not been measured yet.", describe(2*time.Second, 2<<20))
	require.Equal(t, "small is full in about 3 h 0 min at the recent growth of 1.0 MiB/s.", describe(time.Minute, 60<<20))
	require.Equal(t, "The data is not growing.", describe(time.Hour+time.Minute, 50<<20))
	require.Equal(t, "It lasts for over a year at the recent growth.", describe(2*time.Hour, 50<<20+100))
}

func TestBytesArePlottedWhileTheMembersChange(t *testing.T) {
	var traffic trafficHistory
	newNode := func(name string, getCount float64) NodeStatus {
		node := NodeStatus{Name: name, activity: &activity{TotalRates: usage.Amounts{SentBytes: 3 << 20, ReceivedBytes: 1 << 19}}}
		node.activity.Traffic.Requests[0] = getCount
		return node
	}
	start := time.Now()
	traffic.addStatus(&Status{Time: start, Nodes: []NodeStatus{newNode("b", 100)}})
	traffic.addStatus(&Status{Time: start.Add(time.Second), Nodes: []NodeStatus{newNode("a", 500), newNode("b", 107)}})
	plots := buildPlots(traffic.getSamples())
	require.Equal(t, "7", plots[0].Series[0].Latest)
	require.Equal(t, []string{"6.00", "1.00"}, []string{plots[2].Series[0].Latest, plots[2].Series[1].Latest})
}
