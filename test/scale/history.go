package main

import (
	"crypto/md5"
	"fmt"
	"math/bits"
	"strconv"
	"time"

	"plenum/internal/bench/dataset"
	"plenum/internal/catalog"
	"plenum/internal/record"
	"plenum/internal/replica"
)

// The write counts of one cycle. A history has the base writes of all its cycles,
// and then their recent writes, which a lagging node has missed.
const (
	baseTinyCount, baseDeletedCount, baseTileCount = 105, 4, 3
	baseCycleLength                                = baseTinyCount + baseDeletedCount + baseTileCount

	recentTinyCount, overwriteCount = 72, 4
	recentCycleLength               = recentTinyCount + overwriteCount + baseDeletedCount

	tinyCount       = baseTinyCount + recentTinyCount
	objectsPerCycle = tinyCount + baseTileCount
)

const (
	bucketName = "plenum-bench"
	// rigCount is the number of writers, each of which appends to its own key range.
	rigCount = 8
	// overwriteStride is the distance between overwritten objects, in write order.
	overwriteStride = baseTinyCount / overwriteCount
	// writeInterval is that of 4,000 writes per second, in microseconds.
	writeInterval = 250
	// historyStart is 2026-01-01 in microseconds.
	historyStart = 1_767_225_600_000_000
	// scramblePrime exceeds every count, so multiplying by it is a permutation.
	scramblePrime = 0x9e3779b97f4a7c55
)

// The data sets, as plenum bench defines them for these prefixes and sizes. Tiny
// bodies are stored in the index and tiles in segments.
var (
	tinyObjects    = newDataset("tiny/", "16")
	tileObjects    = newDataset("tiles/", "512-1536")
	deletedObjects = newDataset("deleted/", "16")
)

func newDataset(prefix, sizesText string) *dataset.Dataset {
	sizes, err := dataset.ParseSizes(sizesText)
	if err != nil {
		panic(err)
	}
	objects, err := dataset.New(prefix, 1, sizes)
	if err != nil {
		panic(err)
	}
	return objects
}

// history maps a position to a write, so that all nodes compute the same records.
type history struct {
	cycleCount  uint64
	memberCount int
}

// newHistory returns the longest history that ends with at most objectCount objects.
func newHistory(objectCount uint64, memberCount int) (history, error) {
	cycleCount := objectCount / objectsPerCycle / rigCount * rigCount
	if cycleCount == 0 {
		return history{}, fmt.Errorf("--objects %d: expected at least %d", objectCount, objectsPerCycle*rigCount)
	}
	return history{cycleCount: cycleCount, memberCount: memberCount}, nil
}

func (h history) getBaseLength() uint64 { return h.cycleCount * baseCycleLength }

func (h history) getLength() uint64 { return h.cycleCount * (baseCycleLength + recentCycleLength) }

func permuteIndex(index, count uint64) uint64 {
	high, low := bits.Mul64(index, scramblePrime)
	return bits.Rem64(high, low, count)
}

// getVersion returns the version of the write at position, with the jitter and the
// mix of writers that limit compression in a real cluster.
func (h history) getVersion(position uint64) record.Version {
	random := position * scramblePrime
	random = (random ^ random>>29) * scramblePrime >> 32
	member := random % uint64(h.memberCount)
	return record.Version{
		Time:   historyStart + position*writeInterval + random>>8%writeInterval,
		Writer: record.NewWriter((member+1)*scramblePrime, int(member)),
	}
}

// getTinyIndex returns the data set index of the tiny object that was created as number ordinal.
func (h history) getTinyIndex(ordinal uint64) uint64 {
	return ordinal%rigCount*(h.cycleCount*tinyCount/rigCount) + ordinal/rigCount
}

// getItem returns the write at position.
func (h history) getItem(position uint64) replica.Item {
	version := h.getVersion(position)
	if position < h.getBaseLength() {
		switch cycle, step := position/baseCycleLength, position%baseCycleLength; {
		case step < baseTinyCount:
			return newObjectItem(tinyObjects, h.getTinyIndex(cycle*baseTinyCount+step), 0, version)
		case step < baseTinyCount+baseDeletedCount:
			return newObjectItem(deletedObjects, cycle*baseDeletedCount+step-baseTinyCount, 0, version)
		default:
			return newObjectItem(tileObjects, cycle*baseTileCount+step-baseTinyCount-baseDeletedCount, 0, version)
		}
	}
	position -= h.getBaseLength()
	switch cycle, step := position/recentCycleLength, position%recentCycleLength; {
	case step < recentTinyCount:
		return newObjectItem(tinyObjects, h.getTinyIndex(h.cycleCount*baseTinyCount+cycle*recentTinyCount+step), 0, version)
	case step < recentTinyCount+overwriteCount:
		target := permuteIndex(cycle*overwriteCount+step-recentTinyCount, h.cycleCount*overwriteCount)
		return newObjectItem(tinyObjects, h.getTinyIndex(target*overwriteStride), 1, version)
	default:
		target := permuteIndex(cycle*baseDeletedCount+step-recentTinyCount-overwriteCount, h.cycleCount*baseDeletedCount)
		return newTombstoneItem(deletedObjects, target, version)
	}
}

// isOverwritten reports whether the history overwrites the tiny object at index.
func (h history) isOverwritten(index uint64) bool {
	rigLength := h.cycleCount * tinyCount / rigCount
	ordinal := index%rigLength*rigCount + index/rigLength
	return ordinal%overwriteStride == 0 && ordinal/overwriteStride < h.cycleCount*overwriteCount
}

// newObjectItem and newTombstoneItem return committed records. A node would otherwise store a
// past version as tentative, and then write it again under a new one.
func newObjectItem(objects *dataset.Dataset, index, generation uint64, version record.Version) replica.Item {
	body := objects.GetBody(index, generation).GetBytes()
	object := &catalog.Object{Key: objects.GetKey(index), Size: int64(len(body)), Modified: time.UnixMicro(int64(version.Time)), MD5: md5.Sum(body)}
	if generation != 0 {
		object.Headers = []catalog.Pair{{Name: dataset.GenerationHeader, Value: strconv.FormatUint(generation, 10)}}
	}
	item := catalog.NewObjectItem(bucketName, object, body)
	item.Version, item.Committed = version, true
	return item
}

func newTombstoneItem(objects *dataset.Dataset, index uint64, version record.Version) (item replica.Item) {
	key := catalog.NewObjectItem(bucketName, &catalog.Object{Key: objects.GetKey(index)}, nil).Key
	item.Record = record.Record{Key: key, Version: version, Tombstone: true}
	item.Committed = true
	return item
}
