package bodies

import (
	"os"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
	"plenum/internal/recycle"
)

var x = os.Getenv("X")

func xHas(s string) bool { return strings.Contains(x, s) }

func xAdvise(w *writer) { unix.Fadvise(int(w.handle.Fd()), 0, 0, unix.FADV_DONTNEED) }

func align(b []byte) []byte { return b[-uintptr(unsafe.Pointer(&b[0]))&(Alignment-1):] }

func xWriteDirect(w *writer, b *Body, offset int64) error {
	fd := int(w.handle.Fd())
	if offset == 0 {
		unix.FcntlInt(uintptr(fd), unix.F_SETFL, unix.O_DIRECT)
	}
	size := AlignUp(b.getSize())
	if xHas("P") && offset+size > w.allocated {
		unix.Fallocate(fd, 0, w.allocated, 32<<20)
		w.allocated += 32 << 20
	}
	prefix := 0
	if len(align(b.Data)) == len(b.Data) {
		prefix = len(b.Data) &^ (Alignment - 1)
	}
	buffer := recycle.GetBuffer(int(size) - prefix + Alignment)
	defer recycle.PutBuffer(buffer)
	tail := align(*buffer)[:int(size)-prefix]
	n := copy(tail, b.Data[prefix:])
	n += copy(tail[n:], b.Trailer)
	clear(tail[n:])
	v := [][]byte{b.Data[:prefix], tail}
	if prefix == 0 {
		v = v[1:]
	}
	_, err := unix.Pwritev(fd, v, offset)
	return err
}

func xReadDirect(fd uintptr, data []byte, offset int64) (int, error) {
	unix.FcntlInt(fd, unix.F_SETFL, unix.O_DIRECT)
	start := offset &^ (Alignment - 1)
	size := AlignUp(offset+int64(len(data))) - start
	buffer := recycle.GetBuffer(int(size) + Alignment)
	defer recycle.PutBuffer(buffer)
	t := align(*buffer)[:size]
	_, err := unix.Pread(int(fd), t, start)
	return copy(data, t[offset-start:]), err
}
