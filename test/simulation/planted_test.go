package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/catalog"
)

// newSequence returns events on one key that do not overlap in time.
func newSequence(events ...event) []event {
	for index := range events {
		events[index].key = "key"
		events[index].call, events[index].end = time.Duration(2*index), time.Duration(2*index+1)
	}
	return events
}

func TestCheckerRejectsPlantedHistories(t *testing.T) {
	write := func(value int) event { return event{kind: kindWrite, value: value} }
	failed := func(value int) event { return event{kind: kindFailedWrite, value: value} }
	read := func(value int) event { return event{kind: kindRead, value: value} }
	for name, events := range map[string][]event{
		"lost write":                 {write(1), read(absent)},
		"stale read":                 {write(1), write(2), read(1)},
		"resurrection":               {write(1), write(absent), read(absent), read(1)},
		"read without write-back":    {write(1), failed(2), read(2), read(1)},
		"write takes effect twice":   {failed(1), read(1), write(absent), read(1)},
		"delete takes effect twice":  {failed(absent), write(1), read(absent), write(2), read(absent)},
		"phantom prefix":             {write(1), write(absent), {kind: kindExists}},
		"hidden by a bucket delete":  {write(1), {kind: kindNoBucket}},
		"available read from future": {{kind: kindStaleRead, value: 1}, write(1)},
	} {
		require.Error(t, checkEvents(newSequence(events...)), name)
	}
	for name, events := range map[string][]event{
		"late failed write":      {failed(1), write(2), read(2), read(1)},
		"failed write is listed": {failed(1), {kind: kindExists}},
		"failed write is hidden": {failed(1), read(1), {kind: kindNoBucket}, read(1)},
		"labeled stale read":     {write(1), write(2), {kind: kindStaleRead, value: 1}},
	} {
		require.NoError(t, checkEvents(newSequence(events...)), name)
	}
}

func TestCheckerRejectsTornBody(t *testing.T) {
	written, selected := &writtenValue{id: 1, body: []byte("abcdef")}, catalog.Range{Offset: 1, Length: 3}
	require.NoError(t, checkBody(written, &catalog.Object{Size: 6}, selected, []byte("bcd")))
	require.Error(t, checkBody(written, &catalog.Object{Size: 6}, selected, []byte("bcx")))
	require.Error(t, checkBody(written, &catalog.Object{Size: 6}, selected, []byte("bc")))
	require.Error(t, checkBody(written, &catalog.Object{Size: 5}, selected, []byte("bcd")))
}

func TestCheckerRejectsPlantedPages(t *testing.T) {
	type page = catalog.Page[catalog.Object]
	keys := []string{"a", "b", "c", "d/1", "e/1", "f"}
	options := catalog.ListOptions{Delimiter: "/", StartAfter: "a", Limit: 2}
	for name, planted := range map[string]*page{
		"unsorted":           {Items: []catalog.Object{{Key: "c"}, {Key: "b"}}},
		"repeated":           {Items: []catalog.Object{{Key: "b"}, {Key: "b"}}},
		"over the limit":     {Items: []catalog.Object{{Key: "b"}, {Key: "c"}, {Key: "f"}}},
		"before the start":   {Items: []catalog.Object{{Key: "a"}}},
		"not grouped":        {Items: []catalog.Object{{Key: "d/1"}}},
		"unknown prefix":     {CommonPrefixes: []string{"x/"}},
		"wrong continuation": {Items: []catalog.Object{{Key: "b"}}, Truncated: true, Last: "c"},
	} {
		_, err := interpretPage(keys, options, planted)
		require.Error(t, err, name)
	}

	// Skipped keys become reads of absent, which checkEvents then judges.
	valid := &page{Items: []catalog.Object{{Key: "c"}}, CommonPrefixes: []string{"e/"}, Truncated: true, Last: "e/"}
	listed, err := interpretPage(keys, options, valid)
	require.NoError(t, err)
	require.Equal(t, []listedKey{
		{"b", kindRead, nil}, {"c", kindRead, &valid.Items[0]}, {"d/1", kindRead, nil}, {"e/1", kindExists, nil},
	}, listed)
}
