package repair

import (
	"context"
	"math"
	"slices"

	"plenum/internal/replica"
)

// stepRecordLimit is the size of a commit beside tile reads. The index inserts a commit without
// yielding, which takes about 2 µs for each record (journal/catch-up.md).
const stepRecordLimit = 256

// splitIfServing returns target as a steppedTarget while this node has tile reads.
func (r *Repairer) splitIfServing(target replica.Applier) replica.Applier {
	if math.IsInf(r.cluster.Scheduler.GetSpeed(), 1) {
		return target
	}
	return steppedTarget{target}
}

// steppedTarget applies a request in consecutive parts. After an error, the first parts may have taken effect.
type steppedTarget struct{ replica.Applier }

func (t steppedTarget) Apply(ctx context.Context, request *replica.ApplyRequest) (*replica.ApplyReply, error) {
	combined := &replica.ApplyReply{Results: make([]replica.ApplyResult, 0, len(request.Items))}
	for items := range slices.Chunk(request.Items, stepRecordLimit) {
		step := *request
		step.Items = items
		reply, err := t.Applier.Apply(ctx, &step)
		if err != nil {
			return nil, err
		}
		combined.Header, combined.Results = reply.Header, append(combined.Results, reply.Results...)
	}
	return combined, nil
}
