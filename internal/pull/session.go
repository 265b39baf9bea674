package pull

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/wire"
)

// fetchAttempts bounds the further fetches of a key whose apply was fenced or lacked
// content. The next fetch has a newer epoch, a newer record or a damage flag.
const fetchAttempts = 3

var (
	// ErrDonorChanged and ErrLocalChanged end a session. A new one may succeed.
	ErrDonorChanged = errors.New("donor changed its state or incarnation")
	ErrLocalChanged = errors.New("this member changed its state or needs a new incarnation")
)

// Session is a series of calls to one donor, during which the donor's records
// can only have moved to higher versions.
type Session struct {
	puller *Puller
	Member int
	// Peer is the donor's state at the start.
	Peer
	// IsCurrent reports whether the local reason for the session still holds.
	IsCurrent func() bool
	// MarksDamage makes each damaged or suspect item a local suspect mark.
	MarksDamage bool
	// isSidePass keeps the session's fetches out of the counters.
	isSidePass bool
	// deferBlobs, unless nil, receives the keys of fetched records with blobs, which the session then skips.
	deferBlobs func(keys []string)
	// hasSeenDamage means that a fetch has returned a damaged item.
	hasSeenDamage atomic.Bool
	// lastMeanBodyBytes is the mean size of the bodies in the last fetch.
	lastMeanBodyBytes atomic.Int64
}

// OpenSession makes member record this member's incarnation durably.
func (p *Puller) OpenSession(ctx context.Context, member int) (*Session, error) {
	voting := p.isVoting()
	peer, err := callUnlessSlow(ctx, p, member, StatusTimeout, func(ctx context.Context) (Peer, error) {
		defer p.observeCall(member, time.Now(), 0)
		return p.target.RegisterWithDonor(ctx, member)
	})
	return &Session{puller: p, Member: member, Peer: peer, IsCurrent: func() bool { return p.isVoting() == voting }}, err
}

// openOtherVoter returns a session with member that ends with s, or nil unless member votes.
func (s *Session) openOtherVoter(ctx context.Context, member int) *Session {
	other, err := s.puller.OpenSession(ctx, member)
	if err != nil || !other.IsVoter() {
		return nil
	}
	other.IsCurrent, other.isSidePass, other.deferBlobs = s.IsCurrent, s.isSidePass, s.deferBlobs
	return other
}

// CheckHeader fails if the donor may have lost records since the session began.
// The disk epoch of a recovering donor changes only at the end of a drop pass.
func (s *Session) CheckHeader(header *replica.Header) error {
	first := &s.Status.Header
	if header.Voting != first.Voting || header.Stale != first.Stale || header.Incarnation != first.Incarnation ||
		!first.Voting && header.DiskEpoch != first.DiskEpoch {
		return fmt.Errorf("member %s: %w", s.puller.cluster.GetName(s.Member), ErrDonorChanged)
	}
	if !s.IsCurrent() {
		return ErrLocalChanged
	}
	return nil
}

// CallDonor is Call for the donor of s, and fails as Session.CheckHeader does.
func CallDonor[Q wire.Message, R replica.Reply](
	ctx context.Context, s *Session, method func(replica.Replica, context.Context, Q) (R, error), request Q,
) (R, error) {
	reply, err := Call(ctx, s.puller, s.Member, method, request)
	if err != nil {
		return reply, err
	}
	return reply, s.CheckHeader(reply.GetReplyHeader())
}

// QueryEntries returns the donor's entry of each of keys as a difference, without its metadata.
func (s *Session) QueryEntries(ctx context.Context, keys ...string) (*replica.QueryReply, error) {
	request := &replica.QueryRequest{Keys: make([]record.KeyVersion, len(keys)), Background: true}
	for index, key := range keys {
		request.Keys[index] = record.KeyVersion{Key: key, Version: record.MaxVersion}
	}
	return CallDonor(ctx, s, replica.Replica.Query, request)
}

// Fetch sets the limits of request, and may cover only a prefix of its keys or range.
func (s *Session) Fetch(ctx context.Context, request replica.FetchRequest) (*replica.FetchReply, error) {
	if s.IsStale() {
		return nil, fmt.Errorf("member %s has a stale disk", s.puller.cluster.GetName(s.Member))
	}
	recordLimit, byteLimit := s.getFetchLimits(request.Range != nil)
	request.MaxBytes, request.Background = byteLimit, true
	// The retry of a range is by key.
	request.OmitsSharedBodies = (request.OmitsSharedBodies || request.Range != nil) && s.Status.ClusterVersion >= replica.Version5
	if request.Range != nil {
		request.Limit = recordLimit
	} else {
		request.Keys = request.Keys[:min(len(request.Keys), recordLimit)]
	}
	reply, err := s.fetchInWindow(ctx, &request)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(reply.Items, func(item replica.Item) bool { return item.Damaged }) {
		s.hasSeenDamage.Store(true)
	}
	byteCount := countBodyBytes(reply.Items)
	s.lastMeanBodyBytes.Store(byteCount / int64(max(len(reply.Items), 1)))
	if s.isSidePass {
		return reply, s.puller.WaitForCatchUp(ctx, len(reply.Items), byteCount)
	}
	s.puller.tracker.update(func(state *trackedState) {
		state.counters.RecordsFetched += int64(len(reply.Items))
		state.counters.BytesPulled += byteCount
		for index := range reply.Items {
			state.counters.ContentBytesFetched += reply.Items[index].Size
		}
	})
	defer s.puller.trackPacedFetch(reply.Items)()
	observeBacklog(s.puller.cluster.Scheduler, reply.Items)
	return reply, s.puller.WaitForCatchUp(ctx, len(reply.Items), byteCount)
}

