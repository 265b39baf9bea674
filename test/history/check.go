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
	RuleLostWrite          Rule = "P1 lost write"
	RuleStaleRead          Rule = "P2 stale read"
	RuleContent            Rule = "P2 content matches its ETag"
	RuleResurrection       Rule = "P3 resurrection"
	RuleLateWrite          Rule = "P3 failed write overrides a later write"
	RuleConvergence        Rule = "P3, P5 convergence"
	RuleLabel              Rule = "P4 label"
	RuleMajority           Rule = "P4 answer without a majority"
	RuleRefusalTime        Rule = "P4 refusal within 2 s"
	RuleCondition          Rule = "P6 conditional write"
	RuleRefusedWrite       Rule = "P6 refused write takes effect"
	RuleLinearizability    Rule = "P6 linearizability"
	RuleListing            Rule = "P6 listing"
	RuleBucket             Rule = "bucket"
	RuleMultipart          Rule = "multipart"
	RuleLostVersion        Rule = "lost version"
	RuleReturnedVersion    Rule = "deleted version returns"
	RuleUnexplainedVersion Rule = "version without a write"
	RuleLock               Rule = "lock"
	RuleVersionOrder       Rule = "order of versions"
	RuleStatus             Rule = "unexpected status"
)

// maxRefusalTime is the longest that a node without a majority may take to say so.
const maxRefusalTime = 2 * time.Second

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
	report  Report
	buckets map[string]*bucket
	// contents has the first write of each ETag, whose write ID determines the bytes.
	contents map[string]Value
	// hashes caches the expected hash of a range of a write.
	hashes map[[3]int64]uint64
}

// Check checks a history against every rule.
func Check(h *History) *Report {
	// The current object of such a key is no register, because removals bring back earlier ones.
	withoutVersions := &History{h.Header, slices.DeleteFunc(slices.Clone(h.Operations), func(operation Operation) bool {
		return operation.isVersionRequest() || operation.Bucket == getVersionsBucket(h.Bucket)
	})}
	c := &checker{
		History: withoutVersions, report: Report{Counts: map[string]int{}},
		buckets: map[string]*bucket{}, contents: map[string]Value{}, hashes: map[[3]int64]uint64{},
	}
	for index := range c.Operations {
		if operation := &c.Operations[index]; operation.isObjectWrite() {
			c.addObjectWrite(operation)
		}
	}
	for index := range c.Operations {
		c.addBucketAccesses(&c.Operations[index])
	}
	for _, b := range c.buckets {
		b.buildIndexes()
	}
	for index := range c.Operations {
		c.checkOperation(&c.Operations[index])
	}
	for _, name := range slices.Sorted(maps.Keys(c.buckets)) {
		for _, r := range c.buckets[name].getRegisters() {
			c.checkRegister(r)
		}
	}
	c.checkVersions(h.Operations)
	return &c.report
}

func (c *checker) addViolation(rule Rule, format string, arguments ...any) {
	c.report.Violations = append(c.report.Violations, Violation{rule, fmt.Sprintf(format, arguments...)})
}

func (c *checker) getRegister(operation *Operation) *register {
	return c.getBucket(operation.Bucket).getObject(operation.Key)
}

// addObjectWrite adds what a write did, and what its answer says about the key.
func (c *checker) addObjectWrite(operation *Operation) {
	r, write := c.getRegister(operation), access{operation: operation, effect: effectStore}
	switch {
	case operation.Kind == KindSelfCopy:
		write.effect, write.value.writeID = effectKeepContent, operation.Value.WriteID
		write.expected = expectation{test: testExists}
		if operation.IsSuccess() {
			write.expected = expectation{test: testEquals, eTag: operation.ResponseETag}
		}
	case operation.isPut():
		write.value = value{eTag: operation.Value.ETag, writeID: operation.Value.WriteID}
		if _, isKnown := c.contents[operation.Value.ETag]; !isKnown && operation.Kind != KindCopy {
			c.contents[operation.Value.ETag] = operation.Value
		}
	}
	refusal := access{operation: operation}
	switch condition := operation.Condition; {
	case condition.IfAbsent:
		write.expected, refusal.expected = expectAbsent, expectation{test: testExists}
	case condition.IfMatch != "":
		write.expected = expectation{test: testEquals, eTag: condition.IfMatch}
		refusal.expected = expectation{test: testDiffers, eTag: condition.IfMatch}
	}
	r.addWrite(write)
	if operation.Status == http.StatusPreconditionFailed {
		r.addRead(refusal)
	} else if operation.Code == CodeNoSuchKey {
		r.addRead(access{operation: operation, expected: expectAbsent})
	}
}

