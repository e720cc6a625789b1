# A joint membership never healed beside a recovering incoming voter

**Found by** an independent model's fault test of joint memberships on real processes.

**How it showed.** A zone failed during a drain, and only the target returned, on an empty disk. 7 to 13 of 121 groups kept two working copies for good.
A reboot of the target had the same effect, and so had a shutdown token that it had left with the drained node.

**Cause.** The incoming voter's poll awaited the lost outgoing one, whose removal awaited the incoming one's confirmation. The controller reverted a move only if the incoming voter's node was lost.

**Fix.** `placement.IsIncomingBlocked`: an incoming voter that polls while the outgoing one is lost counts as lost. The controller removes it, and replaces the outgoing one in a new move. That costs one more copy of the shard.
The Spin model (`REVERTS=1`) and the simulation already cover that removal in any state of the incoming voter.
Ending the poll without the outgoing voter, or removing that one without the confirmation, would have weakened a rule that the model needs.

**Test.** `TestControllerHealsAJointMembershipWhoseIncomingVoterPolls`.
