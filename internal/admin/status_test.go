package admin

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/internal/repair"
	"plenum/internal/replica"
	"plenum/internal/s3"
)

// newNodes returns seven healthy nodes after change.
func newNodes(change func(nodes []NodeStatus)) (nodes []NodeStatus) {
	for index := range 7 {
		node := NodeStatus{Name: fmt.Sprint("n", index), State: StateVoting, UsedBytes: 50, FreeBytes: 50, TotalBytes: 100}
		node.Repair.UptimeSeconds = 86400
		for peer := range 7 {
			if peer != index {
				node.Repair.Peers = append(node.Repair.Peers,
					repair.PeerReport{Name: fmt.Sprint("n", peer), Reachable: true, VerifiedAgeSeconds: new(5.0)})
			}
		}
		nodes = append(nodes, node)
	}
	change(nodes)
	return nodes
}

// evaluateAfter returns n0's status of newNodes(change), elapsed after its last evaluation.
func evaluateAfter(past *history, elapsed time.Duration, change func(nodes []NodeStatus)) *Status {
	status := &Status{Node: "n0", Ready: true, Nodes: newNodes(change)}
	past.advance(cmp.Or(past.now, time.Now()).Add(elapsed))
	status.Verdict = evaluateStatus(status, past)
	return status
}

// newStatus returns the first status of a node that has just started.
func newStatus(change func(nodes []NodeStatus)) *Status { return evaluateAfter(&history{}, 0, change) }

func setUnreachable(nodes []NodeStatus) {
	for index := range nodes {
		nodes[index] = NodeStatus{Name: nodes[index].Name, State: StateUnreachable, Reason: "connection refused", BehindSeconds: 7200}
	}
}

// setLinkDown makes node report that it has not reached or verified peer for seconds.
func setLinkDown(node *NodeStatus, peer string, seconds float64) {
	*node.getPeerReport(peer) = repair.PeerReport{Name: peer, BehindSeconds: seconds, VerifiedAgeSeconds: &seconds}
}

// setRestarted makes node report no pass since it started, seconds ago.
func setRestarted(node *NodeStatus, seconds float64) {
	node.Repair.UptimeSeconds = seconds
	for index := range node.Repair.Peers {
		node.Repair.Peers[index].VerifiedAgeSeconds = nil
	}
}

func setDisksFull(nodes []NodeStatus) {
	for index := range nodes {
		nodes[index].DiskFull = true
	}
}

// setBodyDisks gives node two disks that are half full, and then last.
func setBodyDisks(node *NodeStatus, last BodyDisk) {
	for _, path := range []string{"/a", "/b"} {
		node.BodyDisks = append(node.BodyDisks,
			BodyDisk{Path: path, State: replica.DiskOK, UsedBytes: 400, FreeBytes: 400, TotalBytes: 800})
	}
	last.Path = "/c"
	node.BodyDisks, node.DamagedCount = append(node.BodyDisks, last), last.LostRecordCount
}

func setBodiesLost(nodes []NodeStatus) {
	for index := range nodes {
		setBodyDisks(&nodes[index], BodyDisk{State: replica.DiskRefilling, LostRecordCount: 5000})
	}
}

func formatConditions(status *Status) string {
	var conditions []string
	for _, condition := range status.Conditions {
		conditions = append(conditions, condition.Code+":"+condition.Node)
	}
	return strings.Join(conditions, " ")
}

