package rollup

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/codec"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/wire"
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

	flagIntegrals  = 1 << 4
	flagRegular    = 1 << 5 // All gaps are equal, and the integrals follow from the sum.
	flagDirections = 1 << 6
	flagScaled     = 1 << 7
)

// maxDerivationError bounds the relative difference between an integral and its derivation from the sum. It is
// below the rounding error that the integral itself may have.
const maxDerivationError = 1e-14

var timeUnits = [...]uint64{1e9, 1e6, 1e3, 1}

// ChunkEncoder encodes chunks. The zero value is ready; it is not safe for concurrent use.
type ChunkEncoder struct {
	streams [streamCount]numberWriter
}

// numberWriter appends numbers, each relative to the previous one if they have the same kind.
type numberWriter struct {
	data     []byte
	previous Number
}

func zigzag(number int64) uint64 { return uint64(number<<1) ^ uint64(number>>63) }

func unzigzag(number uint64) int64 { return int64(number>>1) ^ -int64(number&1) }

func (w *numberWriter) putUvarint(number uint64) { w.data = binary.AppendUvarint(w.data, number) }

func (w *numberWriter) putFloat(number float64) {
	w.putNumber(Number{row.KindFloat64, math.Float64bits(number)})
}

// putNumber keeps the type and the value of number. A float may change to a shorter kind.
func (w *numberWriter) putNumber(number Number) {
	if number.Kind.Type() == row.TypeFloat && (number.Kind != w.previous.Kind || number.Kind == row.KindFloat64) {
		number = convertFloat(number.Float64(), w.previous.Kind)
	}
	delta := zigzag(int64(number.Bits - w.previous.Bits))
	switch {
	case number.Kind == w.previous.Kind && delta < 1<<55:
		w.putUvarint(delta << 1)
	case number.Kind == row.KindFloat64:
		w.data = binary.LittleEndian.AppendUint64(append(w.data, byte(number.Kind)<<1|1), number.Bits)
	default:
		w.data = binary.AppendUvarint(append(w.data, byte(number.Kind)<<1|1), zigzag(int64(number.Bits)))
	}
	w.previous = number
}

