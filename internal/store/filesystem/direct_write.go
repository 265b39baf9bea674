package filesystem

import (
	"errors"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"plenum/internal/recycle"
)

const (
	// DirectAlignment divides the offset and the size of a direct write.
	DirectAlignment = recycle.HugeBufferAlignment
	// maxCopiedBytes is the size of a huge page.
	maxCopiedBytes = 2 << 20
	// A file gets at least minExtentCount extents of up to maxExtentBytes. extentUnit is the largest block size of XFS.
	minExtentCount, maxExtentBytes, extentUnit = 8, 16 << 20, 64 << 10
)

// descriptorFile is a vfs.File or an *os.File.
type descriptorFile interface{ Fd() uintptr }

// EnableDirectWrites makes the writes to file bypass the page cache, and reports whether it did. That needs a kernel and
// file system that state their support, as ext4 and XFS do from Linux 6.1 on. Only WriteDirectly may write the file then.
// The file must be empty, and is expected to grow to about finalBytes.
func EnableDirectWrites(file descriptorFile, finalBytes int64) bool {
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
func setExtentSize(file descriptorFile, size int64) {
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
// is a multiple of DirectAlignment. The device reads the aligned blocks of recycle.RequestArena in place, and all else from a copy in huge pages.
func WriteDirectly(file descriptorFile, offset int64, parts [][]byte, pieceBytes int64) error {
	return alignParts(parts, int(pieceBytes), func(vector [][]byte) error {
		for len(vector) > 0 {
			count, err := unix.Pwritev(int(file.Fd()), vector, offset)
			if errors.Is(err, unix.EINTR) {
				continue
			} else if err != nil {
				return os.NewSyscallError("pwritev", err)
			}
			vector, offset = skipBytes(vector, count), offset+int64(count)
		}
		return nil
	})
}

// skipBytes removes count bytes from the start of parts, and then the empty parts there.
func skipBytes(parts [][]byte, count int) [][]byte {
	for ; len(parts) > 0 && count >= len(parts[0]); parts = parts[1:] {
		count -= len(parts[0])
	}
	if len(parts) > 0 {
		parts[0] = parts[0][count:]
	}
	return parts
}

// countInPlaceBytes returns the length of the prefix of part that needs no copy if it starts a block of the file.
func countInPlaceBytes(part []byte) int {
	if !recycle.RequestArena.Contains(part) || uintptr(unsafe.Pointer(unsafe.SliceData(part)))%DirectAlignment != 0 {
		return 0
	}
	return len(part) &^ (DirectAlignment - 1)
}

// alignParts passes the concatenation of parts to write, as vectors of aligned blocks with at most pieceBytes each.
func alignParts(parts [][]byte, pieceBytes int, write func(vector [][]byte) error) error {
	copiedBytes := 0
	for _, part := range parts {
		copiedBytes += len(part) - countInPlaceBytes(part)
	}
	buffer, pooled := recycle.GetAlignedBuffer(min(max(copiedBytes, DirectAlignment), pieceBytes, maxCopiedBytes))
	defer recycle.PutBuffer(pooled)
	for parts = skipBytes(parts, 0); len(parts) > 0; {
		var vector [][]byte
		// The bytes of buffer from start to end are not in vector yet.
		start, end := 0, 0
		for remainingBytes := pieceBytes; len(parts) > 0 && remainingBytes > 0 && end < len(buffer); {
			part := parts[0][:min(len(parts[0]), remainingBytes)]
			count := countInPlaceBytes(part)
			if count > 0 && end%DirectAlignment == 0 {
				vector, start = append(vector, buffer[start:end], part[:count]), end
			} else {
				count = copy(buffer[end:], part)
				end += count
			}
			parts, remainingBytes = skipBytes(parts, count), remainingBytes-count
		}
		// An empty element would have an unaligned address.
		vector = slices.DeleteFunc(append(vector, buffer[start:end]), func(blocks []byte) bool { return len(blocks) == 0 })
		if err := write(vector); err != nil {
			return err
		}
	}
	return nil
}
