package repair

import (
	"context"
	"time"

	"plenum/internal/cluster"
	"plenum/internal/meter"
	"plenum/internal/recovery"
	"plenum/internal/replica"
	"plenum/internal/scheduler"
)

// Phase is what a member's repair work is doing.
type Phase string

// The phases of a voting member, and then those of a recovering one.
const (
	PhaseVerifying  Phase = "verifying"   // Periodic anti-entropy passes.
	PhaseCatchingUp Phase = "catching-up" // A bulk copy or a long pull, voting or not.
	PhaseWaiting    Phase = "waiting"     // Too few peers; see Report.Blocker.
	PhaseDropping   Phase = "dropping"    // Drop pass on a stale disk.
	PhaseCertifying Phase = "certifying"  // The last passes before voting.
)

// Report is a member's repair progress, and the JSON type of
// replica.StatusReply.Report. It has ages instead of timestamps, because the
// reader's clock may differ from the member's.
type Report struct {
	// State is "voting" or "recovering".
	State string `json:"state"`
	Phase Phase  `json:"phase"`
	// Blocker says why recovery cannot finish, and NextAction what the operator
	// can do about it. Both are empty while recovery advances.
	Blocker    string `json:"blocker,omitempty"`
	NextAction string `json:"next_action,omitempty"`
	// NextCommand is the command that NextAction asks for, without its --config. It is empty unless there is exactly one.
	NextCommand string `json:"next_command,omitempty"`
	// PeerCommand replaces NextCommand after a reset of this member's history.
	PeerCommand *PeerCommand `json:"peer_command,omitempty"`
	// History is the ID of the member's history. It is empty on an empty disk, and until an upgrade has finished.
	History        string `json:"history,omitempty"`
	ClusterVersion int    `json:"cluster_version"`
	// Conflicts has the peers with which the member exchanges only its status.
	Conflicts []Conflict `json:"conflicts,omitempty"`
	// UptimeSeconds is how long a peer without VerifiedAgeSeconds has gone unverified.
	UptimeSeconds float64 `json:"uptime_seconds"`
	// CatchUp counts records. It is nil unless Phase is PhaseCatchingUp.
	CatchUp *Progress `json:"catch_up,omitempty"`
	// CatchUpBytes counts the content of those records. It is nil if CatchUp is.
	CatchUpBytes *Progress `json:"catch_up_bytes,omitempty"`
	// CopyBack counts the records of lost body files. It is nil unless a voting member has some.
	CopyBack *Progress `json:"copy_back,omitempty"`
	// Stalls has the background jobs that have work to do and make no progress.
	Stalls []Stall `json:"stalls,omitempty"`
	// PossibleDataLoss, unless empty, says why acknowledged writes may have been
	// lost, and what the operator can do. It stays until an operator has accepted that and the members vote.
	PossibleDataLoss string `json:"possible_data_loss,omitempty"`
	// QuarantineDirectory, unless empty, has records that recovery has removed, until an operator deletes them.
	QuarantineDirectory string `json:"quarantine_directory,omitempty"`
	// Peers has one element for each other member.
	Peers []PeerReport `json:"peers"`
	// CollectionBlocker says why tombstones are not being collected.
	CollectionBlocker string `json:"collection_blocker,omitempty"`
	// Scrub counts bytes. It is nil between scrub passes.
	Scrub *Progress `json:"scrub,omitempty"`
	// BelowFloorsSeconds is how long the scheduler has kept work below its floor in favor of clients.
	BelowFloorsSeconds float64 `json:"below_floors_seconds,omitempty"`
	// ThrottleShare is the fraction of the maximum repair rate now allowed.
	ThrottleShare float64  `json:"throttle_share"`
	Counters      Counters `json:"counters"`
}

// PeerCommand is a command that other members must run while they are stopped.
type PeerCommand struct {
	Command string   `json:"command"`
	Peers   []string `json:"peers"`
}

// Conflict describes an excluded peer as it last answered.
type Conflict struct {
	Name    string `json:"name"`
	History string `json:"history,omitempty"`
	Cause   string `json:"cause"`
	Voting  bool   `json:"voting"`
}

// Stall is a background job that has made no progress for Seconds.
type Stall struct {
	Job     string  `json:"job"`
	Cause   string  `json:"cause"`
	Seconds float64 `json:"seconds"`
}

// Progress describes a long job.
type Progress = meter.Progress

// PeerReport is what this member knows about one peer.
type PeerReport struct {
	Name      string `json:"name"`
	Reachable bool   `json:"reachable"`
	// VerifiedAgeSeconds is the time since a pass last pulled everything that
	// the peer holds. It is nil before the first such pass.
	VerifiedAgeSeconds *float64 `json:"verified_age_seconds,omitempty"`
	// BehindSeconds is how long the peer has been unreachable, recovering or
	// far behind. It is 0 for a healthy peer.
	BehindSeconds float64 `json:"behind_seconds"`
	// BytesExchanged counts the encoded requests and replies of this member's
	// repair calls to the peer, without the periodic status calls.
	BytesExchanged int64 `json:"bytes_exchanged"`
}

