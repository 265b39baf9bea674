package main

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"plenum/internal/admin"
	"plenum/internal/bench/report"
	"plenum/internal/config"
	"plenum/internal/node"
	"plenum/internal/repair"
	"plenum/internal/replica"
	recording "plenum/test/history"
)

var testStart = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)

// loadFixture is 30 s of a healthy load on two members, of which member 1 is down from second 10 to 15.
type loadFixture struct {
	result  report.Result
	samples []sample
}

func newLoadFixture() *loadFixture {
	f := &loadFixture{result: report.Result{Start: testStart}}
	for second := range 30 {
		f.samples = append(f.samples, sample{Time: testStart.Add(time.Duration(second) * time.Second), MemoryBytes: 2 << 30, DiskBytes: 30e9, IndexDepth: 5})
		for _, endpoint := range []string{"a", "b"} {
			s := report.Sample{Second: second, Endpoint: endpoint, Operation: "get", Count: 1}
			s.Latency.RecordDuration(10 * time.Millisecond)
			f.result.Samples = append(f.result.Samples, s)
		}
	}
	return f
}

func (f *loadFixture) getRequest(second, member int) *report.Sample {
	return &f.result.Samples[2*second+member]
}

func (f *loadFixture) getMeasurement() *measurement {
	window := interval{testStart, testStart.Add(30 * time.Second)}
	server, generator := newMeasurement(window), newMeasurement(window)
	server.Samples[0] = f.samples
	generator.addResult(&f.result, []string{"a", "b"}, [][]interval{nil, {{testStart.Add(10 * time.Second), testStart.Add(15 * time.Second)}}})
	return mergeMeasurements([]*measurement{server, generator})
}

// requireRow checks that v has that result, and text in its figures.
func requireRow(t *testing.T, v *verdict, result, text string) {
	t.Helper()
	require.Contains(t, v.String(), "| "+result+" |")
	require.Contains(t, v.String(), text)
}

func TestDayVerdictNamesEachPlantedFault(t *testing.T) {
	failure := map[string]int64{"503 SlowDown": 1}
	for _, c := range []struct {
		result, text string
		plant        func(*loadFixture, *dayResult)
	}{
		{"met", "50 requests", func(f *loadFixture, _ *dayResult) { f.getRequest(12, 1).Errors = failure }},
		{"missed", "1 x get on member 0: 503", func(f *loadFixture, _ *dayResult) { f.getRequest(12, 0).Errors = failure }},
		{"missed", "1 x get on member 1: 503", func(f *loadFixture, _ *dayResult) { f.getRequest(18, 1).Errors = failure }},
		{"missed", "ABOVE 1000", func(f *loadFixture, _ *dayResult) { f.getRequest(3, 0).Latency.RecordDuration(2 * time.Second) }},
		{"missed", "scrub stalled on member 0", func(f *loadFixture, _ *dayResult) { f.samples[3].StalledJobs = []string{"scrub"} }},
		{"missed", "2.20 ABOVE 2.10", func(f *loadFixture, _ *dayResult) { f.samples[25].MemoryBytes *= 1.1 }},
		{"missed", "7.00 ABOVE 6.00", func(f *loadFixture, _ *dayResult) { f.samples[25].IndexDepth = 7 }},
		{"missed", "33.00 ABOVE 31.50", func(f *loadFixture, _ *dayResult) { f.samples[25].DiskBytes = 33e9 }},
		{"missed", "has not expired", func(_ *loadFixture, r *dayResult) { r.Misses = []string{"k has not expired"} }},
		{"WRONG", "1 wrong answers", func(f *loadFixture, _ *dayResult) { f.result.WrongAnswerCount = 1 }},
		{"WRONG", "1 violations", func(_ *loadFixture, r *dayResult) {
			r.addHistory(&recording.History{Operations: []recording.Operation{{Kind: recording.KindGet, Bucket: "b", Key: "k", End: 1, Status: 500}}})
		}},
	} {
		load, result := newLoadFixture(), dayResult{}
		c.plant(load, &result)
		requireRow(t, judgeDay(result, load.getMeasurement()), c.result, c.text)
	}
}