func TestVerdict(t *testing.T) {
	setCatchUp := func(node *NodeStatus) {
		node.Repair.CatchUp = &repair.Progress{Done: 1e6, Remaining: 3e6, RatePerSecond: 1e4, SecondsLeft: 300}
	}
	setLargeCatchUp := func(node *NodeStatus) {
		node.Repair.CatchUp = &repair.Progress{Done: 90, Remaining: 10, RatePerSecond: 10, SecondsLeft: 1}
		node.Repair.CatchUpBytes = &repair.Progress{Done: 1 << 30, Remaining: 9 << 30, RatePerSecond: 8 << 20,
			SecondsLeft: 1152}
		node.FreeBytes, node.TotalBytes = 20<<30, 40<<30
	}
	const finishes = "finishes by itself"
	for _, test := range []struct {
		name       string
		change     func(nodes []NodeStatus)
		severity   Severity
		tolerance  int
		conditions string
		// text must be in the command's output, and falseText, unless empty, must not.
		text, falseText string
	}{
		{"healthy", func([]NodeStatus) {}, SeverityOK, 3, "", "Healthy: 7 of 7 nodes vote", ""},
		{"two down", func(n []NodeStatus) { setUnreachable(n[5:]) }, SeverityWarning, 1,
			"unreachable:n5 unreachable:n6", "n6 is unreachable (behind for 2 h 0 min): connection refused.", ""},
		{"three down", func(n []NodeStatus) { setUnreachable(n[4:]) }, SeverityWarning, 0,
			"unreachable:n4 unreachable:n5 unreachable:n6", "one more failure stops requests", ""},
		{"unreachable only from this node", func(n []NodeStatus) { setUnreachable(n[6:]); setLinkDown(&n[0], "n6", 60) },
			SeverityWarning, 2, "unreachable:n6", "answers n1, n2, n3, n4, n5. Check the network between it and n0", "Start it"},
		{"refused handshake", func(n []NodeStatus) { setUnreachable(n[6:]); n[6].Reason = "handshake refused: wrong secret" },
			SeverityWarning, 2, "unreachable:n6", "Correct what the error names", "Start it"},
		{"recovering node does not count", func(n []NodeStatus) { setUnreachable(n[4:]); n[3].State = StateRecovering },
			SeverityCritical, -1, "no_majority: recovering:n3 unreachable:n4 unreachable:n5 unreachable:n6",
			"only on the 4 nodes that do not vote", "Safe"},
		{"blocked recovery", func(n []NodeStatus) {
			n[1].State, n[1].Repair = StateRecovering, repair.Report{Blocker: "n6 is down", NextAction: "run plenum vouch"}
			n[2].State, n[2].Repair = n[1].State, n[1].Repair
		}, SeverityWarning, 1, "recovery_blocked:n1 recovery_blocked:n2",
			"n1, n2 cannot finish recovering. n6 is down\n  Next: run plenum vouch", finishes},
		{"emptied disks", func(n []NodeStatus) {
			n[1].State, n[1].DiskIncomplete, n[2].State, n[2].DiskIncomplete = StateRecovering, true, StateRecovering, true
		}, SeverityWarning, 1, "recovering:n1 recovering:n2", "may be on only 2 of 7 disks", "Safe"},
		{"possible data loss", func(n []NodeStatus) {
			n[1].Repair.PossibleDataLoss, n[2].Repair.PossibleDataLoss = "4 disks were empty.", "4 disks were empty."
		}, SeverityCritical, 3, "possible_data_loss:n1 possible_data_loss:n2",
			"n1, n2 found that acknowledged writes may have been lost.\n  Next: 4 disks were empty.\n", "Safe"},
		{"critical comes first",
			func(n []NodeStatus) { n[0].FreeBytes = 1; n[2].State, n[2].DiskFailed = StateRecovering, true },
			SeverityCritical, 2, "disk_failed:n2 disk_low:n0", "replace the disk", "Safe"},
		{"other files fill the disk", func(n []NodeStatus) { n[3].TotalBytes = 1000 }, SeverityWarning, 3,
			"disk_low:n3", "n3 has only 50 B of 1000 B free, and its data uses 50 B.", ""},
		{"unknown disk size", func(n []NodeStatus) { n[3].FreeBytes, n[3].TotalBytes = 0, 0 }, SeverityOK, 3, "", "Healthy",
			""},
		{"two disks full", func(n []NodeStatus) { setDisksFull(n[:2]) }, SeverityCritical, 1,
			"disk_full:n0 disk_full:n1", "1 more node can fail without stopping uploads, and 3 without stopping reads.", ""},
		{"three disks full", func(n []NodeStatus) { setDisksFull(n[:3]) }, SeverityCritical, 0,
			"disk_full:n0 disk_full:n1 disk_full:n2", "one more failure or full disk stops uploads", "can fail"},
		{"majority full", func(n []NodeStatus) { setDisksFull(n[:4]) }, SeverityCritical, -1,
			"no_space: disk_full:n0 disk_full:n1 disk_full:n2 disk_full:n3", "Read-only", "can fail"},
		{"one body disk is full",
			func(n []NodeStatus) { setBodyDisks(&n[1], BodyDisk{State: replica.DiskFull, TotalBytes: 800}) },
			SeverityOK, 3, "", "n1    full   /c              0 B    0 B    800 B  0", ""},
		{"body disks are low together", func(n []NodeStatus) {
			setBodyDisks(&n[1], BodyDisk{State: replica.DiskFull, TotalBytes: 1 << 20})
		}, SeverityWarning, 3, "disk_low:n1", "only 800 B of 1.0 MiB free", "its data directory"},
		{"only the data disk is low", func(n []NodeStatus) {
			setBodyDisks(&n[1], BodyDisk{State: replica.DiskOK})
			n[1].FreeBytes = 1
		}, SeverityWarning, 3, "disk_low:n1", "only 1 B of 100 B free for its data directory", "add a disk"},
		{"catch-up that fits on the body disks", func(n []NodeStatus) {
			setLargeCatchUp(&n[4])
			n[4].FreeBytes = 5 << 30
			setBodyDisks(&n[4], BodyDisk{State: replica.DiskOK, FreeBytes: 10 << 30, TotalBytes: 10 << 30})
		}, SeverityWarning, 3, "catching_up:n4", finishes, "to copy and only"},
		{"failed body disk", func(n []NodeStatus) {
			setBodyDisks(&n[1], BodyDisk{State: replica.DiskFailed, Problem: "<b>EIO", LostRecordCount: 5000})
			n[1].Repair.CopyBack = &repair.Progress{Done: 5000, Remaining: 5000, RatePerSecond: 10, SecondsLeft: 500}
		}, SeverityCritical, 2, "body_disk_failed:n1 copying_back:n1",
			"Copy-back on n1  50%  5,000 records left at 10 records/s, about 8 min", "Safe"},
		{"missing body disk after its copy-back", func(n []NodeStatus) {
			setBodyDisks(&n[1], BodyDisk{State: replica.DiskMissing, Problem: "the directory is empty"})
		}, SeverityCritical, 3, "body_disk_missing:n1", "/c: the directory is empty.\n  Next: Mount its disk, or", ""},
		{"stalled body disk", func(n []NodeStatus) {
			setBodyDisks(&n[1], BodyDisk{State: replica.DiskStalled, Problem: "a write has not returned"})
		}, SeverityCritical, 3, "body_disk_stalled:n1", "/c: a write has not returned.\n  Next: Check the kernel log. Thaw", ""},
		{"missing only body disk", func(n []NodeStatus) {
			n[1].BodyDisks = []BodyDisk{{Path: "/a", State: replica.DiskMissing, Problem: "the directory is empty", LostRecordCount: 5}}
			n[1].DiskFull, n[1].lacksBodyDisks = true, true
		}, SeverityCritical, 2, "body_disk_missing:n1 copying_back:n1", "until it has a body disk", "full disk"},
		{"unmounted data disk", func(n []NodeStatus) {
			setBodyDisks(&n[1], BodyDisk{State: replica.DiskMissing, Problem: replica.AbsentDataDirectoryProblem, LostRecordCount: 5000})
		}, SeverityCritical, 2, "data_disk_missing:n1", "Next: Mount its disk again.", "Safe"},
		{"three nodes copy back", func(n []NodeStatus) { setBodiesLost(n[:3]) }, SeverityWarning, 0,
			"copying_back:n0 copying_back:n1 copying_back:n2", "one more failure makes some objects unreadable", "can fail"},
		{"a majority copies back", func(n []NodeStatus) { setBodiesLost(n[:4]) }, SeverityWarning, 0,
			"copying_back:n0 copying_back:n1 copying_back:n2 copying_back:n3", "only on their absent disks", "Read-only"},
		{"damage", func(n []NodeStatus) { n[4].DamagedCount = 2 }, SeverityWarning, 2, "damaged:n4",
			"damaged copies on 1 node", "Safe"},
		{"catch-up", func(n []NodeStatus) { setCatchUp(&n[4]) }, SeverityWarning, 3,
			"catching_up:n4", "25%  3,000,000 records left at 10,000 records/s, about 5 min", ""},
		{"catch-up of few large objects", func(n []NodeStatus) { setLargeCatchUp(&n[4]) }, SeverityWarning, 3,
			"catching_up:n4", "about 10 records and 9.0 GiB left.\n  Next: Nothing: it finishes by itself, in about 19 min.",
			""},
		{"catch-up that exceeds the free space", func(n []NodeStatus) { setLargeCatchUp(&n[4]); n[4].FreeBytes = 5 << 30 },
			SeverityWarning, 3, "catching_up:n4", "9.0 GiB to copy and only 5.0 GiB free", finishes},
		{"recovery on a full disk", func(n []NodeStatus) { n[4].State, n[4].DiskFull = StateRecovering, true },
			SeverityCritical, 2, "disk_full:n4 recovering:n4", "until it has free space", finishes},
		{"stalled catch-up", func(n []NodeStatus) {
			setCatchUp(&n[4])
			n[4].Repair.Stalls = []repair.Stall{{Job: "index compaction", Cause: "The disk is slow.", Seconds: 1200}}
		}, SeverityWarning, 3, "catching_up:n4 stalled:n4",
			"n4 has made no progress in index compaction for 20 min. The disk is slow.\n", finishes},
		{"collection waits for a catch-up", func(n []NodeStatus) {
			setCatchUp(&n[4])
			n[4].Repair.Stalls = []repair.Stall{{Job: collectionJob, Seconds: 600}}
			n[4].Repair.CollectionBlocker = "Waiting for n4."
		}, SeverityWarning, 3, "catching_up:n4", "Tombstone collection:  On n4: Waiting for n4.", "Resolve"},
		{"work below its floor", func(n []NodeStatus) { n[3].Repair.BelowFloorsSeconds, n[4].Repair.BelowFloorsSeconds = 5, 600 },
			SeverityWarning, 3, "throttled:n4", "below its floor for 10 min, to serve clients first", ""},
		{"stalled collection",
			func(n []NodeStatus) { n[4].Repair.Stalls = []repair.Stall{{Job: collectionJob, Seconds: 600}} },
			SeverityWarning, 3, "stalled:n4", "no progress in tombstone collection for 10 min", ""},
		{"restarted node that missed writes", func(n []NodeStatus) { setRestarted(&n[2], 1); n[2].Digest = "old" },
			SeverityWarning, 3, "catching_up:n2", "has yet to compare", ""},
		{"restarted node that missed nothing", func(n []NodeStatus) { setRestarted(&n[2], 1) }, SeverityOK, 3, "",
			"Healthy", ""},
		{"different configuration",
			func(n []NodeStatus) { n[5].ConfigurationDifferences = []string{"cluster.admin_token", "s3.region"} },
			SeverityWarning, 3, "configuration_differs:n5",
			"n5 and n0 have different values of cluster.admin_token, s3.region.", ""},
		{"stuck anti-entropy", func(n []NodeStatus) { n[0].getPeerReport("n6").VerifiedAgeSeconds = new(600.0) },
			SeverityWarning, 3, "unverified:n0", "against n6 for 10 min", ""},
		{"anti-entropy that never succeeded", func(n []NodeStatus) { setRestarted(&n[0], 400) },
			SeverityWarning, 3, "unverified:n0", "against n1, n2, n3, n4, n5, n6 for 6 min", ""},
		{"an outage explains an old verification",
			func(n []NodeStatus) { setLinkDown(&n[0], "n6", 600); setUnreachable(n[6:]) },
			SeverityWarning, 2, "unreachable:n6", "Degraded: 6 of 7", ""},
		{"link between two other nodes", func(n []NodeStatus) { setLinkDown(&n[2], "n3", 90) },
			SeverityWarning, 3, "link_down:n2", "n2 has not reached n3 for 90 s", ""},
		{"no condition hides another", func(n []NodeStatus) {
			setRestarted(&n[1], 1200)
			setLinkDown(&n[2], "n3", 400)
			setCatchUp(&n[4])
			n[5].FreeBytes = 1
		}, SeverityWarning, 3, "unverified:n1 link_down:n2 unverified:n2 catching_up:n4 disk_low:n5",
			"n1 has not verified its records against n0, n2, n3, n5, n6 for 20 min", ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			status := newStatus(test.change)
			require.Equal(t, test.conditions, formatConditions(status))
			for _, condition := range status.Conditions {
				require.NotEmpty(t, condition.Action)
			}
			require.Equal(t, test.severity, status.Severity)
			require.Equal(t, test.severity == SeverityOK, strings.HasPrefix(status.Headline, "Healthy"))
			require.Equal(t, test.tolerance, status.FailureTolerance)
			var text, page strings.Builder
			require.NoError(t, status.WriteText(&text))
			require.Contains(t, text.String(), test.text)
			require.NoError(t, writePage(&page, status, nil))
			require.Contains(t, page.String(), "<h1>"+status.Headline+"</h1>")
			if test.falseText != "" {
				require.NotContains(t, text.String()+page.String(), test.falseText)
			}
		})
	}
}

