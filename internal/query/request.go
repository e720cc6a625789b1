package query

import (
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// Every error of a Service wraps one of these, unless it comes from the caller's visitor or context.
var (
	ErrInvalid     = aggregate.ErrInvalid
	ErrLimit       = errors.New("query limit exceeded") // A narrower query may succeed.
	ErrOverloaded  = errors.New("too many queries")     // The same query may succeed later.
	ErrUnavailable = errors.New("shard unavailable")    // The same query may succeed later.
	ErrTimeout     = errors.New("query timed out")
)

// The defaults and bounds of a Request.
const (
	DefaultTimeout   = 5 * time.Minute
	MaxTimeout       = 24 * time.Hour
	DefaultMaxSeries = 5_000_000
	MaxSelectors     = 1000
	MaxSelectorBytes = 1 << 20 // Of all selectors together.
)

// Consistency chooses the replica that answers for a shard.
type Consistency uint8

// The consistency levels.
const (
	ConsistencyLeader   Consistency = iota // Linearizable on each shard.
	ConsistencyFollower                    // Committed, possibly stale.
)

// Request holds what all kinds of query have in common.
type Request struct {
	// Selectors is a union. A series that matches several is returned once.
	Selectors [][]*labels.Matcher
	// Range is closed. Use row.AllTime for no bounds.
	Range       row.TimeRange
	Consistency Consistency
	Timeout     time.Duration // Zero means DefaultTimeout.
	MaxSeries   int           // Limit on the series that Selectors match. Zero means DefaultMaxSeries.
	// FiltersLabels limits LabelNames and LabelValues to the series with a reading or a rollup in Range.
	FiltersLabels bool
}

var selectorParser = parser.NewParser(parser.Options{})

// ParseSelectors parses Prometheus series selectors.
func ParseSelectors(texts []string) ([][]*labels.Matcher, error) {
	totalBytes := 0
	for _, text := range texts {
		totalBytes += len(text)
	}
	if len(texts) > MaxSelectors || totalBytes > MaxSelectorBytes {
		return nil, fmt.Errorf("%w: %d selectors of %d bytes exceed the limit of %d selectors and %d bytes",
			ErrInvalid, len(texts), totalBytes, MaxSelectors, MaxSelectorBytes)
	}
	selectors := make([][]*labels.Matcher, len(texts))
	var patterns RegexpMeter
	for index, text := range texts {
		selectors[index] = parsePlainSelector(text)
		if selectors[index] != nil {
			continue
		}
		if err := patterns.AddExpression(text); err != nil {
			return nil, err
		}
		matchers, err := selectorParser.ParseMetricSelector(text)
		if err != nil {
			return nil, fmt.Errorf("%w: selector %.200q: %w", ErrInvalid, text, err)
		}
		selectors[index] = matchers
	}
	return selectors, nil
}

// Series names a series or a group in a result. It is valid only during the visitor's call.
type Series struct {
	// Ordinal numbers the series of one result from 1. A long series arrives in
	// consecutive calls with the same Ordinal.
	Ordinal int
	Key     []byte // The labels other than the name, as a source key of package row.
	Name    []byte // Empty for a group that does not keep the name.
}

// Labels returns a copy of all labels of s, the name included.
func (s *Series) Labels() labels.Labels {
	builder := labels.NewScratchBuilder(8)
	if len(s.Name) > 0 {
		builder.Add(row.FieldLabel, string(s.Name))
	}
	for name, value, rest, ok := row.CutLabel(s.Key); ok; name, value, rest, ok = row.CutLabel(rest) {
		builder.Add(string(name), string(value))
	}
	builder.Sort()
	return builder.Labels()
}

// A ReadingsVisitor receives a non-empty, ascending chunk of one series. Calls
// never overlap, but may come from different goroutines. The arguments are valid
// only during the call. An error ends the query and is returned unchanged.
type ReadingsVisitor func(series *Series, timestamps []int64, values *codec.Column) error

// A BucketsVisitor is like a ReadingsVisitor, for aggregates.
type BucketsVisitor func(series *Series, buckets []aggregate.Bucket) error
