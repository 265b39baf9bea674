// Package register has the decisions of the protocol that makes each key a
// linearizable register with conditional writes. It does no I/O: package quorum
// sends the messages, and package store keeps the durable state.
//
// The protocol is Paxos for each key, with the version as the ballot. A plain write
// makes no promise, so plain writes and reads cost what they do in ABD, and never
// deny each other a vote. docs/architecture.md gives the rules and their reasons.
package register

import (
	"errors"
	"time"

	"plenum/internal/record"
	"plenum/internal/replica"
)

// ErrOutcomeUnknown means that a plain write has replaced the lineage that could
// show whether a conditional write took effect.
var ErrOutcomeUnknown = errors.New("the key was overwritten before the outcome of the conditional write was known")

const (
	// The backoff limit doubles from minBackoffLimit to maxBackoffLimit. Rivals must leave
	// each other time for a whole attempt, so on slow disks or links it doubles from one
	// attempt to attemptsPerBackoff of them, but never exceeds backoffCeiling.
	minBackoffLimit    = 2 * time.Millisecond
	maxBackoffLimit    = 64 * time.Millisecond
	attemptsPerBackoff = 4
	backoffCeiling     = time.Second
	// Only one in retriesPerPrepare retries starts with a prepare, which denies the
	// votes of concurrent operations. The others start with a read.
	retriesPerPrepare = 3
)

// Kind is the kind of an operation.
type Kind uint8

const (
	// Read returns a committed record.
	Read Kind = iota
	// Plain replaces any record.
	Plain
	// Conditional replaces a record that passes Operation.Check. A member must not
	// run two on one key at once, nor send one below a version that another has sent.
	Conditional
	// Checked is Plain, but always prepares, and replaces only a record that passes Operation.Check.
	Checked
)

// Operation is the state of one request on one key. Its driver queries a majority
// with Proposal, passes the result to Decide, and carries out the decision.
type Operation struct {
	Kind Kind
	// Check is the condition of a Conditional or Checked operation.
	Check func(current *record.Record) error
	// Proposal is the next query. The driver stamps its version.
	Proposal replica.Proposal
	// LastOffered is the last version for which the operation has asked for votes.
	LastOffered record.Version
	// MinVersion makes a Read repropose a record below it, so that no write below it can take effect later.
	MinVersion record.Version

	// firstSent and lastSent are the versions under which the operation's own write
	// may have been stored.
	firstSent, lastSent record.Version
	// lastBase is the version of the current record in the previous query.
	lastBase record.Version
	// hasFloor means that a majority has reported its floor to this operation. Its
	// later versions exceed that of every write that was sent before it began.
	hasFloor   bool
	retryCount int
}

// Observation is the result of querying a majority.
type Observation struct {
	// Current is the highest record, which ModePropose does not need.
	Current     *record.Record
	IsCommitted bool
	// Highest is the highest version in any entry, including those that were lost.
	Highest record.Version
	// IsBelowFloor means that some member had seen a version above the proposal.
	IsBelowFloor bool
}

// Step is what the driver does next.
type Step uint8

const (
	// Query stamps a version above all that it has seen, and queries again.
	Query Step = iota
	// Answer returns Decision.Result.
	Answer
	// WriteBack commits Observation.Current, and then answers.
	WriteBack
	// Repropose commits Observation.Current under the proposed version, and then answers.
	Repropose
	// Send commits the record from Operation.BeginSend, and then answers.
	Send
)

// Decision is a step with the answer that holds once the step has succeeded. If
// its record is denied a majority of votes, call Retry instead.
type Decision struct {
	Step   Step
	Result error
}

