# A misspelled label in `group_by` combines all series

**Found by** an independent model's use of the manual. `--group-by turbin` gave one row for the fleet.

**Cause.** A series that lacks a label has the empty value, also if all do. That is the documented answer, and PromQL's.

**Attempt, undone.** Commit 031c1240 listed the label names of all shards if no group had a label, and answered 400 for an absent one. An independent model's test on real processes showed what that broke:

| Case | Result |
|---|---|
| A program that follows the manual of 0.6.0, and groups by a tag before its first series is written | 400. `TestEveryWayToAnAnswerAgrees` did so, and had been changed to pass, which should have been the warning |
| A token scoped to one farm, with a tag that only other farms have | 400 |
| One farm's query with such a tag, while an unrelated shard has no majority | 503 with `timeout=2s`, and 6.1 s without, in the first 6 s of the outage |
| CPU per query with an unused label, on 3 nodes with 120 shards | 0.95 ms instead of 0.35 ms |

A timeout for the listing would have fixed only the third. Refusing a label that no *selected* series has would fail a dashboard that groups each farm by an optional tag.

**Decision.** The label is accepted, and [the manual](../../docs/queries.md) says so. The groups of the answer omit it.

**Test.** `TestEveryWayToAnAnswerAgrees`, in its former form.
