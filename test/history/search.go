package history

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/anishathalye/porcupine"
)

// searchTimeout bounds the linearizability search of one register. A search that
// reaches it counts as a violation.
const searchTimeout = 5 * time.Minute

// state is a register's value, and the failed writes that have started and may
// still take effect.
//
// A failed write takes effect only just before an access that needs it. That
// loses no linearization, because delaying it past an access that does not need
// it changes no result, and it keeps the search from trying every subset.
type state struct {
	value   value
	pending []*access
}

// apply returns the state after a. A write ends the failed writes that preceded it.
func (s state) apply(a *access) state {
	if a.effect == effectNone {
		return s
	}
	return state{a.apply(s.value), slices.DeleteFunc(slices.Clone(s.pending), func(failed *access) bool {
		return failed == a || failed.getEnd() < a.start
	})}
}

// appendSuccessors appends the state after a for each sequence of failed writes
// that makes a possible, leaving out those that have a shorter equivalent.
// visited has the values that the sequence has passed through.
func (s state) appendSuccessors(successors []any, a *access, visited []value) []any {
	if a.expected.accepts(s.value) {
		return append(successors, s.apply(a))
	}
	isFirst := len(visited) == 0
	visited = append(visited, s.value)
	for _, failed := range s.pending {
		// An unconditional write makes its predecessors unnecessary.
		if !failed.expected.accepts(s.value) || !isFirst && failed.expected.test == testNothing {
			continue
		}
		// No condition tests a write ID, so a self-copy can only be the last.
		next := failed.apply(s.value)
		if slices.Contains(visited, next) || failed.effect == effectKeepContent && !a.expected.accepts(next) {
			continue
		}
		successors = s.apply(failed).appendSuccessors(successors, a, visited)
	}
	return successors
}

var registerModel = (&porcupine.NondeterministicModel{
	Init: func() []any { return []any{state{}} },
	Step: func(current, input, _ any) []any {
		s, a := current.(state), input.(*access)
		if a.isOptional {
			return []any{state{s.value, append(slices.Clip(s.pending), a)}}
		}
		return s.appendSuccessors(nil, a, nil)
	},
	Equal: func(a, b any) bool {
		return a.(state).value == b.(state).value && slices.Equal(a.(state).pending, b.(state).pending)
	},
}).ToModel()

// searchLinearization searches the history as it was at the time until, when the
// writes in progress had not succeeded yet.
func searchLinearization(accesses []*access, until time.Duration) porcupine.CheckResult {
	var operations []porcupine.Operation
	for _, a := range accesses {
		if a.start > until || a.getEnd() > until && a.effect == effectNone {
			continue
		}
		if a.getEnd() > until {
			a = new(*a)
			a.isOptional = true
		}
		operation := porcupine.Operation{Input: a, Call: int64(a.start), Return: int64(a.getEnd())}
		if a.isOptional {
			operation.Return = operation.Call
		}
		operations = append(operations, operation)
	}
	return porcupine.CheckOperationsTimeout(registerModel, operations, searchTimeout)
}

// findUnexplainedAccess returns nil if the accesses are linearizable, and otherwise
// the first to end after which they are not.
func findUnexplainedAccess(accesses []*access) (*access, error) {
	if len(accesses) == 0 {
		return nil, nil
	}
	slices.SortStableFunc(accesses, func(a, b *access) int { return cmp.Compare(a.getEnd(), b.getEnd()) })
	switch searchLinearization(accesses, accesses[len(accesses)-1].getEnd()) {
	case porcupine.Ok:
		return nil, nil
	case porcupine.Unknown:
		return nil, fmt.Errorf("the search found no linearization of %d accesses within %v", len(accesses), searchTimeout)
	}
	return accesses[sort.Search(len(accesses)-1, func(index int) bool {
		return searchLinearization(accesses, accesses[index].getEnd()) != porcupine.Ok
	})], nil
}
