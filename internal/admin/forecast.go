package admin

import (
	"fmt"
	"slices"
	"time"
)

// A node's growth is measured over at least minGrowthWindow, and at most maxGrowthWindow.
const minGrowthWindow, maxGrowthWindow, growthSampleInterval = 20 * time.Second, time.Hour, 10 * time.Second

type usageSample struct {
	time      time.Time
	usedBytes int64
}

// growthHistory has the samples of each node, by name, since it last began to vote or finished a catch-up.
type growthHistory map[string][]usageSample

// addStatus sets GrowthBytesPerSecond and SecondsUntilFull of the nodes of status, and returns the history with their samples.
func (h growthHistory) addStatus(status *Status) growthHistory {
	next := growthHistory{}
	for index := range status.Nodes {
		node := &status.Nodes[index]
		if !node.isDonor() || node.Repair.CopyBack != nil {
			continue
		}
		samples := slices.DeleteFunc(h[node.Name], func(old usageSample) bool { return status.Time.Sub(old.time).Abs() > maxGrowthWindow })
		if len(samples) == 0 || status.Time.Sub(samples[len(samples)-1].time) >= growthSampleInterval {
			samples = append(samples, usageSample{status.Time, node.UsedBytes})
		}
		next[node.Name] = samples
		if window := status.Time.Sub(samples[0].time); window >= minGrowthWindow {
			node.GrowthBytesPerSecond = new(float64(node.UsedBytes-samples[0].usedBytes) / window.Seconds())
			if freeBytes, _ := node.getBodySpace(); *node.GrowthBytesPerSecond > 0 {
				node.SecondsUntilFull = new(float64(freeBytes) / *node.GrowthBytesPerSecond)
			}
		}
	}
	return next
}

// describeSpace says when the first node will be full.
func (s *Status) describeSpace() string {
	const year = 365 * 24 * time.Hour
	var first *NodeStatus
	isMeasured := false
	for index := range s.Nodes {
		node := &s.Nodes[index]
		if node.DiskFull && !node.lacksBodyDisks {
			return node.Name + " is full."
		}
		isMeasured = isMeasured || node.GrowthBytesPerSecond != nil
		if node.SecondsUntilFull != nil && (first == nil || *node.SecondsUntilFull < *first.SecondsUntilFull) {
			first = node
		}
	}
	switch {
	case !isMeasured:
		return "The growth has not been measured yet."
	case first == nil:
		return "The data is not growing."
	case *first.SecondsUntilFull > year.Seconds():
		return "It lasts for over a year at the recent growth."
	}
	return fmt.Sprintf("%s is full in about %s at the recent growth of %s/s.",
		first.Name, formatSeconds(*first.SecondsUntilFull), formatBytes(int64(*first.GrowthBytesPerSecond)))
}
