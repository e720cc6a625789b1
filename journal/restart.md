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

## Roofline

The disk reads 0.57 GB/s with one request in flight and 0.88 GB/s with eight. A node's WAL reaches 1.5 GB, so reading it takes 1.7 s, whatever the history. The goal of 1 s needs a shorter WAL, which means smaller seals
([seal-size.md](seal-size.md)), or a replica that votes before it has read its log. Neither was built.
