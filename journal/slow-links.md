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
| The Go client and `import` | The batches in flight, from 480 kB, and at least one | 15 s | 1 minute of silence |

A batch cannot be divided, so the client's timeout also restarts with each piece that the connection takes or delivers. The client waits for the window before it encodes a batch, so a waiting batch uses the IDs that an earlier one has learned and is several times smaller.

## Measurements

Real processes behind a proxy that shares its rate fairly and buffers without limit, one run each. Before the change, the runs at 10 Mbit/s, of the backlog at 2 Mbit/s and of the import stored next to nothing in 100 to 160 s.

| Transfer | Link | Seconds | Useful share of the link |
|---|---|---|---|
| Catch-up of 24 shards, 37 MiB | 10 Mbit/s | 31 | 99% |
| The same, 34 MiB | 2 Mbit/s | 149 | 97% |
| Backlog of 16 batches of 2,000 rows by 67 fields | 2 Mbit/s | 36 | 100% |
| 3 such batches | 256 kbit/s | 165 | 64%: the first attempt times out, because the proxy hides its progress |
| `import` of 620,000 readings | 256 kbit/s | 75 | 98% |

**Cost.** A shard's first download takes 3 more calls. A new or idle client sends one large batch alone before the others.
