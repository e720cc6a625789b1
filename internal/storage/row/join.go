package row

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"
)

// maxJoinedRows bounds the rows that become one, since a reader scans a row for its field.
const maxJoinedRows = 4096

// Joiner combines numbered rows of one source and timestamp into one row. A replica spends far more
// on a row than on a value (journal/joined-rows.md). The zero value is ready, and keeps its memory between calls.
type Joiner struct {
	members []joinedMember
	groups  []joinedGroup
	table   []int32 // Open addressing by source and timestamp: the index of the newest group plus 1, or 0.
}

// joinedMember is one input row.
type joinedMember struct {
	offset uint32
	next   int32 // The next member of its group, or 0.
}

// joinedGroup is one output row.
type joinedGroup struct {
	timestamp          int64
	source             SourceID
	first, last, count int32
}

// joinMultiplier keeps clients from predicting the slots of Joiner.table.
var joinMultiplier = rand.Uint64() | 1

// GroupRows prepares AppendRows for rowCount numbered rows, and returns the number of rows that it will append.
func (j *Joiner) GroupRows(rows []byte, rowCount int) int {
	tableBits := bits.Len(uint(rowCount)) + 1
	j.table = slices.Grow(j.table[:0], 1<<tableBits)[:1<<tableBits]
	clear(j.table)
	j.members = slices.Grow(j.members[:0], rowCount)[:rowCount]
	j.groups = j.groups[:0]
	var group *joinedGroup
	offset := 0
	for index := range int32(rowCount) {
		current, _ := NextRow(rows[offset:])
		j.members[index] = joinedMember{offset: uint32(offset)}
		offset += len(current)
		source := current.Source()
		timestamp := current.Timestamp()
		if group == nil || group.source != source || group.timestamp != timestamp || group.count == maxJoinedRows {
			group = j.findGroup(source, timestamp, tableBits)
		}
		if group.count == 0 {
			group.first = index
		} else {
			j.members[group.last].next = index
		}
		group.last = index
		group.count++
	}
	return len(j.groups)
}

// findGroup returns the newest group of source and timestamp, or a new one if that is absent or full.
func (j *Joiner) findGroup(source SourceID, timestamp int64, tableBits int) *joinedGroup {
	high, low := bits.Mul64(uint64(timestamp)+uint64(source)*joinMultiplier, joinMultiplier)
	slot := int((high ^ low) * joinMultiplier >> (64 - tableBits))
	for ; j.table[slot] != 0; slot = (slot + 1) & (len(j.table) - 1) {
		group := &j.groups[j.table[slot]-1]
		if group.source != source || group.timestamp != timestamp {
			continue
		}
		if group.count < maxJoinedRows {
			return group
		}
		break
	}
	j.groups = append(j.groups, joinedGroup{timestamp: timestamp, source: source})
	j.table[slot] = int32(len(j.groups))
	return &j.groups[len(j.groups)-1]
}

// AppendRows appends the joined form of the rows that GroupRows has seen. It has the same
// effect on a store, because the values of one source and timestamp keep their order, and it is no longer.
func (j *Joiner) AppendRows(dst, rows []byte) []byte {
	for _, group := range j.groups {
		start := len(dst)
		dst = append(dst, rows[j.members[group.first].offset:][:HeaderBytes]...)
		var nextField FieldIndex
		for member, remaining := group.first, group.count; remaining > 0; remaining-- {
			current, _ := NextRow(rows[j.members[member].offset:])
			dst, nextField = appendJoinedValues(dst, current, nextField)
			member = j.members[member].next
		}
		binary.LittleEndian.PutUint32(dst[start:], uint32(len(dst)-start))
	}
	return dst
}

// appendJoinedValues appends the values of numbered to a row whose next value would have nextField, and returns the new one.
func appendJoinedValues(dst []byte, numbered Row, nextField FieldIndex) ([]byte, FieldIndex) {
	var field FieldIndex
	start := HeaderBytes
	kind, payload, end := readNumber(numbered, start)
	if kind == KindJump {
		field = FieldIndex(payload)
		start = end
	}
	if field != nextField {
		dst = AppendNumber(dst, KindJump, uint64(field))
	}
	for offset := start; offset < len(numbered); field++ {
		kind, payload, offset = readNumber(numbered, offset)
		switch kind {
		case KindJump:
			field = FieldIndex(payload) - 1
		case KindString:
			offset += int(payload)
		}
	}
	return append(dst, numbered[start:]...), field
}

// SizeBytes returns the memory that j keeps.
func (j *Joiner) SizeBytes() int { return 8*cap(j.members) + 24*cap(j.groups) + 4*cap(j.table) }
