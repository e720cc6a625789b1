package query

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// protocolVersion is the first byte of a request between nodes; see docs/formats/query.md.
const protocolVersion = 2

type operation uint8

const (
	operationReadings operation = iota
	operationLatest
	operationAggregate
	operationGaps
	operationWindows
	operationSeries
	operationLabelNames
	operationLabelValues
)

var operationNames = []string{"readings", "latest", "aggregate", "gaps", "windows", "series", "label_names", "label_values"}

// plan is a query in the form that every node executes. It is immutable once prepared.
type plan struct {
	Request
	operation    operation
	aggregation  aggregate.Aggregation
	latestBefore int64             // operationLatest omits series whose latest reading is after it.
	minGap       time.Duration     // operationGaps.
	windows      aggregate.Windows // operationWindows.
	labelName    string            // operationLabelValues.
	// now is the coordinator's clock, for the operations that depend on it, and otherwise 0.
	now int64
	// packsPages is set for a coordinator on another node.
	packsPages bool
	// avoidsRelays is set on the coordinator if the groups are too many for a relay to hold.
	avoidsRelays bool

	// evaluation is set by prepare for operationAggregate and operationWindows.
	evaluation *aggregate.Plan
}

// prepare validates p and fills in defaults and derived fields.
func (p *plan) prepare() (err error) {
	switch {
	case p.operation > operationLabelValues || p.Consistency > ConsistencyFollower:
		return fmt.Errorf("%w: operation %d with consistency %d", ErrInvalid, p.operation, p.Consistency)
	case len(p.Selectors) == 0 && p.operation < operationLabelNames:
		return fmt.Errorf("%w: match[] is missing, expected a selector such as power{turbine=\"t00412\"}", ErrInvalid)
	case p.Timeout < 0 || p.Timeout > MaxTimeout:
		return fmt.Errorf("%w: timeout %v is not between 0 and %v", ErrInvalid, p.Timeout, MaxTimeout)
	case p.MaxSeries < 0:
		return fmt.Errorf("%w: max_series %d is negative", ErrInvalid, p.MaxSeries)
	case p.operation == operationGaps && (p.minGap <= 0 || p.Range.Min == row.AllTime.Min || p.Range.Max == row.AllTime.Max):
		return fmt.Errorf("%w: listing gaps needs start, end and a positive max_gap", ErrInvalid)
	}
	if p.operation == operationWindows || p.windows != (aggregate.Windows{}) {
		p.Range, err = p.windows.ComputeRange()
		if err != nil {
			return err
		}
	}
	if len(p.Selectors) == 0 && p.filtersLabels() {
		p.Selectors = allSeries
	}
	p.Timeout = cmp.Or(p.Timeout, DefaultTimeout)
	p.MaxSeries = cmp.Or(p.MaxSeries, DefaultMaxSeries)
	if p.now == 0 && (p.isTimeWeighted() || p.listsSilentSeries()) {
		p.now = time.Now().UnixNano()
	}
	if p.operation == operationAggregate || p.operation == operationWindows {
		p.evaluation, err = aggregate.NewPlan(p.aggregation, p.windows, p.Range, p.now)
	}
	return err
}

func (p *plan) isTimeWeighted() bool {
	return slices.ContainsFunc(p.aggregation.Functions, aggregate.Function.IsTimeWeighted)
}

// separatesShards reports whether a node sends the result of each of its shards by itself. It merges groups and label lists instead.
func (p *plan) separatesShards() bool {
	return p.aggregation.Grouping == nil && p.operation < operationLabelNames
}

// isPromQL reports whether the PromQL engine loads the result, which it needs whole before it can begin.
func (p *plan) isPromQL() bool { return p.windows.Count > 0 }

// assignment is the part of a query that one node executes.
type assignment struct {
	shards       []topology.ShardID
	linearizable bool
	isRelayed    bool // The node coordinates the shards in turn; see tree.go.
	// conditions may concern other shards too.
	conditions []directory.Condition
	// confirmed holds the shards' snapshots if the coordinator has taken them on its own node. The execution releases them.
	confirmed []replica.ReadResult
}

func appendRequest(dst []byte, p *plan, assigned assignment) []byte {
	dst = wire.AppendBool(append(dst, protocolVersion, byte(p.operation)), assigned.linearizable)
	dst = appendShards(dst, assigned.shards)
	dst = wire.AppendUvarints(dst, uint64(p.Range.Min), uint64(p.Range.Max), uint64(p.Timeout), uint64(p.MaxSeries),
		uint64(p.latestBefore), uint64(p.minGap))
	dst = appendSelectors(dst, p.Selectors)
	windows := &p.windows
	dst = wire.AppendUvarints(append(dst, byte(windows.Function)), uint64(windows.FirstEnd), uint64(windows.Step), uint64(windows.Length), uint64(windows.Count))
	aggregation := &p.aggregation
	dst = appendStrings(dst, p.labelName, aggregation.Zone)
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
		dst = appendFloats(appendStrings(dst, windows.Call.Name), windows.Call.Argument)
	}
	dst = directory.AppendConditions(wire.AppendUvarints(dst, uint64(p.now)), assigned.conditions)
	dst = wire.AppendBool(dst, true) // It accepts packed pages.
	dst = wire.AppendBool(dst, p.FiltersLabels)
	return dst
}

