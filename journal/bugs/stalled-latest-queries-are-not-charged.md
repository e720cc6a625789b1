# Stalled queries for the latest values held uncharged rows

**Found by** a model's test of real processes at their limits, which reads the peak resident memory.

**Symptom.** 200 clients that stopped reading `latest` of sources with 9.6 MB of strings took a node with 256 MiB to 911 MiB.

**Cause.** A worker holds the row of a whole source, and a second copy of its strings, while a page waits. Workers of this operation were never charged.

**Fix.** A worker that writes a row above 64 KiB as pages is charged for it and for its reader before the first page, so the excess queries get 503. A reader drops buffers above 1 MiB before it is pooled. Smaller rows are charged nothing, as before. In the same run the queries do not raise the peak of the writes, 251 MiB.

**What remains.** The row is built before it is charged. The number of cores bounds those workers, and a row has [at most 2 MiB of strings](latest-row-of-large-strings-exceeds-the-memory-limit.md).

**Tests.** `TestStalledLatestQueryIsChargedForItsRow`. Its predecessor had equal strings, which a row stores once, and so did not show the bug.
