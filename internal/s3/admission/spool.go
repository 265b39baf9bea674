package admission

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const (
	// slotBytes is the most that one request spools. The file is sparse.
	slotBytes = 32 << 20
	// maxSpoolBytes bounds the disk space of all slots.
	maxSpoolBytes = 16 << 30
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
	return fmt.Errorf("the node cannot spool a slow transfer (%w); %w", err, ErrOverloaded)
}

func (s *spool) allocateSlot() (*spoolSlot, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.file == nil {
		file, err := os.CreateTemp(s.directory, "spool-")
		if err != nil {
			return nil, newSpoolError(err)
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
	if s.spool.usedBytes.Add(int64(len(data))) > maxSpoolBytes || s.writtenBytes > slotBytes {
		return 0, newSpoolError(fmt.Errorf("it holds at most %d bytes, and %d of one request", maxSpoolBytes, slotBytes))
	}
	if _, err := s.file.WriteAt(data, offset); err != nil {
		return 0, newSpoolError(err)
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
	if _, err := s.file.ReadAt(buffer, s.offset+s.readBytes); err != nil {
		return 0, newSpoolError(err)
	}
	s.readBytes += int64(len(buffer))
	s.checksum = crc32.Update(s.checksum, castagnoli, buffer)
	if s.readBytes == s.writtenBytes && s.checksum != s.writtenChecksum {
		return 0, errSpoolDamaged
	}
	return len(buffer), nil
}

func (s *spoolSlot) release() {
	// If the file system cannot punch holes, the next user of the slot overwrites the bytes.
	_ = unix.Fallocate(int(s.file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, s.offset, slotBytes)
	s.spool.usedBytes.Add(-s.writtenBytes)
	s.spool.mutex.Lock()
	defer s.spool.mutex.Unlock()
	s.spool.freeOffsets = append(s.spool.freeOffsets, s.offset)
}

// renewSlot replaces r.spooled by an empty slot.
func (r *Reservation) renewSlot() (err error) {
	if r.spooled != nil {
		r.spooled.release()
	}
	r.spooled, err = r.budget.spool.allocateSlot()
	return err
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
