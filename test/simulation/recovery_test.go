package simulation

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/testcluster"
	"plenum/test/history"
)

const (
	// Seeds from firstRecoverySeed on cut the power, and restore any disks from any history, while a client reads and
	// writes and an operator follows the status. They compare each answer with a timeline.
	firstRecoverySeed = 3_000_000
	incidentCount     = 5
	recoveryKeyCount  = 8
	// Only the first liveKeyCount keys are written during a recovery, so that no write conceals a loss of the others.
	liveKeyCount = 2
	// checkpointDelay exceeds the rollback that peers may fail to recognize.
	checkpointDelay = 4 * time.Second
	// resumeTimeout is the promised time from the start of enough members until they serve.
	resumeTimeout = 40 * time.Second
)

func TestRecoverySeeds(t *testing.T) { runSeeds(t, firstRecoverySeed, *seedCount/2) }

func getRecoveryClusterSize(seed uint64) int {
	return []int{7, 3, 5, 7, 4, 7, 6, 3, 7, 2, 5, 7, 1}[seed%13]
}

// getMaxUnseenRollbacks returns cluster.max_unseen_rollbacks for a seed.
func getMaxUnseenRollbacks(seed uint64) int { return []int{2, 2, 0, 2, 1, 2, 3}[seed%7] }

// backup has a copy of each member's disk, from a converged cluster.
type backup struct {
	images   []*diskImage
	timeline timeline
}

// recoveryRun is the state of a recovery seed.
type recoveryRun struct {
	*injector
	timeline
	maxUnseenRollbacks int
	backups            []backup
	// liveImages has, for each member, copies of its disk from the middle of recoveries.
	liveImages [][]*diskImage
	// puts has the writes of all timelines, by write ID.
	puts     map[uint64]*history.Operation
	incident *incident
}

func (r *run) simulateRecoveries(seed uint64) {
	s := &recoveryRun{
		injector: newInjector(r, rand.New(rand.NewPCG(seed, 1<<32))), timeline: newTimeline(), puts: map[uint64]*history.Operation{},
		liveImages: make([][]*diskImage, len(r.cluster.Nodes)), maxUnseenRollbacks: getMaxUnseenRollbacks(seed),
	}
	for range incidentCount {
		s.incident = &incident{writtenKeys: map[string]bool{}}
		for range 1 + s.random.IntN(2) {
			s.writeAndConverge()
			s.takeBackup()
		}
		s.writeAndConverge()
		time.Sleep(checkpointDelay)
		s.drawClocks()
		faults := []func(){s.cutClusterPower, s.cutClusterPower, s.resetHistory, s.restoreAllDisks, s.restoreAllDisks}
		if len(s.members) > 1 {
			faults = append(faults, s.restoreSomeDisks, s.restoreSomeDisks, s.restoreSomeDisks, s.restoreSomeDisks)
		}
		if s.getCoverSize() > 1 {
			faults = append(faults, s.resumeWithoutCurrentDisks)
		}
		if s.random.IntN(4) == 0 {
			faults = append(faults, s.wipeAllDisks)
		}
		faults[s.random.IntN(len(faults))]()
		s.finishIncident()
	}
	s.waitUntilCollected()
	s.checkAllReads()
}

func (s *recoveryRun) getCoverSize() int { return len(s.members) - s.getMajority() + 1 }

func (s *recoveryRun) drawSubset(count int) []int { return s.random.Perm(len(s.members))[:count] }

// drawClocks gives all members one wrong clock, or each its own.
func (s *recoveryRun) drawClocks() {
	mode, offset := s.random.IntN(4), time.Duration(0)
	for index, m := range s.members {
		if mode == 0 && index == 0 || mode == 1 {
			offset = s.drawDuration(time.Minute, 400*24*time.Hour) * time.Duration(2*s.random.IntN(2)-1)
			s.addNote("FAULT clock offset from node %d on is %v", index, offset)
		}
		m.SetClockOffset(offset)
	}
}

