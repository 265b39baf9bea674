// Package report records the outcomes of a benchmark run, merges runs, and formats them as text, JSON and SVG.
package report

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"time"
)

// FormatVersion is the version of Result's JSON form.
const FormatVersion = 1

// Sample covers one operation on one endpoint during one second of the measurement. Every figure in a report
// derives from samples, so any selection of endpoints and seconds can be reported later.
type Sample struct {
	Second    int    `json:"second"`
	Endpoint  string `json:"endpoint"`
	Operation string `json:"operation"`
	// Count, Errors and Latency cover the requests scheduled in this second. Latency holds successes and timeouts:
	// a prompt refusal must not improve a quantile, and a timeout must not escape it.
	Count   int64            `json:"count"`
	Errors  map[string]int64 `json:"errors,omitempty"`
	Latency Histogram        `json:"latency"`
	// CompletedCount and CompletedBytes cover the successes that ended in this second, so a backlog that drains
	// after the measurement does not count as throughput.
	CompletedCount int64 `json:"completed_count"`
	CompletedBytes int64 `json:"completed_bytes"`
}

func (sample *Sample) merge(other *Sample) {
	sample.Count += other.Count
	mergeCounts(&sample.Errors, other.Errors)
	sample.Latency.merge(other.Latency)
	sample.CompletedCount += other.CompletedCount
	sample.CompletedBytes += other.CompletedBytes
}

// Result is the raw outcome of one run or of several merged runs.
type Result struct {
	Version         int       `json:"version"`
	Workload        string    `json:"workload"`
	Start           time.Time `json:"start"`
	Seconds         float64   `json:"seconds"`
	Endpoints       []string  `json:"endpoints"`
	ConnectionCount int       `json:"connection_count"`
	// OfferedRate is in requests per second, and 0 for a closed loop.
	OfferedRate            float64 `json:"offered_rate"`
	GeneratorUserSeconds   float64 `json:"generator_user_seconds"`
	GeneratorSystemSeconds float64 `json:"generator_system_seconds"`
	// ServerCPUSeconds is 0 if no process was named or one of them ended.
	ServerCPUSeconds float64 `json:"server_cpu_seconds"`
	// PacerDelay is the time from a request's scheduled send time until it was queued for a connection.
	PacerDelay Histogram `json:"pacer_delay"`
	// FirstByteDelay and RefusalDelay hold Outcome.HeaderDelay of the successes and of the SlowDown responses.
	FirstByteDelay Histogram `json:"first_byte_delay"`
	RefusalDelay   Histogram `json:"refusal_delay"`
	// WrongAnswerCount includes the warm-up and every endpoint.
	WrongAnswerCount int64    `json:"wrong_answer_count"`
	ErrorExamples    []string `json:"error_examples,omitempty"`
	Samples          []Sample `json:"samples"`
}

// ReadResults reads JSON reports and merges them.
func ReadResults(paths []string) (*Result, error) {
	results := make([]*Result, len(paths))
	for index, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		result := &Result{}
		if err := json.Unmarshal(data, result); err != nil {
			return nil, fmt.Errorf("parse %s: %w", path, err)
		}
		if result.Version != FormatVersion || result.Seconds <= 0 {
			return nil, fmt.Errorf("%s has version %d and lasts %g s; expected one run's report of version %d",
				path, result.Version, result.Seconds, FormatVersion)
		}
		results[index] = result
	}
	return MergeResults(results), nil
}

// MergeResults combines one or more concurrent runs, aligned by start time to the nearest second.
func MergeResults(results []*Result) *Result {
	first := slices.MinFunc(results, func(first, second *Result) int { return first.Start.Compare(second.Start) })
	merged := &Result{Version: FormatVersion, Workload: first.Workload, Start: first.Start}
	for _, result := range results {
		offset := result.Start.Sub(first.Start).Round(time.Second).Seconds()
		merged.Seconds = max(merged.Seconds, offset+result.Seconds)
		for _, endpoint := range result.Endpoints {
			if !slices.Contains(merged.Endpoints, endpoint) {
				merged.Endpoints = append(merged.Endpoints, endpoint)
			}
		}
		merged.ConnectionCount += result.ConnectionCount
		merged.OfferedRate += result.OfferedRate
		merged.GeneratorUserSeconds += result.GeneratorUserSeconds
		merged.GeneratorSystemSeconds += result.GeneratorSystemSeconds
		merged.ServerCPUSeconds += result.ServerCPUSeconds
		merged.PacerDelay.merge(result.PacerDelay)
		merged.FirstByteDelay.merge(result.FirstByteDelay)
		merged.RefusalDelay.merge(result.RefusalDelay)
		merged.WrongAnswerCount += result.WrongAnswerCount
		merged.ErrorExamples = append(merged.ErrorExamples, result.ErrorExamples...)
		for _, sample := range result.Samples {
			sample.Second += int(offset)
			merged.Samples = append(merged.Samples, sample)
		}
	}
	return merged
}
