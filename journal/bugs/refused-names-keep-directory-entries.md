# Refused names keep directory entries (open)

**Found by** an independent model's test of the final refusals, on real processes.

**Symptom.** With `--directory-limit 140000`, a client wrote 250,000 wrong names with batch IDs. After their deletion and `directory rebuild`, 100,000 entries stayed in use.
Batches with IDs and new turbines beyond the remaining entries get 503 as a whole. No data is lost. The workaround is a higher `--directory-limit`.

**Cause.** A regression of [final refusals by the directory](refusal-is-not-final.md#the-directory-limit). Refused names take three quarters of the turbines that are exempt from the limit,
and their markers are permanent. Only one quarter remains for the deleted ones.

**Not fixed.** These options were considered, and none was implemented:

| Option | Problem |
|---|---|
| Free refused names in a rebuild | A delayed attempt overwrites an acknowledged value again, which is worse |
| Exempt 1.75 times the limit | The table's memory bound grows, and the reservations stay exhausted |
| Expire a marker with its batch records | Needs a kind of marker that differs from that of a deleted turbine |

**Test.** `TestKnownIssueRefusedNamesKeepDirectoryEntries`.
