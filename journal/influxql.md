# InfluxQL on the query service

## Problem

Writers could move from InfluxDB with a new URL, but every dashboard had to be rewritten. InfluxQL differs from the native API in three ways that decide the design:
its series are sorted by tags and its rows by time across sources, a name may be a tag or a field, and a condition may name other fields.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Evaluation | Our own, over `query.Service`, with InfluxData's parser | InfluxDB's query package: it wants an ordered iterator per series and a schema per statement, and cannot use rollups |
| Order in bounded memory | Read everything, up to 32 MiB. Past that, read again by groups, and a large group by time | An ordered merge in the protocol between nodes: a new operation, a format gate, and snapshots held for a slow client |
| Tag or field | Only a name that is compared with text needs the schema. That a measurement has a tag is cached for a minute | A lookup per statement reads all shards for a panel of one turbine. A cache of the whole schema gives wrong answers after a write |
| Strings | Push down first. A field without any number is then read as rows | Looking up types first, for the same reason |
| `first` | Series are merged on the first node | The shards resolve a tie to the least value, and InfluxDB to the greatest |
| A sole `max` | The shards find its bucket, whose readings give its time | Reading all readings. Rollups lack the time of an extreme |
| `tz` | An offset where that is constant, calendar days, or finer buckets that are merged | |
| An edge inside an expired rollup | Widened, with a warning in `messages` | An error: Grafana cannot choose its edges |

The price of slices is that the first 32 MiB are read twice. At first a large statement was [no snapshot](statement-snapshots.md) either.

## Comparison with InfluxDB 1.6

The first run differed in 213 of 900 queries, mostly through one wrong check. The last ones, 13,500 queries on nine data sets and 7,200 after further forms were added, differ in none.
Wrong guesses that it found: a missing boolean is not `false`; `fill` also applies to the cell of a transformation that has no point; a repeated hour joins the open bucket;
`integral` without an interval is at time 0.

The generator avoids defects of 1.6 that were not copied: `abs` keeps the sign of an integer; `LIMIT` applies to each function, so 7 can give 11 rows; `fill(previous)` carries over
between series; a subquery's first bucket keeps only one series if it starts before the range; `time(1d, 6h)` has an extra bucket where the clocks change. Copying the subquery's
behavior as "drop that bucket" was tried, and differed more. Subqueries with `fill` or a transformation come out misordered, so the reference stores them with `INTO` first.

## Faults

`TestInfluxQLPanelsDuringFaults` passed at first, and then failed in three of five runs. The one whose log was kept had two wrong answers:

- `GROUP BY *` listed the tags before a measurement's first write, and then read that write into a group without tags. Now a source with a tag that was not listed is omitted: it was created during the request.
- A day's mean matched no version of the data. The nodes had 64 MiB, so a slice held 35,000 readings, and probably a write fell between two slices of that day. Slices now end with buckets.
  A larger bucket is still divided, and the model cannot check that, so the test's nodes got 512 MiB. They have 64 MiB again since the shards [hold their snapshots](statement-snapshots.md).

## Speed

`bench/compare-influxql.sh`, one node against InfluxDB on the same ten cores, alternately in three rounds. These are wall times on a machine with a load of 80 to 100, so only large ratios mean much.
Large: 31 million readings of 300 turbines, 14 days. InfluxDB dropped about 2,000 live lines for a type conflict. Small: 1.3 million readings of 10 turbines, which InfluxDB probably still held in its write cache.
"Repeated" allows the result caches, as a refreshing dashboard does. The other columns defeat them.

| Query | Large, ms (worst) | InfluxDB, ms | Ratio | Repeated | Small |
|---|---|---|---|---|---|
| variable | 0.42 (4.0) | 0.64 | 1.5 | 1.6 | 1.5 |
| stat-last | 0.31 (3.2) | 1.04 | 3.3 | 4.6 | 30.4 |
| turbine-last-all | 6.45 (11.5) | 27.36 | 4.2 | 4.4 | 8.4 |
| farm-last | 0.69 (3.5) | 19.61 | 28.6 | 50.7 | 64.3 |
| farm-live | 8.86 (24.6) | 25.29 | 2.9 | 9.1 | 10.7 |
| fleet-live | 29.91 (71.9) | 72.65 | 2.4 | 62.4 | 7.3 |
| sensor-raw-hour | 2.42 (11.6) | 16.36 | 6.8 | 7.4 | 17.5 |
| sensor-hour | 2.37 (10.3) | 6.20 | 2.6 | 5.6 | 7.2 |
| sensor-day | 2.68 (13.5) | 57.11 | 21.3 | 29.3 | 24.6 |
| sensor-rate-day | 2.98 (11.8) | 37.14 | 12.5 | 24.0 | 16.3 |
| sensor-all | 2.54 (3.1) | 530.30 | 208.5 | 178.2 | 30.4 |
| sensor-peak | 2.74 (4.1) | 480.58 | 175.1 | 175.6 | 27.2 |
| sensor-p95-day | 16.28 (26.8) | 110.85 | 6.8 | 7.1 | 7.8 |
| sensor-where-day | 9.03 (13.4) | 53.50 | 5.9 | 6.6 | 8.9 |
| sensor-where-all | 165.92 (188.2) | 789.20 | 4.8 | 6.5 | 6.9 |
| farm-all | 13.41 (14.8) | 544.59 | 40.6 | 43.0 | 40.6 |
| fleet-all | 11.48 (16.8) | 578.38 | 50.4 | 53.4 | 26.5 |
| fleet-median | 46.27 (54.2) | 233.08 | 5.0 | 7.7 | 8.7 |
| fleet-sum-day | 36.31 (36.8) | 99.19 | 2.7 | 3.4 | 15.2 |
| fleet-top | 13.04 (13.8) | 56.07 | 4.3 | 4.9 | 22.1 |

The worst gap was a condition on a field: 1.05 and 1.44 times InfluxDB's speed. Each row evaluated all of `WHERE`, with the regular expression on its tag (20% of the profile).

| Change | Gain |
|---|---|
| Together: terms on tags stay on the shards; comparisons with numbers filter whole columns, which are summarized without forming rows; buffers are pooled. They were not timed apart | `sensor-where-day` 50 to 9 ms, `sensor-where-all` 400 to 120 ms. Decoding and copying are now most of it |
| Percentiles hold 16 bytes per reading, not 48 | The median of 3 million readings fits in a 4 GiB node (0.44 s against 4.8 s). No measurable change of time; it came after the table |

Below the target of 5 on large data: answers under a millisecond, where HTTP is most of the time; `last(*)`, which lists the fields of all shards; first reads of live data,
which build the window cache; and subqueries by turbine, where the service copies a 200-byte bucket for each turbine and interval.
A condition on a field still moves all readings to one node. Once the shards can filter by another sensor, `summarizeFiltered` should use that.
