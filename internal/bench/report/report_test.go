package report

import (
	"encoding/xml"
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestMergedQuantileIsAtMostOneBucketAboveTheExactOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		values := rapid.SliceOfN(rapid.Int64Range(0, 1e9), 1, 500).Draw(t, "microseconds")
		var halves [2]Histogram
		for index, value := range values {
			halves[index%2].RecordDuration(time.Duration(value) * time.Microsecond)
		}
		halves[0].merge(halves[1])
		slices.Sort(values)
		for _, quantile := range []float64{0.5, 0.99, 1} {
			exact := float64(values[int(math.Ceil(quantile*float64(len(values))))-1]) / 1000
			require.GreaterOrEqual(t, halves[0].GetQuantile(quantile), exact)
			require.LessOrEqual(t, halves[0].GetQuantile(quantile), exact*1.032)
		}
	})
}

// recordResult returns 10 s of 100 GETs per second that take 1 ms, except during second 3.
func recordResult(endpoint string, start time.Time, slowLatency time.Duration) *Result {
	recorder := NewRecorder(endpoint, 10*time.Second)
	for scheduled := -time.Second; scheduled < 10*time.Second; scheduled += 10 * time.Millisecond {
		latency := time.Millisecond
		if scheduled/time.Second == 3 {
			latency = slowLatency
		}
		recorder.RecordOutcome(Outcome{Operation: "get", Scheduled: scheduled, Finished: scheduled + latency})
	}
	result := &Result{Version: FormatVersion, Start: start, Seconds: 10}
	recorder.AddToResult(result)
	return result
}

func getTotal(t *testing.T, result *Result, selection Selection) Row {
	report, err := NewReport(result, selection)
	require.NoError(t, err)
	return report.GetTotal()
}

func TestSelectionByEndpointAndSecondAfterAMerge(t *testing.T) {
	start := time.Unix(1000, 0)
	merged := MergeResults([]*Result{recordResult("a", start.Add(2*time.Second), time.Minute), recordResult("b", start, 5*time.Millisecond)})
	total := getTotal(t, merged, Selection{})
	require.EqualValues(t, 2000, total.Count, "the warm-up is not counted")
	require.InDelta(t, 1900.0/12, total.Rate, 1e-9, "requests that end after the measurement are not throughput")
	require.InDelta(t, 60_000, total.WorstSecondP99, 0)
	require.InDelta(t, 5, getTotal(t, merged, Selection{ExcludedEndpoints: []string{"0"}}).Max, 0)
	require.InDelta(t, 5, getTotal(t, merged, Selection{ToSecond: 5}).Max, 0)
	require.InDelta(t, 1, getTotal(t, merged, Selection{FromSecond: 6}).Max, 0)
}

func TestLatencyIncludesTimeoutsButNotRefusals(t *testing.T) {
	recorder := NewRecorder("a", time.Second)
	failure := errors.New("failure")
	recorder.RecordOutcome(Outcome{Operation: "get", Finished: time.Second, ErrorKind: KindTimeout, Err: failure})
	for range 9 {
		recorder.RecordOutcome(Outcome{Operation: "get", Finished: time.Millisecond, ErrorKind: "503 SlowDown", Err: failure})
	}
	recorder.RecordOutcome(Outcome{Operation: "get", Scheduled: -time.Second, ErrorKind: KindWrongAnswer, Err: failure})
	result := &Result{Seconds: 1}
	recorder.AddToResult(result)
	total := getTotal(t, result, Selection{})
	require.Equal(t, map[string]int64{KindTimeout: 1, "503 SlowDown": 9}, total.Errors)
	require.InDelta(t, 1000, total.P50, 0)
	require.EqualValues(t, 1, result.WrongAnswerCount, "a wrong answer during the warm-up counts")
}

func TestPlotKeepsLabelsAsText(t *testing.T) {
	report, err := NewReport(recordResult("a", time.Unix(1000, 0), time.Second), Selection{})
	require.NoError(t, err)
	events, err := ParseEvents("1003.5 kill <node> & wait\n\n2000 after the end\n")
	require.NoError(t, err)
	image, err := report.FormatSVG("</svg>", []string{"get"}, events)
	require.NoError(t, err)
	var parsed struct {
		Texts []string `xml:"text"`
	}
	require.NoError(t, xml.Unmarshal([]byte(image), &parsed))
	require.Subset(t, parsed.Texts, []string{"</svg>", "kill <node> & wait", "get p99", "1000 ms"})
	require.NotContains(t, parsed.Texts, "after the end")
	_, err = report.FormatSVG("", []string{"put"}, nil)
	require.ErrorContains(t, err, `"put"`)
	_, err = ParseEvents("noon kill")
	require.ErrorContains(t, err, "UNIX_SECONDS")
}

func TestHeaderDelaysOfSuccessesAndRefusalsAreSeparate(t *testing.T) {
	recorder, result := NewRecorder("a", time.Second), &Result{}
	recorder.RecordOutcome(Outcome{Scheduled: -1, HeaderDelay: time.Minute})
	for kind, delay := range map[string]time.Duration{
		"": time.Millisecond, "503 SlowDown": time.Second, KindTimeout: time.Hour,
	} {
		recorder.RecordOutcome(Outcome{ErrorKind: kind, HeaderDelay: delay})
	}
	recorder.AddToResult(result)
	merged := MergeResults([]*Result{result})
	require.EqualValues(t, 1_000, merged.FirstByteDelay.MaxMicroseconds)
	require.EqualValues(t, 1_000_000, merged.RefusalDelay.MaxMicroseconds)
}
