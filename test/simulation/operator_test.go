package simulation

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/testcluster"
	"plenum/test/history"
)

const (
	// recoveryTimeout bounds a recovery with all members present and an operator.
	recoveryTimeout = 5 * time.Minute

	joinCommand       = "plenum history join"
	resetCommand      = "plenum history reset"
	vouchCommand      = "plenum vouch"
	acceptLossCommand = "plenum vouch --accept-loss"
)

// incident is what the promises say about the faults that the cluster is recovering from.
type incident struct {
	// contents is indexed by member.
	contents []diskContent
	// current has members whose disks are from the history that counts, and absent those that stay off.
	current, absent []int
	// unaffected has the members that have kept running with their disks. A majority of them must serve.
	unaffected []int
	// mayNeedJoin has the members whose disks may be from another history. No other may need `history join`, and none twice.
	mayNeedJoin []int
	// resumedSide has members that have resumed from old disks, and that the operator gives up. The advice is to stop all
	// of them before the first `history join`, because their history has the same ID as that of the others.
	resumedSide []int
	// mayNeedReset means that a witness may be from another history than any disk.
	mayNeedReset bool
	// mustRefuse means that no request may be answered before the operator vouches or resets the
	// history, or with isResolvedByJoin, runs `history join`.
	mustRefuse, isResolvedByJoin bool
	// witnesses has the hosts that have not rebooted since the restore of all disks, and needsRefusal says whether they expose it.
	witnesses    []int
	needsRefusal func(witnesses []int) bool
	// mayAcceptLoss means that a majority may be known to have lost data. Nothing else may need `vouch --accept-loss`.
	mayAcceptLoss, isLossAccepted bool
	// minIndexesAfterLoss replaces timeline.minIndexes when the loss is accepted.
	minIndexesAfterLoss map[string]int
	// clock is the highest logical clock when the incident began.
	clock uint64
	// delayedRecords are from before then, and were on the disks when the loss was accepted. contents lacks
	// those that a delayed duplicate of a message has brought to a restored disk.
	delayedRecords []storedRecord
	// mayWipe means that one more disk may be lost without a loss of the majority.
	mayWipe       bool
	isNewTimeline bool
	writtenKeys   map[string]bool
}

func (s *recoveryRun) describeMembers() string {
	description := s.cluster.DescribeNodes()
	for _, index := range s.selectMembers((*member).IsRunning) {
		report := s.members[index].GetRepairer().GetReport()
		description += fmt.Sprintf("node %d: %s: %s %s\n", index, report.Phase, report.Blocker, report.NextAction)
	}
	return description
}

// startMembers heals the network, and starts the members that are not absent, in a random order.
func (s *recoveryRun) startMembers() {
	s.cluster.SetAllLinks(s.baseLink)
	maxDelay := s.drawDuration(2*time.Millisecond, 2*time.Second)
	for _, index := range s.drawSubset(len(s.members)) {
		if !s.members[index].IsRunning() && !slices.Contains(s.incident.absent, index) {
			s.addNote("FAULT end: start node %d", index)
			s.members[index].Start()
			s.sleepBetween(time.Millisecond, maxDelay)
		}
	}
}

// listThrough lists the bucket through all endpoints at once, checks the answers, and returns their number.
func (s *recoveryRun) listThrough(endpoints []int) int {
	listings := make([]*history.Operation, len(endpoints))
	var requests sync.WaitGroup
	for position, endpoint := range endpoints {
		requests.Go(func() {
			listings[position] = s.recorder.List(s.t.Context(), history.Operation{Endpoint: endpoint}, "", 1000)
		})
	}
	requests.Wait()
	listings = slices.DeleteFunc(listings, func(listing *history.Operation) bool { return !isAnswered(listing) })
	err := s.addListings(listings)
	if err == nil && s.incident.mustRefuse && len(listings) > 0 {
		err = fmt.Errorf("unsafe resume: the cluster serves without an operator: %s", listings[0])
	}
	if err != nil {
		require.FailNow(s.t, "wrong answer", "%v\n%s", err, s.describeMembers())
	}
	return len(listings)
}

func (s *recoveryRun) isServing() bool {
	return s.listThrough(s.selectMembers((*member).IsRunning)) >= s.getMajority()
}

// probeUntil reads and writes until condition holds or timeout has passed, and returns the last result of condition.
func (s *recoveryRun) probeUntil(timeout time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(timeout); !condition(); s.sleepBetween(50*time.Millisecond, 2*time.Second) {
		if time.Now().After(deadline) {
			return false
		}
		s.listThrough(s.selectMembers((*member).IsRunning))
		if s.random.IntN(3) == 0 {
			isAcknowledged := s.writeKey(s.drawEndpoint(s.random), s.random.IntN(liveKeyCount), s.random.IntN(3) == 0)
			require.False(s.t, isAcknowledged && s.incident.mustRefuse, "unsafe resume: a write is acknowledged without an operator")
		}
	}
	return true
}

