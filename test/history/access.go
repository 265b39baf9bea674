package history

import "time"

// value is the state of a register. An empty eTag means absent.
type value struct {
	eTag    string
	writeID uint64
	// isUnacknowledged means that only failed writes have stored this content.
	isUnacknowledged bool
}

// test is a kind of predicate on a value.
type test uint8

const (
	testNothing test = iota
	testEquals       // Has the ETag, and the write ID unless that is zero.
	testExists
	testDiffers // Exists with another ETag.
	testHasNoAcknowledgedContent
)

// expectation is what a read saw, or what a write requires.
type expectation struct {
	test    test
	eTag    string
	writeID uint64
}

var expectAbsent = expectation{test: testEquals}

func (e expectation) accepts(v value) bool {
	switch e.test {
	case testEquals:
		return v.eTag == e.eTag && (e.writeID == 0 || v.writeID == e.writeID)
	case testExists:
		return v.eTag != ""
	case testDiffers:
		return v.eTag != "" && v.eTag != e.eTag
	case testHasNoAcknowledgedContent:
		return v.eTag == "" || v.isUnacknowledged
	default:
		return true
	}
}

// effect is how an access changes a register.
type effect uint8

const (
	effectNone effect = iota
	effectStore
	effectKeepContent // Stores only the write ID.
)

// access is one atomic step of an operation on one register: it tests the value,
// and may then replace it.
type access struct {
	operation *Operation
	// start is when the operation began, or an earlier attempt that may have done its work.
	start    time.Duration
	expected expectation
	effect   effect
	value    value
	// isOptional marks a failed write. It takes effect at most once, at any time
	// from its start until a write that started after its end takes effect.
	isOptional bool
}

func (a *access) getEnd() time.Duration { return a.operation.End }

// apply returns the value after a, which must accept current.
func (a *access) apply(current value) value {
	switch a.effect {
	case effectStore:
		return a.value
	case effectKeepContent:
		return value{current.eTag, a.value.writeID, current.isUnacknowledged && a.isOptional}
	default:
		return current
	}
}
