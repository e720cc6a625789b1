# A sensor that had moved to another source silently dropped its turbine

**Found by** an independent model's test of the fix in analysis-used-the-wrong-sensor.md, which caused it.

**How it showed.** A turbine sent `status` in `scada` until ten days ago, and in `plc` since. A farm's energy with `where` was 24,000 of 48,000 kWh, with status 200. One stray line had the same effect.

**Cause.** The catalog alone chose the closest series, whether or not it had data.

**Fix.** The choice stays, but `checkSensorUnmoved` refuses the query if selected readings lie outside the span of the chosen series' data, and a more distant series without a conflicting tag has data there.
That also covers a range that contains the move, which 0.6.0 answered wrongly. Using the distant series was rejected: nothing tells a successor from a forecast beside a failed anemometer.

**Cost.** Such a turbine needs a label in the condition, and a range that contains the move needs two queries. A source's own sensor takes a search of the index again, as in 0.6.0. Data is read only if that finds an alternative.
A sum with `where` over 3,000 turbines had medians of 27 and 25 ms with the search, and 25 and 25 ms without, in two series of 21 runs on a loaded machine.

**Test.** `TestSensorThatHasMovedToAnotherSourceIsRefused`, from readings and from rollups.

## Away and back

That fix took every gap between two readings of the chosen series for an outage. A sensor that was in `plc` for 12 hours gave a sum of 12 instead of 24.

**Fix, since replaced (604ab0eb).** The query was refused if the other series had data in a gap of over an hour and none around it. Gaps came from hourly summaries.

| Option | Why not |
|---|---|
| Refuse whenever the other series has data in a gap | It refuses an outage beside a forecast, and a sensor that is sent on change |
| Require a day without data on both sides | It misses two moves within a day |
| Look up the other series around each gap | Built first. A sensor with a reading every 2 hours took 24 ms instead of 1.2. Both series' gaps are now listed once |

**Cost.** Medians of 21 queries over 29 days of 10 turbines with 10-minute readings, in ms, three times alternately on a loaded machine, in one process:

| Sensor | Before | After |
|---|---|---|
| `where`, no other series of its name | 2.0 to 2.2 | 1.9 to 2.1 |
| `where`, beside a concurrent series | 2.1 to 2.3 | 2.9 to 3.1 |
| The same, with a reading every 2 hours | 1.0 to 1.2 | 3.1 to 3.7 |
| `bin_by` with `step=1h`, beside a concurrent series | 2.3 to 2.7 | 3.2 to 4.1 |

A label in the sensor avoids that cost. An unrelated series that happens to send only during an outage is refused too, because its data equals that of a move.

**Test.** `TestSensorThatMovesAwayAndBackIsRefused`, from readings and from rollups.

## What an independent model's test of that rule found

2,544 queries of real data had the same answers as before, except for the first case. Moves of up to an hour were omitted too.

| Case | Result |
|---|---|
| A lidar sends `wind` from 08:00 to 16:00, and the turbine's `wind` has one outage of 14 hours | **A regression:** 400 for the whole month. The check looks only two hours to a day around the gap |
| Two moves of 10 hours, 2 hours apart; a move of 3 hours every night | Still omitted: 240 and 1,260 of 1,440 readings. Each move counts as data around the other |
| A move at 23:51 | That day has 1,431 of 1,440 readings. The refused range is the gap's interior, not the whole gap |
| A concurrent series of the same name | A daily `bin_by` of a year takes 16 ms instead of 3.4, or 34 instead of 6.5 after expiry. `where` beside a string of 1 Hz takes 11 ms instead of 1.9 |

## One rule: concurrency

**Fix.** A gap that the other series fills is refused, whatever its length, unless the two send concurrently somewhere within 8 days of the range and the sensor resumes.
`searchConcurrency` merges their timestamps and stops at the first reading for which the sensor does not pause. Beside a forecast that is an hour into the range, so no gap is ever listed.
The margin is read only if the range alone would be refused. Expired timestamps are estimated from each 10-minute rollup's count and longest gap.

| Option | Why not |
|---|---|
| A gap is any time in which selected readings have no value | Not built. A sensor that is slower than the selected one has only gaps, so nothing would prove concurrency |
| Concurrent means that most of the other's readings lie outside the gaps | Not built. It reads both series entirely, and refuses an outage of over half the range |
| An overlap of an hour beside every gap | Not built. A sensor that drops a reading every hour could not be concurrent. The overlap is at most the gap's length |
| The same test in both directions | Not built. A move of one reading per hour is a regular series, between whose readings the sensor sends. The reverse test needs intervals shorter than the gaps |
| The sensor must resume within a day of the range | Built. It refused up to 9 of 159 queries in outages of 30 hours |
| Open the whole range at once | Built. `where` over a year in memtables took 20 to 28 ms instead of 15 to 20. The first day is now opened separately |

