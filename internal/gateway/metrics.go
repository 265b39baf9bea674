package gateway

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
)

const metricPrefix = "plenum_gateway_"

// methodLabels are the values of the method label. The last one stands for all other methods.
var methodLabels = [...]string{http.MethodGet, http.MethodPut, http.MethodHead, http.MethodDelete, http.MethodPost, http.MethodOptions, "other"}

// metrics has no label that a client can choose.
type metrics struct {
	gateway  *Gateway
	registry *prometheus.Registry
	// responses is indexed by the method and the first digit of the status.
	responses                                          [len(methodLabels)][6]prometheus.Counter
	durations                                          [len(methodLabels)]prometheus.Observer
	failovers                                          *prometheus.CounterVec
	resumes, handoffs, abortedDownloads, unkeptUploads prometheus.Counter
}

func newMetrics(g *Gateway) *metrics {
	m := &metrics{gateway: g, registry: prometheus.NewRegistry()}
	newCounters := func(name, help string, labels ...string) *prometheus.CounterVec {
		counters := prometheus.NewCounterVec(prometheus.CounterOpts{Name: metricPrefix + name, Help: help}, labels)
		m.registry.MustRegister(counters)
		return counters
	}
	responses := newCounters("responses_total", "Responses to clients, apart from health checks.", "method", "status_class")
	durations := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: metricPrefix + "response_seconds", Help: "Time from a request's headers to the start of its response, over all attempts.",
		Buckets: prometheus.ExponentialBuckets(0.0005, 2, 16),
	}, []string{"method"})
	for index, method := range methodLabels {
		m.durations[index] = durations.WithLabelValues(method)
		for class := 2; class <= 5; class++ {
			m.responses[index][class] = responses.WithLabelValues(method, fmt.Sprint(class, "xx"))
		}
	}
	m.failovers = newCounters("failovers_total", "Attempts after the first, by why the previous one ended.", "cause")
	for _, cause := range []error{errSilent, errOverdue, errRefused, nil} {
		m.failovers.WithLabelValues(getCauseLabel(cause))
	}
	m.resumes = newCounters("resumes_total", "Failovers within a response body.").WithLabelValues()
	m.handoffs = newCounters("handoffs_total", "Failovers of a write that may have taken effect.").WithLabelValues()
	m.abortedDownloads = newCounters("aborted_downloads_total", "Response bodies that no node could continue.").WithLabelValues()
	m.unkeptUploads = newCounters("unkept_uploads_total", "Uploads that could not have moved to another node, for their size or for lack of memory.").WithLabelValues()
	m.registry.MustRegister(durations, m, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{Namespace: "plenum"}))
	return m
}

// GetMetrics returns the gateway's Prometheus metrics.
func (g *Gateway) GetMetrics() prometheus.Gatherer { return g.metrics.registry }

func (m *metrics) observeResponse(method string, status int, duration time.Duration) {
	index := slices.Index(methodLabels[:], method)
	if index < 0 {
		index = len(methodLabels) - 1
	}
	m.responses[index][status/100].Inc()
	m.durations[index].Observe(duration.Seconds())
}

func getCauseLabel(cause error) string {
	switch {
	case errors.Is(cause, errSilent):
		return "silent"
	case errors.Is(cause, errOverdue):
		return "overdue"
	case errors.Is(cause, errRefused):
		return "refused"
	}
	return "connection"
}

func (m *metrics) observeFailover(cause error, isResume, isHandoff bool) {
	m.failovers.WithLabelValues(getCauseLabel(cause)).Inc()
	if isResume {
		m.resumes.Inc()
	}
	if isHandoff {
		m.handoffs.Inc()
	}
}

// Describe implements prometheus.Collector. It is empty because the node list changes.
func (*metrics) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (m *metrics) Collect(output chan<- prometheus.Metric) {
	addGauge := func(name, help string, value float64, labels prometheus.Labels) {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, labels), prometheus.GaugeValue, value)
	}
	addFlag := func(name, help string, isSet bool, labels prometheus.Labels) {
		addGauge(name, help, map[bool]float64{true: 1}[isSet], labels)
	}
	g := m.gateway
	for _, n := range g.getNodes() {
		labels, isResponsive := prometheus.Labels{"node": n.url}, n.isResponsive()
		addFlag("node_responsive", "1 if the node answers.", isResponsive, labels)
		addFlag("node_current", "1 if the node answers /-/current with 200.", isResponsive && n.getState() == stateCurrent, labels)
		addFlag("node_takes_writes", "0 if the node's release predates the gateway.", n.hasProtocol.Load(), labels)
		addGauge("node_silence_limit_seconds", "Silence after which requests leave the node.", float64(n.silenceLimit.Load())*tickInterval.Seconds(), labels)
		addGauge("node_latency_seconds", "Recent mean time to a response, without that for loading content.", time.Duration(n.speed.latency.Load()).Seconds(), labels)
		addGauge("node_share", "Share of its requests that the node gets; below 1 if it is slower than the others.", n.speed.getShare(), labels)
		addGauge("node_pending_requests", "Requests that the node has yet to answer.", float64(n.pendingCount.Load()), labels)
		addGauge("node_connections", "Open connections to the node.", float64(n.pool.getOpenCount()), labels)
	}
	addFlag("overloaded", "1 while the gateway limits its reads in progress.", g.reads.isOverloaded.Load(), nil)
	addGauge("client_connections", "Open connections of clients.", float64(g.transport.GetConnectionCount()), nil)
	addGauge("client_connection_limit", "Their limit, after any reduction for the limit on open files.", float64(g.options.MaxConnections), nil)
	for direction, memory := range map[string]*memoryBudget{"upload": &g.uploadMemory, "download": &g.downloadMemory} {
		labels := prometheus.Labels{"direction": direction}
		addGauge("buffer_bytes", "Memory that bodies occupy.", float64(memory.usedBytes.Load()), labels)
		addGauge("buffer_limit_bytes", "Limit of that memory.", float64(memory.limitBytes), labels)
	}
}
