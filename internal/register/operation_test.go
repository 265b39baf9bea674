package register_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/record"
	"plenum/internal/register"
	"plenum/internal/replica"
)

const (
	ownMember   = 1
	otherMember = 2
	// The own write is sent at sentTime, and a retry proposes retryTime.
	sentTime  = 20
	retryTime = 40
)

var errConditionFailed = errors.New("the condition does not hold")

func makeVersion(time uint64, member int) record.Version {
	return record.Version{Time: time, Writer: record.NewWriter(1, member)}
}

// makePlain returns the plain write of value by another member.
func makePlain(time uint64, value string) *record.Record {
	return &record.Record{Version: makeVersion(time, otherMember), Metadata: []byte(value)}
}

// makeConditional returns the conditional write of value by member on top of base.
func makeConditional(base *record.Record, time uint64, member int, value string) *record.Record {
	version := makeVersion(time, member)
	return &record.Record{Version: version, Metadata: []byte(value), Lineage: base.GetLineage().WithApplied(version)}
}

// newOperation returns an operation whose condition, if any, requires the value "base".
func newOperation(kind register.Kind, mode replica.QueryMode) *register.Operation {
	return &register.Operation{
		Kind: kind, Proposal: replica.Proposal{Mode: mode, Version: makeVersion(sentTime, ownMember)},
		Check: func(current *record.Record) error {
			if string(current.Metadata) != "base" {
				return errConditionFailed
			}
			return nil
		},
	}
}

func observe(current *record.Record, isCommitted bool) *register.Observation {
	return &register.Observation{Current: current, Highest: current.Version, IsCommitted: isCommitted}
}

type decisionCase struct {
	kind           register.Kind
	mode           replica.QueryMode
	observed       *register.Observation
	expectedStep   register.Step
	expectedResult error
}

func TestDecideBeforeTheFirstSend(t *testing.T) {
	base, other := makePlain(10, "base"), makePlain(10, "other")
	belowFloor := &register.Observation{Current: base, Highest: base.Version, IsCommitted: true, IsBelowFloor: true}
	belowLost := &register.Observation{Current: base, Highest: makeVersion(30, otherMember), IsCommitted: true}
	const read, propose, prepare = replica.ModeRead, replica.ModePropose, replica.ModePrepare
	const plain, conditional = register.Plain, register.Conditional
	for name, test := range map[string]decisionCase{
		"plain write":               {plain, propose, observe(base, false), register.Send, nil},
		"plain write below a floor": {plain, propose, belowFloor, register.Query, nil},
		"plain write below a loss":  {plain, propose, belowLost, register.Query, nil},

		"read, committed":            {register.Read, read, observe(base, true), register.Answer, nil},
		"read, uncommitted":          {register.Read, read, observe(base, false), register.WriteBack, nil},
		"prepared read, committed":   {register.Read, prepare, observe(base, true), register.Answer, nil},
		"prepared read, uncommitted": {register.Read, prepare, observe(base, false), register.Repropose, nil},
		"prepared read, too low":     {register.Read, prepare, observe(makePlain(30, ""), false), register.Query, nil},

		"condition holds without a promise": {conditional, read, observe(base, true), register.Query, nil},
		"condition holds":                   {conditional, prepare, observe(base, true), register.Send, nil},
		"condition holds, uncommitted":      {conditional, prepare, observe(base, false), register.Send, nil},
		"condition holds below a floor":     {conditional, prepare, belowFloor, register.Query, nil},
		"condition holds below a loss":      {conditional, prepare, belowLost, register.Query, nil},

		"refusal":             {conditional, read, observe(other, true), register.Answer, errConditionFailed},
		"uncommitted refusal": {conditional, read, observe(other, false), register.WriteBack, errConditionFailed},
		"prepared refusal":    {conditional, prepare, observe(other, false), register.Repropose, errConditionFailed},
	} {
		t.Run(name, func(t *testing.T) {
			decision := newOperation(test.kind, test.mode).Decide(test.observed)
			require.Equal(t, register.Decision{Step: test.expectedStep, Result: test.expectedResult}, decision)
		})
	}
}

