package pages

import (
	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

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

// LatestReadings holds one reading for each of some series of a source. Dashboards
// ask for thousands of them at a time, so they travel by source and not by series.
type LatestReadings struct {
	FirstOrdinal int // The Series.Ordinal of the first name.
	Key          []byte
	Names        []byte // Encoded like a catalog.NameList. Read them with row.NextName.
	// SharedNames is empty, or equals Names and outlasts the call. Equal lists then tend to share their address.
	SharedNames string
	Timestamps  []int64 // One per name, like Values.
	Values      codec.Column
	// Run, unless nil, starts with this source. A visitor may claim it, and then gets no further call for its sources.
	Run *LatestRun
}

// A LatestVisitor is like a ReadingsVisitor, for latest readings. It must not modify them, since they may be those of a cache.
type LatestVisitor func(*LatestReadings) error

// VisitSeries passes the readings to visit one series at a time.
func (r *LatestReadings) VisitSeries(visit ReadingsVisitor) error {
	series := Series{Key: r.Key}
	value := codec.Column{Text: r.Values.Text}
	names := r.Names
	for index := range r.Timestamps {
		series.Ordinal = r.FirstOrdinal + index
		series.Name, names = row.NextName(names)
		value.Kinds = r.Values.Kinds[index : index+1]
		value.Bits = r.Values.Bits[index : index+1]
		if err := visit(&series, r.Timestamps[index:index+1], &value); err != nil {
			return err
		}
	}
	return nil
}
