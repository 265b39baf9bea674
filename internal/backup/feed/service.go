package feed

import (
	"context"
	"errors"
	"fmt"
	"time"

	"plenum/internal/catalog"
	"plenum/internal/members"
	"plenum/internal/quorum"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/scheduler"
	"plenum/internal/store"
	"plenum/internal/wire"
)

const (
	// listedPerRecord is how many keys of a snapshot cost as much as one record of a catch-up.
	listedPerRecord = 8
	// maxPacingDelay is well below the follower's timeout.
	maxPacingDelay = 10 * time.Second
)

var errNoSnapshot = errors.New("the session has no snapshot")

// Service answers the followers of one node.
type Service struct {
	Cluster     *members.Cluster
	Store       *store.Store
	Coordinator *quorum.Coordinator
	Catalog     *catalog.Catalog
	// Donor is the local replica as peers see it, which paces background reads.
	Donor replica.Replica
}

// Session is the state of one connection of an authenticated follower. Its calls must not overlap.
type Session struct {
	*Service
	followerID string
	snapshot   *store.VersionSnapshot
	// content has the memory of the last reply.
	content []*replica.ContentBuffers
}

// NewSession returns a session for the follower that has proved to have the credential with id.
func (s *Service) NewSession(id string) *Session { return &Session{Service: s, followerID: id} }

// Close releases what the session holds.
func (s *Session) Close() {
	s.releaseContent()
	s.closeSnapshot()
}

func (s *Session) releaseContent() {
	for _, buffers := range s.content {
		buffers.Release()
	}
	s.content = nil
}

func (s *Session) closeSnapshot() {
	if s.snapshot != nil {
		s.snapshot.Close()
		s.snapshot = nil
	}
}

// Serve returns the encoded reply to an encoded request. It is valid until the next call.
func (s *Session) Serve(ctx context.Context, request []byte) [][]byte {
	s.releaseContent()
	reply, err := s.dispatch(ctx, request)
	if err != nil {
		return encodeError(err)
	}
	return wireVersion.EncodeBuffers([]byte{statusOK}, reply)
}

func encodeError(err error) [][]byte {
	status := statusFailed
	switch {
	case errors.Is(err, catalog.ErrNoSuchAccessKey):
		status = statusRevoked
	case errors.Is(err, replica.ErrGone), errors.Is(err, replica.ErrDamaged):
		status = statusGone
	}
	return [][]byte{append([]byte{status}, err.Error()...)}
}

func (s *Session) checkCredential(ctx context.Context) error {
	return s.Catalog.CheckCredential(ctx, &catalog.Caller{AccessKeyID: s.followerID})
}

// dispatch reads the credential at quorum for each request, so a revocation applies at once.
func (s *Session) dispatch(ctx context.Context, request []byte) (wire.Message, error) {
	if len(request) == 0 {
		return nil, fmt.Errorf("%w: empty request", wire.ErrMalformed)
	} else if err := s.checkCredential(ctx); err != nil {
		s.closeSnapshot()
		return nil, err
	}
	switch method, data := request[0], request[1:]; method {
	case methodGetState:
		return s.getState(ctx)
	case methodOpenSnapshot:
		return s.openSnapshot(ctx)
	case methodSummarize:
		return invoke(ctx, s.summarize, data)
	case methodScan:
		return invoke(ctx, s.scan, data)
	case methodListMarks:
		return invoke(ctx, s.listMarks, data)
	case methodCloseSnapshot:
		s.closeSnapshot()
		return new(empty), nil
	case methodReadRecords:
		return invoke(ctx, s.readRecords, data)
	case methodReadBodies:
		return invoke(ctx, s.readBodies, data)
	case methodReadBlob:
		return invoke(ctx, s.readBlob, data)
	case methodReportProgress:
		return invoke(ctx, s.reportProgress, data)
	default:
		return nil, fmt.Errorf("%w: unknown method %d", wire.ErrMalformed, method)
	}
}

func invoke[Q any, P wire.Pointer[Q]](ctx context.Context, method func(context.Context, P) (wire.Message, error), data []byte) (wire.Message, error) {
	request := P(new(Q))
	if err := wireVersion.Decode(data, request); err != nil {
		return nil, err
	}
	return method(ctx, request)
}

func checkCount(count int) error {
	if count == 0 || count > MaxKeys {
		return fmt.Errorf("%w: the request has %d elements, expected 1 to %d", wire.ErrMalformed, count, MaxKeys)
	}
	return nil
}

// waitForTurn charges work that is done to the catch-up class, which yields to clients.
func (s *Session) waitForTurn(ctx context.Context, recordCount int, byteCount int64) error {
	return s.Cluster.Scheduler.Delay(ctx, scheduler.ClassCatchUp, scheduler.Cost{Records: recordCount, Bytes: byteCount}, maxPacingDelay)
}

func (s *Session) getState(ctx context.Context) (*State, error) {
	wallTime, err := s.Coordinator.ReadWallTime(ctx)
	if err != nil {
		return nil, err
	}
	status, err := s.Donor.GetStatus(ctx, &replica.StatusRequest{OmitReport: true})
	if err != nil {
		return nil, err
	}
	return &State{
		Header: status.Header, Name: s.Cluster.GetName(s.Cluster.Self), Member: s.Cluster.Self, MemberCount: len(s.Cluster.Names),
		Ancestry: status.Ancestry, IsImpaired: status.CatchingUp || status.DamagedCount > 0, WallTime: wallTime.UnixMicro(),
	}, nil
}

func (s *Session) openSnapshot(ctx context.Context) (_ wire.Message, err error) {
	s.closeSnapshot()
	state, err := s.getState(ctx)
	if err != nil {
		return nil, err
	} else if s.snapshot, err = s.Store.OpenVersionSnapshot(MaxSnapshotAge); err != nil {
		return nil, err
	}
	state.Header = s.snapshot.Header
	return state, nil
}

func (s *Session) summarize(ctx context.Context, ranges *rangeList) (wire.Message, error) {
	if err := checkCount(len(*ranges)); err != nil {
		return nil, err
	} else if s.snapshot == nil {
		return nil, errNoSnapshot
	}
	digests, err := s.snapshot.Summarize(ctx, *ranges)
	if err != nil {
		return nil, err
	}
	return (*digestList)(&digests), s.waitForTurn(ctx, len(digests), 0)
}

func (s *Session) scan(ctx context.Context, versions *record.VersionRange) (_ wire.Message, err error) {
	if s.snapshot == nil {
		return nil, errNoSnapshot
	} else if !versions.Start.Less(versions.End) {
		return nil, fmt.Errorf("%w: the range from %s to %s is empty", wire.ErrMalformed, versions.Start, versions.End)
	}
	page := new(Page)
	if page.Keys, page.End, err = s.snapshot.ListVersions(*versions, MaxKeys); err != nil {
		return nil, err
	}
	return page, s.waitForTurn(ctx, len(page.Keys)/listedPerRecord, 0)
}

func (s *Session) listMarks(ctx context.Context, start *text) (wire.Message, error) {
	if s.snapshot == nil {
		return nil, errNoSnapshot
	}
	marks, err := s.snapshot.ListMarked(string(*start), MaxKeys)
	if err != nil {
		return nil, err
	}
	return (*keyVersionList)(&marks), s.waitForTurn(ctx, len(marks)/listedPerRecord, 0)
}

func (s *Session) reportProgress(ctx context.Context, progress *Progress) (wire.Message, error) {
	return new(empty), s.Catalog.StoreFollowerProgress(ctx, s.followerID, *progress)
}
