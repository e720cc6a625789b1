# Restart after a kill

## Problem

After `kill -9` and 2 s of absence at 10 M/s, a node was current again after 5.1 to 8.2 s; 5 s are required.

Method: three nodes of three cores on one machine and disk, `fleet` at 10 M/s, killed after 45 s. A script polls `/ready` and the cluster's status every 100 ms.

## Profile

The process needed 3.1 s to open its replicas, on one core, and then 1.7 s to catch up. The second part follows from the first: 5 s of entries are 2 MiB per shard, from which a leader seals on demand, one shard per tick.

| Part of the 3.1 s | Seconds |
|---|---|
| Copying the WAL out of the page cache, whose new pages a virtual machine must first fault in | 1.45 |
| Waiting for the disk | About 1 |
| Applying the entries | 0.37 |
| Decoding and copying them | 0.16 |
| Opening 120 stores, with 2 million series | 0.04 to 0.2 |

**Wrong guesses:** the catalog, and the cold source cache. Neither shows.

## Changes

| Each added to the last; one run each | Ready | Current |
|---|---|---|
| Before | 3.1 s | 4.8 s |
| The WAL is read directly, with eight reads of 1 MiB in flight | 2.4 s | 3.4 s |
| Stores are opened, and memtables rebuilt, on 16 goroutines | 1.4 s | 2.4 s |

The disk was shared with other work, so part of each difference is noise.

Alternated with 0.3.0, killed after 55 s, while other jobs used the machine's remaining cores and its disk:

| | Ready, s | Current, s |
|---|---|---|
| 0.3.0 | 4.3, 4.3, 3.7 | 6.1, 5.7, 5.1 |
| Now | 2.0, 1.4, 1.1 | 3.2, 2.3, 1.6 |

## All nodes, without the page cache

`FAULT=cold:70:0 bench/run.sh`, `fleet` at 4 M/s with 1,000 dashboards. The three nodes share one disk. The figure is the time from the start of the processes until the p99 of all queries stays below 45 ms. One run each.

| Version | Time |
|---|---|
| The changes above | 18 s |
| And cheaper named rows in the parser | 11 s |
| And a WAL frame that is sized in advance | Queries were delayed for 12 s, and the machine was too busy to tell when they were back to normal |
| The release's code, on a quieter machine | 7 s |

The runs differ in the machine's load as much as in the code, so no change has a gain of its own here. The writes that queued during the outage go first, and every source travels by name until its first commit.
All requests that wait for the directory are parsed before that, so the first frame held tens of MB. Growing it by appends took 0.5 to 0.9 s per node under the replicas' mutex, nearly all in page faults.
Not built: counting those requests in the write window, which would hold up known turbines while the directory is down.

## Roofline

The disk reads 0.57 GB/s with one request in flight and 0.88 GB/s with eight. A node's WAL reaches 1.5 GB, so reading it takes 1.7 s, whatever the history. The goal of 1 s needs a shorter WAL, which means smaller seals
([seal-size.md](seal-size.md)), or a replica that votes before it has read its log. Neither was built.
