package repair

import (
	"context"
	"errors"
	"slices"
	"time"

	"plenum/internal/record"
)

var errDonorSlow = errors.New("donor is much slower than another")

type replaceableDonorKey struct{}

// withReplaceableDonor returns a context under which a fetch from a slow donor, or the opening of
// a session with one, fails with errDonorSlow. The caller must then use another donor.
func withReplaceableDonor(ctx context.Context) context.Context {
	return context.WithValue(ctx, replaceableDonorKey{}, true)
}

// callUnlessSlow runs action, a call to member. Under withReplaceableDonor it gives up after
// minTimeout, or later if all donors have a high latency.
func callUnlessSlow[R any](
	ctx context.Context, r *Repairer, member int, minTimeout time.Duration, action func(context.Context) (R, error),
) (result R, err error) {
	if ctx.Value(replaceableDonorKey{}) == nil {
		return action(ctx)
	}
	if r.selectSlowPeers().Contains(member) {
		return result, errDonorSlow
	}
	state := r.tracker.getState()
	state.peers[member] = peerState{}
	lowest, hasOtherDonor := r.getLowestLatency(&state)
	if !hasOtherDonor {
		return action(ctx)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, max(minTimeout, slowFactor*slowFactor*lowest), errDonorSlow)
	defer cancel()
	if result, err = action(ctx); err != nil && errors.Is(context.Cause(ctx), errDonorSlow) {
		err = errDonorSlow
	}
	return result, err
}

// openPassSession is openSession, but fails with errDonorSlow when member turns out to be slow, so that
// the other donors go first. It waits for a member that is already known to be slow.
func (r *Repairer) openPassSession(ctx context.Context, member int) (*session, error) {
	if !r.selectSlowPeers().Contains(member) {
		ctx = withReplaceableDonor(ctx)
	}
	return r.openSession(ctx, member)
}

func (r *Repairer) selectFastDonors() []int {
	state := r.tracker.getState()
	return slices.DeleteFunc(r.selectPeers(&state, (*peerState).isDonor), r.selectSlowPeers().Contains)
}

// openFastDonor returns a session with a donor that is not slow, or nil. rotation selects among those.
func (s *session) openFastDonor(ctx context.Context, rotation int) *session {
	donors := s.repairer.selectFastDonors()
	for offset := range donors {
		if other := s.openOtherVoter(withReplaceableDonor(ctx), donors[(rotation+offset)%len(donors)]); other != nil {
			return other
		}
	}
	return nil
}

// pullWrites is pullKeys for writes that the donor has listed. A slow donor supplies only what a faster one does not.
func (s *session) pullWrites(ctx context.Context, writes []record.KeyVersion, rotation int) (changedCount int, err error) {
	donor := s
	for attempt := 0; donor != nil && attempt < len(s.repairer.peers); attempt++ {
		count, pullErr := donor.pullKeys(withReplaceableDonor(ctx), record.GetKeys(writes))
		changedCount += count
		isSlow := errors.Is(pullErr, errDonorSlow)
		if donor == s && !isSlow {
			return changedCount, pullErr
		}
		if writes, err = s.repairer.selectMissing(writes); err != nil {
			return changedCount, err
		}
		if !isSlow {
			break
		}
		donor = s.openFastDonor(ctx, rotation)
	}
	count, err := s.pullKeys(ctx, record.GetKeys(writes))
	return changedCount + count, err
}