func (c *checker) checkOperation(operation *Operation) {
	name, outcome := string(operation.Kind), strings.TrimSpace(fmt.Sprintf("%d %s", operation.Status, operation.Label))
	if operation.Condition != (Condition{}) {
		name += ", conditional"
	}
	if operation.Status == 0 {
		outcome = "no response"
	}
	c.report.Counts[name+": "+outcome]++
	if !c.isStatusAllowed(operation) {
		c.addViolation(RuleStatus, "%s", operation)
	}
	c.checkOutages(operation)
	switch {
	case operation.isObjectRead() && operation.isAnswer():
		c.checkLabel(operation)
		if operation.Kind != KindList {
			c.checkRead(operation)
		} else if operation.IsSuccess() {
			c.checkPage(operation)
		}
	case !operation.IsSuccess():
	case operation.Kind == KindCompleteAborted:
		c.addViolation(RuleMultipart, "an aborted upload was completed: %s", operation)
	case operation.Kind != KindSelfCopy && operation.ResponseETag != operation.Value.ETag:
		c.addViolation(RuleContent, "a write was acknowledged with the ETag of other content: %s", operation)
	}
}

// isStatusAllowed reports whether a correct cluster may answer so, given that at
// least one copy of each object is intact.
func (c *checker) isStatusAllowed(operation *Operation) bool {
	isKind := func(kinds ...Kind) bool { return slices.Contains(kinds, operation.Kind) }
	switch operation.Status {
	case 0, http.StatusServiceUnavailable:
		return true
	case http.StatusInsufficientStorage:
		return !operation.isObjectRead() && !isKind(KindDelete, KindGetPolicy)
	case http.StatusRequestedRangeNotSatisfiable:
		return operation.Offset >= minBodySize
	case http.StatusPreconditionFailed:
		return operation.isObjectWrite() && operation.Condition != Condition{}
	case http.StatusConflict:
		return operation.isConditional() || isKind(KindCreateBucket, KindDeleteBucket)
	case http.StatusBadRequest:
		// RequestTimeout means that the node was paused while it read the body.
		return operation.Code == "RequestTimeout" || operation.Code == CodeInvalidPart && operation.Upload.IsContested
	case http.StatusNotFound:
		switch operation.Code {
		case CodeNoSuchBucket:
			return operation.Bucket != c.Bucket && !isKind(KindCreateBucket) || operation.isStale()
		case CodeNoSuchUpload:
			return isKind(KindCompleteAborted) || operation.Upload.IsContested
		case CodeNoSuchPolicy:
			return isKind(KindGetPolicy)
		}
		return isKind(KindGet, KindHead, KindSelfCopy) || operation.isObjectWrite() && operation.Condition.IfMatch != ""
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

// checkOutages requires that a request to a node without a majority is refused in time.
func (c *checker) checkOutages(operation *Operation) {
	for _, outage := range c.Outages {
		if operation.Start < outage.Start || !slices.Contains(outage.Endpoints, operation.Endpoint) {
			continue
		}
		if !operation.isStale() && min(operation.End, outage.End)-operation.Start > maxRefusalTime {
			c.addViolation(RuleRefusalTime, "%s", operation)
		}
		switch {
		case operation.End > outage.End:
		case operation.Status == http.StatusServiceUnavailable:
			c.report.Counts["requests refused during an outage"]++
			c.report.MaxRefusalTime = max(c.report.MaxRefusalTime, operation.End-operation.Start)
		case operation.isAnswer() && !operation.isStale():
			c.addViolation(RuleMajority, "%s", operation)
		}
	}
}

// checkRead checks a GET or HEAD against the writes that its ETag and write ID name.
func (c *checker) checkRead(read *Operation) {
	r := c.getRegister(read)
	if !read.IsSuccess() {
		r.addRead(access{operation: read, expected: expectAbsent})
		return
	}
	if !c.checkContentOrigin(read, r, read.Value.ETag, read.Value.Size) {
		return
	}
	if !r.hasWriteID(read) {
		c.addViolation(RuleContent, "the metadata is not that of a write of this content to %s: %s", r.name, read)
		return
	}
	r.addRead(access{operation: read, expected: expectation{testEquals, read.Value.ETag, read.Value.WriteID}})
	content := c.contents[read.Value.ETag]
	if read.Kind == KindGet && read.BodyHash != c.computeHash(content, read.Offset, cmp.Or(read.Length, content.Size)) {
		c.addViolation(RuleContent, "the bytes are not those of write %d: %s", content.WriteID, read)
	}
}

// checkContentOrigin reports whether an earlier write to r explains the content that read returned.
func (c *checker) checkContentOrigin(read *Operation, r *register, eTag string, size int64) bool {
	isExplained := slices.ContainsFunc(r.writesByETag[eTag], func(write *access) bool {
		return write.operation.Start <= read.End && write.operation.Value.Size == size && !write.operation.NotSent
	})
	if !isExplained {
		c.addViolation(RuleContent, "no earlier write to %s has ETag %s and size %d: %s", r.name, eTag, size, read)
	}
	return isExplained
}

func (c *checker) computeHash(content Value, offset, length int64) uint64 {
	end := min(offset+length, content.Size)
	cacheKey := [3]int64{int64(content.WriteID), offset, end}
	if _, isCached := c.hashes[cacheKey]; !isCached {
		c.hashes[cacheKey] = xxh3.Hash(generateBody(content.WriteID, end)[min(offset, end):])
	}
	return c.hashes[cacheKey]
}
