package memfs

import (
	"maps"
	"math/rand/v2"
	"slices"
)

// sectorBytes is the unit in which a large write tears.
const sectorBytes = 512

// Clone returns an independent copy, as after the death of the process alone:
// unsynced changes are visible, and a later Crash can still undo them. The copy
// has the same capacity, no hook and no open files. File contents are copied on
// write.
func (system *FS) Clone() *FS {
	system.mutex.Lock()
	defer system.mutex.Unlock()
	copier := cloner{inodes: map[*inode]*inode{}, moves: map[*move]*move{}}
	return &FS{root: copier.cloneInode(system.root), capacityBytes: system.capacityBytes, usedBytes: system.usedBytes}
}

type cloner struct {
	inodes map[*inode]*inode
	moves  map[*move]*move
}

func (copier cloner) cloneInode(node *inode) *inode {
	if clone := copier.inodes[node]; clone != nil {
		return clone
	}
	node.shared = true
	clone := &inode{data: node.data, shared: true, unlinked: node.unlinked, undoLog: slices.Clone(node.undoLog)}
	copier.inodes[node] = clone
	if !node.isDirectory() {
		return clone
	}
	clone.durableEntries = make(map[string]*inode, len(node.durableEntries))
	for name, child := range node.durableEntries {
		clone.durableEntries[name] = copier.cloneInode(child)
	}
	clone.entries = maps.Clone(clone.durableEntries)
	for _, change := range node.entryChanges {
		change.node = copier.cloneInode(change.node)
		if change.move != nil {
			if copier.moves[change.move] == nil {
				copier.moves[change.move] = &move{durable: change.move.durable}
			}
			change.move = copier.moves[change.move]
		}
		clone.changeEntries(change)
	}
	return clone
}

// Crash returns an independent copy, as after a power loss. Each unsynced write
// is dropped, kept or torn, and each unsynced directory change is dropped or
// kept, in any combination, as drawn from random. A nil random drops them all.
// The copy has the same capacity, no hook and no open files.
func (system *FS) Crash(random *rand.Rand) *FS {
	system.mutex.Lock()
	defer system.mutex.Unlock()
	crash := crasher{random: random, keptMoves: map[*move]bool{}}
	if random != nil {
		crash.keptQuarters = random.IntN(5)
	}
	root := crash.recoverInode(system.root)
	return &FS{root: root, capacityBytes: system.capacityBytes, usedBytes: crash.usedBytes}
}

type crasher struct {
	random       *rand.Rand
	keptQuarters int // Four times the probability that a change survives.
	keptMoves    map[*move]bool
	usedBytes    int64
}

func (crash *crasher) drawKept() bool {
	return crash.keptQuarters > 0 && crash.random.IntN(4) < crash.keptQuarters
}

func (crash *crasher) drawChangeKept(change entryChange) bool {
	if change.move == nil {
		return crash.drawKept()
	}
	if _, drawn := crash.keptMoves[change.move]; !drawn {
		crash.keptMoves[change.move] = change.move.durable || crash.drawKept()
	}
	return crash.keptMoves[change.move]
}

func (crash *crasher) recoverInode(node *inode) *inode {
	if !node.isDirectory() {
		recovered := crash.recoverFile(node)
		crash.usedBytes += int64(len(recovered.data))
		return recovered
	}
	entries := maps.Clone(node.durableEntries)
	for _, change := range node.entryChanges {
		if crash.drawChangeKept(change) {
			change.applyTo(entries)
		}
	}
	for _, name := range sortNames(entries) {
		entries[name] = crash.recoverInode(entries[name])
	}
	return &inode{entries: entries, durableEntries: maps.Clone(entries)}
}

func (crash *crasher) recoverFile(node *inode) *inode {
	node.shared = true
	recovered := &inode{data: node.data, shared: true}
	laterChangeKept := false // If so, it fixes the length of the file.
	for _, record := range slices.Backward(node.undoLog) {
		if crash.drawKept() || (record.truncation && laterChangeKept) {
			laterChangeKept = true
			continue
		}
		torn := crash.keptQuarters > 0 && !record.truncation && crash.random.IntN(2) == 0
		if torn {
			crash.tearWrite(recovered, record, laterChangeKept)
			laterChangeKept = true
			continue
		}
		if laterChangeKept {
			recovered.resizeData(len(recovered.data))
		} else {
			recovered.resizeData(record.oldSize)
		}
		recovered.restoreRange(record, record.start, record.end)
	}
	return recovered
}

// tearWrite keeps either a prefix of the write, or a random set of its sectors.
func (crash *crasher) tearWrite(node *inode, record undoRecord, keepSize bool) {
	node.resizeData(len(node.data))
	if crash.random.IntN(2) == 0 {
		cut := record.start + crash.random.IntN(record.end-record.start)
		node.restoreRange(record, cut, record.end)
		if !keepSize && crash.random.IntN(2) == 0 {
			node.resizeData(max(cut, record.oldSize))
		}
		return
	}
	for start := record.start; start < record.end; {
		end := min(record.end, (start/sectorBytes+1)*sectorBytes)
		if crash.random.IntN(2) == 0 {
			node.restoreRange(record, start, end)
		}
		start = end
	}
}
