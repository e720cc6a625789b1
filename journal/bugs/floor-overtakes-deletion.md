# A rising floor left a deletion applied on some shards only

**Found by** a model's reading of the code, and reproduced by an independent model's test of retention.

**How it showed.** A part of a day was deleted from 16 shards while the readings floor passed that day. The shards that were still matching the selectors refused the deletion, and its repetition got 400.

**Cause.** A leader resolves a deletion in the background, and appended a floor that arrived meanwhile ahead of it. Below the floor only whole days can be deleted, because their rollups are final.

**Fix.** A floor that would invalidate a queued deletion gets `NotReady` until that is appended, or has timed out after 10 s. It costs a floor that delay.

**What remains.** A shard that has not received the deletion when the floor arrives, as one without a leader, still refuses it. Deleting the whole day completes it. Two ways to close that were considered, and not built:

| Option | Why not |
|---|---|
| Hold the floor in the cluster map from before a deletion until it is complete | Every deletion would need the metadata group, and one that fails and is never repeated would stop retention, and fill the disks |
| Accept a part of a day below the floor | The readings from which the rest of each 10-minute rollup would be rebuilt are gone |

**Tests.** `TestFloorDoesNotOvertakeAQueuedDeletion`, `TestKnownIssueDeletionThatAShardMissesBeforeTheFloorRises`.