// writeKey sends one PUT or DELETE, and reports whether it was acknowledged.
func (s *recoveryRun) writeKey(endpoint, keyIndex int, isDelete bool) bool {
	target := history.Target{Endpoint: endpoint, Key: formatRestoreKey(keyIndex)}
	var write *history.Operation
	switch {
	case isDelete:
		write = s.recorder.Delete(s.t.Context(), target)
	case s.random.IntN(8) == 0:
		write = s.recorder.PutMultipart(s.t.Context(), target, drawSize(s.random))
	default:
		write = s.recorder.Put(s.t.Context(), target, drawSize(s.random))
	}
	if write == nil {
		return false
	}
	if !isDelete {
		s.puts[write.Value.WriteID] = write
	}
	s.addWrite(write)
	s.incident.writtenKeys[write.Key] = true
	return write.IsSuccess()
}

// writeKeys makes count acknowledged writes through endpoints. The first is a PUT.
func (s *recoveryRun) writeKeys(endpoints []int, count int) {
	defer s.holdPurges().Release()
	for position, keyIndex := range s.random.Perm(recoveryKeyCount)[:count] {
		isDelete := position > 0 && s.getETag(formatRestoreKey(keyIndex)) != "" && s.random.IntN(3) > 0
		s.cluster.WaitUntil("a write is acknowledged", func() bool {
			return s.writeKey(endpoints[s.random.IntN(len(endpoints))], keyIndex, isDelete)
		})
	}
}

func (s *recoveryRun) writeAndConverge() {
	s.waitUntil("the bucket exists", func() bool {
		return s.recorder.CreateBucket(s.t.Context(), history.Target{Endpoint: s.drawEndpoint(s.random)}).IsSuccess()
	})
	s.writeKeys(s.drawSubset(len(s.members)), 1+s.random.IntN(recoveryKeyCount))
	s.cluster.WaitUntilConverged()
	if s.random.IntN(2) == 0 {
		s.waitUntilCollected()
	}
}

func (s *recoveryRun) takeBackup() {
	name, images := fmt.Sprint("backup ", len(s.backups)), []*diskImage{}
	s.addNote("BACKUP %d", len(s.backups))
	for _, m := range s.members {
		records := s.scanRecords(m)
		m.Kill()
		images = append(images, &diskImage{name, m.CopyDisk(), records})
	}
	s.images = append(s.images, images...)
	s.backups = append(s.backups, backup{images, s.clone()})
	s.waitUntilVoting()
	s.sleepBetween(2*time.Second, 10*time.Second)
}

func (s *recoveryRun) drawBackup() backup { return s.backups[s.random.IntN(len(s.backups))] }

// isolateMinority cuts off a minority, which is mostly as large as possible, and returns the other members.
func (s *recoveryRun) isolateMinority() (majority []int) {
	laggards := s.drawSubset(min(s.random.IntN(2*s.getCoverSize()), s.getCoverSize()-1))
	s.addNote("FAULT partition %v", laggards)
	s.cluster.Partition(laggards...)
	return s.getOtherMembers(laggards)
}

// beginIncident may leave some writes on a bare majority. It returns the members that have all writes.
func (s *recoveryRun) beginIncident() (holders []int) {
	holders, converged := s.drawSubset(len(s.members)), maps.Clone(s.minIndexes)
	if s.random.IntN(2) == 0 {
		// A duplicate would restore a write to a member that has since lost it.
		s.cluster.SetAllLinks(testcluster.Link{Delay: s.baseLink.Delay, Jitter: s.baseLink.Jitter})
		holders = s.isolateMinority()
		s.writeKeys(holders, 1+s.random.IntN(3))
		s.cluster.WaitUntil("the majority has all writes", func() bool {
			digest := s.members[holders[0]].GetStatus().Digest
			return !slices.ContainsFunc(holders, func(index int) bool { return s.members[index].GetStatus().Digest != digest })
		})
		s.sleepBetween(time.Millisecond, checkpointDelay)
	}
	s.incident = &incident{writtenKeys: map[string]bool{}, minIndexesAfterLoss: converged}
	for _, m := range s.members {
		s.incident.contents = append(s.incident.contents, diskContent{records: s.scanRecords(m)})
		s.incident.clock = max(s.incident.clock, m.GetStore().GetHeader().Clock)
	}
	return holders
}