// fetchInWindow sends request once the donor's window has a slot.
func (s *Session) fetchInWindow(ctx context.Context, request *replica.FetchRequest) (*replica.FetchReply, error) {
	window := &s.puller.fetchWindows[s.Member]
	if err := window.AcquireSlot(ctx); err != nil {
		return nil, err
	}
	defer window.ReleaseSlot()
	started := time.Now()
	// The timeout exceeds the longest delay by the donor's scheduler.
	reply, err := callUnlessSlow(ctx, s.puller, s.Member, s.puller.options.CallTimeout/3,
		func(ctx context.Context) (*replica.FetchReply, error) {
			return CallDonor(ctx, s, replica.Replica.Fetch, request)
		})
	if err == nil {
		window.ObserveTransfer(time.Since(started))
	}
	return reply, err
}

func countBodyBytes(items []replica.Item) (byteCount int64) {
	for index := range items {
		byteCount += int64(len(items[index].Body))
	}
	return byteCount
}

// PullKeys applies the donor's current record of each key, and returns how many
// of them changed a local key.
func (s *Session) PullKeys(ctx context.Context, keys []string) (changedCount int, err error) {
	if len(keys) == 0 || !s.puller.IsDiskFull(ctx) {
		return s.fetchKeys(ctx, keys, false)
	}
	for batch := range slices.Chunk(keys, fetchRecordLimit) {
		count, err := s.pullWithoutSpace(ctx, batch)
		changedCount += count
		if err != nil {
			return changedCount, err
		}
	}
	return changedCount, nil
}

// fetchKeys is PullKeys without regard to the free space. isWriteBack lets the
// records use the reserve.
func (s *Session) fetchKeys(ctx context.Context, keys []string, isWriteBack bool) (changedCount int, err error) {
	var target replica.Applier = s.puller.target
	if isWriteBack {
		target = writeBackTarget{target}
	}
	var refused []record.KeyVersion
	for attempt := 0; len(keys) > 0; attempt++ {
		if attempt > fetchAttempts {
			if keys, err = s.markUnreadableBlobs(ctx, keys); err != nil {
				return changedCount, err
			} else if len(keys) == 0 {
				break
			}
			return changedCount, UnpulledKeysError{fmt.Errorf(
				"%d keys, such as %q, were fenced or lacked blobs in %d fetches from member %s",
				len(keys), keys[0], attempt, s.puller.cluster.GetName(s.Member))}
		}
		var failed []string
		for len(keys) > 0 {
			reply, err := s.Fetch(ctx, replica.FetchRequest{Keys: keys, OmitsSharedBodies: attempt == 0})
			if err != nil {
				return changedCount, err
			}
			count, retry, err := s.Apply(ctx, target, reply)
			if refusal, ok := errors.AsType[noSpaceError](err); ok && !isWriteBack {
				refused = append(refused, refusal...)
			} else if err != nil {
				return changedCount, err
			}
			changedCount, failed, keys = changedCount+count, append(failed, retry...), keys[len(reply.Items):]
		}
		keys = failed
	}
	repairedCount, err := s.handleRefusals(ctx, refused)
	return changedCount + repairedCount, err
}

