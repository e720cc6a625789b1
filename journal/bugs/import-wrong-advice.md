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
