package admin

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"plenum/internal/repair"
)

var nodeColumns = []string{"Node", "State", "Behind for", "Verified", "Objects", "Tombstones", "Used", "Free", "Size", "Digest", "Version"}

// view is a Status formatted for people. The command and the page both show it.
type view struct {
	*Status
	// Notices are the conditions, without repetition.
	Notices           []Condition
	Collection, Space string
	// Quarantine is empty unless some node has quarantined records.
	Quarantine string
	// DiskTable has no rows if each node has one disk, which NodeTable then describes.
	NodeTable, DiskTable     table
	BucketTable, ClientTable table
	BackupTable              table
	Jobs                     []job
}

type table struct {
	Columns []string
	Rows    []row
}

type row struct {
	// Class selects the color on the page, and URL, if set, is the link of the first cell.
	Class, URL string
	Cells      []string
}

// writeText writes an empty line and t, or nothing if t has no rows.
func (t *table) writeText(output io.Writer) {
	if len(t.Rows) == 0 {
		return
	}
	fmt.Fprintln(output, "\n"+strings.ToUpper(strings.Join(t.Columns, "\t")))
	for _, row := range t.Rows {
		fmt.Fprintln(output, strings.Join(row.Cells, "\t"))
	}
}

// job is a catch-up, copy-back or scrub in progress.
type job struct {
	Node, Name, Detail string
	Percent            int
}

func (s *Status) buildView() view {
	result := view{Status: s, NodeTable: table{Columns: nodeColumns}, Collection: s.describeCollection(), Space: s.describeSpace()}
	result.Notices, result.Quarantine = mergeConditions(slices.DeleteFunc(slices.Clone(s.Conditions), s.repeatsBlocker)), s.describeQuarantine()
	result.DiskTable, result.BucketTable = s.buildDiskTable(), buildBucketTable(s.Buckets)
	result.ClientTable, result.BackupTable = buildClientTable(s.ClientRates), buildBackupTable(s.Backups)
	for index := range s.Nodes {
		node := &s.Nodes[index]
		result.NodeTable.Rows = append(result.NodeTable.Rows, s.buildNodeRow(node))
		addJob := func(name string, progress *repair.Progress, formatAmount func(int64) string) {
			if progress != nil {
				result.Jobs = append(result.Jobs, formatJob(node.Name, name, progress, formatAmount))
			}
		}
		addJob("Catch-up (records)", node.Repair.CatchUp, formatRecords)
		addJob("Catch-up (bytes)", node.Repair.CatchUpBytes, formatBytes)
		addJob("Copy-back", node.Repair.CopyBack, formatRecords)
		addJob("Scrub", node.Repair.Scrub, formatBytes)
	}
	return result
}

// describeCollection prefers the reporting node's blocker to those of the others.
func (s *Status) describeCollection() string {
	blocker := s.getSelf().Repair.CollectionBlocker
	for _, node := range s.Nodes {
		if blocker == "" && node.Repair.CollectionBlocker != "" {
			blocker = "On " + node.Name + ": " + node.Repair.CollectionBlocker
		}
	}
	return cmp.Or(blocker, "Not blocked.")
}

// describeQuarantine is no condition, because the cluster is healthy whatever the operator does with those records.
func (s *Status) describeQuarantine() string {
	var locations []string
	for _, node := range s.Nodes {
		if directory := node.Repair.QuarantineDirectory; directory != "" {
			locations = append(locations, node.Name+":"+directory)
		}
	}
	if len(locations) == 0 {
		return ""
	}
	return "Recovery saved records that may be last copies in " + strings.Join(locations, ", ") +
		". List them there with `plenum import DIRECTORY --dry-run`, import what you need, and then delete the directory."
}

// repeatsBlocker reports whether condition is a stall whose cause is why its node cannot finish recovering.
func (s *Status) repeatsBlocker(condition Condition) bool {
	return condition.Code == "stalled" && slices.ContainsFunc(s.Nodes, func(node NodeStatus) bool {
		return node.Name == condition.Node && node.Repair.Blocker != "" && strings.HasSuffix(condition.Summary, formatSentence(node.Repair.Blocker))
	})
}

// mergeConditions joins the nodes that have the same recovery blocker or report
// the same loss, which after a power loss is all of them.
func mergeConditions(conditions []Condition) (merged []Condition) {
	for _, condition := range conditions {
		predicate := strings.TrimPrefix(condition.Summary, condition.Node)
		index := slices.IndexFunc(merged, func(other Condition) bool {
			return other.Summary == other.Node+predicate && other.Action == condition.Action
		})
		if index < 0 || condition.Code != codeRecoveryBlocked && condition.Code != codePossibleDataLoss {
			merged = append(merged, condition)
			continue
		}
		merged[index].Node += ", " + condition.Node
		merged[index].Summary = merged[index].Node + predicate
	}
	return merged
}

