# Parsing line protocol

## Problem

Every reading is parsed once, and the budget for all work on three replicas is 140 to 250 ns. Plain Go without
validation had been measured at 22 ns per reading for 67-field lines. Real lines miss fields, reorder them, carry one
field each, or print float32 values with 17 digits, and none of that may be slow.

## Design

- **Two paths.** A line whose source and names are cached becomes a numbered row. Any other line becomes a named row,
  and only that path reports errors. So the cached path may give up anywhere, and a miss is always safe.
- **The cache keeps no text.** Its key is a 128-bit hash of the line's prefix; an entry is 32 bytes without pointers. Readers take no lock.
- **Names are shared.** Field indexes follow the order in which a source's fields first appeared, so two turbines of one model differ as soon as one
  first line misses a field. Names in line order (a dictionary) and indexes (a layout) are therefore interned separately.
- **Long floats need no tables.** One 128-bit division by 5^scale, with the remainder as a sticky bit, rounds correctly.
- **Rows are staged in line order and copied once** into one buffer of commands. The text is freed before the wait for the commit, since
  it is 7 times the size of the rows. The price: after a restore or forced recovery a request with cached IDs cannot be rebuilt, and gets one 503.

## Measurements

`go test ./internal/ingest -run '^$' -bench . -cpu 1`: from the request body to the engine call, with the body copy (from DRAM), the
batch fingerprint and the split by shard; 30,000 turbines, warm cache. AMD EPYC at about 2.45 GHz, shared with other jobs (load average 40
on 32 vCPUs), so runs vary by half. Nanoseconds per reading, three runs each; the first and third rows alternated, except for `narrow`.

| Version | tidy | fleet | vibration | narrow |
|---|---|---|---|---|
| Go with SWAR numbers and word-wise names; one lookup at a time | 29, 38, 43 | 54, 66, 72 | 23, 24, 32 | 415, 464, 558 |
| Batched lookups, simple Go for each field (what arm64 runs) | 43, 50, 50 | 74, 75, 82 | | |
| Batched lookups and the AVX2 field loop | 17, 19, 22 | 29, 34, 45 | 12, 13, 17 | 248, 300, 302 |

`narrow` with gzip: 406, 480, 564. `history` (two fields a line): 100, 114, 128. A cached request allocates nothing.
Rows take 3.0 bytes per reading on `tidy`, 4.1 on `fleet` and 29 on `narrow`.

Each change by itself:

- **The AVX2 loop** (`scan_amd64.s`) gains 2.5 times on `tidy` and 2.2 times on `fleet` (second against third row). It compares a name in one instruction,
  tries the next 24 names before hashing, and converts up to 22 digits without a branch on the length or on the point.
- **Batched lookups.** With 2 million sources, the table probe alone took 400 to 700 ns a line in the profile (which includes the warm-up): a cache miss and a nested page walk. Hashing 64 lines,
  touching their entries, and only then reading them overlaps the misses. In the next profile the touch and the probe together took about 120 ns.

## What failed, and wrong guesses

- I expected the branch-free SWAR version to take 6 ns a field. It took about 37 in the profile. Its short-number routine was not inlined, and
  the machine is slower than I assumed. It was removed with the arrival of the assembly, which costs other architectures about a quarter.
- I expected 7 ns from the assembly, and got about 15 on the loaded machine. The profile is spread along each value's dependency chain. Not pursued: on a running cluster at 2 million
  readings/s, parsing was 2.5% of server CPU and system calls were 60%.
- Huge pages for the cache (16 tables, `madvise`): 238, 250, 298 against 248, 300, 302 on `narrow`. Within the noise, so left out.
- zstd's `DecodeAll` with a capacity limit would have avoided the decoder's window, but it reports a small buffer as a corrupt block. The streaming reader is used.

## Inputs that nobody had tuned for

The benchmark gained variants of the same lines, and remote write. Nanoseconds per reading, one run each on the shared machine, where a repeat differs by up to half:

| Input | Before | After | Change |
|---|---|---|---|
| Remote write, a million series | 548 | 120 | Batched and predicted lookups; short cuts for one-byte tags |
| `narrow` | 267, 253 | 92 | Predicted lookups; strings in the vector loop; a repeated timestamp is compared, not parsed |
| `tidy` with 8 fixed decimals | 76 | 25 | Trailing zeros are removed in the vector loop |
| gzip, added to `tidy`; `fleet`; `narrow` | 50; 97; 208 | 19; 30; 53, from its own benchmark | An own decoder |
| zstd, added to `fleet`; `narrow` | 39; 89 | | None |
| `tidy` with shuffled fields; exponents; shuffled tags | 53; 42; as `tidy` (11 to 16) | | None |

