package simulation

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/testcluster"
)

const (
	// Seeds from firstRestoreSeed on restore any number of nodes from backups of any age and history.
	// A restore of the whole cluster is not linearizable, so they compare reads with a model.
	firstRestoreSeed = 2_000_000
	restoreCount     = 5
	restoreKeyCount  = 6
)

func TestRestoreSeeds(t *testing.T) { runSeeds(t, firstRestoreSeed, *seedCount/2) }

// clusterBackup has a copy of each member's disk, and the value of each live key in them.
type clusterBackup struct {
	disks  []testcluster.Disk
	values map[string]string
	// validBackups is that of restoreRun just after the backup.
	validBackups []int
}

// restoreRun follows the procedures of docs/operations.md, and the advice in the status.
type restoreRun struct {
	*injector
	values     map[string]string
	backups    []clusterBackup
	writeCount int
	// validBackups has the indexes of the backups that lead to the current state within its history. They need no command.
	validBackups []int
	// current is a member whose disk is from the history that counts, and mayNeedJoin has those whose disks or witnesses may be from another.
	// No other member may need `history join`, and none twice.
	current      int
	mayNeedJoin  []int
	mayNeedReset bool
}

func (r *run) simulateRestores(seed uint64) {
	s := &restoreRun{injector: newInjector(r, rand.New(rand.NewPCG(seed, 1<<32))), values: map[string]string{}}
	for range restoreCount {
		for range 1 + s.random.IntN(3) {
			s.writeKeys()
			s.takeBackup()
			s.rebootSomeNodes()
		}
		s.writeKeys()
		// A disk is recognized as old only once its peers have stored a later checkpoint.
		time.Sleep(4 * time.Second)
		if s.random.IntN(3) == 0 {
			s.restoreCluster()
		} else {
			s.restoreSomeNodes()
		}
		s.finishRecovery()
	}
	s.waitUntilCollected()
	s.checkValues()
}

func formatRestoreKey(index int) string { return fmt.Sprint("o/", index) }

// writeKeys puts or deletes some keys, and returns when all nodes hold the result.
func (s *restoreRun) writeKeys() {
	for _, index := range s.random.Perm(restoreKeyCount)[:1+s.random.IntN(restoreKeyCount)] {
		key := formatRestoreKey(index)
		written := record.Record{Key: key, Tombstone: s.values[key] != "" && s.random.IntN(4) > 0}
		if s.writeCount++; !written.Tombstone {
			written.Metadata = fmt.Append(nil, "write ", s.writeCount)
		}
		s.values[key] = string(written.Metadata)
		s.addNote("WRITE %s = %q", key, s.values[key])
		coordinator := s.members[s.drawEndpoint(s.random)].GetCoordinator()
		s.requireProgress(func() error {
			write, err := coordinator.BeginWrite(s.t.Context(), []string{key}, nil)
			if err != nil {
				return err
			}
			return write.Commit(s.t.Context(), nil, []replica.Item{{Entry: replica.Entry{Record: written}}})
		})
	}
	s.cluster.WaitUntilConverged()
	if s.random.IntN(2) == 0 {
		s.waitUntilCollected()
	}
}

func (s *restoreRun) takeBackup() {
	s.addNote("BACKUP %d", len(s.backups))
	s.validBackups = append(slices.Clip(s.validBackups), len(s.backups))
	backup := clusterBackup{values: maps.Clone(s.values), validBackups: s.validBackups}
	for _, m := range s.members {
		m.Kill()
		backup.disks = append(backup.disks, m.CopyDisk())
	}
	s.backups = append(s.backups, backup)
	s.waitUntilVoting()
	s.sleepBetween(2*time.Second, 20*time.Second)
}

func (s *restoreRun) rebootSomeNodes() {
	for _, index := range s.random.Perm(len(s.members))[:s.random.IntN(len(s.members)+1)] {
		s.addNote("FAULT reboot node %d", index)
		s.members[index].LosePower()
		s.waitUntilVoting()
	}
}

