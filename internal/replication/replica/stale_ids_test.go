package replica

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

func makeNamedRow(turbine string, names ...string) row.Row {
	var fields []row.NamedField
	for _, name := range names {
		fields = append(fields, row.NamedField{Name: name, Value: row.IntValue(1)})
	}
	return row.AppendNamedRow(nil, row.AppendLabel(nil, []byte("turbine"), []byte(turbine)), 1, fields...)
}

func (pair *hostPair) writePart(part Part) *Part {
	write := &Write{Parts: []Part{part}, Done: func() {}}
	pair.hosts[2].StartWrite(write)
	pair.runTicks(12)
	return &write.Parts[0]
}

func TestLeaderAppendsOnlyIDsThatNameTheSendersSeries(t *testing.T) {
	pair := newHostPair(t)
	defined := makeNamedRow("t1", "power", "speed")
	resolution := pair.writePart(Part{Command: append(row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true}), defined...)}).Resolution
	source, _, _, err := row.NextResolution(resolution, nil)
	if err != nil {
		t.Fatal(err)
	}
	core := pair.hosts[1].groups.find(0).core
	for _, test := range []struct {
		name        string
		meant       row.Row
		source      row.SourceID
		fields      []row.FieldIndex
		hasChecksum bool
		expected    Outcome
	}{
		{"same names", defined, source, []row.FieldIndex{0, 1}, true, Committed},
		{"some fields", makeNamedRow("t1", "speed"), source, []row.FieldIndex{1}, true, Committed},
		{"no checksum", defined, source, []row.FieldIndex{0, 1}, false, Committed},
		{"other turbine", makeNamedRow("t2", "power", "speed"), source, []row.FieldIndex{0, 1}, true, Dropped},
		{"other field", makeNamedRow("t1", "power", "pitch"), source, []row.FieldIndex{0, 1}, true, Dropped},
		{"swapped fields", makeNamedRow("t1", "speed", "power"), source, []row.FieldIndex{0, 1}, true, Dropped},
		{"undefined source", defined, source + 1, []row.FieldIndex{0, 1}, true, Dropped},
		{"undefined source without checksum", defined, source + 1, []row.FieldIndex{0, 1}, false, Dropped},
		{"undefined field without checksum", defined, source, []row.FieldIndex{0, 2}, false, Dropped},
	} {
		part := Part{Command: row.AppendResolvedRow(row.AppendBatchHeader(nil, row.BatchHeader{}), test.meant, test.source, test.fields)}
		if test.hasChecksum {
			part.NameChecksum = row.ChecksumNames(test.meant, test.source, test.fields)
		}
		lastIndex := core.LastIndex()
		actual := pair.writePart(part).Outcome
		if isAppended := core.LastIndex() > lastIndex; actual != test.expected || isAppended != (test.expected == Committed) {
			t.Errorf("%s: outcome is %d and appended is %t, expected outcome %d", test.name, actual, isAppended, test.expected)
		}
	}
}

func TestLeaderRefusesUndeclaredNamedRows(t *testing.T) {
	command := append(row.AppendBatchHeader(nil, row.BatchHeader{}), makeNamedRow("t1", "power")...)
	if actual := newHostPair(t).writePart(Part{Command: command}).Outcome; actual != Invalid {
		t.Fatalf("outcome is %d, expected %d", actual, Invalid)
	}
}
