# Surviving a node's failure in mid-answer

## The problem

A query must outlast a node that fails in the middle of its part, and each shard's result must be that of one snapshot.
0.5.0 had four mechanisms for this: retries of a whole request, pages held back per node, a delivery log with a digest per series, and the repetition of whole grouped, label and PromQL queries. Three tables remembered failed nodes, damaged replicas and shards without a leader.

The delivery log was created for every answer above 128 KiB from the node's own replica, which is most bytes of a farm's panel. On `fleet` with dashboards it took about 35% of all CPU time.
[The comparison before that release](cost-of-correctness-fixes.md) missed it, because it ran only `tidy`, whose farms stay below 128 KiB.
For live values the log also bought little: a second read differs from the first after any write, so the query failed anyway.

## The options

| Option | Verdict |
|---|---|
| Deliver at once, keep a copy, and digest it after a failure | Rejected. It is cheap, but a live panel would still fail after any write |
| Hold a node's whole part back in spare memory | The first fix (8377e45). It delays the first byte until the node's last shard, and the limit of 32 MiB stays per node |
| One request per shard | Not built. A fleet's query would need 40 times the requests |
| **Mark the shard of each page, and hold back one shard's result** | Chosen. A delivered shard is never read again, so writes to it do not matter |

The marks travel in the payload of keepalive frames, which a coordinator of 0.5.0 skips. So neither side needs to know the other's release. An answer without marks is one part, as that of groups is.

A result that is too large to hold back is resumed by one count and one digest, in place of 96 bytes per series. That works because every replica reads a shard's sources in the order of their IDs.
It gives up one case: a new series with readings in the range, which sorts before the position of the failure, now fails the query. The delivery log read the shard once more for it.

Whole queries are no longer repeated. Groups, label lists and PromQL results are held back without the limit of 32 MiB instead, since their client gets nothing earlier anyway.
The price: if temporary files have no room and a node then fails, a grouped query or a label list gets 503.

## Each change by itself

The machine was an AMD EPYC virtual machine with 32 vCPUs and a load average of 45 to 110 from other work. Equal runs differed by up to 30%, so the small changes are given as shares of one profile.

| Change | Measure | Before | After |
|---|---|---|---|
| Holding pages back in place of the delivery log | Million readings per CPU second, one run each | 1.01 | 1.36 |
| Local pages that are read in place | Share of `BenchmarkFarmPanel` outside the store, the catalog and printing, two runs: `fleet` | 33%, 37% | 25%, 25% |
| | The same for `narrow` | 29%, 30% | 18%, 14% |
| One multiplication per reading in the digest, in a loop without calls, in place of four | Its share of `BenchmarkRawReadings` | 18% | 13%, about 3 ns per reading |

## Whole runs

The three nodes shared four cores, and the generator had two. Each run was 30 s of half the fleet, which is too short for merges, and passed its data check.

```sh
bench/compare.sh 4 'sensorlog=OLD --memory-limit 4GiB' 'sensorlog=NEW --memory-limit 4GiB' -- --profile fleet --turbines 15000 --dashboards 500 --warm-up 15s --duration 30s
```

| Million readings per server CPU second | Alternating runs | Median |
|---|---|---|
| 0.4.0 (ef75215) | 1.49, 1.44, 1.23, 1.48 | 1.46 |
| 0a69524, with all changes above | 1.34, 1.37, 1.34, 1.31 | 1.34 |
| 0.5.0, in an earlier series beside 1.50 for 0.4.0 | 1.01 | |

**The aim of matching 0.4.0 is missed by about 8%.** In a pair of profiles before the local pages, the name checksums of writes were about 3% of the CPU time, and the added work on pages about 2%.
The rest was spread over the kernel and the replication path, and could not be told from the machine's noise.

## Held pages are cold

Profiles of the full `fleet` with 1,000 dashboards (three nodes of three cores, 18 s each, kernel included, a load average of about 100) showed where the pages cost more than in 0.4.0.
It was not the copies, which take about 1.2% of the servers' CPU time. While a shard's pages are held back, they leave the processor's cache, and the printer then stalled on each array of each record.

| Change | Measure | 0.4.0 | Before | After |
|---|---|---|---|---|
| The decoder of local pages prefetches 2 KiB ahead | Share of the servers' CPU time for printing complete parts, without sending | | 9.4% | 7.7% |
| | Of that, the two kernels for numbers and timestamps | 1.8% and more | 3.1% | 2.0% |
| One cache per node for the order and the list of field names | CPU seconds of 700 `narrow` panels, four runs side by side | | 6.3 to 7.0 | 5.0 to 5.4 |
| | Allocations per `narrow` panel | | 6,830 | 134 |

Each share is from one profile. The name cache does nothing for `fleet`, whose sources keep their order in their entries.
The single whole runs gave 1.51 million readings per CPU second for 0.4.0, 1.37 before and 1.36 after the prefetch. Under that load they cannot resolve 2%, **and they do not show that 0.4.0 is matched.**

After five minutes of data, no further change to the dashboards promised much more than 1%:

| Not built | Its whole share, which bounds the gain |
|---|---|
| Printing each distinct timestamp of a source once | 0.6% for the AVX-512 kernel, which a search for equal timestamps would hardly beat |
| Printing straight from the entries | 1.7% for the three copies |
| Taking the fleet mean's field at apply | 1.5% for advancing the windows, of which a third updates the table and would remain |
| One cached run per series for a sensor's hour | 1.0% for reading the columns and 0.6% for finding the source. Both grow with the hour's segments, and the benchmark's panels rarely repeat |

## On a quiet machine

The full `fleet` with 1,000 dashboards, three nodes of four cores, alternating runs, in millions of readings per server CPU second. Every data check passed.

| Runs | Baseline | This design | Ratio of the medians |
|---|---|---|---|
| 60 s after a preload of 3 minutes; before the prefetch | 0.4.0: 2.31, 2.34, 2.42 | 2.21, 2.28, 2.22 | 0.95 |
| 75 s after a preload of 6 minutes; with it | 0.5.0: 1.16, 1.19, 1.10 | 2.04, 1.90, 2.02 | 1.74 |

The name checksums take 2.5% of the CPU time, which is about half of the gap to 0.4.0. The rest is not identified.
The second series also timed `BenchmarkWriteStages/fleet` before and after the division of the store, which a busy machine had shown as slower. Its flush, merge, rollup and dense stages agree within their ranges.

## Tried and not kept

- **Handing a page's buffer to the cursor, in place of the copy.** The copy was 0.5% of a server's profile, but the benchmark's share went only from 25% and 25% to 25% and 23%. Presumably the encoder then takes the cache misses of the cold buffer.
- **Sorting names in a reader's buffers, and listing them in shared chunks,** in place of the name cache. It removed the same allocations, but 700 `narrow` panels took 5.9 to 6.2 s.
- **A name cache per shard that also served new entries.** On `fleet` it mostly missed, since most turbines lack a sensor or two: 1.1% of a short run's CPU time, against 0.8% for sorting.
- **Printing straight from the cache's entries** was not built. A local read can meet a damaged segment at any source, so it would need the digest again. Reading pages in place saves the copies on the decoder's side, and keeps the guarantee.

## What is left

Only a shard's result that is too large to hold back is digested while nothing fails. The node's own replica is not written to a file first, because a digest costs less than 17 bytes per reading through the page cache (an estimate).

`TestFarmPanelCost` guards the result: the panel of each profile's largest farm needs no digest, no temporary file and a bounded number of allocations.
