# From 3 to 981 machines

docs/scale.md has the method and the final figures. All machines have one core, which also runs the network tunnel. Variants ran at the same time on different
sets of 48 machines, once each, so differences under about 20% in latency may be the machines'. Frame and sync counts do not depend on the machine that much.

## The cost per message

48 machines, `fleet` at 4 M/s: each node appended about 500 shard parts a second, and sent 1,150 frames and made 170 syncs for them.
On one node the server used 19% of the core, the machine was 59% busy, and its kernel sent 8,200 TCP segments a second for 1,251 frames, the tunnel's included.
In a profile at saturation, system calls were 32% of the server's samples and `sendFrame` 22%; no function of parsing or encoding had more than 3% by itself.
With `--shard-key farm` the same load took 106 frames and 34 syncs. So the fan-out is the limit, as expected.

## Limits met, and changes

| Variant, 48 machines at 4 M/s | Frames/s | Syncs/s | Server cores | p50, p99 (ms) | Verdict |
|---|---|---|---|---|---|
| Steps of 1 ms, syncs after 2 ms | 1,146 | 173 | 9.4 | 62, 180 | Before |
| A: `TCP_QUICKACK` off before each read | 1,149 | 175 | 9.3 | 50, 143 | Dropped: 1,870 packets a second with and without |
| A, steps 1 ms, syncs 10 ms | 1,060 | 70 | 7.6 | 51, 143 | |
| B: A, steps 4 ms, syncs 8 ms (two runs) | 885; 897 | 78; 84 | 7.8; 7.9 | 50, 140; 49, 130 | Steps adopted |
| A, steps and syncs 8 ms | 836 | 80 | 7.1 | 60, 1,163 | The p99 is unexplained |
| The same, waves of 100 ms that follow no peer | 744 | 81 | 7.4 | 88, 215 | Too slow for a default |
| B, `GOMAXPROCS=2`; 4 | 897; 900 | 84; 83 | 7.9; 7.5 | 44, 110; 42, 107 | 2 adopted |
| B, binary client | 955 | 82 | 7.6 | 45, 134 | No gain |
| `--shard-key farm`, 1 ms steps | 106 | 34 | 3.6 | 17, 87 | The user's choice |

1. **Waves do not coincide on many nodes.** A leader sees a steady stream, and 1 ms steps batch little. A step now waits 0.2 ms per peer with writes in flight,
   between 1 ms and a sixth of `--batch-delay`. Up to six nodes that is the old 1 ms. Alone, 4 ms steps saved 16% of the server's CPU.
2. **One processor.** With `GOMAXPROCS=1`, frames wait until a flush or a sync is preempted. The server now uses at least 2. Alone: p99 from 130 to 110 ms.
3. **One zone led every shard.** On 360 machines all leader loads tie, and the first replica won. Ties now go to the zone with the fewest leaders: 40, 40, 40.
   Rotating the tie by shard number was tried first, and unbalanced 1,000 shards on 1,000 nodes.

Peak throughput did not gain from the first two changes. 3 machines: 2.25 and 2.55 M/s before, 2.22 to 2.36 after. 12 machines: 6.86 before (one cluster),
6.19 with 4 ms steps and variant A, 5.45 to 5.98 after. 48 machines: 13.4 before, 13.2 after. The 12-machine figure may be a real loss; the runs used
different machines and other commits lay between them, and no paired run was made.

## Limits that remain

**Linearity.** At saturation each of 48 nodes sends 1,700 to 2,000 frames a second, nearly one per shard part. `--batch-delay 100ms` gave 17.0 M/s and 250 ms gave 16.9.
Routing through relays was estimated and not built: for 120 leaders it saves less than half of the frames, and adds two hops and a wave.

**p99 on 360 machines.** A batch waits for the slowest of its leaders. The median leader's machine was 51% idle and the worst 11%, with 22% steal.
Sending clients only to followers lowered the p50 from about 50 to 30 ms and a typical second's p99 to about 80 ms. Stalls of 400 to 900 ms, seen by all generators at once
and without an election, put that run's p99 above 500 ms. Their cause was not found. The binary client was worse at this size: p50 63 to 84 ms, p99 0.3 to 7 s. It was not profiled.

**Retries after a lost majority.** A retried batch sends all of its parts again, although only one failed. 2 shards of 120 without a majority caused up to 6,400 refused
attempts a second, against 1,230 batches a second of normal load.

**Reads after the loss of a zone.** The data check took about 68 s instead of 8 s, and ended only after the zone had returned. Not investigated; stale cached leaders are a guess.

**Collapse on 981 machines.** From a cold start at 10 M/s, a node sent 2,000 to 3,000 frames a second while it appended 24 to 73 parts. A dozen machines lost network links.
The frames were not classified, but the code explains the ratio:

- A node does not know a shard's leader at first, and asks all three replicas, every 50 ms until one answers. That opens up to 980 connections per node at once.
- A write that is 200 ms old asks all three replicas of each waiting part again, every 100 ms. On 3 nodes these queries share two frames. On 981 each is a frame
  and so is its answer: a slow part costs 60 frames a second, where a fast one costs 2 in all.
- A dial fails after 1 s and a connection after 2 s without an acknowledgment. Each failure forgets the peer's leaderships, which starts more queries.

So latency above 200 ms sustains itself. To try next: send the first proposal to the preferred leader without asking, back off the queries of each shard exponentially,
and limit the query frames per node and tick. None of this was built, and the run was not repeated, since the machines' network had not recovered in the time available.

**Idle CPU.** 2.2% of a core on the median of 979 nodes, shortly after formation. Not profiled.

## Wrong guesses

- That suppressing TCP acknowledgments would save a quarter of the packets. It saved none.
- That the binary client avoids the fan-out. It still sends a request to each leader.
- That 981 machines at 40 M/s would behave like 48 at 4 M/s, because both have about 500 parts per node and second. That ignores the cold start and the leader queries.
  The rehearsal on 360 machines began at 4 M/s, had p99s of 3 s in its first seconds, and recovered; that should have been the warning.
- That the generator's concurrency could be raised freely to find the peak: 24 batches per machine gave 10 to 27% less than 8, with thousands of 503s.
