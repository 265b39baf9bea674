package history

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// referenceState is the write IDs of a key's content and metadata, both 0 if it is absent.
type referenceState struct{ contentID, metadataID uint64 }

// applyToReference returns the state after operation, and whether its outcome is
// possible in s. A failed write is taken to succeed.
func applyToReference(s referenceState, operation *Operation) (referenceState, bool) {
	exists, eTag, id := s.contentID != 0, getValue(s.contentID).ETag, operation.Value.WriteID
	condition := operation.Condition
	holds := (!condition.IfAbsent || !exists) && (condition.IfMatch == "" || condition.IfMatch == eTag)
	switch {
	case operation.Status == 404:
		return s, !exists
	case operation.Status == 412:
		return s, exists && !holds
	case operation.Kind == KindGet:
		return s, operation.Value.ETag == eTag && id == s.metadataID
	case operation.Kind == KindSelfCopy:
		return referenceState{s.contentID, id}, exists && (!operation.IsSuccess() || operation.ResponseETag == eTag)
	default:
		return referenceState{id, id}, holds
	}
}

// isLinearizable tries every order of the answered operations and any failed ones.
// order has those that have taken effect.
func isLinearizable(s referenceState, order, remaining []*Operation) bool {
	isFailed := func(o *Operation) bool { return o.Status == 503 }
	if !slices.ContainsFunc(remaining, func(o *Operation) bool { return !isFailed(o) }) {
		return true
	}
	for index, next := range remaining {
		after, isPossible := applyToReference(s, next)
		isEarly := slices.ContainsFunc(remaining, func(o *Operation) bool { return !isFailed(o) && o.End < next.Start })
		isLate := slices.ContainsFunc(order, func(o *Operation) bool {
			return o.isObjectWrite() && !o.isRefused() && next.End < o.Start
		})
		if isPossible && !isEarly && !isLate &&
			isLinearizable(after, append(slices.Clip(order), next), slices.Delete(slices.Clone(remaining), index, index+1)) {
			return true
		}
	}
	return false
}

// drawHistory returns operations whose outcomes follow a register that failed writes
// sometimes change, and that sometimes falls back to an earlier state.
func drawHistory(random *rand.Rand) (operations []Operation) {
	states := []referenceState{{}}
	for index := range time.Duration(9) {
		start := 1 + 4*index + time.Duration(random.IntN(4))
		end, id := start+time.Duration(1+random.IntN(8)), uint64(index+1)
		s := states[len(states)-1]
		if random.IntN(4) == 0 {
			s = states[random.IntN(len(states))]
		}
		operation := []Operation{
			newPut("key", id, start, end), newPut("key", id, start, end), newDelete("key", start, end),
			newSelfCopy("key", s.contentID, id, start, end),
			modify(newGet("key", s.contentID, start, end), setWriteID(s.metadataID)),
			modify(newGet("key", s.contentID, start, end), setWriteID(s.metadataID)),
		}[random.IntN(6)]
		if other := states[random.IntN(len(states))]; operation.Kind != KindGet && operation.Kind != KindSelfCopy {
			for _, seen := range []referenceState{s, other}[random.IntN(2):][:random.IntN(2)] {
				operation.Condition = Condition{IfAbsent: true}
				if seen.contentID != 0 {
					operation.Condition = Condition{IfMatch: getValue(seen.contentID).ETag}
				}
			}
		}
		next, holds := applyToReference(s, &operation)
		switch {
		case operation.Kind != KindGet && random.IntN(2) == 0:
			setFailed(&operation)
		case !holds && s.contentID == 0:
			setNoSuchKey(&operation)
		case !holds:
			setPreconditionFailed(&operation)
		}
		if holds && (operation.IsSuccess() || random.IntN(2) == 0) {
			states = append(states, next)
		}
		operations = append(operations, operation)
	}
	return operations
}

func TestCheckAgreesWithExhaustiveSearch(t *testing.T) {
	random, outcomeCounts := rand.New(rand.NewPCG(1, 0)), map[bool]int{}
	for range 20_000 {
		h := &History{Header{Bucket: testBucket}, drawHistory(random)}
		var operations []*Operation
		for index := range h.Operations {
			operations = append(operations, &h.Operations[index])
		}
		expected, report := isLinearizable(referenceState{}, nil, operations), Check(h)
		if expected != (len(report.Violations) == 0) {
			require.Failf(t, "the verdicts differ", "linearizable: %t\n%v\n%s", expected, operations, report)
		}
		outcomeCounts[expected]++
	}
	require.Greater(t, min(outcomeCounts[false], outcomeCounts[true]), 2000)
}
