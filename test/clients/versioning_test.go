package clients_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/test/harness"
)

const (
	deleteVersionScript = `aws s3api delete-object --bucket raw --key run-7/locked --version-id "$1" --bypass-governance-retention`
	restoreWithBoto3    = `python - "$1" <<'END'
import datetime, sys, boto3
client, moment = boto3.client("s3"), datetime.datetime.fromisoformat(sys.argv[1])
for version in client.list_object_versions(Bucket="raw", Prefix="boto3/")["Versions"]:
    if version["LastModified"] < moment:
        source = {"Bucket": "raw", "Key": version["Key"], "VersionId": version["VersionId"]}
        client.copy_object(Bucket="raw", Key=version["Key"], CopySource=source)
END`
)

// The scripts of docs/versioning.md run as written. One node misses the accident, and three others the restore.
func TestClientsBringBackAnAcquisition(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"aws", "boto3", "mc", "rclone"} {
		requireClient(t, name)
	}
	d := newDeployment(t, "http")
	bucket, s := d.createBucket(t, "raw"), d.newShell(t)
	readScript := func(heading string) string { return readSnippets(t, "versioning.md", heading)[0].code }
	s.prelude = fmt.Sprintf("AWS_ENDPOINT_URL=%s PATH=%s:$PATH\n{\n%s%s} >/dev/null", d.Nodes[6].GetEndpoint(), filepath.Dir(d.Nodes[0].NewCommand().Path),
		readSnippets(t, "clients.md", "MinIO client")[0].code, readSnippets(t, "clients.md", "rclone")[0].code)
	contents := map[string][]byte{"deleted": generateContent(1, 20_000), "a/deleted": generateContent(2, 10), "overwritten": generateContent(3, 40_000)}
	prefixes := []string{"run-7/", "undo/", "boto3/"}
	uploadTiles := func(prefix string) {
		for name, content := range contents {
			require.NoError(t, bucket.Put(t.Context(), prefix+name, content))
		}
	}
	uploadTiles(prefixes[0]) // These are null versions.
	s.runScript(readScript("Version a bucket"))
	uploadTiles(prefixes[1])
	uploadTiles(prefixes[2])
	moment := time.Now().UTC().Truncate(time.Second).Add(2 * time.Second)
	time.Sleep(time.Until(moment.Add(time.Second)))

	d.Nodes[6].Kill()
	for _, prefix := range prefixes {
		require.NoError(t, bucket.Put(t.Context(), prefix+"overwritten", []byte("wrong")))
		require.NoError(t, bucket.Delete(t.Context(), prefix+"deleted"))
		require.NoError(t, bucket.Delete(t.Context(), prefix+"a/deleted"))
	}
	for _, node := range d.Nodes[:3] {
		node.Kill()
	}
	d.Nodes[6].Start()
	bucket = d.Nodes[6].OpenBucket("raw")
	d.WaitUntil("node 6 answers", func() bool { return bucket.Get(t.Context(), "undo/overwritten").Err == nil })
	timeText := moment.Format(time.RFC3339)
	requireTiles := func(bucket harness.Bucket, prefix string) {
		for name, content := range contents {
			requireObject(t, bucket, prefix+name, content)
		}
	}

	s.runScript(`rclone copy --s3-version-at "$1" plenum:raw/run-7 rclone; mc cp --recursive --rewind "$1" plenum/raw/run-7/ mc/`, timeText)
	for name, content := range contents {
		s.requireFile("rclone/"+name, content)
		s.requireFile("mc/"+name, content)
	}
	require.Contains(t, s.runScript(readScript("Objects were deleted")), "Objects brought back: 2 ")
	requireObject(t, bucket, "run-7/deleted", contents["deleted"])
	s.runScript("TIME=$1\n"+readScript("Objects were overwritten")+"mc undo --recursive --force plenum/raw/undo/\n"+restoreWithBoto3, timeText)
	for _, prefix := range prefixes {
		requireTiles(bucket, prefix)
	}

	id := s.runScript(readScript("Lock a bucket") + `printf %s "$(aws s3api put-object --bucket raw --key run-7/locked --query VersionId --output text)"`)
	_, err := s.tryScript(deleteVersionScript, id)
	require.ErrorContains(t, err, "COMPLIANCE retention until")
	require.Contains(t, s.runScript(`mc retention set --recursive governance 1d plenum/raw/undo/; mc retention info plenum/raw/undo/deleted`), "GOVERNANCE")
	require.Contains(t, s.runScript(`mc legalhold set plenum/raw/undo/deleted >/dev/null; mc legalhold info plenum/raw/undo/deleted`), "ON")
}
