package history

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// register is the history of one key, or of a bucket's existence or policy.
type register struct {
	name   string
	bucket *bucket
	// rule, unless empty, replaces the rule of each violation.
	rule Rule
	// writes may take effect. writesByETag also has the refused ones, and has
	// the deletes under the empty ETag.
	writes       []*access
	writesByETag map[string][]*access
	selfCopies   map[uint64]*access
	// acknowledged has the writes that certainly stored their value, in the order of
	// their ends, and latestStarted[i] is the one of acknowledged[:i+1] that started last.
	acknowledged, latestStarted []*access
	reads                       []*access
}

func newRegister(b *bucket, name string, rule Rule) *register {
	return &register{
		name: name, bucket: b, rule: rule, writesByETag: map[string][]*access{}, selfCopies: map[uint64]*access{},
	}
}

// addWrite adds write as acknowledged, failed or refused, as its operation was.
func (r *register) addWrite(write access) {
	write.isOptional = !write.operation.IsSuccess()
	r.addAccess(&write, write.operation.isRefused())
}

func (r *register) addAccess(write *access, isRefused bool) {
	write.start = write.operation.Start
	if write.effect == effectKeepContent {
		r.selfCopies[write.value.writeID] = write
	} else if write.value.eTag != "" || !isRefused {
		r.writesByETag[write.value.eTag] = append(r.writesByETag[write.value.eTag], write)
	}
	if !isRefused {
		r.writes = append(r.writes, write)
	}
}

func (r *register) addRead(read access) {
	read.start = read.operation.Start
	r.reads = append(r.reads, &read)
}

// mergeCompletions handles overlapping Complete requests of one upload. Each may
// write, or may only report that another has. So the first success proves one
// write since the first start, and the other attempts count as failed writes.
func mergeCompletions(attempts []*access) {
	var firstSuccess *access
	firstStart := attempts[0].start
	for _, attempt := range attempts {
		firstStart = min(firstStart, attempt.start)
		if !attempt.isOptional && (firstSuccess == nil || attempt.getEnd() < firstSuccess.getEnd()) {
			firstSuccess = attempt
		}
		attempt.isOptional = true
	}
	if firstSuccess != nil {
		firstSuccess.start, firstSuccess.isOptional = firstStart, false
	}
}

func (r *register) buildIndexes() {
	for eTag, writes := range r.writesByETag {
		if eTag == "" {
			continue
		}
		if writes[0].operation.Kind == KindComplete {
			mergeCompletions(writes)
		}
		isAcknowledged := slices.ContainsFunc(writes, func(write *access) bool { return !write.isOptional })
		for _, write := range writes {
			write.value.isUnacknowledged = !isAcknowledged
		}
	}
	for _, write := range r.writes {
		if !write.isOptional && write.effect == effectStore {
			r.acknowledged = append(r.acknowledged, write)
		}
	}
	slices.SortFunc(r.acknowledged, func(a, b *access) int { return cmp.Compare(a.getEnd(), b.getEnd()) })
	r.latestStarted = slices.Clone(r.acknowledged)
	for index := 1; index < len(r.latestStarted); index++ {
		if r.latestStarted[index-1].start > r.latestStarted[index].start {
			r.latestStarted[index] = r.latestStarted[index-1]
		}
	}
}

// hasWriteID reports whether the write ID that read returned identifies a write of
// its content, or of a self-copy.
func (r *register) hasWriteID(read *Operation) bool {
	if selfCopy := r.selfCopies[read.Value.WriteID]; selfCopy != nil {
		return selfCopy.start <= read.End
	}
	return slices.ContainsFunc(r.writesByETag[read.Value.ETag], func(write *access) bool {
		return write.value.writeID == read.Value.WriteID
	})
}

// findPrecedingWrite returns, of the writes that were acknowledged before start,
// the one that started last, or nil.
func (r *register) findPrecedingWrite(start time.Duration) *access {
	count := sort.Search(len(r.acknowledged), func(index int) bool { return r.acknowledged[index].getEnd() >= start })
	if count == 0 {
		return nil
	}
	return r.latestStarted[count-1]
}

// mayBeCurrent reports whether write can have been the current one at some time
// before end, and after preceding, which may be nil.
func mayBeCurrent(write, preceding *access, end time.Duration) bool {
	return write.start <= end && (preceding == nil || write.getEnd() >= preceding.start)
}

// mayBeLive reports whether read can have seen an object.
func (r *register) mayBeLive(read *Operation) bool {
	preceding := r.findPrecedingWrite(read.Start)
	for eTag, writes := range r.writesByETag {
		if eTag != "" && slices.ContainsFunc(writes, func(write *access) bool {
			if read.isStale() {
				return !write.operation.NotSent && write.start <= read.End
			}
			return !write.operation.isRefused() && mayBeCurrent(write, preceding, read.End)
		}) {
			return true
		}
	}
	return false
}

