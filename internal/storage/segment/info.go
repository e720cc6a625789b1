package segment

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// Position identifies a log entry and the membership in force at it.
type Position struct {
	Index      topology.LogIndex
	Term       topology.Term
	Membership []byte // Opaque.
}

// Append appends the encoding of p.
func (p Position) Append(dst []byte) []byte {
	return AppendBytes(binary.AppendUvarint(binary.AppendUvarint(dst, uint64(p.Index)), uint64(p.Term)), p.Membership)
}

// LogIndex reads a log index.
func (p *Parser) LogIndex() topology.LogIndex { return topology.LogIndex(p.Uvarint()) }

// Position reads what Position.Append wrote. It copies the membership.
func (p *Parser) Position() Position {
	position := Position{Index: p.LogIndex(), Term: topology.Term(p.Uvarint())}
	if membership := p.Bytes(); len(membership) > 0 {
		position.Membership = bytes.Clone(membership)
	}
	return position
}

// Floors are the least timestamps that retention keeps.
// Invariant: Rollups <= Readings, and each is the start of a day or math.MinInt64.
type Floors struct{ Readings, Rollups int64 }

// NoFloors keeps everything.
var NoFloors = Floors{Readings: math.MinInt64, Rollups: math.MinInt64}

// Raise returns the greater of each floor.
func (f Floors) Raise(other Floors) Floors {
	return Floors{Readings: max(f.Readings, other.Readings), Rollups: max(f.Rollups, other.Rollups)}
}

// QuantileCount is the length of Info.Quantiles in a segment that has data.
const QuantileCount = 8

// Header is the part of Info that the creator of a segment chooses.
type Header struct {
	First topology.LogIndex // The segment covers the log indexes [First, Last.Index].
	Last  Position
	// Floors are those in force at Last.
	Floors Floors
	// PurgedFloors are those below which data may have been left out. They can stem from an entry after Last.
	PurgedFloors Floors
	// PurgedIndex is 0, or at least the index of every deletion or floor after Last for which data was left out.
	PurgedIndex topology.LogIndex
	// Directions is the declaration of directions in force at Last, or empty.
	Directions string
	// Keep holds the encoded rules of the kept series in force at Last, or is empty.
	Keep string
	// Listings are those among the entries of the log range, in log order.
	Listings []*Listing

	finalFloor uint64 // FinalFloor minus math.MinInt64.
}

// FinalFloor returns the timestamp below which readings were left out because final rollup files replace them,
// or math.MinInt64. A store needs those files before it can hold the segment.
func (h *Header) FinalFloor() int64 { return int64(h.finalFloor) + math.MinInt64 }

// RaiseFinalFloor raises FinalFloor to at least floor.
func (h *Header) RaiseFinalFloor(floor int64) {
	h.finalFloor = max(h.finalFloor, uint64(floor-math.MinInt64))
}

// HasRollupState reports whether the header has a field that needs format version 3.
func (h *Header) HasRollupState() bool { return h.finalFloor != 0 || h.Directions != "" }

// Info describes a segment. It is the file's footer, and the manifest holds a copy.
type Info struct {
	Header
	Times        row.TimeRange // The exact bounds of the readings.
	ArchiveTimes row.TimeRange // The exact bounds of the timestamps in archive sources.
	ReadingCount int64
	// Quantiles are ascending timestamps, each the middle of an equal share of the stored bytes.
	Quantiles []int64
	// BatchTimes are a few ranges that contain the greatest timestamp of every batch.
	BatchTimes []row.TimeRange
	// HasBatchIDs reports whether any batch record has an ID besides its content hash.
	HasBatchIDs bool
	// Listing is nil unless the file is a stub. The other fields then describe the object.
	Listing *Listing

	Definitions, Tombstones Extent
	sourceTable, batchTable Extent
}

// HasTieringState reports whether the info has a field that needs format version 5.
func (info *Info) HasTieringState() bool {
	return len(info.Listings) > 0 || info.IsStub() || info.Keep != ""
}

func (info *Info) listExtents() [4]*Extent {
	return [...]*Extent{&info.Definitions, &info.Tombstones, &info.sourceTable, &info.batchTable}
}

