package testcluster

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// DataDirectory is the store's directory on every node's file system.
const DataDirectory = "/data"

// diskUsage is what every file system reports: far from full.
var diskUsage = vfs.DiskUsage{AvailBytes: 1 << 40, TotalBytes: 1 << 40}

// Disk is a copy of a node's disk.
type Disk struct{ files *vfs.MemFS }

// CopyDisk returns the synced content of the node's disk, as a snapshot of the
// block device would. The node may be running.
func (n *Node) CopyDisk() Disk { return Disk{n.GetFS().CrashClone(vfs.CrashCloneCfg{})} }

// RestoreDisk kills the node's process and replaces its disk with a copy. The
// witness stays; call LosePower too for a reboot.
func (n *Node) RestoreDisk(disk Disk) {
	n.Kill()
	n.setFS(disk.files.CrashClone(vfs.CrashCloneCfg{}))
}

// WipeDisk kills the node's process and empties its disk. The witness stays.
func (n *Node) WipeDisk() { n.RestoreDisk(Disk{vfs.NewCrashableMem()}) }

// CorruptContent flips a bit in each occurrence of content on the node's disk,
// and returns their number. Pass some bytes that only one body has. A body that
// is small enough for the index may not be found, or may corrupt the index.
func (n *Node) CorruptContent(content []byte) int {
	files, count := n.GetFS(), 0
	require.NoError(n.cluster.t, walkFiles(files, "/", func(path string, isDirectory bool) error {
		if isDirectory {
			return nil
		}
		data, err := readFile(files, path)
		for offset := 0; err == nil; count++ {
			index := bytes.Index(data[offset:], content)
			if index < 0 {
				break
			}
			offset += index + 1
			err = writeSynced(files, path, []byte{content[0] ^ 1}, int64(offset-1))
		}
		return err
	}))
	return count
}

// walkFiles visits directory and everything under it in a fixed order, parents
// first. It skips files that disappear meanwhile.
func walkFiles(files vfs.FS, path string, visit func(path string, isDirectory bool) error) error {
	info, err := files.Stat(path)
	if err == nil {
		err = visit(path, info.IsDir())
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil || !info.IsDir() {
		return err
	}
	names, err := files.List(path)
	slices.Sort(names)
	for _, name := range names {
		err = errors.Join(err, walkFiles(files, files.PathJoin(path, name), visit))
	}
	return err
}

func readFile(files vfs.FS, path string) ([]byte, error) {
	file, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var content bytes.Buffer
	_, err = io.Copy(&content, file)
	return content.Bytes(), err
}

func writeSynced(files vfs.FS, path string, data []byte, offset int64) error {
	file, err := files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.WriteAt(data, offset)
	return errors.Join(err, file.Sync())
}

// cloneAfterPowerLoss returns the synced state of files and each unsynced block
// or directory entry with a probability of unsyncedPercent.
func cloneAfterPowerLoss(files *vfs.MemFS, unsyncedPercent int, seed uint64) *vfs.MemFS {
	return files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(seed, 0))})
}

// cloneWithPageCache returns a copy of files in which unsynced writes are
// readable and still unsynced, which CrashClone alone cannot produce. It syncs
// the directories of files, so the caller must discard files.
func cloneWithPageCache(files *vfs.MemFS) (*vfs.MemFS, error) {
	clone := cloneAfterPowerLoss(files, 0, 0)
	err := walkFiles(files, "/", func(path string, isDirectory bool) error {
		if !isDirectory {
			return nil
		}
		directory, err := files.OpenDir(path)
		if err != nil {
			return err
		}
		return errors.Join(directory.Sync(), directory.Close())
	})
	// Both have the current file names.
	synced, cached := cloneAfterPowerLoss(files, 0, 0), cloneAfterPowerLoss(files, 100, 0)

	err = errors.Join(err, walkFiles(clone, "/", func(path string, _ bool) error {
		if _, err := synced.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return errors.Join(clone.RemoveAll(path), fs.ErrNotExist)
	}))
	return clone, errors.Join(err, walkFiles(synced, "/", func(path string, isDirectory bool) error {
		if isDirectory {
			return clone.MkdirAll(path, 0o755)
		}
		return copyWithPageCache(clone, synced, cached, path)
	}))
}

func copyWithPageCache(clone, synced, cached *vfs.MemFS, path string) error {
	syncedData, syncedErr := synced.UnsafeGetFileDataBuffer(path)
	cachedData, cachedErr := cached.UnsafeGetFileDataBuffer(path)
	if err := errors.Join(syncedErr, cachedErr); err != nil {
		return err
	}
	file, err := clone.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if existing, _ := clone.UnsafeGetFileDataBuffer(path); !bytes.Equal(existing, syncedData) {
		// The name refers to a new file, and the directory has not been synced.
		file.Close()
		if file, err = clone.Create(path, vfs.WriteCategoryUnspecified); err != nil {
			return err
		}
		_, err = file.Write(syncedData)
		err = errors.Join(err, file.Sync())
	}
	defer file.Close()
	if !bytes.Equal(cachedData, syncedData) {
		_, writeErr := file.WriteAt(cachedData, 0)
		err = errors.Join(err, writeErr)
	}
	return err
}
