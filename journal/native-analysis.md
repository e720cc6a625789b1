# Native analysis

Power curves, rankings and availability needed an export and a script. Each option below was decided by reasoning; no alternative was built or timed.

| Decision | Alternative | Reason |
|---|---|---|
| Another sensor is followed by a cursor over `iter.Pull`, one chunk at a time | Load the sensor's range | Memory does not depend on the range |
| Sketch bins are 0.1% wide, and the result is the shortest decimal in its bin | The center of a bin of 0.2% | A state of 4 returns as 4. It doubles the bins |
| `Bucket` has a pointer to its sketch | A second kind of bucket | Groups, relays and retries stay one mechanism. The garbage collector now scans buckets; that cost is not measured |
| States are groups with the label `_state` | Their own operation | They merge like any group, but must fit in memory |
| States read every reading | Rollups whose minimum equals their maximum | Rollups omit strings, so they cannot prove that a series held one state. A year at 2 Hz needs such a proof, which [was added later](states-from-rollups.md) |
| The coordinator ranks, in memory for twice the limit | A limit on each shard | Groups are complete only there |
| A request with an analysis has protocol version 3 | Further bytes in version 2 | Release 0.5.0 ignores further bytes |

## A median against a mean

A test found `p50` of 670 fields 47 times as slow as their `mean`. The guess was the sketch. It was mostly the read: an analysis read each series with a call of its own, which decoded all block headers
and searched all memtable rows again. `gaps` did the same, and `where` and `bin_by` also read their sensor again for each series.

| Change | |
|---|---|
| `Reader.AnnounceFields` | Reads of single fields share the source's fragments and headers. Scans do not, because further fragments would make more rollups stale |
| Copies of the other sensors | They may take 4 KiB per selected field, up to 16 MiB. A longer sensor is read for each series, as before |
| Own counts in place of the library's paginated store | That store sorted its buffer at each doubling, on the shard and again on the coordinator. Keys are now appended until one array of counts is smaller. Bins, encoding and answers are the same |

Seconds for 1 million readings of 670 fields in a memtable, on one node. `mean` takes 0.01. The first and last columns alternated, and their answers are equal byte for byte:

| | Before | Announced fields | Also copies and counts |
|---|---|---|---|
| `p50` | 0.65, 0.60, 0.67 | 0.12, 0.12 | 0.10, 0.12, 0.08 |
| `gaps` | 0.50, 0.46, 0.51 | 0.01, 0.01 | 0.02, 0.01, 0.03 |
| `where` | 1.49, 1.39, 1.44 | 1.01, 1.01 | 0.04, 0.04, 0.05 |
| `bin_by` | 1.41, 1.38, 1.44 | 1.06, 1.04 | 0.04, 0.05, 0.04 |

With 10 million readings, `p50` takes 0.24 s. By 7 minutes it takes 0.68 s, against 1.67 s with announced fields alone; half of that is the one sort of each bucket's keys.
For 100 million readings of 67 fields, `p50` went from 3.18, 3.36 and 3.00 s to 2.04, 2.01 and 1.90, beside 0.7 s for means from readings. A mean from rollups stays far cheaper, since percentiles have none.

InfluxQL's `median` and `percentile`, and PromQL's `quantile_over_time`, already select in linear time, and are unchanged. The former take 80 to 210 ns and 24 bytes per reading, so 10 million readings in one
statement exceed the query memory of a node with 2 GiB. The latter takes 0.2 to 0.3 s for 5 million.
