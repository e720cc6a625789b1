package catalog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// definitionsVersion is the first byte of the format in docs/formats/definitions.md.
const definitionsVersion = 1

// ErrInvalidDefinitions marks definitions that are malformed, leave a gap or conflict with a catalog.
var ErrInvalidDefinitions = errors.New("invalid definitions")

// AppendDefinitions appends the definitions made between two marks of c to dst. fields lists the series in the order
// of their definition, each range within one source. No Compaction may have removed any of them.
func (c *Catalog) AppendDefinitions(dst []byte, from, to Mark, fields []series.Range) []byte {
	encoder := newDefinitionsEncoder(dst, from, to)
	for source := from.Sources; source < to.Sources; source++ {
		encoder.appendText(c.SourceKey(row.SourceID(source)))
	}
	for _, ids := range fields {
		source := ids.First.Source()
		list := c.findFieldList(source)
		for field := ids.First.Field(); field <= ids.Last.Field(); field++ {
			encoder.appendSeries(uint32(source), c.fieldNames.bytesOf(list.getNameID(field)))
		}
	}
	return encoder.encoded
}

// LoadDefinitions adds encoded definitions, which may overlap those of c. It stores no dropped one.
// Malformed input, a gap or a conflict in the overlap changes nothing.
func (c *Catalog) LoadDefinitions(encoded []byte) error {
	decoded, err := decodeDefinitions(encoded)
	if err != nil {
		return err
	}
	mark := c.Mark()
	if !mark.Covers(decoded.from) {
		return fmt.Errorf("%w: they start at %+v, after the catalog's end %+v", ErrInvalidDefinitions, decoded.from, mark)
	}
	if err := c.checkOverlap(&decoded); err != nil {
		return err
	}
	for id, key := range decoded.iterateKeys() {
		if id < mark.Sources || c.dropped.FindCoverage(row.SourceID(id)) == series.AllFields {
			continue
		}
		if _, exists := c.LookupSource(key); exists {
			return fmt.Errorf("%w: source %q is defined twice", ErrInvalidDefinitions, key)
		}
		c.addSource(row.SourceID(id), key)
	}
	if err := c.loadFields(&decoded, mark.Series); err != nil {
		return err
	}
	c.setMark(Mark{max(mark.Sources, decoded.to.Sources), max(mark.Series, decoded.to.Series)})
	return nil
}

// checkOverlap compares the definitions that c already has, except those of sources with dropped fields.
func (c *Catalog) checkOverlap(decoded *definitions) error {
	mark := c.Mark()
	for id, key := range decoded.iterateKeys() {
		if id >= mark.Sources {
			break
		}
		if expected := c.SourceKey(row.SourceID(id)); expected != nil && !bytes.Equal(key, expected) {
			return fmt.Errorf("%w: source %d is %q, expected %q", ErrInvalidDefinitions, id, key, expected)
		}
	}
	for id, definition := range decoded.iterateSeries() {
		if id >= mark.Series {
			break
		}
		source := row.SourceID(definition.source)
		name := decoded.names[definition.name]
		if _, exists := c.LookupField(source, name); !exists && c.dropped.FindCoverage(source) == series.NoField {
			return fmt.Errorf("%w: series %d is field %q of source %d, which the catalog lacks", ErrInvalidDefinitions, id, name, source)
		}
	}
	return nil
}

