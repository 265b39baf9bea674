package admin

import (
	"io"
	"strings"
	"unicode"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/common/expfmt"

	"plenum/internal/recycle"
	"plenum/internal/replica"
	"plenum/internal/scheduler"
)

// laneNames are the values of the lane label.
var laneNames = [replica.LaneCount]string{
	replica.LaneQuery: "query", replica.LaneRead: "read", replica.LaneWrite: "write", replica.LaneBlob: "blob", replica.LaneRepair: "repair",
}

// newRegistry returns all metrics. Apart from those of Traffic, they are read
// from the layers' own counters at each scrape.
func newRegistry(options *Options, monitor *monitor) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(options.Traffic.requests, options.Traffic.durations, options.Traffic.refusals,
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{Namespace: "plenum"}),
		scrapeCollector{options, monitor})
	return registry
}

// writeMetrics writes the text exposition format.
func writeMetrics(output io.Writer, gatherer prometheus.Gatherer) error {
	families, err := gatherer.Gather()
	for _, family := range families {
		if _, err := expfmt.MetricFamilyToText(output, family); err != nil {
			return err
		}
	}
	return err
}

// scrapeCollector is an unchecked collector, because its series vary.
type scrapeCollector struct {
	options *Options
	monitor *monitor
}

func (scrapeCollector) Describe(chan<- *prometheus.Desc) {}

func (c scrapeCollector) Collect(output chan<- prometheus.Metric) {
	options, writer := c.options, metricWriter(output)
	writer.addGauge("build_info", "Always 1.", 1, "version", options.Version, "node", options.Cluster.GetName(options.Cluster.Self))
	if status := c.monitor.latest.Load(); status != nil {
		writer.addClusterStatus(status)
		// A node that cannot read its own status has no values, rather than zeros.
		if self := status.getSelf(); self.State != StateUnreachable {
			writer.addNodeStatus(self)
		}
	}
	writer.addCounter("audit_dropped_events", "Lines that the audit log lost to a slow, full or failed disk.",
		float64(options.Audit.GetDroppedCount()))
	writer.addQuorum(options)
	writer.addScheduler(options.Cluster.Scheduler)
	writer.addPeers(options)
	writer.addStore(options)
}

// metricWriter emits metrics named plenum_NAME. Labels alternate names and values.
type metricWriter chan<- prometheus.Metric

func (w metricWriter) addMetric(kind prometheus.ValueType, name, help string, value float64, labels []string) {
	constantLabels := prometheus.Labels{}
	for index := 0; index < len(labels); index += 2 {
		constantLabels[labels[index]] = labels[index+1]
	}
	w <- prometheus.MustNewConstMetric(prometheus.NewDesc("plenum_"+name, help, nil, constantLabels), kind, value)
}

func (w metricWriter) addGauge(name, help string, value float64, labels ...string) {
	w.addMetric(prometheus.GaugeValue, name, help, value, labels)
}

func (w metricWriter) addCounter(name, help string, value float64, labels ...string) {
	w.addMetric(prometheus.CounterValue, name+"_total", help, value, labels)
}

func (w metricWriter) addFlag(name, help string, isSet bool, labels ...string) {
	value := 0.0
	if isSet {
		value = 1
	}
	w.addGauge(name, help, value, labels...)
}

func (w metricWriter) addClusterStatus(status *Status) {
	w.addFlag("ready", "1 if quorum requests through this node can succeed.", status.Ready)
	w.addGauge("members", "Configured members.", float64(len(status.Nodes)))
	w.addGauge("voting_members", "Members that this node sees voting.", float64(status.VotingCount))
	w.addGauge("failure_tolerance",
		"Members that may fail without stopping requests; negative unless a majority votes and has free space.",
		float64(status.FailureTolerance))
	for _, node := range status.Nodes {
		if node.Name != status.Node {
			w.addGauge("peer_behind_seconds", "How long the peer has been unreachable, recovering or far behind.",
				node.BehindSeconds, "peer", node.Name)
			w.addGauge("peer_configuration_differences", "Cluster-wide configuration keys whose values differ on the peer.",
				float64(len(node.ConfigurationDifferences)), "peer", node.Name)
		}
	}
	w.addBackups(status.Backups)
	type conditionKey struct{ code, node string }
	seen := map[conditionKey]bool{}
	for _, condition := range status.Conditions {
		if key := (conditionKey{condition.Code, condition.Node}); !seen[key] {
			seen[key] = true
			w.addGauge("condition", "1 for each condition that plenum status lists.", 1,
				"code", condition.Code, "severity", string(condition.Severity), "member", condition.Node)
		}
	}
}

