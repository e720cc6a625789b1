# Refused names kept directory entries

**Found by** an independent model's test of the final refusals, on real processes.

**Symptom.** With `--directory-limit 140000`, a client wrote 250,000 wrong names with batch IDs. After their deletion and `directory rebuild`, 100,000 entries stayed in use.
Batches with IDs and new turbines beyond the remaining entries get 503 as a whole. No data is lost.

**Cause.** A regression of [final refusals by the directory](refusal-is-not-final.md#the-directory-limit). Refused names take three quarters of the turbines that are exempt from the limit,
and their markers are permanent. Only one quarter remains for the deleted ones.

**Fix.** Reservations no longer come out of the deleted turbines' exemption, which is now 1.75 times the limit. A full table and all its reservations can be deleted, and then take no entry.

| Option | Why not, or why |
|---|---|
| Free refused names in a rebuild | A delayed attempt overwrites an acknowledged value again, which is worse |
| Expire a marker with its batch records | Needs a kind of marker that differs from that of a deleted turbine |
| **Exempt 1.75 times the limit** | First rejected, because the reservations stay exhausted. That was a wrong argument: the deleted turbines of a full table exhaust them without any refused name |

**Cost.** The table's bound grows from 2 to 2.75 times the limit: by about 110 MB on the leader at the default, at 72 bytes per turbine.

**Test.** `TestRebuildFreesTheEntriesOfRefusedNames`.

## Requests without an ID used up the reservations

**Found by** an independent model's reading. A collector's wrong names took reservations, although no shard records their refusal. Once none was left, a batch with an ID and one new turbine got 503, also for its known turbines.

**Fix.** A demand asks for a reservation by a bit of its weight, which only requests with an ID set. Test: `TestWriteWithoutBatchIDTakesNoReservation`.
Wrong names in batches with IDs, or as many deleted turbines, still exhaust them.
