# Series that outlive the readings floor

## The problem

With `--readings 1y --rollups 20y`, an event log vanished, because strings have no rollups, and 10-minute history older than a year could not be written.
Below the readings floor the store assumed that nothing changes: final rollup files are written once, and replicas fetch them from each other.

## Rollups of kept series

| Option | Result |
|---|---|
| Rewrite final files after each late write | Not built. Final files are the only copy for all other series, and an import would rewrite years of them |
| Read the readings there, and ignore the rollup files | Chosen. Nothing can count twice. Long aggregates of kept series cost a scan; that was not measured |
| On removal of a selector, write the missing rollups and purge | Not built, for the first reason. The readings stay on disk, hidden, and are read as 10-minute records, like readings whose final file is not written yet |

## A selector that is added later

Replicas purge expired readings at different times, so lowering a floor would show different remnants on each.

| Option | Result |
|---|---|
| Every series keeps the floor at which the selector was added | Safe, but an acquired farm could never be imported |
| Only series that exist at that entry keep it | Built first. It still refused the history of a farm that had been connected before |
| The leader also reads which of those have no rollup below the floor, and logs them | Chosen. A tombstone removes any expired strings among them. Series of strings stay refused, since their losses leave no trace |

Declarations carry a version. Without one, a node with an old map could log an earlier list, which would remove a selector for good.

## Retries

A shard records no line that it refuses as expired, because a floor never fell. Now it can: a batch is refused in part, a selector is added, and
the retry would get 204 for lines that were never stored. Recording those lines would not cover earlier batches. So the leader reads the store for a retry's
lines below the readings floor. The first version then refused the retry of a batch whose series had been deleted; it now also consults the deletions since the selector was added.

A batch record does not name its series, so all records stay until the rollups floor while any selector is set. At 30,000 batches per second that is a computed 21 GB a day per copy.
Marking the records of batches with kept rows would avoid it, but not for batches from before the selector; it was not built.

## Rewrites

The rule "a quarter of the segment lies below the readings floor" would rewrite a segment of kept readings after every daily step of the floor.
With kept series, only what the floor has passed since the last rewrite counts.