// checkAllReads requires correct answers from all members.
func (s *recoveryRun) checkAllReads() {
	defer s.holdPurges().Release()
	everyone := s.drawSubset(len(s.members))
	s.waitUntil("all nodes answer", func() bool { return s.listThrough(everyone) == len(everyone) })
}

// interruptRecovery injects up to three faults, each after some of the messages that advance a recovery.
// Together they last less than the time for which the members wait for an absent one.
func (s *recoveryRun) interruptRecovery() {
	for range s.random.IntN(2) * (1 + s.random.IntN(3)) {
		rule, messageCount := s.cluster.Observe(testcluster.Requests("MergeGossip")), 1+s.random.IntN(2*len(s.members)*len(s.members))
		for deadline := time.Now().Add(time.Second); len(rule.GetMessages()) < messageCount && time.Now().Before(deadline); {
			time.Sleep(2 * time.Millisecond)
		}
		rule.Disable()
		targets := s.drawSubset(1 + s.random.IntN(len(s.members)))
		if s.random.IntN(2) == 0 {
			s.takeLiveImages(targets)
		}
		switch s.incident.unaffected = nil; s.random.IntN(4) {
		case 0:
			s.addNote("FAULT kill %v", targets)
			for _, index := range targets {
				s.members[index].Kill()
			}
		case 1:
			s.addNote("FAULT partition %v", targets)
			s.cluster.Partition(targets...)
			s.probeUntil(s.drawDuration(100*time.Millisecond, 2*time.Second), func() bool { return false })
		default:
			s.cutRunningPower(targets)
			// No disk stores that its witness was from another history, so this now equals a restore after the reboot of targets.
			if in := s.incident; in.mayNeedReset {
				in.witnesses = slices.DeleteFunc(in.witnesses, func(index int) bool { return slices.Contains(targets, index) })
				in.mustRefuse = in.mustRefuse && in.needsRefusal(in.witnesses)
			}
		}
		if s.incident.mayWipe && len(s.incident.current) > 1 && s.random.IntN(3) == 0 {
			s.incident.mayWipe = false
			s.incident.current = slices.DeleteFunc(s.incident.current, func(index int) bool { return index == targets[0] })
			s.replaceDisk(targets[0], nil)
		}
		s.startMembers()
	}
}

// takeLiveImages copies the disks of running members, which may be in the middle of a recovery or of a change of history.
func (s *recoveryRun) takeLiveImages(indexes []int) {
	in := s.incident
	for _, index := range indexes {
		image := &diskImage{fmt.Sprint("live image ", len(s.liveImages[index])), s.members[index].CopyDisk(), s.scanRecords(s.members[index])}
		s.addNote("BACKUP %s of node %d", image.name, index)
		s.liveImages[index] = append(s.liveImages[index], image)
		if len(in.mayNeedJoin) == 0 && !in.mayAcceptLoss && !in.isNewTimeline {
			s.images = append(s.images, image)
		}
	}
}

// selectAdvised returns the running members whose status has command as the next one.
func (f *injector) selectAdvised(command string) []int {
	return f.selectMembers(func(m *member) bool { return m.IsRunning() && m.GetRepairer().GetReport().NextCommand == command })
}

// selectNaming returns the running members whose advice names command, if only as one of several choices.
func (f *injector) selectNaming(command string) []int {
	return f.selectMembers(func(m *member) bool {
		return m.IsRunning() && strings.Contains(m.GetRepairer().GetReport().NextAction, command)
	})
}

// joinHistory restarts a member after `plenum history join` with the ID in the status of the member current.
func (f *injector) joinHistory(index, current int) {
	f.addNote("OPERATOR history join on node %d", index)
	f.members[index].Kill()
	f.members[index].JoinHistory(f.members[current].GetHistoryID())
	f.members[index].Start()
}

// vouchForPresentMembers runs `plenum vouch`, which the status must name, and reports whether the cluster then serves.
func (s *recoveryRun) vouchForPresentMembers() bool {
	advised := s.selectAdvised(vouchCommand)
	require.NotEmpty(s.t, advised, "no advice: the status does not name `plenum vouch`\n%s", s.describeMembers())
	index := advised[s.random.IntN(len(advised))]
	s.addNote("OPERATOR vouch on node %d", index)
	s.incident.mustRefuse = false
	require.NoError(s.t, s.members[index].GetRepairer().Vouch(s.t.Context()))
	return s.probeUntil(resumeTimeout, s.isServing)
}