// convertFloat returns a compact form of value, in the preferred kind if that is exact.
func convertFloat(value float64, preferred row.Kind) Number {
	if preferred <= row.MaxScale {
		mantissa := math.RoundToEven(value * row.PowersOfTen[preferred])
		decimal := Number{preferred, uint64(int64(mantissa))}
		if math.Abs(mantissa) <= 1e12 && math.Float64bits(decimal.Float64()) == math.Float64bits(value) {
			return decimal
		}
	}
	kind, bits := row.CompactFloat(value)
	return Number{kind, bits}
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
	first, last := r.First.Float64(), r.Last.Float64()
	return (r.Sum - last) * seconds, (r.Sum - (first+last)/2) * seconds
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

func (r *Record) computeFlags() byte {
	flags := r.Depth << depthShift
	switch {
	case r.IsStale:
		return flags | typeStale
	case r.Count == 0:
		return flags | typeEmpty
	case r.Count == 1:
		return flags | typeSingle
	}
	flags |= typeMultiple
	if r.HasIntegrals {
		flags |= flagIntegrals
	}
	if r.HasIntegrals && r.isRegular() {
		flags |= flagRegular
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
	unitIndex := chooseTimeUnit(records)
	unit, core := timeUnits[unitIndex], &e.streams[streamCore]
	end := records[0].FirstTimestamp
	var previousSpan, previousCount uint64
	for i := range records {
		record := &records[i]
		flags := record.computeFlags()
		core.data = append(core.data, flags)
		core.putUvarint(uint64(record.FirstTimestamp-end) / unit)
		end = record.LastTimestamp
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
	dst = binary.AppendUvarint(dst, uint64(len(records))<<2|uint64(unitIndex))
	dst = binary.AppendUvarint(dst, zigzag(records[0].FirstTimestamp))
	for i := range e.streams {
		dst = wire.AppendBytes(dst, e.streams[i].data)
	}
	return dst
}

func (e *ChunkEncoder) putValues(record *Record, flags byte, unit uint64) {
	e.streams[streamSums].putFloat(record.Sum)
	for _, number := range [...]Number{record.First, record.Min, record.Max, record.Last} {
		e.streams[streamReadings].putNumber(number)
	}
	e.streams[streamM2].putFloat(record.M2)
	if flags&(flagIntegrals|flagRegular) == flagIntegrals {
		integrals := &e.streams[streamIntegrals]
		integrals.putUvarint(uint64(record.LongestGap) / unit)
		integrals.putFloat(record.HeldIntegral)
		integrals.putFloat(record.LinearIntegral)
	}
	if record.HasDirections {
		e.streams[streamDirections].putFloat(record.SineSum)
		e.streams[streamDirections].putFloat(record.CosineSum)
	}
}

// numberReader reads what a numberWriter wrote.
type numberReader struct {
	wire.Decoder
	previous Number
}

func (r *numberReader) readNumber() Number {
	header := r.Uvarint()
	switch kind := row.Kind(header >> 1); {
	case header&1 == 0:
		r.previous.Bits += uint64(unzigzag(header >> 1))
	case header>>1 >= uint64(row.KindString):
		r.Fail()
	case kind == row.KindFloat64:
		r.previous = Number{kind, r.Uint64()}
	default:
		r.previous = Number{kind, uint64(unzigzag(r.Uvarint()))}
	}
	return r.previous
}

func (r *numberReader) readFloat() float64 { return r.readNumber().Float64() }

// chunkDecoder is the state of DecodeChunk.
type chunkDecoder struct {
	streams [streamCount]numberReader
	needed  Fields
	unit    uint64
}

// DecodeChunk appends the records of a chunk to dst. The omitted fields may be left zero. After an error, which
// wraps codec.ErrMalformed, it returns dst unchanged.
func DecodeChunk(dst []Record, encoded []byte, omitted Fields) ([]Record, error) {
	input := wire.NewDecoder(encoded)
	header := input.Uvarint()
	end := unzigzag(input.Uvarint())
	d := chunkDecoder{needed: AllFields &^ omitted, unit: timeUnits[header&3]}
	if d.needed&(FieldIntegrals|FieldM2) != 0 {
		d.needed |= FieldSum | FieldReadings
	}
	for i := range d.streams {
		d.streams[i].Decoder = wire.NewDecoder(input.Bytes())
	}
	core := &d.streams[streamCore]
	count := int(min(header>>2, uint64(core.Len())))
	extended := slices.Grow(dst, count)[:len(dst)+count]
	records := extended[len(dst):]
	clear(records)
	var span, readingCount uint64
	for i := range records {
		record, flags := &records[i], core.Byte()
		record.Depth = flags >> depthShift & depthMask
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
	isMalformed := count == 0 || input.Err() != nil || input.Len() > 0 || core.Len() > 0
	for i := range d.streams {
		isMalformed = isMalformed || d.streams[i].Err() != nil
	}
	if isMalformed {
		return dst, fmt.Errorf("%w: rollup chunk of %d bytes", codec.ErrMalformed, len(encoded))
	}
	return extended, nil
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
	if d.needed&FieldM2 != 0 {
		record.M2 = d.streams[streamM2].readFloat()
	}
	record.HasIntegrals = d.needed&FieldIntegrals != 0 && flags&flagIntegrals != 0
	switch {
	case record.Count < 2:
		d.streams[streamCore].Fail()
	case !record.HasIntegrals:
	case flags&flagRegular != 0:
		record.LongestGap = int64(uint64(record.LastTimestamp-record.FirstTimestamp) / (record.Count - 1))
		record.HeldIntegral, record.LinearIntegral = record.deriveIntegrals()
	default:
		integrals := &d.streams[streamIntegrals]
		record.LongestGap = int64(integrals.Uvarint() * d.unit)
		record.HeldIntegral = integrals.readFloat()
		record.LinearIntegral = integrals.readFloat()
	}
	record.HasDirections = d.needed&FieldDirections != 0 && flags&flagDirections != 0
	if record.HasDirections {
		record.SineSum = d.streams[streamDirections].readFloat()
		record.CosineSum = d.streams[streamDirections].readFloat()
	}
}
