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

**Found by** a third independent model's test on real processes. Each file was stored at wrong times with exit status 0.
The earlier fixes listed the spellings that refute a guess. These require evidence for it instead.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `CET not in UTC`, `MESZ nicht UTC` and `IST or GMT` were read as UTC | A final UTC counted unless a listed negation preceded it | A name states a zone only if all its other words are time words, and no other heading contradicts it. An uppercase abbreviation beside a bare UTC permits its zone as `--time-zone` | `TestColumnNameWithUnknownWordsStatesNoZone` |
| `10h00 à 11h00` became a tag, with all readings at midnight | One row for each value at each date proved a tag, but hours have that shape too | Beside dates at midnight it proves nothing without `--time-column`. `hourPattern`, which also applies with `--tags`, accepts any surrounding text | `TestGridBesideDatesProvesNoTag` |
| `T10:00-11:00` beside `T22:00-06:00` was 11 h late | One end before its start proved all offsets | Each offset also needs its own evidence: two times of day on one date, or a spelling that no interval has | `TestEachOffsetThatMayEndAnIntervalNeedsEvidence` |

Each test failed before.

**Cost.** `Messzeit (UTC)` and `created_utc` need `--time-zone UTC`. A daily table like `date,city,temp` needs `--time-column` or `--tags`. One row a day like `T12:00-05:00` needs `--time-layout`.
`Ortszeit statt UTC`, or two headings of different zones, must be corrected in the file.

**Rejected.** Accepting any `--time-zone` for a name with unknown words: the flag for another file of the command would override `Messzeit (UTC)`.
Requiring three times of day for an offset: it refused a valid file of `TestTimesNeedEvidence`, and only moves the limit below.

**Open.** A file of only overlapping intervals, such as `T22:00-06:00` and `T23:00-06:00` on one date, has the same bytes as ISO 8601 times at the offset -06:00, so no rule can separate them.
Stopping at both would refuse every ISO 8601 file without seconds from the Americas, which the manual accepts without a flag. `TestKnownIssueOverlappingIntervalsAreReadAsOffsets`.
