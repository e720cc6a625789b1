# Evaluates rules on the readings in sensorlog, and writes their results and the state of alerts back.
global:
  evaluation_interval: 1m
  # Set no external_labels. Prometheus adds them to every selector, and the readings do not have them.

rule_files: [rules.yml]

remote_read:
  # Use a load balancer's address, so that the rules see the readings while a node is down.
  - url: http://127.0.0.1:8086/api/v1/read
    read_recent: true # Otherwise Prometheus reads only what is older than its own data.
    # authorization:
    #   credentials_file: /etc/prometheus/sensorlog-read.token

remote_write:
  - url: http://127.0.0.1:8086/api/v1/write
    # authorization:
    #   credentials_file: /etc/prometheus/sensorlog-write.token
    metadata_config:
      send: false
    queue_config:
      batch_send_deadline: 1s

# alerting:
#   alertmanagers:
#     - static_configs:
#         - targets: ["127.0.0.1:9093"]