func TestVerdictsMissEachLimit(t *testing.T) {
	healthy, slow, large := newLoadFixture().getMeasurement(), newLoadFixture(), newLoadFixture()
	slow.getRequest(3, 1).Latency.RecordDuration(13 * time.Millisecond)
	large.samples[3].MemoryBytes = 3 << 30

	within := []float64{0.5, 0.5, 99}
	requireRow(t, judgeRestart(restartResult{within, within, within}, healthy), "met", "")
	requireRow(t, judgeRestart(restartResult{within, within, within}, large.getMeasurement()), "missed", "3.00 ABOVE 2.80")
	requireRow(t, judgeRestart(restartResult{[]float64{2.1}, within, within}, healthy), "missed", "2.10 ABOVE 2.00")
	requireRow(t, judgeRestart(restartResult{within, []float64{6.1}, within}, healthy), "missed", "6.10 ABOVE 6.00")
	requireRow(t, judgeRestart(restartResult{within, within, []float64{0.8}}, healthy), "missed", "0.80 ABOVE 0.70")

	requireRow(t, judgeCopy("", 80e6, minCatchUpRate, copyResult{Seconds: 599}, healthy), "met", "")
	requireRow(t, judgeCopy("", 80e6, minCatchUpRate, copyResult{Seconds: 601}, healthy), "missed", "ABOVE 600.00")
	requireRow(t, judgeCopy("", 180e6, minRebuildRate, copyResult{Seconds: 1201}, healthy), "missed", "ABOVE 1200.00")
	requireRow(t, judgeCopy("", 80e6, minCatchUpRate, copyResult{1, "timeout"}, healthy), "missed", "timeout")

	requireRow(t, judgeExpiry(40e6, []expiryResult{{}, {CollectedSeconds: 799}}, healthy, healthy), "met", "")
	requireRow(t, judgeExpiry(40e6, []expiryResult{{}, {CollectedSeconds: 801}}, healthy, healthy), "missed", "ABOVE 800.00")
	requireRow(t, judgeExpiry(40e6, []expiryResult{{}}, slow.getMeasurement(), healthy), "missed", "ABOVE 1.25")
	requireRow(t, judgeExpiry(40e6, []expiryResult{{}}, newMeasurement(interval{}), newMeasurement(interval{})), "missed", "NaN")

	for milliseconds, result := range map[float64]string{2: "met", 2.1: "missed"} {
		v := &verdict{}
		judgeProbes(v, []probeResult{{OverTombstones: []float64{milliseconds}, Control: []float64{1}}})
		requireRow(t, v, result, "")
	}
	requireRow(t, judgeScans([]scanResult{{SHA256: "a"}, {SHA256: "a"}}), "met", "")
	requireRow(t, judgeScans([]scanResult{{SHA256: "a"}, {SHA256: "b"}}), "WRONG", "member 1")
	requireRow(t, judgeScans([]scanResult{{Error: "e"}, {Error: "e"}}), "WRONG", "member 0: e")
}

func TestCollectionMayWaitOnlyForALaggingPeerAndForALimitedTime(t *testing.T) {
	var samples []sample
	for second := range 200 {
		samples = append(samples, sample{Time: testStart.Add(time.Duration(second) * time.Second), IsPeerBehind: second <= 100, StalledJobs: []string{collectionJob}})
	}
	require.Empty(t, findStalledJob(samples[:161], time.Hour))
	require.Equal(t, collectionJob, findStalledJob(samples[:162], time.Hour), "a minute after the peer has caught up")
	require.Equal(t, collectionJob, findStalledJob(samples[101:102], time.Hour), "no peer was behind")
	require.Empty(t, findStalledJob(samples[:30], 30*time.Second))
	require.Equal(t, collectionJob, findStalledJob(samples[:31], 30*time.Second), "the total exceeds maxWait")
}

func TestWarmUpCountsForFailuresButNotForLatency(t *testing.T) {
	f := newLoadFixture()
	f.getRequest(0, 0).Errors = map[string]int64{"503 SlowDown": 1}
	f.getRequest(0, 0).Latency.RecordDuration(time.Second)
	load, v := newMeasurement(interval{testStart.Add(20 * time.Second), testStart.Add(30 * time.Second)}), &verdict{}
	load.addResult(&f.result, []string{"a", "b"}, make([][]interval, 2))
	v.addLoad(load)
	requireRow(t, v, "missed", "1 x get on member 0: 503")
	require.Less(t, load.getQuantile(-1, 1), 11.0)
}

