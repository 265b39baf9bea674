# Run with: promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - name: nodes fail until no majority is left
    interval: 1m
    input_series:
      - {series: 'plenum_ready{job="plenum", instance="a"}', values: 1x19 0x10}
      - {series: 'plenum_members{job="plenum", instance="a"}', values: 3x30}
      - {series: 'plenum_voting_members{job="plenum", instance="a"}', values: 3x9 2x9 1x10}
      - {series: 'plenum_failure_tolerance{job="plenum", instance="a"}', values: 1x9 0x9 -1x10}
      - {series: 'plenum_condition{instance="a", code="unreachable", severity="warning", member="c"}', values: _x10 1x20}
      - {series: 'plenum_condition{instance="b", code="unreachable", severity="warning", member="c"}', values: _x10 1x9}
      - {series: 'plenum_condition{instance="a", code="no_majority", severity="critical"}', values: _x20 1x10}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 9m, exp_samples: []}
      - expr: ALERTS{alertstate="firing"}
        eval_time: 18m
        exp_samples:
          - {labels: 'ALERTS{alertname="PlenumNoFailureTolerance", alertstate="firing", severity="critical"}', value: 1}
          - {labels: 'ALERTS{alertname="PlenumWarningCondition", alertstate="firing", severity="warning", code="unreachable", member="c"}', value: 1}
      - expr: ALERTS{alertstate="firing", severity="critical"}
        eval_time: 25m
        exp_samples:
          - {labels: 'ALERTS{alertname="PlenumUnavailable", alertstate="firing", severity="critical"}', value: 1}

  - name: one backup stops, a nightly one does not alert, and a node that is behind has an old report
    interval: 1m
    input_series:
      - {series: 'plenum_backup_lag_seconds{instance="a", backup="offsite", credential="PLNB1"}', values: 5x19 65+60x30}
      - {series: 'plenum_backup_lag_seconds{instance="b", backup="offsite", credential="PLNB1"}', values: 5000+60x50}
      - {series: 'plenum_backup_max_lag_seconds{instance="a", backup="offsite", credential="PLNB1"}', values: 900x50}
      - {series: 'plenum_backup_lag_seconds{instance="a", backup="nightly", credential="PLNB2"}', values: 40000+60x50}
      - {series: 'plenum_backup_max_lag_seconds{instance="a", backup="nightly", credential="PLNB2"}', values: 93600x50}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="PlenumBackupLagging"}', eval_time: 30m, exp_samples: []}
      - expr: ALERTS{alertname="PlenumBackupLagging"}
        eval_time: 40m
        exp_samples:
          - {labels: 'ALERTS{alertname="PlenumBackupLagging", alertstate="firing", severity="warning", backup="offsite", credential="PLNB1"}', value: 1}

  - name: failed requests alert, and failed health checks do not
    interval: 1m
    input_series:
      - {series: 'plenum_s3_requests_total{operation="GetObject", code="2xx"}', values: 0+1000x40}
      - {series: 'plenum_s3_requests_total{operation="Health", code="503"}', values: 0+1000x40}
      - {series: 'plenum_s3_requests_total{operation="GetObject", code="503"}', values: 0x19 0+10x20}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="PlenumServerErrors"}', eval_time: 19m, exp_samples: []}
      - expr: ALERTS{alertname="PlenumServerErrors"}
        eval_time: 35m
        exp_samples:
          - {labels: 'ALERTS{alertname="PlenumServerErrors", alertstate="firing", severity="warning"}', value: 1}

  - name: all nodes vote, but disks are full, work stalls, configurations differ and writes were lost
    interval: 1m
    input_series:
      - {series: 'plenum_ready{job="plenum", instance="a"}', values: 1x30}
      - {series: 'plenum_members{instance="a"}', values: 7x30}
      - {series: 'plenum_voting_members{instance="a"}', values: 7x30}
      - {series: 'plenum_failure_tolerance{instance="a"}', values: 3x4 0x25}
      - {series: 'plenum_condition{instance="a", code="stalled", severity="warning", member="b"}', values: _x5 1x25}
      - {series: 'plenum_condition{instance="a", code="configuration_differs", severity="warning", member="c"}', values: _x5 1x25}
      - {series: 'plenum_condition{instance="a", code="possible_data_loss", severity="critical", member="a"}', values: _x5 1x25}
      - {series: 'plenum_possible_data_loss{instance="a"}', values: 0x4 1x25}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m, exp_samples: []}
      - expr: ALERTS{alertstate="firing"}
        eval_time: 5m
        exp_samples:
          - {labels: 'ALERTS{alertname="PlenumPossibleDataLoss", alertstate="firing", severity="critical"}', value: 1}
      - expr: ALERTS{alertstate="firing"}
        eval_time: 15m
        exp_samples:
          - {labels: 'ALERTS{alertname="PlenumPossibleDataLoss", alertstate="firing", severity="critical"}', value: 1}
          - {labels: 'ALERTS{alertname="PlenumNoFailureTolerance", alertstate="firing", severity="critical"}', value: 1}
          - {labels: 'ALERTS{alertname="PlenumStalled", alertstate="firing", severity="warning", member="b"}', value: 1}
          - {labels: 'ALERTS{alertname="PlenumWarningCondition", alertstate="firing", severity="warning", code="configuration_differs", member="c"}', value: 1}

  - name: a failed body disk raises one alert with its path, and the copy-back none
    interval: 1m
    input_series:
      - {series: 'plenum_ready{job="plenum", instance="a"}', values: 1x30}
      - {series: 'plenum_body_disk_state{instance="a", path="/b", state="ok"}', values: 1x30}
      - {series: 'plenum_body_disk_state{instance="a", path="/c", state="failed"}', values: _x5 1x25}
      - {series: 'plenum_condition{instance="a", code="body_disk_failed", severity="critical", member="a"}', values: _x5 1x25}
      - {series: 'plenum_condition{instance="a", code="copying_back", severity="warning", member="a"}', values: _x5 1x25}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m, exp_samples: []}
      - expr: ALERTS{alertstate="firing"}
        eval_time: 20m
        exp_samples:
          - {labels: 'ALERTS{alertname="PlenumBodyDiskLost", alertstate="firing", severity="critical", instance="a", path="/c", state="failed"}', value: 1}

  - name: an index rebuild at a start raises an alert for an hour
    interval: 1m
    input_series:
      - {series: 'plenum_ready{job="plenum", instance="a"}', values: 1x90}
      - {series: 'plenum_store_index_rebuild_timestamp_seconds{instance="a"}', values: 0x90}
      - {series: 'plenum_store_index_rebuild_timestamp_seconds{instance="b"}', values: _x10 600x80}
    promql_expr_test:
      - expr: ALERTS
        eval_time: 11m
        exp_samples:
          - {labels: 'ALERTS{alertname="PlenumIndexRebuilt", alertstate="firing", severity="warning", instance="b"}', value: 1}
      - {expr: ALERTS, eval_time: 80m, exp_samples: []}

  - name: one gateway loses a node and then aborts downloads, while a dead node is left to the cluster's alerts
    interval: 1m
    input_series:
      - {series: 'up{job="plenum-gateway", instance="c"}', values: 1x9 0x30}
      - {series: 'plenum_gateway_node_responsive{instance="a", node="x"}', values: 1x9 0x30}
      - {series: 'plenum_gateway_node_responsive{instance="b", node="x"}', values: 1x40}
      - {series: 'plenum_gateway_node_responsive{instance="a", node="dead"}', values: 0x40}
      - {series: 'plenum_gateway_responses_total{instance="a", status_class="2xx"}', values: 0+1000x40}
      - {series: 'plenum_gateway_responses_total{instance="a", status_class="5xx"}', values: 0x40}
      - {series: 'plenum_gateway_aborted_downloads_total{instance="a"}', values: 0x9 0+10x30}
    promql_expr_test:
      - {expr: 'ALERTS{alertname=~"PlenumGateway.*"}', eval_time: 9m, exp_samples: []}
      - expr: count by (alertname, instance) (ALERTS{alertname=~"PlenumGateway.*", alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="PlenumGatewayNotScraped", instance="c"}', value: 1}
          - {labels: '{alertname="PlenumGatewayCannotReachNode", instance="a"}', value: 1}
          - {labels: '{alertname="PlenumGatewayErrors", instance="a"}', value: 1}
