# A recreated cluster awaited its own former seeds

**Found by** an independent model's test of recovery on real processes. It was a regression of the [record of members](../../docs/reference/recovery.md#emptied-seeds).

**Symptom.** Three emptied seeds that were listed by host name never created a new cluster once their peer addresses had changed.

**Cause.** The record compared `--seeds` with the advertised addresses as text, so it listed the other seeds as members that must answer.

**Fix.** The record also has the members' names. A waiting node asks each seed for its name, and no longer awaits that member: the coordinator polls it anyway.
Resolving the host names was rejected, because the record is written under the map's mutex, and a name need not resolve while its node is down.

**Cost.** One call to each seed, only from an emptied node with a record.

**Test.** `TestEmptiedSeedsDoNotAwaitTheirFormerAddresses`.