// replaceDisk restores image on a member, or empties its disk if image is nil.
func (s *recoveryRun) replaceDisk(index int, image *diskImage) {
	if image == nil {
		s.addNote("FAULT wipe node %d", index)
		s.members[index].WipeDisk()
		s.incident.contents[index] = diskContent{}
		return
	}
	s.addNote("FAULT restore node %d from %s", index, image.name)
	s.members[index].RestoreDisk(image.disk)
	s.incident.contents[index] = diskContent{image, image.records}
}

// drawImage returns any copy of a member's disk, or nil.
func (s *recoveryRun) drawImage(index int) *diskImage {
	images := append([]*diskImage{nil}, s.liveImages[index]...)
	if s.random.IntN(3) == 0 {
		return images[s.random.IntN(len(images))]
	}
	return s.drawBackup().images[index]
}

// rebootOrStopMembers reboots or stops none, some or all of the members, and returns those that it has not rebooted.
func (s *recoveryRun) rebootOrStopMembers() (withWitness []int) {
	stopProbability, rebootProbability := float64(s.random.IntN(3))/2, float64(s.random.IntN(3))/2
	for index, m := range s.members {
		if s.random.Float64() < rebootProbability {
			s.addNote("FAULT node %d loses its witness", index)
			m.LosePower()
			continue
		}
		if withWitness = append(withWitness, index); s.random.Float64() < stopProbability {
			m.Kill()
		}
	}
	return withWitness
}

func (s *recoveryRun) stopCluster() { s.stopMembers(s.getOtherMembers(nil)) }

// stopMembers stops members for long enough that no duplicate of their messages is left, as no connection would be.
func (s *recoveryRun) stopMembers(indexes []int) {
	for _, index := range indexes {
		s.members[index].Kill()
	}
	time.Sleep(s.baseLink.DuplicateDelay + time.Second)
}

// restoreSomeDisks puts images back unannounced, and leaves at least one current disk.
func (s *recoveryRun) restoreSomeDisks() {
	holders := s.beginIncident()
	// The extremes are likeliest to satisfy or miss a quorum by mistake.
	count := []int{1, len(s.members) - 1, 1 + s.random.IntN(len(s.members)-1)}[s.random.IntN(3)]
	replaced, common, mode := s.drawSubset(count), s.drawBackup(), s.random.IntN(4)
	for position, index := range replaced {
		image := s.drawImage(index)
		if mode == 0 || mode == 1 && position == 0 {
			image = common.images[index]
		} else if mode == 1 {
			image = nil
		}
		s.replaceDisk(index, image)
		if image != nil && !slices.Contains(s.images, image) {
			s.incident.mayNeedJoin = append(s.incident.mayNeedJoin, index)
		}
	}
	current := s.getOtherMembers(replaced)
	if slices.ContainsFunc(current, func(index int) bool { return slices.Contains(holders, index) }) {
		s.incident.minIndexesAfterLoss = maps.Clone(s.minIndexes)
	}
	s.incident.current = current
	s.incident.mayAcceptLoss, s.incident.mustRefuse = count >= s.getMajority(), count >= s.getMajority()
	s.incident.mayWipe = count+1 < s.getMajority()
	s.rebootOrStopMembers()
	s.incident.unaffected = s.selectMembers((*member).IsRunning)
	s.startMembers()
	if s.incident.mustRefuse && s.random.IntN(2) == 0 {
		s.hideCurrentDisks()
	}
}

// hideCurrentDisks requires that a loss, once known, is not forgotten with the members that knew of it.
func (s *recoveryRun) hideCurrentDisks() {
	s.probeUntil(10*time.Second, func() bool { return false })
	s.addNote("FAULT kill %v", s.incident.current)
	for _, index := range s.incident.current {
		s.members[index].Kill()
	}
	s.probeUntil(resumeTimeout, func() bool { return false })
	s.startMembers()
}

// returnTo discards all writes since a backup.
func (s *recoveryRun) returnTo(target timeline) {
	s.timeline, s.incident.minIndexesAfterLoss = target.clone(), maps.Clone(target.minIndexes)
	s.incident.isNewTimeline = true
}