func TestNodeThatRefusesRequestsIsNotHealthy(t *testing.T) {
	status, past := &Status{Node: "n0", Nodes: newNodes(func([]NodeStatus) {})}, &history{}
	past.advance(time.Now())
	status.Verdict = evaluateStatus(status, past)
	require.Equal(t, "not_ready:n0", formatConditions(status))
}

func TestReturnOfNodeCausesNoLinkWarningUnlessLinkStaysDown(t *testing.T) {
	for name, uptimeSeconds := range map[string]float64{"restart": 1, "end of a partition": 86400} {
		t.Run(name, func(t *testing.T) {
			past := &history{}
			evaluateAfter(past, 0, func(n []NodeStatus) { setUnreachable(n[6:]) })
			// n2 has yet to notice that n6 has returned.
			evaluateReturn := func(elapsed time.Duration) string {
				uptimeSeconds += elapsed.Seconds()
				return formatConditions(evaluateAfter(past, elapsed, func(n []NodeStatus) {
					setLinkDown(&n[2], "n6", 3600)
					n[6].Repair.UptimeSeconds = uptimeSeconds
				}))
			}
			evaluateAfter(past, time.Hour, func(n []NodeStatus) { setUnreachable(n[6:]) })
			require.Empty(t, evaluateReturn(time.Second))
			require.Empty(t, evaluateReturn(5*time.Second))
			require.Equal(t, "link_down:n2 unverified:n2", evaluateReturn(rejoinPeriod))
		})
	}
}

