package client

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// Source is a bucket, a measurement and a tag set. It is immutable; create it once and reuse it.
type Source struct {
	key      []byte
	hasAlias bool
}

// NewSource returns a source. An empty bucket is the default bucket, and "wind/autogen" is the bucket "wind".
func NewSource(bucket, measurement string, tags map[string]string) (Source, error) {
	if measurement == "" {
		return Source{}, errors.New("the measurement is empty")
	}
	labels := []row.Label{{Name: row.MeasurementLabel, Value: measurement}}
	if bucket != "" && bucket != row.DefaultBucket { // See buckets.go for other aliases.
		labels = append(labels, row.Label{Name: row.BucketLabel, Value: bucket})
	}
	for name, value := range tags {
		if name == row.MeasurementLabel || name == row.BucketLabel {
			return Source{}, fmt.Errorf("tag name %q is reserved", name)
		}
		labels = append(labels, row.Label{Name: name, Value: value})
	}
	return encodeSource(labels)
}

// NewSourceOfSeries returns the source of a series that a query has returned. Unlike NewSource, it accepts
// a series without a measurement, as Prometheus and imports write them.
func NewSourceOfSeries(series Labels) (Source, error) {
	var labels []row.Label
	for name, value := range series {
		if name != row.FieldLabel {
			labels = append(labels, row.Label{Name: name, Value: value})
		}
	}
	return encodeSource(labels)
}

func encodeSource(labels []row.Label) (Source, error) {
	slices.SortFunc(labels, func(first, second row.Label) int { return cmp.Compare(first.Name, second.Name) })
	key := row.AppendSourceKey([]byte{}, labels) // Only the zero Source has a nil key.
	if err := row.ValidateSourceKey(key); err != nil {
		return Source{}, err
	}
	return Source{key: key, hasAlias: row.HasBucketAlias(key)}, nil
}

// Field is a name and a typed value.
type Field struct {
	name, text string
	kind       row.Kind
	bits       uint64
}

// Float returns a float64 field. Every value is stored bit for bit, NaN and infinities too.
func Float(name string, value float64) Field {
	kind, bits := row.CompactFloat(value)
	return Field{name: name, kind: kind, bits: bits}
}

// Int returns an int64 field.
func Int(name string, value int64) Field {
	return Field{name: name, kind: row.KindInt, bits: uint64(value)}
}

// Uint returns a uint64 field.
func Uint(name string, value uint64) Field { return Field{name: name, kind: row.KindUint, bits: value} }

// Bool returns a boolean field.
func Bool(name string, value bool) Field {
	return Field{name: name, kind: row.KindBool, bits: row.BoolValue(value).Bits}
}

// String returns a string field.
func String(name, value string) Field { return Field{name: name, kind: row.KindString, text: value} }

// MaxBatchBytes is the limit on Batch.SizeBytes, 16 MiB. More for one shard could cause an election.
const MaxBatchBytes = binarywrite.MaxBatchBytes

// ErrBatchFull means that a row would take a batch past MaxBatchBytes.
var ErrBatchFull = fmt.Errorf("the batch would exceed the limit of %d bytes", MaxBatchBytes)

// Batch is a list of rows that is written at most once. Its zero value is empty.
// It is not safe for concurrent use.
type Batch struct {
	// ID is optional, up to 128 bytes of printable ASCII without spaces. Writing the same
	// ID and rows again has no effect. If it is empty, each Write or Send draws a random ID.
	ID string

	rows     []byte // Named rows.
	rowCount int
	hasAlias bool // Add has seen a bucket that is not normalized.
}

var minTime, maxTime = time.Unix(0, math.MinInt64), time.Unix(0, math.MaxInt64)

// Add appends a row. For the same series and timestamp, the later value wins. After
// an error the batch is unchanged.
func (b *Batch) Add(source Source, timestamp time.Time, fields ...Field) error {
	switch {
	case source.key == nil:
		return errors.New("the source is not a result of NewSource")
	case len(fields) == 0:
		return errors.New("a row needs at least one field")
	case timestamp.Before(minTime) || timestamp.After(maxTime):
		return fmt.Errorf("timestamp %v is outside the years 1678 to 2262", timestamp)
	}
	start := len(b.rows)
	rows := row.BeginNamedRow(b.rows, source.key)
	for index := range fields {
		nameStart := len(rows)
		rows = row.AppendName(rows, fields[index].name)
		name, _ := row.NextName(rows[nameStart:])
		if err := row.ValidateFieldName(name); err != nil {
			return err
		}
	}
	valuesOffset := len(rows) - start
	for index := range fields {
		field := &fields[index]
		if field.kind != row.KindString {
			rows = row.AppendNumber(rows, field.kind, row.Payload(field.kind, field.bits))
			continue
		}
		if len(field.text) > row.MaxStringBytes || !utf8.ValidString(field.text) {
			return fmt.Errorf("field %q must be valid UTF-8 of at most %d bytes", field.name, row.MaxStringBytes)
		}
		rows = append(row.AppendNumber(rows, row.KindString, uint64(len(field.text))), field.text...)
	}
	if len(rows) > MaxBatchBytes {
		return ErrBatchFull
	}
	row.PutNamedHeader(rows[start:], valuesOffset, timestamp.UnixNano())
	b.rows = rows
	b.rowCount++
	b.hasAlias = b.hasAlias || source.hasAlias
	return nil
}

// Len returns the number of rows.
func (b *Batch) Len() int { return b.rowCount }

// SizeBytes returns the size of the batch in memory and in the spool. Far fewer
// bytes are sent once the client has learned the IDs of the names.
func (b *Batch) SizeBytes() int { return len(b.rows) }

// Reset removes the rows and the ID, and keeps the memory.
func (b *Batch) Reset() { *b = Batch{rows: b.rows[:0]} }
