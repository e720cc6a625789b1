# Admin changes that cannot apply late or twice

## Problem

`confirm=true` was unconditional, and valid forever. A paused proxy could deliver a retention period after a later one, or a deletion after later writes
([the bug](bugs/abandoned-change-applies-later.md)). Each patch covered one path: polling the socket for a disconnect, probing URLs, never repeating at the next URL,
storing listings on all nodes and guessing whether one was missed. The commands became less available with each, and the cause stayed: the request did not say what state it was meant for.

## The cluster map

The map logs the last 128 admin changes: a request ID and the hash of a subject. A precondition holds the cluster ID, the metadata epoch, the number of changes and a random request ID.
The controller checks it in the step that commits. A change without effect is logged too, because `forever` to `forever` must still fence a delayed `30d`.

| Option | Verdict |
|---|---|
| One version for all admin changes | Not chosen. Parallel `token create` or `node drain` commands, which work in 0.5.0, would fail each other |
| The same, with the command fetching a new version after a conflict | Unsafe. A hanging `retention set 30d` would then overwrite the `forever` that the operator had set in another terminal |
| Conflicts per subject (chosen) | Needs the log, which the request IDs need anyway |
| A separate request ID parameter | Not chosen. The precondition is unique already. Hashing it with the request's content keeps a reused one from being taken for a copy |
| An expiry time | Not built. It needs agreeing clocks, or a lease that a controller's failover would end. An abandoned change can therefore apply until the next change of its subject |

The log is a record, which a 0.5.0 controller preserves. But that release ignores the precondition, so none is issued before format 6.

## Deletion

Each shard's leader issues a nonce: its term, an expiry by its own clock, and its applied index. It checks the nonce in the step that appends. The leader stores nothing at the issue, so a delayed request for a nonce is harmless.
The entry carries the deletion's ID in place of the request ID, so the search that finds a resent write also finds a copy from another node or term.

- The log search alone does not suffice: a seal during the count, or right after the deletion, compacts the entries. So the leader also lists its term's last 256 deletions in memory.
- **Wrong guess:** that ticks could measure the 30 s. A paused process drops its ticks, and a single node keeps its term, so its nonce would survive any pause.
- A nonce for one term would make every election fail a deletion, which 0.5.0 rode out. So a nonce can be renewed: it keeps its ID and first index. Only a live client renews, never a delayed copy.
- Revoking nonces after an unknown outcome was not built. The command may reach no leader then, so it must be able to wait for the expiry anyway.

A retry after a lost response counted what was left, so `delete` printed "Deleted nothing" for data that it had removed. A leader now marks its answer to an applied copy, and the reply has a warning instead of counts.
Dropping the counts in the command would have missed the retries of a proxy.

## Forced recovery and vouching

The plan is the listing's `shards`, with the kept replica's term. A confirmation needs the same term and last index, so a plan from an earlier outage is refused. It may give up less than the plan, so that it can finish a partial recovery.

A bare `--confirm` cannot be told from one after a listing on another machine. Letting the command list and confirm by itself would have kept all scripts working, and been less safe than the stored listings.
So it proceeds only where no listing can have shown a smaller loss: all nodes answer, and nothing newer or intact is given up. Otherwise it prints the listing and saves its plan.

A delayed vouch could cover a later boot on a restored disk. It now names the processes that were listed.

## Failover

Removing the probes of 0.5.0 turned two definite results into unknown outcomes, so two probes came back, each only where a binding cannot help.

- A change without a binding has one attempt. It goes to a node that can list the tokens, which is a linearizable read.
- After a rejection, the next URL must pass `/health` first. A proxy's 502 for the change itself would have hidden the rejection.

Behind a proxy that sent every second request to a paused node, `delete` never succeeded: the timeout of 60 s outlasts the nonce, and a renewal keeps the parity. A shorter timeout would end deletions that count and match for 20 s.
So a second copy follows after 12 s, and the first is not canceled.

## What stays

A request without a precondition has the bytes of a new one, so the check for a disconnect stays for those. Stopping at an unknown outcome stays for clusters below format 6.

**Cost.** One more round trip per command, up to 8 KB in the map, and up to 30 s before `delete` reports an unknown outcome. None of these was measured under load.
