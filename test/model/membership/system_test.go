package membership

import (
	"iter"
	"math/rand/v2"
	"slices"

	"github.com/anishathalye/porcupine"

	"plenum/internal/cluster"
)

const maxOperationCount, stepCount = 12, 50

// message is a request to apply a record.
type message struct {
	record
	origin     origin
	recipients cluster.Set
}

type runningTask struct {
	coordinator *member
	resume      func() (struct{}, bool)
	stop        func()
}

type system struct {
	random   *rand.Rand
	mutation mutation
	members  [maxMembers]*member
	latest   *configuration
	// lastRead is the value that readEverywhere has last recorded, at the length lastReadLength of history.
	lastRead, lastReadLength int
	operationCount           int
	// isolated members reach only each other.
	isolated                    cluster.Set
	tasks                       []runningTask
	messages                    []message
	history                     []porcupine.Operation
	time, incarnation           int
	deletePercent, stallPercent int
	purgeCount, changeCount     int
}

func (y *system) nextTime() int {
	y.time += 2 // A promise can lie between two versions.
	return y.time
}

func (y *system) nextIncarnation() int {
	y.incarnation++
	return y.incarnation
}

func (y *system) isConnected(a, b *member) bool {
	return y.isolated.Contains(a.index) == y.isolated.Contains(b.index)
}

// drawMember prefers the members of the latest configuration.
func (y *system) drawMember() *member {
	for {
		if index := y.random.IntN(maxMembers); y.latest.Members.Contains(index) || y.random.IntN(8) == 0 {
			return y.members[index]
		}
	}
}

func newSystem(seed uint64, removed mutation) *system {
	y := &system{random: rand.New(rand.NewPCG(seed, 0)), mutation: removed, incarnation: 1}
	y.deletePercent, y.stallPercent = 50*y.random.IntN(2), 40*y.random.IntN(3)
	y.createCluster(1 + y.random.IntN(5))
	return y
}

func (y *system) createCluster(memberCount int) {
	first := &configuration{Configuration: cluster.NewConfiguration(memberCount)}
	y.latest = first
	for index := range y.members {
		y.members[index] = &member{
			disk: disk{configuration: first, incarnation: 1, epoch: epochsPerIncarnation}, index: index, isVoting: first.Members.Contains(index),
		}
	}
}

// run returns whether the answers of one random schedule are linearizable. Each run disables a random part of the actions.
func (y *system) run() bool {
	actions := []func(){y.startOperation, y.runOperatorAndChange}
	for _, action := range []func(){
		y.startOperation, y.resumeTask, y.startCollection, y.deliverMessage, y.pullRecord, y.spreadGossip, y.partition, y.loseState,
		y.recoverMember, y.transferMember, y.advanceChange, y.runOperator, y.runChange, y.runOperatorAndChange, y.heal,
	} {
		actions = append(actions, slices.Repeat([]func(){action}, y.random.IntN(3))...)
	}
	for range stepCount {
		actions[y.random.IntN(len(actions))]()
		y.readEverywhere()
	}
	return y.finish()
}

// finish ends the tasks and delivers the messages, and returns whether the answers are linearizable.
func (y *system) finish() bool {
	for y.heal(); len(y.tasks) > 0; y.readEverywhere() {
		y.resumeTask()
	}
	for range 4 * len(y.messages) {
		y.deliverMessage()
		y.readEverywhere()
	}
	return porcupine.CheckOperations(registerModel, y.history)
}

// readEverywhere records the answer of each read that could now finish without a write-back.
func (y *system) readEverywhere() {
	for _, coordinator := range y.members {
		c := coordinator.configuration
		for _, holder := range y.members {
			var votes cluster.Set
			for _, m := range y.members {
				if m.isVoting && m.version == holder.version && !m.isTentative && y.accepts(c, m.getStanding()) {
					votes.Add(m.index)
				}
			}
			if c.Members.Contains(coordinator.index) && c.IsMajority(votes) && (holder.value != y.lastRead || len(y.history) != y.lastReadLength) {
				y.history = append(y.history, porcupine.Operation{Input: input{}, Call: int64(y.nextTime()), Output: holder.value, Return: int64(y.nextTime())})
				y.lastRead, y.lastReadLength = holder.value, len(y.history)
			}
		}
	}
}

