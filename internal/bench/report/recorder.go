package report

import (
	"fmt"
	"sync"
	"time"
)

// The error kinds that the recorder treats specially. Other kinds are only counted.
const (
	KindTimeout     = "timeout"
	KindWrongAnswer = "wrong answer"
	kindSlowDown    = "503 SlowDown"
)

// maxWrongAnswerExamples is the number of wrong answers per endpoint whose text is kept. Other kinds keep one.
const maxWrongAnswerExamples = 5

// Outcome describes one finished operation. Times are relative to the start of the measurement, so they are
// negative during the warm-up.
type Outcome struct {
	Operation           string
	Scheduled, Finished time.Duration
	ByteCount           int64
	// HeaderDelay runs from the actual start of the operation's last request until the response header.
	HeaderDelay time.Duration
	// ErrorKind and Err are empty for a success.
	ErrorKind string
	Err       error
}

type sampleKey struct {
	second    int
	operation string
}

// Recorder collects the outcomes of one endpoint. It is safe for concurrent use.
type Recorder struct {
	endpoint string
	duration time.Duration

	mutex                        sync.Mutex
	samples                      map[sampleKey]*Sample
	errorCounts                  map[string]int64
	examples                     []string
	firstByteDelay, refusalDelay Histogram
}

// NewRecorder returns a recorder for a measurement of the given duration.
func NewRecorder(endpoint string, duration time.Duration) *Recorder {
	return &Recorder{endpoint: endpoint, duration: duration, samples: map[sampleKey]*Sample{}}
}

// RecordOutcome counts one operation.
func (recorder *Recorder) RecordOutcome(outcome Outcome) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	kind := outcome.ErrorKind
	if kind != "" && outcome.Operation != BurstOperation {
		addCount(&recorder.errorCounts, kind, 1)
		if count := recorder.errorCounts[kind]; count == 1 || (kind == KindWrongAnswer && count <= maxWrongAnswerExamples) {
			recorder.examples = append(recorder.examples, fmt.Sprintf("%s: %s on %s at %.3f s: %.400q",
				kind, outcome.Operation, recorder.endpoint, outcome.Scheduled.Seconds(), outcome.Err))
		}
	}
	if outcome.Scheduled >= 0 {
		sample := recorder.getSample(outcome.Scheduled, outcome.Operation)
		sample.Count++
		if kind != "" {
			addCount(&sample.Errors, kind, 1)
		}
		if kind == "" || kind == KindTimeout {
			sample.Latency.RecordDuration(outcome.Finished - outcome.Scheduled)
		}
		switch {
		case outcome.Operation == BurstOperation:
		case kind == "":
			recorder.firstByteDelay.RecordDuration(outcome.HeaderDelay)
		case kind == kindSlowDown:
			recorder.refusalDelay.RecordDuration(outcome.HeaderDelay)
		}
	}
	if kind == "" && 0 <= outcome.Finished && outcome.Finished < recorder.duration {
		sample := recorder.getSample(outcome.Finished, outcome.Operation)
		sample.CompletedCount++
		sample.CompletedBytes += outcome.ByteCount
	}
}

func (recorder *Recorder) getSample(elapsed time.Duration, operation string) *Sample {
	key := sampleKey{int(elapsed / time.Second), operation}
	sample := recorder.samples[key]
	if sample == nil {
		sample = &Sample{Second: key.second, Endpoint: recorder.endpoint, Operation: operation}
		recorder.samples[key] = sample
	}
	return sample
}

// AddToResult adds the endpoint and everything recorded so far to result.
func (recorder *Recorder) AddToResult(result *Result) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	result.Endpoints = append(result.Endpoints, recorder.endpoint)
	result.WrongAnswerCount += recorder.errorCounts[KindWrongAnswer]
	result.ErrorExamples = append(result.ErrorExamples, recorder.examples...)
	result.FirstByteDelay.merge(recorder.firstByteDelay)
	result.RefusalDelay.merge(recorder.refusalDelay)
	for _, sample := range recorder.samples {
		result.Samples = append(result.Samples, *sample)
	}
}