On a cluster, descending timestamps cost the same as ascending ones, and a cached request of 42 MB takes 0.1 s.

- **Lookups.** A prefetch instruction instead of the load gave 211 ns on `narrow`, with 95 of them in the prefetch: I had assumed cache misses, but the limit was
  the nested page walk, which a prefetch waits for. So entries now lie in the order of their first lines, and a line first tries the entry after the previous line's.
  The hash table holds only 8-byte slots. If a round of 64 lines mispredicts more than 6 times, the next one prefetches as before. This change alone gave 211 → 92, and 278 → 120 for remote write.
- **gzip.** The streaming library copies through a window and reads its input a byte at a time. `internal/gunzip` decodes into the final buffer: 990 to 1,090 MB/s against 450 on `tidy`,
  890 to 990 against 400 to 450 on `fleet`, 1,940 to 2,030 against 700 to 820 on `narrow`. It is plain Go, and `GOAMD64=v3` gained nothing. The library still gets whatever it declines.
- **Templates.** A line with consecutive fields of its layout needs no search. One AVX-512 pass removes the values and compares the rest with the names, and a second converts four values
  at a time. Both versions on one vCPU at the same time, `tidy`: 38, 40, 39 → 22, 24, 25. `fleet` lines miss fields and have long floats, so the kernel backs off there, at no measurable cost.
  The first version required all of a source's fields, and never matched `vibration`, whose sources send two kinds of lines. The kernel was later removed: [runtime-tricks.md](runtime-tricks.md).
- **Failed:** scalar arithmetic for up to 8 digits in the AVX2 loop, which has a shorter dependency chain: 46.8, 47.6, 48.4 → 46.5, 48.1, 48.6 in the same kind of test.

## Cold dictionaries, and names in any order

On a cluster the field loop took 33 ns per `fleet` reading, more than the whole benchmark. Its annotated profile had 45% of the samples on loads from the dictionary: between two requests, everything leaves the processor's cache.
With 30% of the fields on each line it took 86 ns, and the hash lookup in Go 38 more. There each source had merged its own, partly wrong order, and so had its own dictionary.

| Change | Gain by itself |
|---|---|
| After a name that is not among the next 24, the loop hashes names itself | Shuffled fields: 213, 190, 134 → 130, 111, 67 |
| Unsigned integers and every short boolean in the loop | Fixed decimals with unsigned integers: 59, 58, 58 → 49, 49, 48 |
| Exponents in the loop | 146, 186, 149 → 58, 76, 72 |
| Sources with one set of names share a dictionary, whose order their rows correct | Sparse lines on a cluster: 578, 583 → 460, 483 in all, without first touches |
| Each round of lookups prefetches its layouts and names; no struct is copied per line | Parsing's share of a cluster's CPU with small batches: 9.3, 9.4, 10.3% → 7.3, 8.5, 9.3%. Nothing clear on `narrow` |
| Line ends are found by a vector loop; a lookup reuses the previous destination | Not timed alone |
| All of these but the exponents | `fleet` 65, 94, 91 → 56, 80, 77; `narrow` 352, 398, 305 → 317, 289, 254; remote write 444, 573, 375 → 390, 546, 348; `tidy` and `vibration` unchanged |

Figures without a unit are nanoseconds per reading. Those of the benchmark are with both versions on one vCPU at the same time, so they are doubled; run in turn, they varied by half on that machine.

- **Wrong guess:** that hashing after 4 names would be better than scanning 24. `fleet` often skips more than 4, and the hash table is one more cold array.
- Two struct copies, of a row's record and of an empty error, were half of `parseCachedLine`'s own samples. Each loaded 16 bytes that had just been stored in narrower pieces.
- Decimals with a mantissa just below 2^53, 1% of full-precision doubles, sent their whole row to the scalar structure check on every replica: 6.5% of such a cluster's CPU. The parser now encodes them as float64.
- **Not built:** a loop in two phases that converts eight long floats at a time with AVX-512. What remains of the loop is the latency of one field's chain, and at most 3% of a cluster's CPU.

## Left

Fields in a random order still cost two to three times as much to parse as ordered ones.

Names are learned only from a commit, so every line of a source's first request is named. A 60 MB request of 5,000-field lines for two new sources
took 2.0 s on three nodes, and 0.21 and 0.12 s when repeated. A first request of 2 million readings for 100 new sources still costs 760 to 1,900 ns per reading on a cluster, against 105 to 215 when repeated. Letting later rows refer to an earlier named row of the same batch would remove most of that. [series-creation.md](series-creation.md) has the later work.
