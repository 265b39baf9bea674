package admin

import (
	"context"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"

	"plenum/internal/catalog"
	"plenum/internal/replica"
	"plenum/internal/store"
)

// BucketUsage is what one node holds of a bucket, without unfinished uploads.
type BucketUsage struct {
	Name        string `json:"name"`
	ObjectCount int64  `json:"object_count"`
	Bytes       int64  `json:"bytes"`
	// NoncurrentCount includes the delete markers.
	NoncurrentCount int64 `json:"noncurrent_count"`
	NoncurrentBytes int64 `json:"noncurrent_bytes"`
}

// sumBuckets returns the buckets that have objects, in name order.
func sumBuckets(metrics store.Metrics) (buckets []BucketUsage) {
	if !metrics.AreScopesCounted {
		return nil
	}
	sums := map[string]BucketUsage{}
	for _, scope := range metrics.Scopes {
		scopeName, isHistory := strings.CutSuffix(scope.Scope, replica.HistoryScopeSuffix)
		name := catalog.GetBucketName(scopeName)
		sum := sums[name]
		if sum.Name = name; isHistory {
			sum.NoncurrentCount, sum.NoncurrentBytes = sum.NoncurrentCount+scope.ObjectCount, sum.NoncurrentBytes+scope.Bytes
		} else {
			sum.ObjectCount, sum.Bytes = sum.ObjectCount+scope.ObjectCount, sum.Bytes+scope.Bytes
		}
		sums[name] = sum
	}
	for _, name := range slices.Sorted(maps.Keys(sums)) {
		buckets = append(buckets, sums[name])
	}
	return buckets
}

// getBuckets returns nil if and only if request lacks the admin token, since bucket names are not public.
// It also returns nil if the store does not answer, so that the remaining status is still served.
func (s *Server) getBuckets(request *http.Request) []BucketUsage {
	if s.checkToken(request) != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(request.Context(), pollTimeout)
	defer cancel()
	buckets, _ := s.buckets.get(ctx, minRefreshInterval)
	return append([]BucketUsage{}, buckets...)
}

func buildBucketTable(buckets []BucketUsage) table {
	result := table{Columns: []string{"Bucket", "Objects", "Size"}}
	hasVersions := slices.ContainsFunc(buckets, func(bucket BucketUsage) bool { return bucket.NoncurrentCount > 0 })
	if hasVersions {
		result.Columns = append(result.Columns, "Noncurrent", "Noncurrent size")
	}
	for _, bucket := range buckets {
		cells := []string{bucket.Name, humanize.Comma(bucket.ObjectCount), formatBytes(bucket.Bytes)}
		if hasVersions {
			cells = append(cells, humanize.Comma(bucket.NoncurrentCount), formatBytes(bucket.NoncurrentBytes))
		}
		result.Rows = append(result.Rows, row{Cells: cells})
	}
	return result
}

// addPrivateMetrics adds the metrics that need the admin token, unless buckets is nil.
func (s *Server) addPrivateMetrics(shared document, buckets []BucketUsage) document {
	if buckets == nil || shared.err != nil {
		return shared
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		w := metricWriter(metrics)
		w.addClients(s.options.Traffic.Clients.GetTotals())
		for _, bucket := range buckets {
			w.addGauge("bucket_objects", "Live objects of the bucket on this node.", float64(bucket.ObjectCount), "bucket", bucket.Name)
			w.addGauge("bucket_bytes", "Their content size.", float64(bucket.Bytes), "bucket", bucket.Name)
			w.addGauge("bucket_noncurrent_versions", "Noncurrent versions and delete markers of the bucket on this node.",
				float64(bucket.NoncurrentCount), "bucket", bucket.Name)
			w.addGauge("bucket_noncurrent_bytes", "Their content size.", float64(bucket.NoncurrentBytes), "bucket", bucket.Name)
		}
	}))
	added := renderDocument(func(output io.Writer) error { return writeMetrics(output, registry) })
	return document{slices.Concat(shared.body, added.body), added.err}
}
