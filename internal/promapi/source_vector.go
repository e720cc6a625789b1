package promapi

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/row"
)

// SourceVector is the value of a bare selector at one instant. Unlike a promql.Vector it holds a source's
// labels once for all its series, because building and printing them per series costs ten times the read.
type SourceVector struct {
	Millisecond int64
	Sources     []SourceSamples // Ascending by Key, which can repeat.
}

// SourceSamples holds some series of one source.
type SourceSamples struct {
	Key    string   // The labels other than the name, as a source key of package row.
	Names  []string // Sources may share it.
	Values []float64
}

// Type implements parser.Value.
func (SourceVector) Type() parser.ValueType { return parser.ValueTypeVector }

func (v SourceVector) String() string { return fmt.Sprint(v.Sources, " @", v.Millisecond) }

// loadSourceVector evaluates a selector at the given instant.
func (l *loader) loadSourceVector(ctx context.Context, found leaf, millisecond int64) *promql.Result {
	vector := SourceVector{Millisecond: millisecond}
	namesByOrdinal := map[int][]string{}
	err := l.service.LatestInWindow(ctx, l.buildRequest(found.selector.LabelMatchers), found.windows, func(readings *query.LatestReadings) error {
		addedBytes := seriesBytes + len(readings.Key) + sampleBytes*len(readings.Names)
		names := namesByOrdinal[readings.NamesOrdinal]
		if names == nil {
			names = make([]string, len(readings.Names))
			namesByOrdinal[readings.NamesOrdinal] = names
			for index, name := range readings.Names {
				names[index], addedBytes = string(name), addedBytes+len(name)
			}
		}
		source := SourceSamples{Key: string(readings.Key), Names: names, Values: make([]float64, 0, len(names))}
		var keptNames []string // Nil until a series is omitted.
		for index, kind := range readings.Values.Kinds {
			var number float64
			if kind != row.KindString {
				number = row.ToFloat64(kind, readings.Values.Bits[index])
			}
			if isOmitted := kind == row.KindString || value.IsStaleNaN(number); !isOmitted {
				if source.Values = append(source.Values, number); keptNames != nil {
					keptNames = append(keptNames, names[index])
				}
			} else if keptNames == nil {
				keptNames = append(make([]string, 0, len(names)), names[:index]...)
			}
		}
		if keptNames != nil {
			source.Names = keptNames
		}
		vector.Sources = append(vector.Sources, source)
		return l.memory.Grow(addedBytes)
	})
	if err != nil {
		return &promql.Result{Err: err}
	}
	slices.SortStableFunc(vector.Sources, func(a, b SourceSamples) int { return strings.Compare(a.Key, b.Key) })
	return &promql.Result{Value: vector}
}