func TestNodeThatWasCutOffIsNotHealthyBeforeItHasComparedRecords(t *testing.T) {
	past := &history{}
	evaluateAfter(past, 0, func(n []NodeStatus) { setUnreachable(n[1:]) })
	status := evaluateAfter(past, time.Minute, func(n []NodeStatus) {
		n[0].Digest = "old"
		for index := range n[0].Repair.Peers {
			n[0].Repair.Peers[index].BehindSeconds = 60
		}
	})
	require.Equal(t, "catching_up:n0", formatConditions(status))
}

func TestNodeWithoutAnyPassIsReportedWhileItsPeersRestart(t *testing.T) {
	status := newStatus(func(n []NodeStatus) {
		for index := range n {
			n[index].Repair.UptimeSeconds = 10
		}
		setRestarted(&n[3], 301)
	})
	require.Equal(t, "unverified:n3", formatConditions(status))
}

func TestDigestsMayDifferOnlyWhileTheyChange(t *testing.T) {
	past := &history{}
	evaluateDigest := func(elapsed time.Duration, digest string) string {
		return formatConditions(evaluateAfter(past, elapsed, func(n []NodeStatus) { n[3].Digest = digest }))
	}
	require.Empty(t, evaluateDigest(0, "a"))
	require.Empty(t, evaluateDigest(time.Hour, "b"))
	require.Empty(t, evaluateDigest(maxVerifiedAge, "b"))
	require.Equal(t, "diverged:", evaluateDigest(time.Second, "b"))
}