**Result.** All moves above get 400, from readings and from rollups. Of 2,544 queries of La Haute Borne's data with outages, beside eight kinds of independent series, none gets a 400 that 0.6.0 did not give.

**Cost.** Medians of 11 queries of 8 turbines beside a concurrent series, in ms, in three alternating runs on a loaded machine. The middle column is from another three runs.

| Query | 0.6.0 | 604ab0eb's rule | Now |
|---|---|---|---|
| `where`, a year, local | 15 to 20 | 37 to 41 | 18 to 19 |
| `where`, a year, tiered | 11 to 12 | 17 to 22 | 12 to 13 |
| Daily `bin_by`, a year, tiered | 1.4 to 2.2 | 11 to 13 | 2.0 to 2.7 |
| The same after expiry | No rows, wrongly | 22 to 26 | 3.4 to 4.5 |
| `where` beside a string of 1 Hz, 4 days of one turbine | 0.6 to 1.0 | 5.5 to 20 | 1.7 to 2.1 |
| The same, 10 minutes | 0.5 to 0.9 | 5.3 to 14 | 0.9 to 1.0 |

**What timestamps cannot decide.** A temporary move to a source that also sent in parallel away from any gap, even once, within the range or 8 days of it, has the data of an outage beside a lidar or a weekly inspection, and is answered as one.
604ab0eb refused that if the parallel time was over a day from the gap. Requiring concurrency near each gap means listing all gaps, which was that rule's cost.
Conversely, an independent series that sends only in the sensor's gaps is refused, and so is an outage that lasts 8 days beyond the range or until now.

In 2,400 queries of random histories with jitter and lost readings, before expiry, none of 888 with plain moves was wrong. Of 448 with an overlap around each move, 14 were wrong.
Of 1,064 beside an independent series, 13 were refused, 12 of them with one day of data and long or many outages. After expiry, those counts were 0, 14 and 17.

**Test.** `TestOnlyAConcurrentSeriesLeavesAGapAnOutage`, with ten kinds of move and five of outage.

## Against 0.6.0: tags that change

**Found by** an independent model's comparison with 0.6.0 on ordinary histories of sources.

| How it showed | Cause |
|---|---|
| After a tag was added or removed, a measurement renamed or history imported, every range across that time got 400 | The gap had a selected reading and data of the other series, but at different times |
| After `host` changed on the PLC alone, the turbine was omitted for good | A series with a conflicting tag was never an alternative. Tags cannot tell a successor from another inverter |
| A range entirely after a move got 400, where 0.6.0 was right | The rule could recognize a move, but only refused it |

**Fix.** Every series of the name is classified by its data, whatever its tags: it is a sibling's, it is concurrent, or it takes turns with the closest one and is the same sensor.
If the closest has no data for the range, the one that takes turns is used, which is the choice of 0.6.0 without its forecasts and neighbors.
A gap is refused only if the other series' data there could apply to a selected reading. A staleness marker is no data: the random test found that one hid a move of one reading.

| Option | Why not |
|---|---|
| Clip the range to the span of the selected series | Not built. A tag that returns, or history imported into a hole, is inside that span |
| Skip every series whose source has the selected field | Not built. It omits the time in which `status` has moved and `power` has not yet |
| Test siblings for concurrency like any series | Not built. It takes a search for each pair, and refuses an inverter whose status has failed for good |
| Join the readings of both series across a move | Not built. It is new behavior, and the means of steps read one series |
| Take a farm's sensor if the selected series came from that farm | Not built. Each turbine without the sensor would read from every `T1` of the fleet |

**Cost.** Medians of 11 sums with `where` over 200 sources with 5 days of 10-minute readings, in ms, in three alternating runs on a loaded machine:

| Sources | 0.6.0 | Before | Now |
|---|---|---|---|
| One series of the name | 8.0 to 9.5 | 8.6 to 10.2 | 7.4 to 9.1 |
| Beside a forecast | 7.5 to 8.2 | 9.8 to 10.5 | 9.5 to 11.1 |
| The owner changes in the range | 8.3 to 9.5 | 8.0 to 9.0 | 11.5 to 14.3 |
| 50 siblings per turbine | 8.3 to 11.3 | 9.4 to 10.9 | 15.3 to 16.6 |
| Two days, after the PLC's `host` changed | 6.2 to 7.3 | No rows, wrongly | 10.5 to 11.6 |

