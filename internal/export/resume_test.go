package export

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"plenum/internal/catalog"
)

// Keys compete for the names of files and directories. Each run is interrupted, and a power loss empties some of its files.
func TestResumedWriterLeavesOneFileForEachKey(t *testing.T) {
	parent, keys := t.TempDir(), []string{"a", "a/b", "a/b/c", "a/d", "a%="}
	rapid.Check(t, func(t *rapid.T) {
		directory, err := os.MkdirTemp(parent, "")
		require.NoError(t, err)
		listFiles := func() (paths []string) {
			require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
				if err == nil && !entry.IsDir() && !strings.HasPrefix(entry.Name(), "_") {
					paths = append(paths, path)
				}
				return err
			}))
			return paths
		}
		for _, count := range []int{rapid.IntRange(0, len(keys)).Draw(t, "first"), rapid.IntRange(0, len(keys)).Draw(t, "second"), len(keys)} {
			for _, path := range listFiles() {
				if rapid.Bool().Draw(t, "isEmptied") {
					require.NoError(t, os.Truncate(path, 0))
				}
			}
			writer, err := NewResumableWriter(directory, "label")
			require.NoError(t, err)
			var missing []File
			for _, key := range rapid.Permutation(keys).Draw(t, "order")[:count] {
				file := NewObjectFile("tiles", &catalog.Object{Key: key})
				isKept, err := writer.KeepFile(file, func(content io.Reader) bool {
					text, err := io.ReadAll(content)
					return err == nil && string(text) == key
				})
				if require.NoError(t, err); !isKept {
					missing = append(missing, file)
				}
			}
			for _, file := range rapid.Permutation(missing).Draw(t, "writes") {
				require.NoError(t, writer.WriteFile(file, strings.NewReader(file.object.Key)))
			}
			// Close would sync the whole file system.
			writer.destination = unsyncedDestination{writer.destination.(*rootDestination)}
			require.NoError(t, writer.Close())
		}
		var contents []string
		for _, path := range listFiles() {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			contents = append(contents, string(content))
		}
		require.ElementsMatch(t, keys, contents)
	})
}

type unsyncedDestination struct{ *rootDestination }

func (d unsyncedDestination) Close() error { return errors.Join(d.directory.Close(), d.root.Close()) }
