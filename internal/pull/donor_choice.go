package pull

import (
	"context"
	"errors"
	"slices"
	"time"

	"plenum/internal/record"
)

// ErrDonorSlow ends a call under WithReplaceableDonor.
var ErrDonorSlow = errors.New("donor is much slower than another")

type replaceableDonorKey struct{}

// WithReplaceableDonor returns a context under which a fetch from a slow donor, or the opening of
// a session with one, fails with ErrDonorSlow. The caller must then use another donor.
func WithReplaceableDonor(ctx context.Context) context.Context {
	return context.WithValue(ctx, replaceableDonorKey{}, true)
}

// callUnlessSlow runs action, a call to member. Under WithReplaceableDonor it gives up after
// minTimeout, or later if all donors have a high latency.
func callUnlessSlow[R any](
	ctx context.Context, puller *Puller, member int, minTimeout time.Duration, action func(context.Context) (R, error),
) (result R, err error) {
	if ctx.Value(replaceableDonorKey{}) == nil {
		return action(ctx)
	}
	if puller.SelectSlowPeers().Contains(member) {
		return result, ErrDonorSlow
	}
	state := puller.tracker.getState()
	state.peers[member] = peerState{}
	lowest, hasOtherDonor := puller.getLowestLatency(&state)
	if !hasOtherDonor {
		return action(ctx)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, max(minTimeout, slowFactor*slowFactor*lowest), ErrDonorSlow)
	defer cancel()
	if result, err = action(ctx); err != nil && errors.Is(context.Cause(ctx), ErrDonorSlow) {
		err = ErrDonorSlow
	}
	return result, err
}

// OpenPassSession is OpenSession, but fails with ErrDonorSlow when member turns out to be slow, so that
// the other donors go first. It waits for a member that is already known to be slow.
func (p *Puller) OpenPassSession(ctx context.Context, member int) (*Session, error) {
	if !p.SelectSlowPeers().Contains(member) {
		ctx = WithReplaceableDonor(ctx)
	}
	return p.OpenSession(ctx, member)
}

func (p *Puller) selectFastDonors() []int {
	return slices.DeleteFunc(p.SelectPeers(Peer.IsDonor), p.SelectSlowPeers().Contains)
}

// openFastDonor returns a session with a donor that is not slow, or nil. rotation selects among those.
func (s *Session) openFastDonor(ctx context.Context, rotation int) *Session {
	donors := s.puller.selectFastDonors()
	for offset := range donors {
		if other := s.openOtherVoter(WithReplaceableDonor(ctx), donors[(rotation+offset)%len(donors)]); other != nil {
			return other
		}
	}
	return nil
}

// pullWrites is PullKeys for writes that the donor has listed. A slow donor supplies only what a faster one does not.
func (s *Session) pullWrites(ctx context.Context, writes []record.KeyVersion, rotation int) (changedCount int, err error) {
	donor := s
	for attempt := 0; donor != nil && attempt < len(s.puller.cluster.ListPeers()); attempt++ {
		count, pullErr := donor.PullKeys(WithReplaceableDonor(ctx), record.GetKeys(writes))
		changedCount += count
		isSlow := errors.Is(pullErr, ErrDonorSlow)
		if donor == s && !isSlow {
			return changedCount, pullErr
		}
		if writes, err = s.puller.selectMissing(writes); err != nil {
			return changedCount, err
		}
		if !isSlow {
			break
		}
		donor = s.openFastDonor(ctx, rotation)
	}
	count, err := s.PullKeys(ctx, record.GetKeys(writes))
	return changedCount + count, err
}
