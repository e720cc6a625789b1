# Scrapes a node, and writes all samples to sensorlog.
scrape_configs:
  - job_name: sensorlog
    scrape_interval: 5s
    static_configs:
      - targets: ["127.0.0.1:8086"]

remote_write:
  # One entry is enough: the node forwards to the shards. While it is down, Prometheus
  # retries from its write-ahead log, which holds about two hours. A load balancer avoids that wait.
  - url: http://127.0.0.1:8086/api/v1/write
    # authorization:
    #   credentials_file: /etc/prometheus/sensorlog.token
    metadata_config:
      send: false # sensorlog does not store it.
    queue_config:
      batch_send_deadline: 1s
