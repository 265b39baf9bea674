package quorum

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/scheduler"
)

const (
	// listHedgeDelay is added to the hedge delay of queries, for the scan.
	listHedgeDelay = 5 * time.Millisecond
	// maxStepLimit is the page size that a listing grows to while it crosses
	// keys which a stale replica still holds.
	maxStepLimit = 1001
)

// ListOptions select a page. The fields are those of replica.ListRequest.
type ListOptions struct {
	Prefix, Start, Delimiter string
	// Limit counts records and common prefixes.
	Limit int
	// Guard restricts the listing to members that hold that version or a newer
	// one. The page then has every write that such a member stored earlier,
	// acknowledged or not.
	Guard *record.KeyVersion
}

// Page is one page of live keys, in key order.
type Page struct {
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
		Limit: options.Limit + 1, Guard: options.Guard,
	}
	lastPrefix := ""
	for request := grouping; ; {
		step, err := c.listStep(ctx, request, consistency == ConsistencyAvailable)
		if err == nil {
			err = c.Yield(ctx, scheduler.ClassListing, scheduler.Cost{Records: listStepRecords + len(step.records)})
		}
		if err != nil {
			return nil, err
		}
		page.PossiblyStale = page.PossiblyStale || step.possiblyStale
		for _, live := range step.records {
			prefix := grouping.GetCommonPrefix(live.Key)
			switch {
			case prefix != "" && prefix == lastPrefix:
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
func (c *Coordinator) listStep(ctx context.Context, request replica.ListRequest, available bool) (*step, error) {
	timeout := transferTimeout
	if available {
		timeout = availableTimeout
	}
	self := c.cluster.Self
	localPage, localError := c.listLocally(ctx, &request, timeout)
	peerRequest := request
	if localError == nil {
		peerRequest.Known = &localPage.Digest
	}
	p := newPoll(ctx, c, c.configuration.Members, timeout, func(ctx context.Context, target replica.Replica) (*replica.ListReply, error) {
		return target.List(ctx, &peerRequest)
	})
	defer p.cancel()
	if !errors.Is(localError, errDiskSlow) {
		p.unasked.Remove(self)
		p.repeated.Add(self) // A second local page would not match Known.
		p.accept(self, localPage, localError)
	}
	if !p.collect(c.configuration.GetMajoritySize(), listHedgeDelay+c.health.getHedgeDelay()) && (!available || p.Voters == 0) {
		return nil, p.explainFailure(p.Voters, ErrGuardFailed, ErrOverloaded)
	}

	m := merger{request: &request, voters: p.Voters, configuration: c.configuration}
	for member := range p.Voters.All() {
		reply := p.replies[member]
		m.pages[member] = reply.Entries
		if reply.Omitted {
			m.pages[member] = withoutLocalState(localPage.Entries)
		}
		if reply.Truncated {
			m.cutAfter(m.pages[member][len(m.pages[member])-1].Key)
		}
	}
	candidates, disputedKeys := m.merge()
	possiblyStale := !c.configuration.IsMajority(p.Voters)
	values := make([]Value, len(disputedKeys))
	if len(disputedKeys) > 0 {
		var err error
		possiblyStale, err = c.read(ctx, disputedKeys, values, readOptions{available: available, allowDamage: true})
		if err != nil {
			return nil, err
		}
	}
	result := m.resolve(candidates, values)
	result.possiblyStale = possiblyStale
	return result, nil
}

// withoutLocalState returns entries as a peer with an equal digest holds them.
func withoutLocalState(entries []replica.Entry) []replica.Entry {
	if !slices.ContainsFunc(entries, func(entry replica.Entry) bool { return !entry.IsVote() }) {
		return entries
	}
	copied := make([]replica.Entry, len(entries))
	for index := range entries {
		copied[index].Record = entries[index].Record
	}
	return copied
}
