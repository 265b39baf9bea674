// Package pull copies the records that a Target lacks from the members of a cluster. It finds them by comparing
// digests of version ranges, and prefers fast donors. The caller decides when to pull and what a finished pass proves.
package pull

import (
	"context"
	"log/slog"
	"time"

	"plenum/internal/members"
	"plenum/internal/record"
	"plenum/internal/replica"
	"plenum/internal/scheduler"
)

// Options configures a Puller. All fields are required.
type Options struct {
	Logger *slog.Logger
	// CallTimeout bounds each request to a member.
	CallTimeout time.Duration
	// PassInterval separates the side passes.
	PassInterval time.Duration
	// SettleDelay is how long a deferrable pass waits for a missing write to arrive by itself.
	SettleDelay time.Duration
}

// Puller opens sessions with donors, and tracks their latencies and the progress of the target. Each record is
// applied under the epoch that its donor had before reading it, so the target fences what predates a purge.
type Puller struct {
	cluster *members.Cluster
	target  Target
	options Options
	tracker tracker
	// fetchWindows bound the fetches in flight to each donor.
	fetchWindows [record.MaxMembers]scheduler.Window
}

// New returns a Puller that copies from the peers of cluster.Self to target. All peers are unreachable until SetPeer.
func New(cluster *members.Cluster, target Target, options Options) *Puller {
	return &Puller{cluster: cluster, target: target, options: options}
}

// WaitForCatchUp charges anti-entropy, recovery or damage repair for work that was just done or is about to be.
func (p *Puller) WaitForCatchUp(ctx context.Context, recordCount int, byteCount int64) error {
	return p.cluster.Scheduler.Wait(ctx, scheduler.ClassCatchUp, scheduler.Cost{Records: recordCount, Bytes: byteCount})
}

// WaitForChunk is WaitForCatchUp for length bytes of a blob.
func (p *Puller) WaitForChunk(ctx context.Context, length int64) error {
	return p.WaitForCatchUp(ctx, 1, length)
}

func (p *Puller) getCatchUpLimits() scheduler.Limits {
	return p.cluster.Scheduler.GetLimits(scheduler.ClassCatchUp)
}

func (p *Puller) getCatchUpRate() scheduler.Rate {
	return p.cluster.Scheduler.GetRate(scheduler.ClassCatchUp)
}

func (p *Puller) isVoting() bool { return p.target.GetHeader().Voting }

func (p *Puller) getLocalStatus(ctx context.Context) (*replica.StatusReply, error) {
	return p.target.GetStatus(ctx, &replica.StatusRequest{})
}

// logSideFailure logs err, the result of work beside a long pass, unless it is nil or caused by the end of ctx.
func (p *Puller) logSideFailure(ctx context.Context, message string, member int, err error) {
	if err != nil && ctx.Err() == nil {
		p.options.Logger.Warn(message, "peer", p.cluster.GetName(member), "error", err)
	}
}
