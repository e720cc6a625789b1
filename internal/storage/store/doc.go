// Package store holds one shard's readings: a memtable over the applied log entries, and the segments that
// a manifest lists. docs/storage.md explains the design.
//
// This package applies log entries, takes snapshots, schedules background work, and sends and installs files.
// Each other job has a subpackage, and none of those imports this one:
//
//   - memtable indexes the unflushed rows, and writes them as a segment.
//   - manifest lists the current files, changes that list durably, and deletes unused files.
//   - merge chooses the segments that merge, and writes the result.
//   - layers reads a source's readings from all segments and memtables.
//   - rollups reads and maintains the rollup files.
//   - latest and window answer repeated live queries from caches.
//   - dedup knows which batch IDs were applied.
//
// A Store starts no goroutines and is deterministic. Apply, Seal and ReserveSeries are called by one goroutine
// at a time. Flush, Merge, Compact, Scrub, Install, the download methods, the methods of Reader and some of dedup.Index
// do I/O. All other methods only take a mutex that is never held during I/O.
package store
