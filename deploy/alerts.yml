# Prometheus alert rules. They expect one scrape job for each cluster, with a name that starts with "waybill".
groups:
  - name: waybill
    rules:
      - alert: WaybillNoLeader
        expr: max by (job) (waybill_has_leader) == 0 or max by (job) (up{job=~"waybill.*"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No node has a leader, so commits and loads are refused. Bring back a majority of the voters.

      - alert: WaybillNodeNotServing
        expr: up{job=~"waybill.*"} == 0 or waybill_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready. `waybill cluster status` and its log say why."

      - alert: WaybillCertificateRefused
        expr: waybill_certificate_refused == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use its new TLS files, and would not start on them. Its log says why."

      - alert: WaybillCertificateExpiring
        expr: waybill_certificate_life_used_ratio > 0.95
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} has under a twentieth of its life left. Renew it."

      - alert: WaybillFrequentElections
        expr: max by (job) (changes(waybill_term[15m])) >= 4
        labels: {severity: warning}
        annotations:
          summary: Four or more elections in 15 minutes. Look for a slow disk, long pauses or a poor network.

      - alert: WaybillUnknownOutcomes
        expr: sum by (job) (rate(waybill_requests_seconds_count{outcome="unknown"}[2m])) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: Requests are ending in 5xx. Check the object store and the nodes' logs.

      - alert: WaybillOverloaded
        expr: sum by (job) (rate(waybill_requests_seconds_count{outcome="shed"}[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Requests are being turned away with 429. Add a non-voting node.

      - alert: WaybillWritersWaiting
        expr: histogram_quantile(0.99, sum by (job, le) (rate(waybill_writer_wait_seconds_bucket[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: One commit in a hundred waits over a second. `waybill table top` shows where.

      - alert: WaybillSlowDisk
        expr: rate(waybill_log_sync_seconds_sum[5m]) / rate(waybill_log_sync_seconds_count[5m]) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A log sync takes over 50 ms on average on {{ $labels.instance }}, and commits wait for it."

      - alert: WaybillStorageUnreachable
        expr: waybill_storage_silence_seconds > 30
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write to the warehouse. Its log says why."

      - alert: WaybillReplicasDiffer
        expr: max by (job) (waybill_replicas_differ) == 1
        labels: {severity: critical}
        annotations:
          summary: The replicas' hashes differed. Follow "Damage" in the manual, then run `waybill cluster hash`.

      - alert: WaybillInvariantBroken
        expr: increase(waybill_invariants_broken_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} stopped a change because of a bug of its own. Report the error in its log."

      - alert: WaybillCollectionOverdue
        expr: waybill_collector_overdue_seconds > 6 * 3600
        labels: {severity: warning}
        annotations:
          summary: "A managed table on {{ $labels.instance }} still has files that should be gone. The node's log names it."

      - alert: WaybillTableForked
        expr: max by (job) (waybill_forked_tables) > 0
        labels: {severity: critical}
        annotations:
          summary: "The old catalog has taken commits to a table since its cut-over. `waybill cut-over status` names it."

      - alert: WaybillSourceUnwatched
        expr: sum by (job) (waybill_unwatched_tables) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The old catalog does not answer, so a fork would go unseen. If it is gone, run `waybill cut-over forget --force '*'`."

      - alert: WaybillNotTakenOver
        expr: min by (job) (waybill_deletes_files) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: This cluster was restored or replaced, and deletes no files. A drill takes no commits either. If the other one is gone for good, run `waybill cluster take-over`.

      - alert: WaybillArchiveBehind
        expr: min by (job) (waybill_archive_lag_seconds and waybill_archive_enabled == 1 and waybill_ready == 1) > 10
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The archive is behind, so a loss of all disks would cost more commits, and drops and deletions wait. The leader's log says why.

      - alert: WaybillNoArchive
        expr: waybill_archive_enabled == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no archive.location, so a loss of all disks would cost every commit since the last backup."

      - alert: WaybillDiskFilling
        expr: waybill_disk_free_bytes / waybill_disk_total_bytes < 0.15
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has under 15% of its disk left. A node halts when its disk is full."

      # This finding's score is 1 at a quarter of the limit, and 4 at the limit.
      - alert: WaybillMetadataGrowing
        expr: max by (job) (waybill_health_worst_score{finding="metadata-limit"} and ignoring (finding) waybill_ready == 1) >= 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A table's metadata file has passed a quarter of its limit. `waybill table health` names the table and the remedy.

      - alert: WaybillMetadataNearLimit
        expr: max by (job) (waybill_health_worst_score{finding="metadata-limit"} and ignoring (finding) waybill_ready == 1) >= 2.4
        labels: {severity: critical}
        annotations:
          summary: A table's metadata file has passed 60% of the limit, at which stock clients lose the table. Run `waybill table health`.

      - alert: WaybillCompactionBehind
        expr: max by (job, finding) (waybill_health_worst_score{finding=~"small-files|delete-files|manifests"} and ignoring (finding) waybill_ready == 1) >= 1000
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "A table has 1,000 times the threshold for {{ $labels.finding }}. See what waybill upkeep status says of it, or run the compaction job."

      - alert: WaybillFilesStranded
        expr: max by (job) (waybill_health_tables{finding="stranded-files"} and ignoring (finding) waybill_ready == 1) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Expiry leaves removed data files in storage, erased rows too. `waybill table health --finding stranded-files` names the tables.
