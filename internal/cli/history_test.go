package cli

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

const otherHistoryID = "0123456789abcdef0123456789abcdef"

func TestHistoryResetDescribesTheDiskAndRefusesAnEmptyOrRunningOne(t *testing.T) {
	cluster := createDevCluster(t, 1)
	runHistoryCommand := func(arguments ...string) (string, error) {
		return runCommand(append([]string{"history", "--config", cluster.getConfigPath(0)}, arguments...)...)
	}
	getHistoryID := func() string {
		status, err := newAdminClient(cluster.loadConfig(0)).GetStatus(t.Context())
		require.NoError(t, err)
		return status.Nodes[0].Repair.History
	}
	cluster.start()
	cluster.stop()
	_, err := runHistoryCommand("reset")
	require.ErrorContains(t, err, "a reset would empty the cluster")

	cluster.start()
	client, firstID := cluster.newClient(), getHistoryID()
	putTile(t, client, "tile")
	_, err = client.PutBucketLifecycleConfiguration(t.Context(), &s3.PutBucketLifecycleConfigurationInput{
		Bucket: new("tiles"), LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{
			{ID: new("old"), Status: types.ExpirationStatusEnabled, Expiration: &types.LifecycleExpiration{Days: new(int32(9))}},
		}},
	})
	require.NoError(t, err)
	created, err := runCommand("key", "create", "rig", "--write", "tiles", "--config", cluster.getConfigPath(0))
	require.NoError(t, err)
	for _, arguments := range [][]string{{"reset"}, {"join", otherHistoryID}} {
		_, err = runHistoryCommand(arguments...)
		require.ErrorContains(t, err, "stop this node first")
	}
	_, err = runHistoryCommand("join", otherHistoryID[1:])
	require.ErrorContains(t, err, "expected 32 hexadecimal digits")
	_, err = runHistoryCommand("upgrade", "--without", "node-9")
	require.ErrorContains(t, err, `"node-9" is not a member`)
	cluster.stop()

	preview, err := runHistoryCommand("reset", "--dry-run")
	require.NoError(t, err)
	require.Regexp(t, `(?s)Objects: 1\n.*lifecycle rule "old".*valid again.*"rig"`, preview)
	require.NotContains(t, preview, strings.TrimSpace(created[strings.LastIndex(created, "=")+1:]), "the secret is printed")
	cluster.start()
	require.Equal(t, firstID, getHistoryID())
	cluster.stop()

	// A join by mistake leaves no current disk, and a reset undoes it.
	_, err = runHistoryCommand("join", otherHistoryID)
	require.NoError(t, err)
	output, err := runHistoryCommand("reset")
	require.NoError(t, err)
	cluster.start()
	require.NotEqual(t, firstID, getHistoryID())
	require.Contains(t, output, "The new history is "+getHistoryID())
	_, err = cluster.newClient().HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: new("tiles"), Key: new("tile")})
	require.NoError(t, err)
}

func TestHistoryCommandOfRootLeavesTheFilesToTheirOwner(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can act as another user")
	}
	const ownerID = 998
	cluster := createDevCluster(t, 1)
	cluster.start()
	putTile(t, cluster.newClient(), "tile")
	cluster.stop()
	testDirectory := filepath.Dir(filepath.Dir(cluster.directory))
	require.NoError(t, filepath.WalkDir(testDirectory, func(path string, _ fs.DirEntry, _ error) error { return os.Chown(path, ownerID, ownerID) }))
	for _, arguments := range [][]string{{"reset"}, {"join", otherHistoryID}} {
		command := exec.Command(os.Args[0], append([]string{"history", "--config", cluster.getConfigPath(0)}, arguments...)...)
		command.Env = append(os.Environ(), commandVariable+"=1")
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	require.NoError(t, filepath.Walk(testDirectory, func(path string, info fs.FileInfo, err error) error {
		require.NoError(t, err)
		require.EqualValues(t, ownerID, info.Sys().(*syscall.Stat_t).Uid, path)
		return nil
	}))
}
