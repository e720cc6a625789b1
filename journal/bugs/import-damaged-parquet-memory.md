# Damaged Parquet pages still exhausted memory

**Found by** overwriting each byte of six small files in turn, with two patterns, and measuring the importer's allocations.

| Damage | Effect | Cause | Fix | Test |
|---|---|---|---|---|
| The length of a statistic in a page's header | Up to 2 GB reserved | The library allocates it before it reads | It is compared with the column chunk | `TestDamagedParquetStatisticsAreRefusedBeforeTheyAreAllocated` |
| An LZ4 block without a checksum | The process ran out of memory | The library doubles its buffer after every error | The block is first decoded into its declared size | `TestDamagedLZ4PageIsRefused` |

After both, no such damage allocated over 100 MiB.

**Cost.** LZ4 pages are decoded twice.

**Still open.** A delta encoding states its value count inside the compressed body, and the library allocates that. Checking it would need a second decoder for each such encoding. Those files had checksums on their delta pages; `TestKnownIssueDamagedDeltaPageReservesMemory` has none.
