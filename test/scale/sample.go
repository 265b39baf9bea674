package main

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

const (
	sampleInterval = time.Second
	// collectionJob needs all members, so it counts as stalled only collectionResumeTime after the last one has caught up.
	collectionJob, collectionResumeTime = "tombstone collection", time.Minute
)

// sample has one node's metrics at one time.
type sample struct {
	Time                             time.Time
	MemoryBytes, DiskBytes           float64
	IndexDepth                       float64
	ObjectCount, TombstoneCount      float64
	CPUSeconds, IndexBytes, LogBytes float64
	// HeadCount counts the HeadObject requests, which only the load sends.
	HeadCount    float64
	IsPeerBehind bool
	StalledJobs  []string
}

func (m *machine) readSample() (result sample, err error) {
	response, err := localClient.Get("http://" + m.settings.Admin.Listen + "/metrics")
	if err != nil {
		return result, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return result, err
	}
	result.Time = time.Now()
	for name, field := range map[string]*float64{
		"process_resident_memory_bytes": &result.MemoryBytes, "process_cpu_seconds_total": &result.CPUSeconds,
		"disk_used_bytes": &result.DiskBytes, "store_index_bytes": &result.IndexBytes, "store_segment_bytes": &result.LogBytes,
		"store_index_read_amplification": &result.IndexDepth, "objects": &result.ObjectCount, "tombstones": &result.TombstoneCount,
	} {
		metrics := families["plenum_"+name].GetMetric()
		if len(metrics) != 1 {
			return result, fmt.Errorf("expected one series of plenum_%s, found %d", name, len(metrics))
		}
		*field = metrics[0].GetGauge().GetValue() + metrics[0].GetCounter().GetValue()
	}
	for _, metric := range families["plenum_stalled_seconds"].GetMetric() {
		result.StalledJobs = append(result.StalledJobs, metric.GetLabel()[0].GetValue())
	}
	for _, metric := range families["plenum_peer_behind_seconds"].GetMetric() {
		result.IsPeerBehind = result.IsPeerBehind || metric.GetGauge().GetValue() > 0
	}
	for _, metric := range families["plenum_s3_requests_total"].GetMetric() {
		for _, label := range metric.GetLabel() {
			if label.GetValue() == "HeadObject" {
				result.HeadCount += metric.GetCounter().GetValue()
			}
		}
	}
	return result, nil
}

// waitForSample returns the first new sample that isAccepted.
func (m *machine) waitForSample(ctx context.Context, isAccepted func(sample) bool) (result sample) {
	m.exitOnError(pollUntil(ctx, 5*time.Minute, func() (err error) {
		if result, err = m.readSample(); err == nil && !isAccepted(result) {
			return fmt.Errorf("unexpected metrics %+v", result)
		}
		return err
	}))
	return result
}

// collectSamples keeps and logs a sample for each interval in which the node answers.
func (m *machine) collectSamples(ctx context.Context) {
	log := m.openLog("samples.jsonl")
	defer log.Close()
	for ; ctx.Err() == nil; time.Sleep(sampleInterval) {
		if next, err := m.readSample(); err == nil {
			m.exitOnError(json.NewEncoder(log).Encode(next))
			m.server.mutex.Lock()
			m.server.samples = append(m.server.samples, next)
			m.server.mutex.Unlock()
		}
	}
}

// selectSamples returns the samples within window.
func selectSamples(samples []sample, window interval) []sample {
	return slices.DeleteFunc(slices.Clone(samples), func(s sample) bool { return !window.contains(s.Time) })
}

// findStalledJob returns the first job that one node's samples report as stalled, or "". Collection may wait for
// peers that are behind, for at most maxWait in total.
func findStalledJob(samples []sample, maxWait time.Duration) string {
	var lastBehind time.Time
	var totalWait time.Duration
	for _, s := range samples {
		if s.IsPeerBehind {
			lastBehind = s.Time
		}
		for _, job := range s.StalledJobs {
			totalWait += sampleInterval
			if job != collectionJob || s.Time.Sub(lastBehind) > collectionResumeTime || totalWait > maxWait {
				return job
			}
		}
	}
	return ""
}

// getPeak returns the highest value of field, or 0 without samples.
func getPeak(samples []sample, field func(sample) float64) (peak float64) {
	for _, s := range samples {
		peak = max(peak, field(s))
	}
	return peak
}

func getMemoryGiB(s sample) float64  { return s.MemoryBytes / (1 << 30) }
func getDiskGB(s sample) float64     { return s.DiskBytes / 1e9 }
func getIndexDepth(s sample) float64 { return s.IndexDepth }
