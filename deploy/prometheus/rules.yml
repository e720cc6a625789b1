# Each selector transfers all readings in its range at every evaluation, so the ranges are short.
# They exceed 10 minutes, because a plain selector looks back only 5 and would miss 10-minute data.
groups:
  - name: turbines
    rules:
      - record: farm:power:sum
        expr: sum by (farm) (last_over_time(power[15m]))

      - alert: BearingHot
        expr: last_over_time(bearing_temperature[15m]) > 90
        for: 30m
        keep_firing_for: 15m # A failed read looks like an empty answer, which would resolve the alert.
        annotations:
          summary: "The bearing of {{ $labels.turbine }} is at {{ $value }} °C"

      # Prometheus treats a failed remote read as a warning, and evaluates the rules without the readings.
      - alert: ReadingsUnavailable
        expr: absent_over_time(power[15m])
        for: 2m
        annotations:
          summary: The rules see no readings. Either sensorlog is unreachable, or no turbine has reported