func (w metricWriter) addNodeStatus(node *NodeStatus) {
	w.addFlag("voting", "1 if this node votes.", node.State == StateVoting)
	w.addGauge("objects", "Live objects on this node.", float64(node.ObjectCount))
	w.addGauge("tombstones", "Tombstones on this node.", float64(node.TombstoneCount))
	w.addGauge("damaged_records", "Records that await repair on this node.", float64(node.DamagedCount))
	w.addGauge("tentative_records", "Records that this node does not yet know to be committed.",
		float64(node.TentativeCount))
	w.addGauge("live_bytes", "Content size of the live records.", float64(node.LiveBytes))
	w.addGauge("disk_used_bytes", "Size of the data directory and of the bodies outside it.", float64(node.UsedBytes))
	w.addGauge("disk_free_bytes", "Free space on the data directory's file system.", float64(node.FreeBytes))
	w.addGauge("disk_total_bytes", "Size of that file system.", float64(node.TotalBytes))
	for _, disk := range node.BodyDisks {
		w.addBodyDisk(&disk)
	}

	report, counters := &node.Repair, &node.Repair.Counters
	w.addGauge("catch_up_remaining_records", "Records that this node has yet to copy.",
		float64(getProgress(report.CatchUp).Remaining))
	w.addGauge("catch_up_remaining_bytes", "Content size of those records.",
		float64(getProgress(report.CatchUpBytes).Remaining))
	w.addGauge("catch_up_remaining_seconds", "Estimated time to copy them; 0 if unknown.", getCatchUpSecondsLeft(report))
	w.addGauge("copy_back_remaining_seconds", "Estimated time to copy the lost bodies back; 0 if unknown.",
		getProgress(report.CopyBack).SecondsLeft)
	w.addGauge("scrub_remaining_bytes", "Bytes left in the current scrub pass.",
		float64(getProgress(report.Scrub).Remaining))
	w.addFlag("possible_data_loss", "1 if acknowledged writes may have been lost.", report.PossibleDataLoss != "")
	stalledSeconds := map[string]float64{}
	for _, stall := range report.Stalls {
		stalledSeconds[stall.Job] = max(stalledSeconds[stall.Job], stall.Seconds)
	}
	for task, seconds := range stalledSeconds {
		// Prometheus reserves the label name job.
		w.addGauge("stalled_seconds", "How long a background job has made no progress.", seconds, "task", task)
	}
	w.addFlag("collection_blocked", "1 if tombstones cannot be collected.", report.CollectionBlocker != "")
	w.addGauge("repair_throttle_ratio", "Share of the maximum repair rate now allowed.", report.ThrottleShare)
	w.addCounter("repair_passes", "Anti-entropy passes.", float64(counters.Passes))
	w.addCounter("repair_failed_passes", "Anti-entropy passes that failed.", float64(counters.PassesFailed))
	w.addCounter("repair_pulled_records", "Records from peers that changed a key.", float64(counters.RecordsPulled))
	w.addCounter("repair_pulled_bytes", "Content bytes pulled from peers.", float64(counters.BytesPulled))
	w.addCounter("repair_dropped_records", "Records dropped from a stale disk.", float64(counters.RecordsDropped))
	w.addCounter("repair_quarantined_records", "Records saved in the quarantine.", float64(counters.RecordsQuarantined))
	w.addCounter("repair_repaired_records", "Damaged records replaced from a peer.", float64(counters.RecordsRepaired))
	w.addCounter("repair_reverted_records", "Damaged writes, never acknowledged, that were abandoned.", float64(counters.RecordsReverted))
	w.addCounter("purged_tombstones", "Tombstones collected by this node.", float64(counters.TombstonesPurged))
	w.addCounter("recoveries", "Recoveries of this node.", float64(counters.Recoveries))
	w.addCounter("scrub_bytes", "Bytes verified by the scrub.", float64(counters.BytesScrubbed))
	w.addCounter("scrub_passes", "Completed scrub passes.", float64(counters.ScrubPasses))
	for _, peer := range report.Peers {
		w.addCounter("repair_exchanged_bytes", "Bytes of this node's repair calls to the peer.", float64(peer.BytesExchanged), "peer", peer.Name)
		if peer.VerifiedAgeSeconds != nil {
			w.addGauge("peer_verified_age_seconds", "Time since this node last pulled everything that the peer holds.", *peer.VerifiedAgeSeconds, "peer", peer.Name)
		}
	}
}

