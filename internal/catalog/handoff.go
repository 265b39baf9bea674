package catalog

import (
	"context"
	"errors"
	"fmt"

	"plenum/internal/members"
	"plenum/internal/quorum"
	"plenum/internal/wire"
)

// Handoff lets a gateway move a PutObject, or a delete of one key, to another node. Neither may have a condition.
type Handoff struct {
	// Previous is the last state that the gateway has released to an earlier attempt, or zero.
	Previous HandoffState
	// Release asks the gateway whether the write may reach state. isLate means that the answer took so long that the
	// write must be authorized again.
	Release func(state HandoffState) (isReleased, isLate bool)
}

// HandoffState describes a write that may have taken effect.
type HandoffState struct {
	quorum.SentWrite
	generation uint64
	// isOverwrite is from the first attempt. A later one may find the write's own object.
	isOverwrite bool
}

// Code implements wire.Message.
func (s *HandoffState) Code(c *wire.Codec) {
	s.SentWrite.Code(c)
	wire.Int(c, &s.generation)
	c.Flags(&s.isOverwrite)
}

// errReleaseLate asks for one more proposal and commit. Nothing has been sent.
var errReleaseLate = errors.New("the gateway's release came late")

// enableHandoff follows the query of a proposal, whose result is write.
func (w *authorizedWrite) enableHandoff(ctx context.Context, write quorumWrite) (quorumWrite, error) {
	plain, isPlain := write.(*quorum.Write)
	if !isPlain && (w.version == nil || w.condition != nil) {
		return nil, errors.New("a write with a condition cannot be handed off")
	}
	previous := &w.caller.Handoff.Previous
	if !previous.First.IsZero() {
		if previous.generation != w.bucket.generation {
			return nil, errBucketDeletedDuringWrite
		}
		w.isOverwrite = previous.isOverwrite
	}
	release := func(sent quorum.SentWrite) error { return w.releaseVersion(ctx, sent) }
	if w.version != nil {
		return write, w.version.write.EnableHandoff(previous.SentWrite, release)
	}
	return quorum.HandoffWrite{Write: plain, Previous: previous.SentWrite, Release: release}, nil
}

// releaseVersion proposes again after a late release, since a purge may have fenced the version. It does so only once,
// because the release for a client on a slow link is always late.
func (w *authorizedWrite) releaseVersion(ctx context.Context, sent quorum.SentWrite) error {
	switch isReleased, isLate := w.caller.Handoff.Release(HandoffState{sent, w.bucket.generation, w.isOverwrite}); {
	case !isReleased:
		return members.AbandonedError{}
	case !isLate:
		return nil
	case sent.First == sent.Last && !w.hadLateRelease:
		w.quorumWrite, w.hadLateRelease = nil, true
		return errReleaseLate
	}
	if err := w.catalog.CheckCredential(ctx, w.caller); err != nil {
		// A refusal would say that no earlier version takes effect.
		return fmt.Errorf("%w: the write could not be authorized again after a late release: %s", quorum.ErrNoQuorum, err.Error())
	}
	return nil
}

// repeatAfterLateRelease returns the result of attempt, which proposes and commits.
func repeatAfterLateRelease(attempt func() error) error {
	if err := attempt(); !errors.Is(err, errReleaseLate) {
		return err
	}
	return attempt()
}
