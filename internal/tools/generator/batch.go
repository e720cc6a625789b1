package generator

import (
	"math"
	"strconv"
	"time"
)

// maximumJitter bounds how long after its nominal instant a sample is timestamped.
// It is shorter than every sample period, so timestamps stay distinct.
const maximumJitter = 8 * time.Millisecond

// Batch is the content of one write request. Its zero value is ready for
// Gateway.Fill, which reuses its memory.
type Batch struct {
	Rows []Row

	// ReadingCount is the number of fields, without the narrow profile's Quality.
	ReadingCount int

	// CorrectedTicks lists the batches of the same gateway whose values this one
	// overwrites. The final values are defined only if it is sent after those are acknowledged.
	CorrectedTicks []int64

	fields []Field
}

// Row is one line: some fields of one source at one timestamp.
type Row struct {
	Turbine   *Turbine
	Timestamp int64 // Unix nanoseconds.
	Fields    []Field
}

// Field is one reading of a Row.
type Field struct {
	Sensor *Sensor
	Value  Value
}

// Tag is an unescaped tag of a source.
type Tag struct{ Key, Value string }

// Reset empties the batch.
func (b *Batch) Reset() {
	*b = Batch{Rows: b.Rows[:0], CorrectedTicks: b.CorrectedTicks[:0], fields: b.fields[:0]}
}

// isMissing reports whether a reading is absent: alone, or in an outage of 256 samples.
func isMissing(seriesKey, sample, missingRate uint64) bool {
	return hashIndex(seriesKey+1, sample)&0xffff < missingRate || hashIndex(seriesKey+2, (sample+seriesKey>>56)>>8)&0xffff < missingRate
}

// appendSample appends the readings that group takes at the nominal instant timestamp.
func (b *Batch) appendSample(turbine *Turbine, group *sampleGroup, sample uint64, timestamp int64, corrected bool) {
	m := turbine.model
	milliseconds := timestamp / int64(time.Millisecond)
	var drivers conditions
	drivers.compute(turbine, milliseconds)
	if m.jitterUnit > 0 {
		timestamp += int64(hashIndex(^turbine.key, sample)%uint64(maximumJitter/m.jitterUnit)) * int64(m.jitterUnit)
	}
	if m.hasPrometheusTypes {
		timestamp += (int64(time.Millisecond) - timestamp%int64(time.Millisecond)) % int64(time.Millisecond)
	}
	fields, rowStart := b.fields, len(b.fields)
	for index := range group.sensors {
		sensor := &group.sensors[index]
		seriesKey := hashIndex(turbine.key+1, uint64(sensor.Index))
		if m.missingRate > 0 && isMissing(seriesKey, sample, m.missingRate) {
			continue
		}
		var adjustment float64
		if corrected {
			if hash := hashIndex(seriesKey+3, sample); hash&3 == 0 {
				adjustment = float64(int64(hash)>>60 | 1) // Odd, from -7 to 7.
			}
		}
		value := sensor.computeValue(seriesKey, sample, milliseconds, &drivers, adjustment)
		if m.hasPrometheusTypes {
			value = Value{Bits: math.Float64bits(value.Float64()), Kind: KindFloat}
		}
		fields = append(fields, Field{sensor, value})
		b.ReadingCount++
		if m.quality != nil {
			fields = append(fields, Field{m.quality, m.quality.computeValue(seriesKey+4, sample, milliseconds, &drivers, 0)})
		}
		if m.quality != nil || m.oneFieldPerLine {
			b.Rows = append(b.Rows, Row{turbine, timestamp, fields[rowStart:]})
			rowStart = len(fields)
		}
	}
	if rowStart < len(fields) {
		b.Rows = append(b.Rows, Row{turbine, timestamp, fields[rowStart:]})
	}
	b.fields = fields
}

// Measurement returns the measurement of the turbine's rows.
func (t *Turbine) Measurement() string {
	if t.model.quality != nil {
		return "opcua"
	}
	return "turbine"
}

// NodeID returns the tag "id" of the sensor's rows, which is empty except in the narrow profile.
func (s *Sensor) NodeID() string { return s.nodeID }

// AppendTags appends the row's tags, sorted by key.
func (r *Row) AppendTags(dst []Tag) []Tag {
	dst = append(dst, Tag{"farm", r.Turbine.Farm})
	if nodeID := r.Fields[0].Sensor.nodeID; nodeID != "" {
		dst = append(dst, Tag{"id", nodeID})
	}
	if name := r.Turbine.model.name; name != "" {
		dst = append(dst, Tag{"model", name})
	}
	return append(dst, Tag{"turbine", r.Turbine.Name})
}

func formatLinePrefix(turbine *Turbine) string {
	prefix := turbine.Measurement() + ",farm=" + turbine.Farm
	if turbine.model.quality != nil {
		return prefix + ",id="
	}
	if turbine.model.name != "" {
		prefix += ",model=" + turbine.model.name
	}
	return prefix + ",turbine=" + turbine.Name
}

// AppendLineProtocol appends one line per row, with nanosecond timestamps.
func (b *Batch) AppendLineProtocol(dst []byte) []byte {
	var suffixBuffer [24]byte
	var suffix []byte
	for index := range b.Rows {
		row := &b.Rows[index]
		dst = append(dst, row.Turbine.linePrefix...)
		if escapedID := row.Fields[0].Sensor.escapedID; escapedID != "" {
			dst = append(append(append(dst, escapedID...), ",turbine="...), row.Turbine.Name...)
		}
		separatorIndex := len(dst)
		for _, field := range row.Fields {
			dst = field.Value.AppendLineProtocol(append(dst, field.Sensor.prefix...))
		}
		dst[separatorIndex] = ' '
		if index == 0 || row.Timestamp != b.Rows[index-1].Timestamp {
			suffix = append(strconv.AppendInt(append(suffixBuffer[:0], ' '), row.Timestamp, 10), '\n')
		}
		dst = append(dst, suffix...)
	}
	return dst
}
