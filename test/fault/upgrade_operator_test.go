package fault

import (
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"plenum/internal/admin"
	"plenum/internal/replica"
	"plenum/test/harness"
	"plenum/test/history"
)

// waitForVerdict returns the first status of node that satisfies condition.
func (c *cluster) waitForVerdict(node *harness.Node, description string, condition func(*admin.Status) bool) (status *admin.Status) {
	c.t.Helper()
	c.WaitUntil(description, func() bool {
		var err error
		status, err = node.TryGetStatus()
		return err == nil && condition(status)
	})
	return status
}

func TestUpgradeFinishesWithoutADeadMemberThatJoinsLater(t *testing.T) {
	t.Parallel()
	c := newEarlierCluster(t, 3, buildRelease(t, lastFormat3Commit))
	c.putObject("deleted", 1000)
	c.WaitUntilConverged()
	first, dead := c.Nodes[0], c.Nodes[2]
	upgradeNode := func(node *harness.Node, expectedAdvice string) {
		require.NoError(t, node.Stop(syscall.SIGTERM))
		node.Start()
		c.waitUntilVoting()
		c.waitForVerdict(first, "the status says "+expectedAdvice, func(status *admin.Status) bool { return strings.Contains(status.Upgrade, expectedAdvice) })
	}
	upgradeNode(first, "earlier on node-1, node-2")
	dead.Kill()
	upgradeNode(c.Nodes[1], "plenum history upgrade --without node-2")
	_, err := runCommand(first, "history", "upgrade")
	require.Error(t, err)
	_, err = runCommand(first, "history", "upgrade", "--without", "node-2")
	require.NoError(t, err)
	c.waitForVerdict(first, "the upgrade is finished", func(status *admin.Status) bool {
		return status.Upgrade == "" && status.Nodes[1].ClusterVersion == replica.Version5
	})
	c.putObject("new", 1000)
	c.deleteKeys([]string{"deleted"})

	dead.Start()
	next := c.waitForVerdict(first, "the status asks for a join", func(status *admin.Status) bool {
		return status.NextCommand != nil && len(status.NextCommand.Nodes) > 0
	}).NextCommand
	require.Equal(t, []string{"node-2"}, next.Nodes)
	dead.Kill()
	_, err = runCommand(dead, strings.Fields(next.Command)[1:]...)
	require.NoError(t, err)
	dead.Start()
	c.waitUntilUpgraded()
	c.checkHistory()
}

func TestExportOfAnEarlierReleaseIsImported(t *testing.T) {
	t.Parallel()
	for commit := range strings.SplitSeq(lastFormat3Commit+","+*stoppedUpgradeCommits, ",") {
		t.Run(commit, func(t *testing.T) {
			earlier, directory := buildRelease(t, commit), t.TempDir()
			c := newEarlierCluster(t, 1, earlier)
			node := c.Nodes[0]
			c.retryUntilSuccess(func() *history.Operation {
				return c.recorder.PutMultipart(t.Context(), history.Target{Key: "scan"}, 11<<20)
			})
			source := node.OpenBucket("source")
			require.NoError(t, source.Create(t.Context()))
			_, err := source.PutObject(t.Context(), &s3.PutObjectInput{
				Bucket: &source.Name, Key: new("a//b é"), Body: strings.NewReader("tile"), ContentType: new("image/png"), Metadata: map[string]string{"rig": "3"},
			})
			require.NoError(t, err)
			require.NoError(t, node.Stop(syscall.SIGTERM))
			output, err := exec.Command(earlier.binary, "export", directory, "--config", node.Directory+"/earlier.toml").CombinedOutput()
			require.NoError(t, err, "%s", output)

			target := harness.NewCluster(t, harness.Options{Size: 1}).Nodes[0]
			command, key := harness.NewCommand("import", directory, "--endpoint", target.GetEndpoint()), target.Config.Cluster
			command.Env = []string{"AWS_ACCESS_KEY_ID=" + key.RootAccessKeyID, "AWS_SECRET_ACCESS_KEY=" + key.RootSecretAccessKey}
			output, err = command.CombinedOutput()
			require.NoError(t, err, "%s", output)
			require.Contains(t, string(output), "Objects imported: 2 ")
			tile := target.OpenBucket("source").Get(t.Context(), "a//b é")
			require.Equal(t, "tile image/png 3", fmt.Sprintf("%s %s %s", tile.Body, tile.Header.Get("Content-Type"), tile.Header.Get("X-Amz-Meta-Rig")))
		})
	}
}
