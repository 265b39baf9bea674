package membership

import (
	"math"

	"github.com/anishathalye/porcupine"

	"plenum/internal/cluster"
)

// The members of the scripts.
const (
	nodeA = iota
	nodeB
	nodeC
	nodeD
	nodeE
)

func newScriptedSystem(removed mutation) *system {
	y := newSystem(0, removed)
	y.stallPercent = 0
	return y
}

// beginWrite records a write through member whose outcome stays unknown, and returns its message.
func (y *system) beginWrite(member int, in input) message {
	version := y.nextTime()
	y.history = append(y.history, porcupine.Operation{Input: in, Call: int64(version), Return: math.MaxInt32})
	return message{record: record{version: version, value: in.value}, origin: y.members[member].getOrigin()}
}

// deliver applies next on members, and reads.
func (y *system) deliver(next message, members ...int) {
	for _, index := range members {
		y.members[index].apply(next.record, next.origin)
		y.readEverywhere()
	}
}

// visitMembers calls visit for each of members with each member that it reaches.
func (y *system) visitMembers(visit func(m *member, visitsAll bool), members ...int) {
	for _, index := range members {
		for range 3 {
			visit(y.members[index], true)
		}
	}
}

// proposeAndSpread lets members adopt the next configuration of the first of them.
func (y *system) proposeAndSpread(propose func(*member), members ...int) {
	propose(y.members[members[0]])
	for _, index := range members {
		y.adopt(y.members[index], y.latest)
	}
}

// runRivals shrinks five members to three. A and B have voted for one conditional write, and the others have promised a later one.
// If isBAbsent, B misses the transfer, and A then returns to a disk from before it, which no checkpoint exposes.
// They adopt the new voters only if adoptsVoters.
func (y *system) runRivals(isBAbsent, adoptsVoters bool) {
	y.createCluster(5)
	first, second := y.beginWrite(nodeA, input{conditionalWrite, 0, 1}), y.beginWrite(nodeC, input{conditionalWrite, 0, 2})
	y.deliver(first, nodeA, nodeB)
	for _, m := range y.members[nodeC : nodeE+1] {
		m.promised, m.clock = second.version, second.version
	}
	image, present := *y.members[nodeA], []int{nodeC, nodeA, nodeB, nodeD, nodeE}
	if isBAbsent {
		y.isolated, present = cluster.NewSet(nodeB), []int{nodeC, nodeA, nodeD, nodeE}
	}
	y.proposeAndSpread(func(m *member) {
		next := *m.configuration
		next.leaving = cluster.NewSet(nodeD, nodeE)
		y.propose(m, next)
	}, present...)
	y.proposeAndSpread(y.advance, present...)
	y.proposeAndSpread(y.advance, present...)
	y.visitMembers(y.transfer, present...)
	y.proposeAndSpread(y.advance, present...)
	if y.heal(); isBAbsent {
		*y.members[nodeA] = image
	}
	if adoptsVoters {
		y.proposeAndSpread(func(*member) {}, nodeA, nodeB)
		y.visitMembers(y.recoverFromAny, nodeA, nodeB)
	}
	y.readEverywhere()
	y.messages = append(y.messages, message{second.record, second.origin, y.latest.Members})
	// A read that finds the second write commits it under a later version.
	y.deliver(second, nodeC)
	second.version = y.nextTime()
	y.deliver(second, nodeA, nodeB, nodeC)
}

// recoverFromAny stands for the recovery of a member that has certified all others, since no cover votes.
func (y *system) recoverFromAny(m *member, _ bool) {
	if !m.isVoting {
		m.isTentative = m.isTentative || y.mutation != keepVotesAfterMissedTransfer && y.selectHolders(m) == 0
		m.promised, m.transferred, m.isVoting = y.members[nodeC].promised, m.configuration.RequiredTransfer, true
	}
}

func (y *system) addMemberD(members ...int) {
	y.proposeAndSpread(func(m *member) {
		next := *m.configuration
		next.Members.Add(nodeD)
		next.minIncarnations[nodeD] = 1
		y.propose(m, next)
	}, members...)
}

// spreadRecordOfD is anti-entropy.
func (y *system) spreadRecordOfD() {
	y.readEverywhere()
	added := y.members[nodeD]
	y.deliver(message{record: added.record, origin: added.getOrigin()}, nodeA, nodeB, nodeC)
}

// runCollectionAcrossAddition lets A collect a tombstone under the old configuration, after D has copied the value from B and C.
func (y *system) runCollectionAcrossAddition() {
	y.createCluster(3)
	y.deliver(y.beginWrite(nodeA, input{plainWrite, 0, 1}), nodeA, nodeB, nodeC)
	y.deliver(y.beginWrite(nodeA, input{plainWrite, 0, 0}), nodeA)
	y.isolated = cluster.NewSet(nodeA)
	y.addMemberD(nodeB, nodeC)
	y.visitMembers(y.recover, nodeD)
	y.heal()
	(&task{y, y.members[nodeA], y.members[nodeA].getOrigin(), func(struct{}) bool { return true }}).runCollection()
	y.spreadRecordOfD()
}

// runLatePurge purges a tombstone after D has cleared its empty disk. A delayed copy of the value then reaches D.
func (y *system) runLatePurge() {
	y.createCluster(3)
	value := y.beginWrite(nodeA, input{plainWrite, 0, 1})
	y.deliver(value, nodeA, nodeB, nodeC)
	y.deliver(y.beginWrite(nodeA, input{plainWrite, 0, 0}), nodeA, nodeB, nodeC)
	messageCount := 0
	(&task{y, y.members[nodeA], y.members[nodeA].getOrigin(), func(struct{}) bool {
		if messageCount++; messageCount == 7 { // The first message of the third step.
			y.addMemberD(nodeA, nodeB, nodeC)
			y.recoverFrom(y.members[nodeD], y.members[nodeA])
		}
		return true
	}}).runCollection()
	y.deliver(value, nodeD)
	y.visitMembers(y.recover, nodeD)
	y.spreadRecordOfD()
}