A moved sensor's history is read for every query, so that query needs the object store once the move is tiered. A label that names only the new series avoids that.

**What still differs from 0.6.0.** These have the data of a failed sensor beside a forecast, and get 400: a stray reading beside a series that always sends, a move with an overlap of over 8 days,
and an outage of over an hour that begins or ends a series beside a forecast. A source that keeps an old farm tag belongs to another turbine.
As in 0.6.0, up to an hour is omitted if the sensor and the selected series change a tag's value that far apart, and a series that sends only after the sensor has stopped replaces it.

**Tests.** `TestSensorOfARandomTopologyIsExactOrRefused` compares 15 topologies with an exact model and with a model of 0.6.0's choice, from readings and rollups. 120 histories of each pass.
`TestOnlyASuccessorReplacesASensorThatStoppedLongAgo`. Three cases of the earlier tests, whose ranges lie entirely within a move, expect the exact sum instead of 400.

## Sensors sent on change, many sources, and components

**Found by** an independent model's comparison of that rule (387f63db) with 0.6.0 and 5d66cce1. The last row was found by the random test, once it had sensors that are sent on change.

| How it showed | Cause | Fix |
|---|---|---|
| `where` on a source's own field in an alarm log with 1,000 codes took 332 ms instead of 2 for one code, and over 30 s with five conditions | Every pair of sources was examined | The closest series is used at once if it is in every selected row: 1 ms and 1.6 s, where 0.6.0 takes 2 ms and 1.3 s, on a loaded machine |
| 0 of 720 readings after a tag's value changed, with `max_gap` and no status in the range | An empty span made every peer an owner | The owner of a held value must send in the range |
| 575 of 1,152 readings after a tag was added | `max_gap` was ignored for a source with a selected field | It applies after the first hour, which gives 400 |
| A range in a recent outage beside a forecast needed the object store | All history was read first | One day around the range is tried first |
| A new inverter's status was used if it lacked a selected field, or began 2 hours before its power | It was no sibling | One selected field suffices, and so does sending it concurrently |
| A range across a changed tag omitted the time until the new source's first status | The old source counted as a sibling | With a `max_gap` over an hour, a sibling must be concurrent in the selected field |

**Cost.** With 8 or more other series of the name, up to 64 timestamps for each are compared first. With a `max_gap` over an hour and a sensor that is not in every row, each pair of siblings takes a search for concurrency.

| Option | Why not |
|---|---|
| Skip `checkEnds` for a conflicting tag | Built. It answers a failed sensor beside another component and halves the refusals below, but silently omits the time after a change of `host` with an overlap |
| The same, only if the two overlap for over 8 days | Built. It still turns a refusal into an omission |
| Any concurrency within a day of the range rules out a successor | It would refuse the first day after a move with an overlap. The sensor must also resume |
| A series without remaining data has no successor | Not built. It refuses every real move once the old source has expired |

**What stays.** 0.6.0 makes the same choice in each of the wrong answers. Each case has a test that is expected to fail, in read_sensor_histories_test.go.

| Case | Result | Why |
|---|---|---|
| Another component's series begins after the sensor has failed, or a forecast less than 8 days before | It is used. 5d66cce1 was right or refused | It has the data of a move |
| All data of a failed sensor has expired beside a forecast | The forecast is used. 5d66cce1 refused | Nothing shows that they were concurrent |
| A forecast has the rank of a mast that is in an outage | It is used | Series of one rank are chosen by their data in the range |
| A tag changes and returns, with a status that is sent on change | An outdated value is used, or readings are omitted | Intervals below `max_gap` are no gaps, so the two series count as concurrent. The random test changes such a tag only once |
| A sensor fails for good beside another component's | 400, where 0.6.0 was right | It has the data of a move with an overlap |
| Two components or measurements send their status on change, every 3 or 10 days | 400 for 66 and 72 of 192 queries with `max_gap=1d`, where 0.6.0 had 21 and 8 wrong answers | Too few readings prove concurrency |

**Tests.** `TestSensorOfAFixedHistoryIsExactOrRefused`, `TestRecentOutageBesideAForecastReadsNoOldSegment`, `TestSensorInEverySelectedRowNeedsNoComparisonOfSources`, and four more topologies of the random test.
