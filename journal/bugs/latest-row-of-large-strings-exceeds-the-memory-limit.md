# One row of latest strings exceeded the memory limit

**Found by** a model's repetition of [an earlier reproduction](stalled-latest-queries-are-not-charged.md) on a real node, at ten times its size.

**Symptom.** `latest` of sources with 3,000 strings of 32 KB took a node of 256 MiB to 824 MiB, where it was killed.

**Cause.** The row of a whole source was built before it was charged, and then copied. The search also appended its strings to one slice while earlier ones still referred to the replaced arrays, which kept five times their size alive.

**Fix.** A search of several fields stops at 2 MiB of strings. The reader then halves the selection by name, so the order of the answer stays. Queries for silent series do the same. The search starts a new array instead of growing one.
The queries now raise the peak of the writes from 202 to 204 MiB.

**Cost.** Such a source has no entry in the cache of latest readings. Each part costs up to two abandoned searches of 2 MiB beside its own, and a query for silent series reads the source once per halving. An uncached search sums the lengths of its strings.

**Test.** `TestLatestOfManyLargeStringsIsDivided`.
