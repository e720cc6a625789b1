# `where` took siblings for a changed tag, and refused their queries

**Found by** an independent model's comparison with an exact model and with 0.6.0, on real processes. It was a regression of 633e4507, which [keeps a held value across a changed tag](moved-sensor-was-omitted.md).

| How it showed | Cause | Fix |
|---|---|---|
| A solar farm, whose inverters change their status at night, got 400 for a third to half of its queries. So did a range in which a sibling had tripped | A sibling had to send power near its status, or within the range | Concurrency around the range and its lookback proves a sibling too |
| An alarm log gets 400 if some rows lack the sensor | Events are rarely concurrent | Open; see below |
| 200 siblings with `max_gap=30d` took 3.7 s instead of 18 ms | One search per pair | Open; see below |
| After a changed tag with two hours of overlap, the answer was 0 instead of 576 | The old source counted as a sibling | A handover with an overlap below a day is no concurrency |

Of 6,480 random queries, 0.6.0 refused 1,540 and answered 186 wrongly. 633e4507 refused 269, and 26cd0bd8 refused 2. Neither gave a wrong answer.

**Two rules of 26cd0bd8 were undone,** because a further model showed that they turned exact answers and refusals into wrong numbers:

| Rule | Gain | Wrong answer |
|---|---|---|
| A field in a quarter of a source's aperiodic rows describes only that source | Alarm logs were answered | After a changed tag of a sparse source, 0 instead of 4 |
| Series that begin and end together are siblings, without a search | 63 ms for those 200 siblings | With a tag that alternates, 36 instead of 72 |

Without them, that model's fixed cases are exact or refused wherever 633e4507 was. Of 320 random queries with a failover between collectors, 41 are wrong, against 39 for 633e4507 and 47 for 0.6.0. No further model has tested this last form.

**Cost.** A query of 200 siblings takes up to 1.8 s, against 15 to 30 ms in 0.6.0.

**What is wrong with the design.** Timestamps alone cannot say which of two series is a turbine's sensor, so each rule here is an estimate, and five successive ones each failed on another layout. A declaration of a sensor's source would replace them all.

**Tests.** Four cases of `TestSensorOfAFixedHistoryIsExactOrRefused`, and `TestKnownIssueAlarmLogWithALongMaxGapIsRefused`.
