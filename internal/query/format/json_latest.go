package format

import (
	"slices"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/gzipstream"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/fatal"
	"github.com/juniper-grid/sensorlog/internal/sys/prefetch"
)

// piecePaddingBytes is the length up to which joinSeries keeps the longest piece of a SeriesLayout in registers.
const piecePaddingBytes = 96

// SeriesLayout holds the constant pieces of the text of a series with one reading.
// The name precedes AfterName, and the timestamp BeforeValue. The pieces around the name include its quotes.
type SeriesLayout struct {
	BeforeName, AfterName []byte
	BeforeValue           []byte // At most 16 bytes.
	AfterValue            []byte // At most 8 bytes.
}

// SeriesPrinter prints the series of one source that have one reading each. Its zero value is ready for use.
type SeriesPrinter struct {
	layout             SeriesLayout // Each piece has piecePaddingBytes of further capacity.
	names              []byte
	timestamps, values valueTexts
	// Compressor, unless nil, gets hints. The text must then be appended to the piece that it compresses next.
	Compressor *gzipstream.Encoder
	// The offsets in their piece of the last hinted series, and of its labels.
	lastSeriesStart, lastLabelsStart, lastLabelsEnd uint32
}

// ResetLayout returns the printer's layout with empty pieces, to which the caller appends.
func (p *SeriesPrinter) ResetLayout() *SeriesLayout {
	for _, piece := range p.listPieces() {
		*piece = (*piece)[:0]
	}
	return &p.layout
}

func (p *SeriesPrinter) listPieces() [4]*[]byte {
	return [...]*[]byte{&p.layout.BeforeName, &p.layout.AfterName, &p.layout.BeforeValue, &p.layout.AfterValue}
}

// beginSource returns a padded copy of names.
func (p *SeriesPrinter) beginSource(names []byte) []byte {
	for _, piece := range p.listPieces() {
		if cap(*piece)-len(*piece) < piecePaddingBytes {
			*piece = slices.Grow(*piece, piecePaddingBytes)
		}
	}
	p.names = slices.Grow(append(p.names[:0], names...), copyBlockBytes)
	return p.names
}

func (p *SeriesPrinter) dropLargeBuffers() {
	if cap(p.values.text) > flushBytes {
		p.values.text = nil
	}
}

// noTimestamps stands for those of series that are printed without one.
var noTimestamps [blockValues]int64

// AppendSamples appends a series for each of names, which are encoded like a catalog.NameList, with the numbers
// [start, end) of values. It prints no timestamps, and no quotes around a number that is not finite.
func (p *SeriesPrinter) AppendSamples(dst, names []byte, values *codec.Column, start, end int) []byte {
	names = p.beginSource(names)
	p.timestamps.resetSlots(1)
	clear(p.timestamps.offsets[:])
	clear(p.timestamps.lengths[:])
	for ; start < end; start += blockValues {
		count := min(blockValues, end-start)
		texts := &p.values
		texts.printValues(values, start, start+count)
		for index := 0; len(texts.text) > count*numberSlotBytes && index < count; index++ { // Such a number is outside the slots.
			if texts.getText(index)[0] == '"' {
				texts.offsets[index]++
				texts.lengths[index] -= 2
			}
		}
		dst, names = p.appendBlock(dst, names, noTimestamps[:count])
	}
	return dst
}

// appendBlock appends the series whose timestamps and values were printed last, and returns the names after theirs.
func (p *SeriesPrinter) appendBlock(dst, names []byte, timestamps []int64) (extended, remainingNames []byte) {
	extended, remainingNames = p.joinBlock(dst, names, len(timestamps))
	if p.Compressor != nil && len(extended) >= nameKeyBytes {
		p.hintBlock(extended, len(dst), names, timestamps)
	}
	return extended, remainingNames
}

func (p *SeriesPrinter) joinBlock(dst, names []byte, count int) (extended, remainingNames []byte) {
	layout := &p.layout
	if hasKernels {
		layoutBytes := len(layout.BeforeName) + len(layout.AfterName) + len(layout.BeforeValue) + len(layout.AfterValue)
		dst = slices.Grow(dst, len(names)+count*layoutBytes+p.timestamps.boundTextBytes(count)+p.values.boundTextBytes(count)+piecePaddingBytes)
		textBytes, nameBytes := joinSeries(&dst[:cap(dst)][len(dst)], p, &names[0], count)
		fatal.CheckBound("joinSeries", len(dst)+textBytes+piecePaddingBytes, cap(dst))
		if textBytes > 0 {
			return dst[:len(dst)+textBytes], names[nameBytes:]
		}
	}
	for index := range count {
		var name []byte
		name, names = row.NextName(names)
		dst = append(dst, layout.BeforeName...)
		dst = AppendJSONString(dst[:len(dst)-1], name) // It repeats the quotes of the layout.
		dst = append(append(dst[:len(dst)-1], layout.AfterName...), p.timestamps.getText(index)...)
		dst = append(append(append(dst, layout.BeforeValue...), p.values.getText(index)...), layout.AfterValue...)
	}
	return dst, names
}

