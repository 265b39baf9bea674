package cli

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"plenum/internal/export"
)

// startVersionedTarget returns a node with the versioned bucket "tiles", which has one object from before versioning.
func startVersionedTarget(t *testing.T) *importTarget {
	n := startImportTarget(t)
	n.requireSuccess(n.client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("tiles")}))
	n.putText("run/old", "null")
	configuration := &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled}
	n.requireSuccess(n.client.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{Bucket: new("tiles"), VersioningConfiguration: configuration}))
	return n
}

func (n *importTarget) deleteKeys(keys ...string) {
	for batch := range slices.Chunk(keys, 1000) {
		objects := make([]types.ObjectIdentifier, len(batch))
		for index := range batch {
			objects[index].Key = &batch[index]
		}
		n.requireSuccess(n.client.DeleteObjects(n.t.Context(), &s3.DeleteObjectsInput{Bucket: new("tiles"), Delete: &types.Delete{Objects: objects}}))
	}
}

// readVersions returns the contents of the versions of key, oldest first, with "-" for a delete marker.
func (n *importTarget) readVersions(bucket, key string) string {
	page, err := n.client.ListObjectVersions(n.t.Context(), &s3.ListObjectVersionsInput{Bucket: &bucket, Prefix: &key})
	require.NoError(n.t, err)
	var lines []string
	for _, marker := range page.DeleteMarkers {
		lines = append(lines, fmt.Sprint(marker.LastModified.UnixMilli(), " -"))
	}
	for _, version := range page.Versions {
		object, err := n.client.GetObject(n.t.Context(), &s3.GetObjectInput{Bucket: &bucket, Key: &key, VersionId: version.VersionId})
		require.NoError(n.t, err)
		content, err := io.ReadAll(object.Body)
		require.NoError(n.t, err)
		require.NoError(n.t, object.Body.Close())
		lines = append(lines, fmt.Sprint(version.LastModified.UnixMilli(), " ", string(content)))
	}
	slices.Sort(lines)
	for index, line := range lines {
		_, lines[index], _ = strings.Cut(line, " ")
	}
	return strings.Join(lines, " ")
}

func TestUndeleteRemovesOnlyRecentMarkers(t *testing.T) {
	n := startVersionedTarget(t)
	// The versions of these keys span several pages.
	tiles := make([]string, 1100)
	var uploads errgroup.Group
	uploads.SetLimit(32)
	for index := range tiles {
		tiles[index] = fmt.Sprintf("run/tile +%%\u00e9 %04d", index)
		uploads.Go(func() error {
			_, err := n.client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new("tiles"), Key: &tiles[index], Body: strings.NewReader("tile")})
			return err
		})
	}
	require.NoError(t, uploads.Wait())
	for _, key := range []string{"other", "run/earlier", "run/overwritten", "run/both"} {
		n.putText(key, "first")
	}
	n.deleteKeys("run/earlier")
	time.Sleep(10 * time.Millisecond)
	since := time.Now().Format(time.RFC3339Nano)
	time.Sleep(10 * time.Millisecond)
	n.putText("run/overwritten", "second")
	n.putText("run/both", "second")
	n.deleteKeys(append(tiles, "other", "run/old", "run/both")...)
	runUndelete := func(flags ...string) (string, error) {
		return runCommand(append([]string{"undelete", "tiles/run/", "--endpoint", n.endpoint, "--since", since}, flags...)...)
	}

	startTime := time.Now()
	for _, step := range []struct{ flag, expected string }{
		{"--dry-run", "Objects to bring back: 1102 "}, {"--rate=50", "Objects brought back: 1102 "}, {"--dry-run=false", "Objects brought back: 0 "},
	} {
		output, err := runUndelete(step.flag)
		require.NoError(t, err, output)
		require.Contains(t, output, step.expected)
		require.Contains(t, output, "deleted earlier, and stay so: 1 ")
		require.Contains(t, output, "overwritten since then")
	}
	require.Greater(t, time.Since(startTime), 2*time.Second, "102 objects follow the first batch")
	for key, expected := range map[string]string{
		"other": "first -", "run/earlier": "first -", "run/overwritten": "first second", "run/both": "first second", "run/old": "null",
		tiles[0]: "tile", tiles[1099]: "tile",
	} {
		require.Equal(t, expected, n.readVersions("tiles", key), key)
	}

	n.deleteKeys("run/old")
	n.requireSuccess(n.client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new("tiles"), Key: new("run/old"), VersionId: new("null")}))
	_, err := runUndelete()
	require.ErrorContains(t, err, "no version left: 1")
	for _, invalid := range []string{"yesterday", "2200-01-01T00:00:00Z"} {
		_, err = runUndelete("--since", invalid)
		require.ErrorContains(t, err, "expected an age")
	}
}

func TestUndeleteBringsBackKeysThatXMLCannotRepresent(t *testing.T) {
	n := startVersionedTarget(t)
	keys := []string{"a\x01", "b\x00", "c\uffff", "d\r\n", "e\ufffd"}
	for _, key := range keys {
		n.putText(key, "tile")
		n.requireSuccess(n.client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new("tiles"), Key: &key}))
	}
	output, err := runCommand("undelete", "tiles", "--endpoint", n.endpoint, "--since", "1h")
	require.NoError(t, err, output)
	require.Contains(t, output, "Objects brought back: 5 ")
	for _, key := range keys {
		n.requireSuccess(n.client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: new("tiles"), Key: &key}))
	}
	n.requireSuccess(n.client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("plain")}))
	_, err = runCommand("undelete", "plain", "--endpoint", n.endpoint, "--since", "1h")
	require.ErrorContains(t, err, "is not versioned")
}

func TestExportAndImportKeepTheOrderOfVersions(t *testing.T) {
	n := startVersionedTarget(t)
	n.putText("run/old", "second")
	n.deleteKeys("run/old")
	n.putText("run/old", "third")
	n.putText("deleted", "only")
	n.deleteKeys("deleted")
	n.putText("single", "only")
	directory := n.exportAll()

	require.Contains(t, n.requireImport(directory, "--to-bucket", "copy"), "Objects imported: 7 ")
	require.Contains(t, n.requireImport(directory, "--to-bucket", "copy"), "Objects imported: 0 ")
	require.Contains(t, n.requireImport(directory, "--to-bucket", "current", "--current-only"), "Objects imported: 2 ")
	for key, expected := range map[string]string{"run/old": "null second - third", "deleted": "only -", "single": "only"} {
		require.Equal(t, expected, n.readVersions("copy", key))
	}

	n.putText("single", "replaced")
	directory = n.exportAll()
	require.NoError(t, os.WriteFile(filepath.Join(directory, export.ManifestName), nil, 0o644))
	output, err := n.runImport(directory, "--to-bucket", "partial", "--include", "tiles/single")
	require.Error(t, err)
	require.Contains(t, output, "lacks the key's current version")
	require.Empty(t, n.readVersions("partial", "single"))
}
