# Stalled readers of a few fields took a node past its memory limit

**Found by** an independent model's test of `latest` with clients that stop reading. No release had it.

**Symptom.** 120 stalled clients each selected 50 of 10,000 fields of 100 sources, with a write between the requests. A node with a limit of 256 MiB had a peak of 670 MiB.

**Cause.** A [pin](../packets-and-pins.md#pinned-entries) keeps an entry's whole allocation, which has 4 bytes per field of the source: 40 KB. The query is charged 17 bytes per selected field: 850 bytes. Each write made the entry allocate another one.

**Fix.** Only an entry that tracks all fields of its source is pinned, and a subset is copied, as in 0.6.0. Charging the whole allocation would make such small answers fill the limit of a batch.

**Test.** `TestFewFieldsOfAWideSourceAreNotPinned`.
