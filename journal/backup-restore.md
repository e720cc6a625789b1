# Backup and restore

## The problem

Segments are immutable, so a backup is a copy of files. The restore is the hard part: a segment's footer holds the old
cluster's term and membership, and a follower adopts the membership of each segment that it installs. Node IDs start at 1 in
every cluster, so an old membership would name real but wrong nodes.

## Restore

| Option | Result |
|---|---|
| Write the readings again through the API | Not built. No command can write rollups whose readings have expired, or batch IDs of deleted readings |
| Upload into a running cluster, and force a recovery of each shard | Not built. The empty groups keep acknowledging writes until they are replaced, and a failure leaves a cluster that serves some shards empty |
| Restore one node, and let the others join | Not built. One disk would have to hold everything |
| Seed each founding replica before it first runs | Chosen |

A seeded replica has segments and no write-ahead log. Recovery already handles that case, as an old disk, so the consensus code
did not change. The footer is rewritten in every segment, not only the last, because an emptied node installs them one by one.
The new cluster ID invalidates cached source IDs, so no new shard epoch is needed.

The price is that every node must be able to read the backup directory. Two guards replace a transaction: founders must name the
same backup before a cluster forms, and a marker file keeps `server` from running a partly filled directory.

Retention periods are left out on purpose. A backup is often restored because data was removed, and the old periods would
remove it again.

## Backup

One stateless request per shard streams the listing and the missing files, so no lease has to expire. Files are matched by
hash. Matching by log range would copy less after merges and leader changes, but a backup would then never drop deleted or
expired data, nor replace many small files by a merged one.

A flush on the leader is not enough for a consistent prefix. A repair can bring in a segment that already reflects a later
deletion. Without the check of `MinReadableIndex`, `TestBackupCoversDeletionThatReceivedSegmentReflects` restores 500 readings,
where the prefixes of the log have 900 or 400.

## Measured

One run on a busy shared machine: 3 nodes with `GOMAXPROCS=2`, 120 shards, 200 million readings, files in the page cache.
The data is too small to show a throughput limit.

| Step | Time | Copied |
|---|---|---|
| First backup, during 1 million readings/s of `fleet` | 1.6 s | 162 MiB |
| Next, after 15 s more of that load | 1.0 s | 18 of 180 MiB |
| Without new writes | 0.25 s | 0 |
| After one node stopped, so that a third of the leaders changed | 0.28 s | 24 of 179 MiB |
| `backup verify` | 0.15 s | |
| Restore into 4 nodes, until all are ready; all 120 digests equal | 1.5 s | |

The p99 acknowledgment latency per second was 35 to 40 ms during the first backup, and 31 to 46 ms before it. A leader change
copies data again because replicas merge at different times, and because a backup's flush cuts only on the leader.

## Slow syncs

A backup in a fault test [exceeded 90 s](ci.md#intermittent-failures). Each shard's copy waited for one sync per file, and two for its directory.
Now up to 256 files are synced and renamed in the background, and all directories are created before the copies and synced once after them.
A file still gets its name only after its sync, because `--no-recheck` trusts the names that an interrupted backup has left.

One node on three cores of a busy machine, 60 shards with new writes, and 100 ms added by `strace` to each sync of the node and the command.
The runs alternated, each into an empty directory and with 60 more files than the last.

| Command | Files | Time |
|---|---|---|
| Syncs in sequence | 300, 420, 540 | 18.9, 23.0, 24.8 s |
| Concurrent syncs | 360, 480, 600 | 13.7, 15.0, 13.5 s |

The rest is the flushes, which depend on the shard count and not on the files. A higher `--concurrency` was a wrong guess for them: with 60, and no delay in the command,
a backup still took 12 s or more, since that node runs two flushes at once. `syncfs` was rejected, because it exists only on Linux and waits for other programs' writes.
`TestSyncLatenciesDoNotAddUp` uses a simulated clock: 100 files of one shard took 105 sync latencies, and now take at most 6.

## S3-compatible storage

`backup s3://bucket/x` wrote a local directory named `s3:`, and verified it.

| Option | Verdict |
|---|---|
| The command relays every file to the bucket | One machine's network bounds the cluster's backup |
| Presigned URLs, so that nodes never see the keys | The leader must pin its files across several requests, and each part of a large file needs a URL |
| Keys in every node's configuration | Rotation needs a restart |
| The keys travel with each shard's request (chosen) | The leader runs the existing receiver on its own stream, with the bucket as its directory. Deduplication, verification and repair are the same code |

The library is minio-go. It completes an object with its last byte, before the stream's hash is known, so the upload withholds that byte until the hash matches.
The lock writes an object and lists the others, which needs no conditional writes and compares only the server's timestamps. A holder that is paused past its lease can still finish one deletion when it wakes.

Three nodes and SeaweedFS on one loaded machine, 120 shards, 94 MiB, single runs: 2.7 s to the bucket against 0.6 s to a local directory, with 0.13 CPU seconds in the command; 0.9 s without changes; 0.5 s to verify; 4.0 s from starting `restore` to ready.
Amazon S3 itself was not tried.

## Archives, throttling and credentials

Independent models reproduced the first four against a mock server, and found the last two by reading. All tests use mocks on loopback.

| Problem | Rejected | Chosen |
|---|---|---|
| `--no-recheck` reused archived objects, so a successful backup could not be restored | A list of storage classes: providers name them differently, and a listing does not show the archive tiers of Intelligent-Tiering | Read the last byte of every file, new ones too, and refuse a temporarily retrieved copy. It costs two requests per file |
| A 0.5.0 leader does not read its files back, so its backup still succeeded | Probing only the files of old leaders, which needs a second rule. A check within a shard's retries, which would never end, since each new upload counts as progress | The command probes every file once before the manifest, at two more requests per file |
| 15 s of `SlowDown` ended a restore, because the library gives up after about 5 s | A larger `MaxRetries`: its backoff overflows after 35 attempts, and a wrong endpoint would wait as long | A transport that repeats only 429 and 503. It keeps a copy of the body, so an upload takes 16 MiB instead of 8 |
| A restore downloaded each segment twice, since the store needed the hash of the changed file in advance | A temporary copy, which doubles the writes | The restore verifies the original's hash in the same pass, and the store adopts the hash of what it received |
| Session tokens were never refreshed | The library's `Chain`: it hides errors, changes the identity when a refresh fails, and usually ends at the instance metadata service | The library's providers, of which the environment selects one. Nodes still get their keys only from the command |
| The library replaced Amazon's hosts with dual-stack names, and an unknown region with `us-east-1` | Rewriting the host in the transport, which breaks the signature | Its setting for acceleration keeps a host. A bucket with a dot cannot use that, and gets the name of its region from the library's table |
