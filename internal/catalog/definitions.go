package catalog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/wire"
)

// definitionsVersion is the first byte of the format in docs/formats/definitions.md.
const definitionsVersion = 1

// ErrInvalidDefinitions marks definitions that are malformed, leave a gap or conflict with a catalog.
var ErrInvalidDefinitions = errors.New("invalid definitions")

// Mark is a position in a catalog's history: the number of sources and series
// defined so far. Replicas have equal marks at equal log indexes. The zero Mark
// is the empty catalog.
type Mark struct{ Sources, Series uint32 }

// Covers reports whether every definition before other is also before m.
func (m Mark) Covers(other Mark) bool { return m.Sources >= other.Sources && m.Series >= other.Series }

// Mark returns the current position.
func (c *Catalog) Mark() Mark {
	series := c.SeriesCount() // Read first, so that every counted series has a counted source.
	return Mark{Sources: uint32(c.SourceCount()), Series: uint32(series)}
}

// AppendDefinitions appends the definitions made between two marks of c to dst.
func (c *Catalog) AppendDefinitions(dst []byte, from, to Mark) []byte {
	encoder := newDefinitionsEncoder(dst, from, to)
	for source := from.Sources; source < to.Sources; source++ {
		encoder.appendText(c.sourceKeys.bytesOf(source))
	}
	for series := from.Series; series < to.Series; series++ {
		encoder.appendSeries(c.seriesAt(series))
	}
	return encoder.encoded
}

func (c *Catalog) seriesAt(series uint32) (source uint32, name []byte) {
	return c.sourcesByName.linkAt(series).value, c.fieldNames.bytesOf(*c.seriesNames.at(int(series)))
}

// LoadDefinitions adds encoded definitions, which may overlap those of c.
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
	keys, series := decoded.keys, decoded.series
	for id := decoded.from.Sources; id < mark.Sources && len(keys) > 0; id, keys = id+1, keys[1:] {
		if !bytes.Equal(c.sourceKeys.bytesOf(id), keys[0]) {
			return fmt.Errorf("%w: source %d is %q, expected %q", ErrInvalidDefinitions, id, keys[0], c.sourceKeys.bytesOf(id))
		}
	}
	for id := decoded.from.Series; id < mark.Series && len(series) > 0; id, series = id+1, series[1:] {
		actualName := decoded.names[series[0].name]
		if source, name := c.seriesAt(id); source != series[0].source || !bytes.Equal(name, actualName) {
			return fmt.Errorf("%w: series %d is field %q of source %d, expected field %q of source %d",
				ErrInvalidDefinitions, id, actualName, series[0].source, name, source)
		}
	}
	for _, key := range keys {
		if expected := c.SourceCount(); int(c.DefineSource(key)) != expected {
			return fmt.Errorf("%w: source %q is defined twice", ErrInvalidDefinitions, key)
		}
	}
	for _, definition := range series {
		source, name := row.SourceID(definition.source), decoded.names[definition.name]
		if expected := c.FieldCount(source); int(c.DefineField(source, name)) != expected {
			return fmt.Errorf("%w: field %q of source %d is defined twice", ErrInvalidDefinitions, name, source)
		}
	}
	return nil
}

// MergeDefinitions combines definitions that adjoin or overlap. A later element
// may start before an earlier one, provided that the union has no gap.
func MergeDefinitions(oldestFirst [][]byte) ([]byte, error) {
	parts := make([]definitions, len(oldestFirst))
	var from, to Mark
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
	}
	encoder, next := newDefinitionsEncoder(nil, from, to), from
	for _, part := range parts {
		for ; part.from.Sources <= next.Sources && next.Sources < part.to.Sources; next.Sources++ {
			encoder.appendText(part.keys[next.Sources-part.from.Sources])
		}
	}
	for _, part := range parts {
		for ; part.from.Series <= next.Series && next.Series < part.to.Series; next.Series++ {
			definition := part.series[next.Series-part.from.Series]
			encoder.appendSeries(definition.source, part.names[definition.name])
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

// definitions is the decoded form. Its byte slices point into the encoded form.
type definitions struct {
	from, to    Mark
	keys, names [][]byte
	series      []seriesDefinition
}

type seriesDefinition struct{ source, name uint32 }

func decodeDefinitions(encoded []byte) (decoded definitions, err error) {
	decoder := wire.NewDecoder(encoded)
	if decoded.from, decoded.to, err = decodeHeader(&decoder); err != nil {
		return decoded, err
	}
	for id := decoded.from.Sources; id < decoded.to.Sources && decoder.Err() == nil; id++ {
		decoded.keys = append(decoded.keys, decoder.Bytes())
	}
	var source uint32
	for id := decoded.from.Series; id < decoded.to.Series && decoder.Err() == nil; id++ {
		zigzag := decodeUint32(&decoder)
		source += zigzag>>1 ^ -(zigzag & 1)
		reference := decodeUint32(&decoder)
		if reference == 0 {
			decoded.names = append(decoded.names, decoder.Bytes())
			reference = uint32(len(decoded.names))
		}
		if source >= decoded.to.Sources || int(reference) > len(decoded.names) {
			return decoded, fmt.Errorf("%w: series %d refers to source %d of %d and name %d of %d",
				ErrInvalidDefinitions, id, source, decoded.to.Sources, reference, len(decoded.names))
		}
		decoded.series = append(decoded.series, seriesDefinition{source, reference - 1})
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