// checkRegister applies the rules that name their evidence, and then the search,
// which is complete.
func (c *checker) checkRegister(r *register) {
	violationCount := len(c.report.Violations)
	c.checkConvergence(r)
	r.reads = slices.DeleteFunc(r.reads, func(read *access) bool { return read.operation.isStale() })
	accesses := slices.Concat(r.reads, r.writes)
	for _, a := range accesses {
		if !a.isOptional && a.expected.test == testEquals {
			c.checkFreshness(r, a)
		}
	}
	c.report.Counts["quorum observations of a register"] += len(r.reads)
	c.report.Counts["registers"]++
	if len(c.report.Violations) > violationCount {
		return
	}
	switch unexplained, err := findUnexplainedAccess(accesses); {
	case err != nil:
		c.addViolation(RuleLinearizability, "%s: %v", r.name, err)
	case unexplained == nil:
	case unexplained.operation.isEndOfBucket():
		c.addRegisterViolation(r, unexplained, RuleBucket, "was not absent when its bucket was")
	default:
		c.addRegisterViolation(r, unexplained, RuleLinearizability, "has no linearization that includes the last")
	}
}

// addRegisterViolation reports that observer saw what the evidence rules out.
func (c *checker) addRegisterViolation(r *register, observer *access, rule Rule, text string, evidence ...*access) {
	if observer.operation.isConditional() && !observer.operation.isEndOfBucket() {
		rule = RuleCondition
	}
	text = r.name + " " + text + ":"
	for _, a := range append(evidence, observer) {
		text += "\n\t" + a.operation.String()
	}
	c.addViolation(cmp.Or(r.rule, rule), "%s", text)
}

// checkFreshness requires that a write of the value that observer saw can have
// been the current one.
func (c *checker) checkFreshness(r *register, observer *access) {
	preceding := r.findPrecedingWrite(observer.start)
	isCurrent := func(write *access) bool { return mayBeCurrent(write, preceding, observer.getEnd()) }
	if observer.expected.eTag == "" {
		if preceding != nil && preceding.value.eTag != "" && !slices.ContainsFunc(r.writesByETag[""], isCurrent) {
			c.addRegisterViolation(r, observer, RuleLostWrite, "is absent after an acknowledged write", preceding)
		}
		return
	}
	if selfCopy := r.selfCopies[observer.expected.writeID]; selfCopy != nil && selfCopy.operation.isRefused() {
		c.addRegisterViolation(r, observer, RuleRefusedWrite, "has the metadata of a refused self-copy", selfCopy)
		return
	}
	var last, refused *access
	for _, write := range r.writesByETag[observer.expected.eTag] {
		switch {
		case write.operation.isRefused():
			refused = write
		case write.start <= observer.getEnd() && (last == nil || write.getEnd() > last.getEnd()):
			last = write
		}
	}
	switch {
	case last == nil && refused != nil:
		c.addRegisterViolation(r, observer, RuleRefusedWrite, "has the value of a refused write", refused)
	case last == nil:
		c.addRegisterViolation(r, observer, RuleContent, "has a value that no earlier write had")
	case isCurrent(last):
		if deletion := r.bucket.findEndOfGeneration(last); deletion != nil && deletion.getEnd() < observer.start {
			c.addRegisterViolation(r, observer, RuleBucket, "has a value from a deleted bucket", last, deletion)
		}
	case preceding.operation.isEndOfBucket():
		c.addRegisterViolation(r, observer, RuleBucket, "has a value from a deleted bucket", last, preceding)
	case last.isOptional:
		c.addRegisterViolation(r, observer, RuleLateWrite, "has the value of a superseded failed write", last, preceding)
	case preceding.value.eTag != "":
		c.addRegisterViolation(r, observer, RuleStaleRead, "has an overwritten value", last, preceding)
	default:
		c.addRegisterViolation(r, observer, RuleResurrection, "has a deleted value", last, preceding)
	}
}

// checkConvergence requires all final reads of a key to agree, labeled or not.
func (c *checker) checkConvergence(r *register) {
	// A listing shows no write ID, so the reference is the first read that has one.
	var reference *access
	for _, read := range r.reads {
		if !read.operation.Final || read.expected.test != testEquals {
			continue
		}
		c.report.Counts["final observations of a register"]++
		reference = cmp.Or(reference, read)
		seen := value{eTag: read.expected.eTag, writeID: cmp.Or(read.expected.writeID, reference.expected.writeID)}
		if !reference.expected.accepts(seen) {
			c.addRegisterViolation(r, read, RuleConvergence, "differs between final reads", reference)
		} else if reference.expected.writeID == 0 {
			reference = read
		}
	}
}
