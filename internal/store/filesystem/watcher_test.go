package filesystem

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// watchDirectory returns a watcher that knows an empty directory.
func watchDirectory(t *testing.T) (*Watcher, string) {
	w, path := NewWatcher(vfs.Default, slog.Default()), filepath.Join(t.TempDir(), "watched")
	require.NotNil(t, w)
	t.Cleanup(w.Close)
	require.True(t, w.TakeChanges(path).IsUnknown)
	require.Equal(t, Changes{}, w.TakeChanges(path))
	require.NoError(t, os.Mkdir(path, 0o700))
	require.True(t, w.TakeChanges(path).IsUnknown)
	require.Equal(t, Changes{}, w.TakeChanges(path))
	return w, path
}

func TestChangedNameIsReturnedTwice(t *testing.T) {
	w, path := watchDirectory(t)
	require.NoError(t, os.WriteFile(filepath.Join(path, "b"), nil, 0o600))
	require.Equal(t, Changes{Names: []string{"b"}}, w.TakeChanges(path))
	w.Retain(path, "a")
	require.Equal(t, Changes{Names: []string{"a", "b"}}, w.TakeChanges(path))
	require.Equal(t, Changes{Names: []string{"a"}}, w.TakeChanges(path))
	require.Equal(t, Changes{}, w.TakeChanges(path))
}

func TestChangesAreUnknownOnceIfEventsMayBeMissing(t *testing.T) {
	for name, loseEvents := range map[string]func(t *testing.T, w *Watcher, path string){
		"replaced directory": func(t *testing.T, _ *Watcher, path string) {
			require.NoError(t, errors.Join(os.Rename(path, path+".old"), os.Mkdir(path, 0o700)))
		},
		"removed directory": func(t *testing.T, _ *Watcher, path string) { require.NoError(t, os.Remove(path)) },
		"failed check":      func(_ *testing.T, w *Watcher, path string) { w.Invalidate(path) },
		"old watch": func(_ *testing.T, w *Watcher, path string) {
			w.byPath[path].started = time.Now().Add(-fullCheckInterval)
		},
		"full queue": func(t *testing.T, w *Watcher, path string) {
			setting, err := os.ReadFile("/proc/sys/fs/inotify/max_queued_events")
			require.NoError(t, err)
			capacity, err := strconv.Atoi(strings.TrimSpace(string(setting)))
			require.NoError(t, err)
			paths := []string{filepath.Join(path, "a"), filepath.Join(path, "b")}
			require.NoError(t, errors.Join(os.WriteFile(paths[0], nil, 0o600), os.WriteFile(paths[1], nil, 0o600)))
			w.mutex.Lock()
			defer w.mutex.Unlock()
			for index := range capacity + 1 {
				require.NoError(t, os.Truncate(paths[index%2], 0)) // The kernel merges only equal neighbors.
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, path := watchDirectory(t)
			loseEvents(t, w, path)
			require.True(t, w.TakeChanges(path).IsUnknown)
			require.Equal(t, Changes{}, w.TakeChanges(path))
		})
	}
}

func TestFilesThatPredateTheProcessAreAllReturnedWithinFourChecks(t *testing.T) {
	const fileCount = 10 * MaxStartChecks
	w, path := NewWatcher(vfs.Default, slog.Default()), t.TempDir()
	t.Cleanup(w.Close)
	for index := range fileCount {
		require.NoError(t, os.WriteFile(filepath.Join(path, strconv.Itoa(index)), nil, 0o600))
	}
	checkedCount := fileCount - len(w.TakeChanges(path).postponed)
	for range 3 {
		checkedCount += len(w.TakeChanges(path).Names)
	}
	require.Equal(t, fileCount, checkedCount)
}
