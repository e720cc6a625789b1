# Shard assignment: a directory instead of a hash

## The problem

On 48 one-core machines, `fleet` at 4.1 M readings/s with 1,000 dashboards fell to 1.6 M/s with `turbine` as the hash key, and to 2.8 M/s with `farm`. Without dashboards both carried it.
One key scatters a farm's batches and panels over 50 to 70 shards, and the other sends a turbine's panel to all 120. No hash narrows both, so the choice has to be remembered. docs/sharding.md describes the result.

## Where the first design was changed

| First design | Built | Why |
|---|---|---|
| A group of its own | Records in the metadata group | No new placement, formation or recovery code. Both are off the path of known turbines |
| Names as keys | 64-bit hashes | A collision only puts two turbines on one shard, or merges two farms' lists. Entries have a fixed size |
| The first shard keeps a copy of the farm's list | It keeps only the length, as a catalog source without fields | The list only grows, so "is there a longer one" is one lookup in a grow-only set. Segments, transfers and backups carry it with no format change |
| A separate epoch on each request | The high half of the existing shard epoch | The source cache, the Go client and the leader's check already handled a changed epoch |
| Deletions carry the epoch | They do not | Data never moves, so a list from a leader read covers every earlier write |
| A backup copies the directory last | A restore rebuilds it from the shards | One mechanism for restore, forced recovery and reclaiming. A backup fails if its shards are in different epochs |
| A restarted node needs its cache on disk | It reads the catalogs while the directory is down | That also serves turbines that the node has never seen |
| Catalogs record each turbine's epoch | A rebuild records the turbines that it kept; any other is of the rebuild's epoch | Nothing is added to the write path. Deriving it from the order of source IDs fails once a deletion frees a turbine's oldest source |
| 128 turbines, closing at 1.4 times the mean | 112 and 1.3 | See Placement |

## Faults in the rules and in the first code

1. **One request, one epoch** (reasoning). Resolving every line first is not enough. A retry with one cached route from before a rebuild and one fresh route commits (shard, new generation) for half of its turbines.
   The next retry adds the other, and is taken for a duplicate. A node now refuses a request whose routes span epochs, and the client splits all unfinished rows again.
2. **Markers after a forced recovery** (reasoning). A deposed leader could renew a farm's markers with a short list. The leader now reads the known shard epochs before it confirms its leadership.
3. **A restore brought deleted readings back** (an existing lifecycle test). The rebuild dropped a deleted turbine; a gateway's retry then got a new generation, whose ID no shard knew.
   Wrong guess: that a rebuild may always forget a turbine without series. A deletion now records the names, and only an operator's rebuild drops them. That one kept this effect until [deleted turbines kept their shard](#deleted-turbines).
4. **A turbine on two shards** (simulation, 2 of 830 seeds). A turbine was deleted, reclaimed and reassigned; a forced recovery then chose a replica without the deletion. Reclaiming now needs the deletion on every replica.
5. **A rebuild that never ended** (simulation, 3 of 930 seeds). One lost proposal used a step's whole timeout. Steps now repeat.
6. **Markers were defined outside the catalog's mutex** (review), so a concurrent compaction could lose one.
7. **An earlier release's `backup` command omitted the locality key** (reasoning), and its restore would have looked for turbines by hash. Nodes now refuse it.
8. **A 204 for a line that was never stored** (simulation, 2 of 5,000 seeds). A full directory refused one line and the shard stored the others; after room was made, the retry was taken for a duplicate.
   I had seen this and judged it too rare. Another key for the partial batch would apply lines twice instead. The first fix refused a batch with an ID whole, with 503, so one wrong name held back its batch. Shards now [record the omitted lines](partial-batches.md).

At 2e54e51, seeds 1,000 to 2,499 pass, and each of the ten mutants in `directory_mutants_test.go` is detected.

## Deleted turbines

An operator's rebuild forgot deleted turbines, and the retry of one of their batches was stored again under a new generation. The simulation excused that case; without the excuse at least 5 of its 60 seeds failed.

| Option | Why not, or why |
|---|---|
| Ask every shard whether it once held a new turbine | Every first write would need all shards |
| Forget a turbine once retention has passed its batches | By default nothing expires |
| A truncated hash or a filter of the forgotten names | Two deleted turbines of different shards would collide, and one would lose its batch IDs |
| **Keep its destination, with weight 0** | Chosen. It takes no entry and no load, and 0.3.0 reads the record as an ordinary assignment |

The shards' markers already kept these names for good. Deleted turbines beyond a further `--directory-limit` count again, so the table stays within twice the limit.
There is now one kind of rebuild, and it no longer needs every replica. The churn workload lost the series with which it had protected its turbines from being forgotten.

## The collapse of an empty cluster

The first version (d180cb6) made one call per request, each on its own connection, and the leader wrote the markers. On one machine that worked. On 48 one-core machines an empty cluster carried 0.1 M/s for two minutes:
the leader had 700 calls in flight, spent its core on accepting connections that timed out after 1.2 s, and lost its leadership ten times. With warm caches the same load ran at 4.0 M/s.

