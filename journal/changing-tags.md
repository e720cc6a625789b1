# Changing a tag

**Problem.** A new `owner` starts new series. The last value of each old one is then held for `max_gap`, beside its successor's: an hour at 1,000 kW gave 1,166 kWh.

**Decision.** A series ends where its successor begins. The operator names the successor, and `sensorlog end-series` writes a staleness marker at its first reading.
Markers already end values in readings, rollups, caches and PromQL, so no query changed. Each series gets its own time, because gateways do not switch at once.

| Option | Why not |
|---|---|
| A later series of the same turbine and field ends the earlier one | `inverter=2` beside `inverter=1` has the same readings as `owner=b` after `owner=a`. Legitimate sources would lose energy silently |
| The same, if the earlier one never reports again | An answer would change when a silent source returns, and every cached result would depend on other series. A renamed turbine is on another shard, and shares no tag with its successor |
| Hold no value after the last reading of a series | A signal that is sent on change would lose its present value, and a turbine in an outage would gain energy when it returns |
| Tags that are declared descriptive, and no part of the identity | A new data model. It would not cover a renamed turbine either |
| Relabel the history | The seller's energy would become the buyer's. Export and import can do that already |

**Limits.** With `interpolation=linear`, nothing was counted twice, and the interval between the two series stays uncovered.
Wrong guesses: that series without a measurement come only from Prometheus, which writes its own markers (imports have them too), and that a series whose last reading is a string holds no number.
It makes at least one query per series. Its speed was not measured.

**Tests.** `TestEndedSeriesHoldsItsValueUntilItsSuccessorBegins`, `TestEndSeriesEndsNumbersAndStrings`.
