# A zone line overrode an unlisted zone in the time column's name

**Found by** an independent model's test on real processes.

**Symptom.** Below `Time zone: Europe/Paris`, a column `Zulu time`, `Time Z` or `Time HKT` was read as Paris time, with exit status 0.

**Cause.** Without brackets, only a list of 30 abbreviations counted as a zone.

**Fix.** The list has 16 more entries, among them `Z` and `Zulu`. An abbreviation outside it still counts only in brackets.

**Failed attempt.** Counting any three or four capitals that end in T disabled the zone line for `MQTT_time` and `Time (no DST)`, so that `--time-zone` shifted their readings. Another independent model found that.

**Test.** `TestStatedZonesAndSourcesAreNotOverridden`.