// seriesSeparator precedes each series but the first.
const seriesSeparator = ",\n"

// The constant text of a series with one reading.
const (
	beforeName      = seriesSeparator + `{"labels":{"` + row.FieldLabel + `":`
	beforeTimestamp = `},"timestamps":[`
	beforeValue     = `],"values":[`
	afterValue      = "]}"
)

// writeLatest writes complete series.
func (w *jsonWriter) writeLatest(readings *query.LatestReadings) error {
	if readings.Run != nil && w.table.TextCache != nil && w.table.Compressor == nil {
		if text := w.table.TextCache.acquireText(readings.Run, w.table.Precision, w.appendSource); text != nil {
			defer text.Release()
			readings.Run.Claim()
			if readings.FirstOrdinal == 1 {
				return w.writeBuffer(text, len(seriesSeparator))
			}
			return w.writeBuffer(text, 0)
		}
	}
	if readings.FirstOrdinal == 1 { // The first separator is written over the start of the answer, which is then restored.
		w.buffer = w.appendSource(w.buffer[:len(jsonStart)-len(seriesSeparator)], readings)
		copy(w.buffer, jsonStart)
	} else {
		w.buffer = w.appendSource(w.buffer, readings)
	}
	return w.flushIfFull()
}

// appendSource appends each series after a separator. The text depends only on readings and on the table's precision.
func (w *jsonWriter) appendSource(dst []byte, readings *query.LatestReadings) []byte {
	printer, labels := &w.printer, w.labels.printKey(readings.Key)
	if len(readings.Timestamps) <= maxScalarValues && printer.Compressor == nil {
		return w.appendSmallSource(dst, readings, labels)
	}
	layout := printer.ResetLayout()
	layout.BeforeName = append(layout.BeforeName, beforeName+`"`...)
	layout.AfterName = append(append(append(layout.AfterName, '"'), labels...), beforeTimestamp...)
	layout.BeforeValue = append(layout.BeforeValue, beforeValue...)
	layout.AfterValue = append(layout.AfterValue, afterValue...)
	names := printer.beginSource(readings.Names)
	for start := 0; start < len(readings.Timestamps); start += blockValues {
		end := min(start+blockValues, len(readings.Timestamps))
		// A page of the text cache is not in the processor's cache, and joinSeries alone is too short to hide its misses.
		printer.timestamps.prefetchAddress = uintptr(unsafe.Pointer(unsafe.SliceData(dst))) + uintptr(len(dst))
		printer.timestamps.printTimestamps(readings.Timestamps[start:end], &w.table)
		printer.values.prefetchAddress = printer.timestamps.prefetchAddress
		printer.values.printValues(&readings.Values, start, end)
		dst, names = printer.appendBlock(dst, names, readings.Timestamps[start:end])
	}
	printer.timestamps.prefetchAddress, printer.values.prefetchAddress = 0, 0
	return dst
}

// appendSmallSource is appendSource for so few series that preparing a SeriesLayout would take longer than printing them.
func (w *jsonWriter) appendSmallSource(dst []byte, readings *query.LatestReadings, labels []byte) []byte {
	const prefetchDistanceBytes = 1 << 10
	start, timestamps, values := len(dst), &w.printer.timestamps, &readings.Values
	timestamps.printTimestamps(readings.Timestamps, &w.table)
	names := readings.Names
	for index := range readings.Timestamps {
		var name []byte
		name, names = row.NextName(names)
		dst = append(AppendJSONString(append(dst, beforeName...), name), labels...)
		dst = append(append(append(dst, beforeTimestamp...), timestamps.getText(index)...), beforeValue...)
		dst = append(appendJSONCell(dst, values.Kinds[index], values.Bits[index], values, index), afterValue...)
	}
	if next := dst[len(dst):cap(dst)]; len(next) > 2*prefetchDistanceBytes { // A page of the text cache is not in the processor's cache.
		prefetch.Slice(next[prefetchDistanceBytes:][:min(len(dst)-start, prefetchDistanceBytes)])
	}
	return dst
}
