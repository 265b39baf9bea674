package testcluster

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/replica"
	"plenum/internal/store/bodies"
	"plenum/internal/store/filesystem"
)

// BodyDisk is a directory of a node's file system that has a capacity and faults of its own.
// The node's CopyDisk, RestoreDisk, WipeDisk, FillDisk and FreeDisk include its body disks.
type BodyDisk struct {
	Path string

	node *Node
	size diskSize
}

func (n *Node) addBodyDisks(count int) {
	n.diskSize.mounted = map[string]*diskSize{}
	for index := range count {
		d := &BodyDisk{Path: fmt.Sprintf("/disk-%d", index), node: n}
		d.size.capacityBytes.Store(n.diskSize.capacityBytes.Load())
		n.BodyDisks, n.diskSize.mounted[d.Path] = append(n.BodyDisks, d), &d.size
	}
}

func (n *Node) listBodyDirectories() (paths []string) {
	for _, d := range n.BodyDisks {
		paths = append(paths, d.Path)
	}
	return paths
}

// newEmptyFS returns a file system that has only the node's mount points.
func (n *Node) newEmptyFS() *vfs.MemFS {
	files := vfs.NewCrashableMem()
	for _, d := range n.BodyDisks {
		require.NoError(n.cluster.t, errors.Join(files.MkdirAll(d.Path, 0o755), filesystem.SyncDirectory(files, "/")))
	}
	return files
}

// findDisk returns the disk that holds path: s, or one that is mounted in it.
func (s *diskSize) findDisk(path string) *diskSize {
	name, _, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/")
	if mounted := s.mounted["/"+name]; mounted != nil {
		return mounted
	}
	return s
}

// checkFailure returns EIO if the disk that holds path has failed.
func (s *diskSize) checkFailure(path string) error {
	if s.findDisk(path).hasFailed.Load() {
		return &fs.PathError{Op: "access", Path: path, Err: syscall.EIO}
	}
	return nil
}

// SetFailed makes all operations on the disk fail with EIO, or work again. That outlasts crashes.
func (d *BodyDisk) SetFailed(hasFailed bool) { d.size.hasFailed.Store(hasFailed) }

// Fill is Node.FillDisk for this disk alone.
func (d *BodyDisk) Fill(freeBytes int64) { d.node.getVolume().fillDisk(&d.size, freeBytes) }

// GetUsedBytes returns the space that the node's files occupy on the disk.
func (d *BodyDisk) GetUsedBytes() int64 { return d.node.getVolume().getUsedBytesOn(&d.size) }

// GetStatus returns what the store of a running node reports about the disk.
func (d *BodyDisk) GetStatus() replica.DiskStatus {
	for _, status := range d.node.GetStatus().Disks {
		if status.Path == d.Path {
			return status
		}
	}
	require.FailNow(d.node.cluster.t, "the status lacks a disk", "node %d, path %s", d.node.Member, d.Path)
	return replica.DiskStatus{}
}

// Lose leaves the empty mount point of the disk. A running process keeps its open files.
func (d *BodyDisk) Lose() {
	d.node.replaceDirectory(d.Path, vfs.NewMem())
	d.SetFailed(false)
}

// Replace puts a new disk in the disk's place, as an operator would. The node may be running.
func (d *BodyDisk) Replace() {
	files := vfs.NewMem()
	require.NoError(d.node.cluster.t, files.MkdirAll(d.Path, 0o755))
	require.NoError(d.node.cluster.t, writeSynced(files, files.PathJoin(d.Path, bodies.NewDiskName), nil, 0))
	d.node.replaceDirectory(d.Path, files)
	d.SetFailed(false)
}

// RestoreDirectory kills the node's process, and replaces only DataDirectory or the Path
// of a BodyDisk with its state in disk.
func (n *Node) RestoreDirectory(path string, disk Disk) {
	n.Kill()
	n.replaceDirectory(path, disk.files)
}

// replaceDirectory durably gives a top-level directory the content that it has in source.
func (n *Node) replaceDirectory(directory string, source *vfs.MemFS) {
	v := n.getVolume()
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, a := range v.unlinkLocked(directory) {
		v.releaseLocked(a)
	}
	files, directories := v.MemFS, []string{"/"}
	err := errors.Join(files.RemoveAll(directory), files.MkdirAll(directory, 0o755))
	err = errors.Join(err, walkFiles(source, directory, func(path string, isDirectory bool) error {
		if isDirectory {
			directories = append(directories, path)
			return files.MkdirAll(path, 0o755)
		}
		data, err := readFile(source, path)
		return errors.Join(err, writeSynced(files, path, data, 0), v.measureFileLocked(path, 0))
	}))
	for _, path := range directories {
		err = errors.Join(err, filesystem.SyncDirectory(files, path))
	}
	require.NoError(n.cluster.t, err, "replace %s on node %d", directory, n.Member)
}
