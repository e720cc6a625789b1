# A founder that missed the first election had no evidence of it

**Found by** an independent model's fault tests on real processes, in e9919f0a. No release had it.

**How it showed.** One of three nodes crashed during `shard add`, and the other two activated the shards and acknowledged writes.

| Then | Result |
|---|---|
| Both started on empty directories | The forced recovery omitted 14 to 19 of 22 shards, which restarted empty in epoch 0. After an original directory returned, `verify` found 7 to 11 differing shards |
| One started on an empty directory | 55 of 62 shards answered 503 until a forced recovery, with all nodes running |
| One died, and the crashed node restarted | About 50 shards had no leader on two intact nodes |

A scripted test of the consensus core showed the first result for a new cluster too: with one empty disk and one copy from before the first vote, two replicas led term 1.

**Cause.** A majority could hold the first election. The third founder's intact disk then looked like that of a group that had never run, or, beside a log, like a lost one.

**Fix.** The first election [needs every founder again](../first-election.md), in all groups. The reproductions of all three results pass, and so do their controls.

**Cost.** New clusters and added shards wait for a dead founder, as in 0.6.0.

**Tests.** `TestAbsentFounderAllowsNoSecondHistoryBesideAnOldAndAnEmptyDisk`, `TestIntactFounderNoticesTwoEmptyDisksAfterOnlyItsVote` and `TestFirstElectionNeedsEveryFounder`, which runs at the newest format again.
`TestLostFounderDelaysOnlyTheAddedShards` is back, with its checks of a second `shard add`, the degraded status and the forced recovery of pending shards.
The simulation's loss of two nodes no longer waits for late founders, and its random runs must again detect an election by a majority.
