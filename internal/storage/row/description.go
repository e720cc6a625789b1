package row

import (
	"encoding/binary"

	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// Descriptions answer a lookup of source keys with the IDs of each source and of all its fields.
// Sources of one turbine model have the same field names, so each name is sent once and then referred to by its ordinal.

// DescribedField is one field of a DescribedSource.
type DescribedField struct {
	Index FieldIndex
	// NameOrdinal is an index in Descriptions.Names.
	NameOrdinal uint32
}

// DescribedSource answers one key. It has no fields if the source is unknown or too wide.
type DescribedSource struct {
	ID     SourceID
	Fields []DescribedField
}

// Descriptions is the answer to a lookup. Sources follows the order of the keys, and may omit the last ones.
type Descriptions struct {
	Names   []string
	Sources []DescribedSource
}

// Encode returns the form that DecodeDescriptions reads.
func (d *Descriptions) Encode() []byte {
	encoded := binary.AppendUvarint(nil, uint64(len(d.Names)))
	for _, name := range d.Names {
		encoded = wire.AppendBytes(encoded, []byte(name))
	}
	encoded = binary.AppendUvarint(encoded, uint64(len(d.Sources)))
	for _, source := range d.Sources {
		encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(source.ID)), uint64(len(source.Fields)))
		for _, field := range source.Fields {
			encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(field.Index)), uint64(field.NameOrdinal))
		}
	}
	return encoded
}

// DecodeDescriptions reverses Descriptions.Encode.
func DecodeDescriptions(encoded []byte) (Descriptions, error) {
	decoder := wire.NewDecoder(encoded)
	names := make([]string, decoder.Count())
	for ordinal := range names {
		names[ordinal] = string(decoder.Bytes())
	}
	sources := make([]DescribedSource, decoder.Count())
	fields := make([]DescribedField, 0, decoder.Len()/2)
	for index := range sources {
		sources[index].ID = SourceID(decoder.Uvarint())
		start := len(fields)
		for range decoder.Count() {
			field, ordinal := decoder.Uvarint(), decoder.Uvarint()
			if field > MaxFieldIndex || ordinal >= uint64(len(names)) {
				decoder.Fail()
				break
			}
			fields = append(fields, DescribedField{Index: FieldIndex(field), NameOrdinal: uint32(ordinal)})
		}
		sources[index].Fields = fields[start:]
	}
	return Descriptions{Names: names, Sources: sources}, decoder.Err()
}
