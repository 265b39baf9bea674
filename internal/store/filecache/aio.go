package filecache

import (
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxAsyncReads bounds the reads in an aioQueue. Further ones block a thread, so a hung disk delays no other.
const maxAsyncReads = 128

// aioQueue runs direct reads with Linux's asynchronous I/O. One goroutine collects their results in the network poller,
// which serves more cold tiles than a blocked thread for each read (journal/cold-fast-disks.md).
type aioQueue struct {
	context         uintptr
	eventDescriptor int
	// freeIndexes has the unused elements of requests and results. It is empty if the kernel refuses asynchronous I/O.
	freeIndexes chan int
	requests    [maxAsyncReads]*aioRequest
	results     [maxAsyncReads]chan int64
}

// aioRequest is struct iocb of linux/aio_abi.h, with the opcode IOCB_CMD_PREAD.
type aioRequest struct {
	index, _                   uint64
	_, descriptor              uint32
	address, length, offset, _ uint64
	flags, eventDescriptor     uint32
}

// aioEvent is struct io_event.
type aioEvent struct{ index, _, result, _ int64 }

var getAIOQueue = sync.OnceValue(func() *aioQueue {
	q := &aioQueue{freeIndexes: make(chan int, maxAsyncReads)}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, maxAsyncReads, uintptr(unsafe.Pointer(&q.context)), 0); errno != 0 {
		return q
	}
	var err error
	if q.eventDescriptor, err = unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC); err != nil {
		return q
	}
	file := os.NewFile(uintptr(q.eventDescriptor), "eventfd")
	poller, err := file.SyscallConn()
	if err != nil || file.SetDeadline(time.Time{}) != nil { // Only a file in the network poller has deadlines.
		return q
	}
	for index := range maxAsyncReads {
		q.requests[index], q.results[index] = new(aioRequest), make(chan int64, 1)
		q.freeIndexes <- index
	}
	// The poller is edge-triggered, so the eventfd needs no read. It is never closed, so Read never returns.
	go func() { _ = poller.Read(q.deliverResults) }()
	return q
})

func (q *aioQueue) deliverResults(uintptr) (isDone bool) {
	var events [maxAsyncReads]aioEvent
	var timeout unix.Timespec
	count, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, q.context, 0, maxAsyncReads,
		uintptr(unsafe.Pointer(&events)), uintptr(unsafe.Pointer(&timeout)), 0)
	if errno == 0 { // EINTR means that there was no event.
		for _, event := range events[:count] {
			q.results[event.index] <- event.result
		}
	}
	return false
}

// readBlocks is pread. data must not be on a goroutine's stack.
func (q *aioQueue) readBlocks(descriptor int, data []byte, offset int64) (int, error) {
	switch result, isSubmitted := q.tryRead(descriptor, data, offset); {
	case !isSubmitted:
		return unix.Pread(descriptor, data, offset)
	case result < 0:
		return 0, unix.Errno(-result)
	default:
		return int(result), nil
	}
}

// tryRead returns the number of bytes, or a negative error number.
func (q *aioQueue) tryRead(descriptor int, data []byte, offset int64) (result int64, isSubmitted bool) {
	const signalEventFlag = 1 // IOCB_FLAG_RESFD
	select {
	case index := <-q.freeIndexes:
		defer func() { q.freeIndexes <- index }()
		*q.requests[index] = aioRequest{
			index: uint64(index), descriptor: uint32(descriptor), flags: signalEventFlag, eventDescriptor: uint32(q.eventDescriptor),
			address: uint64(uintptr(unsafe.Pointer(&data[0]))), length: uint64(len(data)), offset: uint64(offset),
		}
		if _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, q.context, 1, uintptr(unsafe.Pointer(&q.requests[index]))); errno == 0 {
			return <-q.results[index], true
		}
	default:
	}
	return 0, false
}
