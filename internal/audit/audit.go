// Package audit records who deleted, overwrote or configured what, as JSON lines in
// files of bounded size.
package audit

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"gopkg.in/natefinch/lumberjack.v2"
)

const (
	// fileCount is the number of files of each stream, the current one included.
	fileCount = 8
	// adminShare is the fraction of the size limit that StreamAdmin gets, and StreamRefused too.
	adminShare = 8
	// MinSize gives each file at least maxWriteBytes.
	MinSize = adminShare * fileCount * maxWriteBytes

	// maxWriteBytes exceeds the longest line.
	maxWriteBytes = 1 << 20
	// maxKeysPerLine divides the keys of one request.
	maxKeysPerLine = 100
	// maxPendingBytes bounds the lines of a stream that wait for the disk.
	maxPendingBytes = 8 << 20
	flushInterval   = 100 * time.Millisecond
	// closeTimeout keeps a hung disk from delaying the exit.
	closeTimeout = 2 * time.Second
)

// Stream selects a set of files. They are separate so that a mass delete does not
// displace the record of the action that allowed it, and a key without rights displaces no change.
type Stream int

// The streams.
const (
	StreamObjects Stream = iota
	StreamAdmin
	// StreamRefused has the requests of StreamObjects that had no effect.
	StreamRefused
)

var fileNames = [...]string{StreamObjects: "objects.log", StreamAdmin: "admin.log", StreamRefused: "objects.refused.log"}

// Event is one line.
type Event struct {
	Time      time.Time `json:"time"`
	Operation string    `json:"operation"`
	// Status is the HTTP status of the response.
	Status      int    `json:"status,omitempty"`
	AccessKeyID string `json:"access_key_id,omitempty"`
	KeyName     string `json:"key_name,omitempty"`
	// Client is the address of the connection. ForwardedFor is X-Forwarded-For, which a client can forge.
	Client       string `json:"client,omitempty"`
	ForwardedFor string `json:"forwarded_for,omitempty"`
	RequestID    string `json:"request_id,omitempty"`
	Bucket       string `json:"bucket,omitempty"`
	// Keys are the objects to which Status applies.
	Keys []string `json:"keys,omitempty"`
	// In a versioned bucket, these have for each key the version that was removed or changed, and the one that was added, or "".
	VersionIDs    []string `json:"version_ids,omitempty"`
	NewVersionIDs []string `json:"new_version_ids,omitempty"`
	// Detail is the subject of an administrative action. It must have no secret.
	Detail any `json:"detail,omitempty"`
	// DroppedCount is set in the line that stands for lost lines.
	DroppedCount uint64 `json:"dropped_count,omitempty"`
}

// Log writes events in the background. A nil Log discards them.
type Log struct {
	streams      [len(fileNames)]stream
	droppedCount atomic.Uint64
	logger       *slog.Logger
	failureLog   rate.Sometimes
	closing      chan struct{}
	// isMounted, unless nil, is the argument of SetMountCheck.
	isMounted atomic.Pointer[func() bool]
}

type stream struct {
	file    io.WriteCloser
	flushed chan struct{}
	// Only the writer uses these. isTorn means that a failed write may have left part of a line.
	isTorn      bool
	spareBuffer []byte

	mutex   sync.Mutex
	pending []byte
	// unreportedCount counts the dropped lines that no line in the file mentions yet.
	unreportedCount uint64
}

// Open returns a log whose files in directory have at most maxBytes, which is at least MinSize,
// in total. It creates them at the first event.
func Open(directory string, maxBytes int64, logger *slog.Logger) *Log {
	adminBytes := maxBytes / adminShare
	sizes := [...]int64{StreamObjects: maxBytes - 2*adminBytes, StreamAdmin: adminBytes, StreamRefused: adminBytes}
	return start(logger, func(selected Stream) io.WriteCloser {
		return &reopeningFile{Logger: &lumberjack.Logger{
			Filename: filepath.Join(directory, fileNames[selected]),
			MaxSize:  int(sizes[selected] / fileCount >> 20), MaxBackups: fileCount - 1,
		}}
	})
}

// reopeningFile opens its path again if the file has been removed, moved or truncated.
type reopeningFile struct {
	*lumberjack.Logger
	// lastInfo describes the path after the last write, or is nil if that failed.
	lastInfo os.FileInfo
}

func (f *reopeningFile) Write(lines []byte) (int, error) {
	if info, err := os.Stat(f.Filename); err != nil || !os.SameFile(info, f.lastInfo) || info.Size() < f.lastInfo.Size() {
		f.lastInfo = nil
		if err := errors.Join(f.Close(), f.checkWritable()); err != nil {
			return 0, err
		}
	}
	count, err := f.Logger.Write(lines)
	if f.lastInfo = nil; err == nil {
		f.lastInfo, _ = os.Stat(f.Filename) // After an error, the next write reopens the path.
	}
	return count, err
}

