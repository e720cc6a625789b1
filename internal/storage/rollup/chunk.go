package rollup

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// A chunk holds consecutive records of one series, as streams that a query decodes only if it needs them.
// docs/formats/rollup.md has the layout.
const (
	streamCore = iota
	streamSums
	streamReadings
	streamM2
	streamIntegrals
	streamDirections
	streamCount
)

// The bits of a record's first byte in streamCore.
const (
	typeEmpty    = 0
	typeStale    = 1
	typeSingle   = 2
	typeMultiple = 3
	typeMask     = 3

	depthShift = 2
	depthMask  = 3
	// depthNumericDay is MaxDepth with IsNumericDay. It needs version 2 of the rollup file.
	depthNumericDay = 3

	flagIntegrals  = 1 << 4
	flagRegular    = 1 << 5 // All gaps are equal, and the integrals follow from the sum.
	flagDirections = 1 << 6
	flagScaled     = 1 << 7

	// flagsScaledIntegrals, without flagIntegrals, means that the end of streamIntegrals has scaled integrals.
	// Releases before 0.5.0 ignore both, and see a record without integrals.
	flagsScaledIntegrals = flagRegular
	scaledIntegralsBytes = 24
)

var timeUnits = [...]uint64{1e9, 1e6, 1e3, 1}

// ChunkEncoder encodes chunks. The zero value is ready; it is not safe for concurrent use.
type ChunkEncoder struct {
	// IsVersion2 permits what needs that version of the rollup file: the columnar layout, and Record.IsNumericDay.
	IsVersion2 bool
	// Effort is that of the columns.
	Effort codec.Effort

	streams [streamCount]numberWriter
	columns columnEncoder
}

// chooseTimeUnit returns the index of the greatest unit that divides all intervals of records.
func chooseTimeUnit(records []Record) (index int) {
	origin := records[0].FirstTimestamp
	for i := range records {
		record := &records[i]
		for _, interval := range [...]int64{record.FirstTimestamp - origin, record.LastTimestamp - origin, record.LongestGap} {
			for index < len(timeUnits)-1 && uint64(interval)%timeUnits[index] != 0 {
				index++
			}
		}
	}
	return index
}

// deriveIntegrals returns the integrals of a record whose readings are LongestGap apart.
func (r *Record) deriveIntegrals() (held, linear float64) {
	seconds := float64(r.LongestGap) / 1e9
	first := r.First.Float64()
	last := r.Last.Float64()
	return (r.Sum - last) * seconds, (r.Sum - (first+last)/2) * seconds
}

// setRegularIntegrals completes a record of at least two evenly spaced readings.
func (r *Record) setRegularIntegrals() {
	r.LongestGap = int64(uint64(r.LastTimestamp-r.FirstTimestamp) / (r.Count - 1))
	r.HeldIntegral, r.LinearIntegral = r.deriveIntegrals()
}

func (r *Record) isRegular() bool {
	if r.IsScaled || r.LongestGap*int64(r.Count-1) != r.LastTimestamp-r.FirstTimestamp ||
		(r.LastTimestamp-r.FirstTimestamp)/int64(r.Count-1) != r.LongestGap {
		return false
	}
	held, linear := r.deriveIntegrals()
	return IsFinite(r.HeldIntegral+r.LinearIntegral) &&
		math.Abs(held-r.HeldIntegral) <= maxDerivationError*math.Abs(r.HeldIntegral) &&
		math.Abs(linear-r.LinearIntegral) <= maxDerivationError*math.Abs(r.LinearIntegral)
}

// decodeDepth sets Depth and IsNumericDay.
func (r *Record) decodeDepth(flags byte) {
	depth := flags >> depthShift & depthMask
	r.Depth, r.IsNumericDay = min(depth, MaxDepth), depth == depthNumericDay
}

// computeFlags omits IsNumericDay unless isVersion2.
func (r *Record) computeFlags(isVersion2 bool) byte {
	flags := r.Depth << depthShift
	if r.IsNumericDay && isVersion2 {
		flags = depthNumericDay << depthShift
	}
	switch {
	case r.IsStale:
		return flags | typeStale
	case r.Count == 0:
		return flags | typeEmpty
	case r.Count == 1:
		return flags | typeSingle
	}
	flags |= typeMultiple
	switch {
	case !r.HasIntegrals:
	case r.IsIntegralScaled:
		flags |= flagsScaledIntegrals
	case r.isRegular():
		flags |= flagIntegrals | flagRegular
	default:
		flags |= flagIntegrals
	}
	if r.HasDirections {
		flags |= flagDirections
	}
	if r.IsScaled {
		flags |= flagScaled
	}
	return flags
}

