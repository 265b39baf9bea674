package export

import (
	"errors"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"plenum/internal/catalog"
	"plenum/internal/checksum"
)

// decodePath follows the rule in docs/export.md.
func decodePath(t require.TestingT, path string) string {
	path = strings.ReplaceAll(path, "%=", "")
	key, err := url.PathUnescape(strings.NewReplacer("%+/", "", "%-", "").Replace(path))
	require.NoError(t, err)
	return key
}

// readTree returns the content of each file under directory by its path.
func readTree(t require.TestingT, directory string) map[string]string {
	files := map[string]string{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		files[strings.TrimPrefix(path, directory+"/")] = string(content)
		return err
	}))
	return files
}

// checkRoundTrip exports keys, each with itself as content, and recovers them from the paths alone.
func checkRoundTrip(t require.TestingT, parent string, keys []string) {
	writer, err := NewWriter(filepath.Join(parent, "output"))
	require.NoError(t, err)
	expected, actual := map[string]string{}, map[string]string{}
	for _, key := range keys {
		require.NoError(t, writer.WriteObject("tiles", &catalog.Object{Key: key, Modified: time.Unix(1, 0)}, strings.NewReader(key)))
		expected["output/tiles/"+key] = key
	}
	require.NoError(t, writer.Close())
	files := readTree(t, parent)
	delete(files, "output/"+ManifestName)
	for path, content := range files {
		actual[decodePath(t, path)] = content
	}
	require.Equal(t, expected, actual)
}

func TestAwkwardKeysStayInsideAndAreReversible(t *testing.T) {
	keys := []string{
		"a", "a/b", "a/b/c", "a//b", "a/", "/", "/a", "../x", "../../x", "a/../b", ".", "..", "./a", "%", "%2E", "a%=", "%-", "a%+/b",
		"a\x00b", "line\nbreak", "\xff", "細胞/é", strings.Repeat("k", 1024), strings.Repeat("%", 1024), strings.Repeat("/", 300),
		strings.Repeat("細", 341), strings.Repeat("k", maxNameSize) + "..", strings.Repeat("k", maxNameSize), strings.Repeat("k", maxNameSize) + "/k",
	}
	checkRoundTrip(t, t.TempDir(), keys)
	slices.Reverse(keys)
	checkRoundTrip(t, t.TempDir(), keys)
}

func TestRandomKeysAreReversible(t *testing.T) {
	pieces := rapid.SampledFrom([]string{"a", "/", "/", ".", "%", "=", "+", "-", strings.Repeat("k", maxNameSize-1)})
	key := rapid.Map(rapid.SliceOfN(pieces, 1, 5), func(parts []string) string { return strings.Join(parts, "") })
	rapid.Check(t, func(check *rapid.T) {
		keys := rapid.SliceOfNDistinct(key, 1, 20, rapid.ID).Draw(check, "keys")
		paths := map[string]bool{}
		for _, key := range keys {
			path := strings.Join(encodeKey(key), "/")
			require.True(check, filepath.IsLocal(path) && filepath.Clean(path) == path, path)
			require.Equal(check, key, decodePath(check, path))
			paths[path] = true
		}
		require.Len(check, paths, len(keys))
	})
}

func TestOrdinaryKeyKeepsItsPathAndUnreadableObjectLeavesNoFile(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "lost+found"), 0o700))
	writer, err := NewWriter(directory)
	require.NoError(t, err)
	broken := io.MultiReader(strings.NewReader("partial"), iotest.ErrReader(errors.New("checksum mismatch")))
	require.ErrorAs(t, writer.WriteObject("tiles", &catalog.Object{Key: "broken"}, broken), new(ContentError))
	object := &catalog.Object{Key: "scan 1.zarr/0/c/0.1", Size: 4, Modified: time.Unix(1e9, 0)}
	object.Headers = []catalog.Pair{{Name: "Content-Type", Value: "image/tiff"}}
	object.Headers = append(object.Headers, catalog.Pair{Name: "x-amz-meta-unit", Value: "\xb5m"})
	object.Tags, object.MD5 = []catalog.Pair{{Name: "stain", Value: "DAPI"}}, [16]byte{0xab}
	object.Checksum = catalog.Checksum{Algorithm: checksum.CRC32, Value: []byte{0, 0, 0, 1}, Composite: true}
	object.PartCount, object.Parts = 1, catalog.NewPartList([]catalog.Part{{Number: 3, Size: 4}})
	require.NoError(t, writer.WriteObject("tiles", object, strings.NewReader("tile")))
	require.NoError(t, writer.Close())

	files := readTree(t, directory)
	require.Len(t, files, 2)
	require.Equal(t, "tile", files["tiles/scan 1.zarr/0/c/0.1"])
	require.JSONEq(t, `{
		"path": "tiles/scan 1.zarr/0/c/0.1", "bucket": "tiles", "key": "scan 1.zarr/0/c/0.1", "size": 4,
		"modified": "2001-09-09T01:46:40Z", "etag": "ab000000000000000000000000000000-1",
		"headers": {"Content-Type": "image/tiff"}, "headers_base64": {"x-amz-meta-unit": "tW0="}, "tags": {"stain": "DAPI"},
		"checksum": {"algorithm": "CRC32", "value": "AAAAAQ==", "composite": true}, "parts": [{"number": 3, "size": 4}]
	}`, files[ManifestName])

	_, err = NewWriter(directory)
	require.ErrorContains(t, err, "is not empty")
}
