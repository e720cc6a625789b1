package consensus

import (
	"fmt"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// EntryOverheadBytes is the memory of an Entry besides its data.
const EntryOverheadBytes = 48

// entryLog holds the entries after base in memory.
//
// Invariants:
//  1. Durable segments cover every index through base.Index.
//  2. memberships[0] is the membership at base; the rest are those of entries, in order.
//  3. base.Index <= synced and base.Index < unwritten <= lastIndex()+1.
type entryLog struct {
	base        Position
	baseOffset  int64
	entries     []Entry
	memberships []Membership
	arena       Arena
	// unwritten is the first index that TakeWrite has not returned.
	unwritten topology.LogIndex
	// synced is the last index of the prefix that is durable.
	synced topology.LogIndex
}

func (l *entryLog) lastIndex() topology.LogIndex {
	return l.base.Index + topology.LogIndex(len(l.entries))
}

func (l *entryLog) last() Position { return l.position(l.lastIndex()) }

// position requires base.Index <= index <= lastIndex().
func (l *entryLog) position(index topology.LogIndex) Position {
	if index == l.base.Index {
		return l.base
	}
	return Position{Index: index, Term: l.entry(index).Term}
}

func (l *entryLog) entry(index topology.LogIndex) *Entry { return &l.entries[index-l.base.Index-1] }

// slice returns the entries in (after, through].
func (l *entryLog) slice(after, through topology.LogIndex) []Entry {
	return l.entries[after-l.base.Index : through-l.base.Index]
}

func (l *entryLog) contains(p Position) bool {
	return p.Index >= l.base.Index && p.Index <= l.lastIndex() && l.position(p.Index) == p
}

func (l *entryLog) offset(index topology.LogIndex) int64 {
	if index <= l.base.Index {
		return l.baseOffset
	}
	return l.entry(index).endOffset
}

// sizeBytes returns the size of the entries in (after, through] that are in memory.
func (l *entryLog) sizeBytes(after, through topology.LogIndex) int64 {
	if through <= after {
		return 0
	}
	return l.offset(through) - l.offset(after)
}

// append adds entry with a private copy of its data.
func (l *entryLog) append(entry Entry) {
	entry.Data = l.arena.Copy(entry.Data)
	l.appendOwned(entry)
}

func (l *entryLog) appendOwned(entry Entry) {
	entry.endOffset = l.offset(l.lastIndex()) + int64(len(entry.Data)) + EntryOverheadBytes
	if len(l.entries) == cap(l.entries) { // append grows a long slice by only a quarter, and copies it five times over.
		l.entries = append(make([]Entry, 0, 2*len(l.entries)+16), l.entries...)
	}
	l.entries = append(l.entries, entry)
	if entry.Kind == EntryMembership {
		l.memberships = append(l.memberships, UnmarshalMembership(entry.Data))
	}
}

// truncate removes the entries after index.
func (l *entryLog) truncate(index topology.LogIndex) {
	l.entries = l.entries[:index-l.base.Index]
	l.memberships = l.memberships[:l.findMembership(index)+1]
	l.unwritten = min(l.unwritten, index+1)
	l.synced = min(l.synced, index)
}

// findMembership returns the element of memberships that is in effect at index.
func (l *entryLog) findMembership(index topology.LogIndex) int {
	i := len(l.memberships) - 1
	for i > 0 && l.memberships[i].Position.Index > index {
		i--
	}
	return i
}

// compact removes the entries through index, which durable segments cover.
func (l *entryLog) compact(index topology.LogIndex) {
	if index > l.lastIndex() {
		panic(fmt.Sprintf("compaction index %d exceeds last index %d", index, l.lastIndex()))
	}
	base := l.position(index)
	baseOffset := l.offset(index)
	remaining := l.slice(index, l.lastIndex())
	// The capacity is kept, since the log usually grows to the same length again.
	count := copy(l.entries, remaining)
	clear(l.entries[count:])
	l.entries = l.entries[:count]
	l.memberships = l.memberships[l.findMembership(index):]
	l.setBase(base, baseOffset)
}

// reset replaces the whole log by segments that end at base.
func (l *entryLog) reset(base Position, membership Membership) {
	l.entries = nil
	l.memberships = []Membership{membership}
	l.unwritten = 0
	l.synced = 0
	l.setBase(base, 0)
}

func (l *entryLog) setBase(base Position, offset int64) {
	l.base = base
	l.baseOffset = offset
	l.unwritten = max(l.unwritten, base.Index+1)
	l.synced = max(l.synced, base.Index)
}
