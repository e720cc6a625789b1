package plan

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/scope"
	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// ErrCursorGone means that the cluster no longer has the history that a cursor of the change feed refers to.
var ErrCursorGone = errors.New("the cursor cannot be continued")

// RebuiltEpoch is the epoch that a shard reports if a rebuilt object may have changed its readings since the subscriber's position.
// No cursor has it, so a coordinator of any release answers with ErrCursorGone.
const RebuiltEpoch = math.MaxUint32

// FeedPosition is how much of one shard's log a subscriber has received. The zero value is the start of the log, in any epoch.
//
// Deletions run ahead of readings: a subscriber gets all deletions of a snapshot first, and then only readings that they spare.
// So a repetition of readings never needs a repetition of deletions. Invariant: Index <= PartialIndex <= DeletionIndex.
type FeedPosition struct {
	Epoch uint32
	// The subscriber has the deletions through DeletionIndex, and the readings through Index.
	// Of the sources below NextSource, it has the readings through PartialIndex.
	DeletionIndex, Index, PartialIndex topology.LogIndex
	NextSource                         row.SourceID
	// IsWithinSource extends that to the fields of NextSource below NextField, and to the readings of that field before NextTimestamp.
	// It needs topology.Format7.
	IsWithinSource bool
	NextField      row.FieldIndex
	NextTimestamp  int64
	// HasSeries means that the shard has had a selected series, so it is read even if the directory no longer lists it.
	HasSeries bool
	// Times contains every timestamp that the shard has held at a DeletionIndex of the subscriber. It bounds the buckets that a deletion changes.
	Times row.TimeRange
	// KeepVersion is that of the declaration of kept series whose floors the subscriber has.
	KeepVersion uint64
}

// AdvanceTo records that the subscriber has all readings through index.
func (p *FeedPosition) AdvanceTo(index topology.LogIndex) {
	p.Index, p.PartialIndex, p.NextSource = index, index, 0
	p.IsWithinSource, p.NextField, p.NextTimestamp = false, 0, 0
}

// withinSourceFlag marks the encoded NextSource of a position that IsWithinSource.
const withinSourceFlag = 1 << 32

// timesShift rounds FeedPosition.Times outward to about 20 hours, which keeps a cursor short.
const timesShift = 46

// Append appends the encoding of p, which is shorter if previous is similar.
func (p *FeedPosition) Append(dst []byte, previous *FeedPosition) []byte {
	var flags uint64
	if p.HasSeries {
		flags |= 1
	}
	if p.Index < p.DeletionIndex {
		flags |= 2
	}
	dst = wire.AppendUvarints(dst, uint64(p.Epoch)<<2|flags, uint64(p.DeletionIndex))
	if p.Index < p.DeletionIndex {
		dst = wire.AppendUvarints(dst, uint64(p.Index), uint64(p.PartialIndex-p.Index))
		if p.IsWithinSource {
			dst = wire.AppendUvarints(dst, uint64(p.NextSource)|withinSourceFlag, uint64(p.NextField), uint64(p.NextTimestamp))
		} else {
			dst = binary.AppendUvarint(dst, uint64(p.NextSource))
		}
	}
	dst = binary.AppendVarint(dst, int64(p.KeepVersion-previous.KeepVersion))
	dst = binary.AppendVarint(dst, p.Times.Min>>timesShift-previous.Times.Min>>timesShift)
	return binary.AppendVarint(dst, p.Times.Max>>timesShift-previous.Times.Max>>timesShift)
}

// DecodeFeedPosition reverses FeedPosition.Append.
func DecodeFeedPosition(decoder *wire.Decoder, previous *FeedPosition) FeedPosition {
	flags := decoder.Uvarint()
	p := FeedPosition{Epoch: uint32(flags >> 2), HasSeries: flags&1 != 0, DeletionIndex: topology.LogIndex(decoder.Uvarint())}
	p.AdvanceTo(p.DeletionIndex)
	if flags&2 != 0 {
		p.Index = topology.LogIndex(decoder.Uvarint())
		p.PartialIndex = p.Index + topology.LogIndex(decoder.Uvarint())
		source := decoder.Uvarint()
		if p.NextSource, p.IsWithinSource = row.SourceID(source), source&withinSourceFlag != 0; p.IsWithinSource {
			p.NextField, p.NextTimestamp = row.FieldIndex(decoder.Uvarint()), int64(decoder.Uvarint())
		}
	}
	p.KeepVersion = previous.KeepVersion + uint64(decoder.Varint())
	p.Times.Min = (previous.Times.Min>>timesShift + decoder.Varint()) << timesShift
	p.Times.Max = (previous.Times.Max>>timesShift+decoder.Varint())<<timesShift | (1<<timesShift - 1)
	if p.Index > p.PartialIndex || p.PartialIndex > p.DeletionIndex || p.DeletionIndex > math.MaxInt64 {
		decoder.Fail()
	}
	return p
}

