package history

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
)

// Rule names one check and the promises that it covers.
type Rule string

// The rules.
const (
	RuleLostWrite       Rule = "P1 lost write"
	RuleStaleRead       Rule = "P2 stale read"
	RuleContent         Rule = "P2 content matches its ETag"
	RuleResurrection    Rule = "P3 resurrection"
	RuleConvergence     Rule = "P3, P5 convergence"
	RuleLabel           Rule = "P4 label"
	RuleMajority        Rule = "P4 answer without a majority"
	RuleLinearizability Rule = "P6 linearizability"
	RuleListing         Rule = "P6 listing"
	RuleMultipart       Rule = "multipart"
	RuleStatus          Rule = "unexpected status"
)

// Violation is a broken rule with its evidence.
type Violation struct {
	Rule    Rule
	Message string
}

// Report is the result of Check.
type Report struct {
	Violations []Violation
	// Counts has the number of operations by kind and outcome, and shows how
	// much each rule had to check.
	Counts map[string]int
	// MaxRefusalTime is the longest wait for a 503 during an outage.
	MaxRefusalTime time.Duration
}

// String returns the counts and the first violations of each rule.
func (r *Report) String() string {
	const maxViolationsPerRule = 5
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(r.Counts)) {
		fmt.Fprintf(&text, "%9d %s\n", r.Counts[name], name)
	}
	if r.MaxRefusalTime > 0 {
		fmt.Fprintf(&text, "slowest 503 during an outage: %v\n", r.MaxRefusalTime)
	}
	counts := map[Rule]int{}
	for _, violation := range r.Violations {
		if counts[violation.Rule]++; counts[violation.Rule] <= maxViolationsPerRule {
			fmt.Fprintf(&text, "VIOLATION %s: %s\n", violation.Rule, violation.Message)
		}
	}
	fmt.Fprintf(&text, "%d violations %v", len(r.Violations), counts)
	return text.String()
}

// checker holds the indexes of one history.
type checker struct {
	*History
	report    Report
	registers map[objectName]*register
	// keys are the sorted keys of the registers in the history's bucket.
	keys []string
	// hashes caches the expected hash of a range of a write.
	hashes map[[3]int64]uint64
}

// Check checks a history against every rule.
func Check(h *History) *Report {
	c := &checker{History: h, report: Report{Counts: map[string]int{}}, registers: map[objectName]*register{}, hashes: map[[3]int64]uint64{}}
	for index := range h.Operations {
		if operation := &h.Operations[index]; operation.isWrite() && !operation.NotSent {
			c.getRegister(operation.getObjectName()).addWrite(operation)
		}
	}
	for name, r := range c.registers {
		r.indexWrites()
		if name.bucket == h.Bucket {
			c.keys = append(c.keys, name.key)
		}
	}
	slices.Sort(c.keys)
	for index := range h.Operations {
		c.checkOperation(&h.Operations[index])
	}
	for _, name := range slices.SortedFunc(maps.Keys(c.registers), func(a, b objectName) int {
		return cmp.Or(cmp.Compare(a.bucket, b.bucket), cmp.Compare(a.key, b.key))
	}) {
		c.checkRegister(name, c.registers[name])
	}
	return &c.report
}

func (c *checker) addViolation(rule Rule, format string, arguments ...any) {
	c.report.Violations = append(c.report.Violations, Violation{rule, fmt.Sprintf(format, arguments...)})
}

func (c *checker) getRegister(name objectName) *register {
	if c.registers[name] == nil {
		c.registers[name] = &register{puts: map[string]*Operation{}}
	}
	return c.registers[name]
}

func (c *checker) checkOperation(operation *Operation) {
	outcome := strings.TrimSpace(fmt.Sprintf("%d %s", operation.Status, operation.Label))
	if operation.Status == 0 {
		outcome = "no response"
	}
	c.report.Counts[fmt.Sprintf("%s: %s", operation.Kind, outcome)]++
	if !c.isStatusAllowed(operation) {
		c.addViolation(RuleStatus, "%s", operation)
	}
	c.checkMajority(operation)
	switch {
	case operation.isRead() && operation.isAnswer():
		c.checkLabel(operation)
		if operation.Kind == KindList {
			c.checkPage(operation)
		} else {
			c.checkRead(operation)
		}
	case !operation.IsSuccess():
	case operation.Kind == KindCompleteAborted:
		c.addViolation(RuleMultipart, "an aborted upload was completed: %s", operation)
	case operation.ResponseETag != operation.Value.ETag:
		c.addViolation(RuleContent, "a write was acknowledged with the ETag of other content: %s", operation)
	}
}

