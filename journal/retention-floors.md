# Who decides the retention floor, and who refuses a write

## The problem

A store drops rows below its logged floor when it applies them, and a floor never decreases. Two things can go wrong: a
wrong clock logs a floor that removes data for good, and a write below the floor is acknowledged and dropped.

## Deciding the floor

| Option | Result |
|---|---|
| Each shard's leader uses its own clock | Not built. One wrong clock empties every shard that the node leads |
| The median of the metadata group's clocks | Not built. With one of three nodes down and one wrong, there is no safe median; the earlier clock stalls retention without a message |
| The earliest clock of a majority that agrees within 1 hour, stored in the cluster map | Chosen. Without agreement, retention pauses and says why |

A single node has no second clock, so an automatic step is also limited to 7 days. The price is one operator command after a
shutdown of more than a week. The map holds the floors themselves and not only the periods, so a longer period cannot lower
the floor that writes are checked against.

## One clock

A forced recovery leaves the metadata group one node, and the runbook then asks for `retention set --confirm`. With a clock 400 days ahead, that removed everything.

| Option | Result |
|---|---|
| Wait for three replicas before that step of the runbook | Not built. The command would still destroy the data |
| Refuse every change until a second clock answers | Not built. A survivor with a full disk could not shorten its period |
| Refuse a confirmed step of over 7 days | Not built. A clock that is 6 days ahead would still cost 6 days |
| Ask all nodes, and without a second answer follow the running time since clocks last agreed | Chosen. A change is refused only if no time is stored and no period was set |

A survivor that stays alone expires late by the length of its shutdowns. A cluster of one node trusts its clock for its first period, and at a `--confirm` without a change: it has nothing else to compare with.

## Shards with different floors

A forced recovery can lose a floor that only some shards have logged, and a backup can span a rise.

| Option | Result |
|---|---|
| Give all shards the greatest floors | The former restore. It removed 1,160 acknowledged readings, 8 of them written after the recovery |
| Give the record the least floors | Not enough. It says that nothing has expired, PromQL does not round its windows, and a selector can be removed without `--confirm` |
| Store the record's floors in the manifest | Not built. It does not help existing backups |
| Log the least floors, and read and warn by the greatest | Chosen |

## Refusing the write

The first plan was to check writes only on the receiving node, against the map's floor. That is wrong whenever the map
arrives later than the log entry.

| Option | Result |
|---|---|
| Check on the receiving node only | With the leader's check switched off, `TestNodeWithOutdatedSettingsReportsExpiredLine` gets a 204 for a dropped line, and the simulation finds one at seed 3 |
| Publish the floor, and log it once every node has confirmed it | Not built. One dead node would stop retention while the disks fill |
| Also check on the shard's leader, like the series limit | Chosen |

The leader compares against the greater of its applied floor and the floor that it has appended in this term, because a batch
behind an uncommitted floor is dropped too. The check precedes the batch ID filter, so that a retry is told of its refused lines
again. It costs one mutex per proposal, and a walk over the row headers only once a floor exists. That cost was not measured.

## Measured

One run, 4 nodes and 120 shards with 200 million readings over 120 days, on a busy shared machine. A deletion preview over
114 million readings took 0.26 s, because it counts from rollups. `retention set --readings 30d --rollups 60d` took 0.03 s, and
12 s later a node's directory had gone from 121 to 76 MiB.
