package history

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
)

const testBucket, testSize = "bucket", 100

func getValue(writeID uint64) Value {
	return Value{writeID, computeETag(generateBody(writeID, testSize)), testSize}
}

func newPut(key string, writeID uint64, start, end time.Duration) Operation {
	value := getValue(writeID)
	return Operation{
		Kind:         KindPut,
		Bucket:       testBucket,
		Key:          key,
		Start:        start,
		End:          end,
		Status:       200,
		Value:        value,
		ResponseETag: value.ETag,
	}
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

func newSelfCopy(key string, contentID, writeID uint64, start, end time.Duration) Operation {
	return Operation{
		Kind: KindSelfCopy, Bucket: testBucket, Key: key, Start: start, End: end, Status: 200,
		Value: Value{WriteID: writeID}, ResponseETag: getValue(contentID).ETag,
	}
}

// newBucketOperation returns a request for the bucket "other".
func newBucketOperation(kind Kind, status int, code string, start, end time.Duration) Operation {
	return Operation{Kind: kind, Bucket: "other", Status: status, Code: code, Start: start, End: end}
}

func createBucket(start, end time.Duration) Operation {
	return newBucketOperation(KindCreateBucket, 200, "", start, end)
}
func deleteBucket(start, end time.Duration) Operation {
	return newBucketOperation(KindDeleteBucket, 204, "", start, end)
}

func newPolicyOperation(kind Kind, start, end time.Duration) Operation {
	return modify(newBucketOperation(kind, 200, "", start, end), setWriteID(5))
}

func modify(operation Operation, changes ...func(*Operation)) Operation {
	for _, change := range changes {
		change(&operation)
	}
	return operation
}

func setWriteID(id uint64) func(*Operation) { return func(o *Operation) { o.Value.WriteID = id } }
func setKind(kind Kind) func(*Operation)    { return func(o *Operation) { o.Kind = kind } }

func setIfMatch(writeID uint64) func(*Operation) {
	return func(o *Operation) { o.Condition.IfMatch = getValue(writeID).ETag }
}

func setStatus(status int, code string) func(*Operation) {
	return func(o *Operation) { o.Status, o.Code = status, code }
}

var (
	setPreconditionFailed, setConflict = setStatus(412, "PreconditionFailed"), setStatus(409, "ConditionalRequestConflict")
	setNoSuchKey, setNoSuchBucket      = setStatus(404, CodeNoSuchKey), setStatus(404, CodeNoSuchBucket)
)

func setIfAbsent(o *Operation)    { o.Condition.IfAbsent = true }
func setOtherBucket(o *Operation) { o.Bucket = "other" }
func setFailed(o *Operation)      { o.Status = 503 }
func setNotSent(o *Operation)     { o.Status, o.NotSent = 0, true }
func setFinal(o *Operation)       { o.Final = true }
func setStale(o *Operation) {
	o.Available, o.Label, o.CacheControl = true, LabelPossiblyStale, "no-store"
}

// checkOperations checks operations after a fixed start: a/1 has write 2, b/1 is
// deleted, and c has write 4. Endpoint 0 has no majority from 100 to 200, and
// from the first minute on.
func checkOperations(operations ...Operation) (rules []Rule) {
	h := &History{
		Header{Bucket: testBucket, Outages: []Outage{{100, 200, []int{0}}, {time.Minute, time.Hour, []int{0}}}},
		append([]Operation{
			newPut(
				"a/1",
				1,
				1,
				2,
			),
			newPut("a/1", 2, 3, 4),
			newPut("b/1", 3, 5, 6),
			newDelete("b/1", 7, 8),
			newPut("c", 4, 9, 10),
		}, operations...),
	}
	for _, violation := range Check(h).Violations {
		rules = append(rules, violation.Rule)
	}
	return slices.Compact(slices.Sorted(slices.Values(rules)))
}

func TestCheckAcceptsCorrectHistories(t *testing.T) {
	for name, operations := range map[string][]Operation{
		"current values":       {newGet("a/1", 2, 20, 21), newGet("b/1", 0, 20, 21), newGet("unwritten", 0, 20, 21)},
		"reads during a write": {newPut("c", 5, 20, 30), newGet("c", 4, 21, 22), newGet("c", 5, 23, 24)},
		"late effect of failed PUT": {
			modify(newPut("c", 5, 20, 21), setFailed), newGet("c", 4, 22, 23), newGet("c", 5, 24, 25),
		},
		"late effect of failed DELETE": {
			modify(newDelete("c", 20, 21), setFailed), newGet("c", 4, 24, 25), newGet("c", 0, 26, 27),
		},
		"failed PUT after one that overlaps it": {
			modify(newPut("c", 5, 20, 23), setFailed), newPut("c", 6, 22, 24), newGet("c", 6, 25, 26), newGet("c", 5, 27, 28),
		},
		"failed PUT after a later one that had no effect": {
			modify(newPut("c", 5, 20, 21), setFailed), modify(newPut("c", 6, 22, 23), setFailed), newGet("c", 5, 27, 28),
		},
		"412 does not cancel a failed PUT": {
			modify(newPut("c", 5, 20, 21), setFailed), modify(newPut("c", 6, 22, 23), setIfAbsent, setPreconditionFailed),
			newGet("c", 5, 24, 25),
		},
		"failed PUT explains a 412": {
			modify(newPut("c", 5, 20, 21), setFailed), modify(newPut("c", 6, 22, 23), setIfMatch(4), setPreconditionFailed),
		},
		"failed PUT explains a common prefix": {
			modify(newPut("b/1", 5, 20, 21), setFailed),
			newListing(Page{Limit: 2, Delimiter: "/", CommonPrefixes: []string{"a/", "b/"}, Truncated: true}),
		},
		"chain of failed conditional writes": {
			modify(newDelete("c", 20, 21), setIfMatch(4), setFailed), modify(newPut("c", 5, 22, 23), setIfAbsent, setFailed),
			modify(newSelfCopy("c", 5, 6, 24, 25), setFailed), modify(newGet("c", 5, 26, 27), setWriteID(6)),
		},
		"conditions that hold or fail": {
			modify(newPut("c", 5, 20, 21), setIfMatch(4)), modify(newDelete("c", 22, 23), setIfMatch(5)),
			modify(newPut("c", 6, 24, 25), setIfMatch(5), setNoSuchKey), modify(newPut("c", 7, 26, 27), setIfAbsent),
		},
		"stale read of a refused write": {
			modify(newPut("c", 5, 20, 21), setIfMatch(4), setConflict), modify(newGet("c", 5, 22, 23), setStale),
		},
		"copy": {
			modify(newPut("c", 2, 20, 21), setKind(KindCopy), setWriteID(5)), modify(newGet("c", 2, 22, 23), setWriteID(5)),
		},
		"Complete that only reports an overlapping one": {
			modify(newPut("c", 5, 20, 30), setKind(KindComplete), setFailed), newGet("c", 5, 21, 22), newDelete("c", 23, 24),
			modify(newPut("c", 5, 25, 26), setKind(KindComplete)), newGet("c", 0, 31, 32),
		},
		"bucket deletion hides a failed PUT": {
			createBucket(20, 21), modify(newPut("c", 5, 22, 23), setOtherBucket, setFailed),
			modify(newGet("c", 5, 24, 25), setOtherBucket), deleteBucket(26, 27), createBucket(28, 29),
			modify(newGet("c", 0, 30, 31), setOtherBucket),
		},
		"late effect of a failed bucket deletion": {
			createBucket(20, 21), newPolicyOperation(KindPutPolicy, 22, 23), modify(deleteBucket(24, 25), setFailed),
			newPolicyOperation(KindGetPolicy, 26, 27), newBucketOperation(KindGetPolicy, 404, CodeNoSuchBucket, 28, 29),
		},
		"refusal in time":                   {modify(newPut("c", 5, time.Minute, time.Minute+2*time.Second), setFailed)},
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
		assert.Empty(t, checkOperations(operations...), name)
	}
}

func TestCheckFindsPlantedViolations(t *testing.T) {
	currentGet, entryA, entryC := newGet("c", 4, 20, 21), newEntry("a/1", 2), newEntry("c", 4)
	putInOther := modify(newPut("c", 5, 22, 23), setOtherBucket)
	getInOther := modify(newGet("c", 5, 40, 41), setOtherBucket)
	for rule, histories := range map[Rule]map[string][]Operation{
		RuleLostWrite: {
			"404":                        {newGet("c", 0, 20, 21)},
			"404 after an unsent DELETE": {modify(newDelete("c", 11, 12), setNotSent), newGet("c", 0, 20, 21)},
			"key skipped by a listing":   {newListing(Page{Limit: 9, Entries: []Entry{entryC}, Truncated: true})},
			"listing that ends early":    {newListing(Page{Limit: 9, Entries: []Entry{entryA}})},
			"missing common prefix":      {newListing(Page{Limit: 9, Delimiter: "/", Entries: []Entry{entryC}})},
			"failed DELETE after a later PUT": {
				modify(newDelete("c", 20, 21), setFailed), newPut("c", 5, 22, 23), newGet("c", 0, 26, 27),
			},
		},
		RuleLateWrite: {
			"after a DELETE": {modify(newPut("c", 5, 20, 21), setFailed), newDelete("c", 22, 23), newGet("c", 5, 24, 25)},
			"after a PUT":    {modify(newPut("c", 5, 20, 21), setStatus(0, "")), newPut("c", 6, 22, 23), newGet("c", 5, 24, 25)},
			"twice": {
				modify(newPut("c", 5, 20, 21), setFailed), newGet("c", 5, 22, 23), newDelete("c", 24, 25), newGet("c", 5, 26, 27),
			},
		},
		RuleRefusedWrite: {
			"409": {modify(newPut("c", 5, 20, 21), setIfMatch(4), setConflict), newGet("c", 5, 22, 23)},
			"412": {modify(newPut("c", 5, 20, 21), setIfAbsent, setPreconditionFailed), newGet("c", 5, 22, 23)},
			"self-copy": {
				modify(newSelfCopy("c", 4, 5, 20, 21), setConflict), modify(newGet("c", 4, 22, 23), setWriteID(5)),
			},
		},
		RuleCondition: {
			"two winners of If-Match": {
				modify(newPut("c", 5, 20, 30), setIfMatch(4)), modify(newPut("c", 6, 20, 30), setIfMatch(4)),
			},
			"two winners of If-None-Match": {
				modify(newPut("d", 5, 20, 30), setIfAbsent), modify(newPut("d", 6, 20, 30), setIfAbsent, setKind(KindComplete)),
			},
			"copy over an object":        {modify(newPut("c", 2, 20, 21), setKind(KindCopy), setWriteID(5), setIfAbsent)},
			"DELETE of another ETag":     {modify(newDelete("a/1", 20, 21), setIfMatch(1))},
			"412 for the current ETag":   {modify(newPut("c", 5, 20, 21), setIfMatch(4), setPreconditionFailed)},
			"412 for an absent key":      {modify(newPut("b/1", 5, 20, 21), setIfAbsent, setPreconditionFailed)},
			"404 for an object":          {modify(newDelete("c", 20, 21), setIfMatch(4), setNoSuchKey)},
			"self-copy of a deleted key": {newSelfCopy("b/1", 3, 5, 20, 21)},
		},
		RuleBucket: {
			"no bucket after a PUT": {createBucket(20, 21), putInOther, modify(getInOther, setNoSuchBucket)},
			"deletion hides an overlapping PUT": {
				createBucket(20, 21), putInOther, deleteBucket(22, 25), modify(getInOther, setNoSuchBucket),
			},
			"deletion of a bucket with an object": {createBucket(20, 21), putInOther, deleteBucket(24, 25)},
			"bucket returns": {
				createBucket(20, 21), modify(deleteBucket(22, 23), setFailed), deleteBucket(24, 25),
				newBucketOperation(KindGetPolicy, 404, CodeNoSuchPolicy, 26, 27),
			},
			"failed deletion after a creation": {
				createBucket(20, 21), modify(deleteBucket(22, 23), setFailed), createBucket(24, 25),
				modify(getInOther, setNoSuchBucket),
			},
			"policy returns": {
				createBucket(20, 21), newPolicyOperation(KindPutPolicy, 22, 23), deleteBucket(24, 25), createBucket(26, 27),
				newPolicyOperation(KindGetPolicy, 28, 29),
			},
			"failed PUT returns": {
				createBucket(20, 21), modify(putInOther, setFailed), deleteBucket(24, 25), createBucket(26, 27), getInOther,
			},
			"failed PUT that overlaps the deletion returns": {
				createBucket(20, 21), modify(putInOther, setFailed), deleteBucket(22, 25), createBucket(26, 27), getInOther,
			},
			"failed PUT returns after a failed deletion": {
				createBucket(20, 21), modify(putInOther, setFailed), modify(deleteBucket(24, 25), setFailed),
				newBucketOperation(KindGetPolicy, 404, CodeNoSuchBucket, 26, 27), createBucket(28, 29), getInOther,
			},
		},
		RuleRefusalTime: {
			"slow 503":    {modify(newPut("c", 5, time.Minute, time.Minute+3*time.Second), setFailed)},
			"no response": {modify(newGet("c", 0, time.Minute, 2*time.Hour), setStatus(0, ""))},
		},
		RuleStaleRead: {
			"GET":     {newGet("a/1", 1, 20, 21)},
			"listing": {newListing(Page{Limit: 9, Entries: []Entry{newEntry("a/1", 1), entryC}})},
		},
		RuleResurrection: {
			"self-copy undoes an overlapping DELETE": {
				newSelfCopy("c", 4, 5, 20, 30), newDelete("c", 21, 22), modify(newGet("c", 4, 31, 32), setWriteID(5)),
			},
			"repeated Complete writes": {
				modify(newPut("c", 5, 20, 21), setKind(KindComplete)), newDelete("c", 22, 23),
				modify(newPut("c", 5, 24, 25), setKind(KindCompleteAgain)), newGet("c", 5, 26, 27),
			},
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
			"failed DELETE takes effect twice": {
				modify(newDelete("c", 20, 30), setFailed), newGet("c", 0, 22, 23), newPut("c", 5, 24, 25), newGet("c", 0, 26, 27),
			},
			"failed PUT takes effect twice": {
				modify(newPut("c", 5, 20, 30), setFailed), newGet("c", 5, 22, 23), newDelete("c", 24, 25), newGet("c", 5, 26, 27),
			},
			"failed PUT after a later failed PUT": {
				modify(newPut("c", 5, 20, 21), setFailed), modify(newPut("c", 6, 22, 23), setFailed),
				newGet("c", 6, 24, 25), newGet("c", 5, 26, 27),
			},
			"failed conditional PUT ignores its condition": {
				modify(newPut("c", 5, 20, 21), setIfAbsent, setFailed), newGet("c", 5, 22, 23),
			},
			"self-copy is lost": {newSelfCopy("c", 4, 5, 20, 21), newGet("c", 4, 22, 23)},
			"common prefix comes and goes": {
				modify(newPut("b/1", 5, 20, 21), setFailed), newGet("b/1", 0, 52, 53),
				newListing(Page{Limit: 2, Delimiter: "/", CommonPrefixes: []string{"a/", "b/"}, Truncated: true}),
			},
			"two winners": {newPut("c", 5, 20, 23), newPut("c", 6, 21, 24), newGet("c", 5, 25, 26), newGet("c", 6, 27, 28)},
		},
		RuleConvergence: {
			"one disk differs": {
				modify(newGet("a/1", 2, 20, 21), setFinal), modify(modify(newGet("a/1", 1, 22, 23), setStale), setFinal),
			},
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
			"unsorted":            {newListing(Page{Limit: 9, Entries: []Entry{entryC, entryA}})},
			"repeated key":        {newListing(Page{Limit: 9, After: "a/1", Entries: []Entry{entryA, entryC}})},
			"empty but truncated": {newListing(Page{Limit: 9, Truncated: true})},
			"key as a prefix":     {newListing(Page{Limit: 9, Delimiter: "/", CommonPrefixes: []string{"a/", "c"}})},
			"too long":            {newListing(Page{Limit: 1, Entries: []Entry{entryA, entryC}})},
			"not rolled up":       {newListing(Page{Limit: 9, Delimiter: "/", Entries: []Entry{entryA, entryC}})},
			"phantom prefix": {
				newListing(Page{Limit: 9, Delimiter: "/", CommonPrefixes: []string{"a/", "b/"}, Entries: []Entry{entryC}}),
			},
		},
		RuleMultipart: {
			"completed after abort": {modify(newPut("c", 5, 20, 21), func(o *Operation) { o.Kind = KindCompleteAborted })},
		},
		RuleStatus: {
			"500":                     {modify(currentGet, func(o *Operation) { o.Status = 500 })},
			"lost upload":             {{Kind: KindUploadPart, Bucket: testBucket, Status: 404, Code: "NoSuchUpload"}},
			"412 without a condition": {modify(newPut("c", 5, 20, 21), setPreconditionFailed)},
			"409 on a plain PUT":      {modify(newPut("c", 5, 20, 21), setConflict)},
			"507 on DELETE":           {modify(newDelete("c", 20, 21), func(o *Operation) { o.Status = 507 })},
		},
	} {
		for name, operations := range histories {
			assert.Equal(t, []Rule{rule}, checkOperations(operations...), name)
		}
	}
}

func TestHistorySurvivesSaveAndLoad(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history.jsonl")
	expected := &History{
		Header{formatVersion, time.Unix(1, 0).UTC(), 1, testBucket, []Outage{{1, 2, []int{0}}}},
		[]Operation{
			newPut("c", 1, 1, 2),
			newGet("c", 1, 3, 4),
			newListing(Page{Limit: 1, Entries: []Entry{newEntry("c", 1)}}),
		},
	}
	require.NoError(t, expected.Save(path))
	loaded, err := Load(path)
	require.NoError(t, err)
	require.Equal(t, expected, loaded)
}
