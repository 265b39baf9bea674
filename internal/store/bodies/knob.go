package bodies

import (
	"golang.org/x/sys/unix"
	"os"
	"strconv"
	"unsafe"
)

func Knob(n string, d int) int {
	if v, e := strconv.Atoi(os.Getenv("K_" + n)); e == nil {
		return v
	}
	return d
}

var spread, asyncEvict, writeback, prealloc, direct, pad = Knob("S", 0), Knob("E", 0), Knob("B", 0), Knob("P", 0), Knob("D", 0), Knob("V", 0)
var pages = make(chan []byte, 256)
var zeros [Alignment]byte

func xWrite(w *writer, b *Body, offset int64) (err error) {
	fd := int(w.handle.Fd())
	size := AlignUp(b.getSize())
	if prealloc > 0 && offset+size > w.allocated {
		if prealloc == 1 {
			unix.Fallocate(fd, 0, w.allocated, 32<<20)
		} else {
			unix.Ftruncate(fd, w.allocated+32<<20)
		}
		w.allocated += 32 << 20
	}
	if direct > 0 {
		if offset == 0 {
			unix.FcntlInt(uintptr(fd), unix.F_SETFL, unix.O_DIRECT)
		}
		var p []byte
		select {
		case p = <-pages:
		default:
			m, _ := unix.Mmap(-1, 0, 12<<20, 3, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
			p = m[-uintptr(unsafe.Pointer(&m[0]))%(2<<20):][:10<<20]
			unix.Madvise(p, unix.MADV_HUGEPAGE)
		}
		n := copy(p, b.Data)
		n += copy(p[n:], b.Trailer)
		clear(p[n:size])
		_, err = unix.Pwrite(fd, p[:size], offset)
		pages <- p
		return err
	}
	if pad > 0 {
		_, err = unix.Pwritev(fd, [][]byte{b.Data, b.Trailer, zeros[:size-b.getSize()]}, offset)
	} else {
		if _, err = w.handle.WriteAt(b.Data, offset); err != nil {
			return err
		}
		_, err = w.handle.WriteAt(b.Trailer, offset+int64(len(b.Data)))
	}
	if writeback > 0 && size >= int64(writeback)<<10 {
		unix.SyncFileRange(fd, offset, size, unix.SYNC_FILE_RANGE_WRITE)
	}
	return err
}