// loadFields adds the series from firstSeries on. Consecutive fields of one source are added together.
func (c *Catalog) loadFields(decoded *definitions, firstSeries uint32) error {
	nameIDs := make([]uint32, len(decoded.names)) // Each is the name's ID in c plus 1, or 0.
	source := row.SourceID(math.MaxUint32)
	coverage := series.AllFields
	var slot uint32
	defer func() { c.addPendingFields(slot) }()
	for id, definition := range decoded.iterateSeries() {
		if id >= firstSeries && row.SourceID(definition.source) != source {
			c.addPendingFields(slot)
			source = row.SourceID(definition.source)
			coverage = c.dropped.FindCoverage(source)
			slot, _ = c.findSlot(source)
		}
		if coverage == series.AllFields {
			continue
		}
		if coverage == series.SomeFields && c.isFieldDropped(slot, c.listFields(slot).getField(len(c.fields.list(slot))+len(c.pendingNames))) {
			c.pendingNames = append(c.pendingNames, droppedName)
			c.hiddenSeriesCount.Add(1)
			continue
		}
		if nameIDs[definition.name] == 0 {
			nameIDs[definition.name] = c.defineName(decoded.names[definition.name]) + 1
		}
		if _, isNew := c.stageField(slot, nameIDs[definition.name]-1); !isNew {
			return fmt.Errorf("%w: field %q of source %d is defined twice", ErrInvalidDefinitions, decoded.names[definition.name], source)
		}
	}
	return nil
}

// MergeDefinitions combines definitions that adjoin or overlap. A later element
// may start before an earlier one, provided that the union has no gap.
func MergeDefinitions(oldestFirst [][]byte) ([]byte, error) {
	parts := make([]definitions, len(oldestFirst))
	var from, to Mark
	totalBytes := 0
	for index, encoded := range oldestFirst {
		part, err := decodeDefinitions(encoded)
		if err != nil {
			return nil, err
		}
		if index == 0 {
			from = part.from
		}
		from = Mark{min(from.Sources, part.from.Sources), min(from.Series, part.from.Series)}
		to = Mark{max(to.Sources, part.to.Sources), max(to.Series, part.to.Series)}
		parts[index] = part
		totalBytes += len(encoded)
	}
	encoder := newDefinitionsEncoder(make([]byte, 0, totalBytes), from, to)
	next := from
	for _, part := range parts {
		for id, key := range part.iterateKeys() {
			if id == next.Sources {
				encoder.appendText(key)
				next.Sources++
			}
		}
	}
	for _, part := range parts {
		for id, definition := range part.iterateSeries() {
			if id == next.Series {
				encoder.appendSeries(definition.source, part.names[definition.name])
				next.Series++
			}
		}
	}
	if next != to {
		return nil, fmt.Errorf("%w: gap at %+v between %+v and %+v", ErrInvalidDefinitions, next, from, to)
	}
	return encoder.encoded, nil
}

// DefinitionsRange returns the marks between which encoded was made. It reads the header only.
func DefinitionsRange(encoded []byte) (from, to Mark, err error) {
	decoder := wire.NewDecoder(encoded)
	return decodeHeader(&decoder)
}

type definitionsEncoder struct {
	encoded        []byte
	names          dictionary
	previousSource uint32
}

func newDefinitionsEncoder(dst []byte, from, to Mark) *definitionsEncoder {
	if !to.Covers(from) {
		panic(fmt.Sprintf("definitions end at %+v, before their start %+v", to, from))
	}
	dst = append(dst, definitionsVersion)
	for _, number := range [...]uint32{from.Sources, from.Series, to.Sources - from.Sources, to.Series - from.Series} {
		dst = binary.AppendUvarint(dst, uint64(number))
	}
	return &definitionsEncoder{encoded: dst}
}

func (e *definitionsEncoder) appendText(text []byte) {
	e.encoded = wire.AppendBytes(e.encoded, text)
}

func (e *definitionsEncoder) appendSeries(source uint32, name []byte) {
	delta := int32(source - e.previousSource)
	e.encoded = binary.AppendUvarint(e.encoded, uint64(uint32(delta<<1^delta>>31)))
	e.previousSource = source
	if id, ok := e.names.lookup(name); ok {
		e.encoded = binary.AppendUvarint(e.encoded, uint64(id)+1)
		return
	}
	e.names.insert(name)
	e.encoded = append(e.encoded, 0)
	e.appendText(name)
}

// definitions is a validated block. Its byte slices point into the encoded form, and only the names are decoded,
// because a block can hold a hundred million series.
type definitions struct {
	from, to     Mark
	keys, series []byte
	names        [][]byte
}

