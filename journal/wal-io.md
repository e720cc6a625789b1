# How the WAL writes

A node syncs 200 to 1,000 frames a second, of 10 KB to several MB, and all of that CPU counts against readings per CPU second.

## Measurements

A throwaway program wrote and synced frames on a 32-vCPU AMD EPYC machine: ext4 on a virtio disk with a write-back cache and no
FUA, while other jobs ran (load average about 6). Figures are process CPU per frame in µs for three rounds, then the median
round's p50 latency in µs. A round had 400, 384 and 24 frames per mode. Direct modes include the copy into an aligned buffer.

| Mode | 12 KiB | 128 KiB | 2 MiB |
|---|---|---|---|
| Append, buffered, fdatasync | 701, 777, 681; 1189 | 1412, 1087, 1464; 1843 | 13800, 12683, 2268; 16653 |
| Append, direct, fdatasync | 532, 620, 556; 875 | 610, 501, 600; 910 | 1307, 1149, 1083; 1981 |
| fallocate, direct, fdatasync | 420, 467, 437; 702 | 504, 499, 568; 834 | 1395, 1259, 1235; 2292 |
| 1 MiB of zeros ahead, direct, fdatasync | 396, 423, 409; 614 | 509, 498, 610; 786 | 1620, 1517, 1505; 3103 |
| Recycled, buffered, pages cached, fdatasync | 373, 419, 379; 640 | 421, 411, 460; 719 | 1041, 1146, 1040; 1647 |
| Recycled, buffered, pages not cached, fdatasync | 452, 512, 419; 669 | 1223, 930, 1261; 1501 | 12443, 11547, 1157; 15067 |
| Recycled, buffered, pages cached, O_DSYNC | 344, 404, 373; 623 | 434, 384, 455; 719 | 1296, 947, 843; 1664 |
| Recycled, direct, fdatasync | 370, 454, 413; 627 | 475, 449, 543; 741 | 1339, 1147, 702; 1910 |
| **Recycled, direct, O_DSYNC** | 338, 383, 349; 601 | 419, 392, 476; 725 | 1097, 1119, 1046; 1902 |
| Recycled, direct, huge-page buffer, fdatasync | 373, 432, 396; 603 | 411, 431, 498; 666 | 1004, 1005, 729; 1524 |

## Decision

Recycled files, `O_DIRECT | O_DSYNC`, frames aligned to 4 KiB. Each change by itself:

- **Direct instead of buffered** ties when the pages are cached, and takes up to 10 times less CPU when the kernel must
  allocate them. It also keeps a log that is read only at start-up out of the page cache.
- **Recycling instead of appending** saves about 28% at 12 KiB and 14% at 128 KiB, and nothing measurable at 2 MiB.
- **O_DSYNC instead of fdatasync** saves 9 to 16% in all six rounds up to 128 KiB. At 2 MiB the difference is within the noise.

Not taken:

- **Zeros ahead, or fallocate.** They help only a file's first use, by 20 to 30% for small frames. Zeros cost a third more
  for large frames, and both take space on idle nodes. A node has recycled files after its first release.
- **A huge-page buffer** saved 4 to 13% at 128 KiB. It needs 2 MiB per node and memory outside the Go heap.

The fixed cost dominates: about 350 µs per sync here, against about 0.35 µs per KiB. At 1,000 syncs a second that is a third
of a core, so the group commit interval matters more than any choice in the table.

## Wrong guesses and failures

- The first run measured the modes one after another. Other jobs moved one mode from 109 to 262 µs between rounds, which hid
  every difference among the recycled modes. The table comes from interleaving the modes frame by frame in random order.
- Direct I/O was expected to save the copy into the page cache. It only moves that copy into the aligned buffer.
- The first design stored the oldest needed file in each frame header. On a full disk that deadlocks: releasing needs a frame,
  and a frame needs released space. An empty marker file that is renamed needs no data block.
- The deletion test found that a log without its marker was replayed as intact. It now counts as damaged.

## Replay

`BenchmarkReplay` reads 128 MiB with 1.3 MB of memory (the largest frame plus a 256 KiB buffer). The load average was about 35
on 32 cores. The target was 1 GB/s.

| Case | GB/s |
|---|---|
| 1 MB frames, mean of 20 replays, all but the first from the page cache | 3.5 (0.62 in an earlier run of 10) |
| 1 MB frames, not cached, as after a real restart | 0.29, 0.92, 1.14, 0.21 |
| 10 KB frames, not cached | 0.12 (one run) |
| `dd` of 256 MiB, buffered, not cached | 0.31, 2.6, 3.3 |
| `dd` of 256 MiB, direct, 4 MiB blocks | 0.88, 0.96, 1.1 |

Uncached replay misses the target in most runs. Plain `dd` has the same slow mode, and so do buffered writes above, which
suggests that the cost is the virtual machine's page allocation. Direct reads are steadier, but have a third of the buffered
peak, so replay stays buffered. Restarts did prove slow, and replay now reads directly with several requests in flight: [restart.md](restart.md).
