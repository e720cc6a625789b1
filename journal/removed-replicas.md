# Removed replicas on old disks

## Problem

Four of a million simulation seeds lost acknowledged writes or elected two leaders in one term. B of {A, B, C} had been replaced by D while C lagged. A and B then returned
on old disks. The group had lost one disk, which is within the fault model, but the former membership had lost two. The first response was to narrow the simulation's fault model and
document the limit. That was wrong: an operator who restores the image of a drained machine has broken no rule.

## Options

| Option | Covers | Cost |
|---|---|---|
| A removal waits for every remaining voter | One move. After two moves all three former voters can be old with only one current disk lost | A healthy replica cannot leave while another voter is down, which is rarely wise anyway |
| Every recovery reads the cluster map | Any number of moves | A single reboot would wait for the metadata group, which must stay off the data path |
| A recovery reads the map only without a trusted majority | Any number of moves | A shard whose majority rebooted waits for the metadata group |
| Poll every node of the cluster | Not nodes that joined later | Quadratic |

The first and third are built. A trusted majority suffices because each change commits on a majority that intersects it. The metadata group cannot ask itself, so it asks the other nodes for their cached maps.

The read must start after the reports. With an earlier read, a replica that polls across a long partition would hold a placement as old as its disk.

## What failed

- At first the metadata group had only the first rule, and its two-move case was written off as "can lose map updates". An independent process test showed that the revived metadata group
  then confirms the old placement, so every shard served overwritten values. Requiring an answer from every node would let one dead machine of 1,000 block a cold start; all but a minority of the voter count is enough.
- The first version deadlocked in 4 of 25,000 seeds. The voters awaited the move's new replica, whose node had returned with its predecessor and so never answered for it. No log named the new replica yet, so the
  predecessor had no reason to leave. Now a recovering replica that sees a message for another ID on its node reads the map too. The same 25,000 seeds pass.
- The map must not make a poll wait for the replica that is being removed: it is usually dead. A forced recovery also leaves dead replicas in the map until there is a leader, so a map of an older epoch is ignored.

The same read removes most of an older stall, in which a new replica deleted itself in favor of a predecessor that lagging voters still reported.
