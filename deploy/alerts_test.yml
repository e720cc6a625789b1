rule_files: [alerts.yml]
tests:
  - name: a majority is lost after 10 minutes
    interval: 1m
    input_series:
      - {series: 'sensorlog_replicas_without_leader{instance="n1"}', values: "0x10 120x20"}
      - {series: 'sensorlog_cluster_controller{instance="n1"}', values: "1x10 0x20"}
      - {series: 'sensorlog_ingest_requests_total{instance="n1",result="success"}', values: "0+600x10 6000x20"}
      - {series: 'sensorlog_ingest_requests_total{instance="n1",result="unknown"}', values: "0x10 600+600x20"}
    alert_rule_test:
      - {eval_time: 9m, alertname: SensorlogShardUnavailable, exp_alerts: []}
      - {eval_time: 9m, alertname: SensorlogNoController, exp_alerts: []}
      - {eval_time: 9m, alertname: SensorlogWritesRefused, exp_alerts: []}
      - eval_time: 20m
        alertname: SensorlogShardUnavailable
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Shards have no leader, and refuse writes. Run sensorlog status."}
      - eval_time: 20m
        alertname: SensorlogNoController
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The metadata group has no leader: nodes cannot join, and nothing heals."}
      - eval_time: 20m
        alertname: SensorlogWritesRefused
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "More than 1% of writes are answered with 503."}
  - name: only the disk that fills within a week alerts
    interval: 1m
    input_series:
      - {series: 'sensorlog_data_directory_free_bytes{instance="n1"}', values: "1000000-200x480"}
      - {series: 'sensorlog_data_directory_free_bytes{instance="n2"}', values: "1000000-20x480"}
    alert_rule_test:
      - eval_time: 8h
        alertname: SensorlogDiskFillsWithinWeek
        exp_alerts:
          - exp_labels: {severity: warning, instance: n1}
            exp_annotations: {summary: "At the current rate, the disk of n1 is full within 7 days."}
  - name: only the certificate that expires within 21 days alerts
    interval: 1m
    input_series:
      - {series: 'sensorlog_certificate_expiry_timestamp_seconds{instance="n1",listener="peer"}', values: "1728000x5"}
      - {series: 'sensorlog_certificate_expiry_timestamp_seconds{instance="n1",listener="http"}', values: "1900800x5"}
    alert_rule_test:
      - eval_time: 5m
        alertname: SensorlogCertificateExpires
        exp_alerts:
          - exp_labels: {severity: warning, instance: n1, listener: peer}
            exp_annotations: {summary: "The peer certificate of n1 expires within 21 days."}
  - name: a lost object alerts at once, and a failing object store after 15 minutes
    interval: 1m
    input_series:
      - {series: 'sensorlog_tiering_lost_objects{instance="n1"}', values: "0 1x20"}
      - {series: 'sensorlog_tiering_failing{instance="n1"}', values: "0 1x20"}
    alert_rule_test:
      - eval_time: 3m
        alertname: SensorlogObjectsLost
        exp_alerts:
          - exp_labels: {severity: critical, instance: n1}
            exp_annotations: {summary: "n1 has found missing or damaged objects. Run sensorlog tiering."}
      - eval_time: 10m
        alertname: SensorlogTieringFailing
      - eval_time: 17m
        alertname: SensorlogTieringFailing
        exp_alerts:
          - exp_labels: {severity: warning, instance: n1}
            exp_annotations: {summary: "n1 cannot use the object store, so its disk fills. Run sensorlog tiering."}
  - name: only the disk that is full within 6 hours alerts
    interval: 1m
    input_series:
      - {series: 'sensorlog_data_directory_seconds_until_full{instance="n1"}', values: "20000-60x20"}
      - {series: 'sensorlog_data_directory_seconds_until_full{instance="n2"}', values: "30000-60x20"}
    alert_rule_test:
      - eval_time: 16m
        alertname: SensorlogDiskFillsWithinHours
        exp_alerts:
          - exp_labels: {severity: critical, instance: n1}
            exp_annotations: {summary: "At the rate of the last hour, n1 refuses writes within 6 hours. Run sensorlog status."}
