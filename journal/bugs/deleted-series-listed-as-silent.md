# A series that appeared during a deletion stayed listed

**Found by** a model's review of the deletion code, and recorded in complete-answers.md.

**Symptom.** If a series' first reading arrived while a ranged deletion was being resolved, the deletion emptied it and kept it. Under retention `silent_for` then listed it with NaN.

**Cause.** The second pass examined only the candidates of the first, since rows of other series were not held.

**Fix.** The second pass also examines the new series. If it finds any to drop, the leader holds their rows too and runs a third pass. No series can appear after the second, so that is the last.

**A second cause** was found by an independent model's test of that fix, with deletions beside first readings: 500 series stayed. A snapshot shares the live catalog, so the first pass saw names without their rows, took them for expired series, and later passes skipped them. A pass now leaves the series of `Snapshot.FindLaterSeries` to the next.

**No fix** exists for a series that an earlier release's deletion emptied: it is stored exactly like one that retention emptied, which must stay listed. Deleting it again without `--start` removes it.

**Test.** `TestDeletionDropsASeriesThatAppearsBetweenItsPasses`.
