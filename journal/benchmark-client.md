# Measuring latency and checking data from the client

## Latency

Latency runs from a batch's due time. Generating a batch takes 0.4 ms (`tidy`) to 7 ms (`vibration`), which is a large part of a
10 ms target, so each batch is encoded 200 ms before it is due. The report warns when more than 0.5% were not ready in time.

**Wrong at first:** an open loop that fell behind measured only the batches that it sent. In one overloaded run none of those was due
after the warm-up, and the report had no latency at all. Batches that are never sent now count with their wait, and fail the run.

Buffers grew by `append`, and up to 31 generators each held a batch's memory. At 30 million `tidy` readings/s against a server that
discards its input, the client spent 27 s in the kernel in a 9 s run, and touching a new page cost about 4 µs. With one allocation
per buffer and at most 12 generators it spent 19 s. That is one run each, with both changes together, on a machine with up to 50%
steal time, so the gain is not established. That run sustained 29.4 million readings/s. Later runs, with the machine saturated by
other work, reached only 17 to 24 million for `tidy` and `fleet`.

## The order of corrections

| Option | Verdict |
|---|---|
| One request in flight per gateway | Not built. It turns the open loop into a closed one per farm |
| Accept either value of every correction | Not built. The check could not see a retry that undoes a correction, which is what batch IDs exist to prevent |
| **A batch waits only for the earlier batches that it corrects** | Chosen. The wait is part of its latency |

One case stays open by nature. Without a batch ID, an attempt that timed out can take effect after its own retry and after the
correction. The client records that per batch and accepts either value there alone. `net/http` resends a request that has an
`Idempotency-Key` by itself when a reused connection breaks. A rejection of that second attempt would hide the unknown outcome of
the first, so that feature is turned off.

## The check

Counts alone cannot see a changed value, and reading every value back takes longer than the run. The check compares count and sum
for every series, since the server computes both in one scan. The tolerance of a sum is the worst-case rounding error of two
summations. Exact comparison of a sample adds what totals cannot see: a wrong type and a shifted timestamp.

The client keeps one byte per batch. Against a mock server, the tests show that the totals alone find one lost, doubled, changed
(by 0.001) or foreign reading among 40,000, an undone correction, and a rejected batch that was stored.

Its first runs against a real cluster found a bug. The `history` and `reconnect` profiles failed the check, while short live runs,
which flushed nothing, passed. For one series, reads returned 1,008 of 2,880 readings. Both profiles passed from commit d4f661f on,
which fixed the resolution of duplicates in reads.

## First figures of the peers

Closed loop of 8, 2 million series, 4 cores, 45 s of warm-up and 30 s measured. One run each, on a machine with heavy steal time.

| Readings per CPU second | `tidy` | `fleet` |
|---|---|---|
| VictoriaMetrics 1.151 | 281,000 | 272,000 |
| VictoriaMetrics 1.79 (Debian) | 294,000 | 248,000 |
| InfluxDB 1.6 (Debian) | 84,000 | 98,000 |

## Preloading for merges in steady state

A shard's first merge follows 12 to 27 seals, which is 17 to 39 minutes of `tidy`, so a 10 minute run contained none. Shrinking the seal size would start merges sooner, but of other files than the product's.
`--preload` instead starts the same stream in the past and sends it in a closed loop until it reaches the wall clock. A fixed amount would leave the timestamps minutes behind, and the server would class the measured writes as backfill.
Three nodes of four cores took 28.6 M readings/s that way (one run), so 30 minutes cost about 5. The year of history took about 3 minutes, at 12 M/s.
