# Consensus core and replica host

## The paper

Searched again for the LSM-Raft text or specification in stored web pages and public repositories. Found only mentions, and the second-hand
re-implementation that was already known. One repository has that name; it was not opened, since nothing ties it to the authors. So the rules are ours.

## Decisions

**One lock, no event loop.** All replicas of a node are one deterministic state machine (`replica.Host`). A goroutine per shard would cost a
wake-up per shard part, and a request has about 70 parts. Estimated work under the lock at 10 M readings/s: 100,000 parts/s at about 1.5 µs. The
same code runs in the simulation, including write routing and resends, which is where at-most-once can break.

**Outputs are pulled, not pushed.** `TakeMessages` and `TakeWrite` build appends, acknowledgments and reports when the caller asks. Whatever
delay the caller adds therefore merges messages without any logic in the core. A report built in `TakeWrite` describes exactly the log that the same
sync makes durable.

**Requests without a batch ID.** They must apply at most once although the node resends them across an election. Options:

| Option | Cost |
|---|---|
| Give each a random batch ID | 10 to 14 bytes per part for ever: about 0.1 byte per `tidy` reading, a quarter of the size target |
| Keep such IDs for some seconds | Safety would depend on clocks, and a paused node outlives any window |
| Fence each send with a term; a resend searches the log from a known committed index (chosen) | 8 bytes per entry in the WAL only. "Unknown" if those entries are already compacted |

The search alone is not enough: in one term the resend can overtake the original, which is not searched for. Numbered frames close that gap.

**The follower pulls segments.** The leader only says "fetch". Pacing, resuming and repair then live in one place on the receiver, and the sender has no
transfer state but a lease that expires.

**The sender's term must be durable before an install,** instead of being adopted during it. The manifest and the WAL are separate files, so adopting it
"with" the switch is not atomic.

**Apply waits for the local sync,** also on followers. Otherwise a flush could make a segment durable before the term that it belongs to.

**No reset record in the WAL.** An entries record names its predecessor, so replay finds conflicts with the manifest, truncations and lost files by one rule.

**Replica IDs are drawn by the joining node.** "A learner with a never-used ID needs no poll" is only safe if the node can know that the ID is
unused. If the leader assigned it, a learner that was promoted and then wiped could not tell.

**Whom a recovering replica awaits.** "The newest reported membership" is too weak. Counterexample: in {A, B, C}, leader B appends the removal of C and
is cut off. C is elected with A and commits e. A is wiped, hears B's newest membership {A, B}, awaits only B, and e is lost. So it awaits the voters of
the newest *committed* membership and of every later one. The commit index of a membership entry is persisted, or a cold start would wait for a removed, dead node.

**The shard epoch is the high bits of the term.** A forced recovery must outrank every old leader anyway, so no message needs another field.
