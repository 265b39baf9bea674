package admin

import (
	"encoding/json"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"plenum/internal/repair"
	"plenum/internal/replica"
)

// statusLoop is a script that administrators use in place of plenum wait. It depends on the wording of the status.
const statusLoop = `acceptable='unreachable|link_down|unverified|diverged|configuration_differs|throttled|stalled|damaged'
acceptable+='|disk_low|disk_full|no_space|body_disk_failed|body_disk_missing'
warnings='"code":|Do not restart|may be unreadable'
until report=$(plenum status --json) && ! grep -E "$warnings" <<<"$report" | grep -Ev "\"($acceptable)\""; do sleep 1; done`

func TestRollingRestartContinuesOnlyIfAnotherNodeMayStop(t *testing.T) {
	for name, test := range map[string]struct {
		change    func(nodes []NodeStatus)
		isWaiting bool
	}{
		"healthy":             {func([]NodeStatus) {}, false},
		"two nodes down":      {func(n []NodeStatus) { setUnreachable(n[5:]) }, false},
		"other configuration": {func(n []NodeStatus) { n[5].ConfigurationDifferences = []string{"s3.region"} }, false},
		"old member address":  {func(n []NodeStatus) { setLinkDown(&n[2], "n3", 400) }, false},
		"high load":           {func(n []NodeStatus) { n[4].Repair.BelowFloorsSeconds = 600 }, false},
		"stalled collection":  {func(n []NodeStatus) { n[4].Repair.Stalls = []repair.Stall{{Job: collectionJob}} }, false},
		"full disks":          {func(n []NodeStatus) { setDisksFull(n[1:]) }, false},
		"two full disks":      {func(n []NodeStatus) { setDisksFull(n[5:]) }, false},
		"finished copy-back":  {func(n []NodeStatus) { setBodyDisks(&n[1], BodyDisk{State: replica.DiskFailed}) }, false},
		"damage on one node":  {func(n []NodeStatus) { n[4].DamagedCount = 2 }, false},

		"catch-up":         {func(n []NodeStatus) { n[0].Repair.CatchUp = &repair.Progress{Remaining: 1} }, true},
		"recovery":         {func(n []NodeStatus) { n[0].State = StateRecovering }, true},
		"copy-back":        {func(n []NodeStatus) { setBodiesLost(n[:1]) }, true},
		"failed disk":      {func(n []NodeStatus) { n[0].State, n[0].DiskFailed = StateRecovering, true }, true},
		"three nodes down": {func(n []NodeStatus) { setUnreachable(n[4:]) }, true},
		"data loss":        {func(n []NodeStatus) { n[0].Repair.PossibleDataLoss = "4 disks were empty." }, true},
		"missing data disk": {func(n []NodeStatus) {
			setBodyDisks(&n[0], BodyDisk{State: replica.DiskMissing, Problem: replica.AbsentDataDirectoryProblem})
		}, true},
		"three full disks":                 {func(n []NodeStatus) { setDisksFull(n[4:]) }, true},
		"two full disks and one node down": {func(n []NodeStatus) { setDisksFull(n[4:6]); setUnreachable(n[6:]) }, true},
		"damage on a majority": {func(n []NodeStatus) {
			n[0].DamagedCount, n[1].DamagedCount, n[2].DamagedCount, n[3].DamagedCount = 1, 1, 1, 1
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			report, err := json.MarshalIndent(newStatus(test.change), "", "  ")
			require.NoError(t, err)
			var status Status
			require.NoError(t, json.Unmarshal(report, &status))
			require.Equal(t, test.isWaiting, len(status.ListRestartBlockers()) > 0, "blockers: %q", status.ListRestartBlockers())
			const prelude = `plenum() { printf '%s\n' "$0"; }; sleep() { echo waiting; exit; }; `
			output, err := exec.Command("bash", "-c", prelude+statusLoop, string(report)).CombinedOutput()
			require.NoError(t, err, "%s", output)
			if test.isWaiting {
				require.Regexp(t, `"(code|tolerance)": .*\nwaiting\n$`, string(output))
			} else {
				require.Empty(t, string(output))
			}
		})
	}
}

func TestFullDisksAllowNoRestartOfTheLastMajority(t *testing.T) {
	status := newStatus(func(n []NodeStatus) { setDisksFull(n[:4]); setUnreachable(n[4:]) })
	require.Equal(t, []string{"One more failure stops reads too."}, status.ListRestartBlockers())
}

func TestCopyBackFinishesByItselfOnlyIfEachBodyHasASource(t *testing.T) {
	for expected, change := range map[string]func(nodes []NodeStatus){
		"finishes by itself": func(n []NodeStatus) { setBodiesLost(n[:3]) },
		"It may not finish":  func(n []NodeStatus) { setBodiesLost(n[:4]) },
		"the absent nodes":   func(n []NodeStatus) { setBodiesLost(n[:2]); setUnreachable(n[5:]) },
	} {
		condition := newStatus(change).Conditions[0]
		require.Equal(t, "copying_back", condition.Code)
		require.Contains(t, condition.Action, expected)
	}
}

// A new condition must be added to one of the lists, or plenum wait could wait for one that never ends.
func TestEachDocumentedConditionIsKnownToBlockARestartOrNot(t *testing.T) {
	blockingCodes := []string{
		"no_majority", "not_ready", "possible_data_loss", "recovering", "recovery_blocked", "catching_up", "copying_back",
		"disk_failed", "data_disk_missing", "rebuilding_index", "member_change", "removed",
	}
	manual, err := os.ReadFile("../../docs/monitoring.md")
	require.NoError(t, err)
	var documentedCodes []string
	for _, row := range regexp.MustCompile(`(?m)^\| (.*?) \| (warning|critical)`).FindAllStringSubmatch(string(manual), -1) {
		documentedCodes = append(documentedCodes, regexp.MustCompile(`\w+`).FindAllString(row[1], -1)...)
	}
	require.ElementsMatch(t, slices.Concat(blockingCodes, harmlessCodes), documentedCodes)
}