// Apply applies the intact items of reply to target, with their blobs. It
// returns the keys that must be fetched again, and may release reply.
func (s *Session) Apply(ctx context.Context, target replica.Applier, reply *replica.FetchReply) (changedCount int, retry []string, err error) {
	puller := s.puller
	request := &replica.ApplyRequest{Origin: replica.Origin{Member: s.Member, Epoch: reply.DiskEpoch}, Background: true, Items: reply.Items}
	isUnusable := func(item replica.Item) bool {
		return item.Damaged || item.Version.IsZero() || s.deferBlobs != nil && len(item.Blobs) > 0
	}
	if s.deferBlobs != nil {
		s.deferBlobs(selectKeysWithBlobs(reply.Items))
	}
	if slices.ContainsFunc(reply.Items, isUnusable) {
		request.Items = slices.DeleteFunc(slices.Clone(reply.Items), isUnusable)
	}
	var suspects []record.KeyVersion
	for index := range reply.Items {
		if item := &reply.Items[index]; s.MarksDamage && !item.IsCountable() {
			suspects = append(suspects, record.KeyVersion{Key: item.Key, Version: item.GetHighestVersion()})
		}
	}
	if err := puller.MarkSuspect(suspects); err != nil || len(request.Items) == 0 {
		return 0, nil, err
	}
	if err := s.pullReplacedVersions(ctx, target, request.Items); err != nil {
		return 0, nil, err
	}
	s.proveItems(ctx, request.Items, reply)
	target = timeoutTarget{target, puller.options.CallTimeout}
	reader := &replica.BlobReader{Sources: s.getBlobSources(), Concurrency: puller.getBlobCopyCount(), WaitForChunk: puller.WaitForChunk}
	applied, err := replica.ApplyWithBlobs(ctx, target, request, reader)
	fenced := errors.Is(err, replica.ErrFenced)
	if err != nil && !fenced {
		return 0, nil, fmt.Errorf("apply %d pulled records: %w", len(request.Items), err)
	}
	defer reply.Release() // After any other error, the store may still be reading the bodies.
	var refused []record.KeyVersion
	for index := range request.Items {
		switch {
		case fenced || applied.Results[index].Outcome == replica.BlobsMissing:
			retry = append(retry, request.Items[index].Key)
		case applied.Results[index].Outcome == replica.NoSpace:
			refused = append(refused, request.Items[index].KeyVersion())
		case applied.Results[index].Changed:
			changedCount++
		}
	}
	puller.tracker.update(func(state *trackedState) {
		state.counters.RecordsPulled += int64(changedCount)
		if s.isSidePass { // These are no progress of the long pass.
			state.pull.counters.RecordsPulled += int64(changedCount)
		}
	})
	switch {
	case len(refused) == 0:
		return changedCount, retry, nil
	// A bulk copy must end here, and not fetch the bodies of the rest of its range.
	case s.MarksDamage && reply.End.IsZero():
		return changedCount, retry, puller.target.MarkMissing(ctx, refused)
	}
	return changedCount, retry, noSpaceError(refused)
}

// timeoutTarget bounds each Apply, and not the blob copies between them.
type timeoutTarget struct {
	replica.Applier
	timeout time.Duration
}

func (t timeoutTarget) Apply(ctx context.Context, request *replica.ApplyRequest) (*replica.ApplyReply, error) {
	ctx, cancel := context.WithTimeout(ctx, t.timeout)
	defer cancel()
	return t.Applier.Apply(ctx, request)
}

// writeBackTarget makes each Apply a write-back.
type writeBackTarget struct{ replica.Applier }

func (t writeBackTarget) Apply(ctx context.Context, request *replica.ApplyRequest) (*replica.ApplyReply, error) {
	writeBack := *request
	writeBack.WriteBack = true
	return t.Applier.Apply(ctx, &writeBack)
}

// MarkSuspect takes a suspect mark on the target for each of writes.
func (p *Puller) MarkSuspect(writes []record.KeyVersion) error {
	if len(writes) == 0 {
		return nil
	}
	return p.target.MarkSuspect(writes)
}

// getBlobSources returns the donor and then the other reachable peers. A blob
// never changes, so any copy will do.
func (s *Session) getBlobSources() []replica.BlobSource {
	puller := s.puller
	sources := []replica.BlobSource{blobSource{puller: puller, member: s.Member, isUncounted: s.isSidePass}}
	for _, member := range puller.SelectPeers(Peer.IsReachable) {
		if member != s.Member {
			sources = append(sources, blobSource{puller: puller, member: member, isUncounted: s.isSidePass})
		}
	}
	return sources
}

// NewBlobSource returns a source for the blobs of member, whose reads count in Counters.BytesPulled.
func (p *Puller) NewBlobSource(member int) replica.BlobSource {
	return blobSource{puller: p, member: member}
}

// blobSource counts the blob reads from one peer.
type blobSource struct {
	puller *Puller
	member int
	// isUncounted means that the reads are no progress of the long pass.
	isUncounted bool
}

func (b blobSource) ReadBlob(ctx context.Context, request *replica.ReadBlobRequest) (*replica.DataReply, error) {
	background := *request
	background.Background = true
	reply, err := Call(ctx, b.puller, b.member, replica.Replica.ReadBlob, &background)
	if err != nil || b.isUncounted {
		return reply, err
	}
	b.puller.tracker.update(func(state *trackedState) { state.counters.BytesPulled += int64(len(reply.Data)) })
	return reply, nil
}

func (b blobSource) IsSlow() bool { return b.puller.SelectSlowPeers().Contains(b.member) }
