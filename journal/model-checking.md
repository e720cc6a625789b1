# Model checking the log with Spin

**Problem.** The rules for segments and for old and empty disks had only been tried in a randomized model, which left out stale
witnesses and crashes inside an install. Some known counterexamples appear once in a million random executions.

## Keeping the search exhaustive

| Choice | Reason |
|---|---|
| A message is delivered, lost, or put in the one "delayed" slot | Queues on six links were not tried: one slot already costs 31 times the states (184,160 to 5,656,388 at 2 terms and 2 indexes) |
| No timers or flow control: the leader sends anything at any time | It covers every policy, so tuning the code cannot invalidate the model |
| The witness is not state; each fault sets the recovering flag | Its only effect is that flag |
| Seals can be switched off | Fault searches then reach two and three faults |
| No membership change | One fault of any kind at 2 indexes took 34 million states on three replicas |

The search runs at 40,000 to 100,000 states a second on a loaded machine. `spec/README.md` has the bounds and counts.

## What it found

1. **A wiped voter forgets who polled it.** A node runs on another host and polls B and C. B is wiped and recovers. The node wins
   term 2 with B, returns to its former host, whose disk matches its witness, and wins term 2 with B again. The written rules had this
   gap. The code had already closed it by learning lineages from reports.
2. **So did a rebooted voter, in the code.** Recovery cleared the recorded lineages even on an intact disk. B reboots and gets C's
   report. A wins term 2 with C, returns to its former host, and only then reports to B, which accepts the old lineage and elects A for
   term 2 again. It takes 11 million states to reach. Lineages now survive recovery and only rise; the model has the same rule, and keeps
   the old one as `FORGET_PEER_LINEAGES`.

## Wrong guesses

- Two more counterexamples were errors in the model. It judged a delayed message by its sender's current lineage instead of the one in
  the message, and it spent the vote only when a report carried a term at least as high as its own. The second shows that the vote must be
  spent unconditionally: otherwise a rebooted voter grants the same term twice to a stale node.
- A variant that keeps a conflicting suffix after an install gave no violation at 3 terms and 2 indexes (1.7 million states). It was
  dropped without trying 3 indexes, so the model does not show that this rule is needed.
