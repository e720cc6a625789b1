# A replica of a terabyte

## Question

A merged segment is one file, not a file per time partition. Does retention still free space cheaply, and do late readings, wrong clocks and 5,000 files stay harmless?

Splitting merges by time was not built. Log order already divides live data by time: a full `tidy` segment holds about 5 hours in 200 MB. Partitions would need an element of several files in transfers, backups and the manifest,
and stray timestamps would multiply files. `TestCostsDoNotGrowWithHistory` now checks the three properties that partitions were to give: a late reading writes only itself, expiring days frees their files without copying the others,
and a query of one day reads a bounded number of pages. A file, a merge and a transfer are bounded at 1 GiB.

## What did not hold

`BenchmarkLongHistory` has 5,000 segments, each with one source whose clock is a century ahead. One run each, on a busy machine.

| | Before | After | Change |
|---|---|---|---|
| Manifest bytes per flush | 600,918 | 741 | Entries of full segments move to an immutable base, named by its hash |
| Last hour of one series | 10.2 ms | 0.22 ms | The footer's quantiles give the range of a file's bulk. Sources outside it are listed on first use |
| Opening the store | 21 ms | 23 ms | |

The old manifest was two thirds of a flushed `tidy` segment, and no disk metric counted it. An append-only manifest was rejected because a torn tail cannot be told from damage.
A flush still encodes and hashes all entries in memory.

## Idle shards

A shard whose writes stopped kept up to 19 flushed segments in the fast encoding. After 2 minutes it now merges the newest ones if that grows the largest by half, so a trickle of late readings leaves a large file alone.
The first version skipped a single segment, which left the Kelmarsh events larger than Parquet (56,469 bytes against 49,118). Encoding it again once gives 39,924. Which files are fast-encoded is forgotten at a restart.

## Merge phases

All shards reached their sixteenth segment within one seal period. The first merge of each tier now takes 8 to 23 segments, chosen by the hash of the first file so that replicas agree. The effect on latency was not measured by itself.

## Left

- A deletion rewrites every file that has the source, whole. Deleting one series of a year rewrites the replica.
- If over a sixteenth of a file's bytes have a wrong clock, queries open that file again.
- Backfill in no time order makes every file span the whole period, and retention then rewrites each a few times.
