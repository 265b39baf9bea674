package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"plenum/internal/record"
	"plenum/internal/store/schema"
)

// maxProblems bounds the descriptions in a VerifyReport.
const maxProblems = 1000

// VerifyReport is the result of Verify.
type VerifyReport struct {
	// RecordCount includes tombstones, and Digest covers the same records.
	RecordCount, ObjectCount, TombstoneCount uint64
	Digest                                   record.Digest
	// HistoryCount counts the live history records.
	HistoryCount uint64
	// VerifiedBytes is the content that passed its checksums.
	VerifiedBytes int64
	// IsLogIncomplete means that the log cannot replace the index until the node has rewritten it.
	IsLogIncomplete bool
	// Findings are the problems that a start would not notice, unless the caller saves them.
	Findings Findings
	DirectoryReport
}

// DirectoryReport says whether the index and the log are the whole of one store.
type DirectoryReport struct {
	// Stale means that the directory may hold deleted objects or lack records.
	Stale bool
	// Incomplete means that the node lost data and had not finished recovering.
	Incomplete bool
	// TornBytes follow the last readable commit, as they may after a crash.
	TornBytes int64
	// ProblemCount is zero for an intact directory. Problems describes the first
	// thousand.
	ProblemCount int
	Problems     []string
}

func (r *DirectoryReport) addProblem(format string, arguments ...any) {
	if r.ProblemCount++; r.ProblemCount <= maxProblems {
		r.Problems = append(r.Problems, fmt.Sprintf(format, arguments...))
	}
}

// Verify checks the log, the index, the digests and all content of a stopped node. The
// error is for a directory that cannot be checked; damage is in the report.
// Verify modifies no data, and needs only the FS and Directory of options.
func Verify(ctx context.Context, options Options) (report VerifyReport, err error) {
	addIndexProblem := func(format string, arguments ...any) {
		report.Findings.IsIndexDamaged = true
		report.addProblem(format, arguments...)
	}
	err = ReadDirectory(options, func(r *Reader) (err error) {
		if report.DirectoryReport, err = r.CheckDirectory(); err != nil {
			return err
		}
		// Format 1 does not keep all decisions. A problem so far may be the same loss of frames.
		if s := r.store; s.identity.Format > 1 && report.ProblemCount == 0 {
			isComplete, err := s.log.VerifyListing(s.index.GetOverview().Position, report.addProblem)
			if err != nil {
				return err
			}
			report.IsLogIncomplete, report.Findings.IsLogDamaged = !isComplete, report.ProblemCount > 0
		}
		return r.store.index.Verify(ctx, func(e *schema.Entry) { r.verifyEntry(e, &report) }, addIndexProblem)
	})
	if errors.Is(err, ErrReopen) {
		addIndexProblem("%v", err)
		return report, nil
	}
	return report, err
}

// CheckDirectory compares the index with the log. It reads no content.
func (r *Reader) CheckDirectory() (report DirectoryReport, err error) {
	s := r.store
	end, member := s.index.GetOverview().Position, s.votingState.Load()
	report.Stale, report.Incomplete = member.stale || end.HasGaps, member.HasLostData(s.options.Member)
	if end.HasGaps {
		report.addProblem("commits are missing from the log")
	}
	for _, disk := range s.bodies.GetStatus().Disks {
		if disk.LostRecordCount > 0 {
			report.addProblem("%d records have no body in %s: %s", disk.LostRecordCount, disk.Path,
				cmp.Or(disk.Problem, "files are missing"))
		}
	}
	if end.Commit == 0 {
		report.addProblem("the directory has no commit: its log is missing, or its node has never reached a peer")
	}
	problems := make([]string, 3)
	if problems[2], err = s.log.FindCorruptEnd(end); err != nil {
		return report, err
	}
	if problems[0], err = s.log.FindEndProblem(end); err == nil && r.indexed != end {
		problems[1], err = s.log.FindPositionProblem(r.indexed)
	}
	if err != nil {
		return report, err
	}
	for _, problem := range problems {
		if problem != "" {
			report.addProblem("%s", problem)
		}
	}
	if report.ProblemCount > 0 {
		return report, nil
	}
	problem, err := s.log.FindRestorableCommit(end)
	if problem != "" {
		report.addProblem("%s", problem)
	} else if err == nil {
		report.TornBytes, err = s.log.CountBytesAfter(end)
	}
	return report, err
}

// verifyEntry counts e and reads its content.
func (r *Reader) verifyEntry(e *schema.Entry, report *VerifyReport) {
	if !e.Version.IsZero() {
		report.Digest = report.Digest.Add(record.HashRecord(e.Key, e.Version))
		report.RecordCount++
	}
	switch {
	case e.Tombstone:
		report.TombstoneCount++
	case e.IsLive() && e.Key[0] == record.ObjectKeySpace:
		report.ObjectCount++
	case e.IsLive() && e.Key[0] == record.HistoryKeySpace:
		report.HistoryCount++
	}
	size, err := io.Copy(io.Discard, r.store.newContentReader(e, &r.buffer))
	report.VerifiedBytes += size
	if err != nil && !e.Damaged {
		report.Findings.addKey(e.Key)
	}
	if err != nil {
		report.addProblem("%v", err)
	} else if !e.IsCountable() {
		report.addProblem("key %q awaits the repair of version %s", e.Key, e.GetHighestVersion())
	}
}