func TestCatchUpEndsOnlyWhenAllConditionsHold(t *testing.T) {
	for index, change := range []func(*admin.NodeStatus){
		func(*admin.NodeStatus) {},
		func(n *admin.NodeStatus) { n.State = admin.StateRecovering },
		func(n *admin.NodeStatus) { n.ObjectCount-- },
		func(n *admin.NodeStatus) { n.Repair.CatchUp = &repair.Progress{} },
		func(n *admin.NodeStatus) { n.Repair.Peers[0].VerifiedAgeSeconds = nil },
	} {
		status := admin.NodeStatus{State: admin.StateVoting, ObjectCount: 10, Repair: repair.Report{Peers: []repair.PeerReport{{VerifiedAgeSeconds: new(1.0)}}}}
		change(&status)
		require.Equal(t, index == 0, checkCaughtUp(&status, 10) == nil, "change %d", index)
	}
}

func TestProbesRejectAServerThatShowsExpiredKeysAndDeletesAnyBucket(t *testing.T) {
	broken := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, "<ListBucketResult><Contents><Key>%s</Key></Contents><CommonPrefixes><Prefix>%s</Prefix></CommonPrefixes></ListBucketResult>",
			expiringObjects.GetKey(0), expiringPrefix)
	}))
	defer broken.Close()
	client := s3.New(s3.Options{BaseEndpoint: &broken.URL, UsePathStyle: true, Region: "us-east-1", Credentials: aws.AnonymousCredentials{}})
	v := &verdict{}
	judgeProbes(v, runProbes(t.Context(), client, ""))
	require.Equal(t, len(probes), strings.Count(v.String(), "WRONG:"), v)
}

// scanSeededStore scans a single node that holds the history, or only its base, and then the item of getExtra.
func scanSeededStore(t *testing.T, isBaseOnly, isExpired bool, getExtra func(history) replica.Item) scanResult {
	configs, err := config.Generate([]config.Member{{Name: "only", Host: "127.0.0.1", Port: config.DefaultPort}})
	require.NoError(t, err)
	settings, logger := configs[0], slog.New(slog.DiscardHandler)
	settings.Storage.DataDirectory, settings.Storage.WitnessDirectory = t.TempDir(), filepath.Join(t.TempDir(), "witness")
	h, err := newHistory(2880, 1)
	require.NoError(t, err)
	h.recentStart = testStart
	length := h.getLength()
	if isBaseOnly {
		length = h.getBaseLength()
	}
	require.NoError(t, seedStore(t.Context(), settings, h, length, logger))
	if getExtra != nil {
		local, err := node.OpenStore(settings, logger)
		require.NoError(t, err)
		_, err = local.Apply(t.Context(), &replica.ApplyRequest{Items: []replica.Item{getExtra(h)}})
		require.NoError(t, err)
		require.NoError(t, local.Close())
	}
	return h.scanStore(t.Context(), settings.Storage.DataDirectory, isExpired)
}

func TestScanRejectsStoresThatDifferFromTheHistory(t *testing.T) {
	for expectedError, getExtra := range map[string]func(history) replica.Item{
		"2239 objects under live/": func(h history) replica.Item {
			return newTombstoneItem(tileBucket, tileObjects, 1, h.getVersion(h.getLength()))
		},
		"639 objects under expiring/": func(h history) replica.Item {
			return newTombstoneItem(expiryBucket, expiringObjects, 1, h.getVersion(h.getLength()))
		},
		"1 objects under deleted/": func(h history) replica.Item {
			return newObjectItem(tileBucket, deletedObjects, 1, 0, h.getVersion(h.getLength()))
		},
		"the overwrite is missing": func(h history) replica.Item {
			return newObjectItem(tileBucket, tileObjects, 0, 0, h.getVersion(h.getLength()))
		},
		"the body or its MD5 differs": func(h history) replica.Item {
			item := newObjectItem(tileBucket, tileObjects, 100, 0, h.getVersion(h.getLength()))
			item.Body[0]++
			return item
		},
	} {
		require.Contains(t, scanSeededStore(t, false, false, getExtra).Error, expectedError)
	}
	require.Contains(t, scanSeededStore(t, true, false, nil).Error, "the overwrite is missing")
	require.Contains(t, scanSeededStore(t, false, true, nil).Error, "640 objects under expiring/")
}

func TestScanHashDependsOnVersions(t *testing.T) {
	expected := scanSeededStore(t, false, false, nil)
	require.Empty(t, expected.Error)
	require.Equal(t, expected, scanSeededStore(t, false, false, nil))
	require.NotEqual(t, expected, scanSeededStore(t, false, false, func(h history) replica.Item {
		item := h.getItem(50)
		item.Version = item.Version.Next()
		return item
	}))
}