// isStatusAllowed reports whether a correct cluster may answer so, given that at
// least one copy of each object is intact.
func (c *checker) isStatusAllowed(operation *Operation) bool {
	switch operation.Status {
	case 0, http.StatusServiceUnavailable:
		return true
	case http.StatusInsufficientStorage:
		return !operation.isRead() && operation.Kind != KindDelete
	case http.StatusRequestedRangeNotSatisfiable:
		return operation.Offset >= minBodySize
	case http.StatusConflict:
		return operation.Kind == KindDeleteBucket
	case http.StatusNotFound:
		if operation.Code == "NoSuchBucket" {
			return operation.Bucket != c.Bucket && operation.Kind != KindDeleteBucket || operation.Label == LabelPossiblyStale
		}
		return operation.Kind == KindGet || operation.Kind == KindHead || operation.Kind == KindCompleteAborted
	case http.StatusBadRequest:
		return operation.Code == "RequestTimeout" // The node was paused while it read the body.
	}
	return operation.IsSuccess() && operation.Code != codeMalformedResponse
}

func (c *checker) checkLabel(read *Operation) {
	switch {
	case read.Label == LabelQuorum:
	case read.Label != LabelPossiblyStale:
		c.addViolation(RuleLabel, "the answer has no valid label: %s", read)
	case !read.Available:
		c.addViolation(RuleLabel, "a quorum request got a possibly stale answer: %s", read)
	case read.CacheControl != "no-store":
		c.addViolation(RuleLabel, "a possibly stale answer may be cached: %s", read)
	}
}

func (c *checker) checkMajority(operation *Operation) {
	if !slices.ContainsFunc(c.Outages, func(outage Outage) bool {
		return outage.Start <= operation.Start && operation.End <= outage.End && slices.Contains(outage.Endpoints, operation.Endpoint)
	}) {
		return
	}
	if operation.Status == http.StatusServiceUnavailable {
		c.report.Counts["requests refused during an outage"]++
		c.report.MaxRefusalTime = max(c.report.MaxRefusalTime, operation.End-operation.Start)
	} else if operation.isAnswer() && operation.Label != LabelPossiblyStale {
		c.addViolation(RuleMajority, "%s", operation)
	}
}

// checkRead checks a GET or HEAD against the write that its ETag names.
func (c *checker) checkRead(read *Operation) {
	if !read.IsSuccess() {
		c.getRegister(read.getObjectName()).addObservation(read, nil)
		return
	}
	put := c.observeValue(read, read.getObjectName(), read.Value.ETag, read.Value.Size)
	if put == nil {
		return
	}
	if read.Value.WriteID != put.Value.WriteID {
		c.addViolation(RuleContent, "the metadata is not that of the write:\n\t%s\n\t%s", put, read)
	} else if read.Kind == KindGet && read.BodyHash != c.computeHash(put.Value, read.Offset, cmp.Or(read.Length, put.Value.Size)) {
		c.addViolation(RuleContent, "the bytes are not those of the write:\n\t%s\n\t%s", put, read)
	}
}

// observeValue notes that read returned an object, and returns the write that
// stored it, or nil if there is none.
func (c *checker) observeValue(read *Operation, name objectName, eTag string, size int64) *Operation {
	r := c.getRegister(name)
	put := r.puts[eTag]
	if put == nil || put.Start > read.End || put.Value.Size != size {
		c.addViolation(RuleContent, "no earlier write to %s has ETag %s and size %d: %s", name.key, eTag, size, read)
		return nil
	}
	r.addObservation(read, put)
	return put
}

func (c *checker) computeHash(value Value, offset, length int64) uint64 {
	end := min(offset+length, value.Size)
	cacheKey := [3]int64{int64(value.WriteID), offset, end}
	if _, isCached := c.hashes[cacheKey]; !isCached {
		c.hashes[cacheKey] = xxh3.Hash(generateBody(value.WriteID, end)[min(offset, end):])
	}
	return c.hashes[cacheKey]
}
