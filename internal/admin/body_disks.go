package admin

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"plenum/internal/replica"
	"plenum/internal/store/bodies"
)

var diskColumns = []string{"Node", "State", "Directory", "Used", "Free", "Size", "Lost records"}

// BodyDisk is the JSON form of replica.DiskStatus.
type BodyDisk struct {
	Path            string            `json:"path"`
	State           replica.DiskState `json:"state"`
	Problem         string            `json:"problem,omitempty"`
	FreeBytes       int64             `json:"free_bytes"`
	TotalBytes      int64             `json:"total_bytes"`
	UsedBytes       int64             `json:"used_bytes"`
	LostRecordCount uint64            `json:"lost_record_count"`
}

func (d *BodyDisk) isInUse() bool {
	return d.State != replica.DiskMissing && d.State != replica.DiskFailed
}

// getBodySpace returns the sums over the body disks in use.
func (n *NodeStatus) getBodySpace() (freeBytes, totalBytes int64) {
	if len(n.BodyDisks) == 0 {
		return n.FreeBytes, n.TotalBytes
	}
	for _, disk := range n.BodyDisks {
		freeBytes, totalBytes = freeBytes+disk.FreeBytes, totalBytes+disk.TotalBytes
	}
	return freeBytes, totalBytes
}

func (n *NodeStatus) getLostRecordCount() (count uint64) {
	for _, disk := range n.BodyDisks {
		count += disk.LostRecordCount
	}
	return count
}

func (e *evaluation) checkBodyDisks(node *NodeStatus) {
	const alternatives = "mount an empty disk there and create the file " + bodies.NewDiskName + " in that directory. " +
		"To run without the disk, leave it out of storage.body_directories."
	for _, disk := range node.BodyDisks {
		if disk.Problem == replica.AbsentDataDirectoryProblem {
			e.addCondition("data_disk_missing", SeverityCritical, node, fmt.Sprintf("no longer finds its data in %s.", disk.Path),
				"Mount its disk again. If you have replaced the disk, empty the body directories and restart the node.")
			return // Its records are all lost, and none is copied back.
		}
	}
	for _, disk := range node.BodyDisks {
		summary := fmt.Sprintf("does not use its body directory %s: %s", disk.Path, formatSentence(disk.Problem))
		switch {
		case disk.State == replica.DiskStalled:
			e.addCondition("body_disk_stalled", SeverityCritical, node,
				fmt.Sprintf("has a stalled body disk at %s: %s", disk.Path, formatSentence(disk.Problem)),
				"Check the kernel log. Thaw the file system, or disconnect the device so that its requests fail.")
		case disk.isInUse():
		case disk.State == replica.DiskFailed:
			e.addCondition("body_disk_failed", SeverityCritical, node, summary,
				"Check the kernel log. Repair the disk and restart the node, or "+alternatives)
		default:
			e.addCondition("body_disk_missing", SeverityCritical, node, summary, "Mount its disk, or "+alternatives)
		}
	}
	if count := node.getLostRecordCount(); count > 0 {
		e.addCondition("copying_back", SeverityWarning, node,
			fmt.Sprintf("has lost the bodies of %s, and serves those from its peers.", formatRecords(int64(count))),
			e.chooseCatchUpAction(node))
	}
}

// hasSeveralDisks reports whether any body directory may be on another disk than the data directory.
func (n *NodeStatus) hasSeveralDisks() bool {
	return len(n.BodyDisks) > 1 || len(n.BodyDisks) == 1 && n.BodyDisks[0].TotalBytes != n.TotalBytes
}

// getDataDisk describes the data directory, without the bodies in it.
func (n *NodeStatus) getDataDisk() BodyDisk {
	disk := BodyDisk{
		Path: "data directory", State: replica.DiskOK, UsedBytes: n.UsedBytes, FreeBytes: n.FreeBytes, TotalBytes: n.TotalBytes,
	}
	for _, other := range n.BodyDisks {
		disk.UsedBytes -= other.UsedBytes
	}
	if n.DiskFailed {
		disk.State = replica.DiskFailed
	} else if n.DiskFull && slices.ContainsFunc(n.BodyDisks, func(other BodyDisk) bool { return other.State == replica.DiskOK }) {
		disk.State = replica.DiskFull
	}
	return disk
}

// buildDiskTable returns no rows unless some node has several disks.
func (s *Status) buildDiskTable() table {
	result := table{Columns: diskColumns}
	if !slices.ContainsFunc(s.Nodes, func(node NodeStatus) bool { return node.hasSeveralDisks() }) {
		return result
	}
	for _, node := range s.Nodes {
		if node.State == StateUnreachable {
			continue
		}
		for _, disk := range slices.Concat([]BodyDisk{node.getDataDisk()}, node.BodyDisks) {
			result.Rows = append(result.Rows, disk.buildRow(node.Name))
		}
	}
	return result
}

func (d *BodyDisk) buildRow(nodeName string) row {
	severity, sizes := SeverityCritical, []string{"-", "-", "-"}
	if d.isInUse() {
		severity, sizes = SeverityWarning, []string{formatBytes(d.UsedBytes), formatBytes(d.FreeBytes), formatBytes(d.TotalBytes)}
	}
	if d.State == replica.DiskOK {
		severity = SeverityOK
	}
	return row{Class: string(severity), Cells: slices.Concat(
		[]string{nodeName, string(d.State), d.Path}, sizes, []string{humanize.Comma(int64(d.LostRecordCount))},
	)}
}
