package filesystem

import (
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"plenum/internal/recycle"
)

const (
	// DirectAlignment divides the offset and the size of a direct write.
	DirectAlignment = recycle.HugeBufferAlignment
	// maxDirectWriteBytes is the size of a huge page.
	maxDirectWriteBytes = 2 << 20
	// A file gets at least minExtentCount extents of up to maxExtentBytes. extentUnit is the largest block size of XFS.
	minExtentCount, maxExtentBytes, extentUnit = 8, 16 << 20, 64 << 10
)

// EnableDirectWrites makes the writes to file bypass the page cache, and reports whether it did. That needs a kernel and
// file system that state their support, as ext4 and XFS do from Linux 6.1 on. Only WriteDirectly may write the file then.
// The file must be empty, and is expected to grow to about finalBytes.
func EnableDirectWrites(file vfs.File, finalBytes int64) bool {
	var status unix.Statx_t
	if unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &status) != nil || status.Dio_offset_align == 0 ||
		max(status.Dio_offset_align, status.Dio_mem_align) > DirectAlignment {
		return false
	}
	setExtentSize(file, min(maxExtentBytes, finalBytes/minExtentCount&^(extentUnit-1)))
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	return err == nil
}

// setExtentSize makes XFS allocate size bytes at a time, and free the rest when file is closed. Direct writes to several
// files would otherwise interleave their extents. Ext4 needs no such advice, and refuses it.
func setExtentSize(file vfs.File, size int64) {
	// These are FS_IOC_FSGETXATTR, FS_IOC_FSSETXATTR, FS_XFLAG_EXTSIZE and struct fsxattr of linux/fs.h.
	const getAttributes, setAttributes, extentSizeFlag = 0x801c581f, 0x401c5820, 0x800
	var attributes struct {
		flags, extentSize uint32
		_                 [5]uint32
	}
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, file.Fd(), getAttributes, uintptr(unsafe.Pointer(&attributes))); errno == 0 {
		attributes.flags, attributes.extentSize = attributes.flags|extentSizeFlag, uint32(size)
		_, _, _ = unix.Syscall(unix.SYS_IOCTL, file.Fd(), setAttributes, uintptr(unsafe.Pointer(&attributes)))
	}
}

// WriteDirectly writes the concatenation of parts at offset, in calls of at most pieceBytes. Each of these three sizes
// is a multiple of DirectAlignment. The parts are copied into huge pages, so they need no alignment themselves.
func WriteDirectly(file vfs.File, offset int64, parts [][]byte, pieceBytes int64) error {
	size := int(min(pieceBytes, maxDirectWriteBytes))
	buffer, pooled := recycle.GetAlignedBuffer(size)
	defer recycle.PutBuffer(pooled)
	for len(parts) > 0 {
		length := 0
		for len(parts) > 0 && (length < size || len(parts[0]) == 0) {
			count := copy(buffer[length:], parts[0])
			if length, parts[0] = length+count, parts[0][count:]; len(parts[0]) == 0 {
				parts = parts[1:]
			}
		}
		if _, err := file.WriteAt(buffer[:length], offset); err != nil {
			return err
		}
		offset += int64(length)
	}
	return nil
}
