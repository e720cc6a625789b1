# An unreadable WAL file prevented every start

**Found by** an independent model's injection of `EIO` into a real process.

**Cause.** The replay returned every read error, whereas the store treats `EIO` as damage.

**Fix.** So does the replay, if each of the node's shards has three replicas. Otherwise the start still fails: the error may be transient, and the rest of a damaged log is deleted.

**Test.** `TestUnreadableFileIsDamageOnlyInAReplicatedLog`.
