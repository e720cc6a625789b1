package plan

import (
	"fmt"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
	"github.com/juniper-grid/sensorlog/internal/cluster/scope"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// protocolVersion is the first byte of a request between nodes; see docs/formats/query.md.
const protocolVersion = 2

// The records that a coordinator reads. Release 0.5.0 sends the first value, and takes the second for it.
const (
	packingWholeNames  = 1
	packingEditedNames = 2
)

// AppendRequest appends the request that has another node execute p on assigned.
func AppendRequest(dst []byte, p *Plan, assigned Assignment) []byte {
	version := byte(protocolVersion)
	if p.Session.ID != 0 {
		version = sessionProtocolVersion
	} else if p.Aggregation.IsAnalysis() {
		version = analysisProtocolVersion
	}
	dst = wire.AppendBool(append(dst, version, byte(p.Operation)), assigned.Linearizable)
	dst = AppendShards(dst, assigned.Shards)
	dst = wire.AppendUvarints(dst, uint64(p.Range.Min), uint64(p.Range.Max), uint64(p.Timeout), uint64(p.MaxSeries),
		uint64(p.LatestBefore), uint64(p.MinGap))
	dst = AppendSelectors(dst, p.Selectors)
	windows := &p.Windows
	dst = wire.AppendUvarints(append(dst, byte(windows.Function)), uint64(windows.FirstEnd), uint64(windows.Step), uint64(windows.Length), uint64(windows.Count))
	aggregation := &p.Aggregation
	dst = wire.AppendStrings(dst, p.LabelName, aggregation.Zone)
	dst = wire.AppendUvarints(dst, uint64(aggregation.Step), uint64(aggregation.Offset), uint64(aggregation.MaxGap), uint64(len(aggregation.Functions)))
	for _, function := range aggregation.Functions {
		dst = append(dst, byte(function))
	}
	dst = wire.AppendBool(append(dst, byte(aggregation.Calendar)), aggregation.Linear)
	dst = wire.AppendBool(dst, aggregation.Grouping != nil)
	if aggregation.Grouping != nil {
		dst = appendGrouping(dst, aggregation.Grouping)
	}
	if windows.Function == aggregate.WindowCall {
		dst = wire.AppendFloats(wire.AppendStrings(dst, windows.Call.Name), windows.Call.Argument)
	}
	dst = directory.AppendConditions(wire.AppendUvarints(dst, uint64(p.Now)), assigned.Conditions)
	packing := byte(packingEditedNames)
	if p.NeedsWholeNames {
		packing = packingWholeNames
	}
	dst = wire.AppendBool(append(dst, packing), p.FiltersLabels)
	if version >= analysisProtocolVersion {
		dst = appendAnalysis(dst, aggregation)
	}
	if version == sessionProtocolVersion {
		dst = appendSessionRead(dst, &p.Session, assigned.Shards)
	}
	if p.Operation == OperationChanges {
		dst = appendFeedRound(dst, p.Feed, assigned.Shards)
	}
	if p.ChecksRetention {
		dst = wire.AppendBool(wire.AppendBool(dst, true), p.NeedsWholeRange)
	}
	if hasReadOptions(p.Operation) && (p.NeedsAllReadings || aggregation.FarmKey != "" || len(p.ConditionFields) > 0) { // Earlier releases ignore these bytes.
		dst = wire.AppendStrings(wire.AppendBool(dst, p.NeedsAllReadings), aggregation.FarmKey)
		dst = wire.AppendStrings(wire.AppendUvarints(dst, uint64(len(p.ConditionFields))), p.ConditionFields...)
	}
	return dst
}

// hasReadOptions reports whether a request may end in NeedsAllReadings, FarmKey and ConditionFields.
func hasReadOptions(operation Operation) bool {
	return operation <= OperationAggregate || operation == OperationLabelValues
}

func appendGrouping(dst []byte, grouping *aggregate.Grouping) []byte {
	dst = wire.AppendUvarints(wire.AppendBool(dst, grouping.Without), uint64(len(grouping.Labels)))
	return wire.AppendStrings(dst, grouping.Labels...)
}

func decodeGrouping(decoder *wire.Decoder) *aggregate.Grouping {
	grouping := &aggregate.Grouping{Without: decoder.Bool()}
	for range decoder.Count() {
		grouping.Labels = append(grouping.Labels, string(decoder.Bytes()))
	}
	return grouping
}

// AppendSelectors appends selectors as a request holds them.
func AppendSelectors(dst []byte, selectors [][]*labels.Matcher) []byte {
	return scope.AppendSelectors(dst, selectors)
}

// DecodeRequest reverses AppendRequest, and prepares the plan.
func DecodeRequest(encoded []byte) (*Plan, Assignment, error) {
	decoder := wire.NewDecoder(encoded)
	version := decoder.Byte()
	if version < protocolVersion || version > sessionProtocolVersion {
		return nil, Assignment{}, fmt.Errorf("%w: query protocol version %d, expected %d", ErrUnavailable, version, protocolVersion)
	}
	readInt64 := func() int64 { return int64(decoder.Uvarint()) }
	p := &Plan{PacksPages: true, NeedsWholeNames: true, Operation: Operation(decoder.Byte())}
	assigned := Assignment{Linearizable: decoder.Bool(), Shards: DecodeShards(&decoder)}
	p.Range = row.TimeRange{Min: readInt64(), Max: readInt64()}
	p.Timeout, p.MaxSeries, p.LatestBefore, p.MinGap = time.Duration(readInt64()), int(readInt64()), readInt64(), time.Duration(readInt64())
	p.Selectors = scope.DecodeSelectors(&decoder)
	p.Windows = aggregate.Windows{Function: aggregate.WindowFunction(decoder.Byte()), FirstEnd: readInt64(), Step: readInt64(), Length: readInt64(), Count: int(readInt64())}
	aggregation := &p.Aggregation
	p.LabelName, aggregation.Zone = string(decoder.Bytes()), string(decoder.Bytes())
	aggregation.Step, aggregation.Offset, aggregation.MaxGap = readInt64(), readInt64(), time.Duration(readInt64())
	for _, function := range decoder.Bytes() {
		aggregation.Functions = append(aggregation.Functions, aggregate.Function(function))
	}
	aggregation.Calendar, aggregation.Linear = aggregate.CalendarUnit(decoder.Byte()), decoder.Bool()
	if decoder.Bool() {
		aggregation.Grouping = decodeGrouping(&decoder)
	}
	if p.Windows.Function == aggregate.WindowCall {
		p.Windows.Call = aggregate.Call{Name: string(decoder.Bytes()), Argument: decoder.Float64()}
	}
	if decoder.Len() > 0 {
		p.Now = readInt64()
		assigned.Conditions = directory.DecodeConditions(&decoder)
		p.NeedsWholeNames = decoder.Byte() < packingEditedNames
	}
	if decoder.Len() > 0 {
		p.FiltersLabels = decoder.Bool()
	}
	if version >= analysisProtocolVersion {
		decodeAnalysis(&decoder, aggregation)
	}
	if version == sessionProtocolVersion {
		p.Session = decodeSessionRead(&decoder, assigned.Shards)
	}
	if p.Operation == OperationChanges {
		p.Feed = decodeFeedRound(&decoder, assigned.Shards)
	}
	if p.Operation == OperationSeries && decoder.Len() > 0 {
		p.ChecksRetention = decoder.Bool()
		p.NeedsWholeRange = p.ChecksRetention && decoder.Len() > 0 && decoder.Bool()
	}
	if hasReadOptions(p.Operation) && decoder.Len() > 0 {
		p.NeedsAllReadings, aggregation.FarmKey = decoder.Bool(), string(decoder.Bytes())
		for range decoder.Count() {
			p.ConditionFields = append(p.ConditionFields, string(decoder.Bytes()))
		}
	}
	if err := decoder.Err(); err != nil {
		return nil, Assignment{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return p, assigned, p.Prepare()
}

// AppendShards appends a list of shards.
func AppendShards(dst []byte, shards []topology.ShardID) []byte {
	dst = wire.AppendUvarints(dst, uint64(len(shards)))
	for _, shard := range shards {
		dst = wire.AppendUvarints(dst, uint64(shard))
	}
	return dst
}

// DecodeShards reverses AppendShards.
func DecodeShards(decoder *wire.Decoder) []topology.ShardID {
	shards := make([]topology.ShardID, decoder.Count())
	for index := range shards {
		shards[index] = topology.ShardID(decoder.Uvarint())
	}
	return shards
}
