# An earlier release restored a newer cluster's backup

**Found by** an independent model's reading of the code. The wrong answer was not reproduced.

**Cause.** The manifest's version did not depend on the cluster's. 0.4.0 does not know canceled batch IDs, and could take one for an applied batch.

**Fix.** A backup of a cluster at format version 4 has manifest version 3, which earlier releases refuse. One that the command of an earlier release takes from such a cluster still has the old version.

**Test.** `TestOnlyBackupsOfFormat4HaveVersion3`.
