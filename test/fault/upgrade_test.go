package fault

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"

	"plenum/internal/admin"
	"plenum/internal/replica"
	"plenum/test/harness"
	"plenum/test/history"
)

// lastFormat3Commit is the earliest release from which an upgrade can roll.
const lastFormat3Commit = "993034b"

var stoppedUpgradeCommits = flag.String("releases", "cca5136", "comma-separated commits of the releases whose stopped clusters are upgraded")

// release is the program of an earlier commit.
type release struct {
	binary string
	// configSource is the source code that declares the keys of its configuration file.
	configSource []byte
}

// buildRelease skips the test if the source tree has no git history with commit.
func buildRelease(t *testing.T, commit string) release {
	directory := t.TempDir()
	archive, err := exec.Command("git", "-C", "../..", "archive", commit, "go.mod", "go.sum", "cmd", "internal").Output()
	if err != nil {
		t.Skipf("commit %s is not available: %v", commit, err)
	}
	extract := exec.Command("tar", "-x")
	extract.Stdin = bytes.NewReader(archive)
	for _, command := range []*exec.Cmd{extract, exec.Command("go", "build", "./cmd/plenum")} {
		command.Dir = directory
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	source, err := os.ReadFile(filepath.Join(directory, "internal/config/config.go"))
	require.NoError(t, err)
	return release{binary: filepath.Join(directory, "plenum"), configSource: source}
}

// start runs the release on node, without the configuration keys that it does not know.
func (r release) start(t *testing.T, node *harness.Node) {
	content, err := os.ReadFile(node.GetConfigPath())
	require.NoError(t, err)
	var settings map[string]any
	require.NoError(t, toml.Unmarshal(content, &settings))
	isUnknown := func(key string, _ any) bool { return !bytes.Contains(r.configSource, []byte(`toml:"`+key)) }
	maps.DeleteFunc(settings, isUnknown)
	for key, value := range settings {
		if section, isSection := value.(map[string]any); isSection && key != "members" {
			maps.DeleteFunc(section, isUnknown)
		}
	}
	content, err = toml.Marshal(settings)
	require.NoError(t, err)
	path := filepath.Join(node.Directory, "earlier.toml")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	command := harness.NewCommand("serve", "--config", path)
	command.Path = r.binary
	node.StartCommand(command)
}

// newEarlierCluster is newCluster under earlier.
func newEarlierCluster(t *testing.T, size int, earlier release) *cluster {
	c := newCluster(t, size, nil)
	c.killNodes(getIndexes(size)...)
	var endpoints []string
	for _, node := range c.Nodes {
		require.NoError(t, os.RemoveAll(node.GetDataDirectory()))
		node.RemoveWitness()
		earlier.start(t, node)
		endpoints = append(endpoints, node.GetEndpoint())
	}
	c.WaitUntilVoting()
	c.recorder = c.newRecorder(endpoints)
	return c
}

func (c *cluster) waitUntilUpgraded() {
	c.t.Helper()
	c.WaitForStatus("all nodes have the cluster version and one history", func(node, first *admin.NodeStatus) bool {
		return node.Repair.ClusterVersion == replica.Version5 && node.Repair.History == first.Repair.History
	})
}

// Between the upgrades, nodes of both releases lose their power or their disks.
func TestPromisesHoldDuringARollingUpgrade(t *testing.T) {
	t.Parallel()
	earlier := buildRelease(t, lastFormat3Commit)
	s := &schedule{cluster: newEarlierCluster(t, nodeCount, earlier)}
	stopLoad := s.startLoad(func(ctx context.Context) {
		s.recorder.Run(ctx, history.Workload{Seed: *firstSeed, Interval: *interval, Contention: 0.1})
	})
	upgradedCount, all := 0, getIndexes(nodeCount)
	start := func(indexes ...int) {
		for _, index := range indexes {
			if index < upgradedCount {
				s.Nodes[index].Start()
			} else {
				earlier.start(t, s.Nodes[index])
			}
		}
		s.waitUntilVoting()
		s.checkProgress(all)
	}
	reboot := func(losesDisks bool, indexes ...int) {
		s.killNodes(indexes...)
		for _, index := range indexes {
			if s.Nodes[index].RemoveWitness(); losesDisks {
				require.NoError(t, os.RemoveAll(s.Nodes[index].GetDataDirectory()))
			}
		}
		start(indexes...)
	}
	s.checkProgress(all)
	reboot(false, all...)
	for index, node := range s.Nodes {
		require.NoError(t, node.Stop(syscall.SIGTERM))
		upgradedCount++
		start(index)
		switch index {
		case 1:
			reboot(true, 0, nodeCount-1)
		case 3:
			reboot(false, all...)
		}
	}
	s.waitUntilUpgraded()
	s.killNodes(0)
	s.checkProgress(all[1:])
	start(0)
	stopLoad()
	for _, node := range s.Nodes {
		require.NotContains(t, node.ReadLog(), "a peer conflicts")
	}
	t.Logf("\n%s", s.checkHistory())
}

// One node has missed writes and deletes, and another has rebooted.
func TestStoppedClusterOfAnEarlierReleaseKeepsItsObjects(t *testing.T) {
	t.Parallel()
	for commit := range strings.SplitSeq(*stoppedUpgradeCommits, ",") {
		t.Run(commit, func(t *testing.T) {
			c := newEarlierCluster(t, 3, buildRelease(t, commit))
			c.retryUntilSuccess(func() *history.Operation {
				return c.recorder.PutMultipart(t.Context(), history.Target{Key: "scan"}, 11<<20)
			})
			var keys []string
			for index, size := range slices.Repeat([]int64{100, 10 << 10, 300 << 10}, 20) {
				if keys = append(keys, fmt.Sprint("tile/", index)); index == 40 {
					c.killNodes(2)
				}
				c.putObject(keys[index], size)
			}
			c.deleteKeys(keys[:10])
			c.killNodes(0, 1)
			c.Nodes[1].RemoveWitness()
			for _, node := range c.Nodes {
				node.Start()
			}
			c.waitUntilUpgraded()
			c.checkHistory()
		})
	}
}
