# Expired readings silently changed answers

**Found by** three independent models' tests of queries and of retention.

| How it showed | Cause | Fix |
|---|---|---|
| A stop of 30 minutes lasted for ever once its end had expired. `readings` with `where` dropped rows after the floor | Each caller computed the range to check, and two left out what they really read | `Joiner.checkRetained` gets the range that is read. It refuses if a selected reading precedes the sensor's first retained one, within reach of an expired one |
| A stop that began before the floor was not counted | The same, for the events themselves | 400, unless the log is kept or `max_gap` bounds expired events |
| InfluxQL gave a partial count on a node that had missed a rise of the floor. `export` had the same check | Only the node's map was consulted | The read carries `NeedsAllReadings`, which the shard checks on its snapshot. `export` asks the shards too, unless it reads followers |
| A node that had missed `--keep` refused InfluxQL and rounded PromQL | It asked the shards only if its map had a selector | It always asks before it refuses, widens or rounds |
| An InfluxQL `SELECT` of kept readings dropped those whose `WHERE` field had expired | The field was taken for null | An error |
| `min` and `max` took any failure for an expiry, and checked the previous groups' series | `isRetained` returned only a boolean | It returns the error |
| A late selector took a series that had changed from strings to numbers for intact | Only its latest reading was examined | Any retained string counts. The scan reads rollups on days without one |

**The event log was a trade-off.** An expired string leaves no trace, so nothing can show that no expired stop is still open. The manual had stated the omission,
but a turbine that has stood still since before the floor showed 100% availability. The refusal makes a log that is not kept need `max_gap`.

**Cost.** A rounded PromQL selector, a refused InfluxQL statement and an export each take one more round to the shards, which refuse at their first source. Reads above the floor take no further round. On one node, a rounded panel of 100 series took 7.8 to 8.1 ms for 7.7 to 7.9 under 0.6.0, and `last` 1.3 to 1.4 ms for 1.2 to 1.3.

**Left open** were [strings that have all expired](late-selector-missed-expired-strings.md), and two checks that [started from the node's map](outdated-map-gave-partial-answers.md).

**Tests.** `TestExpiredReadingThatCouldChangeAnAnalysisIsRefused`, `TestInfluxQLRefusesKeptReadingsWhoseConditionHasExpired`, `TestExportAsksTheShardsOfANodeWithoutAFloor` and `TestLaterSelectorLeavesTheFloorOfASeriesWithAnEarlierString`.
`TestEveryWayToAnAnswerAgrees` asks nine questions in 29 forms: through each API, twice, whole and split, on a held snapshot, and on three states of retention with three maps each.
It finds each of the nine bugs of queries in `answer_mutants_test.go`; [other tests](../complete-answers.md#planted-bugs-in-the-feed-import-and-the-console) cover the feed, import and the console. The earlier random tests varied histories and faults, but asked each question in one way.
