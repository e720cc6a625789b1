# A rebuild forgot refusals and cancellations

**Found by** an independent model's tests of the final refusals, on real processes. A divided batch was applied twice, and a line that the series limit had refused was stored by a delayed attempt.

**Cause.** The shard records both under the turbine's generation. The turbine had no series, so a rebuild freed it, and its next write got another generation.

**First fix.** A rebuild takes such turbines from the previous table. It cannot tell them from wrong names that no shard has a record of, so it stops at the shard's share of half of `--directory-limit`: 8,333 by default.
After a forced recovery of the metadata group, or a restore, there is no such table. That step remains for the records of earlier releases.

**Fix.** Before a shard records a refusal, the node writes the marker of a deleted turbine to it. Every rebuild keeps those, whatever their number, and they are in backups.
A cancellation has no rows, so the Go client first sends its turbines' names. The node looks up their shards itself, since a marker on a wrong shard would become a route.

**Rejected.** A marker at every assignment would make a new turbine wait for its shard, and keep the wrong names of writers without batch IDs. One marker per turbine needs no deduplication, but takes a catalog entry for each wrong name.

**Cost.** One more commit before the first refusal of a turbine, and 8 bytes of series memory, once per node and start. One more request per 256 turbines of a cancellation.
Wrong names that were sent with batch IDs are never freed, like deleted ones. Beyond the exempt number they need a higher `--directory-limit`.

**Tests.** `TestRefusalsAreFinalAfterARebuild`, `TestCancellationIsFinalAfterARebuild`, `TestRetainedTurbineKeepsItsDestinationWithoutThePreviousTable`, `TestRebuildKeepsTurbinesWithoutRowsWithinHalfOfTheLimit`.

**After a restore or a forced recovery,** an independent model's test saw the retry of a refused batch overwrite a later value. The markers fix both reproductions.
`TestRetainedTurbineKeepsItsDestinationWithoutThePreviousTable` covers the cause. No process test restores a refusal or a cancellation.