func TestDowntimeSurvivesRestartOfReportingNode(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(nodes []NodeStatus)
		expected float64
	}{
		"others saw the failure": {func([]NodeStatus) {}, 7200},
		"one link failed before": {func(n []NodeStatus) { setLinkDown(&n[3], "n6", 50_000) }, 7200},
		"all have restarted": {func(n []NodeStatus) {
			for index := 1; index < 6; index++ {
				*n[index].getPeerReport("n6") = repair.PeerReport{Name: "n6", BehindSeconds: float64(100 * index)}
			}
		}, 500},
	} {
		status := &Status{Node: "n0", Nodes: newNodes(func(n []NodeStatus) {
			for index := range 6 {
				setLinkDown(&n[index], "n6", 7200)
			}
			setUnreachable(n[6:])
			// The first call to each peer fails, because it is not connected yet.
			for index := range n[0].Repair.Peers {
				n[0].Repair.Peers[index].BehindSeconds = 3
			}
			setRestarted(&n[0], 3)
			test.change(n)
		})}
		status.mergePeerReports()
		require.Equal(t, test.expected, status.Nodes[6].BehindSeconds, name)
		require.Zero(t, status.Nodes[1].BehindSeconds, name)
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
	nodes, start := []*Traffic{NewTraffic(), NewTraffic(), NewTraffic(), NewTraffic()}, time.Now()
	var history trafficHistory
	addStatus := func(now time.Time) {
		status := &Status{Time: now, Nodes: make([]NodeStatus, len(nodes))}
		for index, traffic := range nodes {
			if status.Nodes[index].Name = fmt.Sprint("n", index); traffic != nil {
				status.Nodes[index].activity = &activity{Traffic: traffic.readCounts()}
			}
		}
		history.addStatus(status)
	}
	addStatus(start.Add(-2 * time.Hour))
	for _, traffic := range nodes {
		traffic.Observe(s3.OperationGetObject, http.StatusOK, time.Minute)
	}
	addStatus(start.Add(-time.Hour))
	addStatus(start)
	for range 1960 {
		nodes[0].Observe(s3.OperationGetObject, http.StatusOK, 700*time.Microsecond)
	}
	for range 40 {
		nodes[1].Observe(s3.OperationGetObject, http.StatusServiceUnavailable, 15*time.Millisecond)
	}
	for operation := range s3.Operation(s3.OperationCount) {
		if slices.Contains([]string{"HeadObject", "DeleteObjects", "ListObjectsV2", "CreateBucket", "Health"}, operation.String()) {
			nodes[0].Observe(operation, http.StatusOK, time.Millisecond)
			nodes[1].Observe(operation, http.StatusNotFound, time.Millisecond)
		}
	}
	// One node has restarted, and one is unreachable.
	nodes[2], nodes[3] = NewTraffic(), nil
	nodes[2].started = start.Add(time.Second)
	addStatus(start.Add(2 * time.Second))
	samples := history.getSamples()
	require.Len(t, samples, 2)
	require.True(t, math.IsNaN(samples[1].Puts.getQuantile(.99)))

	latest := map[string]string{}
	plots := buildPlots(samples)
	for _, plot := range plots {
		for _, series := range plot.Series {
			latest[series.Label] = series.Latest
		}
	}
	require.Equal(t, map[string]string{
		"GET": "1,000", "HEAD": "1", "PUT": "0", "DELETE": "1", "List": "1", "Other": "1", "Server errors": "20", "Sent": "0.00", "Received": "0.00",
		"GET p99": "15.00", "GET p50": "0.76", "PUT p99": "",
	}, latest)
	require.Equal(t, [3]string{"20", "10", "0"}, plots[1].Ticks)
	require.Equal(t, "M1000 250L1000 250", plots[1].Series[0].Path)
}

