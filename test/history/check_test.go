package history

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
)

const testBucket, testSize = "bucket", 100

func getValue(writeID uint64) Value {
	return Value{writeID, computeETag(generateBody(writeID, testSize)), testSize}
}

func newPut(key string, writeID uint64, start, end time.Duration) Operation {
	value := getValue(writeID)
	return Operation{Kind: KindPut, Bucket: testBucket, Key: key, Start: start, End: end, Status: 200, Value: value, ResponseETag: value.ETag}
}

func newDelete(key string, start, end time.Duration) Operation {
	return Operation{Kind: KindDelete, Bucket: testBucket, Key: key, Start: start, End: end, Status: 204}
}

// newGet returns a GET that saw the given write, or no object if writeID is 0.
func newGet(key string, writeID uint64, start, end time.Duration) Operation {
	get := Operation{Kind: KindGet, Bucket: testBucket, Key: key, Start: start, End: end, Status: 404, Label: LabelQuorum}
	if writeID != 0 {
		get.Status, get.Value, get.BodyHash = 200, getValue(writeID), xxh3.Hash(generateBody(writeID, testSize))
	}
	return get
}

func newEntry(key string, writeID uint64) Entry { return Entry{key, getValue(writeID).ETag, testSize} }

func newListing(page Page) Operation {
	return Operation{Kind: KindList, Bucket: testBucket, Start: 50, End: 51, Status: 200, Label: LabelQuorum, Page: &page}
}

func modify(operation Operation, change func(*Operation)) Operation {
	change(&operation)
	return operation
}

func setFailed(o *Operation)  { o.Status = 503 }
func setNotSent(o *Operation) { o.Status, o.NotSent = 0, true }
func setFinal(o *Operation)   { o.Final = true }
func setStale(o *Operation) {
	o.Available, o.Label, o.CacheControl = true, LabelPossiblyStale, "no-store"
}

// checkOperations checks operations after a fixed start: a/1 has write 2, b/1 is
// deleted, and c has write 4. Endpoint 0 has no majority from 100 to 200.
func checkOperations(operations ...Operation) (rules []Rule) {
	h := &History{Header{Bucket: testBucket, Outages: []Outage{{100, 200, []int{0}}}}, append([]Operation{
		newPut("a/1", 1, 1, 2), newPut("a/1", 2, 3, 4), newPut("b/1", 3, 5, 6), newDelete("b/1", 7, 8), newPut("c", 4, 9, 10),
	}, operations...)}
	for _, violation := range Check(h).Violations {
		rules = append(rules, violation.Rule)
	}
	return slices.Compact(rules)
}

func TestCheckAcceptsCorrectHistories(t *testing.T) {
	for name, operations := range map[string][]Operation{
		"current values":            {newGet("a/1", 2, 20, 21), newGet("b/1", 0, 20, 21), newGet("unwritten", 0, 20, 21)},
		"reads during a write":      {newPut("c", 5, 20, 30), newGet("c", 4, 21, 22), newGet("c", 5, 23, 24)},
		"late effect of failed PUT": {modify(newPut("c", 5, 20, 21), setFailed), newGet("c", 4, 22, 23), newGet("c", 5, 24, 25)},
		"late effect of failed DELETE": {
			modify(newDelete("c", 20, 21), setFailed), newPut("c", 5, 22, 23), newGet("c", 5, 24, 25), newGet("c", 0, 26, 27),
		},
		"labeled stale answer in an outage": {modify(newGet("b/1", 3, 110, 111), setStale)},
		"answer that overlaps an outage":    {newGet("c", 4, 99, 111), newGet("c", 4, 199, 201)},
		"paged listing": {
			newListing(Page{Limit: 1, Entries: []Entry{newEntry("a/1", 2)}, Truncated: true}),
			newListing(Page{Limit: 1, After: "a/1", Entries: []Entry{newEntry("c", 4)}}),
		},
		"paged listing with a delimiter": {
			newListing(Page{Limit: 1, Delimiter: "/", CommonPrefixes: []string{"a/"}, Truncated: true}),
			newListing(Page{Limit: 1, Delimiter: "/", After: "a/", Entries: []Entry{newEntry("c", 4)}}),
		},
	} {
		require.Empty(t, checkOperations(operations...), name)
	}
}

