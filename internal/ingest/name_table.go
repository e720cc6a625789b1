package ingest

import (
	"slices"
	"strings"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// nameTable holds the field names in the answer to one source lookup. The sources of a part share most names, so it does the work per name once.
type nameTable struct {
	entries       []nameEntry // By ordinal.
	ordinalByName map[string]uint32
	// hasOnlyLineNames means that line protocol can spell every name. Another in a layout would make the cached parser accept an invalid line.
	hasOnlyLineNames bool
	// source is the one whose field indexes entries hold.
	source *row.DescribedSource
}

type nameEntry struct {
	name    string
	escaped paddedText
	// hash is the row.HashName of name, and setHash the hashSetMember of escaped.
	hash, setHash uint64
	// field is the index of the name in owner.
	owner *row.DescribedSource
	field row.FieldIndex
	// successor is the ordinal of the name that last followed this one in a row. Rows repeat their order, so it saves most map lookups.
	successor uint32
	// slot is that of the name in dictionary, or -1.
	dictionary *dictionary
	slot       int
}

func newNameTable(names []string) *nameTable {
	table := &nameTable{ordinalByName: make(map[string]uint32, len(names)), entries: make([]nameEntry, len(names))}
	table.hasOnlyLineNames = !slices.ContainsFunc(names, func(name string) bool {
		return strings.HasSuffix(name, `\`) || strings.ContainsFunc(name, func(character rune) bool { return character < ' ' || character == 0x7f })
	})
	sizeBytes := paddingBytes
	for _, name := range names {
		sizeBytes += 2*len(name) + 1 // Escapes at most double a name.
	}
	text := make([]byte, 0, sizeBytes)
	for ordinal, name := range names {
		start := len(text)
		text = appendEscapedName(text, []byte(name))
		table.ordinalByName[name] = uint32(ordinal)
		table.entries[ordinal] = nameEntry{name: name, escaped: text[start:], hash: row.HashName([]byte(name)), setHash: hashSetMember(text[start:])}
	}
	padText(text)
	return table
}

// findSlot returns the slot of a name in names, or -1.
func (t *nameTable) findSlot(ordinal uint32, names *dictionary) int {
	entry := &t.entries[ordinal]
	if entry.dictionary != names {
		entry.dictionary = names
		entry.slot = names.findSlot(entry.escaped, 0)
	}
	return entry.slot
}

// appendIndexes appends the field index of each of names, and returns their checksum. It reports whether source has all of them.
func (t *nameTable) appendIndexes(
	dst []row.FieldIndex, source *row.DescribedSource, key, names []byte,
) (extended []row.FieldIndex, checksum row.NameChecksum, isComplete bool) {
	if t.source != source {
		t.source = source
		for _, field := range source.Fields {
			entry := &t.entries[field.NameOrdinal]
			entry.owner = source
			entry.field = field.Index
		}
	}
	sourceHash := row.HashSource(source.ID, row.HashName(key))
	for entry := &t.entries[0]; len(names) > 0; {
		var name []byte
		name, names = row.NextName(names)
		if t.entries[entry.successor].name != string(name) {
			ordinal, isListed := t.ordinalByName[string(name)]
			if !isListed {
				return nil, 0, false
			}
			entry.successor = ordinal
		}
		entry = &t.entries[entry.successor]
		if entry.owner != source {
			return nil, 0, false
		}
		dst = append(dst, entry.field)
		checksum += sourceHash.ChecksumField(entry.field, entry.hash)
	}
	return dst, checksum, true
}