// joinAdvisedMembers runs `history join` on some of the members that the operator knows to be from another history,
// if their status names it.
func (s *recoveryRun) joinAdvisedMembers() {
	for _, index := range s.selectNaming(joinCommand) {
		if slices.Contains(s.incident.mayNeedJoin, index) && s.random.IntN(3) > 0 {
			s.joinHistory(index, s.incident.current[0])
			s.incident.mayNeedJoin = slices.DeleteFunc(slices.Clone(s.incident.mayNeedJoin), func(other int) bool { return other == index })
			s.incident.mustRefuse = s.incident.mustRefuse && !s.incident.isResolvedByJoin
		}
	}
}

// runResetProcedure runs `history reset` on the first of members, and `history join` on the others. All are stopped.
func (s *recoveryRun) runResetProcedure(members []int) {
	s.addNote("OPERATOR history reset on node %d, and history join on %v", members[0], members[1:])
	historyID := s.members[members[0]].ResetHistory()
	for _, index := range members[1:] {
		s.members[index].JoinHistory(historyID)
	}
	s.images, s.incident.current = nil, members[:1]
	s.incident.mustRefuse, s.incident.mayNeedReset = false, false
	s.startMembers()
}

// checkAdvice requires that no status has a next command that would discard current data.
func (s *recoveryRun) checkAdvice() {
	for _, index := range s.selectMembers((*member).IsRunning) {
		command := s.members[index].GetRepairer().GetReport().NextCommand
		isWrong := command == acceptLossCommand && !s.incident.mayAcceptLoss || strings.HasPrefix(command, joinCommand) &&
			(!slices.Contains(s.incident.mayNeedJoin, index) || !strings.HasSuffix(command, s.members[s.incident.current[0]].GetHistoryID().String()))
		if isWrong {
			require.FailNow(s.t, "wrong advice", "wrong advice: node %d asks for `%s`\n%s", index, command, s.describeMembers())
		}
	}
}

// followAdvice runs the commands that the status asks for.
func (s *recoveryRun) followAdvice() {
	if s.incident.mayNeedReset && slices.Contains(s.selectNaming(resetCommand), s.incident.current[0]) {
		s.stopCluster()
		s.incident.mayAcceptLoss = false
		s.runResetProcedure(append(s.incident.current[:1:1], s.getOtherMembers(s.incident.current[:1])...))
		return
	}
	if side := s.incident.resumedSide; len(side) > 0 && len(s.selectNaming(joinCommand)) > 0 {
		s.stopMembers(side)
		for _, index := range side {
			s.joinHistory(index, s.incident.current[0])
		}
		s.incident.resumedSide = nil
	}
	advised := s.selectAdvised(acceptLossCommand)
	if s.joinAdvisedMembers(); len(advised) > 0 {
		s.acceptLoss(advised[s.random.IntN(len(advised))])
	}
}

// acceptLoss runs `vouch --accept-loss` on a member, and may interrupt it.
func (s *recoveryRun) acceptLoss(index int) {
	s.addNote("OPERATOR vouch --accept-loss on node %d", index)
	if !s.incident.isLossAccepted {
		s.minIndexes, s.images = s.incident.minIndexesAfterLoss, nil
		s.scanDelayedRecords()
	}
	s.incident.isLossAccepted, s.incident.mustRefuse = true, false
	server, repairer := s.members[index].GetServer(), s.members[index].GetRepairer()
	var command sync.WaitGroup
	defer command.Wait()
	command.Go(func() { s.addNote("OPERATOR result: %v", repairer.AcceptLoss(server.GetLifetime())) })
	s.interruptRecovery()
}

// checkUnaffectedMembers requires that a majority that has lost nothing serves, whatever the other disks are.
func (s *recoveryRun) checkUnaffectedMembers() {
	if unaffected := s.incident.unaffected; len(unaffected) >= s.getMajority() {
		isServing := s.probeUntil(progressBounds.First, func() bool { return s.listThrough(unaffected) == len(unaffected) })
		require.True(s.t, isServing, "no progress through the unaffected nodes %v\n%s", unaffected, s.describeMembers())
	}
}

// finishIncident acts as an operator until all members vote, and checks the result. That operator
// may be slow, or act on advice that is shown only for a moment.
func (s *recoveryRun) finishIncident() {
	s.checkUnaffectedMembers()
	s.interruptRecovery()
	nextActionTime := time.Now().Add(s.drawDuration(time.Millisecond, time.Minute))
	hasRecovered := s.probeUntil(recoveryTimeout, func() bool {
		if s.checkAdvice(); time.Now().After(nextActionTime) {
			s.checkUnaffectedMembers()
			s.followAdvice()
			nextActionTime = time.Now().Add(s.drawDuration(100*time.Millisecond, 10*time.Second))
		}
		return len(s.selectMembers((*member).IsVoting)) == len(s.members)
	})
	require.True(s.t, hasRecovered, "no recovery within %v\n%s", recoveryTimeout, s.describeMembers())
	s.cluster.WaitUntilConverged()
	s.checkAllReads()
	s.checkLastCopies()
}
