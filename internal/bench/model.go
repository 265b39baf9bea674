package bench

import (
	"cmp"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"plenum/internal/bench/dataset"
)

// model is what the generator knows about the prefilled keys.
//
// Invariants:
//   - Every index below keyCount exists and is never deleted, in this run or any other, so a 404 is always wrong.
//   - One generator owns an index and overwrites it one request at a time with increasing generations, so a read
//     must return at least the generation that was acknowledged when the read started.
//   - An overwrite without an acknowledgement may take effect at any later time, so its generation stays permitted.
//   - Generations are microsecond timestamps, so they exceed those of earlier runs. Only overwritten keys use memory.
type model struct {
	dataset  *dataset.Dataset
	sizes    dataset.Sizes
	prefix   string
	keyCount uint64

	shards         [256]modelShard
	unacknowledged sync.Map // keyGeneration to struct{}
	// etagCache is a direct-mapped set of fingerprints of verified or deferred (body, ETag) pairs, which saves an MD5 per read.
	etagCache [1 << 20]atomic.Uint64
}

type modelShard struct {
	mutex sync.Mutex
	keys  map[uint64]keyState
}

type keyState struct {
	acknowledgedGeneration, latestGeneration uint64
	isWriting                                bool
}

type keyGeneration struct {
	index, generation uint64
}

func newModel(workload *workload) (*model, error) {
	sizes, err := dataset.ParseSizes(workload.sizes)
	if err != nil {
		return nil, fmt.Errorf("--sizes: %w", err)
	}
	model := &model{sizes: sizes, prefix: cmp.Or(workload.prefix, "tiles-"+workload.sizes+"/"), keyCount: workload.keyCount}
	if model.dataset, err = dataset.New(model.prefix, workload.seed, sizes); err != nil {
		return nil, err
	}
	for index := range model.shards {
		model.shards[index].keys = map[uint64]keyState{}
	}
	return model, nil
}

func (model *model) getETagEntry(body dataset.Body) *atomic.Uint64 {
	return &model.etagCache[body.ID%uint64(len(model.etagCache))]
}

func (model *model) lockShard(index uint64) *modelShard {
	shard := &model.shards[index%uint64(len(model.shards))]
	shard.mutex.Lock()
	return shard
}

func (model *model) getAcknowledgedGeneration(index uint64) uint64 {
	shard := model.lockShard(index)
	defer shard.mutex.Unlock()
	return shard.keys[index].acknowledgedGeneration
}

// mayBeReplaced reports whether an overwrite of index with a later generation has begun.
func (model *model) mayBeReplaced(index, generation uint64) bool {
	shard := model.lockShard(index)
	defer shard.mutex.Unlock()
	return shard.keys[index].latestGeneration > generation
}

// beginOverwrite returns the next generation of index, or false if an overwrite of it is in flight.
func (model *model) beginOverwrite(index uint64) (generation uint64, ok bool) {
	shard := model.lockShard(index)
	defer shard.mutex.Unlock()
	state := shard.keys[index]
	if state.isWriting {
		return 0, false
	}
	state.isWriting, state.latestGeneration = true, max(state.latestGeneration+1, uint64(time.Now().UnixMicro()))
	shard.keys[index] = state
	return state.latestGeneration, true
}

func (model *model) endOverwrite(index uint64, isAcknowledged bool) {
	shard := model.lockShard(index)
	defer shard.mutex.Unlock()
	state := shard.keys[index]
	state.isWriting = false
	if isAcknowledged {
		state.acknowledgedGeneration = state.latestGeneration
	} else {
		model.unacknowledged.Store(keyGeneration{index, state.latestGeneration}, struct{}{})
	}
	shard.keys[index] = state
}

// isStale reports whether a read of index must not return generation, given the acknowledged one at its start.
func (model *model) isStale(index, generation, acknowledgedGeneration uint64) bool {
	if generation >= acknowledgedGeneration {
		return false
	}
	_, isUnacknowledged := model.unacknowledged.Load(keyGeneration{index, generation})
	return !isUnacknowledged
}

// object names a key and the content that a read of it must return.
type object struct {
	keys     *dataset.Dataset
	keyIndex uint64
	// The content differs from the key for a copy.
	content           *dataset.Dataset
	contentIndex      uint64
	minimumGeneration uint64
	// partSize is 0 unless the object was uploaded in parts.
	partSize int64
}

func newObject(keys *dataset.Dataset, index uint64) object {
	return object{keys: keys, keyIndex: index, content: keys, contentIndex: index}
}

const objectStackCapacity = 1 << 14

// objectStack holds the most recent objects in some state. Whoever pops an object has exclusive use of it.
type objectStack struct {
	mutex   sync.Mutex
	objects []object
}

// pushObjects adds objects, and forgets the older half of the stack when it is full.
func (stack *objectStack) pushObjects(objects ...object) {
	stack.mutex.Lock()
	defer stack.mutex.Unlock()
	if len(stack.objects) >= objectStackCapacity {
		stack.objects = append(stack.objects[:0], stack.objects[objectStackCapacity/2:]...)
	}
	stack.objects = append(stack.objects, objects...)
}

// popObjects fills destination with the newest objects, or reports false if there are too few.
func (stack *objectStack) popObjects(destination []object) bool {
	stack.mutex.Lock()
	defer stack.mutex.Unlock()
	remaining := len(stack.objects) - len(destination)
	if remaining < 0 {
		return false
	}
	copy(destination, stack.objects[remaining:])
	stack.objects = stack.objects[:remaining]
	return true
}
