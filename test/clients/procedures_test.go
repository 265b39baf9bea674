package clients_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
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

// runProcedure runs a snippet of docs/operations.md on node, with its paths in place of a host's.
// It returns the output of its commands.
func (d *deployment) runProcedure(t *testing.T, node *harness.Node, backupDirectory string, procedure snippet) string {
	paths := strings.NewReplacer("/var/lib/plenum", node.Directory, "/etc/plenum", node.Directory,
		"/srv/plenum", filepath.Join(node.Directory, "srv"), "/mnt/backup", backupDirectory,
		"/mnt/export", filepath.Join(backupDirectory, "export"), " plenum: ", fmt.Sprintf(" %d ", os.Getuid()))
	s := d.newShell(t)
	s.prelude = fmt.Sprintf(`plenum() { if [[ $* == *--data-dir* || $1 == import ]]; then %[1]q "$@"; else %[1]q "$@" --config %[2]q; fi; }`,
		harness.Binary, node.GetConfigPath())
	var script, output string
	for line := range strings.Lines(procedure.code) {
		switch words := strings.Fields(line); words[0] {
		case "apt": // The binary stays the same.
		case "systemctl":
			output += s.runScript(script)
			script = ""
			if words[1] != "start" && node.IsRunning() {
				require.NoError(t, node.Stop(syscall.SIGTERM))
			}
			if words[1] != "stop" {
				node.Start()
			}
		default:
			require.NotContains(t, line, "localhost", "the procedure would use a port of this host")
			for _, path := range regexp.MustCompile(`\s/\S*`).FindAllString(line, -1) {
				require.NotEqual(t, path, paths.Replace(path), "the procedure would use a path of this host")
			}
			script += paths.Replace(line)
		}
	}
	return output + s.runScript(script)
}

func TestRollingRestartWaitsForTheCatchUp(t *testing.T) {
	t.Parallel()
	const tileCount = 12
	d := &deployment{Cluster: harness.NewCluster(t, harness.Options{Size: 5, Configure: func(node *harness.Node) {
		node.Config.Repair.MinBytesPerSecond.Bytes, node.Config.Repair.MaxBytesPerSecond.Bytes = 1<<20, 1<<20
	}})}
	bucket, restarted := d.createBucket(t, "tiles"), d.Nodes[3]
	restarted.Kill()
	d.Nodes[4].Kill()
	for index := range tileCount {
		require.NoError(t, bucket.Put(t.Context(), fmt.Sprint(index), generateContent(index, 1<<20)))
	}
	d.runProcedure(t, restarted, t.TempDir(), readSnippets(t, "operations.md", "Rolling restart and upgrade")[0])
	require.EqualValues(t, tileCount, restarted.GetStatus()[restarted.Index].ObjectCount)
}

func TestRigKeyOfTheManualWritesZarr(t *testing.T) {
	t.Parallel()
	requireClient(t, "zarr")
	d := newDeploymentOfSize(t, "http", 3)
	bucket := d.createBucket(t, "tiles")
	command := regexp.MustCompile(`plenum key create rig-3 .*`).FindString(readSnippets(t, "operations.md", "Access keys")[0].code)
	s := d.newShell(t)
	require.NoError(t, json.Unmarshal([]byte(d.runProcedure(t, d.Nodes[0], t.TempDir(), snippet{code: command + " --json"})), &s.key))
	program := strings.ReplaceAll(readSnippets(t, "clients.md", "Zarr")[0].code, "s3://tiles/", "s3://tiles/rig-3/")
	s.runScript(`python -c "$1"`, program+"array[1024:2048, :1024] = 0\n")
	require.Equal(t, []string{"rig-3/run-1.zarr/c/0/0", "rig-3/run-1.zarr/zarr.json"}, listKeys(t, bucket, ""))
}

