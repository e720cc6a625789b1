# Large writes, and the wake-ups of a sparse node

## Problem

On 360 machines the write p99 was 3.1 times its limit of 27 ms, and most of the slowest 1% had bodies over 1 MB ([where-the-time-goes.md](where-the-time-goes.md)). Which part of that can the server remove?

## Method

Three one-core nodes and a generator, each in a network namespace. The kernel lacks `netem`, so a temporary program forwarded packets between TUN devices, for a round trip of 2 ms at an MTU of 60,000.
Where stated, a token bucket limited each sender to 116 MB/s, the median rate on those machines. The four processes and the forwarder shared three cores of a busy machine.

## With the batch delay off, the server is near the limit

A sixteenth of `fleet` with 60 gzip dashboards, which is the density of 48 machines, at 116 MB/s. [batching.md](batching.md#when-holding-pays) has the change.

| | Write p50; p99, ms | Median of the bodies over 1 MB, at most 1.5 |
|---|---|---|
| 52 writes a second, held | 21.5; 41 | 34 |
| Not held, two runs | 8.5; 34 and 10.1; 27 | 23 and 26 |
| The burst's 125 a second, three runs | 8.5; 26, 9.5; 28 and 11.1; 38 | 26, 27 and 29 |
| The limits | 7.8; 27 | |

A lone body of 2 MB on a used connection takes 28 ms, or 32 through a second node. Without the token bucket it takes 9 and 12 ms, so about 20 ms are the link's.
The slow requests of a 35 s run had no flush or garbage collection among their profile's main samples, and came in groups on all nodes at once.

## Tried, and not kept

| Idea | Result |
|---|---|
| Enlarging the receive buffer before a large read, by raising and resetting `SO_RCVLOWAT` | Only a connection's first upload gains: 2 MB in 17 and 18 ms instead of 22, on an unlimited link. At 116 MB/s: 40, 33 and 33 against 32, 38 and 33. A default buffer of 4 MiB left the p99 of `fleet` at 15 to 16 ms |
| Keeping 8 MiB more of the heap prefaulted. The guess was that a slowly growing heap outruns the lead | Wrong: page faults took at most 2 ms of the write path in 16 s, before and after |
| Restarts of slow start on peer links | With BBR, the default here, the congestion windows stayed at 16 packets or more, 1 MB. The namespaces could not select CUBIC, so that was not measured |
| Parsing while the body arrives | Not built. It can hide 3 of the 27 ms, and none where the network's own CPU time on that core limits the upload |

## What stands in the way

The limit omits that 2 MB of text become about 340 kB of entries, which a link carries once to the leader and twice from it: up to 9 ms at 116 MB/s.
The rest of the p99 on separate machines did not occur here. Their runs without the delay had 38 ms with 12% steal time, and 71 and 72 ms with 25 and 43%.

## Wake-ups

Nothing was changed, because no cause has a share that could be shown to go away.

| Load of three nodes | CPU time per node | Context switches per node and second | Of those |
|---|---|---|---|
| As on 360 machines: 2 writes and 8 queries a second | 2.4% of a core | 390 | 100 of the runtime's monitor thread, which is 11% of the CPU time; 99 polls, for 53 frames and 40 ticks; about 35 runtime timers, each of which wakes two threads |
| 66 writes and 60 queries | 16% | 1,230 | 139 of the monitor thread; 442 polls, for 276 frames; 85 syncs, whose second thread takes about 4% of the CPU time |
| 440 writes and 600 queries, held | 35% | 1,240 to 1,800 | A node sends 817 frames a second, of which 492 confirm reads. Sending all of them takes 4.3% of the CPU time |

- The monitor thread's period is the price of [wake-ups.md](wake-ups.md#the-monitor-thread).
- Sharing frames among the reads of one poll, and syncing on the polling thread, have both failed: [event-loop.md](event-loop.md#tried-and-not-kept).
- Ticks that share any wake-up would save at most 40 switches a second, and change the timing of failure detection.
- An asynchronous WAL write that completes in the poller would save the second thread. It was not built.
