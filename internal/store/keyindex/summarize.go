package keyindex

import (
	"cmp"
	"context"
	"fmt"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/scheduler"
)

// maxSummaries bounds how far Summarize divides the requested ranges.
const maxSummaries = 1 << 16

// boundary is a version with the digest of all records below it.
type boundary struct {
	version record.Version
	below   record.Digest
}

// Summarize returns the digests that request asks for.
func (v Snapshot) Summarize(ctx context.Context, request *replica.SummarizeRequest) (summaries []replica.Summary, _ error) {
	var end boundary
	task := v.index.options.Scheduler.NewTask() // Each boundary can take a scan of half a run.
	defer task.End()
	for index, versions := range request.Ranges {
		task.Yield()
		if versions.Start.Less(end.version) || versions.End.Less(versions.Start) {
			return nil, fmt.Errorf("summarize: range %d, [%s, %s), is not ascending", index, versions.Start, versions.End)
		}
		start, err := v.advanceToVersion(end, versions.Start)
		if err != nil {
			return nil, err
		}
		if end, err = v.advanceToVersion(start, versions.End); err != nil {
			return nil, err
		}
		split := min(request.Split, max(2, maxSummaries/len(request.Ranges)))
		if summaries, err = v.appendSummaries(task, summaries, start, end, split); cmp.Or(err, ctx.Err()) != nil {
			return nil, cmp.Or(err, ctx.Err())
		}
	}
	for index := range summaries {
		summary := &summaries[index]
		keys, _, err := v.ListTentative(summary.Range, 1)
		if err != nil {
			return nil, err
		}
		summary.HasTentative = len(keys) > 0
	}
	return summaries, nil
}

// skipTo returns the later of from and the start of r.
func (from boundary) skipTo(r Run) boundary {
	if from.version.Less(r.Start) {
		return boundary{version: r.Start, below: r.below}
	}
	return from
}

// advanceToVersion returns the boundary at version. It scans the part of one run that is shorter in time: during a
// mass delete, members differ at the end of a run that has absorbed millions of deletion markers.
func (v Snapshot) advanceToVersion(from boundary, version record.Version) (boundary, error) {
	if version == record.MaxVersion {
		return boundary{version: version, below: v.runs.getSum()}, nil
	}
	run := v.runs.findVersion(version)
	from = from.skipTo(run)
	if run.End.Time-version.Time < version.Time-from.version.Time {
		rest, err := v.SumVersions(record.VersionRange{Start: version, End: run.End})
		return boundary{version: version, below: run.below.Add(run.Digest).Subtract(rest)}, err
	}
	sum, err := v.SumVersions(record.VersionRange{Start: from.version, End: version})
	return boundary{version: version, below: from.below.Add(sum)}, err
}

// advanceToRank returns a boundary with about rank records below it, and with
// more than from. If several records share a version, it may be that of the end.
func (v Snapshot) advanceToRank(from boundary, rank uint64) (boundary, error) {
	found := from.skipTo(v.runs.findRank(rank))
	sum, reached := found.below, false
	remaining := record.VersionRange{Start: found.version, End: record.MaxVersion}
	err := v.scanVersions(versionSpace, remaining, func(version record.Version, key []byte) error {
		if version != found.version {
			found = boundary{version: version, below: sum}
		}
		if reached = sum.Count >= rank && found.below.Count > from.below.Count; reached {
			return ErrStopScan
		}
		sum = sum.Add(hashRecord(key, version))
		return nil
	})
	if !reached {
		found = boundary{version: record.MaxVersion, below: sum}
	}
	return found, err
}

// appendSummaries divides [start, end) into at most split parts.
func (v Snapshot) appendSummaries(
	task *scheduler.Task, summaries []replica.Summary, start, end boundary, split int,
) ([]replica.Summary, error) {
	firstRank, count := start.below.Count, end.below.Count-start.below.Count
	partCount := min(uint64(max(split, 1)), count)
	appendPart := func(next boundary) {
		summaries = append(summaries, replica.Summary{
			Range: record.VersionRange{Start: start.version, End: next.version}, Digest: next.below.Subtract(start.below),
		})
		start = next
	}
	for part := uint64(1); part < partCount; part++ {
		task.Yield()
		rank := firstRank + count*part/partCount
		// Large parts, such as the chunks of a bulk copy, end where a run starts, which needs no scan.
		next := start.skipTo(v.runs.findRank(rank))
		if count/partCount < 2*uint64(v.index.options.RunLength) || next.below.Count == start.below.Count {
			var err error
			if next, err = v.advanceToRank(start, rank); err != nil {
				return nil, err
			}
		}
		if next.below.Count >= end.below.Count {
			break
		}
		appendPart(next)
	}
	appendPart(end)
	return summaries, nil
}
