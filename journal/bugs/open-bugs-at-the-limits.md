# Open bugs at the system's limits

**Found by** independent models' tests of real processes with slow links, slow and full disks, small memory limits and large clusters. None is fixed.

**Tests.** Each has a `TestKnownIssue...` test in the package of its cause, whose comment states that cause; [known issues](../../docs/known-issues.md) lists them.
They scale the trigger down, and use simulated time, counted work or measured buffers. So a test shows the cause, but not the resident memory or the duration of the real failure.

- The catch-up test gives one download 256 kbit/s, in place of 24 that share a link.
- `import` over a slow uplink has the cause of the Go client's backlog, and shares its test.
- The directory's test of memory shows that the table exceeds its class, but not the copies of a rebuild. The audit's test does not show the abandoned computations.

**A wrong guess.** The memory of repeated writes and deletions of 100,000 fields was attributed to tombstones that keep uncharged catalogs. After 10 cycles of 10,000 fields without a flush,
a store held 13.1 MB and was charged 12.7 MB, because those catalogs share their definitions. That bug has no test, although a real node still reached 281 MiB with a limit of 256 MiB.

**A first version** of the tests of full disks wrote one row for each 8 bytes, and took 205 s under the race detector. With strings of 32 KiB they take about 20 s.
