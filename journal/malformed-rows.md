# Malformed rows in the log

## Problem

Only the receiving node validated rows. A malformed row inside an entry with a valid checksum panicked at apply, on every replica and at every restart. The fuzz tests of frames and of the WAL skipped such inputs.

No client input was found that gets one there: the fuzz tests of line protocol, remote write and binary writes validate every row that they submit, and a restore installs files, not entries.
That leaves bugs, and memory errors before the checksum.

## Options

| Option | Result |
|---|---|
| Check only row lengths, and make each decoder safe by itself | Not built. Five decoders would have to agree on what a bad value means, or a flush would change answers |
| Check only on the leader | Not built. A follower or a restart would still crash on an entry that is already in a log |
| `row.Validate` at apply | Wrong: the cluster map is stored as a binary string above the limits for clients |
| A structural check on the leader and at every apply | Chosen |

The leader refuses the batch. A replica that meets one skips the whole entry and its batch ID, so that all replicas agree and a retry is applied. A resent proposal does not count such an entry as its original.

## Cost

The scalar check cost 17 ns per `tidy` reading and 30 per `fleet` reading over the four checks, in profiles of three nodes: I had estimated 6. Each tag's offset waits for the previous tag.
The kernel treats every byte of a window as a possible tag, computes the next offset for all, and squares that map with byte permutations.

| `BenchmarkValidate` on a busy machine, three runs | ns per value |
|---|---|
| Scalar | 3.3 to 3.5 |
| AVX2, windows of 16 bytes | 1.4 to 1.5 |
| AVX-512, windows of 64 bytes | 0.47 to 0.55 |

With AVX-512 the four checks cost 6.6 ns on `tidy`, half of it cache misses, and 3.0 with the prefetching of [flush-speed.md](flush-speed.md). The same kernel validates binary writes.
Processors without AVX2, and rows that travel by name, pay the scalar cost.

Without the skips, the WAL's fuzz test also found that a huge shard number made a start allocate 168 GB.
