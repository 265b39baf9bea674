package clients_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/admin"
	"plenum/test/harness"
)

func TestLinksOfTheInstalledManualResolve(t *testing.T) {
	t.Parallel()
	harness.RequireTool(t, "dpkg-deb")
	root := t.TempDir()
	command := exec.Command("bash", "-ec", `../../scripts/package.sh "$0/dist"; dpkg-deb --extract "$0"/dist/*.deb "$0"`, root)
	command.Env = append(command.Environ(), "ARCHITECTURES=amd64", "VERSION=0.0.1")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	directory := filepath.Join(root, "usr/share/doc/plenum")
	paths, err := filepath.Glob(filepath.Join(directory, "*.md"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		page, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, match := range regexp.MustCompile(`\]\(([^)#:]+)[#)]`).FindAllSubmatch(page, -1) {
			require.FileExists(t, filepath.Join(directory, string(match[1])), "link in %s", filepath.Base(path))
		}
	}
}

// runProcedure runs a snippet of docs/operations.md line by line on node, with its paths in place of a host's.
func (d *deployment) runProcedure(t *testing.T, node *harness.Node, backupDirectory string, procedure snippet) {
	paths := strings.NewReplacer("/var/lib/plenum", node.Directory, "/etc/plenum", node.Directory,
		"/srv/plenum", filepath.Join(node.Directory, "srv"), "/mnt/backup", backupDirectory)
	s := d.newShell(t)
	s.prelude = `plenum() { "` + harness.NewCommand().Path + `" "$@"; }`
	for line := range strings.Lines(procedure.code) {
		switch line = strings.TrimSpace(line); line {
		case "systemctl stop plenum":
			if node.IsRunning() {
				require.NoError(t, node.Stop(syscall.SIGTERM))
			}
		case "systemctl start plenum":
			node.Start()
		default:
			for _, path := range regexp.MustCompile(`\s/\S*`).FindAllString(line, -1) {
				require.NotEqual(t, path, paths.Replace(path), "the procedure would use a path of this host")
			}
			s.runScript(paths.Replace(line))
		}
	}
}

func TestBackupOfOneNodeRestoresThatNodeAndTheWholeCluster(t *testing.T) {
	t.Parallel()
	d := &deployment{Cluster: harness.NewCluster(t, harness.Options{Size: 3, Configure: func(node *harness.Node) {
		for _, name := range []string{"disk-0", "disk-1"} {
			path := filepath.Join(node.Directory, "srv", name)
			require.NoError(t, os.MkdirAll(path, 0o700))
			node.Config.Storage.BodyDirectories = append(node.Config.Storage.BodyDirectories, path)
		}
	}})}
	bucket, saved := d.createBucket(t, "tiles"), map[string][]byte{}
	for index, key := range []string{"metadata", "tile", "scan", "deleted"} {
		saved[key] = generateContent(index, []int{100, 300_000, 9 << 20, 50_000}[index])
		require.NoError(t, bucket.Put(t.Context(), key, saved[key]))
	}
	key := d.createAccessKey(t, "--allow", "get:tiles/ti")
	d.WaitUntilConverged()
	backUp, restore := readSnippets(t, "operations.md", "Back up a node")[0], readSnippets(t, "operations.md", "Restore a backup")
	source, backupDirectory := d.Nodes[0], t.TempDir()
	d.runProcedure(t, source, backupDirectory, backUp)
	d.WaitUntilVoting()
	require.NoError(t, bucket.Delete(t.Context(), "deleted"))
	require.NoError(t, bucket.Put(t.Context(), "later", saved["tile"]))

	// One node rejoins with the changes since the backup.
	d.runProcedure(t, source, backupDirectory, restore[0])
	d.WaitUntilConverged()
	require.Equal(t, []string{"later", "metadata", "scan", "tile"}, listKeys(t, source.OpenBucket("tiles"), ""))

	// The whole cluster returns to the backup.
	for _, node := range d.Nodes {
		node.Kill()
	}
	d.runProcedure(t, source, backupDirectory, restore[0])
	for _, node := range d.Nodes[1:] {
		d.runProcedure(t, node, backupDirectory, restore[1])
	}
	client := admin.NewClient(source.Config.Admin.Listen, source.Config.Cluster.AdminToken)
	harness.WaitUntil(t, "all nodes vote", func() bool {
		status, err := client.GetStatus(t.Context())
		return err == nil && status.VotingCount == len(d.Nodes)
	})
	d.WaitUntilConverged()
	require.NoError(t, client.AcknowledgeDataLoss(t.Context()))
	harness.WaitUntil(t, "the cluster is healthy", func() bool {
		status, err := client.GetStatus(t.Context())
		return err == nil && status.Severity == admin.SeverityOK
	})
	source.Kill()
	require.Len(t, listKeys(t, bucket, ""), len(saved))
	for name, content := range saved {
		requireObject(t, bucket, name, content)
	}
	keys, err := admin.NewClient(d.Nodes[1].Config.Admin.Listen, source.Config.Cluster.AdminToken).ListAccessKeys(t.Context())
	require.NoError(t, err)
	require.Equal(t, key.ID, keys[0].ID)
}

func TestHostIsReplacedAtAnotherAddress(t *testing.T) {
	t.Parallel()
	d := newDeploymentOfSize(t, "http", 5)
	bucket, content := d.createBucket(t, "tiles"), generateContent(1, 50_000)
	require.NoError(t, bucket.Put(t.Context(), "tile", content))
	replaced, others := d.Nodes[4], d.Nodes[:4]
	replaced.Kill()
	replaced.RemoveWitness()
	require.NoError(t, os.RemoveAll(replaced.GetDataDirectory()))
	address := strings.Replace(replaced.Config.Peer.Listen, "127.0.0.1", "127.0.0.2", 1)
	replaced.Config.Peer.Listen = address
	require.NoError(t, replaced.Config.Write(replaced.GetConfigPath()))
	replaced.Start()

	for index, node := range others {
		require.NoError(t, node.Stop(syscall.SIGTERM))
		requireObject(t, others[(index+1)%len(others)].OpenBucket("tiles"), "tile", content)
		node.Config.Members[replaced.Config.Name] = address
		require.NoError(t, node.Config.Write(node.GetConfigPath()))
		node.Start()
		harness.WaitUntil(t, "the restarted node votes and is ready", func() bool { return node.Probe("/-/voting") && node.Probe("/-/ready") })
	}
	require.EqualValues(t, 1, d.WaitUntilConverged()[4].ObjectCount)
}
