package membership

import (
	"math"

	"github.com/anishathalye/porcupine"

	"plenum/internal/cluster"
)

type kind int

const (
	read kind = iota
	plainWrite
	conditionalWrite
)

type input struct {
	kind            kind
	expected, value int
}

// registerModel takes the value of a read as its output. A failed write has no end.
var registerModel = porcupine.Model{
	Init: func() any { return 0 },
	Step: func(state, rawInput, output any) (bool, any) {
		switch in := rawInput.(input); {
		case in.kind == read:
			return state == output, state
		case in.kind == plainWrite || state == in.expected:
			return true, in.value
		default:
			return output == nil, state
		}
	},
}

// task is an operation or a collection. It yields before each message, and ends with the disk of its coordinator.
type task struct {
	*system
	coordinator *member
	origin      origin
	yield       func(struct{}) bool
}

// runRound sends a request to the members of the coordinator's configuration until the replies that count satisfy isEnough.
func (t *task) runRound(
	c *configuration, handle func(*member) (isAccepted bool), isEnough func(cluster.Set) bool,
) (replies [maxMembers]reply, counted cluster.Set, isComplete bool) {
	known := t.coordinator.incarnations
	for _, index := range t.random.Perm(maxMembers) {
		if !c.Members.Contains(index) || !t.isConnected(t.coordinator, t.members[index]) {
			continue
		}
		if !t.yield(struct{}{}) {
			return replies, 0, false
		}
		m := t.members[index]
		isAccepted := handle(m)
		replies[index] = reply{m.record, m.getStanding(), m.incarnation, m.incarnations, isAccepted}
		if isAccepted && m.isVoting && t.accepts(c, m.getStanding()) {
			counted.Add(index)
		}
		for other := range maxMembers {
			if known[other] = max(known[other], m.incarnations[other]); replies[other].incarnation < known[other] {
				counted.Remove(other)
			}
		}
		if isEnough(counted) {
			return replies, counted, true
		}
	}
	return replies, counted, false
}

func (y *system) accepts(c *configuration, standing cluster.Standing) bool {
	switch y.mutation {
	case countOldRounds:
		standing.MinNumber = 0
	case countBeforeTransfer:
		standing.Transferred = math.MaxUint32
	}
	return c.Accepts(standing)
}

// query returns the highest record of a majority. A ballot above 0 makes it a prepare.
func (t *task) query(ballot int) (winner record, isCommitted, isComplete bool) {
	c := t.coordinator.configuration
	replies, counted, isComplete := t.runRound(c, func(m *member) bool {
		m.clock, m.promised = max(m.clock, ballot), max(m.promised, ballot)
		return ballot == 0 || !m.isFenced(t.origin)
	}, c.IsMajority)
	var votes cluster.Set
	for index := range counted.All() {
		if replies[index].version > winner.version {
			winner = replies[index].record
		}
	}
	for index := range counted.All() {
		if replies[index].version == winner.version && !replies[index].isTentative {
			votes.Add(index)
		}
	}
	return winner, c.IsMajority(votes) || winner.isConfirmed, isComplete && (ballot == 0 || ballot > winner.version)
}

// commit reports whether a majority has voted for r. The message may reach each member again at any later time.
func (t *task) commit(r record) bool {
	c := t.coordinator.configuration
	t.messages = append(t.messages, message{r, t.origin, c.Members})
	_, _, isComplete := t.runRound(c, func(m *member) bool { return m.apply(r, t.origin) }, c.IsMajority)
	return isComplete
}

func (t *task) runOperation() {
	start, ballot, in := t.nextTime(), 0, input{kind: kind(t.random.IntN(3))}
	if in.kind == conditionalWrite || t.random.IntN(4) == 0 && in.kind == read {
		ballot = t.nextTime()
	}
	version := max(ballot, start)
	base, isCommitted, isComplete := t.query(ballot)
	switch {
	case !isComplete:
	case in.kind != read:
		if in.expected, in.value = base.value, version; t.random.IntN(100) < t.deletePercent {
			in.value = 0
		}
		t.history = append(t.history, porcupine.Operation{Input: in, Call: int64(start), Return: math.MaxInt32})
		if index := len(t.history) - 1; t.commit(record{version: version, value: in.value}) {
			t.history[index].Output, t.history[index].Return = true, int64(t.nextTime())
		}
	case isCommitted || t.commit(record{version: max(ballot, base.version), value: base.value}):
		t.history = append(t.history, porcupine.Operation{Input: in, Call: int64(start), Output: base.value, Return: int64(t.nextTime())})
	}
}

// runCollection purges the coordinator's tombstone. Its first two steps need all members of one configuration.
func (t *task) runCollection() {
	c, tombstone := t.coordinator.configuration, record{version: t.coordinator.version}
	if tombstone.version == 0 || t.coordinator.value != 0 || !t.coordinator.isVoting {
		return
	}
	isAll := func(members cluster.Set) bool { return members == c.Members }
	isCurrent := func(m *member) bool {
		return m.isVoting && (m.configuration.Number == c.Number || t.mutation == collectAcrossConfigurations)
	}
	votes, _, isComplete := t.runRound(c, func(m *member) bool { return m.apply(tombstone, t.origin) && isCurrent(m) }, isAll)
	var epochs [maxMembers]int
	if isComplete {
		_, _, isComplete = t.runRound(c, func(m *member) bool {
			if !m.isVoting || m.incarnation != votes[m.index].incarnation {
				return false
			}
			m.epoch++
			epochs[m.index], m.isConfirmed = m.epoch, m.isConfirmed || m.version == tombstone.version
			return isCurrent(m)
		}, isAll)
	}
	if !isComplete {
		return
	}
	t.purgeCount++
	t.runRound(c, func(m *member) bool {
		for index := 0; m.isVoting && index < maxMembers; index++ {
			m.minEpochs[index] = max(m.minEpochs[index], epochs[index])
		}
		if m.isVoting && m.version == tombstone.version {
			m.record = record{}
		}
		return true
	}, isAll)
}
