package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"plenum/internal/bench/report"
	recording "plenum/test/history"
)

const (
	// The viewers and the rigs share the lab load. The viewers add 50 listings a second.
	viewerMix = "get=33,range=2,head=2,not-found=2,overwrite=1,list=0.01,list-one=0.02,list-delimiter=0.02"
	rigMix    = "put=3,get-new=1"
	rigShare  = 4.0 / 44

	scansPerPeriod = 10
	// maxGetMilliseconds is the latency at which a GET through a live node counts as stalled.
	maxGetMilliseconds = 1000
	// A quantity has leveled off if its peak in the last third of the day is at most that much above the one in the middle third.
	maxGrowthRatio, maxDepthGrowth = 1.05, 1
)

// dayFaults has an element for each period. Member i fails after a tenth of period i, for tenths more.
var dayFaults = []struct {
	kind   fault
	tenths time.Duration
}{{faultReboot, 1}, {faultKill, 3}, {faultPause, 1}, {faultReboot, 3}, {faultKill, 1}, {faultPause, 3}}

// dayResult is what the coordinator observed apart from the load.
type dayResult struct {
	ScanCount, OperationCount int
	Misses, WrongAnswers      []string
}

// runDay runs viewers, rigs, listings, scan transfers and recorded clients through one fault in each period.
// The objects that the rigs write in one period expire in the next.
func (m *machine) runDay(ctx context.Context) {
	m.waitUntilSettled(ctx)
	var own dayResult
	var finishRecording func()
	var recorder *recording.Recorder
	if m.isCoordinator() {
		recorder, finishRecording = m.startRecording(ctx)
	}
	load := m.measureUnderLoad(ctx, m.getWarmUp(), func() (results []*report.Result) {
		var prefixes []string
		for period := range dayFaults {
			prefix := exchangeValues(ctx, m, fmt.Sprintf("%x/", rand.Uint64()))[0]
			if m.server == nil {
				finishRigs := m.startLoad(rigShare, "--mix", rigMix, "--bucket", rigBucket, "--prefix", prefix, "--duration", m.periodDuration.String())
				if m.isCoordinator() {
					m.coordinatePeriod(ctx, period, prefixes, &own)
				}
				results = append(results, finishRigs(false))
			} else if m.index == period%len(m.addresses) {
				m.waitForRigs(ctx, prefix)
				time.Sleep(m.periodDuration / 10)
				m.injectFault(ctx, dayFaults[period].kind, dayFaults[period].tenths*m.periodDuration/10)
			}
			prefixes = append(prefixes, prefix)
		}
		if m.isCoordinator() {
			m.exitOnError(pollUntil(ctx, waitTimeout, func() error { return m.checkPrefixesEmpty(ctx, prefixes[:len(prefixes)-1]) }))
			finishRecording()
		}
		return results
	}, 1-rigShare, "--mix", viewerMix)

	if m.waitUntilSettled(ctx); m.isCoordinator() {
		m.exitOnError(recorder.ReadAll(ctx, false))
		recorded := recorder.GetHistory()
		m.exitOnError(recorded.Save(filepath.Join(m.outputDirectory, "history.jsonl")))
		own.addHistory(recorded)
	}
	m.printVerdict(judgeDay(exchangeValues(ctx, m, own)[len(m.addresses)], load))
}

// startRecording starts the clients whose history is checked.
func (m *machine) startRecording(ctx context.Context) (recorder *recording.Recorder, finish func()) {
	recorder = recording.NewRecorder(recording.Options{
		Endpoints: m.getEndpoints(-1), Region: m.settings.S3.Region,
		AccessKeyID: m.settings.Cluster.RootAccessKeyID, SecretAccessKey: m.settings.Cluster.RootSecretAccessKey,
	})
	m.exitOnError(pollUntil(ctx, waitTimeout, func() error {
		if operation := recorder.CreateBucket(ctx, recording.Target{}); !operation.IsSuccess() {
			return fmt.Errorf("create the bucket of the history: %s", operation)
		}
		return nil
	}))
	ctx, cancel := context.WithCancel(ctx)
	var clients sync.WaitGroup
	clients.Go(func() {
		// Most bodies are small, since write-once keys accumulate. Some are stored in body files.
		drawSize := func(random *rand.Rand) int64 { return 1 + random.Int64N(32<<random.IntN(12)) }
		recorder.Run(ctx, recording.Workload{Seed: 1, Interval: 400 * time.Millisecond, Contention: 0.1, DrawSize: drawSize})
	})
	return recorder, func() { cancel(); clients.Wait() }
}

