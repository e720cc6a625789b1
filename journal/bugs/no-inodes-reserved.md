# A volume without free inodes stopped reads and deletions

**Found by** an independent model's test on real processes.

**Symptom.** Once another program had used up the inodes, the write-ahead log could not start its next file. `status` showed free space.

**Cause.** The reserve and the ballast counted only bytes. Each failed creation even released the whole ballast, which did not help.

**Fix.** `BALLAST-INODES` holds empty files, of which a creation that finds no inode removes one. With fewer free inodes than that, batches, catch-up and merges stop, and `status` says why.
A count of 0 is believed only from a volume that has shown another count, or after a failed creation, since a network file system may always report 0.

**Cost.** 16 inodes plus 2 per replica, and a second `statfs` per measurement.

**Tests.** `TestBallastReservesInodes`, `TestVolumeThatNeverReportsAFreeInodeHasNoShortage`, `TestNodeWithoutFreeInodesRestartsServesReadsAndDeletes`.

**Second finding,** by the same kind of test. Two deletions in 24 shards flushed so many segments that they used up the ballast, and restarted nodes could not create a log file.
The replicas' own files now leave 8 inodes, free or in the ballast, at the cost of one `statfs` per created file. A floor on the ballast alone would not hold: segments would take each inode that the log frees.
At that floor, deletions still hide readings, but free no space until inodes are free. The test is `TestSegmentsLeaveInodesForTheLog`.
