package clients_test

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/test/harness"
)

// program describes an S3 client as bash scripts. A source is $1 and a
// destination is $2; each is a local path or remotePrefix followed by BUCKET/KEY.
type program struct {
	name string
	// heading is the section of docs/clients.md whose first snippet configures the client, if it needs that.
	heading, remotePrefix string

	copy, sync string
	// uploadMultipart uses several parts for a file of multipartSize bytes.
	uploadMultipart string
	multipartSize   int
	// uploadWithMetadata sets the user metadata stain=dapi and the content type image/x-tile.
	uploadWithMetadata string
	// showMetadata prints both values.
	showMetadata string
	// list prints the objects under $1, and listPattern captures each one's key below $1.
	list, listPattern                string
	remove, removeRecursive, presign string
	// preservesKeys is false for a client that normalizes keys as file paths.
	preservesKeys bool
}

const boto3Command = `python "$TESTDATA/boto3_client.py" `

var programs = []program{{
	name: "aws", remotePrefix: "s3://", preservesKeys: true,
	copy:            `aws s3 cp "$1" "$2"`,
	sync:            `aws s3 sync "$1" "$2"`,
	uploadMultipart: `aws s3 cp "$1" "$2"`, multipartSize: 17 << 20,
	uploadWithMetadata: `aws s3 cp --metadata stain=dapi --content-type image/x-tile "$1" "$2"`,
	showMetadata:       `path=${1#s3://}; aws s3api head-object --bucket "${path%%/*}" --key "${path#*/}"`,
	list:               `aws s3 ls --recursive "$1"`, listPattern: `^\S+ \S+ +\d+ [^/]+/(.+)$`,
	remove:          `aws s3 rm "$1"`,
	removeRecursive: `aws s3 rm --recursive "$1"`,
	presign:         `aws s3 presign "$1"`,
}, {
	name: "boto3", remotePrefix: "s3://", preservesKeys: true,
	copy:            boto3Command + `copy_object "$1" "$2"`,
	sync:            boto3Command + `sync_tree "$1" "$2"`,
	uploadMultipart: boto3Command + `copy_object "$1" "$2"`, multipartSize: 17 << 20,
	uploadWithMetadata: boto3Command + `upload_with_metadata "$1" "$2"`,
	showMetadata:       boto3Command + `print_metadata "$1"`,
	list:               boto3Command + `print_keys "$1"`, listPattern: `^(.+)$`,
	remove:          boto3Command + `delete_object "$1"`,
	removeRecursive: boto3Command + `delete_tree "$1"`,
	presign:         boto3Command + `print_presigned_url "$1"`,
}, {
	name: "rclone", heading: "rclone", remotePrefix: "plenum:",
	copy: `rclone copyto "$1" "$2"`,
	sync: `rclone sync "$1" "$2"`,
	// copyto uses one request for up to 200 MiB, whereas rcat uses parts of 5 MiB.
	uploadMultipart: `cat "$1" | rclone rcat "$2"`, multipartSize: 17 << 20,
	uploadWithMetadata: `rclone copyto --metadata --metadata-set stain=dapi --metadata-set content-type=image/x-tile "$1" "$2"`,
	showMetadata:       `rclone lsjson --stat --metadata "$1"`,
	list:               `rclone lsf --recursive --files-only "$1"`, listPattern: `^(.+)$`,
	remove:          `rclone deletefile "$1"`,
	removeRecursive: `rclone purge "$1"`,
	presign:         `rclone link --expire 1h "$1"`,
}, {
	name: "s5cmd", heading: "s5cmd", remotePrefix: "s3://",
	// Without this option, s5cmd replaces the metadata in a server-side copy.
	copy:            `[[ $1 == s3:* && $2 == s3:* ]] && set -- --metadata-directive COPY "$@"; s5cmd cp "$@"`,
	sync:            `s5cmd sync "$1*" "$2"`,
	uploadMultipart: `s5cmd cp "$1" "$2"`, multipartSize: 51 << 20,
	uploadWithMetadata: `s5cmd cp --metadata stain=dapi --content-type image/x-tile "$1" "$2"`,
	showMetadata:       `s5cmd head "$1"`,
	list:               `s5cmd ls "$1*"`, listPattern: `^\S+ \S+ +\d+  (.+)$`,
	remove:          `s5cmd rm "$1"`,
	removeRecursive: `s5cmd rm "$1*"`,
	presign:         `s5cmd presign "$1"`,
}, {
	name: "mc", heading: "MinIO client", remotePrefix: "plenum/",
	copy: `mc cp "$1" "$2"`,
	sync: `mc mirror --overwrite "$1" "$2"`,
	// A server-side copy uses parts from 64 MiB.
	uploadMultipart: `mc cp "$1" "$2"`, multipartSize: 65 << 20,
	uploadWithMetadata: `mc cp --attr 'stain=dapi;Content-Type=image/x-tile' "$1" "$2"`,
	showMetadata:       `mc stat "$1"`,
	list:               `mc ls --recursive "$1"`, listPattern: `^\[.+?\] +\S+ STANDARD (.+)$`,
	remove:          `mc rm "$1"`,
	removeRecursive: `mc rm --recursive --force "$1"`,
	presign:         `mc share download "$1"`,
}}

// requireOutput skips or fails the test, as harness.RequireTool does, unless
// the tool succeeds and prints expected. The name alone is ambiguous: GNU
// Midnight Commander is also mc, and Python may lack a module.
func requireOutput(t *testing.T, expected, tool string, arguments ...string) {
	t.Helper()
	command := exec.Command(harness.RequireTool(t, tool), arguments...)
	command.Env = append(command.Environ(), "HOME="+t.TempDir())
	if output, err := command.Output(); err != nil || !strings.Contains(string(output), expected) {
		harness.ReportMissingTool(t, "%s %q: expected output containing %q, got %q and error %v", tool, arguments, expected, output, err)
	}
}

// requireClient skips or fails the test unless the named client is on PATH.
func requireClient(t *testing.T, name string) {
	t.Helper()
	switch name {
	case "aws":
		requireOutput(t, "aws-cli/2", "aws", "--version")
	case "mc":
		requireOutput(t, "MinIO", "mc", "--version")
	case "boto3":
		requireOutput(t, "", "python", "-c", "import boto3")
	case "zarr":
		requireOutput(t, "", "python", "-c", "import s3fs; from zarr import create_array; assert s3fs.S3FileSystem.async_impl")
	default:
		harness.RequireTool(t, name)
	}
}

// session is one program working on its own bucket.
type session struct {
	*shell
	program
	// bucket is the independent view of the AWS SDK for Go.
	bucket harness.Bucket
}

func (d *deployment) newSession(t *testing.T, client program, bucketName string) *session {
	s := &session{shell: d.newShell(t), program: client, bucket: d.createBucket(t, bucketName)}
	if client.heading != "" {
		s.prelude = "{\n" + readSnippets(t, "clients.md", client.heading)[0].code + "} >/dev/null"
	}
	return s
}

func (s *session) getRemotePath(key string) string { return s.remotePrefix + s.bucket.Name + "/" + key }

// requireListing compares the program's own listing of prefix with expected.
func (s *session) requireListing(prefix string, expected []string) {
	s.t.Helper()
	output := s.runScript(s.list, s.getRemotePath(prefix))
	var names []string
	for _, match := range regexp.MustCompile("(?m)"+s.listPattern).FindAllStringSubmatch(output, -1) {
		names = append(names, match[1])
	}
	require.ElementsMatch(s.t, expected, names)
}
