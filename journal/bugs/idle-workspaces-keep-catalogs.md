# Idle workspaces kept the catalogs of deleted fields

**Symptom.** After 45 cycles that each write and delete 100,000 fields of one source, a node with `--memory-limit 256MiB` had 490 MiB resident. After 12 cycles, 235 MiB were still live when idle.

**Cause.** A pooled flush workspace kept its last deletion test, whose tombstones point to the catalogs from before them. The pool's size limit also ignored a block's array of columns, 19 MB here.
A timer was suspected first; the heap did not shrink in 30 s, and a build without the pools had 61 MiB.

**Fix.** The test's copy of a tombstone has no catalog, the columns count, and an idle workspace may have half of the budget for maintenance at most. The peak is now 327 MiB. The three changes were not measured apart.

**The rest** of the excess had [other causes](wide-blocks-exceed-the-memory-limit.md).

**Test.** `TestIdleFlushWorkspaceRetainsNoDroppedCatalog`.
