# promtool test rules alerts-test.yml
rule_files: [alerts.yml]
tests:
  - name: A healthy cluster raises nothing, even through one election
    interval: 1m
    input_series:
      - {series: 'waybill_has_leader{job="waybill", instance="a"}', values: 1 0 1x20}
      - {series: 'waybill_has_leader{job="waybill", instance="b"}', values: 1x22}
      - {series: 'waybill_ready{job="waybill", instance="a"}', values: 1 0 1x20}
      - {series: 'waybill_term{job="waybill", instance="a"}', values: 1 2x21}
      - {series: 'waybill_requests_seconds_count{job="waybill", outcome="unknown"}', values: 0 3x21}
      - {series: 'waybill_requests_seconds_count{job="waybill", outcome="shed"}', values: 0 9x21}
      - {series: 'waybill_log_sync_seconds_sum{job="waybill", instance="a"}', values: 0+1x22}
      - {series: 'waybill_log_sync_seconds_count{job="waybill", instance="a"}', values: 0+300x22}
      - {series: 'waybill_disk_free_bytes{job="waybill", instance="a"}', values: 50x22}
      - {series: 'waybill_disk_total_bytes{job="waybill", instance="a"}', values: 100x22}
      - {series: 'waybill_storage_silence_seconds{job="waybill", instance="a"}', values: 1 9 1x20}
      - {series: 'waybill_replicas_differ{job="waybill", instance="a"}', values: 0x22}
      - {series: 'waybill_deletes_files{job="waybill", instance="a"}', values: 0x5 1x16}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[20m])', eval_time: 20m, exp_samples: []}

  - name: A cluster with every trouble raises every alert
    interval: 1m
    input_series:
      - {series: 'waybill_has_leader{job="waybill", instance="a"}', values: 0+0x22}
      - {series: 'up{job="waybill", instance="b"}', values: 0+0x22}
      - {series: 'waybill_term{job="waybill", instance="a"}', values: 1+1x22}
      - {series: 'waybill_requests_seconds_count{job="waybill", outcome="unknown"}', values: 0+5x22}
      - {series: 'waybill_requests_seconds_count{job="waybill", outcome="shed"}', values: 0+5x22}
      - {series: 'waybill_writer_wait_seconds_bucket{job="waybill", le="1.0"}', values: 0+90x22}
      - {series: 'waybill_writer_wait_seconds_bucket{job="waybill", le="3.0"}', values: 0+100x22}
      - {series: 'waybill_writer_wait_seconds_bucket{job="waybill", le="+Inf"}', values: 0+100x22}
      - {series: 'waybill_log_sync_seconds_sum{job="waybill", instance="a"}', values: 0+30x22}
      - {series: 'waybill_log_sync_seconds_count{job="waybill", instance="a"}', values: 0+300x22}
      - {series: 'waybill_disk_free_bytes{job="waybill", instance="a"}', values: 10x22}
      - {series: 'waybill_disk_total_bytes{job="waybill", instance="a"}', values: 100x22}
      - {series: 'waybill_storage_silence_seconds{job="waybill", instance="a"}', values: 0+60x22}
      - {series: 'waybill_replicas_differ{job="waybill", instance="a"}', values: 1x22}
      - {series: 'waybill_deletes_files{job="waybill", instance="a"}', values: 0x22}
      - {series: 'waybill_invariants_broken_total{job="waybill", instance="a"}', values: 0x15 1x7}
      - {series: 'waybill_collector_overdue_seconds{job="waybill", instance="a"}', values: 30000+60x22}
      - {series: 'waybill_forked_tables{job="waybill", instance="a"}', values: 1x22}
      - {series: 'waybill_unwatched_tables{job="waybill", instance="a"}', values: 1x22}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 20m
        exp_samples: [{value: 15}]

  - name: A cluster whose nodes are all down has no leader
    interval: 1m
    input_series:
      - {series: 'up{job="waybill", instance="a"}', values: 0x5}
      - {series: 'up{job="waybill", instance="b"}', values: 0x5}
    promql_expr_test:
      - expr: count(ALERTS{alertname="WaybillNoLeader", alertstate="firing"})
        eval_time: 2m
        exp_samples: [{value: 1}]

  - name: A renewal that stays refused is reported, and one that was caught half-written is not
    interval: 1m
    input_series:
      - {series: 'waybill_certificate_refused{job="waybill", instance="a"}', values: 0 1x10}
      - {series: 'waybill_certificate_refused{job="waybill", instance="b"}', values: 0x6 1 0x3}
      - {series: 'waybill_certificate_life_used_ratio{job="waybill", instance="a"}', values: 0.7x8 0.96x2}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname=~"WaybillCertificate.*", alertstate="firing"})', eval_time: 7m, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname=~"WaybillCertificate.*", alertstate="firing"})', eval_time: 10m, exp_samples: [{value: 2}]}

  - name: A table that fills its metadata file in ten hours is reported with seven left, and again with over three
    interval: 1m
    input_series:
      - {series: 'waybill_ready{job="waybill", instance="a"}', values: 1x400}
      - {series: 'waybill_health_worst_score{job="waybill", instance="a", finding="metadata-limit"}', values: 0x149 1+0.00667x250}
      - {series: 'waybill_ready{job="waybill", instance="b"}', values: 1x400}
      - {series: 'waybill_health_worst_score{job="waybill", instance="b", finding="metadata-limit"}', values: NaN}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname=~"WaybillMetadata.*", alertstate="firing"})', eval_time: 2h, exp_samples: []}
      - {expr: 'count(ALERTS{alertname=~"WaybillMetadataGrowing", alertstate="firing"})', eval_time: 3h, exp_samples: [{value: 1}]}
      - {expr: 'count(ALERTS{alertname=~"WaybillMetadataNearLimit", alertstate="firing"})', eval_time: 5h, exp_samples: []}
      - {expr: 'count(ALERTS{alertname=~"WaybillMetadataNearLimit", alertstate="firing"})', eval_time: 6h5m, exp_samples: [{value: 1}]}

  - name: Tables that nobody tends raise alerts, unless the node that says so is out of date
    interval: 1m
    input_series:
      - {series: 'waybill_ready{job="waybill", instance="a"}', values: 1x70 0x20}
      - {series: 'waybill_health_worst_score{job="waybill", instance="a", finding="small-files"}', values: 1200x90}
      - {series: 'waybill_health_worst_score{job="waybill", instance="a", finding="delete-files"}', values: 30x90}
      - {series: 'waybill_health_tables{job="waybill", instance="a", finding="stranded-files"}', values: 2x90}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname=~"WaybillCompactionBehind|WaybillFilesStranded", alertstate="firing"})', eval_time: 65m, exp_samples: [{value: 2}]}
      - {expr: 'count(ALERTS{alertname=~"WaybillCompactionBehind|WaybillFilesStranded", alertstate="firing"})', eval_time: 80m, exp_samples: []}
