# A small analysis got 422 for the memory of its result

**Found by** `TestRandomFaults` with tiering, in one of four runs. `bin_by` with `where` over 30 minutes of one series exceeded the 3.2 MiB that a node of 64 MiB allows for one result.

**Cause.** Each other sensor has its own reader, and the joiner charged their buffers to the result. Those depend on the storage: a cursor for each overlapping segment, the rows of a memtable, and up to 24 MiB of fetched objects.
A log of the same seed showed charges of 1.9 MB, nearly all of two readers with about ten fragments each. So the same query passed or failed with the state of the merges, and the advice of a shorter range did not fit.

**Wrong guesses.** The search for the closest sensor, and a charge that a retried part does not release. Neither charges the result.

**Fix.** A reader's estimate includes its siblings, so the worker charges them as buffers, like its own. Those never refuse a lone query. That also covers the nested reader of long windows and of canceling sums, which nothing had charged.

**Test.** `TestBuffersOfOtherSensorsDoNotCountAsTheResult`.