func (y *system) heal() { y.isolated = 0 }

func (y *system) startOperation() {
	if y.operationCount++; y.operationCount <= maxOperationCount {
		y.startTask((*task).runOperation)
	}
}

func (y *system) startCollection() { y.startTask((*task).runCollection) }

func (y *system) startTask(run func(*task)) {
	m := y.drawMember()
	if !m.configuration.Members.Contains(m.index) || m.incarnation == 0 {
		return
	}
	resume, stop := iter.Pull(func(yield func(struct{}) bool) { run(&task{y, m, m.getOrigin(), yield}) })
	y.tasks = append(y.tasks, runningTask{m, resume, stop})
	y.advanceTask(len(y.tasks) - 1)
}

func (y *system) resumeTask() {
	if len(y.tasks) > 0 {
		y.advanceTask(y.random.IntN(len(y.tasks)))
	}
}

// advanceTask runs a task to its end, or for a few messages.
func (y *system) advanceTask(index int) {
	messageCount := stepCount
	if y.random.IntN(100) < y.stallPercent {
		messageCount = 1 + y.random.IntN(6)
	}
	for range messageCount {
		if _, isRunning := y.tasks[index].resume(); !isRunning {
			y.tasks = slices.Delete(y.tasks, index, index+1)
			return
		}
	}
}

func (y *system) deliverMessage() {
	if len(y.messages) > 0 {
		if next, m := y.messages[y.random.IntN(len(y.messages))], y.drawMember(); next.recipients.Contains(m.index) {
			m.apply(next.record, next.origin)
		}
	}
}

// pullRecord is anti-entropy.
func (y *system) pullRecord() {
	if m, donor := y.drawMember(), y.drawMember(); m.isVoting && y.isConnected(m, donor) && donor.isVoting && donor.version != 0 &&
		m.configuration.Members.Contains(donor.index) && donor.configuration.Members.Contains(m.index) {
		y.messages = append(y.messages, message{donor.record, donor.getOrigin(), cluster.NewSet(m.index)})
		m.apply(donor.record, donor.getOrigin())
	}
}

func (y *system) spreadGossip() {
	if m, other := y.drawMember(), y.drawMember(); y.isConnected(m, other) {
		y.adopt(m, other.configuration)
	}
}

func (y *system) partition() { y.isolated = cluster.Set(y.random.Uint32() & y.random.Uint32()) }

// loseState reboots a member, perhaps with an empty or older disk, or else takes an image of its disk.
func (y *system) loseState() {
	m, choice := y.drawMember(), y.random.IntN(4)
	switch {
	case choice == 0:
		m.image = new(m.disk)
		return
	case choice == 1:
		m.disk, m.hasLostData = disk{configuration: &configuration{}}, true
	case choice == 2 && m.image != nil:
		m.disk, m.hasLostData = *m.image, true
	}
	y.stopTasks(m)
	m.isVoting, m.promised = false, 0
	m.clearProgress()
}

func (y *system) stopTasks(m *member) {
	y.tasks = slices.DeleteFunc(y.tasks, func(running runningTask) bool {
		if running.coordinator == m {
			running.stop()
		}
		return running.coordinator == m
	})
}

// visitPeers calls visit for m with some of the members that it reaches, or with all.
func (y *system) visitPeers(m *member, visitsAll bool, visit func(m, peer *member)) {
	for _, index := range y.random.Perm(maxMembers) {
		if y.isConnected(m, y.members[index]) {
			if visit(m, y.members[index]); !visitsAll && y.random.IntN(2) == 0 {
				return
			}
		}
	}
}

func (y *system) recoverMember() { y.recover(y.drawMember(), false) }

