# No leader was elected beside a voter with slow syncs

**Found by** an independent model's test of real processes with a slow disk.

**Symptom.** If one follower's syncs took about 0.8 s or more and the leader failed, its shards stayed without a leader.

**Cause.** A vote is sent after its sync, but a pre-vote is granted at once. So the candidate timed out, won another pre-vote, and left the term before the vote arrived. The voter's own timeout did the same.

**Fix.** A replica whose vote is not synced neither starts nor grants a pre-vote, and a candidate's ballot stays open until its term ends or has a leader.
A pre-vote changes no durable state, so to Raft this is a candidate with a long timeout. A vote also ends the voter's own pre-vote, which otherwise deposed a slow candidate just after its election.

| Option | Result |
|---|---|
| Only a backoff of the timeout | Not built alone. Each failed term costs another sync, and a cap is a limit on the sync. Without a cap, a full disk lengthens the timeout for as long as it lasts |
| The candidate repeats its request | Not built. A candidate that receives nothing would keep postponing its voters' timeouts, and a split vote needs explicit refusals |
| **The voter withholds pre-votes** | One term for syncs of 1.3 to 20 election timeouts. No message changes |
| **And a backoff from the third vote on, up to 4 timeouts** | For delays that the voter does not know of, and for voters of 0.6.0. The retry after a split vote is as quick as before |

**Cost.** After three terms in a row without a leader, the next one starts after up to 3 s, not 0.75 s.

**Tests.** `TestSlowSyncsCostNoFurtherTerms`, `TestElectionSucceedsBesideAVoterWithDelayedVotes`, `TestVoterWithAStalledSyncBlocksNoOtherMajority`.
