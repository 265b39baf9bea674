package audit

import (
	"bytes"
	"encoding/json"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

var discardLogger = slog.New(slog.DiscardHandler)

func parseEvents(t *testing.T, text []byte) (events []Event) {
	for line := range bytes.Lines(text) {
		var event Event
		require.NoError(t, json.Unmarshal(line, &event), "%.200s", line)
		events = append(events, event)
	}
	return events
}

// stubFile blocks until release, if set, is closed, and fails once it has maxBytes.
type stubFile struct {
	mutex    sync.Mutex
	text     []byte
	maxBytes int
	release  chan struct{}
}

func (f *stubFile) Write(data []byte) (int, error) {
	if f.release != nil {
		<-f.release
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	count := min(len(data), f.maxBytes-len(f.text))
	if f.text = append(f.text, data[:count]...); count < len(data) {
		return count, syscall.ENOSPC
	}
	return count, nil
}

func (f *stubFile) Close() error { return nil }

func startOnStub(file *stubFile) *Log {
	return start(discardLogger, func(Stream) io.WriteCloser { return file })
}

func TestClientTextStaysInItsField(t *testing.T) {
	directory := t.TempDir()
	log := Open(directory, MinSize, discardLogger)
	text := "a\"}\n{\"operation\":\"Forged\"}\x1b[2J\u2028µ"
	log.Record(StreamObjects, Event{Operation: "DeleteObject", KeyName: text, ForwardedFor: text, Keys: []string{text}})
	log.Close()
	written, err := os.ReadFile(filepath.Join(directory, "objects.log"))
	require.NoError(t, err)
	require.NotContains(t, string(written), "\x1b")
	events := parseEvents(t, written)
	require.Len(t, events, 1)
	require.Equal(t, Event{Time: events[0].Time, Operation: "DeleteObject", KeyName: text, ForwardedFor: text, Keys: []string{text}}, events[0])
}

func TestFilesStayWithinTheLimitAndDeletesDoNotDisplaceAdminEvents(t *testing.T) {
	directory := t.TempDir()
	keys := slices.Repeat([]string{strings.Repeat("k", 1000)}, 1000)
	log := Open(directory, MinSize, discardLogger)
	log.Record(StreamAdmin, Event{Operation: "CreateAccessKey"})
	objects := &log.streams[StreamObjects]
	for range MinSize >> 20 * 3 / 8 {
		for range 4 {
			log.Record(StreamObjects, Event{Operation: "DeleteObjects", Keys: keys})
		}
		require.Eventually(t, func() bool {
			objects.mutex.Lock()
			defer objects.mutex.Unlock()
			return len(objects.pending) == 0
		}, time.Minute, time.Millisecond)
	}
	log.Close()
	require.Zero(t, log.GetDroppedCount())
	var paths []string
	require.Eventually(t, func() bool {
		paths, _ = filepath.Glob(filepath.Join(directory, "*"))
		return len(paths) == fileCount+1
	}, time.Minute, time.Millisecond)
	totalBytes := 0
	for _, path := range paths {
		written, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NotEmpty(t, parseEvents(t, written))
		totalBytes += len(written)
	}
	require.LessOrEqual(t, totalBytes, MinSize)
	require.FileExists(t, filepath.Join(directory, "admin.log"))
}

func TestHungDiskBlocksNeitherRecordNorCloseAndTheGapIsRecorded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := &stubFile{maxBytes: 1 << 30, release: make(chan struct{})}
		log, started := startOnStub(file), time.Now()
		const eventCount = 30_000
		for index := range eventCount {
			log.Record(StreamObjects, Event{Keys: []string{strings.Repeat("k", 1000)}})
			if index == 0 {
				time.Sleep(2 * flushInterval)
			}
		}
		log.Close()
		require.Equal(t, 2*flushInterval+closeTimeout, time.Since(started))
		close(file.release)
		synctest.Wait()
		events := parseEvents(t, file.text)
		require.Less(t, len(file.text), maxPendingBytes+maxWriteBytes)
		require.EqualValues(t, eventCount-(len(events)-1), events[len(events)-1].DroppedCount)
		require.Equal(t, events[len(events)-1].DroppedCount, log.GetDroppedCount())
	})
}

func TestFullDiskLeavesLaterLinesReadable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := &stubFile{maxBytes: 10}
		log := startOnStub(file)
		log.Record(StreamObjects, Event{Operation: "Lost"})
		time.Sleep(time.Second)
		file.mutex.Lock()
		file.maxBytes = 1 << 20
		file.mutex.Unlock()
		time.Sleep(time.Second)
		log.Record(StreamObjects, Event{Operation: "Kept"})
		log.Close()
		events := parseEvents(t, file.text[len("0123456789\n"):])
		require.Len(t, events, 2)
		require.EqualValues(t, 1, events[0].DroppedCount)
		require.Equal(t, "Kept", events[1].Operation)
	})
}

func BenchmarkRecord(b *testing.B) {
	log := Open(b.TempDir(), MinSize, discardLogger)
	defer log.Close()
	b.ReportAllocs()
	for b.Loop() {
		log.Record(StreamObjects, Event{
			Operation: "PutObject", Status: 200, AccessKeyID: "PLNMAAAAAAAAAAAAAAAA", KeyName: "rig-3", Client: "10.0.0.1:40000",
			RequestID: "0123456789abcdef", Bucket: "tiles", Keys: []string{"run-1.zarr/c/0/12/34"},
		})
	}
}