func (w metricWriter) addBodyDisk(disk *BodyDisk) {
	path := strings.ToValidUTF8(disk.Path, string(unicode.ReplacementChar))
	w.addGauge("body_disk_state", "1 for the state of each body directory.", 1, "path", path, "state", string(disk.State))
	w.addGauge("body_disk_used_bytes", "Space of the current bodies in the directory.", float64(disk.UsedBytes),
		"path", path)
	w.addGauge("body_disk_free_bytes", "Free space on the directory's file system.", float64(disk.FreeBytes), "path", path)
	w.addGauge("body_disk_total_bytes", "Size of that file system; 0 unless it is in use.", float64(disk.TotalBytes),
		"path", path)
	w.addGauge("body_disk_lost_records", "Records whose bodies the directory has lost, and that await copy-back.",
		float64(disk.LostRecordCount), "path", path)
}

func (w metricWriter) addQuorum(options *Options) {
	metrics := options.Coordinator.GetMetrics()
	w.addCounter("quorum_queries", "Version queries.", float64(metrics.Queries))
	w.addCounter("quorum_rounds", "Batched rounds that answered the queries.", float64(metrics.Rounds))
	w.addCounter("quorum_hedged_rounds", "Rounds that asked more peers because one was slow.", float64(metrics.HedgedRounds))
	w.addCounter("quorum_widened_rounds", "Rounds that asked more peers because the first majority disagreed.", float64(metrics.WidenedRounds))
	w.addCounter("quorum_waiting_rounds", "Rounds whose proposal waited for a commit.", float64(metrics.WaitingRounds))
	w.addCounter("quorum_retries", "Attempts repeated after a conflict with a promise.", float64(metrics.Retries))
	w.addCounter("quorum_reproposals", "Records that were committed under a new version.", float64(metrics.Reproposals))
	w.addCounter("quorum_write_backs", "Reads that had to store the winner on a majority first.", float64(metrics.WriteBacks))
	w.addCounter("quorum_read_repairs", "Stale copies updated after a read.", float64(metrics.ReadRepairs))
	w.addCounter("quorum_bypassed_lookups", "Queries that went on without this node's disk, which was slow.", float64(metrics.BypassedLookups))
	w.addCounter("quorum_bypassed_body_reads", "Reads from a peer because this node's disk was slow or busy.", float64(metrics.BypassedBodyReads))
	w.addCounter("quorum_estimated_reads", "Reads that compared the disk queues of all nodes.", float64(metrics.EstimatedReads))
	w.addCounter("quorum_repeated_body_reads", "Late reads that were repeated on another node.", float64(metrics.RepeatedBodyReads))
	w.addCounter("quorum_remote_body_reads", "Bodies read from a peer.", float64(metrics.RemoteBodyReads))
	w.addCounter("expired_objects", "Objects that this node deleted by lifecycle rules.", float64(options.Catalog.GetExpiredCount()))
}

