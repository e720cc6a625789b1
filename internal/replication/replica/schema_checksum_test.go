package replica

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

func checksumSchema(turbine string, source row.SourceID, names ...string) row.SchemaChecksum {
	var fields row.FieldSetHash
	for index, name := range names {
		fields += row.HashField(row.FieldIndex(index), row.HashName([]byte(name)))
	}
	key, _ := makeNamedRow(turbine, names...).Names()
	return row.HashSource(source, row.HashName(key)).ChecksumSchema(fields)
}

func TestOnlyTheLeadersOwnSchemaReplacesTheNameChecksum(t *testing.T) {
	pair := newHostPair(t)
	defined := makeNamedRow("t1", "power", "speed")
	resolution := pair.writePart(Part{Command: append(row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true}), defined...)}).Resolution
	source, fields, _, err := row.NextResolution(resolution, nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		name           string
		schema         row.SchemaChecksum
		isUntrusted    bool
		isNameCompared bool
	}{
		{"same schema", checksumSchema("t1", source, "power", "speed"), false, false},
		{"rows of a client", checksumSchema("t1", source, "power", "speed"), true, true},
		{"fewer fields", checksumSchema("t1", source, "power"), false, true},
		{"more fields", checksumSchema("t1", source, "power", "speed", "pitch"), false, true},
		{"swapped fields", checksumSchema("t1", source, "speed", "power"), false, true},
		{"other turbine", checksumSchema("t2", source, "power", "speed"), false, true},
	} {
		command := row.AppendResolvedRow(row.AppendBatchHeader(nil, row.BatchHeader{Untrusted: test.isUntrusted}), defined, source, fields)
		part := Part{Command: command, NameChecksum: row.ChecksumNames(defined, source, fields), SchemaChecksum: test.schema}
		if actual := pair.writePart(part).Outcome; actual != Committed {
			t.Errorf("%s: outcome is %d with the right name checksum, expected Committed", test.name, actual)
		}
		part.NameChecksum++
		if actual := pair.writePart(part).Outcome; (actual == Dropped) != test.isNameCompared {
			t.Errorf("%s: outcome is %d with a wrong name checksum, expected Dropped to be %t", test.name, actual, test.isNameCompared)
		}
	}
}
