package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/dustin/go-humanize/english"

	"plenum/internal/catalog"
)

// followerListTimeout is how long a poll waits for the local disk before it uses the last list.
const followerListTimeout = 100 * time.Millisecond

// BackupStatus describes one backup follower, as the reporting node's disk knows it.
type BackupStatus struct {
	Name string `json:"name"`
	// ID is that of the follower's credential.
	ID string `json:"id"`
	// CheckpointTime is zero until the first pass has ended. The lag then counts from the creation of the credential.
	CheckpointTime time.Time `json:"checkpoint_time,omitzero"`
	LagSeconds     float64   `json:"lag_seconds"`
	MaxLagSeconds  float64   `json:"max_lag_seconds"`
	// UnreadableCount counts the objects whose newest version that checkpoint lacks.
	UnreadableCount int `json:"unreadable_count"`
	// Failure says why the last pass or cleanup failed. Its text needs the admin token.
	Failure string `json:"failure,omitempty"`
}

// followerList reads the followers from a disk that may hang.
type followerList struct {
	// read is nil in tests.
	read func(context.Context) ([]catalog.Follower, error)
	// pending delivers the result of the read in progress, or is nil.
	pending chan []catalog.Follower
	latest  []catalog.Follower
}

func (l *followerList) listBackups(now time.Time) (backups []BackupStatus) {
	if l.read == nil {
		return nil
	} else if l.pending == nil {
		results, previous := make(chan []catalog.Follower, 1), l.latest
		l.pending = results
		go func() {
			followers, err := l.read(context.Background())
			if err != nil {
				followers = previous
			}
			results <- followers
		}()
	}
	select {
	case l.latest = <-l.pending:
		l.pending = nil
	case <-time.After(followerListTimeout):
	}
	for _, f := range l.latest {
		backups = append(backups, BackupStatus{
			Name: f.Name, ID: f.ID, CheckpointTime: f.CheckpointTime, UnreadableCount: f.UnreadableCount, Failure: f.Failure,
			LagSeconds: max(now.Sub(cmp.Or(f.CheckpointTime, f.Created)).Seconds(), 0), MaxLagSeconds: cmp.Or(f.MaxLag, catalog.DefaultMaxFollowerLag).Seconds(),
		})
	}
	slices.SortStableFunc(backups, func(a, b BackupStatus) int { return cmp.Compare(a.Name, b.Name) })
	return backups
}

func (b *BackupStatus) isLagging() bool { return b.LagSeconds > b.MaxLagSeconds }

func (e *evaluation) checkBackups() {
	// A node that is behind has old reports.
	if !e.getSelf().isDonor() || !e.Ready {
		return
	}
	for _, b := range e.Backups {
		action := fmt.Sprintf("Check the follower's service and its log. If it is retired, run: plenum key revoke %s", b.ID)
		switch {
		case b.isLagging() && b.CheckpointTime.IsZero():
			e.addCondition("backup_lagging", SeverityWarning, nil, fmt.Sprintf("The backup %q has no checkpoint yet.", b.Name),
				"Its first copy may still be running. "+action)
		case b.isLagging():
			e.addCondition("backup_lagging", SeverityWarning, nil, fmt.Sprintf("The backup %q lacks the last %s.", b.Name, formatSeconds(b.LagSeconds)), action)
		case b.Failure != "" && e.past.observeLasting("backup "+b.ID, time.Minute):
			e.addCondition("backup_failing", SeverityWarning, nil, fmt.Sprintf("The backup %q reports a failure.", b.Name), action)
		}
		if b.UnreadableCount > 0 {
			e.addCondition("backup_incomplete", SeverityWarning, nil,
				fmt.Sprintf("The backup %q lacks the newest version of %s.", b.Name, english.Plural(b.UnreadableCount, "object", "")),
				"The follower's log and plenum backup verify name them. Write or delete each again.")
		}
	}
}

func buildBackupTable(backups []BackupStatus) table {
	result := table{Columns: []string{"Backup", "Credential", "Checkpoint", "Lag", "Failure"}}
	for _, b := range backups {
		checkpoint := "none yet"
		if !b.CheckpointTime.IsZero() {
			checkpoint = b.CheckpointTime.UTC().Format(time.RFC3339)
		}
		result.Rows = append(result.Rows, row{
			Cells: []string{quoteUnprintable(b.Name), b.ID, checkpoint, formatSeconds(b.LagSeconds), quoteUnprintable(cmp.Or(b.Failure, "-"))},
		})
	}
	return result
}

// quoteUnprintable keeps a text from breaking the lines or columns of a table.
func quoteUnprintable(text string) string {
	if strings.ContainsFunc(text, unicode.IsControl) {
		return strconv.Quote(text)
	}
	return text
}

func (w metricWriter) addBackups(backups []BackupStatus) {
	for _, b := range backups {
		labels := []string{"backup", strings.ToValidUTF8(b.Name, "?"), "credential", b.ID}
		w.addGauge("backup_lag_seconds", "Age of the follower's last checkpoint, or of its credential if it has none.", b.LagSeconds, labels...)
		w.addGauge("backup_max_lag_seconds", "The follower's max_lag.", b.MaxLagSeconds, labels...)
	}
}
