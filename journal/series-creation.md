# Series creation

## Problem

A cold start drew 503s: 4,291 within 4 s for `fleet` at 4.1 M/s, and 2,686 within 6 s for `narrow` at 500,000/s (2 million series each).
All figures here are from three nodes on one shared machine of 32 vCPUs, at a load average of 18 to 73.

In one node's profile of the first seconds, resolving names under the replicas' lock took 2.1 of 6.9 CPU seconds (`fleet`) and 3.7 of 11.2 (`narrow`).
The top function was `memmove`, at 22%: first touches of memory. On `narrow` the catalog's growing arrays had allocated 920 MB.
Slow commits then feed back, because a source travels by name until its first commit is answered.

## Changes

1. **Less work per name.** A name is compared with the source's next four fields before it is hashed. A named row's values are copied, not encoded again.
   A source's labels are compared with the previous source's. Learning uses a slice instead of a map, and skips a row with the same fields as the one before.
2. **Requests wait** for up to 1.7 s in the first 3 s of an overload, if a quarter of the pending bytes have named rows. They are parsed after the wait, when their names are often cached. Every request now waits like this: [overload.md](overload.md).
3. **The heap is prefaulted.** A goroutine populates up to 128 MiB ahead of the heap's end while it grows, so that the page faults happen outside the lock.
4. **Source keys and postings are in chunks** that never move. They were 700 MB of the 920.
5. **The series limit check** skips a row whose names equal those of the source's last accepted row.

## Measurements

`bench/run.sh sensorlog --warm-up 0s --no-check`, with `--duration 6s` for `fleet` and `--profile narrow --rate 5e5 --duration 8s`. Alternated, three runs each.

| Version | `fleet` p99, ms | 503s | `narrow` p99, ms | 503s |
|---|---|---|---|---|
| Before | 115, 145, 447 | 0, 0, 1 | 4,735, 1,663, 2,394 | 8,938, 2,233, 4,320 |
| 1 and 2 | 197, 93, 1,079 | 0 | 709, 1,102, 1,148 | 0 |
| 1, 2 and 3 | 471, 533, 156 | 0 | 71, 160, 111 | 0 |
| Before, second series | 115, 132, 100 | 0 | 3,056, 1,324, 1,283 | 3,832, 1,027, 0 |
| All five, second series | 54, 64, 104 | 0 | 128, 119, 113 | 0 |

`fleet` varies more between runs than between versions, probably with whether the host still backs the guest's free pages. The separate gains of 1, 2, 4 and 5 were not measured.

A 60 MB request of 5,000-field lines for two new sources took 3.66, 1.12 and 1.34 s before, and 0.93, 0.54 and 0.56 s after.

With 20 million series (`--turbines 300000 --rate 4e6`, one run of 100 s) no request was refused, and the worst latency was 352 ms, in the first second.
Server CPU was at its steady level after 10 s. The largest node peaked at 3,028 MiB. No merge had started.

## What failed

At first requests waited at the start of every overload. Under the burst of [overload.md](overload.md), goodput then dipped when the wait ended: the worst second had
0.7, 2.3 and 6.8 M/s, against 10.5, 9.9 and 8.8 without it. Waiting gains nothing unless it makes requests cheaper, hence the condition on named rows.
Three more pairs with that condition were too noisy to compare (means of 0.2, 8.2 and 13.1 M/s against 6.4, 0.04 and 5.5), since other jobs used the pinned cores.

## Two million sources

`--profile narrow --rate 4e6 --duration 515ms --warm-up 0s`, three nodes on an 8-vCPU machine. Each node defines every source under its replicas' mutex, so that loop is the critical path.
In it, the lookup of the new key was a cache miss, and each of about 15 atomic stores per source waited for the preceding misses.

| Change | Seconds |
|---|---|
| Labels and names are checked for ASCII at once, tokens are cut by words, learning prefetches and skips its sort | One run: 8.6 → 3.6. The first had 503s and probably paid more for first touches, so most of this is not the change |
| Release stores, and the table slots of 32 rows loaded together | 3.6, 3.5, 3.4 → 3.3, 3.0, 3.0 |

The first touch of memory is 8 to 33% of the CPU, depending on whether the host still backs the guest's pages.

## Left

Each node still learns each source by itself, and one new field makes a whole row named. Both need a change of the row format or the protocol.