// restoreAllDisks returns the cluster to a backup unannounced. Some disks may be empty or older instead.
func (s *recoveryRun) restoreAllDisks() {
	s.beginIncident()
	s.stopCluster()
	target, restored := s.drawBackup(), s.drawSubset(len(s.members))
	if s.random.IntN(3) == 0 {
		restored = restored[:1+s.random.IntN(len(restored))]
	}
	isOtherHistory := !slices.Contains(s.images, target.images[0])
	s.returnTo(target.timeline)
	emptyCount := 0
	for index := range s.members {
		image := target.images[index]
		if !slices.Contains(restored, index) {
			if image = s.drawImage(index); !slices.Contains(s.images, image) {
				image, emptyCount = nil, emptyCount+1
			}
		}
		s.replaceDisk(index, image)
	}
	var withWitness []int
	if s.random.IntN(3) == 0 {
		withWitness = s.rebootOrStopMembers()
	} else {
		s.cutRunningPower(s.drawSubset(len(s.members)))
	}
	s.incident.current, s.incident.mayNeedReset = restored, isOtherHistory && len(withWitness) > 0
	if isOtherHistory {
		s.incident.mayNeedJoin = slices.DeleteFunc(slices.Clone(withWitness), func(index int) bool { return index == restored[0] })
	}
	s.incident.isResolvedByJoin = isOtherHistory // The command clears the witness.
	s.incident.mayAcceptLoss = len(withWitness) > 0 || len(s.members)-len(restored) >= s.getMajority()
	s.incident.needsRefusal = func(witnesses []int) bool {
		return emptyCount >= s.getMajority() || len(witnesses) >= s.getMajority() ||
			slices.ContainsFunc(witnesses, func(index int) bool { return slices.Contains(restored, index) })
	}
	s.incident.witnesses, s.incident.mustRefuse = withWitness, s.incident.needsRefusal(withWitness)
	s.startMembers()
}

// resumeWithoutCurrentDisks restores all members but a minority, which is off. Nothing can show that rollback, so they
// resume, if need be after a mistaken vouch. When the minority returns, service must stop until the operator chooses a side.
func (s *recoveryRun) resumeWithoutCurrentDisks() {
	s.incident = &incident{writtenKeys: map[string]bool{}, contents: make([]diskContent, len(s.members))}
	absent := s.drawSubset(1 + s.random.IntN(2)*s.random.IntN(s.getCoverSize()-1))
	present, target, original := s.getOtherMembers(absent), s.backups[len(s.backups)-1], s.clone()
	for _, index := range absent {
		s.incident.contents[index].records = s.scanRecords(s.members[index])
	}
	s.stopCluster()
	s.returnTo(target.timeline)
	for _, index := range present {
		s.replaceDisk(index, target.images[index])
	}
	s.cutRunningPower(slices.Concat(present, absent[:s.random.IntN(len(absent)+1)]))
	s.addNote("FAULT nodes %v stay off", absent)
	s.incident.absent = absent
	s.startMembers()
	require.True(s.t, s.probeUntil(resumeTimeout, s.isServing) || s.vouchForPresentMembers(), "no resume\n%s", s.describeMembers())
	s.writeKeys(present, 1+s.random.IntN(3))
	time.Sleep(checkpointDelay + s.baseLink.DuplicateDelay)
	for _, index := range present {
		s.incident.contents[index].records = s.scanRecords(s.members[index])
		s.incident.contents[index].image = target.images[index]
	}

	s.incident.absent, s.incident.current, s.incident.mayNeedJoin = nil, present, absent
	if s.random.IntN(2) == 0 {
		s.addNote("OPERATOR keeps the history of %v", absent)
		s.returnTo(original)
		s.incident.current, s.incident.mayNeedJoin, s.incident.resumedSide = absent, nil, present
		s.incident.mayAcceptLoss = true
		clear(s.incident.writtenKeys)
	}
	s.startMembers()
	time.Sleep(checkpointDelay)
	s.incident.mustRefuse, s.incident.isResolvedByJoin = true, !s.incident.mayAcceptLoss
}

