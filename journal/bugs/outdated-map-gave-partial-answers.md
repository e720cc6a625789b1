# A node with an outdated floor answered two reads in part

**Found by** a model's reading of [an earlier fix](expired-readings-changed-answers.md). Both need a node whose cluster map lacks a floor or a selector that the shards have.

| How it showed | Cause | Fix |
|---|---|---|
| A plain InfluxQL `SELECT` dropped kept readings whose `WHERE` field had expired | The node asked the shards only if its map showed kept series and a floor within the range | The read names the fields of its condition. The shard refuses a source that has a kept reading where one of those has expired |
| `export --start` below the rollups floor succeeded | The shards refused only a range between the two floors, and only for series that they still had | The check also fails below the shard's least floor, whatever series it has |
| The same with `--consistency follower`, at either floor | That export asked no shard, because it must work without a leader | It asks the replicas that it reads |

**Rejected.** `NeedsAllReadings` for the `SELECT`: it would refuse every plain read across the floor, which is documented to return the retained rows. A check before each such statement: one more round for every panel.

**Cost.** No further round. An outdated node refuses a descending `LIMIT` that the retained rows would have filled. Shards of release 0.6.0 ignore both checks.

**Tests.** `TestInfluxQLRefusesKeptReadingsWhoseConditionHasExpired`, `TestShardsRefuseARangeBelowTheRollupsFloor`, `TestExportAsksTheShardsOfANodeWithoutAFloor`.