func TestCheckFindsPlantedViolations(t *testing.T) {
	currentGet, entryA, entryC := newGet("c", 4, 20, 21), newEntry("a/1", 2), newEntry("c", 4)
	inOtherBucket := func(o *Operation) { o.Bucket, o.Code = "other", "NoSuchBucket" }
	for rule, histories := range map[Rule]map[string][]Operation{
		RuleLostWrite: {
			"404":                        {newGet("c", 0, 20, 21)},
			"404 after an unsent DELETE": {modify(newDelete("c", 11, 12), setNotSent), newGet("c", 0, 20, 21)},
			"key skipped by a listing":   {newListing(Page{Limit: 9, Entries: []Entry{entryC}, Truncated: true})},
			"listing that ends early":    {newListing(Page{Limit: 9, Entries: []Entry{entryA}})},
			"missing common prefix":      {newListing(Page{Limit: 9, Delimiter: "/", Entries: []Entry{entryC}})},
			"bucket deleted under a PUT": {modify(newPut("c", 5, 20, 21), inOtherBucket), modify(newGet("c", 0, 22, 23), inOtherBucket)},
		},
		RuleStaleRead: {
			"GET":     {newGet("a/1", 1, 20, 21)},
			"listing": {newListing(Page{Limit: 9, Entries: []Entry{newEntry("a/1", 1), entryC}})},
		},
		RuleResurrection: {
			"GET":     {newGet("b/1", 3, 20, 21)},
			"listing": {newListing(Page{Limit: 9, Entries: []Entry{entryA, newEntry("b/1", 3), entryC}})},
		},
		RuleContent: {
			"other bytes":          {modify(currentGet, func(o *Operation) { o.BodyHash++ })},
			"other range":          {modify(currentGet, func(o *Operation) { o.Offset, o.Length = 1, testSize })},
			"other size":           {modify(currentGet, func(o *Operation) { o.Value.Size++ })},
			"other metadata":       {modify(currentGet, func(o *Operation) { o.Value.WriteID++ })},
			"value of another key": {modify(newGet("c", 2, 20, 21), setStale)},
			"value of later write": {newGet("c", 5, 20, 21), newPut("c", 5, 22, 23)},
			"wrong ETag of a PUT":  {modify(newPut("c", 5, 20, 21), func(o *Operation) { o.ResponseETag = "0" })},
		},
		RuleLinearizability: {
			"new value, then old": {newPut("c", 5, 20, 30), newGet("c", 5, 21, 22), newGet("c", 4, 23, 24)},
			"failed PUT takes effect twice": {
				modify(newPut("c", 5, 20, 21), setFailed), newGet("c", 5, 22, 23), newDelete("c", 24, 25), newGet("c", 5, 26, 27),
			},
			"failed DELETE takes effect twice": {
				modify(newDelete("c", 20, 21), setFailed), newGet("c", 0, 22, 23), newPut("c", 5, 24, 25), newGet("c", 0, 26, 27),
			},
			"two winners": {newPut("c", 5, 20, 23), newPut("c", 6, 21, 24), newGet("c", 5, 25, 26), newGet("c", 6, 27, 28)},
		},
		RuleConvergence: {
			"one disk differs": {modify(newGet("a/1", 2, 20, 21), setFinal), modify(modify(newGet("a/1", 1, 22, 23), setStale), setFinal)},
		},
		RuleLabel: {
			"no label":            {modify(currentGet, func(o *Operation) { o.Label = "" })},
			"stale unrequested":   {modify(modify(currentGet, setStale), func(o *Operation) { o.Available = false })},
			"stale but cacheable": {modify(modify(currentGet, setStale), func(o *Operation) { o.CacheControl = "" })},
		},
		RuleMajority: {
			"GET": {newGet("c", 4, 110, 111)},
			"404": {newGet("b/1", 0, 110, 111)},
			"PUT": {newPut("c", 5, 110, 111)},
		},
		RuleListing: {
			"unsorted":       {newListing(Page{Limit: 9, Entries: []Entry{entryC, entryA}})},
			"repeated key":   {newListing(Page{Limit: 9, After: "a/1", Entries: []Entry{entryA, entryC}})},
			"too long":       {newListing(Page{Limit: 1, Entries: []Entry{entryA, entryC}})},
			"not rolled up":  {newListing(Page{Limit: 9, Delimiter: "/", Entries: []Entry{entryA, entryC}})},
			"phantom prefix": {newListing(Page{Limit: 9, Delimiter: "/", CommonPrefixes: []string{"a/", "b/"}, Entries: []Entry{entryC}})},
		},
		RuleMultipart: {
			"completed after abort": {modify(newPut("c", 5, 20, 21), func(o *Operation) { o.Kind = KindCompleteAborted })},
		},
		RuleStatus: {
			"500":           {modify(currentGet, func(o *Operation) { o.Status = 500 })},
			"lost upload":   {{Kind: KindUploadStep, Bucket: testBucket, Status: 404, Code: "NoSuchUpload"}},
			"507 on DELETE": {modify(newDelete("c", 20, 21), func(o *Operation) { o.Status = 507 })},
		},
	} {
		for name, operations := range histories {
			require.Equal(t, []Rule{rule}, checkOperations(operations...), name)
		}
	}
}

