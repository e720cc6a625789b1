# `latest?format=compact` wrote past a heap buffer

**Found by** an independent model's review of the speed work, and confirmed over HTTP.

**Symptom.** With thousands of fields that share a timestamp, after 128 that have their own, the query got 503 `query panicked`. The kernel had by then overwritten 2 KB after the buffer, and the node ran on.

**Cause.** `appendBlock` reserved the length of the printed text. Equal timestamps share one slot of that text, so 193 bytes were reserved for 2,560. `joinElements` had no limit, and the panic of the later slice expression was recovered.

**Fix.** `valueTexts.boundTextBytes` is the one bound for both printers. `joinElements`, `findDistinctWords` and package `publish` are deleted: their [recorded](../latest-panels.md) [gains](../runtime-tricks.md) were 2%, 1% and under 1%, below the bar of 3%.

The other kernels were checked against one rule: a single caller computes the bound from the lengths that the kernel reads, and an overrun ends the process.

| Kernels | Bound |
|---|---|
| `joinSeries`, `encodeText`, `listPositions`, `writeUnaryCodes`, `writePrefixCodes` | The output's length depends on the data. One caller reserves the worst case, and `fatal.CheckBound` compares the reported length with the capacity before any slice expression can raise a recoverable panic |
| `scanFieldsAVX2`, `scatterLanes` | They read the capacity, and stop at it |
| The number printers, `depositCells`, `findLinesAVX2` | Arrays of a fixed size, for a count that a constant limits |
| All others | At most one element per input, plus a constant padding, into arrays that the caller allocates for that count |

The last group got no check at run time. A wrapper around each of the codec's 29 function values would add an indirect call to every loop of every column, and could only repeat the allocation in the line above it. That cost was not measured.

**Tests.** `TestBlockOfEqualTimestampsStaysInItsBuffer` fails without the fix. Package `guardtest` ends an array at an inaccessible page. `TestPrintingKernelsStayInTheirBuffers` and `TestKernelsStayWithinTheirPadding` use it with exact capacities,
and so do the existing tests of the kernels in `ingest`, `gzipstream`, `row`, `rollup` and `columnar`. They found no second overrun. `TestOverrunEndsTheProcess` covers the exit.
