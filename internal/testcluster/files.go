package testcluster

import (
	"errors"
	"maps"
	"path"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/store/filesystem"
)

// Files is the content of a node's disks by absolute path, for tests that edit it. A directory
// has the value nil, and an empty file an empty slice.
type Files map[string][]byte

// ListPaths returns the paths in ascending order.
func (f Files) ListPaths() []string { return slices.Sorted(maps.Keys(f)) }

// CopyFiles returns the content of CopyDisk.
func (n *Node) CopyFiles() Files {
	files, disk := Files{}, n.CopyDisk()
	require.NoError(n.cluster.t, walkFiles(disk.files, "/", func(path string, isDirectory bool) error {
		if isDirectory {
			files[path] = nil
			return nil
		}
		data, err := readFile(disk.files, path)
		files[path] = append([]byte{}, data...)
		return err
	}))
	return files
}

// RestoreFiles is RestoreDisk with a disk that has files.
func (n *Node) RestoreFiles(files Files) {
	n.Kill()
	n.setFS(n.makeFS(files), nil)
}

// MountFiles gives the disk the content that it has in files. The node may be running.
func (d *BodyDisk) MountFiles(files Files) { d.node.replaceDirectory(d.Path, d.node.makeFS(files)) }

// makeFS returns a file system in which files are durable.
func (n *Node) makeFS(files Files) *vfs.MemFS {
	result := vfs.NewCrashableMem()
	for _, name := range files.ListPaths() {
		var err error
		if data := files[name]; data == nil {
			err = result.MkdirAll(name, 0o755)
		} else {
			err = writeSynced(result, name, data, 0)
		}
		require.NoError(n.cluster.t, errors.Join(err, filesystem.SyncDirectory(result, path.Dir(name))))
	}
	return result
}
