package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"plenum/internal/bench/report"
)

// downtimeMargin extends a node's downtime at both ends, for the requests in flight, for those that
// waited in a paused node's sockets, and because failures are recorded by the second.
const downtimeMargin = 2 * time.Second

// measurement is what one machine, or after mergeMeasurements all of them, observed under load.
// Its maps have the member index as key.
type measurement struct {
	Window interval
	// GetLatency covers the GETs that were scheduled outside the downtimes of their node.
	GetLatency map[int]*report.Histogram
	// WorstSecondMilliseconds is the highest p99 of those GETs in one second of one generator.
	WorstSecondMilliseconds float64
	RequestCount            int64
	// Failures has the failed requests to nodes that were up, including those of the warm-up before Window.
	Failures     map[string]int64
	WrongAnswers []string
	// PacerMilliseconds is the highest p99 of a generator's own delay, which is part of every latency.
	PacerMilliseconds float64
	Samples           map[int][]sample
	// maxCollectionWait bounds the total time for which a node may report tombstone collection as stalled.
	maxCollectionWait time.Duration
}

func newMeasurement(window interval) *measurement {
	return &measurement{Window: window, GetLatency: map[int]*report.Histogram{}, Failures: map[string]int64{}, Samples: map[int][]sample{}}
}

func (w *measurement) addLatency(member int, latency *report.Histogram) {
	total := w.GetLatency[member]
	if total == nil {
		total = &report.Histogram{Counts: map[int64]int64{}}
		w.GetLatency[member] = total
	}
	for bound, count := range latency.Counts {
		total.Counts[bound] += count
	}
	total.MaxMicroseconds = max(total.MaxMicroseconds, latency.MaxMicroseconds)
}

// addResult adds the seconds of result that overlap the window, and all earlier failures.
// endpoints and downtimes are in member order. Any other endpoint is a gateway.
func (w *measurement) addResult(result *report.Result, endpoints []string, downtimes [][]interval) {
	w.PacerMilliseconds = max(w.PacerMilliseconds, result.PacerDelay.GetQuantile(0.99))
	if result.WrongAnswerCount > 0 {
		examples := slices.DeleteFunc(result.ErrorExamples, func(text string) bool { return !strings.HasPrefix(text, report.KindWrongAnswer) })
		w.WrongAnswers = append(w.WrongAnswers, fmt.Sprintf("%d wrong answers, such as %q", result.WrongAnswerCount, examples[:min(1, len(examples))]))
	}
	seconds := newMeasurement(w.Window) // Its keys are seconds, not members.
	for _, s := range result.Samples {
		member, start := slices.Index(endpoints, s.Endpoint), result.Start.Add(time.Duration(s.Second)*time.Second)
		if member < 0 {
			member = gatewayMember
		}
		isDown := member != gatewayMember && slices.ContainsFunc(downtimes[member], func(down interval) bool {
			return interval{down.Start.Add(-downtimeMargin), down.End.Add(downtimeMargin)}.contains(start)
		})
		if isDown || !(interval{result.Start, w.Window.End}).contains(start) {
			continue
		}
		for kind, count := range s.Errors {
			w.Failures[fmt.Sprintf("%s on %s: %s", s.Operation, describeMember(member), kind)] += count
		}
		if start.Before(w.Window.Start.Add(-time.Second)) {
			continue
		}
		w.RequestCount += s.Count
		if s.Operation == "get" {
			w.addLatency(member, &s.Latency)
			seconds.addLatency(s.Second, &s.Latency)
		}
	}
	for _, latency := range seconds.GetLatency {
		w.WorstSecondMilliseconds = max(w.WorstSecondMilliseconds, latency.GetQuantile(0.99))
	}
}

func describeMember(member int) string {
	if member == gatewayMember {
		return "a gateway"
	}
	return fmt.Sprintf("member %d", member)
}

func mergeMeasurements(parts []*measurement) *measurement {
	total := newMeasurement(parts[0].Window)
	for _, part := range parts {
		for member, latency := range part.GetLatency {
			total.addLatency(member, latency)
		}
		for kind, count := range part.Failures {
			total.Failures[kind] += count
		}
		for member, samples := range part.Samples {
			total.Samples[member] = samples
		}
		total.PacerMilliseconds = max(total.PacerMilliseconds, part.PacerMilliseconds)
		total.WorstSecondMilliseconds = max(total.WorstSecondMilliseconds, part.WorstSecondMilliseconds)
		total.RequestCount += part.RequestCount
		total.WrongAnswers = append(total.WrongAnswers, part.WrongAnswers...)
	}
	return total
}

// getQuantile returns the GET latency in milliseconds through one member, or with -1 through all.
func (w *measurement) getQuantile(selectedMember int, quantile float64) float64 {
	total := newMeasurement(w.Window)
	total.addLatency(0, &report.Histogram{})
	for member, latency := range w.GetLatency {
		if selectedMember < 0 || member == selectedMember {
			total.addLatency(0, latency)
		}
	}
	return total.GetLatency[0].GetQuantile(quantile)
}

