package keyindex

import (
	"slices"
	"unsafe"

	"github.com/zeebo/xxh3"

	"plenum/internal/record"
)

// maxNodeRuns runs share a node. With a node for each, a billion records would add a million objects to every garbage collection.
const maxNodeRuns = 32

// runTree is an immutable treap of runs. A run is the digest of the records from
// its start version to that of the next run; the first starts at the zero
// Version. An update copies one path, so any root is a snapshot.
type runTree struct {
	// runs are consecutive, and at least one. The first one starts at start, and digest is their sum.
	runs        []storedRun
	start       record.Version
	digest      record.Digest
	sum         record.Digest // Of the subtree.
	priority    uint64
	left, right *runTree
}

type storedRun struct {
	start  record.Version
	digest record.Digest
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

// newRunNode returns a tree of one node, which keeps runs.
func newRunNode(runs []storedRun) *runTree {
	var buffer [1 + versionSize]byte
	t := &runTree{runs: runs, start: runs[0].start, priority: xxh3.Hash(appendVersionKey(buffer[:0], 0, runs[0].start, ""))}
	for index := range runs {
		t.digest = t.digest.Add(runs[index].digest)
	}
	t.sum = t.digest
	return t
}

func (t *runTree) withChildren(left, right *runTree) *runTree {
	copied := *t
	copied.left, copied.right, copied.sum = left, right, left.getSum().Add(t.digest).Add(right.getSum())
	return &copied
}

// findNode returns the node that has the run of version, or nil if all runs start after it, and the start of the next node.
func (t *runTree) findNode(version record.Version) (node *runTree, end record.Version) {
	for end = record.MaxVersion; t != nil; {
		if version.Less(t.start) {
			end, t = t.start, t.left
		} else {
			node, t = t, t.right
		}
	}
	return node, end
}

// search is slices.BinarySearch in the runs of one node.
func (t *runTree) search(start record.Version) (index int, found bool) {
	return slices.BinarySearchFunc(t.runs, start, func(run storedRun, start record.Version) int { return run.start.Compare(start) })
}

// put returns the tree with the run at start added or replaced.
func (t *runTree) put(start record.Version, digest record.Digest) *runTree {
	run := []storedRun{{start, digest}}
	node, _ := t.findNode(start)
	if node == nil {
		return joinRuns(newRunNode(run), t)
	}
	index, found := node.search(start)
	following := node.runs[index:]
	if found {
		following = following[1:]
	}
	return t.replaceNode(node.start, slices.Concat(node.runs[:index], run, following))
}

// remove returns the tree without the run at start, which must exist.
func (t *runTree) remove(start record.Version) *runTree {
	node, _ := t.findNode(start)
	index, _ := node.search(start)
	return t.replaceNode(node.start, slices.Concat(node.runs[:index], node.runs[index+1:]))
}

// replaceNode returns the tree with runs in place of those of the node at start.
func (t *runTree) replaceNode(start record.Version, runs []storedRun) *runTree {
	switch order := start.Compare(t.start); {
	case order < 0:
		return t.withLeft(t.left.replaceNode(start, runs))
	case order > 0:
		return t.withRight(t.right.replaceNode(start, runs))
	case len(runs) == 0:
		return joinRuns(t.left, t.right)
	}
	right := t.right
	if half := len(runs) / 2; len(runs) > maxNodeRuns {
		runs, right = slices.Clone(runs[:half]), joinRuns(newRunNode(slices.Clone(runs[half:])), right)
	}
	node := newRunNode(runs)
	node.priority, node.left = t.priority, t.left
	return node.withRight(right)
}

// withLeft replaces the left child with one whose root may have a higher priority than t.
func (t *runTree) withLeft(left *runTree) *runTree {
	if left != nil && left.priority > t.priority {
		return left.withChildren(left.left, t.withChildren(left.right, t.right))
	}
	return t.withChildren(left, t.right)
}

// withRight is withLeft for the right child.
func (t *runTree) withRight(right *runTree) *runTree {
	if right != nil && right.priority > t.priority {
		return right.withChildren(t.withChildren(t.left, right.left), right.right)
	}
	return t.withChildren(t.left, right)
}

// runBuilder builds a runTree from runs in ascending order.
type runBuilder struct {
	tree *runTree
	runs []storedRun
}

func (b *runBuilder) add(start record.Version, digest record.Digest) {
	if b.runs = append(b.runs, storedRun{start, digest}); len(b.runs) == maxNodeRuns {
		b.finishTree()
	}
}

func (b *runBuilder) finishTree() *runTree {
	if len(b.runs) > 0 {
		b.tree, b.runs = joinRuns(b.tree, newRunNode(slices.Clone(b.runs))), b.runs[:0]
	}
	return b.tree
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
	var node *runTree
	for passed := (record.Digest{}); t != nil; {
		if below := passed.Add(t.left.getSum()); accept(t.start, below.Count) {
			node, found.below = t, below
			passed, t = below.Add(t.digest), t.right
		} else {
			found.End, t = t.start, t.left
		}
	}
	if node == nil {
		return found
	}
	for _, run := range node.runs {
		below := found.below.Add(found.Digest)
		if !accept(run.start, below.Count) {
			found.End = run.start
			break
		}
		found.Start, found.Digest, found.below = run.start, run.digest, below
	}
	return found
}

// findVersion returns the run that contains version.
func (t *runTree) findVersion(version record.Version) Run {
	return t.findLast(func(start record.Version, _ uint64) bool { return !version.Less(start) })
}

// findRange is findVersion without the digest of the earlier runs, which doubles the nodes that a search reads.
func (t *runTree) findRange(version record.Version) (versions record.VersionRange, digest record.Digest) {
	node, end := t.findNode(version)
	if node == nil {
		return record.VersionRange{End: end}, digest
	}
	index, found := node.search(version)
	if !found {
		index--
	}
	if index+1 < len(node.runs) {
		end = node.runs[index+1].start
	}
	return record.VersionRange{Start: node.runs[index].start, End: end}, node.runs[index].digest
}

// findBefore returns the run that precedes the one at start.
func (t *runTree) findBefore(next record.Version) Run {
	return t.findLast(func(start record.Version, _ uint64) bool { return start.Less(next) })
}

// findRank returns the run that contains the record with rank records below it.
func (t *runTree) findRank(rank uint64) Run {
	return t.findLast(func(_ record.Version, countBelow uint64) bool { return countBelow <= rank })
}