func (y *system) recover(m *member, visitsAll bool) {
	y.visitPeers(m, visitsAll, func(m, donor *member) {
		if !m.isVoting && m != donor {
			y.recoverFrom(m, donor)
		}
	})
}

func (y *system) transferMember() { y.transfer(y.drawMember(), false) }

func (y *system) transfer(m *member, visitsAll bool) {
	y.visitPeers(m, visitsAll, func(m, donor *member) {
		if m.isVoting && m.transferred < m.configuration.Number {
			y.transferFrom(m, donor)
		}
	})
}

// propose stands for a conditional write of the successor of the configuration of m. m adopts the one that has won.
func (y *system) propose(m *member, next configuration) {
	c := m.configuration
	if !m.isVoting || !c.IsMajority(y.selectVoters(m, func(record) bool { return true })) {
		return
	}
	if next.Number, next.successor = c.Number+1, nil; c.successor == nil || y.mutation == skipAgreement {
		c.successor, y.latest = &next, &next
		if next.OldVoters != c.OldVoters {
			y.changeCount++
		}
		if added := next.Members &^ c.Members; added != 0 {
			y.stopTasks(y.members[added.First()])
			y.members[added.First()] = &member{disk: disk{configuration: &configuration{}}, index: added.First(), hasLostData: true}
		}
	}
	y.adopt(m, c.successor)
}

// runOperator adds or removes a member, or aborts that.
func (y *system) runOperator() { y.operate(y.drawMember()) }

func (y *system) runOperatorAndChange() {
	m := y.drawMember()
	for range 1 + y.random.IntN(3) {
		y.operate(m)
	}
	y.driveChange(m)
}

func (y *system) operate(m *member) {
	index := y.random.IntN(maxMembers)
	next := *m.configuration
	if next.Members.Contains(index) {
		next.leaving ^= cluster.NewSet(index)
	} else {
		next.Members.Add(index)
		next.minIncarnations[index] = max(1, next.minIncarnations[index])
	}
	if next.OldVoters&^next.leaving != 0 {
		y.propose(m, next)
	}
}

func (y *system) advanceChange() { y.advance(y.drawMember()) }

// advance proposes the next step of a change. Unlike the product, it waits for no member, and may change several at once.
func (y *system) advance(m *member) {
	c := m.configuration
	next, goal := *c, c.Members&^c.leaving
	var transferred cluster.Set
	for index, other := range y.members {
		if other.isVoting && other.transferred == c.Number {
			transferred.Add(index)
		}
	}
	switch retired := c.leaving &^ c.GetVoters(); {
	case c.IsJoint() && (c.OldVoters^c.NewVoters)&(goal^c.NewVoters) != 0:
		next.NewVoters, next.isFenced = c.OldVoters, false
	case c.IsJoint() && !c.isFenced:
		next.isFenced, next.MinNumber = true, c.Number
	case c.IsJoint() && c.NewVoters.HasMajority(transferred):
		next.OldVoters, next.isFenced, next.RequiredTransfer = c.NewVoters, false, c.Number
	case c.IsJoint():
		return
	case retired != 0:
		next.Members, next.leaving, next.MinNumber = c.Members&^retired, c.leaving&^retired, c.Number
		for index := range retired.All() {
			next.minIncarnations[index] = y.nextIncarnation()
		}
	case goal != c.OldVoters:
		next.NewVoters = goal
	default:
		return
	}
	y.propose(m, next)
}

func (y *system) runChange() { y.driveChange(y.drawMember()) }

// driveChange takes many steps in one partition, which single actions would rarely do.
func (y *system) driveChange(m *member) {
	for range 1 + y.random.IntN(8) {
		y.advance(m)
		y.visitPeers(m, true, func(_, peer *member) {
			if y.random.IntN(4) > 0 {
				y.adopt(peer, m.configuration)
				y.recover(peer, true)
				y.transfer(peer, true)
				y.readEverywhere()
			}
		})
	}
}
