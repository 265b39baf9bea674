package keyindex

import (
	"unsafe"

	"github.com/zeebo/xxh3"

	"plenum/internal/record"
)

// runTree is an immutable treap of runs. A run is the digest of the records from
// its start version to that of the next run; the first starts at the zero
// Version. An update copies one path, so any root is a snapshot.
type runTree struct {
	start       record.Version
	digest      record.Digest
	sum         record.Digest // Of the subtree.
	priority    uint64
	left, right *runTree
}

// Run is one element of a runTree with its position in the tree.
type Run struct {
	record.VersionRange
	Digest record.Digest
	// below is the digest of all earlier runs.
	below record.Digest
}

// hashRecord is record.HashRecord without a copy of the key.
func hashRecord(key []byte, version record.Version) record.Digest {
	return record.HashRecord(unsafe.String(unsafe.SliceData(key), len(key)), version)
}

func (t *runTree) getSum() record.Digest {
	if t == nil {
		return record.Digest{}
	}
	return t.sum
}

func (t *runTree) withChildren(left, right *runTree) *runTree {
	return &runTree{
		start: t.start, digest: t.digest, priority: t.priority,
		left: left, right: right, sum: left.getSum().Add(t.digest).Add(right.getSum()),
	}
}

// put returns the tree with the run at start added or replaced.
func (t *runTree) put(start record.Version, digest record.Digest) *runTree {
	if t == nil {
		var buffer [1 + versionSize]byte
		return &runTree{start: start, digest: digest, sum: digest, priority: xxh3.Hash(appendVersionKey(buffer[:0], 0, start, ""))}
	}
	switch start.Compare(t.start) {
	case -1:
		left := t.left.put(start, digest)
		if left.priority > t.priority {
			return left.withChildren(left.left, t.withChildren(left.right, t.right))
		}
		return t.withChildren(left, t.right)
	case 1:
		right := t.right.put(start, digest)
		if right.priority > t.priority {
			return right.withChildren(t.withChildren(t.left, right.left), right.right)
		}
		return t.withChildren(t.left, right)
	default:
		replaced := runTree{start: start, digest: digest, priority: t.priority}
		return replaced.withChildren(t.left, t.right)
	}
}

// runBuilder builds a runTree from runs in ascending order, in linear time. It holds the path to the last run.
type runBuilder []*runTree

func (b *runBuilder) add(start record.Version, digest record.Digest) {
	added := (*runTree)(nil).put(start, digest)
	added.left = b.popWhile(func(t *runTree) bool { return t.priority < added.priority })
	*b = append(*b, added)
}

// popWhile completes and returns the subtree of the nodes that it removes from the path.
func (b *runBuilder) popWhile(isComplete func(*runTree) bool) (subtree *runTree) {
	for ; len(*b) > 0 && isComplete((*b)[len(*b)-1]); *b = (*b)[:len(*b)-1] {
		t := (*b)[len(*b)-1]
		t.right, t.sum = subtree, t.left.getSum().Add(t.digest).Add(subtree.getSum())
		subtree = t
	}
	return subtree
}

func (b *runBuilder) finishTree() *runTree { return b.popWhile(func(*runTree) bool { return true }) }

// remove returns the tree without the run at start, which must exist.
func (t *runTree) remove(start record.Version) *runTree {
	switch start.Compare(t.start) {
	case -1:
		return t.withChildren(t.left.remove(start), t.right)
	case 1:
		return t.withChildren(t.left, t.right.remove(start))
	default:
		return joinRuns(t.left, t.right)
	}
}

func joinRuns(left, right *runTree) *runTree {
	switch {
	case left == nil:
		return right
	case right == nil:
		return left
	case left.priority > right.priority:
		return left.withChildren(left.left, joinRuns(left.right, right))
	default:
		return right.withChildren(joinRuns(left, right.left), right.right)
	}
}

// findLast returns the last run that accept accepts, given its start and the
// record count below it. The accepted runs must be a prefix of all runs.
func (t *runTree) findLast(accept func(start record.Version, countBelow uint64) bool) Run {
	found := Run{VersionRange: record.AllVersions}
	var passed record.Digest
	for t != nil {
		if below := passed.Add(t.left.getSum()); accept(t.start, below.Count) {
			found.Start, found.Digest, found.below = t.start, t.digest, below
			passed, t = below.Add(t.digest), t.right
		} else {
			found.End, t = t.start, t.left
		}
	}
	return found
}

// findVersion returns the run that contains version.
func (t *runTree) findVersion(version record.Version) Run {
	return t.findLast(func(start record.Version, _ uint64) bool { return !version.Less(start) })
}

// findRange is findVersion without the digest of the earlier runs, which doubles the nodes that a search reads.
func (t *runTree) findRange(version record.Version) (versions record.VersionRange, digest record.Digest) {
	for versions = record.AllVersions; t != nil; {
		if version.Less(t.start) {
			versions.End, t = t.start, t.left
		} else {
			versions.Start, digest, t = t.start, t.digest, t.right
		}
	}
	return versions, digest
}

// findBefore returns the run that precedes the one at start.
func (t *runTree) findBefore(next record.Version) Run {
	return t.findLast(func(start record.Version, _ uint64) bool { return start.Less(next) })
}

// findRank returns the run that contains the record with rank records below it.
func (t *runTree) findRank(rank uint64) Run {
	return t.findLast(func(_ record.Version, countBelow uint64) bool { return countBelow <= rank })
}
