# PromQL over long windows

**Problem.** The shards ran Prometheus's range functions on one window's readings, at 48 bytes each. 30 days of a 2 Hz sensor are 5.2 million readings, so `increase` got 422 on a node of ordinary size.

| Option | Outcome |
|---|---|
| Add resets and changes to the rollups | A new file format, and no help for quantiles. Not built |
| A sketch for quantiles | Not Prometheus's answer. Not built |
| Replace Prometheus's functions for all windows | Short windows would lose their bit-for-bit agreement. Not built |
| Keep them up to 200,000 readings, and read longer windows again | Chosen. Nothing changes between nodes, so it needs no format version |

The first 2,048 readings of a window predict its size, so a long one never fills the buffer. The first scan still runs to the end of the series, because a scanner cannot skip one field. That wastes one pass.

**Runs.** Counts, resets, edge points and centered moments merge, so each pane is summarized once and the windows slide over the panes. `rate`, `increase`, `deriv` and `predict_linear` add in another order than Prometheus: `deriv` differed in the 14th digit.

**Ranks.** A histogram of the leading 16 bits of an order-preserving key narrows the values to a band of 32,768 around the rank, usually in two passes. One more pass collects the band. The next window reads only what enters and leaves, until the rank leaves the band. A selector takes 2 MiB.

One node on three shared cores, one 2 Hz series, three runs in milliseconds. The old code had `--memory-limit 12GiB` and peaked at 1,265 MiB; the new code had 1GiB and peaked at 117 MiB.

| Query | Old | New |
|---|---|---|
| `increase[1h]` | 1.1 to 5.2 | 1.6 to 5.4 |
| `increase[30d]` | 78 to 335 | 44 to 63 |
| `changes[30d]` | 90 to 263 | 72 to 73 |
| `deriv[30d]` | 95 to 254 | 57 to 69 |
| `quantile_over_time[30d]` | 77 to 175 | 106 to 146 |
| `mad_over_time[30d]` | 614 to 844 | 230 to 243 |
| `increase[30d]`, 720 steps | 8,862 to 10,740 | 115 to 122 |
| `quantile_over_time[30d]`, 720 steps | Not measured | 1,070 to 1,209 |
| `increase[1d]`, 720 steps, which is not long | 298 to 351 | 334 to 360 |

The random test against the engine passed at its first run. Its coverage showed that no band overflowed, so that has a directed case.

**Left.** Each step is a read of its own, which lists the rows of its source in the memtable again. `double_exponential_smoothing` has two scalar arguments, and a `Call` carries one. `mad_over_time` starts again whenever the median moves. Runs would also speed up short windows that overlap much.
