# Copy to /etc/grafana/provisioning/dashboards/, and fleet.json to the path below.
apiVersion: 1
providers:
  - name: sensorlog
    type: file
    options:
      path: /var/lib/grafana/dashboards/sensorlog