// restoreSomeNodes leaves at least one current disk, so no value may change.
func (s *restoreRun) restoreSomeNodes() {
	order := s.random.Perm(len(s.members))
	s.current, s.mayNeedJoin, s.mayNeedReset = order[len(order)-1], nil, false
	for _, index := range order[:1+s.random.IntN(len(s.members)-1)] {
		if backup := s.random.IntN(len(s.backups) + 1); backup < len(s.backups) {
			s.addNote("FAULT restore node %d from backup %d", index, backup)
			s.members[index].RestoreDisk(s.backups[backup].disks[index])
			if !slices.Contains(s.validBackups, backup) {
				s.mayNeedJoin = append(s.mayNeedJoin, index)
			}
		} else {
			s.addNote("FAULT wipe node %d", index)
			s.members[index].WipeDisk()
		}
	}
}

// restoreCluster restores one node and wipes the others, or restores all.
func (s *restoreRun) restoreCluster() {
	backup, restored := s.random.IntN(len(s.backups)), s.random.Perm(len(s.members))
	if s.random.IntN(3) > 0 {
		restored = restored[:1]
	}
	s.current, s.mayNeedJoin, s.mayNeedReset = restored[0], nil, !slices.Contains(s.validBackups, backup)
	if s.validBackups = s.backups[backup].validBackups; s.mayNeedReset {
		s.mayNeedJoin = s.getOtherMembers(restored[:1])
	}
	s.addNote("FAULT return the cluster to backup %d of %v", backup, restored)
	for index, m := range s.members {
		if m.WipeDisk(); slices.Contains(restored, index) {
			m.RestoreDisk(s.backups[backup].disks[index])
		}
	}
	// The procedure stops all nodes, which ends every connection and so every delayed message.
	time.Sleep(s.baseLink.DuplicateDelay + time.Second)
	s.values = maps.Clone(s.backups[backup].values)
}

// finishRecovery may stop or reboot the other nodes too, and starts all in a random order.
func (s *restoreRun) finishRecovery() {
	stopProbability, rebootProbability := float64(s.random.IntN(3))/2, float64(s.random.IntN(3))/2
	for _, m := range s.members {
		if s.random.Float64() < rebootProbability {
			s.addNote("FAULT node %d loses its witness", m.Member)
			m.LosePower()
		} else if s.random.Float64() < stopProbability {
			m.Kill()
		}
	}
	for _, index := range s.random.Perm(len(s.members)) {
		if !s.members[index].IsRunning() {
			s.addNote("FAULT end: start node %d", index)
			s.members[index].Start()
			s.sleepBetween(time.Millisecond, 2*time.Second)
		}
	}
	s.waitUntil("all nodes vote", func() bool {
		for _, index := range s.selectNaming(joinCommand) {
			if slices.Contains(s.mayNeedJoin, index) {
				s.joinHistory(index, s.current)
				s.mayNeedJoin = slices.DeleteFunc(s.mayNeedJoin, func(other int) bool { return other == index })
			}
		}
		if s.mayNeedReset && slices.Contains(s.selectNaming(resetCommand), s.current) {
			s.resetHistory()
		}
		if len(s.selectAdvised(acceptLossCommand)) > 0 {
			s.addNote("OPERATOR vouch --accept-loss")
			s.validBackups = nil
			require.NoError(s.t, s.members[s.drawEndpoint(s.random)].GetRepairer().AcceptLoss(s.t.Context()))
		}
		return len(s.selectMembers((*member).IsVoting)) == len(s.members)
	})
	s.cluster.WaitUntilConverged()
	s.checkValues()
}

// resetHistory is for a restore of the cluster to another history than that in its witnesses.
func (s *restoreRun) resetHistory() {
	s.addNote("OPERATOR history reset on node %d", s.current)
	for _, m := range s.members {
		m.Kill()
	}
	s.validBackups, s.mayNeedJoin, s.mayNeedReset = nil, nil, false
	historyID := s.members[s.current].ResetHistory()
	for _, index := range s.getOtherMembers([]int{s.current}) {
		s.members[index].JoinHistory(historyID)
	}
}

func (s *restoreRun) checkValues() {
	for index := range restoreKeyCount {
		key, values := formatRestoreKey(index), make([]quorum.Value, 1)
		coordinator := s.members[s.drawEndpoint(s.random)].GetCoordinator()
		s.requireProgress(func() error {
			_, err := coordinator.Read(s.t.Context(), quorum.ConsistencyQuorum, []string{key}, values)
			return err
		})
		require.Equal(s.t, s.values[key], string(values[0].Metadata), "value of %s\n%s", key, s.cluster.DescribeNodes())
	}
}
