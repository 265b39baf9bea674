package content

import (
	"context"
	"errors"
	"slices"

	"plenum/internal/cluster"
	"plenum/internal/record"
	"plenum/internal/replica"
)

// ReadWholeBody returns the body of exactly value's version, or replica.ErrGone.
func (r *Reader) ReadWholeBody(ctx context.Context, value *Handle) ([]byte, error) {
	size := value.BodySize()
	if size == 0 || value.IsLocal && value.Location.File == 0 {
		return value.Location.Inline, nil
	}
	read := newWholeRead(value.KeyVersion(), size, value.Holders)
	reply, err := readFromHolder(ctx, r, read, func(ctx context.Context, member int) (*replica.DataReply, error) {
		return r.client.GetReplica(member).ReadBody(ctx, &read.ReadBodyRequest)
	})
	if errors.Is(err, replica.ErrDamaged) {
		return nil, replica.ErrGone // The holders have recorded the damage for the next query.
	} else if err != nil {
		return nil, err
	}
	defer reply.Release()
	return slices.Clone(reply.Data), nil
}

// errNotReceived is the answer of a member that a write has not reached. Unlike replica.ErrGone, it hides no holder's error.
var errNotReceived = errors.New("the member has not received the version")

// FetchForApply returns a request that stores write or a newer version. The write may still be in flight, so it
// asks the other members too if holders are late.
func (r *Reader) FetchForApply(write record.KeyVersion, size int64, holders cluster.Set) (*replica.ApplyRequest, error) {
	c := r.client
	origin := c.CaptureOrigin()
	request := &replica.FetchRequest{Keys: []string{write.Key}, MaxBytes: record.MaxBodySize}
	read := newWholeRead(write, size, holders)
	read.laterHolders = c.GetVoters() &^ holders
	reply, err := readFromHolder(c.Lifetime, r, read, func(ctx context.Context, member int) (*replica.FetchReply, error) {
		reply, err := c.GetReplica(member).Fetch(ctx, request)
		if err == nil && (len(reply.Items) != 1 || reply.Items[0].Damaged || reply.Items[0].Version.Less(write.Version)) {
			if !holders.Contains(member) {
				return nil, errNotReceived
			}
			return nil, replica.ErrGone
		}
		return reply, err
	})
	if err != nil {
		return nil, err
	}
	return &replica.ApplyRequest{Origin: origin, Items: reply.Items}, nil
}
