package clients_test

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func findProgram(name string) program {
	return programs[slices.IndexFunc(programs, func(client program) bool { return client.name == name })]
}

func TestEverydayCommands(t *testing.T) {
	runForEachEndpoint(t, func(t *testing.T, d *deployment) {
		for name, check := range map[string]func(*testing.T, *deployment){
			"s3cmd renames a large file": checkS3cmdRename, "the JavaScript SDK presigns an upload": checkJavaScriptPresign,
			"rclone keeps a storage class": checkRcloneStorageClass, "mc publishes a prefix": checkPublicPrefix,
			"a rig's key": checkKeyOfRig,
		} {
			t.Run(name, func(t *testing.T) { check(t, d) })
		}
	})
}

func checkS3cmdRename(t *testing.T, d *deployment) {
	requireClient(t, "s3cmd")
	s := d.newSession(t, program{heading: "s3cmd"}, "s3cmd")
	content := generateContent(1, 16<<20)
	s.writeFile("scan", content)
	s.runScript(`echo 'multipart_copy_chunk_size_mb = 5' >>~/.s3cfg; s3cmd put scan s3://s3cmd/old; s3cmd mv s3://s3cmd/old s3://s3cmd/new`)
	require.Equal(t, []string{"new"}, listKeys(t, s.bucket, ""))
	requireObject(t, s.bucket, "new", content)
	require.Contains(t, s.runScript(`s3cmd info s3://s3cmd/new`), "plenum: FULL_CONTROL")
}

func checkJavaScriptPresign(t *testing.T, d *deployment) {
	requireOutput(t, "", "node", "-e", `require("@aws-sdk/s3-request-presigner")`)
	s := d.newSession(t, program{}, "javascript")
	output := s.runScript(`NODE_PATH=$1 NODE_EXTRA_CA_CERTS=${AWS_CA_BUNDLE:-} node "$TESTDATA/presign_client.js" javascript key`, os.Getenv("NODE_PATH"))
	require.Equal(t, "200 \n", output)
	requireObject(t, s.bucket, "key", []byte("content"))
}

func checkRcloneStorageClass(t *testing.T, d *deployment) {
	requireClient(t, "rclone")
	s := d.newSession(t, findProgram("rclone"), "storage-class")
	s.writeFile("run/tile", []byte("content"))
	s.runScript(`rclone sync --retries 1 --metadata --s3-storage-class REDUCED_REDUNDANCY --metadata-set unit=µm run plenum:storage-class/run`)
	requireObject(t, s.bucket, "run/tile", []byte("content"))
}

func checkPublicPrefix(t *testing.T, d *deployment) {
	requireClient(t, "mc")
	s := d.newSession(t, findProgram("mc"), "published")
	for _, key := range []string{"public/tile", "private/tile"} {
		require.NoError(t, s.bucket.Put(t.Context(), key, nil))
	}
	s.runScript(`mc anonymous set download plenum/published/public/`)
	for target, expected := range map[string]bool{"/public/tile": true, "?prefix=public/": true, "/private/tile": false, "": false} {
		require.Equal(t, expected, d.Nodes[2].Probe("/published"+target), target)
	}
	require.Contains(t, s.runScript(`timeout 20 mc watch plenum/published 2>&1 || true`), "`Watch` is not supported")
}

func checkKeyOfRig(t *testing.T, d *deployment) {
	requireClient(t, "aws")
	s := d.newSession(t, findProgram("aws"), "rigs")
	require.NoError(t, s.bucket.Put(t.Context(), "rig-2/tile", []byte("content")))
	s.key = d.createAccessKey(t, "--allow", "get,list,put:rigs/rig-3/", "--expires", "1d")
	s.writeFile("run/scan", generateContent(2, 17<<20))
	s.runScript(`aws s3 sync run s3://rigs/rig-3/run/; aws s3 cp s3://rigs/rig-3/run/scan s3://rigs/rig-3/copy`)
	for _, script := range []string{`aws s3 rm --recursive s3://rigs/rig-3/`, `aws s3 cp run/scan s3://rigs/rig-2/tile`, `aws s3 ls s3://rigs/`} {
		_, err := s.tryScript(script)
		require.ErrorContains(t, err, "AccessDenied", script)
	}
	require.Equal(t, []string{"rig-2/tile", "rig-3/copy", "rig-3/run/scan"}, listKeys(t, s.bucket, ""))
	requireObject(t, s.bucket, "rig-2/tile", []byte("content"))
}
