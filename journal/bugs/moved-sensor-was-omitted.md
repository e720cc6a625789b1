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

**Fix.** `checkGaps` refuses the query if the other series has data in a gap of over an hour and none around it. Gaps come from hourly summaries, so the rule holds after expiry too.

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

**Left.** A move of up to an hour, or to a series that also sends around the gap, still counts as an outage (`TestKnownIssueBriefMoveOfASensorOmitsThatTime`). The summaries do not show shorter gaps, and jitter would produce many.

**Test.** `TestSensorThatMovesAwayAndBackIsRefused`, from readings and from rollups.

## What an independent model's test of that rule found

2,544 queries of real data had the same answers as before, except for the first case. None of these is fixed. The rule stays, because a refusal that a label avoids is better than a silent omission.

| Case | Result |
|---|---|
| A lidar sends `wind` from 08:00 to 16:00, and the turbine's `wind` has one outage of 14 hours | **A regression:** 400 for the whole month. The check looks only two hours to a day around the gap |
| Two moves of 10 hours, 2 hours apart; a move of 3 hours every night | Still omitted: 240 and 1,260 of 1,440 readings. Each move counts as data around the other |
| A move at 23:51 | That day has 1,431 of 1,440 readings. The refused range is the gap's interior, not the whole gap |
| A concurrent series of the same name | A daily `bin_by` of a year takes 16 ms instead of 3.4, or 34 instead of 6.5 after expiry. `where` beside a string of 1 Hz takes 11 ms instead of 1.9 |

Left to try: count the other series as independent only if it has data while the sensor also sends, over the query's range and a margin, and refuse the exact gap.
