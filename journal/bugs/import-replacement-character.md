# An import failed on a name with U+FFFD

**Found by** an independent model's test on real processes.

**Symptom.** With U+FFFD in a name, an import without `--measurement`, and every repetition, failed with status 400.

**Cause.** The importer quotes its selectors with `%q`, which leaves that character as it is. Prometheus's lexer takes it for invalid UTF-8.

**Fix.** `listSelectors` escapes it. `%+q` would also enlarge every other non-ASCII name.

**Test.** `TestNamesWithAReplacementCharacterImportRepeatedly`.
