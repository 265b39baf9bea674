package fault

import (
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/stretchr/testify/require"

	"plenum/internal/admin"
	"plenum/test/history"
)

// copyDisk copies a running node's data directory as it is at one instant.
func (c *cluster) copyDisk(index int) (copyDirectory string) {
	copyDirectory = filepath.Join(c.t.TempDir(), "data")
	c.pauseNodes(index)
	defer c.resumeNodes(index)
	output, err := exec.Command("cp", "-a", c.Nodes[index].GetDataDirectory(), copyDirectory).CombinedOutput()
	require.NoError(c.t, err, "%s", output)
	return copyDirectory
}

// replaceDisk gives a stopped node a copy, or an empty disk if copyDirectory is empty.
func (c *cluster) replaceDisk(index int, copyDirectory string) {
	require.NoError(c.t, os.RemoveAll(c.Nodes[index].GetDataDirectory()))
	if copyDirectory != "" {
		require.NoError(c.t, os.Rename(copyDirectory, c.Nodes[index].GetDataDirectory()))
	}
}

// replaceDiskOfBareMajority has writes acknowledged by only four nodes, replaces
// the disk of nodes[0], and joins that node to the three that missed the writes.
// If it voted, those four would answer without them.
func (s *schedule) replaceDiskOfBareMajority(nodes []int, copyDirectory string) {
	s.splitNetwork(nodes[:4])
	s.holdFault(nodes[:4], nodes[4:])
	s.killNodes(nodes[0])
	s.replaceDisk(nodes[0], copyDirectory)
	s.splitNetwork(nodes[1:4])
	s.startNodes(nodes[0])
	s.holdFault(nil, nodes)
	s.network.heal()
}

// waitForCollection waits until more tombstones have been purged.
func (s *schedule) waitForCollection() {
	getPurgedCount := func() (count int64) {
		for _, node := range s.WaitForStatus("all nodes vote", func(_, _ *admin.NodeStatus) bool { return true }) {
			count += node.Repair.Counters.TombstonesPurged
		}
		return count
	}
	initialCount := getPurgedCount()
	s.WaitUntil("tombstones are purged", func() bool { return getPurgedCount() > initialCount })
}

// damageFiles applies damage to each nonempty file that matches a pattern, on a
// node that is paused or has ended.
func (s *schedule) damageFiles(index int, damage damageFunction, patterns ...string) {
	// The files vary between runs, and must not change the rest of the schedule.
	random, fileCount := rand.New(rand.NewPCG(s.random.Uint64(), 0)), 0
	// A node checks its blob files before it starts if this file is damaged, and otherwise while it serves.
	sparesGeneration := random.IntN(2) == 0
	for _, pattern := range patterns {
		paths, err := filepath.Glob(filepath.Join(s.Nodes[index].GetDataDirectory(), pattern))
		require.NoError(s.t, err)
		for _, path := range paths {
			if sparesGeneration && filepath.Base(path) == "GENERATION" {
				continue
			}
			file, err := os.OpenFile(path, os.O_RDWR, 0)
			require.NoError(s.t, err)
			info, err := file.Stat()
			require.NoError(s.t, err)
			if info.Size() > 0 {
				require.NoError(s.t, damage(random, file, info.Size()))
				fileCount++
			}
			require.NoError(s.t, file.Close())
		}
	}
	require.Positive(s.t, fileCount, "no file matches %v", patterns)
	s.t.Logf("        damaged %d files of node-%d", fileCount, index)
	s.damagedNodes = append(s.damagedNodes, index)
}

// damageFunction changes one file.
type damageFunction func(random *rand.Rand, file *os.File, size int64) error

// flipBits flips one bit per 32 KiB on average, and at least four.
func flipBits(random *rand.Rand, file *os.File, size int64) error {
	for range max(4, size>>15) {
		offset, value := random.Int64N(size), []byte{0}
		if _, err := file.ReadAt(value, offset); err != nil {
			return err
		}
		value[0] ^= 1 << random.IntN(8)
		if _, err := file.WriteAt(value, offset); err != nil {
			return err
		}
	}
	return nil
}