b9cb7c7 changed three things together, so their separate gains are not known: one shared and paced call per node; √N relays above 16 nodes; and markers written by the asking node.
The last is needed by the first, since otherwise one unavailable first shard would fail everyone's shared call. In the simulation, a node whose relays were all dead never got an answer; its last relay is now itself.
At 2e54e51, 20 nodes on one busy machine assigned and stored 300,000 turbines of one series in 2.6 s, with no failed request.
Not built: sending assignments ahead of demand. In a large cluster each node's first read of a turbine therefore costs a call.

## Placement

`go test ./internal/directory -v -run Placement` assigns each generated fleet from its first requests, and judges the result by the true rates. Shards per batch; heaviest shard over the mean. 120 shards, and 1,000 in the last row.

| Fleet | Hash of `turbine` | Hash of `farm` | Groups of 64 | **112** | 128 | 256 |
|---|---|---|---|---|---|---|
| fleet | 50.38; 1.17 | 1.00; 6.99 | 2.40; 1.25 | 1.68; 1.30 | 1.54; 1.47 | 1.18; 1.89 |
| fleet, seed 2 | 54.91; 1.18 | 1.00; 5.56 | 2.62; 1.38 | 1.75; 1.48 | 1.62; 1.56 | 1.19; 1.84 |
| fleet, seed 3 | 47.97; 1.15 | 1.00; 6.70 | 2.29; 1.27 | 1.63; 1.33 | 1.54; 1.53 | 1.15; 1.78 |
| fleet in random order | 50.38; 1.17 | 1.00; 6.99 | 2.47; 1.33 | 1.79; 1.65 | 1.62; 1.52 | 1.18; 2.89 |
| a tenth in one farm | 50.38; 1.17 | 1.00; 13.20 | 2.50; 1.30 | 1.78; 1.37 | 1.65; 1.45 | 1.27; 1.74 |
| tidy | 67.85; 1.15 | 1.00; 3.20 | 2.00; 1.13 | 1.13; 1.21 | 1.13; 1.21 | 1.00; 1.20 |
| narrow | 13.52; 1.15 | 1.00; 3.20 | 1.58; 1.16 | 1.36; 1.29 | 1.30; 1.30 | 1.00; 1.20 |
| vibration | 1.00; 12.98 | 1.00; 17.73 | 1.00; 8.86 | 1.00; 8.86 | 1.00; 8.86 | 1.00; 8.86 |
| 2,000 turbines | 49.89; 1.85 | 1.00; 22.54 | 1.98; 5.62 | 1.53; 9.65 | 1.37; 11.06 | 1.03; 21.27 |
| 300,000 turbines | 94.34; 1.21 | 1.00; 6.92 | 2.37; 1.31 | 1.65; 1.48 | 1.55; 1.45 | 1.18; 2.28 |

With 128, a factor of 1.4 and a least weight of 64, `fleet` had an imbalance of 1.47 to 1.70, above the target of 1.5. A group of 128 is half of a shard's share, so the last groups alone can give 1.5.
Tried on top: a least weight of 32 (1.52 to 1.56) or 16 (1.41 to 1.51); a factor of 1.2 (about the same, and `tidy` splits more farms); counting distinct series (1.41 to 1.61); a rate estimate with one more sample step (no gain).
With the true rates as weights, every `fleet` case gives 1.27 to 1.30. So the rest is the error of estimating a rate from one request, and the miss in random order (1.65) needs measured load. 112 still holds a farm of 100 whole.

## What locality costs

`bench/locality.sh`: 24 nodes of one core each on one 32-vCPU machine, 120 shards, no dashboards, 4 M readings/s (`vibration` 1.4 M/s), an empty cluster, 4 s and then 8 s measured. No run had a 503.
The first figure is of fddfa82, with the data check except in the growth case. Further ones are of 105cf89, without it. The host was contended in the second run of the first three cases. A dash is a run that the time limit cut off.

| Case | Figure | Hash of `turbine` | Hash of `farm` | Groups of 112 | Groups of 56 |
|---|---|---|---|---|---|
| `fleet` | Million per CPU second | 1.26, 0.57, 0.81 | 2.18, 1.47, 2.03 | 2.52, 1.62, 1.89 | –, 1.46, 1.99 |
| | p50, ms | 19, 58, 35 | 4, 14, 8 | 20, 29, 26 | –, 29, 22 |
| | p99, ms | 38, 155, 90 | 36, 67, 40 | 39, 65, 46 | –, 66, 43 |
| | p99 in the first second | 65, 230, 105 | 53, 118, 98 | 109, 322, 216 | –, 338, 140 |
| One farm's backlog | Million readings of it in 12 s | 84, 14, 63 | 91, 44, 80 | 88, 63, 100 | –, 80, 93 |
| | p99 of live writes | 48, 232, 82 | 43, 79, 49 | 60, 91, 55 | –, 65, 48 |
| 2,000 turbines | Million per CPU second | 1.35, 0.93, 1.52 | 2.19, 2.37, 2.49 | 2.29, 2.03, 2.29 | 2.04, 1.97, 2.41 |
| | p99 | 38, 59, 37 | 36, 35, 35 | 113, 37, 36 | 39, 40, 37 |
| `vibration` | Million per CPU second; p99 | 2.67; 10 | 3.36; 8 | 2.99; 11 | 2.77; 9 |
| A farm grows tenfold | The same | 1.02; 41 | 1.85; 39 | 1.99; 41 | 1.88; 42 |
| A tenth in one farm | The same | 1.50; 38 | 2.08; 39 | 2.06; 42 | 1.96; 42 |

