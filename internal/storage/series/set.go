// Package series holds sets of one shard's series as intervals of their IDs.
package series

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// ID identifies a series within its shard. IDs order by source, then by field.
type ID uint64

// MakeID combines a source and a field.
func MakeID(source row.SourceID, field row.FieldIndex) ID { return ID(source)<<32 | ID(field) }

// Source returns the source of the series.
func (id ID) Source() row.SourceID { return row.SourceID(id >> 32) }

// Field returns the field index of the series.
func (id ID) Field() row.FieldIndex { return row.FieldIndex(id) }

// maxID is above every real ID, and leaves room to add 1.
const maxID = math.MaxInt64

// Range is a closed interval of IDs. It may include IDs that are not defined.
type Range struct{ First, Last ID }

// MakeSourceRange returns the range of every field index of source.
func MakeSourceRange(source row.SourceID) Range {
	return Range{MakeID(source, 0), MakeID(source, math.MaxUint32)}
}

// Set is a set of series. Invariant: its ranges ascend, and neither overlap nor adjoin.
type Set []Range

// Add returns the set with a range that does not start before the last one. Like append, it may modify s.
func (s Set) Add(added Range) Set {
	if last := len(s) - 1; last >= 0 && added.First <= s[last].Last+1 {
		s[last].Last = max(s[last].Last, added.Last)
		return s
	}
	return append(s, added)
}

// AddFields is Add for ascending fields of one source.
func (s Set) AddFields(source row.SourceID, fields []row.FieldIndex) Set {
	if last := len(fields) - 1; last >= 0 && int(fields[last]-fields[0]) == last {
		return s.Add(Range{MakeID(source, fields[0]), MakeID(source, fields[last])})
	}
	for _, field := range fields {
		s = s.Add(Range{MakeID(source, field), MakeID(source, field)})
	}
	return s
}

// Union returns the series that are in either set. It modifies neither, and may return one of them.
func (s Set) Union(other Set) Set {
	if len(other) == 0 {
		return s
	}
	if len(s) == 0 {
		return other
	}
	union := make(Set, 0, max(len(s), len(other)))
	for len(s) > 0 || len(other) > 0 {
		if len(s) == 0 || len(other) > 0 && other[0].First < s[0].First {
			s, other = other, s
		}
		union = union.Add(s[0])
		s = s[1:]
	}
	return union
}

// skipBelow returns the ranges that end at or after id.
func (s Set) skipBelow(id ID) Set {
	return s[sort.Search(len(s), func(index int) bool { return s[index].Last >= id }):]
}

// Contains reports whether the set has the field of source.
func (s Set) Contains(source row.SourceID, field row.FieldIndex) bool {
	if len(s) == 0 {
		return false
	}
	rest := s.skipBelow(MakeID(source, field))
	return len(rest) > 0 && rest[0].First <= MakeID(source, field)
}

// Coverage is how many of a source's field indexes a set has.
type Coverage uint8

// The coverages.
const (
	NoField Coverage = iota
	SomeFields
	AllFields // Also those that are not defined.
)

// FindCoverage returns how much of source is in the set.
func (s Set) FindCoverage(source row.SourceID) Coverage {
	if len(s) == 0 {
		return NoField
	}
	whole := MakeSourceRange(source)
	switch rest := s.skipBelow(whole.First); {
	case len(rest) == 0 || rest[0].First > whole.Last:
		return NoField
	case rest[0].First <= whole.First && rest[0].Last >= whole.Last:
		return AllFields
	default:
		return SomeFields
	}
}

// AppendFields appends the field indexes of source below fieldCount that are in the set.
func (s Set) AppendFields(dst []row.FieldIndex, source row.SourceID, fieldCount int) []row.FieldIndex {
	first := MakeID(source, 0)
	end := first + ID(fieldCount)
	for rest := s.skipBelow(first); len(rest) > 0 && rest[0].First < end; rest = rest[1:] {
		for id := max(rest[0].First, first); id <= rest[0].Last && id < end; id++ {
			dst = append(dst, id.Field())
		}
	}
	return dst
}

// Append appends the encoding in docs/formats/segment.md.
func (s Set) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(s)))
	var previous ID
	for _, current := range s {
		for _, bound := range [...]ID{current.First, current.Last + 1} {
			dst = wire.AppendUvarints(dst, uint64(bound.Source()-previous.Source()), uint64(bound.Field()))
			previous = bound
		}
	}
	return dst
}

// Decode decodes exactly what Append appended, and reports whether that is a valid set.
func Decode(encoded []byte) (Set, bool) {
	decoder := wire.NewDecoder(encoded)
	count := decoder.Uvarint()
	if count > uint64(decoder.Len())/4 {
		return nil, false
	}
	set := slices.Grow(Set(nil), int(count))
	var previous ID
	for index := range 2 * count {
		sourceDelta := decoder.Uvarint()
		field := decoder.Uvarint()
		if sourceDelta > uint64(ID(maxID).Source()-previous.Source()) || field > math.MaxUint32 {
			return nil, false
		}
		bound := MakeID(previous.Source()+row.SourceID(sourceDelta), row.FieldIndex(field))
		if index > 0 && bound <= previous {
			return nil, false
		}
		if index%2 == 1 {
			set = append(set, Range{previous, bound - 1})
		}
		previous = bound
	}
	return set, decoder.Err() == nil && decoder.Len() == 0
}
