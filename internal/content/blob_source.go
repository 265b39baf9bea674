package content

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/singleflight"

	"plenum/internal/cluster"
	"plenum/internal/members"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/scheduler"
)

const (
	// A copy prefers the members whose latest chunk took at most maxFastChunkTime, or slowLinkFactor times the shortest.
	maxFastChunkTime = 100 * time.Millisecond
	// Each chunk removes 1/chunkTimeDecayDivisor of all times, so that a member which was slow is tried again.
	chunkTimeDecayDivisor = 16
)

// hedgedBlobSource supplies the chunks of a copy that a request waits for. It measures the members itself, because
// their estimates need a record, which a new blob lacks. It is safe for concurrent use.
type hedgedBlobSource struct {
	reader     *Reader
	candidates cluster.Set
	// chunkTimes has the duration of each member's latest read, and at least hangTimeout if that failed or was overtaken.
	chunkTimes [record.MaxMembers]members.Estimate
	reads      singleflight.Group
}

// NewBlobReader returns a reader that depends on no single one of candidates. If a hedged read fails, it asks them one
// at a time: a member that does not vote may have the only copy, and hedges do not help if this node's own link is slow.
func (r *Reader) NewBlobReader(candidates cluster.Set) *replica.BlobReader {
	sources := []replica.BlobSource{&hedgedBlobSource{reader: r, candidates: candidates}}
	for member := range candidates.All() {
		sources = append(sources, r.client.GetReplica(member))
	}
	slot := &sharedSlot{window: &r.copyWindow, lock: make(chan struct{}, 1)}
	return &replica.BlobReader{Sources: sources, AdmitRead: slot.admitRead}
}

// selectFastMembers returns the preferred candidates. Those that have not been asked are among them.
func (s *hedgedBlobSource) selectFastMembers() (fast cluster.Set) {
	shortest := members.TransferTimeout
	for member := range s.candidates.All() {
		s.chunkTimes[member].Observe(0, chunkTimeDecayDivisor)
		shortest = min(shortest, s.chunkTimes[member].Get())
	}
	for member := range s.candidates.All() {
		if s.chunkTimes[member].Get() <= max(maxFastChunkTime, slowLinkFactor*shortest) {
			fast.Add(member)
		}
	}
	return fast
}

// ReadBlob implements replica.BlobSource. Targets that need a chunk at the same time, as they do if this node's link is
// slow, share one read. It runs under the first caller's ctx, so all callers must be canceled together.
func (s *hedgedBlobSource) ReadBlob(ctx context.Context, request *replica.ReadBlobRequest) (*replica.DataReply, error) {
	result, err, isShared := s.reads.Do(fmt.Sprint(*request), func() (any, error) { return s.readHedged(ctx, request) })
	reply, _ := result.(*replica.DataReply)
	if err == nil && isShared {
		// The copy does not own the buffer, so no caller's Release recycles it while another uses it.
		reply = &replica.DataReply{Header: reply.Header, Data: reply.Data}
	}
	return reply, err
}

func (s *hedgedBlobSource) readHedged(ctx context.Context, request *replica.ReadBlobRequest) (*replica.DataReply, error) {
	read := &contentRead{
		ReadBodyRequest: replica.ReadBodyRequest{Length: request.Length}, candidates: s.candidates, holders: s.selectFastMembers(),
	}
	source := s.reader.guessSource(read, nil, s.candidates)
	// On a slow link of this node every chunk is late, and a hedge would only add to its load.
	source.TimePerRead = max(s.chunkTimes[source.Member].Get(), s.reader.copyWindow.GetLastDuration())
	primarySlot := make(chan struct{}, 1)
	return readFromSource(ctx, s.reader, read, source, func(ctx context.Context, member int) (*replica.DataReply, error) {
		started := time.Now()
		// ctx ends with the hedged read, whereas a call to a hung local disk may never return.
		stop := context.AfterFunc(ctx, func() { s.chunkTimes[member].Observe(max(time.Since(started), hangTimeout), 1) })
		reply, err := s.reader.readBlobInSlot(ctx, member, request, primarySlot)
		if err == nil && stop() {
			s.chunkTimes[member].Observe(time.Since(started), 1)
			s.reader.copyWindow.ObserveTransfer(time.Since(started))
		}
		return reply, err
	})
}

// readBlobInSlot reads from member once it has primarySlot, which the calls for one chunk share and which only a
// failure frees, or else the member's slot in copyHedgeSlots.
func (r *Reader) readBlobInSlot(
	ctx context.Context, member int, request *replica.ReadBlobRequest, primarySlot chan struct{},
) (*replica.DataReply, error) {
	select {
	case primarySlot <- struct{}{}:
	default:
		select {
		case primarySlot <- struct{}{}:
		case r.copyHedgeSlots[member] <- struct{}{}:
			// The reply to a canceled call still uses the link, so a hedge keeps its slot until its reply or timeout.
			hedgeContext, cancel := context.WithTimeout(r.client.Lifetime, members.TransferTimeout)
			defer cancel()
			context.AfterFunc(hedgeContext, func() { <-r.copyHedgeSlots[member] })
			return r.client.GetReplica(member).ReadBlob(hedgeContext, request)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	reply, err := r.client.GetReplica(member).ReadBlob(ctx, request)
	if err != nil {
		<-primarySlot
	}
	return reply, err
}

// sharedSlot is the slot of one copy in Reader.copyWindow, whose targets read each chunk together.
type sharedSlot struct {
	window *scheduler.Window
	// lock guards userCount, and is held during the wait for the slot.
	lock      chan struct{}
	userCount int
}

// admitRead implements replica.BlobReader.AdmitRead. All its callers must be canceled together.
func (s *sharedSlot) admitRead(ctx context.Context) (release func(), err error) {
	s.lock <- struct{}{}
	defer func() { <-s.lock }()
	if s.userCount == 0 {
		if err := s.window.AcquireSlot(ctx); err != nil {
			return nil, err
		}
	}
	s.userCount++
	return func() {
		s.lock <- struct{}{}
		defer func() { <-s.lock }()
		if s.userCount--; s.userCount == 0 {
			s.window.ReleaseSlot()
		}
	}, nil
}
