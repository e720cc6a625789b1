# `silent_for` hid silent sensors and listed live ones

**Found by** an independent model's reading of the query code, reproduced on real processes, and then by the model test below.

| Symptom | Cause | Fix |
|---|---|---|
| With `end` between the floors and off a 10-minute edge, a silent sensor was omitted | The range was widened to whole rollups, and found a reading after `end` | 400, as for aggregates |
| A sensor whose last reading preceded `start` in the same rollup was listed | The same | Its timestamp is compared with `start` |
| With a past `end`, a sensor that started later with its clock 30 s ahead was listed | Only its last reading was compared with now | It counts as "only in the future" if it has nothing up to 10 minutes after now |
| With a past `end`, a sensor that expired fully and later resumed was omitted; with a long `silent_for`, a string sensor was listed although its expired reading was recent enough | A guess, where the deciding reading is gone | 400 that names the series |

**Why a refusal.** A sensor with nothing before `end` and something after it either did not exist or has expired. Listing it is wrong in the first case and omitting it in the second, and nothing records which. Numbers leave rollups, so with `--rollups forever` they never cause it.

**Cost.** Under retention, a query with a past `end` can need a `start`. A series without a reading in the range is looked up in three more ranges.

**Limit.** A series that has any number is taken for numeric, so its expired strings do not cause a refusal (`TestKnownIssueSilentSeriesIncludeOneWhoseLastStringHasExpired`).

| Option | Why not |
|---|---|
| Refuse every series whose period of silence starts below the readings floor | Not built. It refuses all dead numeric sensors there, whose answers are right |
| Refuse if the daily rollups record a day without numbers in that period (`ListDaysWithoutNumbers`) | Built and discarded. It passes the test above, but refused a numeric series whose later readings were deleted, and still listed one whose string expired before a rollup covered it |
| The same without the days of tombstones, as for [a late selector](late-selector-missed-expired-strings.md) | Tried with `mayHaveExpiredStrings`. It finds the strings at 1 and at 1,440 rows a day. But after a rebuild of the expired days, as every upgrade from 0.5.0 makes, it also reports a dead numeric sensor of the denser source, whose answer is right today. Those days are rebuilt at a coarser depth, which cannot record "no string". The records are also local, so replicas could disagree |
| Only the records of the finest depth, which that rebuild never writes | Not built. It misses sparse sources and rebuilt days, and files written before format 6 lack "no string" at that depth too |

A complete fix needs a replicated record of each series' last string, which is a new stored form.

**Test.** `TestSilentSeriesMatchTheWholeHistory` compares 16,000 random queries with the history before expiry; 1,500 seeds passed once. It failed the first version of the fix at seed 10, where `start` followed the period of silence and an expired string lay between them.
