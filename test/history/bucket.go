package history

import (
	"maps"
	"math"
	"slices"
	"strconv"
	"time"
)

// existingBucket is the value of a bucket's existence register while the bucket exists.
var existingBucket = value{eTag: "bucket"}

// bucket has the registers of one bucket name, across its deletions and creations.
type bucket struct {
	name              string
	existence, policy *register
	objects           map[string]*register
	// keys name the objects that were written, sorted.
	keys []string
	// deletions are the acknowledged ones.
	deletions []deletion
}

type deletion struct {
	*access
	// recreationStart is the earliest time at which the bucket can exist again.
	recreationStart time.Duration
}

func (c *checker) getBucket(name string) *bucket {
	if c.buckets[name] == nil {
		b := &bucket{name: name, objects: map[string]*register{}}
		b.existence, b.policy = newRegister(b, "bucket "+name, RuleBucket), newRegister(b, "the policy of "+name, RuleBucket)
		c.buckets[name] = b
	}
	return c.buckets[name]
}

func (b *bucket) getObject(key string) *register {
	if b.objects[key] == nil {
		b.objects[key] = newRegister(b, b.name+"/"+key, "")
	}
	return b.objects[key]
}

func (b *bucket) getRegisters() []*register {
	registers := []*register{b.existence, b.policy}
	for _, key := range slices.Sorted(maps.Keys(b.objects)) {
		registers = append(registers, b.objects[key])
	}
	return registers
}

func getPolicyValue(operation *Operation) value {
	return value{eTag: strconv.FormatUint(operation.Value.WriteID, 10)}
}

// addBucketAccesses adds what an operation did to its bucket and saw of it. All
// object registers that are ever written must exist already.
func (c *checker) addBucketAccesses(operation *Operation) {
	b := c.getBucket(operation.Bucket)
	read, write := access{operation: operation}, access{operation: operation, effect: effectStore}
	switch operation.Kind {
	case KindCreateBucket:
		b.existence.addWrite(access{operation: operation, effect: effectStore, value: existingBucket})
		return
	case KindDeleteBucket:
		b.existence.addWrite(write)
		b.policy.addWrite(write)
		write.expected.test = testHasNoAcknowledgedContent
		for _, r := range b.objects {
			r.addWrite(write)
		}
	case KindPutPolicy:
		write.value = getPolicyValue(operation)
		b.policy.addWrite(write)
	case KindDeletePolicy:
		b.policy.addWrite(write)
	case KindGetPolicy:
		if operation.IsSuccess() {
			b.policy.addRead(
				access{operation: operation, expected: expectation{test: testEquals, eTag: getPolicyValue(operation).eTag}},
			)
		} else if operation.Code == CodeNoSuchPolicy {
			b.policy.addRead(access{operation: operation, expected: expectAbsent})
		}
	}
	switch {
	case b.name == c.Bucket || operation.isStale():
	case operation.Code == CodeNoSuchBucket:
		read.expected = expectAbsent
		b.existence.addRead(read)
		// No write that has ended by now may take effect in a later bucket of this name.
		for _, r := range b.getRegisters()[1:] {
			r.addAccess(&access{operation: operation, expected: expectAbsent, effect: effectStore}, false)
		}
	case operation.IsSuccess(), operation.isAnswer() && operation.Code != "" && operation.Code != CodeNoSuchUpload:
		read.expected = expectation{test: testEquals, eTag: existingBucket.eTag}
		b.existence.addRead(read)
	}
}

func (b *bucket) buildIndexes() {
	b.keys = slices.Sorted(maps.Keys(b.objects))
	for _, r := range b.getRegisters() {
		r.buildIndexes()
	}
	for _, write := range b.existence.writesByETag[""] {
		if write.isOptional {
			continue
		}
		d := deletion{write, math.MaxInt64}
		for _, creation := range b.existence.writesByETag[existingBucket.eTag] {
			if !creation.operation.isRefused() && creation.getEnd() >= write.start {
				d.recreationStart = min(d.recreationStart, creation.start)
			}
		}
		b.deletions = append(b.deletions, d)
	}
}

// findEndOfGeneration returns the first deletion that certainly ended the bucket
// which write went to, or nil. The two may overlap.
func (b *bucket) findEndOfGeneration(write *access) (first *access) {
	for _, d := range b.deletions {
		if write.getEnd() < d.recreationStart && (first == nil || d.getEnd() < first.getEnd()) {
			first = d.access
		}
	}
	return first
}
