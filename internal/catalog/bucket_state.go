package catalog

import (
	"encoding/binary"
	"strconv"
	"strings"
	"time"

	"plenum/internal/record"
)

// bucketPhase is part of the disk format.
type bucketPhase uint8

const (
	// phaseDeleted is also that of a bucket that never existed.
	phaseDeleted bucketPhase = iota
	phaseActive
	// phaseDeleting is a live bucket that a DeleteBucket may have found empty. A write
	// in it must first make it active again.
	phaseDeleting
)

// bucketState is the content of a bucket's record. Only conditional writes change
// it. A deleted bucket keeps its record, so that no generation is used twice.
type bucketState struct {
	phase bucketPhase
	// generation counts the creations of the bucket.
	generation uint64
	// hasGenerationInKeys is false in the first generation, and in any that disk
	// format 1 created.
	hasGenerationInKeys bool
	// created is in seconds since the Unix epoch.
	created    uint64
	versioning versioningState
	locking    LockConfiguration
	// writeVersion identifies the write that produced this state.
	writeVersion record.Version
}

// A bucket's metadata is bucketFormat, the phase, hasGenerationInKeys, and the
// generation and the creation time as 8 bytes each. A versioned bucket adds its versioningState, and any LockConfiguration.
// Every request decodes it.
const (
	bucketFormat       = 2
	bucketMetadataSize = 19
)

// With metadataFormat, a bucket's metadata has only the creation time. The time of its
// write version is (generation, mark count), and the outcome says how the mark ended.
const (
	versionMarkBits  = 24
	outcomeCancelled = 2
)

// decodeBucket accepts an absent record.
func decodeBucket(source *record.Record) (bucketState, error) {
	state, metadata := bucketState{writeVersion: source.GetWriteVersion()}, source.Metadata
	switch {
	case !source.IsLive():
	case len(metadata) >= bucketMetadataSize && metadata[0] == bucketFormat:
		state.phase, state.hasGenerationInKeys = bucketPhase(metadata[1]), metadata[2] != 0
		state.generation, state.created = binary.BigEndian.Uint64(metadata[3:]), binary.BigEndian.Uint64(metadata[11:])
		if len(metadata) > bucketMetadataSize {
			state.versioning, state.locking = versioningState(metadata[bucketMetadataSize]), decodeLockConfiguration(metadata[bucketMetadataSize+1:])
		}
	default:
		if err := checkMetadataFormat(source); err != nil {
			return state, err
		}
		state.created, _ = binary.Uvarint(metadata[1:])
		state.generation, state.phase = state.writeVersion.Time>>versionMarkBits, decodePhase(state.writeVersion)
	}
	return state, nil
}

func decodePhase(version record.Version) bucketPhase {
	switch {
	case version == version.WithOutcome(outcomeDeleted):
		return phaseDeleted
	case version == version.WithOutcome(outcomeCancelled) || version.Time%(1<<versionMarkBits) == 0:
		return phaseActive
	default:
		return phaseDeleting
	}
}

func (s bucketState) encode() []byte {
	metadata := []byte{bucketFormat, byte(s.phase), 0}
	if s.hasGenerationInKeys {
		metadata[2] = 1
	}
	metadata = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(metadata, s.generation), s.created)
	if s.isVersioned() {
		metadata = s.locking.appendEncoding(append(metadata, byte(s.versioning)))
	}
	return metadata
}

func (s bucketState) isLive() bool { return s.phase != phaseDeleted }

func (s bucketState) withPhase(phase bucketPhase) bucketState {
	s.phase = phase
	return s
}

func (s bucketState) describe(bucket string) Bucket {
	return Bucket{Name: bucket, Created: time.Unix(int64(s.created), 0).UTC(), IsVersioned: s.isVersioned(), Locking: s.locking}
}

// getScope returns what stands for this generation of bucket in the keys of its objects,
// tags and settings. A write that outlives its generation so lands where nothing reads.
func (s bucketState) getScope(bucket string) string {
	if !s.hasGenerationInKeys {
		return bucket
	}
	return bucket + generationSeparator + strconv.FormatUint(s.generation, 10)
}

// isObsolete reports whether scope belongs to a deleted generation, and so stays
// obsolete. It is false for a generation that is later than s.
func (s bucketState) isObsolete(scope string) bool {
	_, suffix, hasGeneration := strings.Cut(scope, generationSeparator)
	if !hasGeneration {
		return s.hasGenerationInKeys || s.generation > 0 && !s.isLive()
	}
	generation, err := strconv.ParseUint(suffix, 10, 64)
	return err == nil && (generation < s.generation || generation == s.generation && !s.isLive())
}
