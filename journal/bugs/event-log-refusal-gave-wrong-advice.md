# The refusal of an event log advised a remedy that had no effect

**Found by** an independent model's test of the fix in expired-readings-changed-answers.md, which caused it.

**How it showed.** With a readings floor, `states` with `end_field` got 400 for a log that had lost nothing, and still did after the advised `retention set --keep`.

**Cause.** A later selector leaves an existing series of strings its floor, and the refusal rests on that floor.

**Fix.** The error and the manual name remedies that work: `max_gap`, or `--keep` followed by an export, a deletion and an import, which creates new series. Both are tested, and the second also ran through the commands.

**Left open.** `--keep` alone still does not lift the refusal. A log that has lost nothing, and the same log after an open stop has expired, have the same readings and rollups, but different right answers.
So an answer needs a record per series of what has expired, which existing data lacks. These were rejected:

- Answering once the log is kept. A turbine that has stood still since before the floor would show 100% availability again.
- Trusting the rollups of an integer end. An open event has no end, and it is the one that matters.
- Trusting a series that was defined after the floor's last rise. The floor rises daily, so that helps only a log of less than a day.

**Tests.** `TestEachRemedyForARefusedEventLogWorks`, and `TestKnownIssueIntactEventLogIsRefusedAfterALaterSelector` for the rest.
