# Losses that no rule can detect

Recorded from a model's review of the manual. These are arguments; no change was tried. `TestKnownIssueTwoOldDisksLoseAWrite` and `TestKnownIssueWrongVouchLosesAWrite` show the first two.

| Case | The execution that looks the same |
|---|---|
| A and B commit a write without C. Both return on earlier copies, after a reboot | All three lost power before the write. Every disk and message is equal, and that cluster must resume |
| The operator vouches for an old copy, after a reboot and beside a dead peer | The same with a current disk, which is what vouching is for |
| Machines are restored from snapshots with their memory | They were paused since the snapshot. With one such machine, its peers' records of lineages have not changed either |
| All nodes of an old map return on old disks, and no later node reaches them | The cluster never grew |

Each needs evidence from outside the nodes, such as a counter in hardware. What is left is to limit the damage: later writes keep their series (the name checksum), and a split stops when its sides meet.
