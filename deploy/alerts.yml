# Prometheus alert rules for one Plenum cluster, scraped as job "plenum".
# Every node reports on all members, so the rules aggregate to one alert per cause.
groups:
  - name: plenum
    rules:
      - alert: PlenumUnavailable
        expr: max(plenum_ready{job="plenum"}) == 0 or absent(plenum_ready{job="plenum"})
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No Plenum node can reach a majority, or none can be scraped.
          action: Run plenum status on any node that is up.

      - alert: PlenumNoFailureTolerance
        expr: max(plenum_failure_tolerance) == 0 and max(plenum_members) > 2
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: One more node failure stops uploads, or all requests.
          action: Bring back or free space on the nodes that plenum status lists. Restart no other node.

      - alert: PlenumPossibleDataLoss
        expr: max(plenum_possible_data_loss) == 1
        labels: {severity: critical}
        annotations:
          summary: Acknowledged writes may have been lost.
          action: Erase no disk and no backup. plenum status gives the cause and the next step.

      - alert: PlenumNodeNotScraped
        expr: up{job="plenum"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer on its admin port."
          action: Check the host and the plenum service.

      - alert: PlenumBodyDiskLost
        expr: plenum_body_disk_state{state=~"failed|missing"}
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Body disk {{ $labels.path }} of {{ $labels.instance }} is {{ $labels.state }}."
          action: Mount or replace it, as plenum status says. The node serves meanwhile.

      - alert: PlenumCriticalCondition
        expr: max by (code, member) (plenum_condition{severity="critical", code!~"no_majority|possible_data_loss|body_disk_failed|body_disk_missing"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Condition {{ $labels.code }} {{ $labels.member }}"
          action: Do what plenum status says.

      - alert: PlenumWarningCondition
        expr: max by (code, member) (plenum_condition{severity="warning", code!~"recovering|catching_up|copying_back|stalled|backup_lagging"})
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Condition {{ $labels.code }} {{ $labels.member }}"
          action: Do what plenum status says.

      # A node that is behind has an old report, so the lowest lag counts.
      - alert: PlenumBackupLagging
        expr: min by (backup, credential) (plenum_backup_lag_seconds) > max by (backup, credential) (plenum_backup_max_lag_seconds)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The backup {{ $labels.backup }} lacks the last {{ $value | humanizeDuration }}."
          action: plenum status has the follower's last failure. Run systemctl status plenum-backup on its host.

      - alert: PlenumStalled
        expr: max by (member) (plenum_condition{code="stalled"})
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Background work on {{ $labels.member }} makes no progress."
          action: plenum status names the job and the cause.

      - alert: PlenumCatchUpSlow
        expr: max by (member) (plenum_condition{code=~"recovering|catching_up|copying_back"})
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.member }} has been catching up for six hours."
          action: See the time left in plenum status. Consider raising the repair rate limits.

      - alert: PlenumCollectionBlocked
        expr: max(plenum_collection_blocked) == 1
        for: 24h
        labels: {severity: warning}
        annotations:
          summary: Tombstones have not been collected for a day.
          action: Collection needs every member. plenum status names the one that blocks it.

      - alert: PlenumDiskCorruption
        expr: increase(plenum_repair_repaired_records_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} replaced corrupt or lost records from its peers."
          action: No data was lost. Check the disk's health.

      - alert: PlenumIndexRebuilt
        expr: time() - (plenum_store_index_rebuild_timestamp_seconds > 0) < 3600
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} rebuilt a corrupt index."
          action: Check the health of its data disk.

      - alert: PlenumAuditLogIncomplete
        expr: increase(plenum_audit_dropped_events_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The audit log of {{ $labels.instance }} has lost events."
          action: Check that the disk of audit.directory is writable, has space and keeps up.

      - alert: PlenumServerErrors
        expr: |
          sum(rate(plenum_s3_requests_total{code=~"500|503", operation!="Health"}[5m]))
            / sum(rate(plenum_s3_requests_total{operation!="Health"}[5m])) > 0.001
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: More than 0.1% of requests fail with 500 or 503.
          action: Run plenum status, and look for errors in the logs.

      - alert: PlenumSlowReads
        expr: |
          histogram_quantile(0.99, sum by (instance, le)
            (rate(plenum_s3_request_duration_seconds_bucket{operation="GetObject"}[5m]))) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "GET p99 on {{ $labels.instance }} is above 50 ms."
          action: Check that node's disk, network and CPU.

  # Gateways are scraped as job "plenum-gateway".
  - name: plenum-gateway
    rules:
      - alert: PlenumGatewayNotScraped
        expr: up{job="plenum-gateway"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The gateway {{ $labels.instance }} does not answer."
          action: Run systemctl status plenum-gateway on its host.

      - alert: PlenumGatewayErrors
        expr: |
          (sum by (instance) (rate(plenum_gateway_responses_total{status_class="5xx"}[5m]))
            + sum by (instance) (rate(plenum_gateway_aborted_downloads_total[5m])))
            / sum by (instance) (rate(plenum_gateway_responses_total[5m])) > 0.001
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "More than 0.1% of the requests through {{ $labels.instance }} fail."
          action: Its log has their causes.

      - alert: PlenumGatewayCannotReachNode
        expr: plenum_gateway_node_responsive == 0 and on (node) max by (node) (plenum_gateway_node_responsive) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} gets no answer from {{ $labels.node }}, but another gateway does."
          action: Check the network between them, and the gateway's --node-ca. Its log has the error.
