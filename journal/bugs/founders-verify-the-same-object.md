# The founders of a shard copied and verified the same object in a restore

**Found by** a CI run, in which `TestBackupAndRestoreLeaveHistoryInTheObjectStore` failed: the restore transferred 4.3 MB for 2.1 MB of history, and 3.7 MB are allowed.

**Cause.** Each founder skipped only the objects that another had finished. Those that ran at the same time all copied an object, and all downloaded it to verify it. That became costly when the verification was added.

**Fix.** Each object has one founder as its owner, by its shard and index. The others store their own first, and then poll for it. After 20 s they store it themselves, and do not wait for that founder again.

| Bytes transferred, with 30% of the requests throttled | Runs | MB | Over the test's bound |
|---|---|---|---|
| e249df4a | 14 | 2.5 to 4.2 | 2 |
| f5198d71 | 14 | 2.5 to 3.9 | 2 |
| With owners | 14 | 2.5 to 2.9 | 0 |

**Cost.** A founder that stops during the restore delays the others by 20 s. If one object takes its owner longer than that, the founders duplicate work as before.

**Tests.** That test, unchanged, and `TestRestoreWaitsForTheOwnerOfAnObjectUntilItIsLate`.
