# Rollup summaries

A summary must give the same answer however its readings were grouped, and merges compute one for every value on every replica.

## Variance and extrema

A sum of squares cancels for a small variance on a large offset, so a summary keeps M2 and merges by the pairwise update of Chan, Golub
and LeVeque. A constant series is set to exactly 0. Tests compare with 400-bit arithmetic. Extrema use a total order (exact value, then
type, then the sign of zero), so ties do not depend on the merge order.

## `AddColumn`, in ns per value for 1,200 values

Single runs on a shared AMD EPYC (Zen 5) at a load average of 20 to 30.

| Values | Scalar loops | Vector kernels |
|---|---|---|
| Decimals of one scale, as decoded (exact integer sums, one pass) | 3.2 | 0.37 |
| Decimals of mixed scales (two passes) | 8.6 | 1.5 |
| float32 | 7.9 | 1.2 |
| Mixed types, NaN, unsigned values from 2^63 (one `Add` each) | 102 | 99 |

## Encoding

This is the encoding of the archives in earlier releases; [rollup-files.md](rollup-files.md) has its successor.

The ten fields are ten `Compact` value blocks. The exact integer sum makes `Sum` a short decimal. On buckets of 1,200 uniform random
decimals, a summary takes 12.3 bytes and 47 to 63 ns to decode. A signal with a moving level takes more, since its extrema vary.
Not built: predicting one column from another, and storing M2 as an exact integer.
