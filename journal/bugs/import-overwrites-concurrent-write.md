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

**Tests.** `TestImportKeepsAWriteThatFollowsItsComparison`, `TestImportKeepsAWriteIntoAGap`.
