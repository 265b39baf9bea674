package testcluster

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"plenum/internal/store/commitlog"
)

// DataDirectory is the store's directory on every node's file system.
const DataDirectory = "/data"

// defaultDiskBytes is the default of Options.DiskBytes.
const defaultDiskBytes = 1 << 40

// Disk is a copy of a node's disk.
type Disk struct{ files *vfs.MemFS }

// CopyDisk returns the synced content of the node's disk, as a snapshot of the
// block device would. The node may be running.
func (n *Node) CopyDisk() Disk { return Disk{n.GetFS().CrashClone(vfs.CrashCloneCfg{})} }

// RestoreDisk kills the node's process and replaces its disk with a copy. The
// witness stays; call LosePower too for a reboot.
func (n *Node) RestoreDisk(disk Disk) {
	n.Kill()
	n.setFS(disk.files.CrashClone(vfs.CrashCloneCfg{}), nil)
}

// WipeDisk kills the node's process and empties its disk. The witness stays.
func (n *Node) WipeDisk() { n.RestoreDisk(Disk{n.newEmptyFS()}) }

// SetDiskBytes sets the capacity of the node's disk. A write that does not fit
// stores what does, and fails with ENOSPC. Files occupy whole blocks of
// BlockBytes, and a removed file keeps them until it is closed.
func (n *Node) SetDiskBytes(capacityBytes int64) { n.diskSize.capacityBytes.Store(capacityBytes) }

// GetUsedBytes returns the space that the node's own files occupy, apart from its BodyDisks.
func (n *Node) GetUsedBytes() int64 { return n.getVolume().getUsedBytes() }

// FillDisk lets another program occupy all but freeBytes of the disk. Space that
// the node frees afterwards is available again. Like the capacity, the other
// program's files outlast crashes, restores and wipes.
func (n *Node) FillDisk(freeBytes int64) {
	n.getVolume().fillDisk(&n.diskSize, freeBytes)
	for _, disk := range n.BodyDisks {
		disk.Fill(freeBytes)
	}
}

// FreeDisk undoes FillDisk.
func (n *Node) FreeDisk() {
	n.diskSize.externalBytes.Store(0)
	for _, disk := range n.BodyDisks {
		disk.size.externalBytes.Store(0)
	}
}

// LimitDescriptors lets the node's process open only freeCount more files than it
// has open now. Further attempts fail with EMFILE, until ReleaseDescriptors or a crash.
func (n *Node) LimitDescriptors(freeCount int) { n.getVolume().setFreeDescriptors(freeCount) }

// ReleaseDescriptors undoes LimitDescriptors.
func (n *Node) ReleaseDescriptors() { n.LimitDescriptors(math.MaxInt) }

// CorruptIndex flips a bit in every 64 bytes of each table and manifest of the
// node's index, and returns the number of those files. The next Start detects it.
// A running process detects it only when it reads a block that it has not cached.
func (n *Node) CorruptIndex() int {
	return n.corruptFiles(DataDirectory+"/index", func(path string, data []byte) (offsets []int) {
		if !strings.HasSuffix(path, ".sst") && !strings.Contains(path, "/MANIFEST-") {
			return nil
		}
		for offset := 0; offset < len(data); offset += 64 {
			offsets = append(offsets, offset)
		}
		return offsets
	}).fileCount
}

// CorruptIndexTables flips one random bit in each table of the node's index, and
// returns the number of tables. The damage may stay undetected for any time.
func (n *Node) CorruptIndexTables(random *rand.Rand) int {
	return n.corruptFiles(DataDirectory+"/index", func(path string, data []byte) []int {
		if !strings.HasSuffix(path, ".sst") || len(data) == 0 {
			return nil
		}
		return []int{random.IntN(len(data))}
	}).fileCount
}

// CorruptContent flips a bit in each occurrence of content on the node's disk,
// and returns their number. Pass some bytes that only one body has. A body that
// is small enough for the index may not be found, or may corrupt the index.
func (n *Node) CorruptContent(content []byte) int {
	n.corruptOccurrences(content, isLogMirror) // What they hold depends on the timing of commits, so they do not count.
	return n.CorruptContentExceptMirrors(content)
}

// CorruptContentExceptMirrors is CorruptContent, except that the copies of the last log frames stay intact.
func (n *Node) CorruptContentExceptMirrors(content []byte) int {
	return n.corruptOccurrences(content, func(path string) bool { return !isLogMirror(path) })
}

func isLogMirror(path string) bool { return strings.Contains(path, "/"+commitlog.MirrorPrefix) }

func (n *Node) corruptOccurrences(content []byte, isSelected func(path string) bool) int {
	return n.corruptFiles("/", func(path string, data []byte) (offsets []int) {
		if !isSelected(path) {
			return nil
		}
		for offset := 0; ; offset++ {
			index := bytes.Index(data[offset:], content)
			if index < 0 {
				return offsets
			}
			offset += index
			offsets = append(offsets, offset)
		}
	}).bitCount
}

type corruption struct{ fileCount, bitCount int }

// corruptFiles durably flips one bit at each offset that selectOffsets returns for
// a file under directory.
func (n *Node) corruptFiles(directory string, selectOffsets func(path string, data []byte) []int) (result corruption) {
	files := n.GetFS()
	require.NoError(n.cluster.t, walkFiles(files, directory, func(path string, isDirectory bool) error {
		if isDirectory {
			return nil
		}
		data, err := readFile(files, path)
		if err != nil {
			return err
		}
		offsets := selectOffsets(path, data)
		for _, offset := range offsets {
			err = errors.Join(err, writeSynced(files, path, []byte{data[offset] ^ 1}, int64(offset)))
		}
		result.fileCount += min(1, len(offsets))
		result.bitCount += len(offsets)
		return err
	}))
	return result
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
