# Cost and failure detection of peer connections

Every commit sends a frame to each follower's node and gets one back, so the fixed cost per frame counts against readings
per CPU second. A healed partition must also carry frames again within about a second.

## CPU per frame

Two processes on loopback, `GOMAXPROCS=4`, one 4,000-byte frame echoed after each pause of 0.5 ms, 1,500 times. The figure is
the echoing process's CPU in µs per frame received and sent, start-up included. Variants alternated for five rounds on a busy
machine, and each row adds one change to the row above.

| Variant | Rounds | Median |
|---|---|---|
| Queue each frame and start a goroutine to write it | 629, 763, 691, 732, 375 | 691 |
| `Send` does a non-blocking `writev` when the queue is empty | 590, 536, 507, 409, 270 | 507 |
| That write as a raw system call | 361, 522, 520, 337, 272 | 361 |
| **The read as a raw system call too** | 145, 272, 251, 102, 187 | 187 |
| One read per frame, without the read that returns `EAGAIN` | 241, 256, 250, 87, 86 | 241 |

The guess was that the second read per frame would matter. It is within the noise, and skipping it can miss a FIN that arrives
with the last data, so it stays. What matters is waking threads: an ordinary Go system call wakes the runtime's monitor thread
if the process was idle. That explanation comes from the runtime's design and was not traced. A busy node, or one that makes
other system calls at the same time, should gain less. TLS connections still use the first variant.

The raw calls were later removed: [runtime-tricks.md](runtime-tricks.md).

Both directions share a connection so that a reply carries the TCP acknowledgment. This was not measured against one
connection per direction.

## Partitions

The test drops packets with a socket filter on both nodes while each sends every 20 ms. Time from healing until both
directions deliver, over three runs:

| Partition | `TCP_USER_TIMEOUT` 2 s, connect timeout 1 s | Without `TCP_USER_TIMEOUT` (one run) |
|---|---|---|
| 0.7 s | 0.81 to 0.84 s | 0.83 s |
| 1.6 s | 0.64 to 0.66 s | 1.58 s |
| 3 s | 0.35 to 0.38 s | 0.19 s |
| 7 s | 0.82 to 0.83 s | 6.35 s |

The kernel doubles its retransmission interval, so the delay otherwise grows with the partition. The expected worst case is now
one connect timeout plus the 100 ms backoff. The cost: a peer that stops reading for 2 s with full socket buffers loses its
connection and the queued frames. Calls use 15 s on the caller's side only, because a receiver paces a transfer by not reading.

## What the tests found

- Go listens with Multipath TCP by default, and that socket refused the filter option. The listener now uses plain TCP.
- A handler that returned because `Close` canceled its context produced a reply that read as complete. It is now aborted.

## Compression

[small-machines.md](small-machines.md#an-empty-cluster-at-three-times-the-load) has the measurements. The transport decides by a sample, not by a flag from the replicas: a large batch in a steady state often has a few rows with names,
and compressing all of it would gain little.

### Small rows

Frames of `narrow` shrink by 3.8, so they passed the sample's threshold of 2 at all times. That took 200 of 1,830 ns per reading on loopback, where sending the extra bytes takes about 15.
Now a factor of 5 is compressed always, which covers rows with names, and a factor of 2 only while the link is congested. On an idle network `narrow` therefore sends 3.8 times the bytes that it did.

`narrow` at 0.34 M/s, with all traffic of three nodes and the generator behind one token bucket of 150 Mbit/s, one run each. Uncompressed, it needs about 250.

| Rule for a factor of 2 to 5 | Write p99 | On plain loopback at 1 M/s |
|---|---|---|
| Always | 51 ms | S2 takes 200 ns |
| While 64 KiB are unsent in the socket | 10 s, and failed batches | No S2 |
| Also if the smoothed round trip is 5 ms above the least, and then for 4,096 frames | 64 ms | 170 ns: nearly always on |
| **The same with 8 ms and 16 frames** | 87 ms; 1.1 s in the second second of the empty cluster | Under 3 ns |

- **Wrong guess:** that a slow link leaves unsent bytes in the socket. A frame of 25 ms fits in the congestion window, so the queue forms in the network.
- Delayed acknowledgments and pauses of the peer raise the smoothed round trip on loopback too: its median is 2.5 ms, and its p99 19. So one finding may not decide for long.
