package admin

import (
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	model "github.com/prometheus/client_model/go"

	"plenum/internal/s3"
	"plenum/internal/usage"
)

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
	// Clients is s3.Options.Usage.
	Clients *usage.Table

	requests  *prometheus.CounterVec
	durations *prometheus.HistogramVec
	refusals  *prometheus.CounterVec
	// operations has the children of requests and durations, so that Observe looks up no labels.
	operations [s3.OperationCount]struct {
		requests [len(codeClasses)]prometheus.Counter
		duration prometheus.Histogram
	}
	// started tells this process's counts from those of the one before.
	started time.Time
}

// NewTraffic returns counters at zero.
func NewTraffic() *Traffic {
	t := &Traffic{
		Clients: usage.NewTable(), started: time.Now(),
		requests: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "plenum_s3_requests_total", Help: "S3 requests answered by this node.",
		}, []string{"operation", "code"}),
		durations: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "plenum_s3_request_duration_seconds", Help: "Time to answer an S3 request.", Buckets: latencyBounds[:],
		}, []string{"operation"}),
		refusals: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "plenum_s3_refusals_total", Help: "S3 requests answered with SlowDown, by the limit that they reached.",
		}, []string{"limit"}),
	}
	for _, limit := range s3.GetLimitNames() {
		t.refusals.WithLabelValues(limit)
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

// ObserveRefusal counts one SlowDown.
func (t *Traffic) ObserveRefusal(limit string) { t.refusals.WithLabelValues(limit).Inc() }

// latencyCounts has the number of requests up to each of latencyBounds, and then the total.
type latencyCounts [len(latencyBounds) + 1]float64

func (c *latencyCounts) getTotal() float64 { return c[len(latencyBounds)] }

// getQuantile interpolates a latency quantile in seconds. It returns NaN if there was no request.
func (c *latencyCounts) getQuantile(quantile float64) float64 {
	rank := quantile * c.getTotal()
	if rank == 0 {
		return math.NaN()
	}
	var lowerBound, lowerCount float64
	for index, bound := range latencyBounds {
		if c[index] >= rank {
			return lowerBound + (bound-lowerBound)*(rank-lowerCount)/(c[index]-lowerCount)
		}
		lowerBound, lowerCount = bound, c[index]
	}
	return lowerBound
}

// operationGroups are the lines of the plot of requests. An operation belongs to the first
// group that has a prefix of its name.
var operationGroups = [...]struct {
	label, class string
	prefixes     []string
}{
	{"GET", "get", []string{"GetObject"}},
	{"HEAD", "median", []string{"HeadObject"}},
	{"PUT", "put", []string{"PutObject", "CopyObject", "UploadPart"}},
	{"DELETE", "delete", []string{"DeleteObject"}},
	{"List", "list", []string{"List"}},
	{"Other", "other", []string{""}},
}

func getOperationGroup(operation s3.Operation) (index int) {
	for !slices.ContainsFunc(operationGroups[index].prefixes, func(prefix string) bool {
		return strings.HasPrefix(operation.String(), prefix)
	}) {
		index++
	}
	return index
}

// trafficCounts has the requests of one process since it started, or those of an interval.
type trafficCounts struct {
	StartedMicroseconds int64                         `json:"started_microseconds"`
	Requests            [len(operationGroups)]float64 `json:"requests"`
	ServerErrors        float64                       `json:"server_errors"`
	Gets                latencyCounts                 `json:"gets"`
	Puts                latencyCounts                 `json:"puts"`
}

// addDifference adds the requests between two readings, if they are of one process.
func (c *trafficCounts) addDifference(earlier, later *trafficCounts) {
	if earlier.StartedMicroseconds != later.StartedMicroseconds {
		return
	}
	c.ServerErrors += later.ServerErrors - earlier.ServerErrors
	for index := range c.Requests {
		c.Requests[index] += later.Requests[index] - earlier.Requests[index]
	}
	for index := range c.Gets {
		c.Gets[index] += later.Gets[index] - earlier.Gets[index]
		c.Puts[index] += later.Puts[index] - earlier.Puts[index]
	}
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

func (t *Traffic) readCounts() trafficCounts {
	counts := trafficCounts{
		StartedMicroseconds: t.started.UnixMicro(),
		Gets:                t.readLatencyCounts(s3.OperationGetObject), Puts: t.readLatencyCounts(s3.OperationPutObject),
	}
	for operation := range s3.Operation(s3.OperationCount) {
		if operation == s3.OperationHealth {
			continue // Health checks are no client traffic, and their 503 is no error.
		}
		group := getOperationGroup(operation)
		for class, counter := range t.operations[operation].requests {
			count := readMetric(counter).GetCounter().GetValue()
			counts.Requests[group] += count
			if class == classInternalError || class == classUnavailable {
				counts.ServerErrors += count
			}
		}
	}
	return counts
}
