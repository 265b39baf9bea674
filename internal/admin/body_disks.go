package admin

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"plenum/internal/replica"
	"plenum/internal/store/bodies"
)

// diskColumns names the cells of a diskRow.
var diskColumns = []string{"Node", "State", "Body directory", "Bodies", "Free", "Size", "Lost records"}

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
		summary := fmt.Sprintf("does not use its body directory %s: %s", disk.Path, formatSentence(disk.Problem))
		switch {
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

type diskRow struct {
	Severity Severity
	Cells    []string
}

// formatDiskRows returns no rows unless some node has several body directories.
func (s *Status) formatDiskRows() (rows []diskRow) {
	if !slices.ContainsFunc(s.Nodes, func(node NodeStatus) bool { return len(node.BodyDisks) > 1 }) {
		return nil
	}
	for _, node := range s.Nodes {
		for _, disk := range node.BodyDisks {
			severity, sizes := SeverityCritical, []string{"-", "-", "-"}
			if disk.isInUse() {
				severity = SeverityWarning
				sizes = []string{formatBytes(disk.UsedBytes), formatBytes(disk.FreeBytes), formatBytes(disk.TotalBytes)}
			}
			if disk.State == replica.DiskOK {
				severity = SeverityOK
			}
			rows = append(rows, diskRow{severity, slices.Concat(
				[]string{node.Name, string(disk.State), disk.Path}, sizes, []string{humanize.Comma(int64(disk.LostRecordCount))},
			)})
		}
	}
	return rows
}