func (w metricWriter) addPeers(options *Options) {
	for member, peer := range options.GetPeerStats() {
		if member == options.Cluster.Self || peer.Name == "" {
			continue
		}
		w.addFlag("peer_connected", "1 if this node is connected to the peer.", peer.Connected, "peer", peer.Name)
		for lane, stats := range peer.Lanes {
			labels := []string{"peer", peer.Name, "lane", laneNames[lane]}
			w.addCounter("peer_sent_bytes", "Bytes sent to the peer.", float64(stats.SentBytes), labels...)
			w.addCounter("peer_received_bytes", "Bytes received from the peer.", float64(stats.ReceivedBytes), labels...)
			w.addCounter("peer_dropped_calls", "Calls that failed on a full queue or a lost connection.", float64(stats.DroppedCalls), labels...)
		}
	}
}

func (w metricWriter) addStore(options *Options) {
	metrics := options.GetStoreMetrics()
	w.addCounter("store_commits", "Syncs of the log.", float64(metrics.Commits))
	w.addCounter("store_changes", "Entries written by those commits.", float64(metrics.Changes))
	w.addCounter("store_sync_seconds", "Time spent in those syncs.", metrics.SyncTime.Seconds())
	w.addCounter("store_log_written_bytes", "Bytes appended to the log.", float64(metrics.LogBytes))
	w.addCounter("store_blob_written_bytes", "Bytes written to blob files.", float64(metrics.BlobBytesWritten))
	w.addCounter("store_body_written_bytes", "Bytes written to body files.", float64(metrics.BodyBytesWritten))
	w.addCounter("store_body_syncs", "Syncs of body files.", float64(metrics.BodySyncs))
	w.addGauge("store_body_files", "Body files on all disks.", float64(metrics.BodyFileCount))
	w.addCounter("store_relocated_bytes", "Bytes copied by segment compaction.", float64(metrics.RelocatedBytes))
	w.addCounter("store_damaged_records", "Records found damaged.", float64(metrics.DamagedRecords))
	w.addGauge("store_index_rebuild_timestamp_seconds", "When the index was rebuilt, or 0 if that was before the last start.",
		float64(metrics.RebuildUnixTime))
	w.addCounter("store_tile_cache_hits", "Body reads served by the cache of popular tiles.", float64(metrics.TileCacheHits))
	w.addCounter("store_tile_cache_misses", "Other body reads for this node's clients.", float64(metrics.TileCacheMisses))
	w.addGauge("huge_buffer_bytes", "Buffers for direct I/O in use, of 64 MiB. Further ones are slower.", float64(recycle.GetUsedArenaBytes()))
	w.addCounter("store_cache_hits", "Index block reads served by the cache.", float64(metrics.CacheHits))
	w.addCounter("store_cache_misses", "Index block reads served by the file system.", float64(metrics.CacheMisses))
	w.addGauge("store_queued_requests", "Requests that wait for a commit.", float64(metrics.QueuedRequests))
	w.addGauge("store_segment_bytes", "Size of the log segments.", float64(metrics.SegmentBytes))
	w.addGauge("store_live_segment_bytes", "Bytes in log segments that compaction cannot free.", float64(metrics.LiveSegmentBytes))
	w.addGauge("store_blob_bytes", "Size of the blob files.", float64(metrics.BlobBytes))
	w.addGauge("store_index_bytes", "Size of the index.", float64(metrics.IndexBytes))
	w.addGauge("store_index_read_amplification", "Files that an index lookup may consult.", float64(metrics.IndexReadAmplification))
}

func (w metricWriter) addScheduler(nodeScheduler *scheduler.Scheduler) {
	state := nodeScheduler.GetState()
	w.addGauge("scheduler_speed", "Multiple of its floor at which other work may run; +Inf if unlimited.", state.Speed)
	for class := range scheduler.ClassCount {
		w.addCounter("scheduler_delay_seconds", "Time that work has waited for the scheduler.",
			nodeScheduler.GetTotalDelay(class).Seconds(), "class", class.String())
	}
}