// getPeak returns the highest value of field on any node.
func (w *measurement) getPeak(field func(sample) float64) (peak float64) {
	for _, samples := range w.Samples {
		peak = max(peak, getPeak(samples, field))
	}
	return peak
}

// startLoad starts this generator's share of share times the lab load. The returned function waits for the result.
// Unless arguments have a --duration, the load lasts until that function is called with isInterrupted.
func (m *machine) startLoad(share float64, arguments ...string) (finish func(isInterrupted bool) *report.Result) {
	path := filepath.Join(m.outputDirectory, fmt.Sprintf("load-%d", m.barrierCount))
	command := m.newPlenumCommand(append([]string{
		"bench", "--lab", "--skip-prefill", "--scale", fmt.Sprint(share * m.loadScale), "--endpoints", strings.Join(m.getLoadEndpoints(), ","),
		"--bucket", tileBucket, "--prefix", tilePrefix, "--sizes", bodySize, "--keys", fmt.Sprint(m.history.cycleCount * tileCount),
		"--generator-count", strconv.Itoa(m.generatorCount), "--generator-index", strconv.Itoa(m.index - len(m.addresses)),
		"--warmup", "0s", "--duration", "24h", "--output", path + ".json", "--per-endpoint", "--health-path", m.healthPath,
	}, arguments...)...)
	var output bytes.Buffer
	command.Stdout, command.Stderr = &output, &output
	m.exitOnError(command.Start())
	results := make(chan *report.Result, 1)
	go func() {
		_ = command.Wait() // A wrong answer fails the command, and is in the result.
		result, err := report.ReadResults([]string{path + ".json"})
		if err != nil {
			m.exitOnError(fmt.Errorf("plenum bench has no result: %s: %w", &output, err))
		}
		m.exitOnError(os.WriteFile(path+".txt", output.Bytes(), 0o644))
		results <- result
	}()
	return func(isInterrupted bool) *report.Result {
		if isInterrupted {
			m.exitOnError(command.Process.Signal(os.Interrupt))
		}
		return <-results
	}
}

// measureUnderLoad starts the lab load, runs work on all machines after warmUp, and returns what they all observed during work.
// work may return the results of further load. It passes share and arguments to startLoad.
func (m *machine) measureUnderLoad(
	ctx context.Context, warmUp time.Duration, work func() []*report.Result, share float64, arguments ...string,
) *measurement {
	var finishLoad func(bool) *report.Result
	if m.server != nil {
		m.server.downtimes = nil
		m.waitForLoad(ctx)
		time.Sleep(warmUp)
	} else {
		m.waitForMachines(ctx)
		finishLoad = m.startLoad(share, arguments...)
	}
	m.waitForMachines(ctx)
	started := time.Now()
	results := work()
	m.waitForMachines(ctx)

	own := newMeasurement(interval{started, time.Now()})
	var downtimes []interval
	if m.server != nil {
		last := m.waitForSample(ctx, func(sample) bool { return true }) // A short window may have no other.
		m.server.mutex.Lock()
		own.Samples[m.index], downtimes = append(selectSamples(m.server.samples, own.Window), last), m.server.downtimes
		m.server.mutex.Unlock()
	} else {
		results = append(results, finishLoad(true))
	}
	allDowntimes := exchangeValues(ctx, m, downtimes)
	for _, result := range results {
		own.addResult(result, m.getEndpoints(-1), allDowntimes)
	}
	total := mergeMeasurements(exchangeValues(ctx, m, own))
	for _, downtime := range slices.Concat(allDowntimes...) {
		total.maxCollectionWait += downtime.End.Sub(downtime.Start)
	}
	return total
}

// waitForLoad passes the barrier after which the generators start, and waits until their requests arrive.
// The victim gets none while it fails its health check.
func (m *machine) waitForLoad(ctx context.Context) {
	if !m.server.isRunning() {
		m.waitForMachines(ctx)
		return
	}
	initial := m.waitForSample(ctx, func(sample) bool { return true })
	m.waitForMachines(ctx)
	m.waitForSample(ctx, func(current sample) bool { return current.HeadCount > initial.HeadCount || m.isVictim() })
}

// measureLabLoad is measureUnderLoad with the whole lab load.
func (m *machine) measureLabLoad(ctx context.Context, warmUp time.Duration, work func()) *measurement {
	return m.measureUnderLoad(ctx, warmUp, func() []*report.Result { work(); return nil }, 1)
}

// getWarmUp returns the time that caches get to fill before a measurement.
func (m *machine) getWarmUp() time.Duration { return m.phaseDuration / 2 }

func (m *machine) measureHealthyLoad(ctx context.Context) *measurement {
	m.waitUntilSettled(ctx)
	return m.measureLabLoad(ctx, m.getWarmUp(), func() { time.Sleep(m.phaseDuration) })
}
