# A zone line overrode an unlisted zone in the time column's name

**Found by** an independent model's test on real processes.

**Symptom.** Below `Time zone: Europe/Paris`, a column `Zulu time`, `Time Z` or `Time HKT` was read as Paris time, with exit status 0.

**Cause.** Without brackets, only a list of 30 abbreviations counted as a zone.

**Fix.** In a name with lower-case letters, any three or four capitals that end in T count, so the import asks for `--time-zone`. The list has eight more entries, among them `Z` and `Zulu`. A name all in one case still relies on the list.

**Cost.** A name like `LAST time` needs the flag below a zone line.

**Test.** `TestStatedZonesAndSourcesAreNotOverridden`.