func (r *dayResult) addHistory(recorded *recording.History) {
	r.OperationCount = len(recorded.Operations)
	if violations := recording.Check(recorded).Violations; len(violations) > 0 {
		r.WrongAnswers = append(r.WrongAnswers, fmt.Sprintf("%d violations, such as %s: %q", len(violations), violations[0].Rule, violations[0].Message))
	}
}

// waitForRigs waits until there are objects under prefix. A generator connects to all nodes before it writes any.
func (m *machine) waitForRigs(ctx context.Context, prefix string) {
	m.exitOnError(pollUntil(ctx, 5*time.Minute, func() error {
		if m.checkPrefixesEmpty(ctx, []string{prefix}) == nil {
			return fmt.Errorf("no rig has written under %s", prefix)
		}
		return nil
	}))
}

func (m *machine) checkPrefixesEmpty(ctx context.Context, prefixes []string) error {
	for _, prefix := range prefixes {
		objects, err := m.listObjects(ctx, s3.ListObjectsV2Input{Bucket: aws.String(rigBucket), Prefix: &prefix, MaxKeys: aws.Int32(1)})
		if m.exitOnError(err); len(objects) > 0 {
			return fmt.Errorf("%s has not expired", *objects[0].Key)
		}
	}
	return nil
}

// coordinatePeriod expires the earlier periods' prefixes, and transfers scans through the nodes that stay up.
func (m *machine) coordinatePeriod(ctx context.Context, period int, earlierPrefixes []string, result *dayResult) {
	if period > 0 {
		m.expirePrefixes(ctx, rigBucket, earlierPrefixes...)
	}
	endpoints := strings.Join(m.getEndpoints(period%len(m.addresses)), ",")
	ticker := time.NewTicker(m.periodDuration / scansPerPeriod)
	defer ticker.Stop()
	for started := time.Now(); time.Since(started) < m.periodDuration-m.periodDuration/scansPerPeriod/2; <-ticker.C {
		for _, direction := range []string{"upload", "download"} {
			command := m.newPlenumCommand("bench", "scan", direction, "--endpoints", endpoints, "--bucket", rigBucket, "--multipart-size", m.scanSize)
			if output, err := command.CombinedOutput(); err != nil {
				result.Misses = append(result.Misses, fmt.Sprintf("scan %s in period %d: %q", direction, period, output))
				break
			}
			result.ScanCount++
		}
	}
	if err := m.checkPrefixesEmpty(ctx, earlierPrefixes); err != nil {
		result.Misses = append(result.Misses, fmt.Sprintf("after period %d, %v", period, err))
	}
}

func judgeDay(result dayResult, load *measurement) *verdict {
	v := &verdict{name: "day"}
	duration := load.Window.End.Sub(load.Window.Start)
	v.addFigure("%.0f s, %d faults, %d scan transfers, %d recorded operations", duration.Seconds(), len(dayFaults), result.ScanCount, result.OperationCount)
	v.addLoad(load)
	v.addWrongAnswers(result.WrongAnswers...)
	for _, reason := range result.Misses {
		v.addMiss(reason)
	}
	v.addLimit(fmt.Sprintf("GET p99 %.1f ms, slowest", load.getQuantile(-1, 0.99)), load.getQuantile(-1, 1), maxGetMilliseconds)

	var thirds [3]*measurement
	for index := range thirds {
		start := load.Window.Start.Add(duration / 3 * time.Duration(index))
		thirds[index] = newMeasurement(interval{start, start.Add(duration / 3)})
		for member, samples := range load.Samples {
			thirds[index].Samples[member] = selectSamples(samples, thirds[index].Window)
		}
	}
	addLevel := func(name string, field func(sample) float64, ratio, increment float64) {
		middle := thirds[1].getPeak(field)
		v.addLimit(fmt.Sprintf("peak %s by thirds %.2f, %.2f,", name, thirds[0].getPeak(field), middle), thirds[2].getPeak(field), middle*ratio+increment)
	}
	addLevel("memory in GiB", getMemoryGiB, maxGrowthRatio, 0)
	addLevel("index depth", getIndexDepth, 1, maxDepthGrowth)
	addLevel("disk use in GB", getDiskGB, maxGrowthRatio, 0)
	// The log grows until half of its changes are dead, which can take longer than the run.
	getLogGB := func(s sample) float64 { return s.LogBytes / 1e9 }
	v.addFigure("the log alone %.2f, %.2f, %.2f", thirds[0].getPeak(getLogGB), thirds[1].getPeak(getLogGB), thirds[2].getPeak(getLogGB))
	return v
}
