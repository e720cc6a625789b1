# A workload that is a pure function

## Problem

A benchmark run sends billions of readings, 5% of them late, repeated or corrected, possibly from several machines. The data check
must know the final value of each. Storing the stream would take more memory than the server under test.

## Options

| Option | Verdict |
|---|---|
| A stateful random walk per series, replayed for the check | Not built. A late reading or a newest-first backlog needs an old value, so it must be buffered or replayed from the start; and batches of one farm cannot be generated in parallel |
| A smooth function of time plus white noise | Not built. It has random access, but without a walk it rewards codecs that store offsets from a block's mean, unlike real signals |
| **A hash of seed, series and sample index, with a walk that has random access** | Chosen |

A value is weather shared by the farm, plus gusts of the turbine, plus a random walk, plus white noise. One 64-bit hash holds one bit
of 64 consecutive steps, so a masked population count gives the walk's position in constant time. The walk is tilted to return to zero
every 64 samples, at a different phase in each series.

The route of a turbine's readings of one tick (on time, late, repeated, corrected) is a hash too. Each turbine has six possible
delays, so a batch finds its late content with six hashes per turbine and no queue. The cost in realism: a turbine's delays are
those six, from 2 to 511 ticks. Longer delays occur only in the `reconnect` profile.

Rates other than real time change the speed of the data's clock, not the sample periods. Shorter periods would keep timestamps near
the wall clock, but the data, and with it the compression figures, would then depend on the rate.

## What the data is

- `tidy`: 20.5 bytes of text per reading. The order-0 entropy of each series' first differences is **0.340 bytes per reading**
  (2,010 series of 7,200 samples, `TestTidyEntropy`). That is an upper bound on the entropy of the process: differencing doubles the
  variance of white noise, and sensors share weather. The true entropy was not computed, and a codec may store less than 0.340.
- `fleet`: 29.8 bytes per reading and 23 readings per line. The float32 share was 32%, 34% and 40% for seeds 0, 1 and 2.
  A first version had 38% to 47%.

## Speed

One core, generation and line protocol, on a shared machine where repeats differed by 25% or more (`BenchmarkLineProtocol`):

| Profile | `tidy` | `fleet` | `narrow` | `vibration` | `history` |
|---|---|---|---|---|---|
| Million readings/s | 16.1 | 7.9 | 8.1 | 9.8 | 4.7 |

The aim was 15 million. `fleet` misses it; a quarter of its time is `strconv` printing 17-digit floats.

**Failed:** the decimal printer was 28% of `tidy`, and the guess was branch mispredictions on unpredictable lengths. A branch-free
version that computed eight digits in one word gained nothing in six alternating runs: 12.3 to 14.9 million readings/s against 10.8
to 15.3 for the digit loop (medians 14.0 and 14.8). It was removed.
