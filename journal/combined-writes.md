# One log entry per shard and wave

Removed once a farm stayed on one or two shards: [batching.md](batching.md).

## Problem

A `tidy` request has 100 rows for 68 shards. Each part became an attempt, a proposal, a log entry on three replicas, a waiter and a result, for about 300 bytes of rows.
In a profile these per-entry steps were about 22% of the server's CPU.

## Options

| Design | Entries per wave of 15 requests | Needs |
|---|---|---|
| One entry per part | 1,020 | |
| The receiving node joins the parts that have no batch ID | About 340 | No format change: rows are self-delimiting, and a header without an ID has only the epoch |
| The leader joins all parts, with their batch IDs | 120 | New log, WAL and wire formats, and a new argument for at-most-once |

The second is built. It covers Telegraf, the InfluxDB clients and Prometheus, none of which send IDs; it does nothing for `fleet` or the Go client. The third was not built: after the second,
most of what remains is per shard, not per entry.

Three details keep the callers apart. Each gets its answer when its own shards have committed. A refusal that may be due to another caller's rows sends the parts again, alone.
Only writes whose deadlines are within 100 ms share a wave's entries, because the first deadline cancels all of them, which is what keeps "rejected" true.

## Gain

`tidy` at 4.1 M/s without queries, the same binary with joining off and on, side by side on a quiet 32-vCPU machine: 5.17, 5.84, 5.91 against 5.57, 6.28, 6.42 M readings per CPU second, or 8%.
The peak memory of a node after 40 s fell from 1,100 to 777 MiB, since an entry's bookkeeping was over a third of its size.

Tables in place of the maps of shards and attempts were part of the same commit. Those maps had been 2.7% of the profile; their gain was not timed by itself.

## Wrong guess

Expected a third of the entries to cost a third. `Apply` did not get cheaper at all: its cost is the first touch of a shard's cold state in each wave.