// AppendChunk appends the encoding of at least one record to dst. The records ascend and do not overlap.
func (e *ChunkEncoder) AppendChunk(dst []byte, records []Record) []byte {
	for i := range e.streams {
		e.streams[i] = numberWriter{data: e.streams[i].data[:0]}
	}
	e.columns.times.data = e.columns.times.data[:0]
	unitIndex := chooseTimeUnit(records)
	if e.IsVersion2 && len(records) >= minColumnarRecords && len(records) <= codec.MaxBlockValues {
		dst = append(dst, columnarPrefix)
		e.columns.blocks.Effort = e.Effort
		e.columns.putRecords(&e.streams, records, timeUnits[unitIndex])
	} else {
		e.putRows(records, timeUnits[unitIndex])
	}
	e.streams[streamSums].appendStalenessEntries(records)
	dst = binary.AppendUvarint(dst, uint64(len(records))<<2|uint64(unitIndex))
	dst = binary.AppendUvarint(dst, zigzag(records[0].FirstTimestamp))
	for i := range e.streams {
		dst = wire.AppendBytes(dst, e.streams[i].data)
	}
	return append(dst, e.Times()...)
}

// Times returns the end of the last chunk: the blocks of its times and counts, which are equal for series that have equal
// timestamps. It is empty in the row layout, and valid until the next chunk.
func (e *ChunkEncoder) Times() []byte { return e.columns.times.data }

// putRows fills the streams in the row layout: record by record, as varints.
func (e *ChunkEncoder) putRows(records []Record, unit uint64) {
	core := &e.streams[streamCore]
	end := records[0].FirstTimestamp
	var previousSpan, previousCount uint64
	for i := range records {
		record := &records[i]
		flags := record.computeFlags(e.IsVersion2)
		core.data = append(core.data, flags)
		core.putUvarint(uint64(record.FirstTimestamp-end) / unit)
		end = record.LastTimestamp
		if record.IsTerminator {
			end = record.FirstTimestamp
		}
		span := uint64(end-record.FirstTimestamp) / unit
		switch flags & typeMask {
		case typeStale:
			core.putUvarint(span)
		case typeSingle:
			core.putNumber(record.First)
		case typeMultiple:
			core.putUvarint(zigzag(int64(span - previousSpan)))
			core.putUvarint(zigzag(int64(record.Count - previousCount)))
			previousSpan = span
			previousCount = record.Count
			e.putValues(record, flags, unit)
		}
	}
	e.putScaledIntegrals(records)
}

func (e *ChunkEncoder) putValues(record *Record, flags byte, unit uint64) {
	e.streams[streamSums].putFloat(record.Sum)
	for _, number := range [...]Number{record.First, record.Min, record.Max, record.Last} {
		e.streams[streamReadings].putNumber(number)
	}
	power := findDecimalPower(e.streams[streamReadings].previous.Kind)
	e.streams[streamM2].putPredicted(record.M2, record.predictM2(power))
	if hasStoredIntegrals(flags) {
		integrals := &e.streams[streamIntegrals]
		integrals.putUvarint(uint64(record.LongestGap) / unit)
		held := integrals.putPredicted(record.HeldIntegral, record.predictHeldIntegral(power, unit))
		integrals.putPredicted(record.LinearIntegral, record.predictLinearIntegral(held, power, unit))
	}
	if record.HasDirections {
		e.streams[streamDirections].putFloat(record.SineSum)
		e.streams[streamDirections].putFloat(record.CosineSum)
	}
}

// putScaledIntegrals appends them in reverse order, because a decoder takes them from the end of the stream.
func (e *ChunkEncoder) putScaledIntegrals(records []Record) {
	stream := &e.streams[streamIntegrals]
	for i := len(records) - 1; i >= 0; i-- {
		if record := &records[i]; record.IsIntegralScaled && hasScaledIntegrals(record.computeFlags(e.IsVersion2)) {
			for _, number := range [...]uint64{uint64(record.LongestGap), math.Float64bits(record.HeldIntegral), math.Float64bits(record.LinearIntegral)} {
				stream.data = binary.LittleEndian.AppendUint64(stream.data, number)
			}
		}
	}
}

func (d *chunkDecoder) readScaledIntegrals(record *Record) {
	start := len(d.integrals) - scaledIntegralsBytes
	if start < 0 {
		d.streams[streamIntegrals].Fail()
		return
	}
	input := wire.NewDecoder(d.integrals[start:])
	d.integrals = d.integrals[:start]
	record.LongestGap = int64(input.Uint64())
	record.HeldIntegral = math.Float64frombits(input.Uint64())
	record.LinearIntegral = math.Float64frombits(input.Uint64())
	record.HasIntegrals = true
	record.IsIntegralScaled = true
}

// chunkDecoder is the state of DecodeChunk.
type chunkDecoder struct {
	streams [streamCount]numberReader
	needed  Fields
	unit    uint64
	// integrals is streamIntegrals, without the scaled integrals that have been read from its end.
	integrals []byte
}

