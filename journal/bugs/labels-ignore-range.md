# `labels` and `label/NAME/values` ignored `start` and `end`

**Found by** a model's review of the manual, which stated it as a limit.

**Symptom.** Grafana offered turbines and sensors that had nothing in the dashboard's range.

**Cause.** Both came from the index alone.

**Fix.** With a range, a series counts only if it has a reading or a rollup there, as in `series`. A series is read only if it would add a text. It is a flag of the request, because the native API lists label names with a range too, for its CSV header, and needs all of them.

**Cost.** A request with a range visits every matching source.

**Left as it is.** A plain selector looks back 5 minutes, and so misses 10-minute data half of the time. Prometheus does the same on the same samples.

**Test.** `TestLabelsAreListedWithinTheRange`.
