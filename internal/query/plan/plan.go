// Package plan defines a query: its request, selectors and errors, and the form in which it travels to the nodes that execute it.
package plan

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// Operation is the kind of result that a Plan produces.
type Operation uint8

// The operations. Their numbers are part of the protocol between nodes.
const (
	OperationReadings Operation = iota
	OperationLatest
	OperationAggregate
	OperationGaps
	OperationWindows
	OperationSeries
	OperationLabelNames
	OperationLabelValues
	OperationChanges
)

// OperationNames holds the label of each Operation in metrics.
var OperationNames = []string{"readings", "latest", "aggregate", "gaps", "windows", "series", "label_names", "label_values", "changes"}

// Plan is a query in the form that every node executes. It is immutable once prepared.
type Plan struct {
	Request
	Operation    Operation
	Aggregation  aggregate.Aggregation
	LatestBefore int64             // OperationLatest omits series whose latest reading is after it.
	MinGap       time.Duration     // OperationGaps.
	Windows      aggregate.Windows // OperationWindows.
	LabelName    string            // OperationLabelValues.
	Feed         *FeedRound        // OperationChanges.
	// ChecksRetention makes OperationSeries send nothing, and fail if readings of a series have expired within the range.
	ChecksRetention bool
	// Now is the coordinator's clock, for the operations that depend on it, and otherwise 0.
	Now int64
	// PacksPages is set for a coordinator on another node.
	PacksPages bool
	// NeedsWholeNames is set for a coordinator of release 0.5.0, which reads no edits of lists of names. A relay passes it on.
	NeedsWholeNames bool
	// AvoidsRelays is set on the coordinator if the groups are too many for a relay to hold.
	AvoidsRelays bool
	Session      SessionRead

	// Evaluation is set by Prepare for OperationAggregate and OperationWindows.
	Evaluation *aggregate.Plan
}

// SetDefaultNow sets p.Now if it is 0, and the answer depends on it.
func (p *Plan) SetDefaultNow(getNow func() time.Time) {
	if p.Now == 0 && (p.IsTimeWeighted() || p.ListsSilentSeries()) {
		p.Now = getNow().UnixNano()
	}
}

// Prepare validates p and fills in defaults and derived fields.
func (p *Plan) Prepare() (err error) {
	switch {
	case p.Operation > OperationChanges || p.Consistency > ConsistencyFollower:
		return fmt.Errorf("%w: operation %d with consistency %d", ErrInvalid, p.Operation, p.Consistency)
	case len(p.Selectors) == 0 && (p.Operation < OperationLabelNames || p.Operation == OperationChanges):
		return fmt.Errorf("%w: match[] is missing, expected a selector such as power{turbine=\"t00412\"}", ErrInvalid)
	case p.Timeout < 0 || p.Timeout > MaxTimeout:
		return fmt.Errorf("%w: timeout %v is not between 0 and %v", ErrInvalid, p.Timeout, MaxTimeout)
	case p.MaxSeries < 0:
		return fmt.Errorf("%w: max_series %d is negative", ErrInvalid, p.MaxSeries)
	case p.Operation == OperationGaps && (p.MinGap <= 0 || p.Range.Min == row.AllTime.Min || p.Range.Max == row.AllTime.Max):
		return fmt.Errorf("%w: listing gaps needs start, end and a positive max_gap", ErrInvalid)
	}
	if p.Operation == OperationWindows || p.Windows != (aggregate.Windows{}) {
		p.Range, err = p.Windows.ComputeRange()
		if err != nil {
			return err
		}
	}
	if len(p.Selectors) == 0 && p.FiltersLabelsByRange() {
		p.Selectors = AllSeries
	}
	p.Timeout = cmp.Or(p.Timeout, DefaultTimeout)
	p.MaxSeries = cmp.Or(p.MaxSeries, DefaultMaxSeries)
	p.SetDefaultNow(time.Now)
	if p.Operation == OperationAggregate || p.Operation == OperationWindows {
		p.Evaluation, err = aggregate.NewPlan(p.Aggregation, p.Windows, p.Range, p.Now)
	} else if p.Aggregation.IsAnalysis() {
		err = p.Aggregation.Validate()
	}
	return err
}

func (p *Plan) IsTimeWeighted() bool {
	return slices.ContainsFunc(p.Aggregation.Functions, aggregate.Function.IsTimeWeighted)
}

// SeparatesShards reports whether a node sends the result of each of its shards by itself. It merges groups and label lists instead.
func (p *Plan) SeparatesShards() bool {
	return p.Aggregation.Grouping == nil && p.Operation < OperationLabelNames
}

// IsPromQL reports whether the PromQL engine loads the result, which it needs whole before it can begin.
func (p *Plan) IsPromQL() bool { return p.Windows.Count > 0 }

// RefusesExpiredReadings reports whether a read of single readings fails where only rollups of a series are left.
// An expression of PromQL or InfluxQL would take those readings for missing ones.
func (p *Plan) RefusesExpiredReadings() bool {
	return p.Operation <= OperationLatest && (p.IsPromQL() || p.NeedsAllReadings) || p.ChecksRetention
}

// SelectedSourceText is part of the answer to an OperationLabelValues with an analysis, which needs topology.Format7. A shard sends it
// if the selectors match one of its sources. It also sends the decimal index of each of Analysis.ListSensors that such a source has.
const SelectedSourceText = "source"

// Assignment is the part of a query that one node executes.
type Assignment struct {
	Shards       []topology.ShardID
	Linearizable bool
	IsRelayed    bool // The node coordinates the shards in turn; see fanout/tree.go.
	// Conditions may concern other shards too.
	Conditions []directory.Condition
	// Confirmed holds the shards' snapshots if the coordinator has taken them on its own node. The execution releases them.
	Confirmed []replica.ReadResult
}

// AllSeries replaces an empty list of selectors where the index alone cannot answer.
var AllSeries = [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchNotEqual, row.FieldLabel, "")}}

func (p *Plan) FiltersLabelsByRange() bool { return p.FiltersLabels && p.Range != row.AllTime }

func (p *Plan) ListsSilentSeries() bool {
	return p.Operation == OperationLatest && p.LatestBefore != math.MaxInt64
}

func (p *Plan) CheckSeriesCount(count int) error {
	if count > p.MaxSeries {
		return fmt.Errorf("%w: the selectors match more than max_series = %d series", ErrLimit, p.MaxSeries)
	}
	return nil
}
