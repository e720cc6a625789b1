# Restarts without an operator

## Problem

With one of three nodes dead, a clean reboot of a second stopped all 120 shards until someone vouched for it. After a power loss with 3 of 12 machines missing, it took seven commands.
Routine vouching teaches operators to affirm what they have not checked.

## A reboot beside a dead peer

`spec/restart.pml` has both designs.

| | Shutdown token | Demoting the dead voter |
|---|---|---|
| Safety, one replica restarting four times, with vouching | No violation in 4,794,120 states | No violation in 1,808,182 states |
| Two nodes that never restarted can always commit | Holds | Violated after 10 states: the demoted node returns, one of the two voters dies |
| Covers a crash | No | Yes, once the demotion has committed |
| Extra dependency | The holder, from the stop until the next start | Both voters, for the whole outage |
| Touches | One replica and its holder | The controller, the planner, the placement read and every poll |

Both are safe in the model. Demotion gives up the promise that any two intact replicas are a majority, for as long as the outage lasts, and its second failure needs a forced recovery. The token is built.
The demotion exists only in the model.

The token is a random value in the replica's last write, instead of a sync's sequence number: a disk that has it is at least that new. It reuses the poll. Each condition answers a counterexample:

| Without this rule | Execution |
|---|---|
| A start with a valid witness awaits the holder | The replica commits with the third node. A copy of its disk from the shutdown then redeems the token, and elects a leader with the holder |
| Any higher lineage voids the token | The replica is rebuilt and commits. The copy redeems the token |
| A vouch does not bypass the holder | As the first. The way out is a forced recovery, which removes the holder |
| Each start raises the lineage | A late token message is stored after the holder has voided it |

Three more rules come from reasoning alone. A recovering holder discards its tokens, since its old disk may have one that was redeemed. Its own poll voids those as well, and a search without the rule
found nothing before it ran out of memory at 55.9 million states; the rule stays because it is one line. A replica whose own token is outstanding gives only provisional reports, because it could be rolled back and forget them. Staying silent instead deadlocks
when three replicas name each other in a cycle.

The cost: if the holder dies for good between the stop and the start, and the third node returns, the two need `node force-recovery`. That loses nothing if both disks are current. Stopping
a whole cluster one node at a time has the same effect on the second node.

### A holder that does not answer

If one peer is dead and the other is silent during the shutdown, the replica leaves no token, and awaits both after a reboot. No rule can avoid that without a worse stall. This is reasoning; nothing was built.

The replica B stops while A and C are silent. Suppose that its disk, after a reboot, may go on with A alone. Then no start of B may go on with C alone, not even one with a valid witness:
B would commit with C, and a copy of its disk from the shutdown would then elect a leader with A. A has seen none of that, and cannot tell the copy from the reboot.
So B must name one peer when it stops, and knows nothing then about which will return.

It could name the peer that it heard last, and deliver the token after the reboot. If the other one returns instead, a mere restart of the process, which works today, would need a forced recovery, since a vouch cannot bypass a holder.
That includes the last node of a cluster that is stopped one node at a time. The present stall ends with `node vouch`.

## Four and five voters

At first only a group of exactly three voters used tokens. So beside a dead member of a metadata group of five, or of a shard in mid-move, a clean reboot still needed an operator. The reason was this
execution, which `spec/tokens.pml` finds in 184 states: the owner stops; the holder is removed and does not hear of it; the owner is rebuilt, polls only the remaining members, and commits; a copy of its old disk redeems the token at the holder.
Three voters cannot remove the holder without the owner.

| Option | Result |
|---|---|
| No removal while a token is outstanding | A dead owner would block healing |
| A token with every peer that answers | The next start needs all of them, and with enough changes all are removed |
| **The redemption also needs a trusted majority that shows the holder as a voter** | Chosen. The removal committed while the owner was down, so on a majority without the owner, which the reporters intersect |

That majority is needed to commit anyway, and with three voters it is the holder, so one rule serves every size. No message or record changed. A silent learner now counts as a dead peer too, because a poll awaits learners.
One more rule was needed for liveness: an owner with a valid witness awaited only its holder, which a larger group can remove and delete. A report of that removal now ends the wait.

## A learner that was promoted while its node stopped

Seed 5 of `TestRandomFaults` adds a node, kills another, and reboots the new one cleanly. In one of two runs the new node then stayed recovering, and its shards had no leader.
The first suspect, the recovery of a learner of four voters, was wrong. A test of only those three steps failed in 2 of 60 runs, always on the shards that had segments to send.

A stop takes about 0.3 s, in which the replicas poll their peers. A new learner that was still downloading its first segment had no membership, so its shutdown was done at once. It kept working, installed the segment,
and was promoted. The process then ended as the fourth voter beside a dead one, without a token.

Repeating its shutdown poll when it becomes a member leaves a race at the exit, so such a learner now stops working instead. `TestLearnerThatCannotLeaveATokenIsNotPromoted` scripts the case. Seed 5 had been replaced by seed 7, and is back.

## Power loss

`node vouch --all` is one command. **Shards whose three replicas are all back still wait for the metadata group.** The counterexample: a shard moves from {A, B, C} to {A, D, E}. A, B and C return on
disks from before the moves, which is one lost disk, since B and C were removed. D and E are the missing machines. Nothing on the three disks distinguishes that from a plain power loss
(`SKIP_PLACEMENT` in the membership model, and `TestFormerVotersOnOldDisksElectNoLeader`).

Asking the nodes that are back for their cached maps does not help in general. A change of five metadata voters is certain to be on four, one of which may have lost its disk. So two silent nodes can
be tolerated, as they already are, and three may be exactly those that know.

## Room for a replica

Healing required twice the shard's size, and said nothing. A merge needs room for its output only, fails harmlessly without it, and a third copy matters more than a merge. The rule is now the size, a quarter of it
but at most 1 GiB, and 256 MiB: 874 MiB for the 494 MiB shard that stayed at two copies beside 1,000 MiB. `status` runs the planner's own test, so the two cannot disagree.
