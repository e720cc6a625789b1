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
| Membership change is a separate model | One fault of any kind at 2 indexes took 34 million states on three replicas |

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

## Membership change

**Problem.** The only write losses of a million simulation seeds involved removed replicas, which the log model cannot express. Its states are too large for a fourth replica.

A second model drops segments and delayed requests. All entries form one tree, so a log is one number, and an old disk is any older number: no copy is stored.

| Step | Effect, at 4 replicas |
|---|---|
| First version: elections message by message, a fault counter | 383,082 states without faults; one fault did not end in a minute |
| Elections and polls as one step each; no fault counter, since a recovered group is then a state already seen | Any number of faults at 2 terms: 258,371 states with 3 entries, 2.3 million with 4, at 45,000 states a second |
| The last term's leader appends nothing | 450,378 states with 4 entries, 1.0 million with 5 |
| That election is only an assertion; a disk goes back one entry per step; a report has no commit position or the greatest | 831,530 states with 5 entries, at 90,000 a second |

One poll at a time that overlaps other steps raises a single move from about 25,000 states to 7.5 million.

### What it found

1. **Write loss in a repeated poll.** Writing the model's repeated poll raised the question why it needs no placement. C ends its poll with reports that show a move, and is removed
   before it catches up. Its reporters return on old disks, C repeats the poll, its floor falls to their logs, and it recovers. C and the first removed replica, which never heard of
   any change, are then two trusted voters of the founding group. A script on the Go code lost committed entries; Spin reached it after 1.3 million states with 5 replicas and 8 entries.
   Requiring the placement in every repeated poll would make a cold start's floor depend on a read that must fit into one election timeout. Instead the floor never falls below a reported commit position.
2. **Write loss after an early promotion.** The search with 5 replicas and 8 entries was meant to confirm that fix. It first showed an error of the model, which let the placement omit two voters at once,
   and then, after 2.5 million states, a promoted learner that had synced no entry naming the voter that the placement omits. The model had left out the promotion's condition as irrelevant to safety, and the code's
   condition, "current", allows entries in flight. A promotion now needs the learner's acknowledgment of the membership.
3. **The first fix was incomplete.** After 11.8 million states a repeated poll lowered its floor below an entry whose commit no report carried. That trace counted the acknowledgment of a recovering voter, which
   the code does not, but a leader's crash can hide a commit too. A poll that lowers its floor now starts over, placement included. This is rare, so cold starts do not pay for it.
4. **Write loss with a trusted majority.** Reading that trace suggested a simpler one: two removed replicas on intact disks are a majority of the last membership that they know to be committed, while one holds
   a later one that did commit. A script on the Go code lost committed entries. The majority is now needed in each awaited membership. The model's first draft had that rule, and was changed to match the code.
5. **The placement may omit the only good copy** if a move removes a voter from a group of two. The planner only adds to such a group, so this is a stated assumption.

Two moves on five replicas with canceled moves were stopped unfinished at 29 million states; without them the search ended at 24.8 million, and at 19.6 million with the final rules.
Adopting the reported term only at the end of a poll, as the code does, took the log model's three-fault search past 38 million states and 7 GB. Clearing the vote and the lower terms,
which nothing reads, brought it to 12.3 million.

### Wrong guesses

- Two moves seemed enough, since they replace a majority. Findings 1 to 4 each need three changes of the voters or more, and the two-move search had passed with the last three present.
- The placement rule seemed to make the removal rule redundant. It does for one move. With two moves and the rule of that time, two lagging founders are a trusted majority of the newest membership that they know
  to be committed, so nobody reads the placement: `REMOVE_WHILE_VOTER_LAGS` needs five replicas.
- Adding the unanimous first election to every search of the log model cut its states by about three, and silently weakened it: with one index, a lagging replica has an empty log, and could no
  longer campaign. Three broken variants lost their counterexamples, which is how it was noticed. The rule is now the option `FOUNDING`.

## Splits

**Problem.** The comparison of cluster maps had only examples as tests, and two faults that they missed ([stale-disks.md](stale-disks.md#forks-of-any-age)).

A map is a version and a bit set of the versions at which timelines begin, so three nodes fit into 68 bytes. The model was written after both fixes. It finds both faults when they are put back, as
`DROP_OLD_TIMELINES` and `IGNORE_EARLIER_EPOCH`, and nothing new. Four versions and a forced recovery take 0.7 s; five versions with two more after a forced recovery did not end within a minute.

The invariant that the right side stops is stated for the present controller only. A node that has merely cached the first version after the fork can lose a tie to a stale side that has moved its own metadata group. That costs its disk, and no write.
