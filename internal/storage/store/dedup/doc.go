// Package dedup records which batches a shard has applied, so that a retried batch is applied at most once.
//
// # Contract
//
// A batch with an ID has a row.BatchKey: a hash of the ID, a hash of the ID and the content, and its greatest timestamp.
//
//  1. A key that was applied is found as Applied or Partial by every replica that has reached its log entry, until the
//     rollups floor passes its timestamp. No row below that floor is ever writable again, so a later retry writes nothing.
//  2. The rows that a Partial batch has omitted are recorded with it, for as long, so that a retry gets the same answer.
//  3. The reuse of an ID with other content is found as Conflict for at least 10 minutes. If the node's table is full,
//     that holds only for content with the same greatest timestamp, as in a retry that was encoded again. Afterward it is a new batch.
//  4. Records belong to one shard. They are in its memtables and segments, so every flush, merge, transfer and backup
//     carries them with the readings of the same log entries.
//
// The leader looks a key up before it appends the batch, and tracks the entries that it has not applied yet by itself.
// Applying an entry never depends on a lookup.
//
// RecentTable, TimeIndex and the Bloom filters rule segments out, so that a live batch reads no file. Whatever they lack
// costs a read, and never breaks 1 or 2.
package dedup
