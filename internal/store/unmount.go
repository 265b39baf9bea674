package store

import (
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"plenum/internal/replica"
	"plenum/internal/store/commitlog"
	"plenum/internal/store/datadir"
	"plenum/internal/store/filesystem"
	"plenum/internal/store/keyindex"
)

// This file lets the log and the index outlast a brief unmount of the data disk (journal/bug-brief-data-unmount-stops-store.md).

// maxAbsentCheckCount times Options.CheckInterval is the longest that the data directory may be absent.
const maxAbsentCheckCount = 2

// newDataFS returns the file system of the data directory of s.
func newDataFS(s *Store) vfs.FS {
	files := s.options.FS
	if vfs.Root(files) != vfs.Default { // Only the operating system's has mounts.
		return files
	}
	getPath := func(name string) string { return files.PathJoin(s.options.Directory, name) }
	directories := []string{getPath(commitlog.DirectoryName), getPath(keyindex.DirectoryName)}
	return filesystem.WithUnmountRetries(files, directories, func() bool { return waitForDataDirectory(s) })
}

// waitForDataDirectory reports whether the data directory of a serving store was absent and has returned. If that takes too long, it stops the store.
func waitForDataDirectory(s *Store) (hasReturned bool) {
	for started := time.Now(); s.lifecycle.IsServing() && s.isDirectoryAbsent(); hasReturned = true {
		if time.Since(started) >= maxAbsentCheckCount*s.options.CheckInterval {
			_ = s.lifecycle.Fail(fmt.Errorf("%s: %s", s.options.Directory, replica.AbsentDataDirectoryProblem))
		}
		if s.lifecycle.Sleep(s.running, datadir.RetryInterval) != nil {
			return false
		}
	}
	return hasReturned && s.lifecycle.IsServing()
}
