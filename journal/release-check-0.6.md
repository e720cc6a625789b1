# The independent check of 0.6.0

A model that wrote none of the server listed the promises from the brief and the manual. It extended an earlier black-box checker, which shares no code with this repository,
and compared what clients sent and received under faults with an exact model.

## The promises

| Promise | How the record was checked |
|---|---|
| An acknowledged write survives; the later write wins; a request is atomic on its shard | Eight writers own their series, and give each reading a unique value. Each answer must equal one version of its turbine |
| Leader reads are linearizable; follower reads show a committed prefix; caches and rollups change no answer | Readings, latest values, aggregates and InfluxQL must match a version within the request's interval, or for a follower any earlier one |
| At most once; a retry stores or reports each refused line; `rejected` has no effect | Concurrent copies, late retries, also on restored clusters, and batches abandoned after `rejected` |
| A deletion spares later writes, and applies once for its nonce | Deletions with and without a nonce, and delayed copies of them |
| Retention removes exactly what is below the floors; kept series follow the rollups floor | The floors rise and the selectors change every few seconds. Writers also write below the readings floor |
| The feed gives the stored state from any cursor, shows only committed values, and lists every changed bucket; 410 follows only a forced recovery | Each writer has a subscriber that disconnects, stays away, rewinds and takes snapshots |
| A scoped token reads and writes only its series; a valid token never gets 401; a revoked or missing one never works | Six writers have scopes. Their queries, listings and feeds select all series. Tokens are replaced and revoked throughout |
| Tiering and added shards change no answer | Both run in every cluster: a shared directory, or SeaweedFS behind a proxy that fails, truncates and delays requests |
| A backup holds every earlier write, also through `restore --tiering` | Up to two backups of each run are restored on one or three nodes, read in full, and verified |
| Old and empty disks catch up; a forced recovery leaves an earlier state; replicas agree | Full reads of every node, and `verify`, at the end of each run |

## Coverage

52 completed runs had 150 or 180 s of faults each, on three to five nodes of one machine. Six of them followed the last fix, on 08a652a2, and had no violation.

| Checked | Count |
|---|---|
| Acknowledged readings; kept lines below the readings floor | 28.4 million; 122,858 |
| Answers; late retries; deletions | 455,394; 17,699; 28,893 |
| Feed values; copies; lists of changed buckets | 43.4 million; 10,764; 4,169 |
| Writes outside a scope; scoped listings; revocations | 3,211; 13,221; 839 |
| Additions of shards; uploads to and removals from the object store | 294; about 88,000 and 72,000 |
| Restores with and without `--tiering` | 65 and 33 |
| Turbine-days that were excluded as undetermined | 869 |

| Fault | Count |
|---|---|
| Power losses of all nodes; of some | 112; 102 |
| Kills; pauses; partitions; long lags with a slow catch-up | 173; 89; 86; 119 |
| Reboots; emptied disks; old disks; damaged files | 90; 46; 58; 18 |
| Forced recoveries after two lost disks; restarts of all but one node with `vouch` or a forced recovery | 42; 116 |
| Drains; periods of object store failures | 136; 201 |

A power loss remounts a copy of the node's ext4 loop device, so unsynced writes are gone. When all nodes lose power, so does the shared directory.

The checker failed for all 16 planted violations. Twelve were in the client or the store, such as an ignored scope, a dropped event and removed objects.
Four were in the server: no sync of the WAL, deleted rows in the feed, no `expiry` events, and batch IDs of kept series that expire early.

## Findings

All three come from `--keep`, which lets a floor fall. Earlier code could assume that none does.

| Finding | Cause | Result |
|---|---|---|
| **A retry got 204 for lines that were never stored.** The first attempt had refused them as expired, and a selector was then added for their existing series | The leader confirms a missing line if a deletion since the selector covers it. The examination's own tombstone covers exactly those lines. The earlier test used a new series, which needs no examination | Fixed: a range of that shape does not count. `TestExaminationDoesNotCountAsADeletionOfRefusedRows`. After a real deletion of that shape, the retry now gets 400, and stores nothing |
| **A node answered 400 for kept lines,** which another attempt had stored | It had been down when the first selector was set, and refused by the readings floor of its old map | Fixed: it confirms the settings first, or leaves the decision to the leader. `TestNodeWithOutdatedSettingsDoesNotRefuseKeptLine` |
| A retry brought deleted readings back | Its ID had expired with the readings floor while no series was kept. A later selector made that time writable | A [limit](../docs/guarantees.md#limits-by-design): it looks like an import of history, and keeping all IDs until the rollups floor costs [too much](kept-series.md#retries). `TestLaterSelectorDoesNotRestoreExpiredBatchIDs`. The checker no longer sends such retries |

For the second, always leaving such lines to the leader was shorter. It was rejected because a shard that has not yet logged a new floor would then accept expired lines from every node.
The cost of the confirmation was not measured. Only requests with an expired line pay it, and concurrent ones share a read.

Four other reports were taken for errors of the model, which was relaxed:

- A shard logs the selectors before the floors, so a read can see one without the other.
- While a change of retention is in progress, a subscriber's copy can still hold an expired value: an overwritten one, or one whose selector is being removed. That was two reports.
- A backup that spanned four changes of retention matched no state after its restore. A restore gives every shard the backup's newest settings, without the changes in between.
  The review below reduces that case.

## The review of the restore and of the last two fixes

Another model read that code, and tested it in process. In 1,000 random histories, one store received four changes of retention and another only the last, as a restored shard does.
The second never lacked a reading of the first, and the daily counts and sums were equal. In 818 it had more readings, which the skipped changes would have expired. The histories had no deletions or tiering.

| Finding | Cause | Result |
|---|---|---|
| **A restore expired kept readings,** if `retention set` ran during the flush of the last copied shards | The manifest had the floors of the applied entries, and the selectors came from the segments | Fixed: both come from the segments. `TestRetentionChangeDuringTheFlushExpiresNoKeptReading` |
| **A retry got 204 for lines that were never stored,** after the deletion that the manual advises before an import | Any deletion since the selector counted, even below the floor that the series had then | Fixed: it counts only from that floor on. `TestDeletionBelowASeriesFloorDoesNotConfirmRefusedRows` |
| A refused line still gets 204 if its time becomes writable, and a deletion then covers it before the retry | No record tells it from a line that was stored and deleted | Documented |
| From the code: a node whose map predates format 6 refuses kept lines with 400 | `ConfirmWriteFloor` reads the settings only from that format on | Open. The node must miss both the new format and the first selector |

The second parse gave the same answers and readings as a single one in 4,000 random requests of line protocol and remote write, and with a batch ID the same commands.
No slot or memory stayed held after 1,600 concurrent line and binary requests, and the race detector reported nothing.

## Not covered

- Latency, TLS, full disks, rolling upgrades, the series and directory limits, and clusters of more than five nodes.
- The Go client, remote write, the values of PromQL, and the feed's Arrow and compact formats.
- Concurrent writers of one series, two old disks at once, and disks older than the grace period as the survivor of a forced recovery.
- Days of a turbine whose outcome the record cannot determine, such as a line that was refused after an attempt without an answer.
- From reading the code: a node that has missed the first selector can refuse an InfluxQL query of kept readings, or round PromQL's windows with a warning, until it has the new map.
