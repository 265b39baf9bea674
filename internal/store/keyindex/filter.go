package keyindex

import (
	"github.com/cockroachdb/pebble/v2"

	"plenum/internal/scheduler"
)

// lookupFilterPolicy leaves the key spaces that are ordered by version out of the Bloom filters. They hold over half
// of all keys, and must be read only by scans, never by Get or SeekPrefixGE.
//
// It also makes each table a scheduler.Task. A filter is the only hook that both flushes and compactions
// call for each key, on their own goroutine and without a lock.
type lookupFilterPolicy struct {
	pebble.FilterPolicy
	scheduler *scheduler.Scheduler
}

func (p lookupFilterPolicy) NewWriter(filterType pebble.FilterType) pebble.FilterWriter {
	return lookupFilterWriter{p.FilterPolicy.NewWriter(filterType), p.scheduler.NewTask()}
}

type lookupFilterWriter struct {
	pebble.FilterWriter
	task *scheduler.Task
}

func (w lookupFilterWriter) AddKey(key []byte) {
	w.task.CountRecord()
	if key[0] != versionSpace && key[0] != tombstoneSpace && key[0] != tentativeSpace && key[0] != provisionalSpace {
		w.FilterWriter.AddKey(key)
	}
}

func (w lookupFilterWriter) Finish(buffer []byte) []byte {
	defer w.task.End()
	return w.FilterWriter.Finish(buffer)
}
