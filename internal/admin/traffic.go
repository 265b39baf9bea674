package admin

import (
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	model "github.com/prometheus/client_model/go"

	"plenum/internal/s3"
)

// plotWindow is the time span of the status page's plots.
const plotWindow = 10 * time.Minute

// latencyBounds are the upper bounds of the latency buckets in seconds.
var latencyBounds = [...]float64{.0001, .00025, .0005, .001, .0025, .005, .01, .02, .05, .1, .25, .5, 1, 2.5, 10}

// codeClasses are the values of the code label. Server errors are told apart
// because each calls for another action.
var codeClasses = [...]string{"2xx", "3xx", "4xx", "500", "501", "503"}

// The indexes in codeClasses of the server errors.
const (
	classInternalError = iota + 3
	classNotImplemented
	classUnavailable
)

func getCodeClass(status int) int {
	switch {
	case status < http.StatusInternalServerError:
		return max(status/100-2, 0)
	case status == http.StatusNotImplemented:
		return classNotImplemented
	case status == http.StatusServiceUnavailable:
		return classUnavailable
	default:
		return classInternalError
	}
}

// Traffic counts a node's S3 requests, for the metrics and for the plots.
type Traffic struct {
	requests  *prometheus.CounterVec
	durations *prometheus.HistogramVec
	// operations has the children of both vectors, so that Observe looks up no labels.
	operations [s3.OperationCount]struct {
		requests [len(codeClasses)]prometheus.Counter
		duration prometheus.Histogram
	}

	mutex   sync.Mutex
	samples []trafficSample
}

// NewTraffic returns counters at zero.
func NewTraffic() *Traffic {
	t := &Traffic{
		requests: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "plenum_s3_requests_total", Help: "S3 requests answered by this node.",
		}, []string{"operation", "code"}),
		durations: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "plenum_s3_request_duration_seconds", Help: "Time to answer an S3 request.", Buckets: latencyBounds[:],
		}, []string{"operation"}),
	}
	for index := range t.operations {
		name := s3.Operation(index).String()
		t.operations[index].duration = t.durations.WithLabelValues(name).(prometheus.Histogram)
		for class, code := range codeClasses {
			t.operations[index].requests[class] = t.requests.WithLabelValues(name, code)
		}
	}
	return t
}

// Observe counts one request. It takes no lock and does not allocate.
func (t *Traffic) Observe(operation s3.Operation, status int, duration time.Duration) {
	counters := &t.operations[operation]
	counters.requests[getCodeClass(status)].Inc()
	counters.duration.Observe(duration.Seconds())
}

// latencyCounts has the number of requests up to each of latencyBounds, and then the total.
type latencyCounts [len(latencyBounds) + 1]float64

func (c *latencyCounts) getTotal() float64 { return c[len(latencyBounds)] }

// getQuantile interpolates a latency quantile, in seconds, of the requests since
// earlier. It returns NaN if there were none.
func (c *latencyCounts) getQuantile(earlier *latencyCounts, quantile float64) float64 {
	rank := quantile * (c.getTotal() - earlier.getTotal())
	if rank == 0 {
		return math.NaN()
	}
	var lowerBound, lowerCount float64
	for index, bound := range latencyBounds {
		count := c[index] - earlier[index]
		if count >= rank {
			return lowerBound + (bound-lowerBound)*(rank-lowerCount)/(count-lowerCount)
		}
		lowerBound, lowerCount = bound, count
	}
	return lowerBound
}

// trafficSample has the cumulative counts at one instant.
type trafficSample struct {
	time         time.Time
	gets, puts   latencyCounts
	serverErrors float64
}

func readMetric(metric prometheus.Metric) *model.Metric {
	var value model.Metric
	_ = metric.Write(&value) // Counters and histograms never fail.
	return &value
}

func (t *Traffic) readLatencyCounts(operation s3.Operation) (counts latencyCounts) {
	histogram := readMetric(t.operations[operation].duration).GetHistogram()
	for index, bucket := range histogram.GetBucket() {
		counts[index] = float64(bucket.GetCumulativeCount())
	}
	counts[len(latencyBounds)] = float64(histogram.GetSampleCount())
	return counts
}

func (t *Traffic) addSample(now time.Time) {
	sample := trafficSample{time: now, gets: t.readLatencyCounts(s3.OperationGetObject), puts: t.readLatencyCounts(s3.OperationPutObject)}
	for index := range t.operations {
		if s3.Operation(index) == s3.OperationHealth {
			continue // A 503 from a health check is an answer, not an error.
		}
		for _, class := range []int{classInternalError, classUnavailable} {
			sample.serverErrors += readMetric(t.operations[index].requests[class]).GetCounter().GetValue()
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.samples = append(slices.DeleteFunc(t.samples, func(old trafficSample) bool { return now.Sub(old.time) > plotWindow }), sample)
}

func (t *Traffic) getSamples() []trafficSample {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.samples)
}