func TestPolicyOfTheManualPublishesOnePrefix(t *testing.T) {
	t.Parallel()
	requireClient(t, "aws")
	d := newDeploymentOfSize(t, "http", 3)
	bucket := d.createBucket(t, "tiles")
	page, err := os.ReadFile("../../docs/s3-api.md")
	require.NoError(t, err)
	resource := regexp.MustCompile("For one prefix, use the resource `(.*?)`").FindSubmatch(page)
	require.NotNil(t, resource)
	commands := readSnippets(t, "s3-api.md", "Anonymous access and CORS")[0].code
	d.newShell(t).runScript(strings.Replace(commands, "arn:aws:s3:::tiles/*", string(resource[1]), 1))
	for key, expectedStatus := range map[string]int{"public/tile": http.StatusOK, "private/tile": http.StatusForbidden} {
		require.NoError(t, bucket.Put(t.Context(), key, []byte("tile")))
		response, err := d.HTTPClient.Get(d.Nodes[0].GetEndpoint() + "/tiles/" + key)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expectedStatus, response.StatusCode, key)
	}
}

func TestTensorStoreTrustsAPrivateCAAsTheManualSays(t *testing.T) {
	t.Parallel()
	python := cmp.Or(os.Getenv("PLENUM_TENSORSTORE_PYTHON"), "python")
	requireOutput(t, "", python, "-c", "import tensorstore")
	d := newDeploymentOfSize(t, "https", 3)
	bucket, s := d.createBucket(t, "arrays"), d.newShell(t)
	snippets := readSnippets(t, "clients.md", "Concurrent array writers")
	s.prelude = snippets[slices.IndexFunc(snippets, func(s snippet) bool { return s.language == "sh" })].code
	s.runScript(`"$2" "$TESTDATA/tensorstore_client.py" "$1"`, bucket.Name, python)
	require.Contains(t, listKeys(t, bucket, ""), "array/c/0/0")
}

func TestStatusNamesAReplacedHostWithoutTLS(t *testing.T) {
	t.Parallel()
	d := newDeploymentOfSize(t, "https", 3)
	replaced := d.Nodes[2]
	replaced.Kill()
	replaced.Config.S3.TLSCertificateFile, replaced.Config.S3.TLSKeyFile = "", ""
	require.NoError(t, replaced.Config.Write(replaced.GetConfigPath()))
	replaced.Start()
	require.Equal(t, []string{"s3.tls_certificate_file"}, d.WaitUntilConverged()[replaced.Index].ConfigurationDifferences)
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
	backUp, restore := readSnippets(t, "operations.md", "Back up a node")[0], readProcedure(t, "One node must return to its backup")[0]
	source, backupDirectory := d.Nodes[0], t.TempDir()
	d.runProcedure(t, source, backupDirectory, backUp)
	d.WaitUntilVoting()
	require.NoError(t, bucket.Delete(t.Context(), "deleted"))
	require.NoError(t, bucket.Put(t.Context(), "later", saved["tile"]))

	// One node rejoins with the changes since the backup.
	if os.Getuid() == 0 { // The backup's owner has another ID, as on a reinstalled host.
		d.newShell(t).runScript(`chown -R 998 "$1"`, backupDirectory)
	}
	d.runProcedure(t, source, backupDirectory, restore)
	require.Empty(t, d.newShell(t).runScript(`find "$1"/data "$1"/srv/* -maxdepth 0 ! -uid "$UID"`, source.Directory))
	d.WaitUntilConverged()
	require.Equal(t, []string{"later", "metadata", "scan", "tile"}, listKeys(t, source.OpenBucket("tiles"), ""))

	// The whole cluster returns to the backup.
	for _, node := range d.Nodes {
		node.Kill()
	}
	for _, node := range d.Nodes[1:] {
		d.runProcedure(t, node, backupDirectory, snippet{code: "rm -rf /var/lib/plenum/data /srv/plenum/*/*\n"})
	}
	d.returnToBackup(t, backupDirectory)
	client := admin.NewClient(source.Config.Admin.Listen, source.Config.Cluster.AdminToken)
	d.WaitUntilConverged()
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
