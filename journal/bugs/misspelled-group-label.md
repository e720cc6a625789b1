# A misspelled label in `group_by` combined all series

**Found by** an independent model's use of the manual. `--group-by turbin` gave one row for the fleet.

**Cause.** A series that lacks a label has the empty value, and no check noticed that all did.

**Fix.** If no group of the native answer has a label, the coordinator lists the label names of all series, before it sends the first row. A name that is absent there gets 400.
The reserved labels, the shard key and the farm's label need no series. PromQL and InfluxQL keep their own rules.

Refusing a label that no *selected* series has was rejected: a dashboard that groups each farm by an optional tag would fail for some farms.

**Cost.** None if some group has each label. Otherwise one listing of label names from all shards. While a shard is unavailable, that listing waits for it, and the answer is then sent unchecked.
A query that names a label before its first series is written now gets 400. The live part of `TestEveryWayToAnAnswerAgrees` did, and now writes one such series.

**Test.** `TestUnknownGroupLabelIsRefused`.
