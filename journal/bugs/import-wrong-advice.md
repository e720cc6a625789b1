# Following the advice of `import` gave wrong data

**Found by** an independent model's test on real processes, which followed each message literally. The last two rows were its leads from reading.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After an empty `farm`, the advised `--tags farm` stored the file again without `turbine` | `--tags` makes all other columns fields | The message has the whole flag. Three vaguer messages now ask for all tags | `TestAdvisedTagsKeepTheOtherTags` |
| The advised `--tags result` merged the turbines of a Flux result | Any `--tags` turned the implied tags off | `result` alone does not | The same |
| `Time (GMT/BST)` refused Europe/London and advised UTC, which is an hour off in summer | The word GMT counted as UTC | It means Europe/London there. `GMT Standard Time` states nothing, and `Etc/GMT-1` is read whole | `TestColumnNameWithGMTAcceptsItsZone` |
| `# sensor replaced` stopped the import | Any second word named a source | A lowercase participle or a word like `offline` does not. Other such lines must be removed, as the message says | `TestCommentAboutAnEventIsSkipped` |
| `10h00` beside a date became a tag, with all readings at midnight | Only cells with a colon counted as times of day | The import stops, and names `--time-column` and `--time-layout` | `TestHourColumnIsNoTag` |
| The rule `---+---` of psql was a rejected row | Only dashes counted as blank | So does that rule | `TestRuleLineOfPsqlIsSkipped` |
| The shift `T18:00-06:00` made all intervals offsets | An end before the start proved an offset | Not if another row's offset would be below -12:00 | `TestIntervalAcrossMidnightProvesNoOffset` |

Each test failed before.

**Rejected.** Skipping every comment whose second word has no digit: `# turbine north` would merge two turbines.

**Cost.** Daily rows of 24 or 25 sources named like `H1`, under a name that is no source word, need `--time-column`. `Time (GMT/BST)` refuses `--time-zone UTC`.

## Faults of that fix

**Found by** another independent model's test of it. The first two rows were regressions.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `# Sensor windspeed` merged two sensors | Every word ending in `ed` counted as an event | A fixed list of words, and only if no line above the header has the same subject | `TestCommentAboutAnEventIsSkipped` |
| The advice `or remove that line` merged turbines | It had no condition | It states one | The same |
| `--tags result` merged the turbines of a regrouped or pivoted result | It still disabled the error for unclear columns | It does not. That error advises `--tags ,result` if there is no other tag | `TestResultTagStatesNoOtherRole` |
| An advised `--tags` dropped a tag of another file of the command | It listed the tags of one file | The messages advise importing that file alone | `TestAdvisedTagsKeepTheOtherTags`, `TestAdviceForOneOfSeveralFilesStatesItsScope` |
| `Time (GMT/IST)` refused Europe/Dublin and advised UTC; `GMT Standard Time` accepted Europe/Paris | The first counted as UTC, the second as no zone | Such names accept UTC and the offsets of Europe/London. The advice states its condition | `TestColumnNameWithGMTAcceptsItsZone`, `TestZoneAdviceStatesItsCondition` |
| `10h00` in one day's file, `7h` and `10h00-11h00` became tags | The check required repeated values, or 24 | Two values stop the import | `TestHoursOfOneDayAreNoTags` |
| `Time (CET not UTC)` was read as UTC | The name ends in a zone | A zone after `not` or `non` is not stated | `TestNegatedZoneIsNotStated` |

Each test failed before.

**Cost.** A comment with an unlisted event, or `# Turbine stopped` below `# Turbine: K1`, stops the import. Daily rows with durations like `3h20` may need `--time-column`. `--tags result` beside an unclear field must be `--tags ,result`.

## Variants in other wording

**Found by** a third independent model's test: `CET not in UTC`, `MESZ nicht UTC` and `IST or GMT` were read as UTC, `10h00 à 11h00` became a tag, and the interval `T22:00-06:00` counted as proof of an offset.

