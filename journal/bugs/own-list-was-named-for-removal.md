# During the upgrade, a leader named its cluster's own list for removal

**Found by** an independent model's test of the documented upgrade from 0.6.0, with one node rebooted.

**How it showed.** At format 6, that node's leaders logged the cluster's own `.list` files as those of a copy, and advised removing them.

**Cause.** Members report their disks only from format 7 on, so a leader compared a list with its own disk alone.

**Fix.** The message waits for format 7. The list kept its objects before too, so only the advice changes.

**Test.** `TestNoListIsNamedForRemovalBeforeTheFormatRises`.
