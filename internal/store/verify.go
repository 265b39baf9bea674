package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"plenum/internal/record"
	"plenum/internal/store/bodies"
	"plenum/internal/store/schema"
)

// maxProblems bounds the descriptions in a VerifyReport.
const maxProblems = 1000

// VerifyReport is the result of Verify.
type VerifyReport struct {
	// RecordCount includes tombstones, and Digest covers the same records.
	RecordCount, ObjectCount, TombstoneCount uint64
	Digest                                   record.Digest
	// VerifiedBytes is the content that passed its checksums.
	VerifiedBytes int64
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

// Verify checks the index, the digests and all content of a stopped node. The
// error is for a directory that cannot be checked; damage is in the report.
// Verify modifies no data, and needs only the FS and Directory of options.
func Verify(ctx context.Context, options Options) (report VerifyReport, err error) {
	err = ReadDirectory(options, func(r *Reader) (err error) {
		if report.DirectoryReport, err = r.CheckDirectory(); err != nil {
			return err
		}
		return r.store.verify(ctx, &report)
	})
	if errors.Is(err, ErrReopen) {
		report.addProblem("%v", err)
		return report, nil
	}
	return report, err
}

// CheckDirectory compares the index with the log. It reads no content.
func (r *Reader) CheckDirectory() (report DirectoryReport, err error) {
	s := r.store
	end, member := s.contents.Load().position, s.votingState.Load()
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
	problems := make([]string, 2)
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
	if report.ProblemCount == 0 {
		report.TornBytes, err = s.log.CountBytesAfter(end)
	}
	return report, err
}

// derivedSums has an order-independent hash of each derived key space.
type derivedSums map[byte]record.Digest

func (d derivedSums) add(indexKey []byte) {
	d[indexKey[0]] = d[indexKey[0]].Add(hashRecord(indexKey[1:], record.Version{}))
}

func (d derivedSums) addEntry(e *schema.Entry) {
	if !e.Version.IsZero() {
		d.add(appendVersionKey(nil, versionSpace, e.Version, e.Key))
	}
	if e.Tombstone {
		d.add(appendVersionKey(nil, tombstoneSpace, e.Version, e.Key))
	}
	if e.Tentative {
		d.add(appendVersionKey(nil, tentativeSpace, e.Version, e.Key))
	}
	if e.GetSummary().IsUncountable {
		d.add(appendRecordKey(nil, damageSpace, e.Key))
	}
	if bodies.IsFileID(e.Location.File) {
		d.add(appendExtentKey(nil, e.Location.File, e.Location.Offset, e.Key))
	}
	seen := map[record.BlobID]bool{}
	for _, blob := range e.Blobs {
		if !seen[blob.ID] {
			seen[blob.ID] = true
			d.add(appendBlobKey(nil, blob.ID, e.Key))
		}
	}
}

func (s *Store) verify(ctx context.Context, report *VerifyReport) error {
	stored := s.contents.Load()
	var counted totals
	var buffer []byte
	sums, liveBytes, usages := derivedSums{}, map[uint64]int64{}, s.bodies.ListUsage()
	err := s.index.scanEntries("", func(e *schema.Entry) error {
		f := e.GetSummary()
		counted.add(e.Key, &f, 1)
		liveBytes[f.File] += f.FileBytes
		if bodies.IsFileID(f.File) {
			usage := usages[bodies.FileID(f.File)]
			addBodyUsage(&usage, &f, -1)
			usages[bodies.FileID(f.File)] = usage
		}
		sums.addEntry(e)
		if !e.Version.IsZero() {
			report.Digest = report.Digest.Add(record.HashRecord(e.Key, e.Version))
		}
		size, err := io.Copy(io.Discard, s.newContentReader(e, &buffer))
		if report.VerifiedBytes += size; err != nil {
			report.addProblem("%v", err)
		} else if !e.IsCountable() {
			report.addProblem("key %q awaits the repair of version %s", e.Key, e.GetHighestVersion())
		}
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	report.RecordCount, report.ObjectCount, report.TombstoneCount = report.Digest.Count, uint64(counted.objects), uint64(counted.tombstones)
	if counted != stored.totals {
		report.addProblem("the stored totals are %+v, but the records have %+v", stored.totals, counted)
	}
	for _, g := range s.log.Segments.List() {
		if g.LiveBytes != liveBytes[g.Number] {
			report.addProblem("segment %d has %d live bytes, but the records have %d", g.Number, g.LiveBytes, liveBytes[g.Number])
		}
	}
	for _, id := range slices.Sorted(maps.Keys(usages)) {
		if excess := usages[id]; excess.LiveBytes != 0 || excess.CountableCount != 0 {
			report.addProblem("the stored usage of %s differs from that of the records by %d bytes and %d records",
				id, excess.LiveBytes, excess.CountableCount)
		}
	}
	return s.verifyDerivedKeys(ctx, report, sums)
}

func (s *Store) verifyDerivedKeys(ctx context.Context, report *VerifyReport, expected derivedSums) error {
	actual := derivedSums{}
	for _, space := range []byte{blobSpace, damageSpace, extentSpace, tentativeSpace, tombstoneSpace, versionSpace} {
		err := s.index.scanSpace(space, func(key, _ []byte) error {
			actual.add(bytes.Join([][]byte{{space}, key}, nil))
			return ctx.Err()
		})
		if err != nil {
			return err
		}
		if actual[space] != expected[space] {
			report.addProblem("index key space %q has digest %s, but the records imply %s", space, actual[space], expected[space])
		}
	}
	runs := s.contents.Load().runs
	for version := (record.Version{}); version != record.MaxVersion; {
		current := runs.findVersion(version)
		sum, err := s.index.sumVersions(current.VersionRange)
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		if sum != current.digest {
			report.addProblem("the run at version %s has digest %s, but its records have %s", current.Start, current.digest, sum)
		}
		version = current.End
	}
	return nil
}
