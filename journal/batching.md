# Batching for writes with one or two parts

This replaces the design in [group-commit.md](group-commit.md), whose reasons for holding writes at all still apply. The last commit with relays, rounds, combined writes and the earlier pacer is the parent of 4f9d642.

## Problem

- Two sequential clients on an idle cluster had a median of 25 ms. Holding began whenever two writes overlapped, and stopped only after a sample of 24 writes per node.
- Beyond a few nodes the batches did not coincide, which three more mechanisms made up for: step delays by the number of writers, rounds for nodes outside a replica set, and relays.
- All of it lived in the real-time driver, so no deterministic test covered code that every write passes.

Shard assignment changes the arithmetic. `fleet` at 4.1 M/s is 500 requests a second, and so about 800 parts instead of 35,000. On 48 nodes a link carries less than one part a second.
A relay or a round can only merge frames that are on one link within one delay, and a combined entry only parts for one shard within one batch; neither happens any more. They were removed on this
arithmetic, without a run of both. Clusters that keep the hash layout may lose what scale.md and combined-writes.md measured: 8% of `tidy` on three nodes, and up to a third of the peak on 48.

## Design

| Question | Answer | Not chosen |
|---|---|---|
| When does a held batch leave? | At a multiple of the delay on the wall clock, or with a peer's batch that is up to half a delay earlier | Following peers alone, which aligned three nodes but not many. Holding at the leader, which makes every small request a frame and a wake-up |
| Who waits for whom afterwards? | A frame says whether it belongs to a batch. Only then does the receiver wait, until the peers of the last three batches have arrived | Gossiping counts of writes in flight: stale counts make two clients look like four |
| When is holding worth it? | From 200 writes a second on: [below](#when-holding-pays) | A threshold on concurrency: evenly spaced gateways never overlap while commits take 2 ms |
| Are the clients waiting for their answers? | A running score of arrivals in the last quarter of a period. A node starts without holding, and needs evidence to continue a trial | The second detector, which released a batch at the recent peak of concurrency. It was not timed alone; the next row replaces it |
| And if they are? | From four concurrent writes on, one batch per commit | A fixed 1 ms, below |

## Measurements

Three nodes of three cores on a busy 32-vCPU machine, single runs unless stated, million readings per server CPU second.

| | Result |
|---|---|
| Two sequential clients | Median 1.3 ms, p99 2.5 ms |
| 32 sequential clients with 700 readings per request: a fixed 1 ms; one batch per commit | 1.33; 1.60, at 3.7; 4.4 M/s. Frames per node fell from 4,400 to 3,100 a second |
| The same with 12 clients | 0.80; 1.06, both at 1.7 M/s |
| `tidy` at 4.1 M/s | 47 syncs and 360 frames per node and second; the floor is 40 and 320 |
| 24 nodes, `fleet` at 4.1 M/s | 40 to 51 syncs and 150 to 240 frames per node and second, for about 100 entries |
| A delay of 50 ms, with 1,000 dashboards, three side-by-side runs | `tidy` 4, 5 and 7% more, `fleet` -2 to 2%, and 20 to 25 ms more on the p99. Not adopted |
| Ticks and heartbeat replies that share a batch's wake-up and frames, 24 nodes, three side-by-side runs | 4, 10 and 4% more |

Release 0.2.0 against f68b930, alternating on a quiet 32-vCPU machine with three or four clusters at once, `GOMAXPROCS=4`. The gains include shard assignment and all other changes between the two.

| | 0.2.0 | f68b930 |
|---|---|---|
| `fleet` at 4.1 M/s, no queries | 3.5, 4.2, 4.2 | 4.6, 5.1, 5.3 |
| The same with the hash layout | 3.4, 4.2, 4.3 | 3.9, 4.2, 4.1 |
| In requests of 1,040 readings | 2.4, 2.7, 2.7 | 3.1, 3.5, 3.3 |
| The same from 32 sequential clients | 2.0, 2.0, 1.9 at 2.7 to 3.2 M/s | 2.5, 2.9, 2.6 at 6.6 to 7.6 M/s |
| `narrow` at 1 M/s in requests of 340 lines, 200 dashboards | 0.42, 0.47, 0.48 | 0.47, 0.52, 0.51 |
| `vibration` | 9.5, 9.6, 9.0 | 8.4, 9.3, 8.4. The loss was not investigated |
| Two sequential clients: median; p99 in ms | 2.3 to 2.4; 9 to 15 | 1.8 to 2.0; 20 to 27 |

This generator does not reproduce the median of 25 ms that two clients had met on 0.2.0. The p99 is the price of the trials. Since 5ccf3a6 a trial ends after one period if the arrivals fall to a third. In the model that leaves one held
write per client and trial, but a cluster's first seconds did not confirm it: p99 4, 22 and 23 ms before, and 23, 2 and 5 after.

`fleet` at 10 M/s on 5ccf3a6, three runs with the data check: p99 36 to 39 ms from the fifth second of an empty cluster. The worst acknowledgment through the other two nodes was 93 to 102 ms with a node killed, and 708 to 789 ms with one paused.
A restarted node's own first requests took 0.2 to 1.4 s on a busy machine; in a profile of its first two seconds, half of the CPU time was the first touch of its heap.

## Failures

- **A trial of one period** never succeeded on some nodes under `tidy`: 264 syncs a second, and 3.9 instead of 5.6. Its gateways are evenly spaced and repeat every 500 ms, and so did the trials,
  which met the same gap each time. A model with Poisson arrivals had passed. A trial now lasts three periods, and the trials drift through the phases.
- **A score per write** let one stall of the clients end the holding, when a period had 50 writes: 165 syncs a second on `narrow` instead of 57. A period now changes the score by a quarter of its range at most.

Both were invisible in the latency, which got better. `sensorlog_write_batches_total` now shows the mode.

## When holding pays

On 48 machines the delay doubled the median and saved nothing ([where-the-time-goes.md](where-the-time-goes.md)). The rule counted syncs: it held from 80 a second on, until they fell below 24.
Holding caps the syncs at 40, so the second threshold had to be that low, and 50 writes a second never reached it.

What holding saves, on three nodes of one core each over loopback, `fleet` with one dashboard per 30 turbines, single runs of 8 s:

| Writes a second | Million readings per server CPU second: held; `--batch-delay 0` | Write p50, ms |
|---|---|---|
| 66 | 1.23; 1.23 | 14.7; 3.4 |
| 150 | 1.26; 1.21 | 23.9; 3.9 |
| 244 | 1.27; 1.12 | 30.1; 15.5, with the cores nearly saturated |

**The rule** is now in `load.go`: a node holds while the last 250 ms had 40 writes that were not the first of their period. It recognizes a write by the batch key that all its parts have, in its own requests, in proposals and in entries.
That number is the same whether or not anybody holds, so it needs no second threshold. A period counts for at most 14, so one spike starts nothing.

| Not chosen | Why |
|---|---|
| The node's own writes only. Built first | With the hash layout, 24 nodes have 21 writes a second each, but every node syncs for all 500 |
| Log entries | One write can have 70 parts on a node, which share their sync without any delay |
| Syncs, with a higher second threshold | Holding keeps them at 40 a second at any load |

Three nodes in network namespaces with a round trip of 2 ms, alternating runs. Other jobs shared the machine, and CPU time varied by a fifth between runs.

| | Write p50, ms | p99 | Syncs of one node |
|---|---|---|---|
| 66 writes a second, before | 29.8, 26.0, 31.4 | 46, 46, 55 | 685, 569, 591 |
| After | 9.3, 9.5, 10.8 | 19, 22, 27 | 1,598, 1,263, 1,261 |
| 395 writes a second, before | 33, 31, 27 | 82, 83, 58 | 795, 746, 1,326 |
| After | 36, 35, 29 | 107, 86, 77 | 974, 792, 768 |

The limit of the median there is 7.8 ms. In the model of `policy_test.go`, the earlier rule held every write after a burst at 50 a second, and the new one none.
A node also no longer starts a new trial for sequential clients after each pause of its load. In the model, such a trial cost 1.7 s of holding.

Side by side on the same three cores over loopback, the new rule has 0.94, 0.87 and 0.85 of the earlier efficiency at 66 writes a second, and a median of 10, 6 and 6 ms instead of 25, 27 and 23.
That is more than the single runs above or the 48 machines showed: about 2% of a core per node.
Making batches of concurrent writes depend on the same rule was tried and dropped: at 125 writes a second, 2 of 2,100 batches were of that kind.

### Independent clients that looked sequential

At 480 writes a second, one node of three sometimes stopped holding for seconds, with either rule, which cost the cluster 7 to 13%. A log of every release showed two causes.

| Cause | Change |
|---|---|
| A trial ended for 4 s if its first period had one write instead of four. Independent arrivals do that once in eleven | It takes a mean of eight |
| On a busy machine the last poll of a period comes after the release, so no arrival is late. Four such periods used up the credit | The credit grows to sixteen periods while the load lasts |

With 200 ms of late polls in each second, the model held 78% of the writes before, and at least 98% after. Five pairs of real clusters side by side, for 22 s from their start, without and with all changes of this section and the previous one:

| | Before | After |
|---|---|---|
| Aligned batches of three nodes | 1,843, 1,895, 1,882, 2,232, 1,796 | 2,117, 1,944, 1,983, 1,805, 1,846 |
| Efficiency, after over before | | 1.02, 1.01, 1.01, 0.94, 0.99 |

So the efficiency is unchanged. In the fourth run one node still did not hold for about 8 s; that run had no log of its releases.
