# Two full disks left shards without a leader where `fallocate` is missing

**Found by** an independent model's script on real processes, on ext4 without extents.

**Symptom.** When another program filled two of three disks at about the same time, leader reads got 503 until space was freed.

**Cause.** The [ballast](../disk-space.md) was only ever allocated with `fallocate`, whose failure was logged at debug level. So no space was reserved for the votes of the handover that a full disk starts.

**Fix.** Where `fallocate` fails as unsupported, or succeeds without taking blocks, the ballast is filled with random bytes. A write that needs the ballast also starts a measurement at once, instead of up to a second later.

**Cost.** On such file systems, up to 8 MiB of writes per second while the memtables grow. ZFS and btrfs were not tested.

**What remains.** Two disks that refuse every write within a handover, as after the ballast is used up, still cost the shard its leader.

**Tests.** `TestBallastNeedsNoFallocate`, `TestKnownIssueSecondDiskFillsDuringAHandover`.