func appendGrouping(dst []byte, grouping *aggregate.Grouping) []byte {
	dst = wire.AppendUvarints(wire.AppendBool(dst, grouping.Without), uint64(len(grouping.Labels)))
	return appendStrings(dst, grouping.Labels...)
}

func decodeGrouping(decoder *wire.Decoder) *aggregate.Grouping {
	grouping := &aggregate.Grouping{Without: decoder.Bool()}
	for range decoder.Count() {
		grouping.Labels = append(grouping.Labels, string(decoder.Bytes()))
	}
	return grouping
}

func appendSelectors(dst []byte, selectors [][]*labels.Matcher) []byte {
	dst = wire.AppendUvarints(dst, uint64(len(selectors)))
	for _, matchers := range selectors {
		dst = wire.AppendUvarints(dst, uint64(len(matchers)))
		for _, matcher := range matchers {
			dst = appendStrings(append(dst, byte(matcher.Type)), matcher.Name, matcher.Value)
		}
	}
	return dst
}

func decodeRequest(encoded []byte) (*plan, assignment, error) {
	decoder := wire.NewDecoder(encoded)
	if version := decoder.Byte(); version != protocolVersion {
		return nil, assignment{}, fmt.Errorf("%w: query protocol version %d, expected %d", ErrUnavailable, version, protocolVersion)
	}
	readInt64 := func() int64 { return int64(decoder.Uvarint()) }
	p := &plan{operation: operation(decoder.Byte())}
	assigned := assignment{linearizable: decoder.Bool(), shards: decodeShards(&decoder)}
	p.Range = row.TimeRange{Min: readInt64(), Max: readInt64()}
	p.Timeout, p.MaxSeries, p.latestBefore, p.minGap = time.Duration(readInt64()), int(readInt64()), readInt64(), time.Duration(readInt64())
	for range decoder.Count() {
		var matchers []*labels.Matcher
		for range decoder.Count() {
			matchType := labels.MatchType(decoder.Byte())
			matcher, err := labels.NewMatcher(matchType, string(decoder.Bytes()), string(decoder.Bytes()))
			if err != nil || matchType > labels.MatchNotRegexp {
				decoder.Fail()
			}
			matchers = append(matchers, matcher)
		}
		p.Selectors = append(p.Selectors, matchers)
	}
	p.windows = aggregate.Windows{Function: aggregate.WindowFunction(decoder.Byte()), FirstEnd: readInt64(), Step: readInt64(), Length: readInt64(), Count: int(readInt64())}
	aggregation := &p.aggregation
	p.labelName, aggregation.Zone = string(decoder.Bytes()), string(decoder.Bytes())
	aggregation.Step, aggregation.Offset, aggregation.MaxGap = readInt64(), readInt64(), time.Duration(readInt64())
	for _, function := range decoder.Bytes() {
		aggregation.Functions = append(aggregation.Functions, aggregate.Function(function))
	}
	aggregation.Calendar, aggregation.Linear = aggregate.CalendarUnit(decoder.Byte()), decoder.Bool()
	if decoder.Bool() {
		aggregation.Grouping = decodeGrouping(&decoder)
	}
	if p.windows.Function == aggregate.WindowCall {
		p.windows.Call = aggregate.Call{Name: string(decoder.Bytes()), Argument: decodeFloat(&decoder)}
	}
	if decoder.Len() > 0 {
		p.now = readInt64()
		assigned.conditions = directory.DecodeConditions(&decoder)
		p.packsPages = decoder.Bool()
	}
	if decoder.Len() > 0 {
		p.FiltersLabels = decoder.Bool()
	}
	if err := decoder.Err(); err != nil {
		return nil, assignment{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return p, assigned, p.prepare()
}

func appendStrings(dst []byte, texts ...string) []byte {
	for _, text := range texts {
		dst = append(wire.AppendUvarints(dst, uint64(len(text))), text...)
	}
	return dst
}

func appendShards(dst []byte, shards []topology.ShardID) []byte {
	dst = wire.AppendUvarints(dst, uint64(len(shards)))
	for _, shard := range shards {
		dst = wire.AppendUvarints(dst, uint64(shard))
	}
	return dst
}

func decodeShards(decoder *wire.Decoder) []topology.ShardID {
	shards := make([]topology.ShardID, decoder.Count())
	for index := range shards {
		shards[index] = topology.ShardID(decoder.Uvarint())
	}
	return shards
}
