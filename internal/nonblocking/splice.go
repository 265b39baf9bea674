package nonblocking

import (
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// All pipes together take a quarter of the default of fs.pipe-user-pages-soft.
	maxPipeCount       = 32
	pipeBytes          = 512 << 10
	descriptorsPerPipe = 1024
)

// pipe passes references to pages from this process to a socket. It is empty while it is idle.
type pipe struct{ readEnd, writeEnd int }

// pipes has the idle ones. Nobody waits while holding one, so there are about as many as processors.
var pipes struct {
	sync.Mutex
	idle      []pipe
	openCount int
}

// getPipeLimit leaves a process with a low RLIMIT_NOFILE its descriptors.
var getPipeLimit = sync.OnceValue(func() int {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // It fails only for an invalid argument.
	return int(min(maxPipeCount, limit.Cur/descriptorsPerPipe))
})

// openNullDevice returns the descriptor that takes what a socket has left in a pipe.
var openNullDevice = sync.OnceValues(func() (int, error) { return unix.Open("/dev/null", unix.O_WRONLY|unix.O_CLOEXEC, 0) })

func acquirePipe() (p pipe, isAcquired bool) {
	pipes.Lock()
	defer pipes.Unlock()
	if last := len(pipes.idle) - 1; last >= 0 {
		p, pipes.idle = pipes.idle[last], pipes.idle[:last]
		return p, true
	}
	var ends [2]int
	if pipes.openCount == getPipeLimit() || unix.Pipe2(ends[:], unix.O_NONBLOCK|unix.O_CLOEXEC) != nil {
		return p, false
	}
	pipes.openCount++
	_, _ = unix.FcntlInt(uintptr(ends[1]), unix.F_SETPIPE_SZ, pipeBytes) // A smaller pipe only takes more calls.
	return pipe{ends[0], ends[1]}, true
}

// release discards the unsentBytes in p. It closes p if that fails, because they would reach the next socket.
func (p pipe) release(unsentBytes int) {
	if unsentBytes > 0 {
		if null, err := openNullDevice(); err == nil {
			count, _ := p.spliceTo(uintptr(null), unsentBytes)
			unsentBytes -= count
		}
	}
	pipes.Lock()
	defer pipes.Unlock()
	if unsentBytes == 0 {
		pipes.idle = append(pipes.idle, p)
		return
	}
	pipes.openCount--
	unix.Close(p.readEnd)
	unix.Close(p.writeEnd)
}

func (p pipe) spliceTo(descriptor uintptr, length int) (int, unix.Errno) {
	count, _, errno := unix.RawSyscall6(unix.SYS_SPLICE, uintptr(p.readEnd), 0, descriptor, 0, uintptr(length), unix.SPLICE_F_NONBLOCK)
	return max(int(count), 0), errno
}

// sendPages gives socket references to a prefix of data. isTried is false if this process has no pipe for that.
func sendPages(socket uintptr, data []byte) (count int, errno unix.Errno, isTried bool) {
	p, isAcquired := acquirePipe()
	if !isAcquired {
		return 0, 0, false
	}
	vector := unix.Iovec{Base: &data[0]}
	vector.SetLen(len(data))
	pipedBytes, _, errno := unix.RawSyscall6(unix.SYS_VMSPLICE, uintptr(p.writeEnd), uintptr(unsafe.Pointer(&vector)), 1, unix.SPLICE_F_NONBLOCK, 0, 0)
	if errno != 0 {
		p.release(0)
		return 0, 0, false
	}
	count, errno = p.spliceTo(socket, int(pipedBytes))
	p.release(int(pipedBytes) - count)
	return count, errno, true
}
