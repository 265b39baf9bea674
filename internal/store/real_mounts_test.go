package store

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestReplacedBodyDirectoryIsNoticedBeforeThePeriodicCheck(t *testing.T) {
	t.Parallel()
	options, _ := makeLinkedOptions(t)
	path := filepath.Join(t.TempDir(), "disk")
	require.NoError(t, os.Mkdir(path, 0o700))
	options.BodyDirectories, options.CheckInterval = []string{path, t.TempDir()}, time.Hour
	h := openRealDirectory(t, options)
	require.Eventually(t, func() bool { return h.bodyDirectories[1].checkJob.GetState("", "").Progress > 0 }, time.Minute, time.Millisecond)
	isMounted := func() bool { return len(h.bodies.ListDisks(nil)) == 2 }
	require.True(t, isMounted())
	require.NoError(t, os.Rename(path, path+".away"))
	require.Eventually(t, func() bool { return !isMounted() }, time.Minute, time.Millisecond)
	require.NoError(t, os.Rename(path+".away", path))
	require.Eventually(t, isMounted, time.Minute, time.Millisecond)
}

// descriptorRecordingFS notes the directories whose descriptors are taken, which only syncfs needs.
type descriptorRecordingFS struct {
	vfs.FS
	paths *sync.Map
}

func (f descriptorRecordingFS) Unwrap() vfs.FS { return f.FS }

func (f descriptorRecordingFS) OpenDir(path string) (vfs.File, error) {
	directory, err := f.FS.OpenDir(path)
	return descriptorRecordingFile{directory, func() { f.paths.Store(path, true) }}, err
}

type descriptorRecordingFile struct {
	vfs.File
	recordUse func()
}

func (f descriptorRecordingFile) Fd() uintptr {
	f.recordUse()
	return f.File.Fd()
}

func TestStartSyncsTheFileSystemsOfACopiedNode(t *testing.T) {
	t.Parallel()
	options, _ := makeLinkedOptions(t)
	options.BodyDirectories = []string{t.TempDir()}
	h := openRealDirectory(t, options)
	h.applyObjects(1, tileSize)
	require.NoError(t, h.Close())
	files := descriptorRecordingFS{vfs.Default, new(sync.Map)}
	options.FS = files
	openRealDirectory(t, options)
	for _, path := range []string{options.Directory, options.BodyDirectories[0]} {
		_, isSynced := files.paths.Load(path)
		require.True(t, isSynced, path)
	}
}
