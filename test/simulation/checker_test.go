package simulation

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"plenum/internal/catalog"
)

// checkTimeout bounds the search for one key's linearization. Reaching it fails
// the check.
const checkTimeout = time.Minute

// checkEvents checks each key's events against a register that starts absent.
func checkEvents(events []event) error {
	eventsByKey := map[string][]event{}
	for _, e := range events {
		if e.kind != kindNote {
			eventsByKey[e.key] = append(eventsByKey[e.key], e)
		}
	}
	var failures error
	for _, key := range slices.Sorted(maps.Keys(eventsByKey)) {
		keyEvents := eventsByKey[key]
		failures = errors.Join(failures, checkStaleReads(keyEvents), checkLinearizable(key, keyEvents))
	}
	return failures
}

// checkStaleReads requires that each labeled read returns absent, or a value
// whose write had started.
func checkStaleReads(events []event) error {
	for _, read := range events {
		if read.kind == kindStaleRead && read.value != absent && !slices.ContainsFunc(events, func(write event) bool {
			return (write.kind == kindWrite || write.kind == kindFailedWrite) && write.value == read.value && write.call <= read.end
		}) {
			return fmt.Errorf("an available read returned a value that had not been written: %v", read)
		}
	}
	return nil
}

func checkLinearizable(key string, events []event) error {
	result := searchLinearization(events)
	if result == porcupine.Ok {
		return nil
	}
	if result == porcupine.Unknown {
		return fmt.Errorf("key %s: no linearization found within %v", key, checkTimeout)
	}
	// Name the first read that cannot be explained, by dropping the later ones.
	for _, last := range slices.SortedFunc(slices.Values(events), func(a, b event) int { return cmp.Compare(a.end, b.end) }) {
		prefix := slices.DeleteFunc(slices.Clone(events), func(e event) bool {
			return e.end > last.end && e.kind != kindWrite && e.kind != kindFailedWrite
		})
		if searchLinearization(prefix) != porcupine.Ok {
			return fmt.Errorf("key %s is not linearizable from this event on: %v", key, last)
		}
	}
	return fmt.Errorf("key %s is not linearizable", key)
}

// register is the state of the model.
type register struct {
	value int
	// These count the failed writes that have taken effect.
	deleteCount, unreadPutCount int
}

// modelInput is an event with its rank among the failed writes of its class.
type modelInput struct {
	event
	rank int
}

// unreadValue stands for the value of any failed PUT that no read returned.
const unreadValue = -1

// searchLinearization lets each failed write take effect at any time after its
// call. Three reductions keep the search small and change no verdict:
//
//   - A failed PUT that was read took effect before the first such read ended.
//   - A failed PUT that was not read matters only to kindExists.
//   - Such PUTs are interchangeable, as are failed DELETEs, so each class may be
//     taken in call order.
func searchLinearization(events []event) porcupine.CheckResult {
	acknowledged, firstRead, hasExists := map[int]time.Duration{}, map[int]time.Duration{}, false
	for _, e := range events {
		switch end, isRead := firstRead[e.value]; {
		case e.kind == kindWrite:
			acknowledged[e.value] = e.end
		case e.kind == kindRead && (!isRead || e.end < end):
			firstRead[e.value] = e.end
		case e.kind == kindExists:
			hasExists = true
		}
	}
	// Concurrent completions of one upload write the same value.
	writeCounts := map[int]int{}
	for _, e := range events {
		if e.kind == kindWrite || e.kind == kindFailedWrite {
			writeCounts[e.value]++
		}
	}
	var operations []porcupine.Operation
	ranks := map[int]int{}
	for _, e := range slices.SortedFunc(slices.Values(events), func(a, b event) int { return cmp.Compare(a.call, b.call) }) {
		input := modelInput{event: e}
		if e.kind == kindFailedWrite {
			readEnd, isRead := firstRead[e.value]
			switch input.end = math.MaxInt64; {
			case e.value == absent:
			case !isRead:
				input.value = unreadValue
			case writeCounts[e.value] == 1:
				input.end = max(readEnd, e.call)
			}
			input.rank = ranks[input.value]
			ranks[input.value]++
		}
		if e.kind != kindStaleRead && (input.value != unreadValue || hasExists) {
			operations = append(operations, porcupine.Operation{Input: input, Call: int64(input.call), Return: int64(input.end)})
		}
	}
	return porcupine.CheckOperationsTimeout(porcupine.Model{
		Init: func() any { return register{} },
		Step: func(state, input, _ any) (bool, any) {
			return state.(register).apply(input.(modelInput), acknowledged)
		},
	}, operations, checkTimeout)
}

