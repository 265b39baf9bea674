package repair

import (
	"cmp"
	"log/slog"
	"time"

	"plenum/internal/recovery"
	"plenum/internal/replica"
)

// Options configures a Repairer. The zero value of each field selects the
// production default. No interval affects safety.
type Options struct {
	// Now is the clock for the ages and rates in a Report.
	Now    func() time.Time
	Logger *slog.Logger
	// Jobs, unless nil, are watched for stalls beside those of the store and of this package.
	Jobs replica.JobReporter
	// Quarantine gets the records that recovery removes although they may be last copies. If it is nil, recovery waits instead.
	Quarantine Quarantine
	// MaxUnseenRollbacks is recovery.View.MaxUnseenRollbacks. It is a pointer because 0 is not the default.
	MaxUnseenRollbacks *int

	// StartDelay is how long a member that has started waits before it resumes without a cover of voters. Its disk may be from before a
	// change of the members, and only the connections of the present ones can then tell it so. Zero is no delay.
	StartDelay time.Duration

	// CallTimeout bounds each request to a member.
	CallTimeout time.Duration
	// StatusInterval separates the status calls of a voting member to a peer,
	// and RecoveryInterval those of a recovering one.
	StatusInterval, RecoveryInterval time.Duration
	// PassInterval separates the anti-entropy passes over one peer.
	PassInterval time.Duration
	// SettleDelay is how long a voting member waits for a missing write to
	// arrive by itself before it fetches the record.
	SettleDelay time.Duration
	// DamageInterval separates the rounds of damage repair.
	DamageInterval time.Duration

	// CollectInterval separates the sweeps over the tombstones. A member
	// collects its own tombstones in the sweep after the one that found them.
	CollectInterval time.Duration
	// TakeoverDelay is how long a purge may be late before the tombstones are
	// collected again: by their writer, then by its successor, then by any member.
	TakeoverDelay time.Duration
	// TombstoneGrace separates Confirm from Purge. Operations that are slower
	// may be fenced.
	TombstoneGrace time.Duration

	// ScrubInterval is the least time between the starts of two scrub passes.
	ScrubInterval time.Duration
}

// getCollectionTime returns the time after which a tombstone's purge is overdue.
func (o *Options) getCollectionTime() time.Duration { return o.TombstoneGrace + o.TakeoverDelay }

func (o *Options) applyDefaults() {
	if o.Now == nil {
		o.Now = time.Now
	}
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	o.MaxUnseenRollbacks = cmp.Or(o.MaxUnseenRollbacks, new(recovery.DefaultMaxUnseenRollbacks))
	o.CallTimeout = cmp.Or(o.CallTimeout, 15*time.Second)
	o.StatusInterval = cmp.Or(o.StatusInterval, time.Second)
	o.RecoveryInterval = cmp.Or(o.RecoveryInterval, 100*time.Millisecond)
	o.PassInterval = cmp.Or(o.PassInterval, 10*time.Second)
	o.SettleDelay = cmp.Or(o.SettleDelay, 500*time.Millisecond)
	o.DamageInterval = cmp.Or(o.DamageInterval, time.Second)
	o.CollectInterval = cmp.Or(o.CollectInterval, 2*time.Second)
	o.TakeoverDelay = cmp.Or(o.TakeoverDelay, 10*time.Second)
	o.TombstoneGrace = cmp.Or(o.TombstoneGrace, replica.DefaultTombstoneGrace)
	o.ScrubInterval = cmp.Or(o.ScrubInterval, 24*time.Hour)
}