// Counters are totals since the process started.
type Counters struct {
	Passes         int64 `json:"passes"`
	PassesDeferred int64 `json:"passes_deferred"`
	PassesFailed   int64 `json:"passes_failed"`
	// RecordsFetched came from peers; RecordsPulled of them changed a key.
	RecordsFetched int64 `json:"records_fetched"`
	RecordsPulled  int64 `json:"records_pulled"`
	// ContentBytesFetched is the size of the fetched records' content, which
	// includes blobs that are yet to be copied.
	ContentBytesFetched int64 `json:"content_bytes_fetched"`
	// BytesPulled counts the bodies and blobs that came from peers.
	BytesPulled        int64 `json:"bytes_pulled"`
	RecordsDropped     int64 `json:"records_dropped"`
	RecordsQuarantined int64 `json:"records_quarantined"`
	RecordsRepaired    int64 `json:"records_repaired"`
	RecordsReverted    int64 `json:"records_reverted"`
	TombstonesPurged   int64 `json:"tombstones_purged"`
	Recoveries         int64 `json:"recoveries"`
	BytesScrubbed      int64 `json:"bytes_scrubbed"`
	ScrubPasses        int64 `json:"scrub_passes"`
}

// GetReport returns the member's current repair progress.
func (r *Repairer) GetReport() Report {
	state, now := r.tracker.getState(), r.options.Now()
	report := Report{
		State: "voting", Phase: PhaseVerifying, Peers: []PeerReport{}, UptimeSeconds: getAgeSeconds(now, state.startedAt),
		Scrub: state.scrub.GetProgress(now), CopyBack: state.copyBack.GetProgress(time.Now()),
		CollectionBlocker: state.collectionBlocker,
		Stalls:            r.tracker.watchdog.getStalls(), Counters: state.counters,
	}
	counters, pulled, peers := &report.Counters, r.puller.GetActivity(), r.puller.GetPeers()
	counters.RecordsFetched, counters.RecordsPulled = pulled.RecordsFetched, pulled.RecordsPulled
	counters.ContentBytesFetched, counters.BytesPulled = pulled.ContentBytesFetched, pulled.BytesPulled
	rate, limits := r.cluster.Scheduler.GetRate(scheduler.ClassCatchUp), r.cluster.Scheduler.GetLimits(scheduler.ClassCatchUp)
	report.ThrottleShare = float64(rate.Bytes) / float64(limits.Ceiling.Bytes)
	report.QuarantineDirectory = state.quarantineDirectory
	report.BelowFloorsSeconds = r.cluster.Scheduler.GetState().BelowFloors.Seconds()
	if !r.isVoting() {
		report.State, report.Phase = "recovering", state.recoveryPhase
		report.setAdvice(state.advice, r.cluster.GetLatestMembership().GetNames())
	}
	r.describeHistory(&report)
	report.CatchUp, report.CatchUpBytes = r.puller.GetCatchUpProgress()
	if report.CatchUp != nil {
		report.Phase = PhaseCatchingUp
	}
	for member := range cluster.NewSet(r.cluster.ListPeers()...).All() {
		peer := &state.peers[member]
		entry := PeerReport{
			Name: r.cluster.GetName(member), Reachable: peers[member].IsReachable(),
			BehindSeconds: getAgeSeconds(now, peer.behindSince), BytesExchanged: r.puller.GetBytesExchanged(member),
		}
		if !peer.verifiedAt.IsZero() {
			entry.VerifiedAgeSeconds = new(getAgeSeconds(now, peer.verifiedAt))
		}
		report.Peers = append(report.Peers, entry)
	}
	return report
}

func (r *Report) setAdvice(advice recovery.Advice, names []string) {
	r.Blocker, r.NextAction, r.NextCommand = advice.Blocker, advice.NextAction, advice.Command
	if r.PeerCommand = nil; advice.CommandPeers != 0 {
		r.NextCommand, r.PeerCommand = "", &PeerCommand{Command: advice.Command}
		for member, name := range names {
			if advice.CommandPeers.Contains(member) {
				r.PeerCommand.Peers = append(r.PeerCommand.Peers, name)
			}
		}
	}
}

// describeHistory sets the fields of report that follow from the disks of all members.
func (r *Repairer) describeHistory(report *Report) {
	view, err := r.getCurrentView(context.Background())
	if err != nil {
		return
	}
	local := view.States[view.Self].Status
	report.History, report.ClusterVersion, report.PossibleDataLoss = formatHistory(local), local.ClusterVersion, view.DescribeKnownLoss()
	for member := range view.SelectConflicting().All() {
		peer := view.Excluded[member]
		report.Conflicts = append(report.Conflicts,
			Conflict{Name: view.Names[member], History: formatHistory(peer.Status), Cause: string(peer.Conflict), Voting: peer.Status.Voting})
	}
	// A voter has no recovery that would give this advice.
	if local.Voting && len(report.Conflicts) > 0 && !view.IsMajority(view.Select(recovery.DiskVoting)) {
		report.setAdvice(view.AdviseOnConflict(), view.Names)
	}
}

func formatHistory(status *replica.StatusReply) string {
	if status.History.ID.IsZero() {
		return ""
	}
	return status.History.ID.String()
}

func getAgeSeconds(now, then time.Time) float64 {
	if then.IsZero() {
		return 0
	}
	return max(0, now.Sub(then).Seconds())
}
