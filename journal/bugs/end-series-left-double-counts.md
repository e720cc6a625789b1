# `end-series` succeeded and left time that counted twice

**Found by** three independent models' tests of the manual's recipes.

| How it showed | Cause | Fix |
|---|---|---|
| A turbine was in `Run` and `Fault` at once for `max_gap` | Series without a number were skipped, although `states` holds strings too | Every series is ended. That deletes a query |
| One reading ten years ahead left a series open, or ended it then | The Go client's `Latest` has no upper bound by default | Readings over 10 minutes ahead are ignored, in both series |
| The old gateway's last reading came 1 s after the new one's first, and an hour kept 1,166 of 1,000 kWh | The marker went to the successor's next reading | If the successor already holds a value, the series ends at its own last reading. The command names it and exits with 1, since no marker can remove the overlap itself |

The first version took any earlier reading of the successor for an overlap. An independent model's test of the fix showed that this is wrong for a tag that returns to an earlier value, so the old series must now have a reading before that one (`TestEndSeriesTakesNoEarlierHistoryForAnOverlap`).
A tag that has alternated twice without `end-series` is still reported as an overlap.

That rule missed an overlap if all readings of the old series lie between two of its successor's: ten minutes counted as fourteen. The readings cannot tell that from a tag that returns,
but in both cases the successor's earlier value must not last into the old series. So a second marker ends it at the old series' first reading, and nothing needs to be reported (`TestEndSeriesEndsAnEarlierValueOfTheSuccessor`).
Those markers are written first, because a repeated command skips the series that have ended.

## A tag that returns after two other values

Another model's test took a tag through a, b, c, a. The commands from b to c and from c to a exited with 0, and six hours counted as eight: the second marker ended a where c began, because no command names the change from a to b.

Both a and b then have a marker at c's first reading, and b has readings between a's last value and that marker. Whichever command completes that evidence ends a at b's first reading, and repeats the check there, so chains of any length work in any order.
If another series that differs only in the changed tags reports at that time, the markers may belong to different changes. If b has an open value from before a's, the two may have overlapped. In both cases the command names the series and exits with 1 (`TestEndSeriesEndsAReturningTagAtItsFirstChange`).

| Option | Why not |
|---|---|
| End a at the next reading of any series that differs only in the changed tags | For a renamed turbine those are all turbines of its farm |
| Correct the markers of series that never report again too | Two sources that are merged into one would end each other |

## Changes of different tags

The chain was followed only through the tags in `--successor` of the current command. With an owner and a site, `ax bx by ax` counted five hours for four if the later change was ended first, and `ax by ay ax` in either order, since neither command names both tags.

If no series that differs only in the changed tags has a marker at the time of the change, the command now applies the same evidence to all series of that sensor with the same shard key (`TestEndSeriesEndsAReturningValueAcrossChangesOfOtherTags`).
The narrow set comes first, so that the three blades of a turbine, which change together, do not make each other ambiguous. Choosing the series with the fewest different tags was rejected: it is a guess, and can pick another turbine.

In another model's 250 random histories, silently wrong results fell from 25 to 0. In 5 the command now exits with 1 although its result is right, because it takes a change of another blade for a possible end.

That stays open (`TestKnownIssueEndSeriesTakesAChangeOfAnotherSourceForAPossibleEnd`), because the stored data is the same for two histories that need different markers.
Take `1a`, `2c`, then `1b` and `2d` together, then `1a` again, with a marker of `2c` where `1b` begins. If the digit is a blade, `2c` became `2d`, and `1a` ends where `1b` begins.
If it is a site, `1a` may have become `2c` and then `1b`, beside a new source `2d`, and `1a` ends where `2c` begins. Both commands write the same marker, which does not name its successor.
Any rule that exits with 0 for the first counts time twice, silently, in the second. A fix needs a stored successor, or an option that names the tags which identify a source.

**Limit.** If the shard key itself changes, the chain is followed only through the tags of the current command. The wider set would be the whole farm.

**Cost.** One request for the cluster's shard key, three more queries per series, and five or more if its successor has earlier readings.

**Tests.** `TestEndSeriesIgnoresFutureReadingsAndReportsAnOverlap`. `TestEndSeriesEndsNumbersAndStrings` and `TestEndedSeriesHoldsItsValueUntilItsSuccessorBegins` had required that strings stay open, and now require their markers.
