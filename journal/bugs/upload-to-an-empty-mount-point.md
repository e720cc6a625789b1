# An upload to an empty mount point was listed

**Found by** an independent model's fault test of tiering to a directory, on real processes.

**How it showed.** The store's mount disappeared during the merge before an upload. The object went into the empty mount point, was read back from there, and was listed. All replicas dropped their copies.
Once the mount was back, its readings got 503, and their only copy was hidden under the mount point of one node.

**Cause.** The marker `CLUSTER` was read only before the merge, and a write creates missing directories.

**Fix.** The marker is read again between the writes and their read-back. A mount that is still absent fails the first, and one that has returned fails the second. Only two losses of the mount within one upload pass both.

**Cost.** One more read of a byte per object. The files of the failed upload stay under the mount point.

**Elsewhere.** A restore can also write there, but its backup still has the objects. A published list that goes there is missing until the next one. Neither was changed.

**Test.** `TestUploadToAnEmptyMountPointIsNotListed`.