// Append appends the encoding of info.
func (info *Info) Append(dst []byte) []byte {
	dst = info.Last.Append(binary.AppendUvarint(dst, uint64(info.First)))
	for _, floors := range [...]Floors{info.Floors, info.PurgedFloors} {
		dst = AppendTimeRange(dst, row.TimeRange{Min: floors.Rollups, Max: floors.Readings})
	}
	dst = binary.AppendUvarint(dst, uint64(info.PurgedIndex))
	dst = AppendTimeRange(AppendTimeRange(dst, info.Times), info.ArchiveTimes)
	dst = binary.AppendUvarint(dst, uint64(info.ReadingCount))
	dst = binary.AppendUvarint(dst, uint64(len(info.Quantiles)))
	var base int64
	for _, quantile := range info.Quantiles {
		dst, base = binary.AppendVarint(dst, toTick(quantile)-base), toTick(quantile)
	}
	dst = binary.AppendUvarint(dst, uint64(len(info.BatchTimes)))
	for _, times := range info.BatchTimes {
		dst, base = appendTicks(dst, times, base), toTick(times.Max)
	}
	dst = binary.AppendUvarint(dst, toFlag(info.HasBatchIDs)|toFlag(info.HasRollupState())<<1|toFlag(len(info.Listings) > 0)<<2|toFlag(info.IsStub())<<3|
		toFlag(info.Keep != "")<<4)
	if info.HasRollupState() {
		dst = AppendBytes(binary.AppendVarint(dst, info.FinalFloor()), []byte(info.Directions))
	}
	if len(info.Listings) > 0 {
		dst = AppendListings(dst, info.Listings)
	}
	if info.IsStub() {
		dst = info.Listing.Append(dst)
	}
	if info.Keep != "" {
		dst = AppendBytes(dst, []byte(info.Keep))
	}
	for _, extent := range info.listExtents() {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(extent.Offset)), uint64(extent.Length))
	}
	return dst
}

// maxFileBytes bounds decoded offsets and lengths, so that their sums cannot overflow.
const maxFileBytes = 1 << 44

// Info reads what Info.Append wrote.
func (p *Parser) Info() Info {
	info := Info{Header: Header{First: p.LogIndex(), Last: p.Position()}}
	if info.First == 0 || info.First > info.Last.Index {
		p.fail()
	}
	for _, floors := range [...]*Floors{&info.Floors, &info.PurgedFloors} {
		bounds := p.TimeRange()
		*floors = Floors{Rollups: bounds.Min, Readings: bounds.Max}
	}
	info.PurgedIndex, info.Times, info.ArchiveTimes = p.LogIndex(), p.TimeRange(), p.TimeRange()
	info.ReadingCount = p.Bounded(math.MaxInt64)
	var base int64
	for range p.Bounded(QuantileCount) {
		base += p.Varint()
		info.Quantiles = append(info.Quantiles, expandTicks(base, base).Max)
	}
	for range p.Bounded(maxBatchRanges) {
		times := p.ticks(base)
		info.BatchTimes, base = append(info.BatchTimes, times), toTick(times.Max)
	}
	flags := p.Bounded(31)
	info.HasBatchIDs = flags&1 != 0
	if flags&2 != 0 {
		info.RaiseFinalFloor(p.Varint())
		info.Directions = string(p.Bytes())
	}
	if flags&4 != 0 {
		info.Listings = p.Listings()
	}
	if flags&8 != 0 {
		info.Listing = p.Listing()
	}
	if flags&16 != 0 {
		info.Keep = string(p.Bytes())
	}
	for _, extent := range info.listExtents() {
		*extent = Extent{Offset: p.Bounded(maxFileBytes), Length: p.Bounded(maxFileBytes)}
	}
	return info
}

// MayHoldBatch reports whether the segment can hold a batch whose greatest timestamp is maxTimestamp.
func (info *Info) MayHoldBatch(maxTimestamp int64) bool {
	for _, times := range info.BatchTimes {
		if times.Contains(maxTimestamp) {
			return true
		}
	}
	return false
}

// BoundsOf returns the time bounds that apply to source: Times or ArchiveTimes.
func (info *Info) BoundsOf(source row.SourceID) row.TimeRange {
	if source&ArchiveSource != 0 {
		return info.ArchiveTimes
	}
	return info.Times
}