func TestDecideAfterADeniedSend(t *testing.T) {
	base := makePlain(10, "base")
	own := makeConditional(base, sentTime, ownMember, "own")
	ownPlain := &record.Record{Version: own.Version}
	successor := makeConditional(own, 30, otherMember, "successor")
	rival := makeConditional(base, 30, otherMember, "rival")
	// The member's entry in this lineage names an earlier write.
	earlier := makeConditional(makeConditional(base, 15, ownMember, ""), 30, otherMember, "rival")
	reproposedBase, reproposedOwn := base.Repropose(rival.Version), own.Repropose(rival.Version)
	overwrite, older := makePlain(30, "base"), makePlain(5, "older")
	const read, prepare = replica.ModeRead, replica.ModePrepare
	const plain, conditional = register.Plain, register.Conditional
	for name, test := range map[string]decisionCase{
		"plain, committed":             {plain, read, observe(ownPlain, true), register.Answer, nil},
		"plain, uncommitted":           {plain, read, observe(ownPlain, false), register.Query, nil},
		"plain, overwrite uncommitted": {plain, read, observe(overwrite, false), register.WriteBack, nil},
		"plain, overwritten":           {plain, read, observe(overwrite, true), register.Answer, nil},
		"plain, skipped":               {plain, read, observe(rival, true), register.Query, nil},
		"plain, skipped, prepared":     {plain, prepare, observe(rival, true), register.Send, nil},
		"plain, base reproposed":       {plain, prepare, observe(&reproposedBase, true), register.Send, nil},

		"committed":             {conditional, read, observe(own, true), register.Answer, nil},
		"uncommitted, prepared": {conditional, prepare, observe(own, false), register.Repropose, nil},
		"reproposed":            {conditional, read, observe(&reproposedOwn, true), register.Answer, nil},
		"base of another":       {conditional, read, observe(successor, true), register.Answer, nil},
		"skipped":               {conditional, read, observe(rival, true), register.Answer, errConditionFailed},
		"skipped, own entry":    {conditional, read, observe(earlier, true), register.Answer, errConditionFailed},
		"skipped, uncommitted":  {conditional, read, observe(rival, false), register.WriteBack, errConditionFailed},
		"base is current":       {conditional, prepare, observe(base, true), register.Send, nil},
		"older record":          {conditional, read, observe(older, true), register.Query, nil},

		"older, prepared": {conditional, prepare, observe(older, true), register.Repropose, errConditionFailed},
		"overwritten":     {conditional, read, observe(overwrite, true), register.Answer, register.ErrOutcomeUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			operation := newOperation(test.kind, prepare)
			require.Equal(t, register.Send, operation.Decide(observe(base, true)).Step)
			operation.BeginSend(record.Record{}, base)
			operation.Proposal = replica.Proposal{Mode: test.mode, Version: makeVersion(retryTime, ownMember)}
			decision := operation.Decide(test.observed)
			require.Equal(t, register.Decision{Step: test.expectedStep, Result: test.expectedResult}, decision)
		})
	}
}

func TestOnlyTheFirstProposalMustExceedTheFloor(t *testing.T) {
	belowFloor := &register.Observation{Current: makePlain(10, "base"), IsCommitted: true, IsBelowFloor: true}
	plain := newOperation(register.Plain, replica.ModePropose)
	require.Equal(t, register.Query, plain.Decide(belowFloor).Step)
	require.Equal(t, register.Send, plain.Decide(belowFloor).Step)

	// A read reports no floor.
	conditional := newOperation(register.Conditional, replica.ModeRead)
	require.Equal(t, register.Query, conditional.Decide(belowFloor).Step)
	require.Equal(t, replica.ModePrepare, conditional.Proposal.Mode)
	require.Equal(t, register.Query, conditional.Decide(belowFloor).Step)
	require.Equal(t, register.Query, conditional.Decide(observe(makePlain(30, "base"), true)).Step)
	require.Equal(t, register.Send, conditional.Decide(belowFloor).Step)
}

func TestBeginSendSetsVersionAndLineage(t *testing.T) {
	root := makePlain(5, "")
	base := makeConditional(makeConditional(root, 10, ownMember, ""), 15, otherMember, "base")
	version := makeVersion(sentTime, ownMember)
	for kind, expected := range map[register.Kind]record.Lineage{
		register.Plain:       {Root: version},
		register.Conditional: {Root: root.Version, Applied: []record.Version{base.Version, version}},
	} {
		operation := newOperation(kind, replica.ModePrepare)
		require.False(t, operation.WasSent())
		sent := operation.BeginSend(record.Record{}, base)
		require.True(t, operation.WasSent())
		require.Equal(t, version, sent.Version)
		require.Equal(t, version, sent.GetWriteVersion())
		require.Equal(t, expected, sent.GetLineage())
	}
	require.Equal(t, []record.Version{makeVersion(10, ownMember), base.Version}, base.Lineage.Applied)
}

func TestRetryDoublesItsLimitAndPreparesEveryThirdTime(t *testing.T) {
	operation := newOperation(register.Conditional, replica.ModePrepare)
	expectedLimit := 2 * time.Millisecond
	for retryCount := 1; retryCount <= 100; retryCount++ {
		require.Equal(t, expectedLimit, operation.Retry(0))
		require.Equal(t, retryCount%3 == 0, operation.Proposal.Mode == replica.ModePrepare)
		expectedLimit = min(2*expectedLimit, 64*time.Millisecond)
	}
}

func TestBackoffOutgrowsASlowAttempt(t *testing.T) {
	var operation register.Operation
	for _, expected := range []time.Duration{100, 200, 400, 400} {
		require.Equal(t, expected*time.Millisecond, operation.Retry(100*time.Millisecond))
	}
	require.Equal(t, time.Second, operation.Retry(time.Minute))
}

// The own write was committed and deleted, its tombstone was purged on a majority, and a conditional write created the key
// again. One query can see that record beside replies from before the purge, none of which is fenced.
func TestResendOnALineageWithoutRootNeedsASecondQuery(t *testing.T) {
	base := makePlain(10, "base")
	for _, kind := range []register.Kind{register.Plain, register.Conditional, register.Checked} {
		operation := newOperation(kind, replica.ModePrepare)
		require.Equal(t, register.Send, operation.Decide(observe(base, true)).Step)
		operation.BeginSend(record.Record{}, base)
		operation.Proposal.Version = makeVersion(retryTime, ownMember)
		for _, time := range []uint64{30, 31} {
			created := makeConditional(new(record.Record), time, otherMember, "base")
			require.Equal(t, register.Query, operation.Decide(observe(created, false)).Step, "kind %d", kind)
		}
		created := makeConditional(new(record.Record), 31, otherMember, "base")
		require.Equal(t, register.Send, operation.Decide(observe(created, true)).Step, "kind %d", kind)
	}
}
