# Copy to /etc/grafana/provisioning/datasources/.
apiVersion: 1
datasources:
  - name: sensorlog
    uid: sensorlog
    type: prometheus
    access: proxy
    url: http://127.0.0.1:8086 # Any node, or a load balancer over all of them.
    jsonData:
      httpMethod: POST
      prometheusType: Prometheus
      prometheusVersion: 3.16.0
      timeInterval: 1s # The shortest step. Use 10m for 10-minute data.
      incrementalQuerying: false # It would hide late readings.
      manageAlerts: false
      httpHeaderName1: Authorization
    secureJsonData:
      httpHeaderValue1: Bearer $SENSORLOG_TOKEN # From Grafana's environment; needed only if the cluster has tokens.
