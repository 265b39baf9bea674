package testcluster

import (
	"io/fs"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// BlockBytes is the unit in which files occupy a node's disk.
const BlockBytes = 4096

func roundUpToBlock(size int64) int64 { return (size + BlockBytes - 1) / BlockBytes * BlockBytes }

// diskSize is the part of a disk's state that outlasts its content.
type diskSize struct {
	// externalBytes is the space that the files of other programs occupy.
	capacityBytes, externalBytes atomic.Int64
	hasFailed                    atomic.Bool
	// mounted has the body disks, by path.
	mounted map[string]*diskSize
}

// allocation is the space of one file. It is freed once the file has neither a
// name nor an open descriptor.
type allocation struct {
	disk *diskSize
	// bytes includes preallocatedBytes, which can exceed the file's size.
	bytes, preallocatedBytes int64
	// holeBytes of bytes have been freed by PunchHole.
	holeBytes      int64
	referenceCount int
}

// volume is a file system as one process sees it: with a capacity, and with a
// limit on open descriptors.
type volume struct {
	*vfs.MemFS
	size *diskSize

	mutex                            sync.Mutex
	allocations                      map[string]*allocation
	usedBytes                        map[*diskSize]int64
	descriptorCount, descriptorLimit int
}

// newVolume measures files. Those that previous had preallocated stay so.
func newVolume(files *vfs.MemFS, size *diskSize, previous *volume) (*volume, error) {
	v := &volume{
		MemFS: files, size: size, allocations: map[string]*allocation{}, usedBytes: map[*diskSize]int64{},
		descriptorLimit: math.MaxInt,
	}
	return v, walkFiles(files, "/", func(path string, isDirectory bool) error {
		if isDirectory {
			return nil
		}
		return v.measureFileLocked(path, previous.getPreallocatedBytes(path))
	})
}

// measureFileLocked accounts for a file that was not written through v.
func (v *volume) measureFileLocked(path string, preallocatedBytes int64) error {
	info, err := v.Stat(path)
	if err != nil {
		return err
	}
	a := &allocation{disk: v.size.findDisk(path), preallocatedBytes: preallocatedBytes, referenceCount: 1}
	a.bytes = max(a.preallocatedBytes, roundUpToBlock(info.Size()))
	a.holeBytes, err = countHoleBytes(v.MemFS, path)
	v.allocations[path] = a
	v.usedBytes[a.disk] += a.bytes - a.holeBytes
	return err
}

func (v *volume) getPreallocatedBytes(path string) int64 {
	if v == nil {
		return 0
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if a := v.allocations[path]; a != nil {
		return a.preallocatedBytes
	}
	return 0
}

func (v *volume) getUsedBytes() int64 { return v.getUsedBytesOn(v.size) }

func (v *volume) getUsedBytesOn(disk *diskSize) int64 {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.usedBytes[disk]
}

func (v *volume) getFreeBytesLocked(disk *diskSize) int64 {
	return max(0, disk.capacityBytes.Load()-disk.externalBytes.Load()-v.usedBytes[disk]) / BlockBytes * BlockBytes
}

func (v *volume) fillDisk(disk *diskSize, freeBytes int64) {
	disk.externalBytes.Store(max(0, disk.capacityBytes.Load()-v.getUsedBytesOn(disk)-freeBytes))
}

func (v *volume) setFreeDescriptors(count int) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.descriptorLimit = v.descriptorCount + min(count, math.MaxInt-v.descriptorCount)
}

// GetDiskUsage prefers a value that a test has set with TestingSetDiskUsage.
func (v *volume) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if usage, err := v.MemFS.GetDiskUsage(path); err == nil {
		return usage, nil
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	disk := v.size.findDisk(path)
	total, free := uint64(disk.capacityBytes.Load()), uint64(v.getFreeBytesLocked(disk))
	return vfs.DiskUsage{AvailBytes: free, TotalBytes: total, UsedBytes: total - free}, nil
}

func (v *volume) releaseLocked(a *allocation) {
	if a == nil {
		return
	}
	a.referenceCount--
	if a.referenceCount == 0 {
		v.usedBytes[a.disk] -= a.bytes - a.holeBytes
	}
}

// unlinkLocked drops the names of path and of everything under it, and returns
// their allocations by the rest of the name.
func (v *volume) unlinkLocked(path string) map[string]*allocation {
	if a := v.allocations[path]; a != nil {
		delete(v.allocations, path)
		return map[string]*allocation{"": a}
	}
	unlinked := map[string]*allocation{}
	for name, a := range v.allocations {
		if strings.HasPrefix(name, path+"/") {
			unlinked[name[len(path):]] = a
			delete(v.allocations, name)
		}
	}
	return unlinked
}

func (v *volume) checkDescriptorsLocked(path string) error {
	if v.descriptorCount >= v.descriptorLimit {
		return &fs.PathError{Op: "open", Path: path, Err: syscall.EMFILE}
	}
	return nil
}

// openFile accounts for the file that open returns. replaces means that open
// puts a new file under path.
func (v *volume) openFile(path string, replaces bool, open func() (vfs.File, error)) (vfs.File, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if err := v.checkDescriptorsLocked(path); err != nil {
		return nil, err
	}
	file, err := open()
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	a := v.allocations[path]
	if a == nil || replaces {
		v.releaseLocked(a)
		a = &allocation{disk: v.size.findDisk(path)}
		if !info.IsDir() {
			a.bytes, a.referenceCount = roundUpToBlock(info.Size()), 1
			v.allocations[path] = a
			v.usedBytes[a.disk] += a.bytes
		}
	}
	a.referenceCount++
	v.descriptorCount++
	return &volumeFile{File: &appendingFile{File: file}, volume: v, path: path, allocation: a}, nil
}

func (v *volume) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return v.openFile(path, true, func() (vfs.File, error) { return v.MemFS.Create(path, category) })
}