func (s *Status) buildNodeRow(node *NodeStatus) row {
	behind, verified := "-", "not yet"
	if node.BehindSeconds > 0 {
		behind = formatSeconds(node.BehindSeconds)
	}
	result := row{Class: string(node.State), URL: node.PageURL}
	if node.Name == s.Node {
		verified, result.URL = "this node", ""
	} else if node.VerifiedAgeSeconds != nil {
		verified = formatSeconds(*node.VerifiedAgeSeconds) + " ago"
	}
	result.Cells = []string{node.Name, string(node.State), behind, verified}
	if node.State == StateUnreachable {
		result.Cells = append(result.Cells, "-", "-", "-", "-", "-", "-", "-")
		return result
	}
	freeBytes, totalBytes := node.getBodySpace()
	result.Cells = append(result.Cells, humanize.Comma(int64(node.ObjectCount)), humanize.Comma(int64(node.TombstoneCount)),
		formatBytes(node.UsedBytes), formatBytes(freeBytes), formatBytes(totalBytes), node.Digest[max(0, len(node.Digest)-8):], node.Version)
	return result
}

func formatJob(node, name string, progress *repair.Progress, formatAmount func(int64) string) job {
	detail := formatAmount(progress.Remaining) + " left"
	if progress.SecondsLeft > 0 {
		detail += fmt.Sprintf(" at %s/s, about %s",
			formatAmount(int64(math.Ceil(progress.RatePerSecond))), formatSeconds(max(progress.SecondsLeft, 1)))
	}
	return job{node, name, detail, int(100 * progress.Done / cmp.Or(progress.Done+progress.Remaining, 1))}
}

// formatBacklog describes what a catch-up has yet to copy.
func formatBacklog(report *repair.Report) string {
	backlog := formatRecords(report.CatchUp.Remaining)
	if report.CatchUpBytes != nil {
		backlog += " and " + formatBytes(report.CatchUpBytes.Remaining)
	}
	return backlog
}

// formatSentence gives a text from another package a final period.
func formatSentence(text string) string { return strings.TrimSuffix(text, ".") + "." }

func formatRecords(count int64) string { return english.Plural(int(count), "record", "") }

func formatBytes(count int64) string { return humanize.IBytes(uint64(max(count, 0))) }

func formatSeconds(seconds float64) string {
	return formatDuration(time.Duration(seconds * float64(time.Second)))
}

func formatDuration(duration time.Duration) string {
	switch seconds := int(duration.Seconds()); {
	case seconds < 120 && seconds != 60:
		return fmt.Sprintf("%d s", seconds)
	case seconds < 2*3600:
		return fmt.Sprintf("%d min", seconds/60)
	case seconds < 48*3600:
		return fmt.Sprintf("%d h %d min", seconds/3600, seconds/60%60)
	default:
		return fmt.Sprintf("%d days", seconds/86400)
	}
}

// WriteText writes the status for a terminal.
func (s *Status) WriteText(output io.Writer) error {
	v := s.buildView()
	var text strings.Builder
	fmt.Fprintf(&text, "%s (as seen by %s)\n\nData:                  %s\nFailure tolerance:     %s\nTombstone collection:  %s\nSpace:                 %s\n",
		v.Headline, v.Node, v.Safety, v.Tolerance, v.Collection, v.Space)
	if v.NextCommand != nil {
		fmt.Fprintf(&text, "Next command:          %s\n", v.NextCommand)
	}
	if v.Upgrade != "" {
		fmt.Fprintf(&text, "Upgrade:               %s\n", v.Upgrade)
	}
	if v.Quarantine != "" {
		fmt.Fprintf(&text, "Quarantine:            %s\n", v.Quarantine)
	}
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	v.NodeTable.writeText(table)
	v.DiskTable.writeText(table)
	v.BackupTable.writeText(table)
	v.BucketTable.writeText(table)
	v.ClientTable.writeText(table)
	if len(v.Jobs) > 0 {
		fmt.Fprintln(table)
	}
	for _, job := range v.Jobs {
		fmt.Fprintf(table, "%s on %s\t%d%%\t%s\n", job.Name, job.Node, job.Percent, job.Detail)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	for _, condition := range v.Notices {
		fmt.Fprintf(&text, "\n%s: %s\n  Next: %s\n", strings.ToUpper(string(condition.Severity)), condition.Summary, condition.Action)
	}
	// Reasons may quote keys, which must not reach the terminal as control codes.
	_, err := io.WriteString(output, strings.Map(func(character rune) rune {
		if character != '\n' && unicode.IsControl(character) {
			return unicode.ReplacementChar
		}
		return character
	}, text.String()))
	return err
}
