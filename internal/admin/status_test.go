package admin

import (
	"fmt"
	"math"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/repair"
	"plenum/internal/s3"
)

// newStatus returns the status of seven healthy nodes after change.
func newStatus(change func(nodes []NodeStatus)) *Status {
	status := &Status{Node: "n0"}
	for index := range 7 {
		status.Nodes = append(status.Nodes, NodeStatus{Name: fmt.Sprint("n", index), State: StateVoting, UsedBytes: 50, FreeBytes: 50})
	}
	change(status.Nodes)
	status.Verdict = evaluateNodes(status.Nodes)
	return status
}

func setUnreachable(nodes []NodeStatus) {
	for index := range nodes {
		nodes[index] = NodeStatus{Name: nodes[index].Name, State: StateUnreachable, Reason: "connection refused", BehindSeconds: 7200}
	}
}

func TestVerdict(t *testing.T) {
	oldVerification := []repair.PeerReport{{Name: "n6", Reachable: true, VerifiedAgeSeconds: new(600.0)}}
	for _, test := range []struct {
		name       string
		change     func(nodes []NodeStatus)
		severity   Severity
		tolerance  int
		conditions string
		text       string
	}{
		{"healthy", func([]NodeStatus) {}, SeverityOK, 3, "", "Healthy: 7 of 7 nodes vote"},
		{"two down", func(n []NodeStatus) { setUnreachable(n[5:]) }, SeverityWarning, 1,
			"unreachable:n5 unreachable:n6", "n6 is unreachable (behind for 2 h 0 min): connection refused."},
		{"three down", func(n []NodeStatus) { setUnreachable(n[4:]) }, SeverityWarning, 0,
			"unreachable:n4 unreachable:n5 unreachable:n6", "one more failure stops requests"},
		{"recovering node does not count", func(n []NodeStatus) { setUnreachable(n[4:]); n[3].State = StateRecovering }, SeverityCritical, -1,
			"no_majority: recovering:n3 unreachable:n4 unreachable:n5 unreachable:n6", "only on the 4 nodes that do not vote"},
		{"blocked recovery", func(n []NodeStatus) {
			n[1].State, n[1].Repair = StateRecovering, repair.Report{Blocker: "n6 is down", NextAction: "run plenum vouch"}
			n[2].State, n[2].Repair = n[1].State, n[1].Repair
		}, SeverityWarning, 1, "recovery_blocked:n1 recovery_blocked:n2", "n1, n2 cannot finish recovering. n6 is down\n  Next: run plenum vouch"},
		{"critical comes first", func(n []NodeStatus) { n[0].FreeBytes = 1; n[2].State, n[2].DiskFailed = StateRecovering, true }, SeverityCritical, 2,
			"disk_failed:n2 disk_low:n0", "replace the disk"},
		{"majority full", func(n []NodeStatus) {
			n[0].DiskFull, n[1].DiskFull, n[2].DiskFull, n[3].DiskFull = true, true, true, true
		}, SeverityCritical, 3,
			"no_space: disk_full:n0 disk_full:n1 disk_full:n2 disk_full:n3", "Read-only"},
		{"damage", func(n []NodeStatus) { n[4].DamagedCount = 2 }, SeverityWarning, 3, "damaged:n4", "damaged copies on 1 node"},
		{"catch-up", func(n []NodeStatus) {
			n[4].Repair.CatchUp = &repair.Progress{Done: 1e6, Remaining: 3e6, RatePerSecond: 1e4, SecondsLeft: 300}
		}, SeverityWarning, 3, "catching_up:n4", "25%  3,000,000 records left at 10,000 records/s, about 5 min"},
		{"stuck anti-entropy", func(n []NodeStatus) { n[0].Repair.Peers = oldVerification }, SeverityWarning, 3, "unverified:n0", "against n6 for 10 min"},
		{"anti-entropy that never succeeded", func(n []NodeStatus) {
			n[0].Repair = repair.Report{UptimeSeconds: 400, Peers: []repair.PeerReport{{Name: "n6", Reachable: true}}}
		}, SeverityWarning, 3, "unverified:n0", "against n6 for 6 min"},
		{"an outage explains an old verification", func(n []NodeStatus) { n[0].Repair.Peers = oldVerification; setUnreachable(n[6:]) }, SeverityWarning, 2,
			"unreachable:n6", "Degraded: 6 of 7"},
		{"link between two other nodes", func(n []NodeStatus) { n[2].Repair.Peers = []repair.PeerReport{{Name: "n3", BehindSeconds: 90}} }, SeverityWarning, 3,
			"link_down:n2", "n2 has not reached n3 for 90 s"},
	} {
		t.Run(test.name, func(t *testing.T) {
			status := newStatus(test.change)
			var conditions []string
			for _, condition := range status.Conditions {
				conditions = append(conditions, condition.Code+":"+condition.Node)
				require.NotEmpty(t, condition.Action)
			}
			require.Equal(t, test.conditions, strings.Join(conditions, " "))
			require.Equal(t, test.severity, status.Severity)
			require.Equal(t, test.tolerance, status.FailureTolerance)
			var text, page strings.Builder
			require.NoError(t, status.WriteText(&text))
			require.Contains(t, text.String(), test.text)
			require.NoError(t, writePage(&page, status, nil))
			require.Contains(t, page.String(), "<h1>"+status.Headline+"</h1>")
		})
	}
}

func TestReasonStaysText(t *testing.T) {
	status := newStatus(func(nodes []NodeStatus) { nodes[1].State, nodes[1].Reason = StateRecovering, "key <b>bold</b>\x1b[2J" })
	var text, page strings.Builder
	require.NoError(t, writePage(&page, status, nil))
	require.Contains(t, page.String(), "key &lt;b&gt;bold&lt;/b&gt;")
	require.NoError(t, status.WriteText(&text))
	require.Contains(t, text.String(), "key <b>bold</b>\ufffd[2J")
}

func TestPlotsShowRatesAndQuantilesOfEachInterval(t *testing.T) {
	traffic, start := NewTraffic(), time.Now()
	traffic.Observe(s3.OperationGetObject, http.StatusOK, time.Minute)
	traffic.addSample(start.Add(-time.Hour))
	traffic.addSample(start)
	for range 1960 {
		traffic.Observe(s3.OperationGetObject, http.StatusOK, 700*time.Microsecond)
	}
	for range 40 {
		traffic.Observe(s3.OperationGetObject, http.StatusServiceUnavailable, 15*time.Millisecond)
	}
	traffic.addSample(start.Add(2 * time.Second))
	samples := traffic.getSamples()
	require.Len(t, samples, 2)
	require.True(t, math.IsNaN(samples[1].puts.getQuantile(&samples[0].puts, .99)))

	latest := map[string]string{}
	plots := buildPlots(samples)
	for _, plot := range plots {
		for _, series := range plot.Series {
			latest[series.Label] = series.Latest
		}
	}
	require.Equal(t, map[string]string{"GET": "1,000", "PUT": "0", "Server errors": "20", "GET p99": "15.00", "GET p50": "0.76", "PUT p99": ""}, latest)
	require.Equal(t, [3]string{"20", "10", "0"}, plots[1].Ticks)
	require.Equal(t, "M1000 250L1000 250", plots[1].Series[0].Path)
}

func BenchmarkObserve(b *testing.B) {
	traffic := NewTraffic()
	b.ReportAllocs()
	for b.Loop() {
		traffic.Observe(s3.OperationGetObject, http.StatusOK, 300*time.Microsecond)
	}
}