- The directory is about as efficient as hashing the farm, and twice as efficient as hashing the turbine on `fleet`.
- **First writes are slower:** the p99 of the first second is 1.4 to 2.1 times that with the turbine's hash. They wait for a call, a commit and sometimes a marker. It is paid once per turbine, and left.
- **A backlog is not slower than with the turbine's hash** in these runs, against my guess: 5 to 8 M readings/s, or an hour of 100 turbines in 6 to 10 s. The live p99 is 9 to 26 ms above that of `fleet`. The next section has a complete drain.
- **The median is 2 to 5 times that of the farm's hash** on `fleet`. The likely cause is that more nodes hold writes for the batch delay; it was not profiled.
- **A small fleet is uneven:** 2,000 turbines fill few of 120 shards, and the heaviest has 9.7 times the mean. That is about one group, and no node exceeded 13% of its core. One p99 of 113 ms did not recur.
- None of the uneven cases came near saturating a node, so they show no loss at this rate, and not where the limit is. Groups of 56 gain nothing clear, and raise the shards per batch above 2.

## A complete backlog, and its neighbors

At 6d49849: 9 nodes of one core each, 120 shards, `reconnect` with 15,000 turbines at 2.0 M readings/s, no data check. One farm of 83 turbines uploads two hours, 47.8 M readings in 480 batches, 8 at a time.
A temporary change to the load generator logged each batch with its gateway, and asked the cluster for each gateway's shards. Two runs each, alternately. The processes had cores of their own,
but the machine had a load of 90 to 180 and one shared disk. No run had a 503. A latency is that of live batches, in ms: those due during the drain, and in parentheses those from 2 s after it.

| | Directory, groups of 112 | Hash of `farm` | Hash of `turbine` |
|---|---|---|---|
| Shards of the backlog | 1 | 1 | 57 |
| Drain time, s | 6.2, 6.5 | 3.2, 2.9 | 5.3, 5.4 |
| p99 of farms that share a shard with it | 61 (34), 404 (70) | 46 (44), 56 (37) | 91 (107), 66 (44) |
| Of farms that share only a node | 80 (38), 250 (66) | 46 (41), 47 (39) | None: all share a shard |
| Of the other farms | 58 (38), 224 (65) | 54 (44), 44 (40) | None |

- **The directory drains half as fast as the farm's hash,** although both use one shard, and a fifth slower than the turbine's hash. The cause was not profiled. With 8 batches in flight the drain time follows their latency,
  so the higher median above may be the same effect.
- Under the directory, the p99 of all three classes rises during the drain: 1.5 to 2.1 times in the first run, and 3.4 to 5.8 times in the second. The farms that share nothing rise almost as much as the neighbors.
  Here they still share the disk and the receiving nodes, so this does not show what separate machines would isolate.
- The first row of latencies has only 15 to 31 batches under the directory and the farm's hash, so its p99 is their maximum. The other figures have 230 to 1,300.

## Reads during an outage of a large cluster, and bulk lookups

Above 16 nodes a read of an uncached name got 503 until its own node had read every catalog, which began after 5.5 s on 984 nodes. A model's review of the rules found no lost, doubled or missed reading, and one more gap:
a leader that answers but cannot commit, for example with full disks, failed every lookup and started no scan.

| Option | Verdict |
|---|---|
| Keep each node's cache on disk | A second mechanism, and it misses the turbines that the node has never seen |
| Answer from any replica of the metadata group | Fails when that group's machines are down, which is the usual cause |
| Copy the relay's whole cache to its nodes | 6 MB for each of 32 nodes at 300,000 turbines, before the first answer |
| **Only relays scan, and answer each key from their cache** | Built. √N scans instead of N, so they can start after 0.8 s |

A relay's reply now says that it is incomplete, so that one new turbine in a shared call does not fail the known ones. A node leaves a relay that answers with errors after 8 s instead of 8 errors, since each further relay is another scan.

The same extension carries up to 8,192 routes that were not asked for, in the order of their assignment. A cursor names the position, and a wrong cursor costs only misses. Writes ask for none: a node sees the same farms each time.
[small-machines.md](small-machines.md) has the effect, and corrects the backlog's drain time above.
