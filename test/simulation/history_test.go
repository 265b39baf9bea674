package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"
)

// eventKind is what an event says about its key.
type eventKind string

const (
	// kindWrite is an acknowledged PUT, or a DELETE if the value is absent.
	kindWrite eventKind = "write"
	// kindFailedWrite may take effect at any time after its call, or never.
	kindFailedWrite eventKind = "failed-write"
	kindRead        eventKind = "read"
	// kindStaleRead is an available read that was labeled as possibly stale.
	kindStaleRead eventKind = "stale-read"
	// kindExists is a listing's common prefix that has only this key under it.
	kindExists eventKind = "exists"
	// kindNoBucket is a read that found no bucket.
	kindNoBucket eventKind = "no-bucket"
	// kindNote has no key: a fault, a failed read or a bucket operation.
	kindNote eventKind = "note"
)

// absent is the value of a key that holds no object. Other values are positive.
const absent = 0

// event is the effect of one operation on one key. An operation on several keys
// yields one event for each.
type event struct {
	kind  eventKind
	key   string
	value int
	// call and end are virtual times since the start of the run.
	call, end time.Duration
	detail    string
}

func (e event) String() string {
	subject := ""
	if e.kind != kindNote {
		subject = fmt.Sprintf("%s %s=%d  ", e.kind, e.key, e.value)
	}
	return fmt.Sprintf("%11.6f %11.6f  %s%s", e.call.Seconds(), e.end.Seconds(), subject, e.detail)
}

// history collects the events of one run.
type history struct {
	start time.Time

	mutex      sync.Mutex
	events     []event
	violations []error
}

func (h *history) getElapsed() time.Duration { return time.Since(h.start) }

func (h *history) addEvent(e event) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.events = append(h.events, e)
}

func (h *history) addNote(format string, arguments ...any) {
	now := h.getElapsed()
	h.addEvent(event{kind: kindNote, call: now, end: now, detail: fmt.Sprintf(format, arguments...)})
}

// addViolation records a result that is wrong whatever the other events are.
func (h *history) addViolation(err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.violations = append(h.violations, fmt.Errorf("at %.6f: %w", h.getElapsed().Seconds(), err))
}

// formatEvents returns one line for each event, in call order.
func formatEvents(events []event) string {
	var text strings.Builder
	for _, e := range slices.SortedFunc(slices.Values(events), func(a, b event) int {
		return cmp.Or(cmp.Compare(a.call, b.call), cmp.Compare(a.key, b.key), cmp.Compare(a.detail, b.detail))
	}) {
		fmt.Fprintln(&text, e)
	}
	return text.String()
}
