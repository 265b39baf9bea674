package admission

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"plenum/internal/store/datadir"
)

const (
	// slotBytes is the most that one request spools. The file is sparse.
	slotBytes = 32 << 20
	// maxSpoolBytes bounds the disk space of all slots.
	maxSpoolBytes = 16 << 30
	// A hung disk blocks at most maxOperationCount requests, and their threads. Others fail after operationTimeout.
	maxOperationCount = 64
	operationTimeout  = 2 * time.Second
)

var (
	errSpoolDamaged = errors.New("the spool file of slow transfers returned other bytes than were written")
	castagnoli      = crc32.MakeTable(crc32.Castagnoli)
)

// spool holds the bytes of slow transfers that have no other copy. It is one file without a name, so that it costs one
// descriptor and a crash leaves nothing. It is never synced, and is created at its first use.
type spool struct {
	directory string
	usedBytes atomic.Int64
	// operations has one element for each file operation in progress.
	operations chan struct{}
	statFS     func(path string, output *unix.Statfs_t) error

	mutex       sync.Mutex
	file        *os.File
	endOffset   int64
	freeOffsets []int64
}

// spoolSlot is written once and then read once.
type spoolSlot struct {
	spool                     *spool
	file                      *os.File
	offset                    int64
	writtenBytes, readBytes   int64
	writtenChecksum, checksum uint32
}

func newSpoolError(err error) error {
	return fmt.Errorf("%w (%w); %w", ErrSpool, err, ErrOverloaded)
}

// runOperation returns the error of operation, or of the wait for its turn, as a refusal.
func (s *spool) runOperation(operation func() error) error {
	select {
	case s.operations <- struct{}{}:
		defer func() { <-s.operations }()
	case <-time.After(operationTimeout):
		return newSpoolError(fmt.Errorf("its disk has not answered for %v", operationTimeout))
	}
	if err := operation(); err != nil {
		return newSpoolError(err)
	}
	return nil
}

// checkSpace leaves the store twice its reserve, and at least as much above that as the spool holds.
func (s *spool) checkSpace(usedBytes int64) error {
	var usage unix.Statfs_t
	if err := s.statFS(s.directory, &usage); err != nil {
		return err
	}
	reserveBytes := datadir.GetDefaultReserveBytes(int64(usage.Blocks) * usage.Frsize)
	if limit := min(int64(usage.Bavail)*usage.Frsize-2*reserveBytes, maxSpoolBytes); usedBytes > limit {
		return fmt.Errorf("its disk has room for %d bytes of them", max(limit, 0))
	}
	return nil
}

func (s *spool) allocateSlot() (*spoolSlot, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.file == nil {
		file, err := os.CreateTemp(s.directory, "spool-")
		if err != nil {
			return nil, err
		}
		_ = os.Remove(file.Name()) // The file works in any case.
		s.file = file
	}
	slot := &spoolSlot{spool: s, file: s.file, offset: s.endOffset}
	if last := len(s.freeOffsets) - 1; last >= 0 {
		slot.offset, s.freeOffsets = s.freeOffsets[last], s.freeOffsets[:last]
	} else {
		s.endOffset += slotBytes
	}
	return slot, nil
}

func (s *spool) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.file != nil {
		s.file.Close()
	}
}

// Write implements io.Writer.
func (s *spoolSlot) Write(data []byte) (int, error) {
	offset := s.offset + s.writtenBytes
	s.writtenBytes += int64(len(data))
	usedBytes := s.spool.usedBytes.Add(int64(len(data)))
	err := s.spool.runOperation(func() error {
		if s.writtenBytes > slotBytes {
			return fmt.Errorf("it holds at most %d bytes of one request", slotBytes)
		}
		err := s.spool.checkSpace(usedBytes)
		if err == nil {
			_, err = s.file.WriteAt(data, offset)
		}
		return err
	})
	if err != nil {
		return 0, err
	}
	s.writtenChecksum = crc32.Update(s.writtenChecksum, castagnoli, data)
	return len(data), nil
}

// Read implements io.Reader. It withholds the last bytes if any has changed.
func (s *spoolSlot) Read(buffer []byte) (int, error) {
	buffer = buffer[:min(int64(len(buffer)), s.writtenBytes-s.readBytes)]
	if s.readBytes == s.writtenBytes {
		return 0, io.EOF
	}
	err := s.spool.runOperation(func() error {
		_, err := s.file.ReadAt(buffer, s.offset+s.readBytes)
		return err
	})
	if err != nil {
		return 0, err
	}
	s.readBytes += int64(len(buffer))
	s.checksum = crc32.Update(s.checksum, castagnoli, buffer)
	if s.readBytes == s.writtenBytes && s.checksum != s.writtenChecksum {
		return 0, errSpoolDamaged
	}
	return len(buffer), nil
}

func (s *spoolSlot) release() {
	// If this fails, the next user of the slot overwrites the bytes.
	_ = s.spool.runOperation(func() error {
		return unix.Fallocate(int(s.file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, s.offset, slotBytes)
	})
	s.spool.usedBytes.Add(-s.writtenBytes)
	s.spool.mutex.Lock()
	defer s.spool.mutex.Unlock()
	s.spool.freeOffsets = append(s.spool.freeOffsets, s.offset)
}

// renewSlot replaces r.spooled by an empty slot.
func (r *Reservation) renewSlot() error {
	if r.spooled != nil {
		r.spooled.release()
	}
	r.spooled = nil
	return r.budget.spool.runOperation(func() (err error) {
		r.spooled, err = r.budget.spool.allocateSlot()
		return err
	})
}

// SpoolResponse moves the unsent bytes of a generated response out of memory. The reader is valid until Release, and
// reports a failure to write them too.
func (r *Reservation) SpoolResponse(unsent []byte) io.Reader {
	err := r.renewSlot()
	if err == nil {
		_, err = r.spooled.Write(unsent)
	}
	if err != nil {
		return failedReader{err}
	}
	return r.spooled
}

type failedReader struct{ err error }

func (r failedReader) Read([]byte) (int, error) { return 0, r.err }
