# Transfers on slow links

**Problem.** Parallel requests of a fixed size shared a link, and each had a fixed timeout. Below a threshold all timed out together and started again, so a saturated link delivered nothing:
[catch-up](bugs/catch-up-on-slow-link.md) below 13 Mbit/s, [the client's backlog and `import`](bugs/client-backlog-on-slow-link.md) at 2 Mbit/s and 256 kbit/s.

## Options

| Option | Why not, or why |
|---|---|
| Longer timeouts, or timeouts that grow with the size | A dead peer is noticed later, and some link is still too slow |
| Only a timeout on silence | A sender sees no progress behind a tunnel that buffers. Sixteen uploads finish together, after the node's limit of 5 minutes. A chunk would outlast its lease of 20 s |
| Status 102 from the node as a sign of progress | Not built: it needs every proxy to pass informational responses |
| **Bytes in flight follow the measured rate** | Chosen. No new message, so it works with every release and through any proxy |

`pacing.Policy` is the one rule: a window is what the link carries in a target duration. It starts at a size for 256 kbit/s, grows to at most 8 times the measured bytes, and starts again after a timeout or an idle period.

| User | Window | Target | Timeout |
|---|---|---|---|
| Downloads of segments and rollups | The next chunk of one shard, from 8 KiB to 1 MiB | 3 s | 15 s |
| [Entries](#entries) | All groups' entries in transit to one peer, from 128 KiB, and at least one | 2 s | None |
| The Go client and `import` | The batches in flight, from 480 kB, and at least one | 15 s | 1 minute of silence |

A batch cannot be divided, so the client's timeout also restarts with each piece that the connection takes or delivers. The client waits for the window before it encodes a batch, so a waiting batch uses the IDs that an earlier one has learned and is several times smaller.

### Which attempts count

A client cannot tell an attempt that waits for its answer from one that a tunnel still holds. So an attempt is admitted once the earlier ones, **each counted with at most its own size**, leave room in the window: a shared link carries no more of them before it finishes.
An attempt counts only its unfinished rows, and only once it has their routes. Every result measures the link, also "shard unavailable".

| Other option | Why not |
|---|---|
| Count whole attempts, first in, first out | The first version: [one waiting batch blocked all others](bugs/waiting-batch-blocks-client.md) |
| A separate allowance for small attempts | Not built: a second window and a threshold, and no help just above it |
| Stop counting an attempt after its time at 256 kbit/s | Not built: 0.9 MB would still block for 28 s, and attempts would accumulate on a slower link |

## Measurements

Real processes behind a proxy that shares its rate fairly and buffers without limit, one run each. Before the change, the runs at 10 Mbit/s, of the backlog at 2 Mbit/s and of the import stored next to nothing in 100 to 160 s.

| Transfer | Link | Seconds | Useful share of the link |
|---|---|---|---|
| Catch-up of 24 shards, 37 MiB | 10 Mbit/s | 31 | 99% |
| The same, 34 MiB | 2 Mbit/s | 149 | 97% |
| Backlog of 16 batches of 2,000 rows by 67 fields | 2 Mbit/s | 36 | 100% |
| 3 such batches | 256 kbit/s | 165 | 64%: the first attempt times out, because the proxy hides its progress |
| `import` of 620,000 readings | 256 kbit/s | 75 | 98% |

Catch-up of 24 shards through the kernel's `tbf` with an MTU of 1,500, where both directions share the rate. One run each:

| Link | By | Seconds | Useful share of the link |
|---|---|---|---|
| 100 Mbit/s | Seals at 1 MiB | 13.6 | 90% |
| 10 Mbit/s | Default seal size | 35 | 88% |
| 2 Mbit/s | Default seal size | 47 | 82% |
| 256 kbit/s | Default seal size, entries of 4 kB and of 160 kB | 59, 227 | 51%, 53% |
| 256 kbit/s | Seals at 256 KiB | 438 | 48%, with 33 failed downloads that resumed |

**Cost.** A shard's first download takes 3 more calls. `ABSENCE=pause:20 BEFORE=20 AFTER=8 bench/catch-up.sh` at 2.5 million readings/s on three cores took 2.2 s in all three runs before and all three after; it samples once a second.
A new or idle client sends one large batch alone before the others. An import of 16 million readings on loopback took 4.69, 4.36 and 4.44 s before, and 5.00, 4.40 and 4.82 s after, alternately.

## Entries

Entries had a fixed window of 24 MiB per peer. [Behind a proxy](bugs/entries-exceed-a-slow-link.md), heartbeats and votes waited minutes behind them, and the frame connection timed out again and again.

| Option | Why not, or why |
|---|---|
| A smaller window per group | Each group sends at least one entry, and a single busy group needs all of a fast link |
| Measure by acknowledgments | Not built. They follow a sync, so a slow disk would shrink the window and with it the batch of each sync |
| Measure by heartbeat responses | Not built. Each step of growth on a fast link would take 100 ms |
| **A receipt for each half of a window** | Chosen. The peer answers as it reads the frame. It needs format 7 |

This window does not start again after an idle period, since every burst on a fast link would then wait for several round trips. Groups take turns, and up to 1 KiB per group needs no room, so that a new term commits at once.
A leader no longer probes a follower that has nothing unacknowledged, which would have cost 10 messages per second for each waiting group.

A follower of 24 shards returns behind the proxy, another node is killed, and a write to all shards waits for the backlog. One run each:

| Link | Backlog | Version | Seconds | Useful share | Leader starts |
|---|---|---|---|---|---|
| 256 kbit/s | 8 entries of 280 kB | Before | Over 150 | | 274 |
| | | [Late votes count](bugs/no-election-beside-slow-voter.md), two runs | 86; over 110 | 81%; none | 52; 91 |
| | | And a closed window has no timeout | 101 | 69% | 68 |
| | | And the window | 88 | 80% | 27 |
| 256 kbit/s | 96 entries of 20 kB | Before | Over 150 | | 242 |
| | | Late votes count, two runs | 80; 79 | 75%; 76% | 46; 54 |
| | | And a closed window has no timeout | 74 | 81% | 50 |
| | | And the window | 74 | 81% | 34 |
| 256 kbit/s | 24 entries of 280 kB | All three | 260 | 81% | 25 |
| 256 kbit/s | 2 entries of 1.6 MB | All three | 122 | 82% | 50 |
| 2 Mbit/s | 24 entries of 280 kB | All three | 28 | 95% | 25 |
| 10 Mbit/s | 96 entries of 280 kB | All three | 22 | 96% | 32 |

**A wrong guess** was that the window alone explained the failure. Much of it was the election, whose votes waited behind entries for longer than its timeout.

**Cost.** Three nodes of one core took 7.32, 7.39 and 7.86 million readings/s before, and 7.27, 7.64 and 6.90 after, alternately, on a shared machine. Per server CPU second that is 5.7, 5.9 and 5.1 million before, and 5.9, 5.8 and 6.4 after.
The first burst on a new connection waits for up to four round trips while the window grows.

## Other fixed timeouts on these paths

- A node ended every upload after 5 minutes, so a legal batch of 16 MiB never passed 256 kbit/s. Each 16 kB received now adds a second. A node that is short of memory still aborts slow uploads.
- A repeated or resumed `import` reads up to a million stored readings in one query, which a slow link cannot deliver within the query timeout. After a minute it keeps what it has compared, and divides the rest by time.

Both were found by reading, and have unit tests only.

## What still stands in the way

- Until a client has measured its link, a batch of 480 kB or more waits for an earlier one of that size: up to 4 s for a failed shard, or `RequestTimeout` for a silent connection. With a `RequestTimeout` below 16 s, the 4 s count as a slow link.
- After a large attempt has timed out, the next one waits longer by its size at 256 kbit/s. With a `RequestTimeout` of 5 s, a second silent connection delayed its batch by 46 s.
- A backlog of small batches shares the link with a large one, which can then time out behind a proxy that buffers. In simulated time at 2 Mbit/s, 1 MiB among 100 batches of 200 kB took 104 s and one timeout.
  Admitting only one later attempt beside a larger one that has run for 15 s gave 41 s and no timeout. But behind a buffer, a silent connection looks the same: beside one, 300 small batches with a round trip of 100 ms took 30 s instead of 2 s.
  That attempt was discarded. A fix needs evidence of the upload's progress from the node.
- At 256 kbit/s, catch-up gets half of the link. The rest is a constant 120 kbit/s in both directions together, probably the heartbeats of 25 groups with their TCP overhead.
- An entry is not divided. While one takes over 15 s, its follower hears no heartbeat, and the shards that need that follower hold an election. The entry still arrives once.
- A link that slows down at once still has its earlier window in transit, up to 24 MiB. Forwarded writes have no window.
