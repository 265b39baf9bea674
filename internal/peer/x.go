package peer

import (
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

var xHandoff = strings.Contains(os.Getenv("X"), "H")
var xSplice = strings.Contains(os.Getenv("X"), "V")

func (s *socket) splice(data []byte) (err error) {
	if s.pipe[0] == 0 {
		unix.Pipe2(s.pipe[:], unix.O_CLOEXEC)
		unix.FcntlInt(uintptr(s.pipe[1]), unix.F_SETPIPE_SZ, 1<<20)
	}
	total := len(s.output) + len(data)
	if len(s.output) > 0 {
		unix.Write(s.pipe[1], s.output)
		s.output = s.output[:0]
	}
	v := unix.Iovec{Base: &data[0]}
	v.SetLen(len(data))
	if n, err := unix.Vmsplice(s.pipe[1], []unix.Iovec{v}, 0); n != len(data) {
		panic(err)
	}
	var e error
	err = s.raw.Write(func(fd uintptr) bool {
		for total > 0 {
			n, err := unix.Splice(s.pipe[0], nil, int(fd), nil, total, unix.SPLICE_F_NONBLOCK)
			if err == unix.EAGAIN {
				return false
			} else if err == unix.EINTR {
				continue
			} else if err != nil {
				e = err
				return true
			}
			total -= int(n)
		}
		return true
	})
	if err == nil {
		err = e
	}
	return err
}