**A failed attempt,** 2a0da3e, required evidence for each of the three guesses, and was reverted. An independent model's test found six regressions:

- A name with unknown words no longer stated its zone, so `--time-zone` overrode `Fecha y hora (UTC-6)`, and likewise `Time (UTC, not CET)`. Both stored wrong times with exit status 0.
- A footer like `All times are in UTC` stopped the import, and so did a kept `timezone` column. No flag kept the data as it was.
- The advised `--time-layout` failed for some of the files that now stopped, and a daily grouped export needed `--time-column`.

**The second attempt** leaves the detection unchanged and only adds stops. The advice of each restores the earlier result.

| Cause | Fix | Test |
|---|---|---|
| A final UTC counted unless a listed negation preceded it | A second abbreviation in the name, or an unknown word in the zone's bracket, needs that same zone as `--time-zone` | `TestQualifiedZoneNeedsConfirmation` |
| One row for each value at each date proved a tag, but hours have that shape too | Beside dates without a time of day, it needs `--time-column`. `hourPattern`, which also applies with `--tags`, accepts surrounding text | `TestGridBesideDatesProvesNoTag` |
| One end before its start proved all offsets | Each offset also needs two times of day on one date, if the advised layout parses every time of the file | `TestEachOffsetThatMayEndAnIntervalNeedsEvidence` |

Each test failed before.

**Cost.** `Time (in UTC)` needs `--time-zone UTC`. A daily table like `date,city,temp` needs `--time-column` or `--tags`. One row a day like `T12:00-05:00` needs `--time-layout`, or in annotated CSV a `#datatype` with that layout.
A text like `Stopped for 2h` beside dates needs `--time-column`. Such refusals name their cause, while the bug was silent, so the stops stay: `TestKnownIssueChecksOfTimesRefuseValidRows`.

**Open.** `TestKnownIssueUnlistedWordingHidesAZoneOrAnInterval`.

- `Ortszeit statt UTC` has the shape of `recorded_at_utc`, and is read as UTC.
- Overlapping intervals like `T22:00-06:00` and `T23:00-06:00` have the same bytes as ISO 8601 times at the offset -06:00. Intervals in a spelling that the advised layout rejects keep the earlier rule.
- Hours beside dates that end in `00:00` have the shape of a daily grouped export, and become a tag. With `--tags`, `10 bis 11 Uhr` becomes a field, and the summary reports the overwritten rows.

## Europe/London for a name that denies daylight saving

**Found by** a fourth independent model's test. It was a regression of the fix for `GMT/IST`.

**Symptom.** `Time (UTC, DST off)`, `Time UTC (London Array)` and `Time GMT - BST not applied` accepted `--time-zone Europe/London`, so summer readings were 1 h early. The last also refused UTC.

**Cause.** Any `DST`, `London` or adjacent `BST` counted as daylight saving. Only the first two were checked, against three negations.

**A failed attempt,** in 0f76cc4, counted them only if no unknown word or digit followed. Another model's test showed that `Time (GMT with DST)` and `Timestamp 10min (GMT/IST)` then refused the right zone,
and that the advised UTC stored wrong times. That is worse than accepting a wrong flag, so it was reverted.

**Open.** `TestKnownIssueLondonOverridesANameWithoutDaylightSaving`.

## Open: a comment with further words

**Found by** an independent model's review, and confirmed with `--dry-run`. A later `# Turbine K2 (south)` merges two turbines with exit status 0.
Without a colon, `parseStatement` accepts a third word only if it has a digit. No fix was tried: accepting any words would stop at each comment like `# Turbine stopped for service`, and no flag clears that stop.
`TestKnownIssueCommentWithFurtherWordsMergesSources`.

The rules for zones, comments and last rows were replaced, and the known issues named here resolved: see [import-layout-rules.md](../import-layout-rules.md).
