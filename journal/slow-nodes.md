# Slow nodes must not lead

Found by the capped catch-up run: three separate machines, `tidy` at 4.1 M/s, one paused for 60 s and then capped. Wrong guess: a follower that is current is fit to lead.
It caught up shard by shard through segments, and each shard returned to it 3 s later. A leader commits only what it has synced itself, and every request touches its shards.

| Cap | Before: p99 per second | After |
|---|---|---|
| Disk 16 MiB/s | Rose to 16 s; 49,000 refusals | 44 to 119 ms, except 4 s at up to 705 ms when it tried to lead and handed back |
| Network 120 Mbit/s | Rose to 47 s and never recovered | 43 to 102 ms; it never took leadership |

With entries the problem was hidden, because the node never became current.

Two rules, added together. Their effects separate by run:

1. Leadership returns only when *all* of the node's voters have stayed within 200 ms of their leaders for 3 s. That alone protected the network run.
2. A node whose commits take over 250 ms for about 2 s hands its shards over, and declines them for 15 s, doubling to 8 minutes. That ended the episode in the disk run.

Nodes that are half way to that verdict decline transfers, so an overload of the whole cluster moves nothing.

The same flag fixed a loop that the full-disk test found. With all three disks full, each node handed its shards to the next; a new term needs WAL space, so shards ended without a leader and reads stopped.
The first fix (decline for 10 s after a failure) failed one run in four, because a nearly full disk can work for longer than that. A leader with a failed disk now hands over only if a majority of the other voters is healthy.

Left: a slow node still costs about 3 s of high latency at each attempt to lead.

**Rule 1 is weaker than it reads,** as the later capped runs showed (docs/performance.md). With the network capped at about the live rate, the node took leadership in all three runs while it still lacked tens of thousands of entries, and the p99 reached 5 to 7.5 s.
The probable cause: each leader node judges only the shards that it leads, and TCP can favor one leader's connection. [taking-leadership-back.md](taking-leadership-back.md) has the fix.