// wipeAllDisks starts a new cluster with the same configuration.
func (s *recoveryRun) wipeAllDisks() {
	s.beginIncident()
	s.stopCluster()
	s.returnTo(newTimeline())
	for index := range s.members {
		s.replaceDisk(index, nil)
	}
	withWitness := s.rebootOrStopMembers()
	s.incident.mayAcceptLoss, s.incident.mustRefuse = len(withWitness) > 0, len(withWitness) >= s.getMajority()
	s.startMembers()
}

// resetHistory follows the procedure that returns the cluster to a backup. The other members keep their disks,
// or have any others. The operator may forget to run `history join` on a minority.
func (s *recoveryRun) resetHistory() {
	s.beginIncident()
	s.stopCluster()
	target, order, mode := s.drawBackup(), s.drawSubset(len(s.members)), s.random.IntN(3)
	s.returnTo(target.timeline)
	for position, index := range order {
		if position == 0 || mode == 0 {
			s.replaceDisk(index, target.images[index])
		} else if mode == 1 && s.random.IntN(2) == 0 {
			s.replaceDisk(index, s.drawImage(index))
		}
	}
	s.rebootOrStopMembers()
	commandCount := len(order) - s.random.IntN(2)*s.random.IntN((len(order)+1)/2)
	s.incident.mayNeedJoin = order[commandCount:]
	s.runResetProcedure(order[:commandCount])
}

func (s *recoveryRun) cutRunningPower(indexes []int) {
	percent := []int{0, 0, 50, 90}[s.random.IntN(4)]
	s.addNote("FAULT power loss on %v, %d%% of unsynced blocks survive", indexes, percent)
	for _, index := range indexes {
		s.members[index].LosePowerDuringWriteBack(percent)
	}
}

// cutClusterPower cuts the power just after writes to a bare majority. As many of those disks as the
// configuration tolerates may lose these writes unseen, and some members stay off.
func (s *recoveryRun) cutClusterPower() {
	tolerance := min(s.maxUnseenRollbacks, s.getMajority()-1)
	holders := s.isolateMinority()
	s.random.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
	images := make([]*diskImage, tolerance*s.random.IntN(2))
	for position := range images {
		images[position] = &diskImage{name: "before the last writes", disk: s.members[holders[position]].CopyDisk()}
	}
	s.writeKeys(holders, 1+s.random.IntN(2))
	s.cutRunningPower(s.drawSubset(len(s.members)))
	s.incident = &incident{writtenKeys: map[string]bool{}, contents: make([]diskContent, len(s.members))}
	for position, image := range images {
		s.replaceDisk(holders[position], image)
	}
	// The members that still hold those writes are the first to stay off.
	candidates := slices.Concat(holders[len(images):], s.getOtherMembers(holders), holders[:len(images)])
	absent := candidates[:min(s.random.IntN(s.getCoverSize()+1), len(s.members)-1)]
	presentCount := len(s.members) - len(absent)
	s.addNote("FAULT nodes %v stay off", absent)
	s.incident.absent, s.incident.current = absent, s.getOtherMembers(absent)
	s.incident.mustRefuse = len(absent) > 0 && presentCount-tolerance < s.getCoverSize()
	s.incident.mayWipe = len(images) == 0 && s.getMajority() > 1
	if len(images) > 0 {
		s.incident.mayNeedJoin = absent // Only they may have seen the lost checkpoints.
	}
	s.startMembers()
	if len(absent) == 0 {
		return
	}
	isServing := s.probeUntil(resumeTimeout, s.isServing)
	if len(images) == 0 && presentCount >= s.getMajority() {
		if s.incident.mustRefuse && s.random.IntN(3) > 0 {
			isServing = s.vouchForPresentMembers()
		}
		require.True(s.t, isServing || s.incident.mustRefuse, "no resume: %d of %d members do not serve with max_unseen_rollbacks %d\n%s",
			presentCount, len(s.members), s.maxUnseenRollbacks, s.describeMembers())
	}
	if isServing {
		s.writeKeys(s.incident.current, 1+s.random.IntN(3))
		s.sleepBetween(time.Millisecond, checkpointDelay)
		s.rebootOrStopMembers()
	}
	s.incident.absent, s.incident.mustRefuse = nil, false
	s.startMembers()
}
