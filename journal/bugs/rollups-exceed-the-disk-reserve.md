# Rollups consume the disk reserve

**Found by** an independent model's test of the [disk reserve](writes-fill-disks-completely.md), on three nodes with 120 shards and a tmpfs of 192 MiB each. Another model repeated both cases. Writes stopped with about 9.5 MiB free per node.

| Data | Then | Free KiB afterwards |
|---|---|---|
| 0.6 days of 19,200 series, every 10 s | 130 s without a command | 312, 92, 256 |
| 21 days of 2,400 series, every 60 s | `retention set --readings`, as `status` advises, for 80% of the days | 288, 0, 12 |

A deletion of all data then exited with 0, but freed no disk in the first case and one in the second within 60 s. Writes stay refused until the disks are enlarged. The runs did not check the stored readings.

**Cause.** The reserve allows 1/32 of the stored bytes for new rollups, and rollup jobs ignore it. Their size follows the number of series and buckets, not that of the compressed readings.

- An update is deferred for up to 90 minutes, and runs 2 minutes after the last write. The refusal of writes thus starts it.
- A readings floor writes final 10-minute rollups before any segment is rewritten. With few readings per bucket, they are larger than the readings that they replace.

**Fix.** Every job now [reserves its space](../disk-space.md). These were considered before:

- Pausing all rollup jobs below the reserve. A floor frees readings only after its final rollups exist, so retention would then never free such a disk.
- Pausing only the idle update. The 90-minute delay, a floor or a deletion within a day would still start it.
- Adding an estimate of the pending rollups to the reserve. That could cover the first case. For the second it would have to reserve the final rollups of all history, which can be several times the data.

**Test.** `TestRollupsLeaveTheSpaceForADeletion` has both cases.