// DecodeChunk appends the records of a chunk to dst. The omitted fields may be left zero. After an error, which
// wraps codec.ErrMalformed, it returns dst unchanged.
func DecodeChunk(dst []Record, encoded []byte, omitted Fields) ([]Record, error) {
	input := wire.NewDecoder(encoded)
	header := input.Uvarint()
	isColumnar := header == columnarPrefix
	if isColumnar {
		header = input.Uvarint()
	}
	firstTimestamp := unzigzag(input.Uvarint())
	d := chunkDecoder{needed: AllFields &^ omitted, unit: timeUnits[header&3]}
	if d.needed&(FieldIntegrals|FieldM2) != 0 {
		d.needed |= FieldSum | FieldReadings
	}
	for i := range d.streams {
		stream := input.Bytes()
		d.streams[i].Decoder = wire.NewDecoder(stream)
		if i == streamIntegrals {
			d.integrals = stream
		}
	}
	core := &d.streams[streamCore]
	maxCount := uint64(core.Len())
	if isColumnar {
		maxCount = codec.MaxBlockValues
	}
	count := int(min(header>>2, maxCount))
	extended := slices.Grow(dst, count)[:len(dst)+count]
	records := extended[len(dst):]
	clear(records)
	if isColumnar {
		times := numberReader{Decoder: input}
		d.readColumns(records, firstTimestamp, &times)
		input = times.Decoder
	} else {
		d.readRows(records, firstTimestamp)
	}
	if d.needed&FieldIntegrals != 0 {
		d.streams[streamSums].readStalenessEntries(records)
	}
	isMalformed := count == 0 || uint64(count) != header>>2 || input.Err() != nil || input.Len() > 0 || core.Len() > 0
	for i := range d.streams {
		isMalformed = isMalformed || d.streams[i].Err() != nil
	}
	if isMalformed {
		return dst, fmt.Errorf("%w: rollup chunk of %d bytes", codec.ErrMalformed, len(encoded))
	}
	return extended, nil
}

// readRows fills the zeroed records from the row layout. The first one starts at end.
func (d *chunkDecoder) readRows(records []Record, end int64) {
	core := &d.streams[streamCore]
	var span, readingCount uint64
	for i := range records {
		record, flags := &records[i], core.Byte()
		record.decodeDepth(flags)
		record.FirstTimestamp = end + int64(core.Uvarint()*d.unit)
		record.LastTimestamp = record.FirstTimestamp
		switch flags & typeMask {
		case typeStale:
			record.IsStale = true
			record.LastTimestamp += int64(core.Uvarint() * d.unit)
		case typeSingle:
			record.SetSingle(record.FirstTimestamp, core.readNumber(), d.needed&FieldDirections != 0)
		case typeMultiple:
			span += uint64(unzigzag(core.Uvarint()))
			readingCount += uint64(unzigzag(core.Uvarint()))
			record.LastTimestamp += int64(span * d.unit)
			record.Count = readingCount
			d.readValues(record, flags)
		}
		if record.LastTimestamp < record.FirstTimestamp || i > 0 && record.FirstTimestamp <= end {
			core.Fail()
		}
		end = record.LastTimestamp
	}
}

// SetSingle makes the empty record r that of one reading.
func (r *Record) SetSingle(timestamp int64, number Number, hasDirections bool) {
	r.SetReading(timestamp, number)
	r.HasIntegrals = true
	r.HasDirections = hasDirections
	if hasDirections {
		r.SineSum, r.CosineSum = ComputeDirection(r.Sum)
	}
}

func (d *chunkDecoder) readValues(record *Record, flags byte) {
	record.IsScaled = flags&flagScaled != 0
	if d.needed&FieldSum != 0 {
		record.Sum = d.streams[streamSums].readFloat()
	}
	if d.needed&FieldReadings != 0 {
		readings := &d.streams[streamReadings]
		record.First = readings.readNumber()
		record.Min = readings.readNumber()
		record.Max = readings.readNumber()
		record.Last = readings.readNumber()
	}
	power := findDecimalPower(d.streams[streamReadings].previous.Kind)
	if d.needed&FieldM2 != 0 {
		record.M2 = d.streams[streamM2].readPredicted(record.predictM2(power))
	}
	record.HasIntegrals = d.needed&FieldIntegrals != 0 && flags&flagIntegrals != 0
	switch {
	case record.Count < 2:
		d.streams[streamCore].Fail()
	case d.needed&FieldIntegrals != 0 && hasScaledIntegrals(flags):
		d.readScaledIntegrals(record)
	case !record.HasIntegrals:
	case flags&flagRegular != 0:
		record.setRegularIntegrals()
	default:
		integrals := &d.streams[streamIntegrals]
		record.LongestGap = int64(integrals.Uvarint() * d.unit)
		record.HeldIntegral = integrals.readPredicted(record.predictHeldIntegral(power, d.unit))
		record.LinearIntegral = integrals.readPredicted(record.predictLinearIntegral(record.HeldIntegral, power, d.unit))
	}
	record.HasDirections = d.needed&FieldDirections != 0 && flags&flagDirections != 0
	if record.HasDirections {
		record.SineSum = d.streams[streamDirections].readFloat()
		record.CosineSum = d.streams[streamDirections].readFloat()
	}
}
