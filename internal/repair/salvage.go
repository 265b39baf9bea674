package repair

import (
	"cmp"
	"context"
	"time"

	"plenum/internal/pull"
	"plenum/internal/replica"
)

const (
	// Salvaging takes at most one part in salvageDutyDivisor of the time, because it rereads what may be lost for good.
	salvageDutyDivisor = 10
	// maxSalvagePause bounds the pause after an attempt that has waited for a disk or a peer.
	maxSalvagePause = 3 * time.Minute
)

// salvager repairs the damaged records of which no member has an undamaged copy. One goroutine uses it.
type salvager struct {
	repairer *Repairer
	// isDue holds for a whole round of damage repair, whose attempts take busyTime.
	isDue       bool
	busyTime    time.Duration
	lastAttempt time.Time
}

func (s *salvager) beginRound() {
	if s.isDue = time.Since(s.lastAttempt) >= min((salvageDutyDivisor-1)*s.busyTime, maxSalvagePause); s.isDue {
		s.busyTime = 0
	}
}

// salvageRecord reads the local copy again, and assembles each blob that stays damaged from the intact chunks of all members.
func (s *salvager) salvageRecord(ctx context.Context, key string) error {
	if !s.isDue {
		return nil
	}
	defer func(started time.Time) { s.busyTime, s.lastAttempt = s.busyTime+time.Since(started), time.Now() }(time.Now())
	r := s.repairer
	missing, err := r.local.RecheckDamage(ctx, key)
	if err != nil || len(missing) == 0 {
		return err
	}
	reader := &replica.BlobReader{Sources: []replica.BlobSource{r.local}, WaitForChunk: r.puller.WaitForChunk}
	for _, member := range r.puller.SelectPeers(pull.Peer.IsReachable) {
		reader.Sources = append(reader.Sources, r.puller.NewBlobSource(member))
	}
	for _, blob := range missing {
		_ = reader.CopyBlob(ctx, r.local, blob) // The status reports a record that stays damaged.
	}
	_, err = r.local.RecheckDamage(ctx, key)
	return cmp.Or(err, ctx.Err())
}