// apply reports whether input is possible in state r, and returns the next state.
// acknowledged has the time at which the write of each value returned.
func (r register) apply(input modelInput, acknowledged map[int]time.Duration) (bool, register) {
	switch input.kind {
	case kindRead:
		return input.value == r.value, r
	case kindExists:
		return r.value != absent, r
	case kindNoBucket:
		// DeleteBucket may hide only a PUT that has not been acknowledged.
		end, isAcknowledged := acknowledged[r.value]
		return r.value == absent || !isAcknowledged || end >= input.call, r
	}
	inOrder := true
	if input.kind == kindFailedWrite && input.value == absent {
		inOrder, r.deleteCount = input.rank == r.deleteCount, r.deleteCount+1
	} else if input.value == unreadValue {
		inOrder, r.unreadPutCount = input.rank == r.unreadPutCount, r.unreadPutCount+1
	}
	r.value = input.value
	return inOrder, r
}

// checkBody requires that body is the selected range of the content that was
// written with the object's ETag.
func checkBody(written *writtenValue, object *catalog.Object, selected catalog.Range, body []byte) error {
	if object.Size != int64(len(written.body)) {
		return fmt.Errorf("value %d has size %d, expected %d", written.id, object.Size, len(written.body))
	}
	if !bytes.Equal(body, written.body[selected.Offset:selected.Offset+selected.Length]) {
		return fmt.Errorf("range %v of value %d does not match its ETag", selected, written.id)
	}
	return nil
}

// listedKey is what a page says about one key: kindRead with its object, which
// is nil if it is absent, or kindExists.
type listedKey struct {
	key    string
	kind   eventKind
	object *catalog.Object
}

// interpretPage checks the form of a page, and returns what it says about those
// of keys, the only ones ever written, that it covers.
func interpretPage(keys []string, options catalog.ListOptions, page *catalog.Page[catalog.Object]) ([]listedKey, error) {
	objects, names := map[string]*catalog.Object{}, []string{}
	for index := range page.Items {
		objects[page.Items[index].Key] = &page.Items[index]
		names = append(names, page.Items[index].Key)
	}
	if !slices.IsSorted(names) || !slices.IsSorted(page.CommonPrefixes) {
		return nil, fmt.Errorf("keys %q or common prefixes %q are not sorted", names, page.CommonPrefixes)
	}
	names = slices.Sorted(slices.Values(append(names, page.CommonPrefixes...)))
	if len(names) > options.Limit || page.Truncated && (len(names) == 0 || page.Last != names[len(names)-1]) {
		return nil, fmt.Errorf("page %q with Truncated=%t and Last=%q is invalid for %+v", names, page.Truncated, page.Last, options)
	}

	// Each name that the page may contain stands for one or more keys.
	groups := map[string][]string{}
	for _, key := range keys {
		rest, hasPrefix := strings.CutPrefix(key, options.Prefix)
		name := key
		if index := strings.Index(rest, options.Delimiter); options.Delimiter != "" && index >= 0 {
			name = options.Prefix + rest[:index+len(options.Delimiter)]
		}
		if hasPrefix && name > options.StartAfter && (!page.Truncated || name <= page.Last) {
			groups[name] = append(groups[name], key)
		}
	}
	for index, name := range names {
		if groups[name] == nil || index > 0 && name == names[index-1] {
			return nil, fmt.Errorf("page %q for %+v has the unexpected or repeated entry %q", names, options, name)
		}
	}
	var listed []listedKey
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		switch group := groups[name]; {
		case !slices.Contains(page.CommonPrefixes, name):
			for _, key := range group {
				listed = append(listed, listedKey{key, kindRead, objects[key]})
			}
		case len(group) == 1:
			listed = append(listed, listedKey{key: group[0], kind: kindExists})
		}
	}
	return listed, nil
}
