package history

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	never = time.Duration(math.MaxInt64)
	// searchTimeout bounds the linearizability search of one key. A search that
	// reaches it counts as a violation.
	searchTimeout = 5 * time.Minute
)

// register is the history of one key.
type register struct {
	writes []*Operation
	// puts is indexed by ETag.
	puts map[string]*Operation
	// acknowledged has the acknowledged writes in the order of their ends, and
	// latestStarted[i] is the one of acknowledged[:i+1] that started last.
	acknowledged, latestStarted []*Operation
	observations                []observation
}

// observation is a read's result for one key. A nil put means absent.
type observation struct{ read, put *Operation }

func (r *register) addWrite(write *Operation) {
	r.writes = append(r.writes, write)
	if write.isPut() {
		r.puts[write.Value.ETag] = write
	}
	if write.IsSuccess() {
		r.acknowledged = append(r.acknowledged, write)
	}
}

func (r *register) indexWrites() {
	slices.SortFunc(r.acknowledged, func(a, b *Operation) int { return cmp.Compare(a.End, b.End) })
	r.latestStarted = slices.Clone(r.acknowledged)
	for index := 1; index < len(r.latestStarted); index++ {
		if r.latestStarted[index-1].Start > r.latestStarted[index].Start {
			r.latestStarted[index] = r.latestStarted[index-1]
		}
	}
}

func (r *register) addObservation(read, put *Operation) {
	r.observations = append(r.observations, observation{read, put})
}

// findPrecedingWrite returns, of the writes that were acknowledged before read
// started, the one that started last, or nil.
func (r *register) findPrecedingWrite(read *Operation) *Operation {
	count := sort.Search(len(r.acknowledged), func(index int) bool { return r.acknowledged[index].End >= read.Start })
	if count == 0 {
		return nil
	}
	return r.latestStarted[count-1]
}

// getDeadline returns the time by which a write has taken effect, if it ever does.
func getDeadline(write *Operation) time.Duration {
	if write.IsSuccess() {
		return write.End
	}
	return never
}

// mayBeCurrent reports whether a PUT, or else a DELETE, can have been the key's
// current write at some time during read.
func (r *register) mayBeCurrent(read *Operation, isPut bool) bool {
	preceding := r.findPrecedingWrite(read)
	return slices.ContainsFunc(r.writes, func(write *Operation) bool {
		return write.isPut() == isPut && write.Start <= read.End &&
			(preceding == nil || getDeadline(write) >= preceding.Start || read.Label == LabelPossiblyStale)
	})
}

func (r *register) mayBeLive(read *Operation) bool { return r.mayBeCurrent(read, true) }

// checkRegister applies the rules that name their evidence, and then the search,
// which is complete but only names the key.
func (c *checker) checkRegister(name objectName, r *register) {
	violationCount := len(c.report.Violations)
	c.checkConvergence(name, r)
	r.observations = slices.DeleteFunc(r.observations, func(o observation) bool { return o.read.Label == LabelPossiblyStale })
	for _, o := range r.observations {
		c.checkFreshness(name, r, o)
	}
	c.report.Counts["quorum observations of a key"] += len(r.observations)
	c.report.Counts["keys"]++
	if len(c.report.Violations) > violationCount {
		return
	}
	if result := porcupine.CheckOperationsTimeout(registerModel, r.getSearchOperations(), searchTimeout); result != porcupine.Ok {
		c.addViolation(RuleLinearizability, "the search over key %s in bucket %s ended with %s", name.key, name.bucket, result)
	}
}

func (c *checker) checkFreshness(name objectName, r *register, o observation) {
	preceding := r.findPrecedingWrite(o.read)
	switch {
	case preceding == nil:
	case o.put == nil:
		if preceding.isPut() && !r.mayBeCurrent(o.read, false) {
			c.addViolation(RuleLostWrite, "%s is absent after an acknowledged write:\n\t%s\n\t%s", name.key, preceding, o.read)
		}
	case getDeadline(o.put) >= preceding.Start:
	case preceding.isPut():
		c.addViolation(RuleStaleRead, "%s has an overwritten value:\n\t%s\n\t%s\n\t%s", name.key, o.put, preceding, o.read)
	default:
		c.addViolation(RuleResurrection, "%s has a deleted value:\n\t%s\n\t%s\n\t%s", name.key, o.put, preceding, o.read)
	}
}

// checkConvergence requires all final reads of a key to agree, labeled or not.
func (c *checker) checkConvergence(name objectName, r *register) {
	var first observation
	for _, o := range r.observations {
		if !o.read.Final {
			continue
		}
		c.report.Counts["final observations of a key"]++
		if first.read == nil {
			first = o
		} else if o.put != first.put {
			c.addViolation(RuleConvergence, "final reads of %s differ:\n\t%s\n\t%s", name.key, first.read, o.read)
		}
	}
}

// step is an operation of the register model. A nil value means absent.
type step struct {
	isRead, isFailedDelete bool
	value                  *Operation
}

// registerState is the current value, and the number of failed DELETEs that have
// started and may yet take effect.
type registerState struct {
	value              *Operation
	pendingDeleteCount int
}

// registerModel lets a failed DELETE take effect only just before a read that
// needs it. That loses no linearization, and keeps the search from trying every
// subset of the failed DELETEs.
var registerModel = porcupine.Model{
	Init: func() any { return registerState{} },
	Step: func(current, input, _ any) (bool, any) {
		state, s := current.(registerState), input.(step)
		switch {
		case s.isFailedDelete:
			state.pendingDeleteCount++
		case !s.isRead:
			state.value = s.value
		case s.value == nil && state.value != nil && state.pendingDeleteCount > 0:
			state = registerState{nil, state.pendingDeleteCount - 1}
		default:
			return s.value == state.value, state
		}
		return true, state
	},
}

// getSearchOperations returns the register's history with no open operation. A
// failed PUT that no quorum read saw is left out, and one that was seen took
// effect before the first such read ended.
func (r *register) getSearchOperations() []porcupine.Operation {
	var operations []porcupine.Operation
	add := func(input step, start, end time.Duration) {
		operations = append(operations, porcupine.Operation{Input: input, Call: int64(start), Return: int64(end)})
	}
	firstSeen := map[*Operation]time.Duration{}
	for _, o := range r.observations {
		add(step{isRead: true, value: o.put}, o.read.Start, o.read.End)
		firstSeen[o.put] = min(cmp.Or(firstSeen[o.put], never), o.read.End)
	}
	for _, write := range r.writes {
		deadline := min(getDeadline(write), cmp.Or(firstSeen[write], never))
		switch {
		case write.isPut() && deadline != never:
			add(step{value: write}, write.Start, deadline)
		case write.isPut():
		case write.IsSuccess():
			add(step{}, write.Start, write.End)
		default:
			add(step{isFailedDelete: true}, write.Start, write.Start)
		}
	}
	return operations
}
