package promapi

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// SourceVector is the value of a bare selector at one instant. Unlike a promql.Vector it holds a source's
// labels once for all its series, because building and printing them per series costs ten times the read.
type SourceVector struct {
	Millisecond int64
	Sources     []SourceSamples // Ascending by Key, which can repeat.
	// Values holds numbers that print like their float64, in the kinds that print fastest.
	Values *codec.Column
}

// SourceSamples holds some series of one source.
type SourceSamples struct {
	Key   string // The labels other than the name, as a source key of package row.
	Names []byte // Not empty, and encoded like a catalog.NameList. Sources may share it.
	// The values of Names are [FirstValue, EndValue) of SourceVector.Values.
	FirstValue, EndValue int
}

// maxPooledValues bounds the columns that valuesPool keeps.
const maxPooledValues = 1 << 18

var valuesPool = sync.Pool{New: func() any { return new(codec.Column) }}

func (l *loader) releaseValues() {
	if l.values != nil && cap(l.values.Bits) <= maxPooledValues {
		l.values.Reset()
		valuesPool.Put(l.values)
	}
	l.values = nil
}

// Type implements parser.Value.
func (SourceVector) Type() parser.ValueType { return parser.ValueTypeVector }

func (v SourceVector) String() string { return fmt.Sprint(v.Sources, " @", v.Millisecond) }

// loadSourceVector evaluates a selector at the given instant.
func (l *loader) loadSourceVector(ctx context.Context, found leaf, millisecond int64) *promql.Result {
	l.values = valuesPool.Get().(*codec.Column)
	vector := SourceVector{Millisecond: millisecond, Values: l.values}
	var names []byte
	err := l.service.LatestInWindow(ctx, l.buildRequest(found.selector.LabelMatchers), found.windows, func(readings *query.LatestReadings) error {
		addedBytes := seriesBytes + len(readings.Key) + sampleBytes*len(readings.Timestamps)
		if !bytes.Equal(names, readings.Names) {
			names = bytes.Clone(readings.Names)
			addedBytes += len(names)
		}
		source := SourceSamples{Key: string(readings.Key), FirstValue: l.values.Len()}
		source.Names = appendSamples(l.values, &readings.Values, names)
		source.EndValue = l.values.Len()
		if len(source.Names) > 0 {
			vector.Sources = append(vector.Sources, source)
		}
		return l.memory.Grow(addedBytes)
	})
	if err != nil {
		return &promql.Result{Err: err}
	}
	slices.SortStableFunc(vector.Sources, func(a, b SourceSamples) int { return strings.Compare(a.Key, b.Key) })
	return &promql.Result{Value: vector}
}

// appendSamples appends the readings that PromQL sees, and returns their names.
func appendSamples(dst, readings *codec.Column, names []byte) []byte {
	const maxExactInteger = 1 << 53
	first := dst.Len()
	dst.Kinds = append(dst.Kinds, readings.Kinds...)
	dst.Bits = append(dst.Bits, readings.Bits...)
	kinds := dst.Kinds[first:]
	bits := dst.Bits[first:]
	hasOmitted := false
	for index, kind := range kinds {
		switch {
		case kind <= row.MaxScale || kind == row.KindFloat32 || kind == row.KindInt && bits[index]+maxExactInteger <= 2*maxExactInteger:
		case rollup.IsNumeric(kind, bits[index]):
			bits[index] = math.Float64bits(row.ToFloat64(kind, bits[index]))
			kinds[index] = row.KindFloat64
		default:
			hasOmitted = true
		}
	}
	if !hasOmitted {
		return names
	}
	keptNames := make([]byte, 0, len(names))
	count := 0
	for index, kind := range kinds {
		var name []byte
		name, names = row.NextName(names)
		if rollup.IsNumeric(kind, bits[index]) {
			kinds[count] = kind
			bits[count] = bits[index]
			keptNames = wire.AppendBytes(keptNames, name)
			count++
		}
	}
	dst.Kinds = dst.Kinds[:first+count]
	dst.Bits = dst.Bits[:first+count]
	return keptNames
}
