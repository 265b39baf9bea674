package main

import (
	"bytes"
	"context"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"plenum/internal/bench/queueing"
)

const (
	blockBytes       = 4096
	maxTransferBytes = 1 << 20
)

var transferBuffers = sync.Pool{New: func() any { return new([maxTransferBytes]byte) }}

// emulatedDisk is the FUSE file.
type emulatedDisk struct {
	fs.Inode
	image *os.File
	limit queueing.Limit
	start time.Time
	// slowdown multiplies service times, so 0 removes the limit.
	slowdown atomic.Int64

	mutex sync.Mutex
	queue queueing.Disk
}

func (disk *emulatedDisk) serveImage(imagePath, mountPoint string) (err error) {
	disk.image, err = os.OpenFile(imagePath, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	root := &fs.Inode{}
	server, err := fs.Mount(mountPoint, root, &fs.Options{
		MountOptions: fuse.MountOptions{
			DirectMountStrict: true, DisableXAttrs: true, DisableSplice: true,
			MaxWrite: maxTransferBytes, MaxBackground: 1024,
			// Without it, the loop device submits one request at a time, and the disk idles between them.
			ExtraCapabilities: fuse.CAP_ASYNC_DIO,
		},
		OnAdd: func(ctx context.Context) {
			root.AddChild("disk", root.NewPersistentInode(ctx, disk, fs.StableAttr{}), false)
		},
	})
	if err != nil {
		return err
	}
	server.Wait()
	return disk.image.Close()
}

// submitTransfer returns the time at which a transfer of byteCount bytes completes.
func (disk *emulatedDisk) submitTransfer(byteCount int) time.Time {
	serviceTime := disk.limit.GetServiceTime(int64(byteCount)) * time.Duration(disk.slowdown.Load())
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	return disk.start.Add(disk.queue.SubmitTransfer(time.Since(disk.start), serviceTime))
}

// sleepUntil blocks the thread, because a runtime timer fires up to 1 ms late in an idle process.
func sleepUntil(deadline time.Time) {
	for remaining := time.Until(deadline); remaining > 0; remaining = time.Until(deadline) {
		interval := unix.NsecToTimespec(int64(remaining))
		_ = unix.Nanosleep(&interval, nil) // The loop handles EINTR.
	}
}

func (disk *emulatedDisk) Getattr(_ context.Context, _ fs.FileHandle, attributes *fuse.AttrOut) syscall.Errno {
	var status syscall.Stat_t
	err := syscall.Fstat(int(disk.image.Fd()), &status)
	attributes.FromStat(&status)
	return fs.ToErrno(err)
}

func (disk *emulatedDisk) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, fs.OK
}

func (disk *emulatedDisk) Read(
	_ context.Context, _ fs.FileHandle, destination []byte, offset int64,
) (fuse.ReadResult, syscall.Errno) {
	defer sleepUntil(disk.submitTransfer(len(destination)))
	count, err := disk.image.ReadAt(destination, offset)
	return fuse.ReadResultData(destination[:count]), fs.ToErrno(err)
}

// Write skips the blocks that do not change, so zeros written over a hole use no space in the image.
func (disk *emulatedDisk) Write(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	defer sleepUntil(disk.submitTransfer(len(data)))
	stored := transferBuffers.Get().(*[maxTransferBytes]byte)
	defer transferBuffers.Put(stored)
	_, err := disk.image.ReadAt(stored[:len(data)], offset)
	for start := 0; start < len(data) && err == nil; start += blockBytes {
		end := min(len(data), start+blockBytes)
		if !bytes.Equal(data[start:end], stored[start:end]) {
			_, err = disk.image.WriteAt(data[start:end], offset+int64(start))
		}
	}
	return uint32(len(data)), fs.ToErrno(err)
}

// Fsync takes no time, as on a disk without a volatile write cache.
func (disk *emulatedDisk) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno { return fs.OK }
