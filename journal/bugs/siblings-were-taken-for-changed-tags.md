# `where` took siblings for a changed tag, and refused their queries

**Found by** an independent model's comparison with an exact model and with 0.6.0, on real processes. It was a regression of 633e4507, which [keeps a held value across a changed tag](moved-sensor-was-omitted.md).

| How it showed | Cause | Fix |
|---|---|---|
| A solar farm, whose inverters change their status at night, got 400 for a third to half of its queries. So did a range in which a sibling had tripped | A sibling had to send power near its status, or within the range | Concurrency around the range and its lookback proves a sibling too |
| An alarm log got 400 if some rows lacked the sensor | Events are rarely concurrent | A field in at least a quarter of a source's aperiodic rows describes that source |
| 200 siblings with `max_gap=30d` took 3.7 s instead of 18 ms | One search per pair | Spans are cached, and series that begin and end together need no search: 63 ms |
| After a changed tag with two hours of overlap, the answer was 0 instead of 576 | The old source counted as a sibling | A handover with an overlap below a day is no concurrency |

Of 6,480 random queries, 0.6.0 refused 1,540 and answered 186 wrongly. 633e4507 refused 269, and this fix refuses 2. Neither gave a wrong answer.
The model that found the bugs also wrote the fix. Another reran the earlier fixed cases, and no one has tried to break it, or run it with an object store.

**Cost.** A query of all siblings takes up to 4 times as long as in 0.6.0, and one of a single sibling among 300 up to 35 ms instead of 2.

**What is wrong with the design.** Timestamps alone cannot say which of two series is a turbine's sensor, so each rule here is an estimate, and five successive ones each failed on another layout. A declaration of a sensor's source would replace them all.

**Test.** Four cases of `TestSensorOfAFixedHistoryIsExactOrRefused`.