// FeedRound is the part of a Plan with OperationChanges. It reads a bounded amount of each shard after its position.
type FeedRound struct {
	Positions []FeedPosition // By shard. A missing one is the zero value.
	// IsProbe sends no events, and reports the end of each shard as its position.
	IsProbe bool
	// Scope, unless nil, limits FeedPosition.Times to the sources that have a series in it. It needs topology.Format7.
	Scope *scope.Scope
	// IncludesExpired also sends the readings of which retention has left only the rollups, since they have changed buckets.
	// MaySplitSources allows positions with IsWithinSource. Both need topology.Format7.
	IncludesExpired, MaySplitSources bool
	// DirectoryEpoch holds back the readings of a shard in a later one. A rebuild of the directory can move a deleted
	// turbine to another shard, and its new readings must follow that deletion.
	DirectoryEpoch sharding.DirectoryEpoch

	// Only the coordinator uses these fields.
	ReadsAllShards bool
	PrefersLeaders bool // An earlier round has failed, possibly on this node's own replica.
}

// FindPosition returns the position of shard.
func (r *FeedRound) FindPosition(shard topology.ShardID) FeedPosition {
	if int64(shard) >= int64(len(r.Positions)) || r.Positions[shard].DeletionIndex == 0 {
		return FeedPosition{Times: segment.NoTime}
	}
	return r.Positions[shard]
}

// AddShards returns the ascending union of planned and the shards that have had a selected series.
func (r *FeedRound) AddShards(planned []topology.ShardID) []topology.ShardID {
	shards := slices.Clone(planned)
	for shard := range r.Positions {
		if r.Positions[shard].HasSeries {
			shards = append(shards, topology.ShardID(shard))
		}
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

// The flags of an encoded FeedRound.
const (
	feedProbeFlag = 1 << iota
	feedScopedFlag
	feedExpiredFlag
	feedSplitFlag
)

func appendFeedRound(dst []byte, round *FeedRound, shards []topology.ShardID) []byte {
	var flags byte
	if round.IsProbe {
		flags |= feedProbeFlag
	}
	if round.Scope != nil {
		flags |= feedScopedFlag
	}
	if round.IncludesExpired {
		flags |= feedExpiredFlag
	}
	if round.MaySplitSources {
		flags |= feedSplitFlag
	}
	dst = wire.AppendUvarints(append(dst, flags), uint64(round.DirectoryEpoch))
	if round.Scope != nil {
		dst = wire.AppendStrings(dst, round.Scope.Key())
	}
	for _, shard := range shards {
		position := round.FindPosition(shard)
		dst = position.Append(dst, &FeedPosition{})
	}
	return dst
}

func decodeFeedRound(decoder *wire.Decoder, shards []topology.ShardID) *FeedRound {
	flags := decoder.Byte()
	round := &FeedRound{IsProbe: flags&feedProbeFlag != 0, DirectoryEpoch: sharding.DirectoryEpoch(decoder.Uvarint())}
	round.IncludesExpired, round.MaySplitSources = flags&feedExpiredFlag != 0, flags&feedSplitFlag != 0
	if flags&feedScopedFlag != 0 {
		var err error
		if round.Scope, err = scope.Decode(string(decoder.Bytes())); err != nil {
			decoder.Fail()
		}
	}
	for _, shard := range shards {
		if shard >= sharding.MaxShardCount {
			decoder.Fail()
			break
		}
		round.Positions = SetPosition(round.Positions, shard, DecodeFeedPosition(decoder, &FeedPosition{}))
	}
	return round
}

// SetPosition stores the position of shard, after growing positions to hold it.
func SetPosition(positions []FeedPosition, shard topology.ShardID, position FeedPosition) []FeedPosition {
	positions = append(positions, make([]FeedPosition, max(0, int(shard)+1-len(positions)))...)
	positions[shard] = position
	return positions
}

// FeedReport follows the events of one shard in a round.
type FeedReport struct {
	Shard topology.ShardID
	// Position follows those events. If the shard's log does not contain the round's position, there are
	// none, and Position is the end of that log.
	Position       FeedPosition
	Floors         segment.Floors
	DirectoryEpoch sharding.DirectoryEpoch
	Keep           []string // The selectors of the kept series.
}

// Append appends the encoding of r.
func (r *FeedReport) Append(dst []byte) []byte {
	dst = wire.AppendUvarints(dst, uint64(r.Shard), uint64(r.DirectoryEpoch), uint64(r.Floors.Readings), uint64(r.Floors.Rollups))
	return wire.AppendStrings(r.Position.Append(dst, &FeedPosition{}), r.Keep...)
}

// DecodeFeedReport reverses FeedReport.Append.
func DecodeFeedReport(encoded []byte) (FeedReport, error) {
	decoder := wire.NewDecoder(encoded)
	report := FeedReport{Shard: topology.ShardID(decoder.Uvarint()), DirectoryEpoch: sharding.DirectoryEpoch(decoder.Uvarint())}
	report.Floors = segment.Floors{Readings: int64(decoder.Uvarint()), Rollups: int64(decoder.Uvarint())}
	report.Position = DecodeFeedPosition(&decoder, &FeedPosition{})
	for decoder.Len() > 0 && decoder.Err() == nil {
		report.Keep = append(report.Keep, string(decoder.Bytes()))
	}
	return report, decoder.Err()
}
