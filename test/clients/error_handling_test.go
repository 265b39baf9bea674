package clients_test

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/test/harness"
)

// The AWS Common Runtime starts with a ranged GET, and recognizes an empty object by the error document.
func TestCommonRuntimeDownloadsAnEmptyObject(t *testing.T) {
	python := filepath.Join(filepath.Dir(harness.RequireTool(t, "aws")), "python")
	requireOutput(t, "", python, "-c", "import awscrt")
	t.Parallel()
	d := newDeploymentOfSize(t, "http", 3)
	require.NoError(t, d.createBucket(t, "tiles").Put(t.Context(), "empty", nil))
	require.Equal(t, "0\n", d.newShell(t).runScript(`"$1" "$TESTDATA/crt_download.py" /tiles/empty`, python))
}

// s3fs recognizes this error by its message.
func TestS3fsReportsThatAnOpenFileWasReplaced(t *testing.T) {
	requireClient(t, "zarr")
	t.Parallel()
	d := newDeploymentOfSize(t, "http", 3)
	require.NoError(t, d.createBucket(t, "tiles").Put(t.Context(), "shard", []byte("old")))
	_, err := d.newShell(t).tryScript(`python -c "
import s3fs
opened = s3fs.S3FileSystem().open('tiles/shard')
s3fs.S3FileSystem().pipe_file('tiles/shard', b'new')
opened.read()"`)
	require.ErrorContains(t, err, "FileExpired")
}

// These are the commands that docs/clients.md names in place of s5cmd, which takes a failed listing for an empty one.
func TestMirroringDeletesNoFileWithoutAMajority(t *testing.T) {
	t.Parallel()
	d := newDeploymentOfSize(t, "http", 3)
	content := generateContent(8, 100)
	scripts := map[string]string{
		"aws":    `AWS_MAX_ATTEMPTS=1 aws s3 sync --delete "$1" "$2"`,
		"rclone": `rclone sync --retries 1 --low-level-retries 1 "$1" "$2"`,
	}
	var sessions []*session
	for _, client := range slices.DeleteFunc(slices.Clone(programs), func(client program) bool { return scripts[client.name] == "" }) {
		requireClient(t, client.name)
		s := d.newSession(t, client, client.name)
		s.prelude = "AWS_ENDPOINT_URL=" + d.Nodes[0].GetEndpoint() + "\n" + s.prelude
		require.NoError(t, s.bucket.Put(t.Context(), "run-1/tile", content))
		s.writeFile("mirror/deleted", content)
		s.runScript(scripts[s.name], s.getRemotePath("run-1/"), "mirror/")
		require.NoFileExists(t, filepath.Join(s.directory, "mirror/deleted"))
		sessions = append(sessions, s)
	}
	d.Nodes[1].Kill()
	d.Nodes[2].Kill()
	for _, s := range sessions {
		_, err := s.tryScript(scripts[s.name], s.getRemotePath("run-1/"), "mirror/")
		require.ErrorContains(t, err, "ServiceUnavailable")
		s.requireFile("mirror/tile", content)
	}
}
