# Wrong and partial answers with status 200

Five kinds were reproduced at `f3bd1e0`. Each was closed as a kind, and this records the choices.

## Cut answers over HTTP/1.0

Through nginx 1.22 with default settings, `kill -9` of the node during an 8-million-row CSV answer left 4,075,010 rows, and `curl` exited with 0. nginx speaks HTTP/1.0 to its upstream, where a body ends with its connection.

| Option | Verdict |
|---|---|
| A trailer line in the body | Rejected. It changes CSV for everyone, and a client that does not look for it is still deceived |
| `SO_LINGER` 0, so that a dying process resets the connection | Not built. Any TCP proxy in between may turn the reset into a normal close |
| Refuse long answers over HTTP/1.0 | Rejected: it breaks every default nginx |
| **Write the answer to a temporary file, and send it with its length** | Chosen. The same experiment now ends in an HTTP error. The complete answer took 0.63 s instead of 0.40 s |

The price is that nginx's read timeout of 60 s now bounds such an export. That is a visible failure.

## Held values

A value holds until the next reading, for `max_gap`, or until now. "Now" is the coordinator's clock and travels in the request: otherwise two shards of one group would stop at different times.
The reference model of the tests had the same fault as the code, so it had never shown it.

## Ignored parameters

Recording which parameters a handler reads would need no lists, but a handler that changes something reads them too late to refuse. So each native route declares its names, and a test walks all routes.
The kind also includes repeated parameters, and bodies that are not forms, which `net/http` skips silently. A parameter at its default value is accepted where it does not apply, because the previous release's command always sent two.

`delete` keeps an unbounded end after a relative start: `--start now` is how one removes readings from the future.

## Silent sensors

A sensor with only future readings, or only expired ones, was in neither list. A row needs a timestamp and a value in four formats, so a sensor of which nothing is left gets a staleness marker at the floor.
A query cannot tell such a sensor from one whose readings were all deleted by a time range, so the deletion must: it drops exactly the series that it empties.
Its first version decided per source, and dropped nothing unless its range included all rollups, so deleted series stayed listed. A test of eight combinations of floors and ranges also found the opposite fault:
with equal floors, deleting any hour dropped the sources that retention had emptied, and so hid them. The leader now looks at each series' readings and rollups, inside and outside the range.
Left: a series whose first reading arrives while the deletion is being resolved, or that an earlier release's deletion emptied, is listed until it is deleted again without a start.

## PromQL below the floor

Three read paths clamped their range to the floor, which is right for the native `readings` and wrong under any function. They now refuse. The test accepts the engine's answer on all readings or a refusal, so it stays valid as rollups answer more.

## Planted bugs in the feed, import and the console

`TestEveryWayToAnAnswerAgrees` only asks queries, so it cannot find a bug in these three. Directed tests do:

| Planted bug | Test that fails |
|---|---|
| The feed's reach omits the lookback of a condition | `TestFeedListsTheBucketsWithinMaxGap` |
| The feed ignores a rebuild of the directory that its node knows | `TestFeedSendsADeletionOfAShardThatTheDirectoryHasForgotten` |
| It ignores a rebuild that only a shard reports | `TestFeedLearnsOfARebuildFromAShard`. The two earlier tests of rebuilt directories missed it, so this one was added |
| `import` ignores a file that changes under it | `TestFileThatChangesBetweenPassesIsAnError` |
| It reads the ends of events in UTC | `TestEventEndKeepsTheZoneAndDateOrderOfItsFile` |
| Its checkpoint ignores the file's content | `TestFileWithTheSameSizeAndTimeStartsANewImport` |
| The console always uses a gap of 10 minutes | `TestConsoleDefaultsDoNotMislead` |
| It merges the turbines of two farms by name | `TestConsoleDefaultsDoNotMislead` |

The first five are in `answer_mutants_test.go`. The tests of the last three run the executable, so those were planted once, with `go build -overlay` and `SENSORLOG_TEST_BINARY`.

## Examined and left

- An ended series stays in `silent_for`. Its marker is the one that Prometheus sends for a failed target, so omitting it would hide exactly the sensors that the list is for.
- `readings` below the readings floor returns what is retained, as the table in the manual says. Each row is right by itself, and an export, whose file stands for its range, refuses such a `--start`.
