# A re-encoded retry applied again within a minute

**Found by** a measurement of the table of recent IDs, and reproduced by an independent model's test of clients.

**How it showed.** A retry with CRLF for LF got 204 in place of 422, and undid a correction. At 60,000 requests/s, the node's table forgot an ID after 28 to 56 s.

**Cause.** Only that table could find a batch by its ID. The memtables and segments had the ID hashes of the last 10 minutes too, but were searched only by content.

**Fix.** A re-encoded retry has the same greatest timestamp, so its first attempt is filed under the same second. While the table has dropped an ID of the last 10 minutes, a lookup that finds no equal content
searches that second for the ID. A separate index by ID would have needed a new section in every segment, and a read for every live batch.

**Cost.** None while the table has room. Otherwise a late batch reads its second's records a second time, and the leader indexes the IDs that a memtable has and the table lacks. Live batches do neither.
The Bloom filter of a second also holds its ID hashes.

**Limits.** With a full table, the reuse of an ID for readings of another time is stored as a new batch, which is what its sender means. A segment with over 16,384 batches in one second, as from a stuck clock, is not searched.
After 10 minutes the ID hashes are gone, and other content is a new batch, as documented.

**Test.** `TestReencodedRetryIsAConflictAfterItHasLeftAFullTable`, which replaces the test that asserted the old behavior.
