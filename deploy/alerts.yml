# Prometheus alert rules for one cluster whose nodes are scraped as job "sensorlog".
# Check them with: promtool test rules deploy/alerts_test.yml
groups:
  - name: sensorlog
    rules:
      - alert: SensorlogShardUnavailable
        expr: max(sensorlog_cluster_leaderless_shards) > 0 or max(sensorlog_replicas_without_leader) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Shards have no leader, and refuse writes. Run sensorlog status."}
      - alert: SensorlogWritesRefused
        expr: sum(rate(sensorlog_ingest_requests_total{result=~"rejected|unknown"}[5m])) / sum(rate(sensorlog_ingest_requests_total[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "More than 1% of writes are answered with 503."}
      - alert: SensorlogDiskFailing
        expr: increase(sensorlog_wal_failed_syncs_total[5m]) > 0 or sensorlog_replicas_damaged > 0 or increase(sensorlog_malformed_entries_total[5m]) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot write its log, or has damaged files or log entries."}
      - alert: SensorlogNodeDown
        expr: up{job="sensorlog"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is down."}
      - alert: SensorlogShardDegraded
        expr: max(sensorlog_cluster_degraded_shards) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "Shards have fewer than 3 working replicas."}
      - alert: SensorlogNoController
        expr: max(sensorlog_cluster_controller) == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The metadata group has no leader: nodes cannot join, and nothing heals."}
      - alert: SensorlogReplicaRecovering
        expr: sensorlog_replicas{kind="recovering"} > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has replicas that do not vote. Run sensorlog status."}
      - alert: SensorlogDiskFillsWithinWeek
        expr: predict_linear(sensorlog_data_directory_free_bytes[6h], 7 * 86400) < 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "At the current rate, the disk of {{ $labels.instance }} is full within 7 days."}
      - alert: SensorlogDiskFillsWithinHours
        expr: sensorlog_data_directory_seconds_until_full < 6 * 3600
        for: 15m
        labels: {severity: critical}
        annotations: {summary: "At the rate of the last hour, {{ $labels.instance }} refuses writes within 6 hours. Run sensorlog status."}
      - alert: SensorlogObjectsLost
        expr: sensorlog_tiering_lost_objects > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has found missing or damaged objects. Run sensorlog tiering."}
      - alert: SensorlogTieringFailing
        expr: sensorlog_tiering_failing > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot use the object store, so its disk fills. Run sensorlog tiering."}
      - alert: SensorlogWritesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(sensorlog_ingest_request_duration_seconds_bucket[5m]))) > 0.5
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The p99 acknowledgment latency is above 500 ms."}
      - alert: SensorlogCertificateExpires
        expr: sensorlog_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: {severity: warning}
        annotations: {summary: "The {{ $labels.listener }} certificate of {{ $labels.instance }} expires within 21 days."}
