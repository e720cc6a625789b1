# Every removal of a tiered object, and its proof

A removal needs proof that the object is ours, and that nothing needs it. In doubt it stays. All calls go through `objectstore.Store.Remove`. The files of backups have their own list.

| Call | Removes | It is ours | It is not needed |
|---|---|---|---|
| `collection.removeObjects` in `store/tiering/collect.go` | An object, its stub's body, and temporary files with its name | It is in this cluster's and this shard's directory, beside the cluster's marker, and its name parses. While a list of other disks exists, the name also has the ID of one of our disks | See below |
| `collection.collectDirectory` | Another leader's published list | It has only objects of this log, is of no later epoch, and names one of our disks. One from before format 7 was published by one of ours, or one of ours is [older than its newest upload](bugs/disk-identity-in-upgrades-and-restarts.md) | Its publisher's grace period has passed. Our own list, with the disks inherited from it, was published first |
| `collection.publishList` | This replica's previous list | This process wrote that name | Its successor has been written and read back, or the directory is neither the present one nor has a listed object |
| `Worker.putList` | A list whose write or read-back has failed | This call chose the name | The previous list is still there, and the collection of that directory ends |
| `Service.probeNodes`, `probeStore` and the check of a restore's location, in `cluster/tiering` | A probe | It has a name of this check, under `probes/` | It holds only that name, and its readers are done |
| `writeFile` in `sys/objectstore/directory.go`; the S3 client's abort | A failed upload's temporary file or parts | This call created them | They never had the object's name |

Nothing removes the marker. An upload whose read-back fails stays until the first row applies.

## An object is not needed if all of these hold

Each compares names. A URL proves nothing, since two may lead to the same storage ([bug](bugs/new-tiering-url-deletes-objects.md)).

1. The leader has applied all earlier terms, and has no listing that its segments lack. So its list is the committed one.
2. The grace period in the name has passed.
3. The object was replaced more than a grace period ago. Or it was never listed, and its uploader's term in this epoch has ended or is the present one, whose jobs run one at a time.
4. Every member has answered in this epoch that it has the replacing listing, and no stub of the object.
5. No published list claims it. One of this history claims its listed objects until it expires. One of another history claims all that it has ever had, and never expires ([bug](bugs/copy-of-cluster-deletes-objects.md)).
6. No listed object of the shard is missing or known to be damaged, and every directory in use was read. Otherwise an operator who removes another history's list too soon would turn the replacement, the last copy, into an unlisted upload (`TestUnlistedObjectStaysWhileAListedOneIsMissing`). The cost is that a shard with a lost object frees no space in the store until its remedy.
   The first version looked only for missing names, which an independent model found by reading (`TestReplacedObjectStaysWhileItsReplacementIsDamaged`, `TestReplacedObjectStaysWhileTheDirectoryOfItsReplacementIsUnreadable`).
   A missing `.stub` file counts only once a fetch has failed. Its intact object still has all readings, and `status` would not explain the pause.

## What the proof does not cover

- Damage in a replacement that no read on the leader has met within the grace period. The upload was read back once.
- A copy with the same disk IDs, whose original is stopped for longer than the grace period.
- A snapshot of a 0.6.0 cluster that first runs 0.6.0 itself, or that uses its original's witness and `--host` ([bug](bugs/synchronized-copy-deletes-objects.md)).
- Disks that never ran, such as snapshots. They publish nothing, and later [read the replacements](bugs/old-disks-and-replaced-objects.md).

## Leads that lose no data

- A segment that was flushed under a future clock delays its shard's uploads, and the history of listings is never pruned. Both only use space, and are unchanged.
- A survivor from before a change of the URL searches only its own locations. `tiering set` with the newer URL heals it, which the docs now say.
