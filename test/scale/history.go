package main

import (
	"crypto/md5"
	"fmt"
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
	baseTileCount, expiringCount, deletedCount = 62, 40, 1
	baseCycleLength                            = baseTileCount + expiringCount + deletedCount

	recentTileCount, overwriteCount = 78, 1
	recentCycleLength               = recentTileCount + overwriteCount + deletedCount

	tileCount       = baseTileCount + recentTileCount
	objectsPerCycle = tileCount + expiringCount
)

const (
	// tileBucket gets the load. expiryBucket has the objects that expire, and after them
	// one page of keptObjects. controlBucket has only that page. rigBucket gets the day's new objects.
	tileBucket, expiryBucket, controlBucket, rigBucket = "tiles", "expiry", "control", "rigs"
	tilePrefix, expiringPrefix, keptPrefix             = "live/", "expiring/", "kept/"
	// bodySize selects bodies that are stored in the index.
	bodySize   = "8"
	pageLength = 1000

	// rigCount is the number of writers, each of which appends to its own key range.
	rigCount = 8
	// labInterval separates the versions of 4,000 writes per second, in microseconds. denseInterval is
	// shorter than a write takes to seed, so that no version is ahead of the clock afterwards.
	labInterval, denseInterval = 250, 4
	// scramblePrime is the multiplier of a hash function.
	scramblePrime = 0x9e3779b97f4a7c55
)

// The data sets, as plenum bench defines them for these prefixes.
var (
	tileObjects     = newDataset(tilePrefix)
	deletedObjects  = newDataset("deleted/")
	expiringObjects = newDataset(expiringPrefix)
	keptObjects     = newDataset(keptPrefix)
)

func newDataset(prefix string) *dataset.Dataset {
	sizes, err := dataset.ParseSizes(bodySize)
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
	// isScattered spreads the overwrites over all base tiles, and shuffles them and the deletes.
	isScattered bool
	// hasLabSpacing separates the recent writes by labInterval, like the base writes, and not by denseInterval.
	hasLabSpacing bool
	// recentStart is the version time of the first recent write. The base writes end a day earlier.
	recentStart time.Time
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

// getOutageDuration returns how far the clocks must be set back before seeding, for the recent writes to end in the past.
func (h history) getOutageDuration() time.Duration {
	if !h.hasLabSpacing {
		return 0
	}
	return time.Duration(h.getLength()-h.getBaseLength())*labInterval*time.Microsecond + proposalBoundLeadTime
}

// getVersion returns the version of the write at position, with the jitter and the
// mix of writers that limit compression in a real cluster.
func (h history) getVersion(position uint64) record.Version {
	random := position * scramblePrime
	random = (random ^ random>>29) * scramblePrime >> 32
	member := random % uint64(h.memberCount)
	start, interval := h.recentStart, int64(denseInterval)
	if position < h.getBaseLength() {
		start, interval = start.Add(-24*time.Hour), labInterval
	} else if h.hasLabSpacing {
		interval = labInterval
	}
	offset := (int64(position)-int64(h.getBaseLength()))*interval + int64(random>>8)%interval
	return record.Version{Time: uint64(start.UnixMicro() + offset), Writer: record.NewWriter((member+1)*scramblePrime, int(member))}
}

// getRigIndex returns the data set index of the object that was created as number ordinal,
// in a data set with countPerCycle objects for each cycle.
func (h history) getRigIndex(ordinal, countPerCycle uint64) uint64 {
	return ordinal%rigCount*(h.cycleCount*countPerCycle/rigCount) + ordinal/rigCount
}

// getItem returns the write at position.
func (h history) getItem(position uint64) replica.Item {
	version := h.getVersion(position)
	newTileItem := func(ordinal, generation uint64) replica.Item {
		return newObjectItem(tileBucket, tileObjects, h.getRigIndex(ordinal, tileCount), generation, version)
	}
	if position < h.getBaseLength() {
		switch cycle, step := position/baseCycleLength, position%baseCycleLength; {
		case step < baseTileCount:
			return newTileItem(cycle*baseTileCount+step, 0)
		case step < baseTileCount+expiringCount:
			index := h.getRigIndex(cycle*expiringCount+step-baseTileCount, expiringCount)
			return newObjectItem(expiryBucket, expiringObjects, index, 0, version)
		default:
			return newObjectItem(tileBucket, deletedObjects, cycle*deletedCount+step-baseTileCount-expiringCount, 0, version)
		}
	}
	position -= h.getBaseLength()
	switch cycle, step := position/recentCycleLength, position%recentCycleLength; {
	case step < recentTileCount:
		return newTileItem(h.cycleCount*baseTileCount+cycle*recentTileCount+step, 0)
	case step < recentTileCount+overwriteCount:
		return newTileItem(h.shuffleCycle(cycle)*h.getOverwriteStride(), 1)
	default:
		return newTombstoneItem(tileBucket, deletedObjects, h.shuffleCycle(cycle), version)
	}
}

// shuffleCycle is a permutation of the cycles, each of which has one overwrite and one delete.
func (h history) shuffleCycle(cycle uint64) uint64 {
	const prime = 2_654_435_761 // It exceeds any cycleCount.
	if h.isScattered {
		return cycle * prime % h.cycleCount
	}
	return cycle
}

// getOverwriteStride returns the distance between the ordinals of overwritten tiles.
func (h history) getOverwriteStride() uint64 {
	if h.isScattered {
		return baseTileCount - 1 // An odd stride reaches every rig.
	}
	return 1
}

// getKeptItems returns the page of objects that both expiryBucket and controlBucket have.
func (h history) getKeptItems() (items []replica.Item) {
	for index := range uint64(pageLength) {
		for _, bucket := range []string{expiryBucket, controlBucket} {
			items = append(items, newObjectItem(bucket, keptObjects, index, 0, h.getVersion(index%h.getBaseLength())))
		}
	}
	return items
}

// isOverwritten reports whether the history overwrites the tile at index.
func (h history) isOverwritten(index uint64) bool {
	rigLength := h.cycleCount * tileCount / rigCount
	ordinal := index%rigLength*rigCount + index/rigLength
	return ordinal%h.getOverwriteStride() == 0 && ordinal/h.getOverwriteStride() < h.cycleCount
}

// newObjectItem and newTombstoneItem return committed records. A node would otherwise store a
// past version as tentative, and then write it again under a new one.
func newObjectItem(bucket string, objects *dataset.Dataset, index, generation uint64, version record.Version) replica.Item {
	body := objects.GetBody(index, generation).GetBytes()
	object := &catalog.Object{Key: objects.GetKey(index), Size: int64(len(body)), Modified: time.UnixMicro(int64(version.Time)), MD5: md5.Sum(body)}
	if generation != 0 {
		object.Headers = []catalog.Pair{{Name: dataset.GenerationHeader, Value: strconv.FormatUint(generation, 10)}}
	}
	item := catalog.NewObjectItem(bucket, object, body)
	item.Version, item.Committed = version, true
	return item
}

func newTombstoneItem(bucket string, objects *dataset.Dataset, index uint64, version record.Version) (item replica.Item) {
	key := catalog.NewObjectItem(bucket, &catalog.Object{Key: objects.GetKey(index)}, nil).Key
	item.Record = record.Record{Key: key, Version: version, Tombstone: true}
	item.Committed = true
	return item
}