type seriesDefinition struct{ source, name uint32 }

// iterateKeys yields each source's ID and key.
func (d *definitions) iterateKeys() iter.Seq2[uint32, []byte] {
	return func(yield func(uint32, []byte) bool) {
		decoder := wire.NewDecoder(d.keys)
		for id := d.from.Sources; id < d.to.Sources; id++ {
			if !yield(id, decoder.Bytes()) {
				return
			}
		}
	}
}

// iterateSeries yields each series' number in the catalog's history, and its definition.
func (d *definitions) iterateSeries() iter.Seq2[uint32, seriesDefinition] {
	return func(yield func(uint32, seriesDefinition) bool) {
		decoder := seriesDecoder{Decoder: wire.NewDecoder(d.series)}
		for id := d.from.Series; id < d.to.Series; id++ {
			if definition, _ := decoder.decodeSeries(); !yield(id, definition) {
				return
			}
		}
	}
}

type seriesDecoder struct {
	wire.Decoder
	source, nameCount uint32
}

// decodeSeries returns the next series, and its name if the block has not had it before.
func (d *seriesDecoder) decodeSeries() (definition seriesDefinition, newName []byte) {
	zigzag := decodeUint32(&d.Decoder)
	d.source += zigzag>>1 ^ -(zigzag & 1)
	reference := decodeUint32(&d.Decoder)
	if reference == 0 {
		newName = d.Bytes()
		d.nameCount++
		reference = d.nameCount
	}
	return seriesDefinition{d.source, reference - 1}, newName
}

func decodeDefinitions(encoded []byte) (decoded definitions, err error) {
	decoder := seriesDecoder{Decoder: wire.NewDecoder(encoded)}
	decoded.from, decoded.to, err = decodeHeader(&decoder.Decoder)
	if err != nil {
		return decoded, err
	}
	decoded.keys = encoded[len(encoded)-decoder.Len():]
	for id := decoded.from.Sources; id < decoded.to.Sources && decoder.Err() == nil; id++ {
		decoder.Bytes()
	}
	decoded.series = encoded[len(encoded)-decoder.Len():]
	for id := decoded.from.Series; id < decoded.to.Series && decoder.Err() == nil; id++ {
		definition, newName := decoder.decodeSeries()
		if int(decoder.nameCount) > len(decoded.names) {
			decoded.names = append(decoded.names, newName)
		}
		if definition.source >= decoded.to.Sources || definition.name >= decoder.nameCount {
			return decoded, fmt.Errorf("%w: series %d refers to source %d of %d and name %d of %d",
				ErrInvalidDefinitions, id, definition.source, decoded.to.Sources, definition.name+1, decoder.nameCount)
		}
	}
	if decoder.Err() != nil || decoder.Len() > 0 {
		return decoded, fmt.Errorf("%w: %d bytes do not hold exactly %+v to %+v", ErrInvalidDefinitions, len(encoded), decoded.from, decoded.to)
	}
	return decoded, nil
}

func decodeHeader(decoder *wire.Decoder) (from, to Mark, err error) {
	if version := decoder.Byte(); version != definitionsVersion {
		return from, to, fmt.Errorf("%w: format version %d, expected %d", ErrInvalidDefinitions, version, definitionsVersion)
	}
	from = Mark{decodeUint32(decoder), decodeUint32(decoder)}
	to = Mark{from.Sources + decodeUint32(decoder), from.Series + decodeUint32(decoder)}
	if decoder.Err() != nil || !to.Covers(from) {
		return from, to, fmt.Errorf("%w: malformed header with marks %+v and %+v", ErrInvalidDefinitions, from, to)
	}
	return from, to, nil
}

func decodeUint32(decoder *wire.Decoder) uint32 {
	number := decoder.Uvarint()
	if number > math.MaxUint32 {
		decoder.Fail()
	}
	return uint32(number)
}
