package memfs

import "slices"

// inode is a file or a directory, with what a crash needs in order to undo its
// unsynced changes.
type inode struct {
	data     []byte
	shared   bool // Another FS refers to data: copy it before a change.
	unlinked bool
	undoLog  []undoRecord // Oldest first.

	entries        map[string]*inode // Nil for a file.
	durableEntries map[string]*inode
	entryChanges   []entryChange // They turn durableEntries into entries.
}

// undoRecord reverts one write or truncation of the range [start, end).
type undoRecord struct {
	start, end int
	oldData    []byte // Immutable. The rest of the range was past the end of the file.
	oldSize    int
	truncation bool
	syncFailed bool // No sync makes the change durable.
}

// entryChange is one atomic change of a directory.
type entryChange struct {
	removedName, addedName string
	node                   *inode
	move                   *move // Set on both halves of a rename between directories.
}

type move struct{ durable bool }

func newDirectory() *inode {
	return &inode{entries: map[string]*inode{}, durableEntries: map[string]*inode{}}
}

func (node *inode) isDirectory() bool { return node.entries != nil }

func (change entryChange) applyTo(entries map[string]*inode) {
	if change.removedName != "" && entries[change.removedName] == change.node {
		delete(entries, change.removedName)
	}
	if change.addedName != "" {
		entries[change.addedName] = change.node
	}
}

func (node *inode) changeEntries(change entryChange) {
	change.applyTo(node.entries)
	node.entryChanges = append(node.entryChanges, change)
}

func (node *inode) syncEntries() {
	for _, change := range node.entryChanges {
		change.applyTo(node.durableEntries)
		if change.move != nil {
			change.move.durable = true
		}
	}
	clear(node.entryChanges)
	node.entryChanges = node.entryChanges[:0]
}

// resizeData sets the length of data and makes it safe to modify.
func (node *inode) resizeData(size int) {
	node.data = node.data[:min(size, len(node.data))]
	if node.shared {
		node.data = slices.Clone(node.data)
		node.shared = false
	}
	node.data = append(node.data, make([]byte, size-len(node.data))...)
}

func (node *inode) recordUndo(start, end int, truncation bool) {
	size := len(node.data)
	node.undoLog = append(node.undoLog, undoRecord{
		start: start, end: end, oldSize: size, truncation: truncation,
		oldData: slices.Clone(node.data[min(start, size):min(end, size)]),
	})
}

// syncData forgets every undo record, except for the ranges whose sync failed
// and that were not written again.
func (node *inode) syncData() {
	var remaining []undoRecord
	for _, record := range node.undoLog {
		if record.syncFailed {
			remaining = append(remaining, record)
		} else if len(remaining) > 0 {
			remaining = subtractRange(remaining, record.start, record.end)
		}
	}
	for index := range remaining {
		remaining[index].oldSize = len(node.data) // The length is durable.
	}
	clear(node.undoLog)
	node.undoLog = append(node.undoLog[:0], remaining...)
}

// subtractRange returns the parts of records outside [start, end).
func subtractRange(records []undoRecord, start, end int) []undoRecord {
	var parts []undoRecord
	for _, record := range records {
		before := record
		after := record
		before.end, after.start = min(record.end, start), max(record.start, end)
		if before.start < before.end {
			parts = append(parts, before)
		}
		if after.start < after.end {
			after.oldData = record.oldData[min(after.start-record.start, len(record.oldData)):]
			parts = append(parts, after)
		}
	}
	return parts
}

// restoreRange reverts the part of [start, end) that lies inside the file.
func (node *inode) restoreRange(record undoRecord, start, end int) {
	end = min(end, len(node.data))
	if start >= end {
		return
	}
	target := node.data[start:end]
	clear(target[copy(target, record.oldData[min(start-record.start, len(record.oldData)):]):])
}
