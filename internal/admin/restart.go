package admin

import "slices"

// harmlessCodes are the conditions that waiting does not end, or that Verdict.Tolerance accounts for. Any other blocks a restart.
var harmlessCodes = []string{
	"unreachable", "link_down", "unverified", "diverged", "configuration_differs", "throttled", "stalled", "damaged",
	"disk_low", "disk_full", "no_space", "body_disk_failed", "body_disk_missing", "body_disk_stalled", "old_proxy",
	"backup_lagging", "backup_failing", "backup_incomplete",
}

// ListRestartBlockers returns the reasons why no further node should be stopped now. That uploads already
// fail for lack of space is none, because it takes a restart to add a disk.
func (v *Verdict) ListRestartBlockers() (blockers []string) {
	for _, condition := range v.Conditions {
		if !slices.Contains(harmlessCodes, condition.Code) {
			blockers = append(blockers, condition.Summary)
		}
	}
	switch {
	case v.FailureTolerance == 0:
		blockers = append(blockers, "Tolerance: "+v.Tolerance)
	case v.VotingCount == v.Majority:
		blockers = append(blockers, "One more failure stops reads too.")
	}
	return blockers
}