func (v *volume) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return v.openFile(path, false, func() (vfs.File, error) { return v.MemFS.Open(path, options...) })
}

func (v *volume) OpenReadWrite(path string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	return v.openFile(path, false, func() (vfs.File, error) { return v.MemFS.OpenReadWrite(path, category) })
}

func (v *volume) OpenDir(path string) (vfs.File, error) {
	return v.openFile(path, false, func() (vfs.File, error) { return v.MemFS.OpenDir(path) })
}

func (v *volume) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := v.Rename(oldPath, newPath); err != nil {
		return nil, err
	}
	return v.OpenReadWrite(newPath, category)
}

// List needs a descriptor, as reading a real directory does.
func (v *volume) List(path string) ([]string, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if err := v.checkDescriptorsLocked(path); err != nil {
		return nil, err
	}
	return v.MemFS.List(path)
}

func (v *volume) removePath(path string, remove func(string) error) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if err := remove(path); err != nil {
		return err
	}
	for _, a := range v.unlinkLocked(path) {
		v.releaseLocked(a)
	}
	return nil
}

func (v *volume) Remove(path string) error { return v.removePath(path, v.MemFS.Remove) }

func (v *volume) RemoveAll(path string) error { return v.removePath(path, v.MemFS.RemoveAll) }

func (v *volume) Rename(oldPath, newPath string) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if err := v.MemFS.Rename(oldPath, newPath); err != nil {
		return err
	}
	for suffix, a := range v.unlinkLocked(oldPath) {
		v.releaseLocked(v.allocations[newPath+suffix])
		v.allocations[newPath+suffix] = a
	}
	return nil
}

func (v *volume) Link(oldPath, newPath string) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	err := v.MemFS.Link(oldPath, newPath)
	if a := v.allocations[oldPath]; err == nil && a != nil {
		a.referenceCount++
		v.allocations[newPath] = a
	}
	return err
}

// volumeFile is an open file of a volume.
type volumeFile struct {
	vfs.File
	volume     *volume
	path       string
	allocation *allocation
	// position is the offset of the next Read or Write.
	position int64
}

// allocate extends the file's space toward offset+length, and returns how many
// of those length bytes it covers. The error is ENOSPC if that is not all.
func (f *volumeFile) allocate(offset, length int64) (int64, error) {
	v, a := f.volume, f.allocation
	v.mutex.Lock()
	defer v.mutex.Unlock()
	addedBytes := min(max(0, roundUpToBlock(offset+length)-a.bytes), v.getFreeBytesLocked(a.disk))
	a.bytes += addedBytes
	v.usedBytes[a.disk] += addedBytes
	if a.bytes < offset+length {
		return max(0, a.bytes-offset), &fs.PathError{Op: "write", Path: f.path, Err: syscall.ENOSPC}
	}
	return length, nil
}

// writePart writes as much of data as fits on the disk.
func (f *volumeFile) writePart(data []byte, offset int64, write func([]byte) (int, error)) (int, error) {
	length, spaceErr := f.allocate(offset, int64(len(data)))
	if length == 0 {
		return 0, spaceErr
	}
	count, err := write(data[:length])
	if err != nil {
		return count, err
	}
	return count, spaceErr
}

func (f *volumeFile) Write(data []byte) (int, error) {
	count, err := f.writePart(data, f.position, f.File.Write)
	f.position += int64(count)
	return count, err
}

func (f *volumeFile) WriteAt(data []byte, offset int64) (int, error) {
	return f.writePart(data, offset, func(part []byte) (int, error) { return f.File.WriteAt(part, offset) })
}

func (f *volumeFile) Read(buffer []byte) (int, error) {
	count, err := f.File.Read(buffer)
	f.position += int64(count)
	return count, err
}

// Preallocate keeps the file's size. After ENOSPC the file keeps the blocks that
// it got, as on ext4.
func (f *volumeFile) Preallocate(offset, length int64) error {
	_, err := f.allocate(offset, length)
	f.volume.mutex.Lock()
	defer f.volume.mutex.Unlock()
	f.allocation.preallocatedBytes = f.allocation.bytes
	return err
}

func (f *volumeFile) Close() error {
	f.volume.mutex.Lock()
	defer f.volume.mutex.Unlock()
	f.volume.descriptorCount--
	f.volume.releaseLocked(f.allocation)
	return f.File.Close()
}