// The reference is a plain register in which each failed write stays open forever.
func TestCheckAgreesWithUnreducedSearch(t *testing.T) {
	plainModel := porcupine.Model{
		Init: func() any { return uint64(0) },
		Step: func(state, input, _ any) (bool, any) {
			operation := input.(Operation)
			return operation.isWrite() || state == operation.Value.WriteID, operation.Value.WriteID
		},
	}
	random, outcomeCounts := rand.New(rand.NewPCG(1, 0)), map[bool]int{}
	for range 20_000 {
		h := &History{Header: Header{Bucket: testBucket}}
		var reference []porcupine.Operation
		var lastWriteID uint64
		for index := range time.Duration(8) {
			start := 1 + 4*index + time.Duration(random.IntN(4))
			end := start + time.Duration(1+random.IntN(10))
			operation := newGet("key", (lastWriteID+1-random.Uint64N(2)-random.Uint64N(2))%(lastWriteID+1), start, end)
			switch random.IntN(4) {
			case 0:
				lastWriteID++
				operation = newPut("key", lastWriteID, start, end)
			case 1:
				operation = newDelete("key", start, end)
			}
			if operation.isWrite() && random.IntN(2) == 0 {
				operation.Status, end = 503, never
			}
			h.Operations = append(h.Operations, operation)
			reference = append(reference, porcupine.Operation{Input: operation, Call: int64(start), Return: int64(end)})
		}
		expected := porcupine.CheckOperations(plainModel, reference)
		require.Equal(t, expected, len(Check(h).Violations) == 0, "%+v", h.Operations)
		outcomeCounts[expected]++
	}
	require.Greater(t, min(outcomeCounts[false], outcomeCounts[true]), 2000)
}

func TestHistorySurvivesSaveAndLoad(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history.jsonl")
	expected := &History{
		Header{formatVersion, time.Unix(1, 0).UTC(), 1, testBucket, []Outage{{1, 2, []int{0}}}},
		[]Operation{newPut("c", 1, 1, 2), newGet("c", 1, 3, 4), newListing(Page{Limit: 1, Entries: []Entry{newEntry("c", 1)}})},
	}
	require.NoError(t, expected.Save(path))
	loaded, err := Load(path)
	require.NoError(t, err)
	require.Equal(t, expected, loaded)
}
