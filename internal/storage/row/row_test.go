package row

import (
	"bytes"
	"encoding/hex"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func drawValue(random *rand.Rand) Value {
	bits := random.Uint64() >> random.IntN(65)
	switch random.IntN(8) {
	case 0:
		return FloatValue(math.Float64frombits(random.Uint64()))
	case 1:
		return FloatValue(float64(random.Float32()))
	case 2:
		return IntValue(int64(bits) * int64(1-2*random.IntN(2)))
	case 3:
		return UintValue(bits)
	case 4:
		return BoolValue(bits&1 == 1)
	case 5:
		return StringValue(bytes.Repeat([]byte{byte(bits & 0x7f)}, random.IntN(300)))
	default:
		return Value{Kind: Kind(random.IntN(int(MaxScale) + 1)), Bits: uint64(int64(bits>>11) * int64(1-2*random.IntN(2)))}
	}
}

func TestRowsRoundTrip(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 5000 {
		var fields []Field
		latest := map[FieldIndex]Value{}
		var index, limit FieldIndex
		for range 1 + random.IntN(20) {
			if random.IntN(4) == 0 {
				index = FieldIndex(random.IntN(1 << random.IntN(20)))
			}
			fields = append(fields, Field{index, drawValue(random)})
			latest[index] = fields[len(fields)-1].Value
			index++
			limit = max(limit, index)
		}
		source := SourceID(random.Uint32())
		timestamp := int64(random.Uint64())
		encoded := AppendRow(nil, source, timestamp, fields...)
		if summary, err := Validate(encoded); err != nil || summary.ReadingCount != len(fields) {
			t.Fatalf("Validate(%v) = %+v, %v", fields, summary, err)
		}
		decoded, rest := NextRow(encoded)
		if decoded.Named() || decoded.Source() != source || decoded.Timestamp() != timestamp || len(rest) != 0 || decoded.FieldLimit() != int(limit) {
			t.Fatalf("row %x has the wrong header or field limit", encoded)
		}
		var actual []Field
		for cursor := decoded.Values(); cursor.Next(); {
			actual = append(actual, Field{cursor.Field, cursor.Value})
		}
		if !slices.EqualFunc(actual, fields, func(a, b Field) bool { return a.Index == b.Index && a.Value.Equal(b.Value) }) {
			t.Fatalf("fields = %v, expected %v", actual, fields)
		}
		for field, expected := range latest {
			if value, found := decoded.Find(field); !found || !value.Equal(expected) {
				t.Fatalf("Find(%d) = %v, %t, expected %v", field, value, found, expected)
			}
		}
		var named []NamedField
		var indexes []FieldIndex
		for _, field := range fields {
			named = append(named, NamedField{"name", field.Value})
			indexes = append(indexes, field.Index)
		}
		if resolved := AppendResolvedRow(nil, AppendNamedRow(nil, nil, timestamp, named...), source, indexes); !slices.Equal(resolved, encoded) {
			t.Fatalf("resolved row = %x, expected %x", resolved, encoded)
		}
		if value, found := decoded.Find(limit); found {
			t.Fatalf("Find(%d) = %v, expected no value", limit, value)
		}
	}
}

func TestFloatValueIsExactAndCompact(t *testing.T) {
	for number, expected := range map[float64]Kind{
		0: 0, 1500: 0, -7.25: 2, 1e-22: 22, 642.78003: 5, 123456789012.25: 2, float64(float32(0.1)): KindFloat32,
		math.Inf(1): KindFloat32, math.Pi: KindFloat64, 1e300: KindFloat64, 5e-324: KindFloat64,
	} {
		if actual := FloatValue(number).Kind; actual != expected {
			t.Errorf("kind of %v = %d, expected %d", number, actual, expected)
		}
	}
	random := rand.New(rand.NewPCG(2, 0))
	samples := []uint64{1 << 63, 0x7ff0000000000002, 0x7ff8000000000000}
	for range 200000 {
		samples = append(samples, random.Uint64())
		if value := drawValue(random); value.Type() == TypeFloat {
			samples = append(samples, math.Float64bits(value.Float64()))
		}
	}
	for _, expected := range samples {
		value := FloatValue(math.Float64frombits(expected))
		if actual := math.Float64bits(value.Float64()); actual != expected || (value.Kind != KindFloat64 && !isValidPayload(value.Kind, Payload(value.Kind, value.Bits))) {
			t.Fatalf("FloatValue(%#x) = %#v, which has bits %#x", expected, value, actual)
		}
	}
}

func buildExampleCommand() []byte {
	key := AppendSourceKey(nil, []Label{{"turbine", "t1"}})
	command := AppendBatchHeader(nil, BatchHeader{Key: BatchKey{1, 2, 3}, HasID: true, HasNamedRows: true, Epoch: 4})
	command = AppendRow(command, 5, 3, Field{0, FloatValue(-7.25)}, Field{9, StringValue([]byte("ok"))})
	return AppendNamedRow(command, key, 2, NamedField{"on", BoolValue(true)})
}

// The bytes are those of the example in docs/formats/row.md.
func TestFormatIsStable(t *testing.T) {
	const expected = "01010300" + "04000000" + "0100000000000000" + "0200000000000000" + "0300000000000000" +
		"19000000" + "05000000" + "0300000000000000" + "12a905" + "f909" + "e1026f6b" +
		"21000080" + "1f000000" + "0200000000000000" + "0b" + "0774757262696e65" + "027431" + "026f6e" + "d901"
	if actual := hex.EncodeToString(buildExampleCommand()); actual != expected {
		t.Fatalf("command = %s, expected %s", actual, expected)
	}
	key := AppendSourceKey(nil, []Label{{"farm", "f1"}, {"turbine", "t00412"}})
	actual := [...]int{int(ShardOf(key, "turbine", 120)), int(ShardOfValue("t00412", 120)), int(ShardOf(key, "site", 1000))}
	if expected := [...]int{76, 76, 0}; actual != expected {
		t.Fatalf("shards = %v, expected %v", actual, expected)
	}
}

func TestValidateRefusesBrokenInvariants(t *testing.T) {
	named := func(key string, name string) []byte {
		return AppendNamedRow(nil, []byte(key), 0, NamedField{name, IntValue(1)})
	}
	for description, rows := range map[string][]byte{
		"no value":        AppendRow(nil, 0, 0),
		"large mantissa":  AppendRow(nil, 0, 0, Field{0, Value{Kind: 1, Bits: MaxMantissa + 1}}),
		"float32 NaN":     AppendRow(nil, 0, 0, Field{0, Value{Kind: KindFloat32, Bits: 0x7f800001}}),
		"boolean 2":       AppendRow(nil, 0, 0, Field{0, Value{Kind: KindBool, Bits: 2}}),
		"unknown kind":    AppendRow(nil, 0, 0, Field{0, Value{Kind: 29}}),
		"large index":     AppendRow(nil, 0, 0, Field{MaxFieldIndex + 1, IntValue(1)}),
		"long string":     AppendRow(nil, 0, 0, Field{0, StringValue(make([]byte, MaxStringBytes+1))}),
		"binary string":   AppendRow(nil, 0, 0, Field{0, StringValue([]byte{0xff})}),
		"unsorted labels": named("\x01b\x011\x01a\x011", "f"),
		"padded length":   named("\x81\x00a\x011", "f"),
		"empty value":     named("\x01a\x00", "f"),
		"reserved label":  named("\x08__name__\x011", "f"),
		"empty field":     named("\x01a\x011", ""),
	} {
		if _, err := Validate(rows); err == nil {
			t.Errorf("Validate accepted a row with: %s", description)
		}
	}
}

func FuzzValidate(f *testing.F) {
	f.Add(buildExampleCommand())
	f.Fuzz(func(t *testing.T, command []byte) {
		_, _, _, _ = NextResolution(command, nil)
		_, rows, err := ParseBatch(command)
		if err != nil {
			return
		}
		summary, err := Validate(rows)
		if err != nil {
			return
		}
		readingCount := 0
		for len(rows) > 0 {
			var current Row
			current, rows = NextRow(rows)
			for cursor := current.Values(); cursor.Next(); readingCount++ {
				if current.Named() {
					continue
				}
				if _, found := current.Find(cursor.Field); !found || int(cursor.Field) >= current.FieldLimit() {
					t.Fatalf("Find or FieldLimit disagrees with the cursor on field %d", cursor.Field)
				}
			}
		}
		if readingCount != summary.ReadingCount {
			t.Fatalf("cursors saw %d values, expected %d", readingCount, summary.ReadingCount)
		}
	})
}

func BenchmarkValidate(b *testing.B) {
	const rowCount, fieldCount = 100, 67
	var rows []byte
	for source := range SourceID(rowCount) {
		builder := BeginRow(rows, source, 1)
		for field := range FieldIndex(fieldCount) {
			builder.Add(field, Value{Kind: 2, Bits: uint64(field * field * FieldIndex(source))})
		}
		rows = builder.Finish()
	}
	validate := func(rows []byte) error {
		_, err := Validate(rows)
		return err
	}
	for name, check := range map[string]func([]byte) error{"client": validate, "log": CheckStructure} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if err := check(rows); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*rowCount*fieldCount), "ns/value")
		})
	}
}
