package cli

import (
	"crypto/md5"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
	"plenum/internal/export"
	"plenum/internal/record"
)

func TestImportOfAQuarantineJoinsTheVersionsOfItsBatches(t *testing.T) {
	node, directory := startImportTarget(t), t.TempDir()
	type version struct {
		key       string
		number    int
		isCurrent bool
	}
	for index, batch := range [][]version{
		{{"key", 2, false}, {"partial", 1, false}},
		{{"key", 3, true}},
		{{"key", 1, false}, {"key", 2, false}, {"key", 3, false}},
	} {
		writer, err := export.NewWriter(filepath.Join(directory, fmt.Sprint(index)))
		require.NoError(t, err)
		require.NoError(t, writer.WriteBuckets([]catalog.StoredBucket{{Bucket: catalog.Bucket{Name: "restored", IsVersioned: true}}}))
		for _, listed := range batch {
			content := fmt.Sprint(listed.number)
			object := &catalog.Object{Key: listed.key, Size: 1, MD5: md5.Sum([]byte(content)), Modified: time.Unix(int64(listed.number), 0)}
			object.VersionID, err = catalog.ParseVersionID(record.Version{Time: uint64(listed.number)}.FormatID())
			require.NoError(t, err)
			file := export.NewVersionFile("restored", object)
			if listed.isCurrent {
				file = export.NewObjectFile("restored", object)
			}
			require.NoError(t, writer.WriteFile(file, strings.NewReader(content)))
		}
		require.NoError(t, writer.Close())
	}
	for range 2 { // The second run adds nothing.
		node.requireImport(directory)
		page, err := node.client.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: new("restored")})
		require.NoError(t, err)
		var contents []string
		for _, listed := range page.Versions {
			output, err := node.client.GetObject(t.Context(), &s3.GetObjectInput{Bucket: new("restored"), Key: listed.Key, VersionId: listed.VersionId})
			require.NoError(t, err)
			content, err := io.ReadAll(output.Body)
			require.NoError(t, err)
			require.NoError(t, output.Body.Close())
			contents = append(contents, *listed.Key+"="+string(content))
		}
		require.Equal(t, []string{"key=3", "key=2", "key=1", "partial=1"}, contents)
		require.Equal(t, []string{"3", "<absent>"}, []string{node.getText("restored", "key"), node.getText("restored", "partial")})
	}
}