// checkWritable returns an error if the file exists but cannot be opened. lumberjack would rotate it at any
// size, and delete the oldest file.
func (f *reopeningFile) checkWritable() error {
	file, err := os.OpenFile(f.Filename, os.O_WRONLY|os.O_APPEND, 0)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return file.Close()
}

func start(logger *slog.Logger, openFile func(Stream) io.WriteCloser) *Log {
	l := &Log{logger: logger, failureLog: rate.Sometimes{Interval: time.Minute}, closing: make(chan struct{})}
	for index := range l.streams {
		s := &l.streams[index]
		s.file, s.flushed = openFile(Stream(index)), make(chan struct{})
		go l.runWriter(s)
	}
	return l
}

// SetMountCheck keeps the lines queued while isMounted returns false, because they would be written below the mount point.
func (l *Log) SetMountCheck(isMounted func() bool) { l.isMounted.Store(&isMounted) }

// Record dates and queues event. It never waits for the disk, and drops the event if the queue is full.
func (l *Log) Record(selected Stream, event Event) {
	if l == nil {
		return
	}
	event.Time = time.Now().UTC()
	if len(event.Keys) == 0 {
		l.appendLine(&l.streams[selected], &event)
	}
	for whole, start := event, 0; start < len(whole.Keys); start += maxKeysPerLine {
		getLine := func(list []string) []string { return list[min(start, len(list)):min(start+maxKeysPerLine, len(list))] }
		event.Keys, event.VersionIDs, event.NewVersionIDs = getLine(whole.Keys), getLine(whole.VersionIDs), getLine(whole.NewVersionIDs)
		l.appendLine(&l.streams[selected], &event)
	}
}

func (l *Log) appendLine(s *stream, event *Event) {
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	encoder.SetEscapeHTML(false) // Operators search for keys as fixed strings.
	err := encoder.Encode(event)
	line := bytes.TrimSuffix(buffer.Bytes(), []byte("\n"))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil || len(line) >= maxWriteBytes || len(s.pending)+len(line) >= maxPendingBytes {
		s.unreportedCount++
		l.droppedCount.Add(1)
		return
	}
	s.pending = append(append(s.pending, line...), '\n')
}

// GetDroppedCount returns the number of lines that were lost to a full queue or a failed write.
func (l *Log) GetDroppedCount() uint64 {
	if l == nil {
		return 0
	}
	return l.droppedCount.Load()
}

// Close writes the queued events, unless that takes longer than closeTimeout.
func (l *Log) Close() {
	close(l.closing)
	deadline := time.Now().Add(closeTimeout)
	for index := range l.streams {
		select {
		case <-l.streams[index].flushed:
		case <-time.After(time.Until(deadline)):
		}
	}
}

func (l *Log) runWriter(s *stream) {
	defer close(s.flushed)
	defer s.file.Close()
	ticker := time.NewTicker(flushInterval)
	defer ticker.Stop()
	for isClosing := false; !isClosing; l.flush(s) {
		select {
		case <-ticker.C:
		case <-l.closing:
			isClosing = true
		}
	}
}

func (l *Log) flush(s *stream) {
	if isMounted := l.isMounted.Load(); isMounted != nil && !(*isMounted)() {
		return
	}
	s.mutex.Lock()
	lines, unreportedCount := s.pending, s.unreportedCount
	s.pending, s.unreportedCount = s.spareBuffer[:0], 0
	s.mutex.Unlock()
	s.spareBuffer = lines

	unwritten, err := s.writeLines(lines)
	failedCount := uint64(bytes.Count(unwritten, []byte("\n")))
	l.droppedCount.Add(failedCount)
	if unreportedCount += failedCount; unreportedCount == 0 {
		return
	}
	if err == nil {
		line, _ := json.Marshal(Event{Time: time.Now().UTC(), Operation: "EventsDropped", DroppedCount: unreportedCount})
		_, err = s.writeLines(append(line, '\n'))
	}
	if err != nil {
		l.failureLog.Do(func() { l.logger.Error("cannot write the audit log in audit.directory", "error", err) })
		s.mutex.Lock()
		s.unreportedCount += unreportedCount
		s.mutex.Unlock()
	}
}

// writeLines writes whole lines at a time, because the file may be rotated before each write.
func (s *stream) writeLines(lines []byte) (unwritten []byte, err error) {
	for len(lines) > 0 {
		chunk := lines[:1+bytes.LastIndexByte(lines[:min(len(lines), maxWriteBytes)], '\n')]
		if s.isTorn {
			if _, err := io.WriteString(s.file, "\n"); err != nil {
				return lines, err
			}
		}
		count, err := s.file.Write(chunk)
		s.isTorn = count > 0 && chunk[count-1] != '\n'
		if lines = lines[count:]; err != nil {
			return lines, err
		}
	}
	return nil, nil
}
