package quorum

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"plenum/internal/cluster"
	"plenum/internal/members"
	"plenum/internal/record"
	"plenum/internal/replica"
)

const (
	// listHedgeDelay is added to the hedge delay of queries, for the scan.
	listHedgeDelay = 5 * time.Millisecond
	// maxStepLimit is the page size that a listing grows to while it crosses
	// keys which a stale replica still holds.
	maxStepLimit = 1001
	// minWideningDisputes is more than concurrent writes usually cause in one page.
	minWideningDisputes = 8
)

// ListOptions select a page. replica.ListRequest documents the fields of the same names.
type ListOptions struct {
	Prefix, Start, Delimiter string
	// Limit counts records and common prefixes.
	Limit int
	// Guard restricts the listing to members that hold that version or a newer
	// one. The page then has every write that such a member stored earlier,
	// acknowledged or not.
	Guard *record.KeyVersion
	// NeedsFinalRecords lists a key without an intact copy only with the version that a majority has stored, and otherwise
	// fails with ErrNoQuorum, because an operator can revert any other. Set it if a client sees the page.
	// Background work must not wait for that operator.
	NeedsFinalRecords bool
	// IncludesPending adds the tombstones with pending history records to Page.Records, unless they have a common prefix.
	IncludesPending bool
}

// Page is one page of live keys, in key order.
type Page struct {
	// Records with many blobs may be abridged, as in replica.ListRequest.
	Records []record.Record
	// CommonPrefixes each have a live key under them.
	CommonPrefixes []string
	// Truncated means that a further live key follows.
	Truncated     bool
	PossiblyStale bool
}

// List returns a page that reflects every write acknowledged before the call.
func (c *Coordinator) List(ctx context.Context, consistency Consistency, options ListOptions) (*Page, error) {
	page := &Page{}
	// One key beyond the limit shows whether the page is truncated.
	grouping := replica.ListRequest{
		Prefix: options.Prefix, Start: max(options.Start, options.Prefix), Delimiter: options.Delimiter,
		Limit: options.Limit + 1, Guard: options.Guard, IncludesTombstones: options.IncludesPending,
	}
	lastPrefix := ""
	for request := grouping; ; {
		step, err := c.runPacedListStep(ctx, request, readOptions{
			available: consistency == ConsistencyAvailable, allowDamage: true, needsFinalRecords: options.NeedsFinalRecords,
		})
		if err != nil {
			return nil, err
		}
		page.PossiblyStale = page.PossiblyStale || step.possiblyStale
		if options.Delimiter == "" {
			page.Records = slices.Grow(page.Records, len(step.records))
		}
		for _, live := range step.records {
			prefix := grouping.GetCommonPrefix(live.Key)
			switch {
			case prefix != "" && (prefix == lastPrefix || live.Tombstone):
			case len(page.Records)+len(page.CommonPrefixes) == options.Limit:
				page.Truncated = true
				return page, nil
			case prefix != "":
				page.CommonPrefixes, lastPrefix = append(page.CommonPrefixes, prefix), prefix
			default:
				page.Records = append(page.Records, *live)
			}
		}
		if request.Start = step.next; step.next == "" {
			return page, nil
		}
		request.Limit = max(request.Limit, min(4*request.Limit, maxStepLimit))
		// A replica that skips a group at its first live key would cross a
		// group of outdated keys one round trip at a time.
		if request.Delimiter = options.Delimiter; step.inOutdatedGroup {
			request.Delimiter = ""
		}
		if lastPrefix != "" && strings.HasPrefix(step.next, lastPrefix) {
			request.Start = record.GetPrefixEnd(lastPrefix)
		}
	}
}

// listStep merges one page from each member of a majority.
func (c *Coordinator) listStep(ctx context.Context, request replica.ListRequest, options readOptions) (*step, error) {
	m, err := c.collectPages(ctx, &request, options.available)
	if err != nil {
		return nil, err
	}
	possiblyStale := !m.isMajority
	for disputed := m.disputed; len(disputed) > 0; {
		var batch []*candidate
		batch, disputed = splitDisputed(disputed)
		keys, values := make([]string, len(batch)), make([]Value, len(batch))
		for index, next := range batch {
			keys[index] = next.key
		}
		isStale, err := c.read(ctx, keys, values, options)
		if err != nil {
			return nil, err
		}
		possiblyStale = possiblyStale || isStale
		for index, next := range batch {
			next.setWinner(values[index].Record)
		}
	}
	result := m.resolve()
	result.possiblyStale = possiblyStale
	return result, nil
}

