package report

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

const (
	// TotalOperation names the row that covers every operation but BurstOperation.
	TotalOperation = "total"
	// BurstOperation names the row of whole bursts, whose requests have their own rows too.
	BurstOperation = "burst"
)

// Selection chooses the samples that a report covers. The zero value chooses all.
type Selection struct {
	// ExcludedEndpoints holds URLs, or indexes into Result.Endpoints.
	ExcludedEndpoints []string
	// FromSecond is inclusive. ToSecond is exclusive, and 0 means the end.
	FromSecond, ToSecond int
}

// Row summarizes one operation. Latencies are in milliseconds.
type Row struct {
	Operation string           `json:"operation"`
	Count     int64            `json:"count"`
	Errors    map[string]int64 `json:"errors,omitempty"`
	// Rate and MegabytesPerSecond count successes only.
	Rate               float64 `json:"rate"`
	MegabytesPerSecond float64 `json:"megabytes_per_second"`
	P50                float64 `json:"p50_ms"`
	P99                float64 `json:"p99_ms"`
	P999               float64 `json:"p999_ms"`
	Max                float64 `json:"max_ms"`
	WorstSecondP99     float64 `json:"worst_second_p99_ms"`
}

// Point holds the rows of one second.
type Point struct {
	Second int   `json:"second"`
	Rows   []Row `json:"rows"`
}

// Report is a Result with figures derived from the selected samples. Its JSON form can be read back as a Result.
type Report struct {
	ExcludedEndpoints []string `json:"excluded_endpoints,omitempty"`
	FromSecond        float64  `json:"from_second"`
	ToSecond          float64  `json:"to_second"`
	// Summary has one row per operation, then the total.
	Summary []Row `json:"summary"`
	// The CPU figures are microseconds per successful request, over the whole run regardless of the selection.
	GeneratorUserMicroseconds   float64          `json:"generator_user_us_per_request"`
	GeneratorSystemMicroseconds float64          `json:"generator_system_us_per_request"`
	ServerMicroseconds          float64          `json:"server_us_per_request"`
	PerEndpoint                 map[string][]Row `json:"per_endpoint"`
	Series                      []Point          `json:"series"`
	*Result
}

// ResolveEndpoints returns the URL of each reference, which is a URL in endpoints or an index into it.
func ResolveEndpoints(references, endpoints []string) ([]string, error) {
	var urls []string
	for _, reference := range references {
		if index, err := strconv.Atoi(reference); err == nil && 0 <= index && index < len(endpoints) {
			reference = endpoints[index]
		}
		if reference = strings.TrimSuffix(reference, "/"); !slices.Contains(endpoints, reference) {
			return nil, fmt.Errorf("endpoint %q: expected one of %q or its index", reference, endpoints)
		}
		urls = append(urls, reference)
	}
	return urls, nil
}

// NewReport derives the figures of the selected samples.
func NewReport(result *Result, selection Selection) (*Report, error) {
	excluded, err := ResolveEndpoints(selection.ExcludedEndpoints, result.Endpoints)
	if err != nil {
		return nil, err
	}
	report := &Report{
		Result: result, ExcludedEndpoints: excluded, PerEndpoint: map[string][]Row{},
		FromSecond: float64(selection.FromSecond), ToSecond: min(result.Seconds, cmp.Or(float64(selection.ToSecond), result.Seconds)),
	}
	if report.FromSecond < 0 || report.FromSecond >= report.ToSecond {
		return nil, fmt.Errorf("seconds %d to %d: expected a non-empty interval within 0 to %g", selection.FromSecond, selection.ToSecond, result.Seconds)
	}
	var selected []*Sample
	var completedCount int64
	byEndpoint, bySecond := map[string][]*Sample{}, map[int][]*Sample{}
	for index := range result.Samples {
		sample := &result.Samples[index]
		if !isBurst(sample) {
			completedCount += sample.CompletedCount
		}
		if sample.Second >= selection.FromSecond && float64(sample.Second) < report.ToSecond && !slices.Contains(excluded, sample.Endpoint) {
			selected = append(selected, sample)
			byEndpoint[sample.Endpoint] = append(byEndpoint[sample.Endpoint], sample)
			bySecond[sample.Second] = append(bySecond[sample.Second], sample)
		}
	}
	report.Summary = summarizeOperations(selected, report.ToSecond-report.FromSecond)
	for endpoint, samples := range byEndpoint {
		report.PerEndpoint[endpoint] = summarizeOperations(samples, report.ToSecond-report.FromSecond)
	}
	for _, second := range slices.Sorted(maps.Keys(bySecond)) {
		report.Series = append(report.Series, Point{second, summarizeOperations(bySecond[second], min(1, report.ToSecond-float64(second)))})
	}
	if completedCount > 0 {
		report.GeneratorUserMicroseconds = 1e6 * result.GeneratorUserSeconds / float64(completedCount)
		report.GeneratorSystemMicroseconds = 1e6 * result.GeneratorSystemSeconds / float64(completedCount)
		report.ServerMicroseconds = 1e6 * result.ServerCPUSeconds / float64(completedCount)
	}
	return report, nil
}

// GetTotal returns the summary row that covers every operation.
func (report *Report) GetTotal() Row { return report.Summary[len(report.Summary)-1] }

// CheckAnswers returns an error if an answer was wrong, or if nothing was verified because every request failed.
func (report *Report) CheckAnswers() error {
	if report.WrongAnswerCount > 0 {
		return fmt.Errorf("%d wrong answers", report.WrongAnswerCount)
	}
	if total := report.GetTotal(); total.Count == sumCounts(total.Errors) && total.Rate == 0 {
		return errors.New("no request succeeded")
	}
	return nil
}

func summarizeOperations(samples []*Sample, seconds float64) []Row {
	byOperation := map[string][]*Sample{}
	for _, sample := range samples {
		byOperation[sample.Operation] = append(byOperation[sample.Operation], sample)
	}
	var rows []Row
	for _, operation := range slices.Sorted(maps.Keys(byOperation)) {
		rows = append(rows, SummarizeSamples(operation, byOperation[operation], seconds))
	}
	return append(rows, SummarizeSamples(TotalOperation, slices.DeleteFunc(slices.Clone(samples), isBurst), seconds))
}

func isBurst(sample *Sample) bool { return sample.Operation == BurstOperation }

// SummarizeSamples returns the row of samples that together cover the given number of seconds.
func SummarizeSamples(operation string, samples []*Sample, seconds float64) Row {
	var total Sample
	bySecond := map[int]*Histogram{}
	for _, sample := range samples {
		total.merge(sample)
		if bySecond[sample.Second] == nil {
			bySecond[sample.Second] = &Histogram{}
		}
		bySecond[sample.Second].merge(sample.Latency)
	}
	row := Row{
		Operation: operation, Count: total.Count, Errors: total.Errors,
		Rate: float64(total.CompletedCount) / seconds, MegabytesPerSecond: float64(total.CompletedBytes) / 1e6 / seconds,
		P50: total.Latency.GetQuantile(0.5), P99: total.Latency.GetQuantile(0.99), P999: total.Latency.GetQuantile(0.999),
		Max: total.Latency.GetQuantile(1),
	}
	for _, histogram := range bySecond {
		row.WorstSecondP99 = max(row.WorstSecondP99, histogram.GetQuantile(0.99))
	}
	return row
}