func TestPageURLIsAnAddressThatAnotherHostCanReach(t *testing.T) {
	for _, test := range [][3]string{
		{"10.0.0.1:9100", ":9200", "http://10.0.0.1:9200/"},
		{"[fd00::1]:9100", "[::]:9200", "http://[fd00::1]:9200/"},
		{"10.0.0.1:9100", "10.1.0.1:9200", "http://10.1.0.1:9200/"},
		{"127.0.0.1:9101", "127.0.0.1:9201", "http://127.0.0.1:9201/"},
		{"10.0.0.1:9100", "127.0.0.1:9200", ""},
	} {
		require.Equal(t, test[2], getPageURL(test[0], test[1]))
	}
}

func TestDiskTableHasTheDataDirectoryAndEachBodyDisk(t *testing.T) {
	var text strings.Builder
	require.NoError(t, newStatus(func(nodes []NodeStatus) {
		nodes[0].UsedBytes, nodes[0].FreeBytes, nodes[0].TotalBytes = 5<<30, 7<<30, 8<<30
		nodes[0].BodyDisks = []BodyDisk{{Path: "/srv/a", State: "ok", UsedBytes: 4 << 30, FreeBytes: 2 << 30, TotalBytes: 6 << 30}}
	}).WriteText(&text))
	require.Regexp(t, `n0 +ok +data directory +1.0 GiB +7.0 GiB +8.0 GiB +0\nn0 +ok +/srv/a +4.0 GiB +2.0 GiB +6.0 GiB`, text.String())
}

func BenchmarkObserve(b *testing.B) {
	traffic := NewTraffic()
	b.ReportAllocs()
	for b.Loop() {
		traffic.Observe(s3.OperationGetObject, http.StatusOK, 300*time.Microsecond)
	}
}
