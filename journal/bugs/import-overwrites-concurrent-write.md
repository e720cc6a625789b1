# An import overwrote a write that followed its comparison

**Found by** an independent model's test of `import --on-conflict keep` beside another writer.

**Symptom.** A reading that another client wrote at any time during the upload was replaced by the file's value.

**Cause.** The import compared once, and then wrote unconditionally.

**Fix, in part.** During the upload it repeats the query for each series' last reading, every 500 ms or 20 times that query's duration.
A reading later than all that the import has sent or found is another client's, and that series is then compared before each block. That covers a logger that delivers its backlog.

A write into a gap before the series' last reading does not show in that query. So the readings that fill such a gap are compared again just before their batch, unless they lie between the readings of earlier blocks. Each span of time is thus read once more in an ordered file.

**Still open.** A write between the last query and the batch (`TestKnownIssueImportOverwritesAWriteBeforeItsBatchArrives`). With rows out of time order, also one that precedes rows which the import has sent.

| Option | Why not |
|---|---|
| Compare every block just before it is sent | A first import of unsorted rows would meet its own readings, and take quadratic time. The time until the batch applies would remain |
| Also compare the readings that precede all sent ones | Built. A first import of 4 million readings, newest first, took 2.9 to 3.3 s for 1.2 to 1.5 |
| Insert-if-absent on the shards | It is the only complete fix. Every replica would have to read segments and tiered objects while it applies an entry, or the leader would have to hold the shard's writes while it reads. Not attempted |

**Cost.** Together with the synced checkpoint per block and the hashes of the file's pages: 12 million readings of CSV took 3.57, 3.70 and 3.56 s before, and 4.07, 3.95 and 4.12 s after.
Old and new ran alternately, on three cores that they shared with the node.

The second comparison of gaps costs only imports that fill some. With every other one of 4 million readings stored, an ordered file took 7.0 to 8.2 s for 5.2 to 5.6, and a shuffled one 13.3 to 14.7 s for 9.0 to 11.0. A repeated import took 6.2 to 6.8 s in both.

That factor of 1.4 did not hold for many series. Another model's test filled a gap of 30,000 turbines, and took 2.2 to 3.8 times as long as without the second comparison.
A block then needs dozens of selectors. The importer built each half of a selector that was too long in full, which took 31% of its CPU time, and it sent the queries one by one.

| 30,000 turbines, 20 rows of 4 fields; three nodes and the import on four cores | Seconds |
|---|---|
| Without the second comparison | 7.9, 8.0, 8.1 |
| With it | 19.7, 18.7, 18.5 |
| A selector is abandoned once it is too long | 15.8, 16.1, 14.8 |
| Also four queries of a comparison at once | 11.0, 10.9, 11.1 |

Both changes shorten the time between a comparison and its batch. Comparing the next blocks ahead would have lengthened it, and was not built.
A repeated import of 3,000 turbines took 4.0 s twice before, and 3.6 and 4.1 s after. Conflicts in different selections may now be listed in any order.

**Tests.** `TestImportKeepsAWriteThatFollowsItsComparison`, `TestImportKeepsAWriteIntoAGap`, `TestComparisonOfManySeriesOverlapsItsQueries`.