// collectPages returns the merged pages of a majority, or with available of any voters. One member, which
// is this one unless it is behind, sends its entries. The others send theirs only if they differ.
func (c *Coordinator) collectPages(ctx context.Context, request *replica.ListRequest, available bool) (*merger, error) {
	self, started, behind := c.cluster.Self, time.Now(), c.members.GetMembersBehind()
	var firstPage *replica.ListReply
	localError := errDiskSlow
	if !behind.Contains(self) {
		firstPage, localError = c.listLocally(ctx, request)
	}
	var known knownPage
	p := members.NewPoll(ctx, c.members, c.cluster.GetConfiguration().Members, members.TransferTimeout, func(ctx context.Context, target replica.Replica) (*replica.ListReply, error) {
		return known.list(ctx, target, *request)
	})
	defer p.Cancel()
	if available {
		p.PartialDeadline = time.Now().Add(availableTimeout)
	}
	if behind != 0 {
		p.AskedLast = behind | c.members.GetUnresponsive()
	}
	if !errors.Is(localError, errDiskSlow) {
		p.Unasked.Remove(self)
		p.Accept(self, firstPage, localError)
	}
	hedgeDelay := listHedgeDelay + c.members.GetHedgeDelay()
	if behind.Contains(self) && p.Collect(members.IsAny, hedgeDelay) {
		firstPage = p.Responses[p.Voters.First()]
	}
	known.Store(firstPage)
	mergeMajority := func() (*merger, error) {
		if !p.Collect(p.IsMajority, hedgeDelay) && (!available || p.Voters == 0) {
			return nil, p.ExplainFailure(p.Voters, ErrGuardFailed, ErrOverloaded)
		}
		pages := &pageSet{voters: cmp.Or(findEqualMajority(p), p.Voters), pages: p.Responses}
		return newMerger(request, pages.selectClosest(p.Configuration), p.Configuration), nil
	}
	m, err := mergeMajority()
	if err != nil || len(m.disputed) < min(minWideningDisputes, request.Limit) || p.Unasked|p.Pending == 0 {
		return m, err
	}
	// A member that is far behind would cut every step short. A majority without it costs one more round trip.
	known.Store(p.Responses[findLargestGroup(p).First()])
	wideningTimeout := members.MaxHedgeDelay + 4*time.Since(started)
	if available {
		wideningTimeout = min(wideningTimeout, time.Until(p.PartialDeadline))
	}
	timer := time.After(wideningTimeout)
	for p.AskAll(); p.IsOpen() && findEqualMajority(p) == 0; {
		if !p.Receive(timer) {
			break
		}
	}
	if majority := findEqualMajority(p); majority != 0 {
		c.members.MarkBehind(m.voters &^ majority)
	}
	return mergeMajority()
}

// knownPage is a page whose entries other members need not send.
type knownPage struct {
	atomic.Pointer[replica.ListReply]
}

// list returns the page of target with its entries.
func (k *knownPage) list(ctx context.Context, target replica.Replica, request replica.ListRequest) (*replica.ListReply, error) {
	known := k.Load()
	if known != nil {
		request.Known = &known.Digest
	}
	reply, err := target.List(ctx, &request)
	if err != nil || known == nil || !reply.Omitted {
		return reply, err
	}
	completed := *reply
	completed.Entries = withoutLocalState(known.Entries)
	return &completed, nil
}

// findLargestGroup returns the most voters that have sent the same page.
func findLargestGroup(p *members.Poll[*replica.ListReply]) (largest cluster.Set) {
	groups := map[record.Digest]cluster.Set{}
	for member := range p.Voters.All() {
		digest := p.Responses[member].Digest
		if groups[digest] |= cluster.NewSet(member); groups[digest].Count() > largest.Count() {
			largest = groups[digest]
		}
	}
	return largest
}

// findEqualMajority returns a majority that has sent the same page, or the empty set.
func findEqualMajority(p *members.Poll[*replica.ListReply]) cluster.Set {
	if group := findLargestGroup(p); p.IsMajority(group) {
		return group
	}
	return 0
}