// Decide returns the step that follows the query for o.Proposal.
func (o *Operation) Decide(observed *Observation) Decision {
	mode := o.Proposal.Mode
	isBelowRecord := o.Proposal.Version.Less(observed.Highest)
	isBelowFloor := !o.hasFloor && (observed.IsBelowFloor || isBelowRecord)
	o.hasFloor = o.hasFloor || mode != replica.ModeRead
	if mode == replica.ModePropose {
		if isBelowFloor {
			return Decision{Step: Query}
		}
		return Decision{Step: Send}
	}

	needsWrite, result := o.evaluate(observed.Current)
	isBaseUnverified := o.mayFollowPurge(observed.Current) && observed.Current.Version != o.lastBase
	o.lastBase = observed.Current.Version
	// Until a record at or above lastSent is committed, the own write can still win.
	canAnswer := !needsWrite && !observed.Current.Version.Less(o.MinVersion) && !observed.Current.Version.Less(o.lastSent)
	switch {
	case errors.Is(result, ErrOutcomeUnknown), canAnswer && observed.IsCommitted:
		return Decision{Answer, result}
	// Promises never expire, so a version that was denied its votes needs a reproposal.
	case mode == replica.ModeRead && canAnswer && observed.Current.Version != o.LastOffered:
		o.LastOffered = observed.Current.Version
		return Decision{WriteBack, result}
	case mode == replica.ModeRead:
		o.Proposal.Mode = replica.ModePrepare
		return Decision{Step: Query}
	case isBelowFloor || isBelowRecord, needsWrite && isBaseUnverified:
		return Decision{Step: Query}
	case needsWrite:
		return Decision{Step: Send}
	default:
		o.LastOffered = o.Proposal.Version
		return Decision{Repropose, result}
	}
}

// mayFollowPurge reports whether current may lack the own write in its lineage only because a purge has removed that
// lineage. A majority had then fenced this operation before current existed. But one query can count replies from before
// the purge beside one with current, so only a query that starts after current was seen is sure to meet that fence.
func (o *Operation) mayFollowPurge(current *record.Record) bool {
	return o.WasSent() && o.firstSent.Less(current.Version) && current.GetLineage().Root.IsZero()
}

// evaluate returns the answer that holds once current is committed, unless the
// operation must write.
func (o *Operation) evaluate(current *record.Record) (needsWrite bool, result error) {
	lineage := current.GetLineage()
	switch {
	case o.Kind == Read:
		return false, nil
	case o.Kind == Plain:
		// A later plain write hides this one. A conditional write may have skipped it.
		return !o.WasSent() || lineage.Root.Less(o.firstSent), nil
	case o.Kind == Checked:
		if o.WasSent() && !lineage.Root.Less(o.firstSent) {
			return false, nil
		}
	case o.WasSent() && !lineage.GetApplied(o.firstSent.Member()).Less(o.firstSent):
		return false, nil
	case o.WasSent() && o.firstSent.Less(lineage.Root):
		return false, ErrOutcomeUnknown
	}
	result = o.Check(current)
	return result == nil, result
}

// BeginSend returns own with the proposed version and its lineage on top of base,
// which is Observation.Current. From now on that record may be stored anywhere.
func (o *Operation) BeginSend(own record.Record, base *record.Record) record.Record {
	own.Version, own.Lineage = o.Proposal.Version, nil
	if o.Kind == Conditional {
		own.Lineage = base.GetLineage().WithApplied(own.Version)
	}
	if !o.WasSent() {
		o.firstSent = own.Version
	}
	o.lastSent, o.LastOffered = own.Version, own.Version
	return own
}

// GetSent returns the lowest and the highest version under which the operation's own write may be stored.
func (o *Operation) GetSent() (first, last record.Version) { return o.firstSent, o.lastSent }

// AdoptSent makes a Plain operation the retry of one on another member, for which GetSent returned first and last.
// That one must send no further version, and the next proposal must exceed last.
func (o *Operation) AdoptSent(first, last record.Version) {
	o.firstSent, o.lastSent, o.Proposal.Mode = first, last, replica.ModeRead
}

// HasFloor reports whether a majority has answered an earlier proposal.
func (o *Operation) HasFloor() bool { return o.hasFloor }

// WasSent reports whether the operation's own write may take effect.
func (o *Operation) WasSent() bool { return !o.firstSent.IsZero() }

// Retry selects the query that follows a conflict in an attempt of that duration. The
// driver first waits for a random time below backoffLimit.
func (o *Operation) Retry(attempt time.Duration) (backoffLimit time.Duration) {
	first, last := max(minBackoffLimit, attempt), max(maxBackoffLimit, attemptsPerBackoff*attempt)
	backoffLimit = min(first<<min(o.retryCount, 16), last, backoffCeiling)
	o.retryCount++
	o.Proposal.Mode = replica.ModeRead
	if o.retryCount%retriesPerPrepare == 0 {
		o.Proposal.Mode = replica.ModePrepare
	}
	return backoffLimit
}
