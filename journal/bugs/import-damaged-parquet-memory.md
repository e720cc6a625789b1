# Damaged Parquet pages still exhausted memory

**Found by** overwriting each byte of six small files in turn, with two patterns, and measuring the importer's allocations.

| Damage | Effect | Cause | Fix | Test |
|---|---|---|---|---|
| The length of a statistic in a page's header | Up to 2 GB reserved | The library allocates it before it reads | It is compared with the column chunk | `TestDamagedParquetStatisticsAreRefusedBeforeTheyAreAllocated` |
| An LZ4 block without a checksum | The process ran out of memory | The library doubles its buffer after every error | The block is first decoded into its declared size | `TestDamagedLZ4PageIsRefused` |
| A count within a delta or run-length encoding, without a checksum | Up to 16 GB reserved | The library allocates it before it decodes | It is compared with the page's header | `TestDamagedEncodedCountIsRefusedBeforeItIsAllocated` |

After the first two fixes, no such damage allocated over 100 MiB, but those files had checksums on their delta pages.
The third was first rejected as needing a second decoder for each encoding. Reading the headers of runs and blocks is enough.

**Cost.** Data pages are decompressed twice, and with LZ4 three times.