func truncateFile(random *rand.Rand, file *os.File, size int64) error {
	return file.Truncate(random.Int64N(size))
}

func removeFile(_ *rand.Rand, file *os.File, _ int64) error { return os.Remove(file.Name()) }

// newDamage returns a fault that damages the files of a node with a bad disk,
// while that is paused (SIGSTOP) or has been ended by another signal.
func newDamage(name string, signals []syscall.Signal, damage damageFunction, patterns ...string) fault {
	return fault{name, func(s *schedule, nodes []int) {
		index, signal := s.badDisks[s.random.IntN(len(s.badDisks))], signals[s.random.IntN(len(signals))]
		node := s.Nodes[index]
		s.retryUntilSuccess(func() *history.Operation {
			return s.recorder.PutMultipart(s.t.Context(), history.Target{Endpoint: index, Key: "blob"}, 100<<10)
		})
		switch signal {
		case syscall.SIGSTOP:
			s.pauseNodes(index)
		case syscall.SIGKILL:
			s.killNodes(index)
		default:
			require.NoError(s.t, node.Stop(signal))
		}
		s.damageFiles(index, damage, patterns...)
		if node.IsRunning() {
			s.resumeNodes(index)
		} else {
			s.startNodes(index)
		}
		s.holdFault(nodes, nil)
	}}
}

var (
	contentPatterns = []string{"segments/*", "bodies/*.body", "blobs/*"}

	anySignal = []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL, syscall.SIGTERM}
	// Only a graceful stop is certain to leave index tables.
	gracefulSignal = []syscall.Signal{syscall.SIGTERM}
)

var diskFaults = []fault{
	{"wipe a disk", func(s *schedule, nodes []int) { s.replaceDiskOfBareMajority(nodes, "") }},
	{"restore a recent copy of a disk", func(s *schedule, nodes []int) {
		// The partition stops collection, so only the witness reveals this copy.
		s.splitNetwork(nodes[:4])
		s.replaceDiskOfBareMajority(nodes, s.copyDisk(nodes[0]))
	}},
	{"restore an old copy of a disk after tombstones were purged", func(s *schedule, nodes []int) {
		copyDirectory := s.copyDisk(nodes[0])
		s.waitForCollection()
		s.waitForCollection()
		s.replaceDiskOfBareMajority(nodes, copyDirectory)
	}},
	{"reboot all, one onto an old copy of its disk", func(s *schedule, nodes []int) {
		copyDirectory := s.copyDisk(nodes[0])
		s.waitForCollection()
		s.shutDownHosts(nodes...)
		s.replaceDisk(nodes[0], copyDirectory)
		s.startNodes(nodes...)
	}},
	{"damage the only reachable copy of the latest writes", func(s *schedule, nodes []int) {
		position := slices.Index(nodes, s.badDisks[0])
		nodes[0], nodes[position] = nodes[position], nodes[0]
		s.splitNetwork(nodes[:4])
		s.holdFault(nodes[:4], nodes[4:])
		s.pauseNodes(nodes[0])
		s.damageFiles(nodes[0], flipBits, contentPatterns...)
		s.splitNetwork(nodes[1:4])
		s.resumeNodes(nodes[0])
		s.holdFault(append(nodes[:1:1], nodes[4:]...), nodes[1:4])
		s.network.heal()
	}},
	newDamage("flip bits in content files", anySignal, flipBits, contentPatterns...),
	newDamage("truncate content files", anySignal, truncateFile, contentPatterns...),
	newDamage("delete content files", anySignal, removeFile, contentPatterns...),
	newDamage("flip bits in index tables", gracefulSignal, flipBits, "index/*.sst"),
	newDamage("flip bits in all index files", anySignal, flipBits, "index/*"),
}
