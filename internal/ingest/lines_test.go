package ingest

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/influxdata/line-protocol/v2/lineprotocol"

	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

type readings = map[ingesttest.Reading]string

func newTestWriter(engine Engine) *Writer {
	return NewWriter(Config{ShardCount: 7, ShardKey: "turbine", Engine: engine, Memory: newTestBudget(256 << 20)})
}

func newRequest(body string) *Request {
	return &Request{Body: strings.NewReader(body), ContentLength: int64(len(body))}
}

func listInvalidLines(t testing.TB, err error) (lines []int) {
	t.Helper()
	if err == nil {
		return nil
	}
	for _, line := range requireClass(t, err, Invalid).Lines {
		lines = append(lines, line.Line)
	}
	return lines
}

func requireClass(t testing.TB, err error, expected ErrorClass) Error {
	t.Helper()
	failure, ok := errors.AsType[*Error](err)
	if !ok || failure.Class != expected {
		t.Fatalf("error = %#v, expected class %v", err, expected)
	}
	return *failure
}

func requireReadings(t testing.TB, engine *ingesttest.Engine, expected readings) {
	t.Helper()
	if actual := engine.Readings(); !maps.Equal(actual, expected) {
		t.Fatalf("readings = %v, expected %v", actual, expected)
	}
}

// The reference decoder unescapes \n, \r and \t in strings, and InfluxDB's server does not.
// escapeMarker hides them from it.
const escapeMarker = "\ue000"

var controlEscapeMarker = strings.NewReplacer(`\n`, `\`+escapeMarker+"n", `\r`, `\`+escapeMarker+"r", `\t`, `\`+escapeMarker+"t")

func removeMarkers(text string) string { return strings.ReplaceAll(text, escapeMarker, "") }

// decodeWithReference decodes text with InfluxData's decoder and this project's
// rules on tags and on quotes in field keys. ok is false if any line is invalid. Missing timestamps become 0.
func decodeWithReference(text string) (decoded readings, hasAllTimestamps, ok bool) {
	decoded = readings{}
	hasAllTimestamps = true
	text = controlEscapeMarker.Replace(text)
	for decoder := lineprotocol.NewDecoderWithBytes([]byte(text)); decoder.Next(); {
		key, ok := decodeReferenceSource(decoder)
		if !ok {
			return nil, false, false
		}
		values := map[string]string{}
		for {
			name, value, err := decoder.NextField()
			if err != nil || (name == nil && len(values) == 0) {
				return nil, false, false
			}
			if name == nil {
				break
			}
			values[ingesttest.FormatSeries([]byte(strings.ReplaceAll(removeMarkers(string(name)), `\"`, `"`)), key)] = formatReferenceValue(value)
		}
		timestamp, err := decoder.Time(lineprotocol.Nanosecond, time.Time{})
		if err != nil {
			return nil, false, false
		}
		hasAllTimestamps = hasAllTimestamps && !timestamp.IsZero()
		for series, value := range values {
			decoded[ingesttest.Reading{Series: series, Timestamp: timestamp.UnixNano()}] = value
		}
	}
	return decoded, hasAllTimestamps, true
}

func decodeReferenceSource(decoder *lineprotocol.Decoder) (key []byte, ok bool) {
	measurement, err := decoder.Measurement()
	tags := map[string]string{row.MeasurementLabel: removeMarkers(string(measurement))}
	for err == nil {
		var name, value []byte
		name, value, err = decoder.NextTag()
		if name == nil {
			break
		}
		name = []byte(removeMarkers(string(name)))
		if _, repeats := tags[string(name)]; repeats || isReservedLabel(name) {
			return nil, false
		}
		tags[string(name)] = removeMarkers(string(value))
	}
	for _, name := range slices.Sorted(maps.Keys(tags)) {
		key = row.AppendLabel(key, name, tags[name])
	}
	return key, err == nil
}

func formatReferenceValue(value lineprotocol.Value) string {
	switch typed := value.Interface().(type) {
	case float64:
		return strconv.FormatFloat(typed, 'g', -1, 64)
	case string:
		return strconv.Quote(removeMarkers(typed))
	}
	return value.String()
}

// requireAgreement writes text twice, so that both the named and the cached path parse it.
func requireAgreement(t *testing.T, writer *Writer, engine *ingesttest.Engine, text string) (valid bool) {
	t.Helper()
	expected, hasAllTimestamps, valid := decodeWithReference(text)
	for pass := range 2 {
		engine.ClearReadings()
		err := writer.WriteLines(newRequest(text))
		if (err == nil) != valid {
			t.Fatalf("pass %d over %q: error = %v, but the reference decoder reports valid = %t", pass, text, err, valid)
		}
		if actual := engine.Readings(); valid && hasAllTimestamps && !maps.Equal(actual, expected) {
			t.Fatalf("pass %d over %q: readings = %v, expected %v", pass, text, actual, expected)
		}
	}
	return valid
}

func pick(random *rand.Rand, choices ...string) string { return choices[random.IntN(len(choices))] }

func drawDigits(random *rand.Rand, maxCount int) string {
	digits := make([]byte, random.IntN(maxCount+1))
	for index := range digits {
		digits[index] = "00123456789"[random.IntN(11)]
	}
	return string(digits)
}

func drawValueText(random *rand.Rand) string {
	sign := pick(random, "", "", "-")
	switch random.IntN(10) {
	case 0:
		return pick(random, "t", "T", "true", "True", "TRUE", "f", "F", "false", "False", "FALSE", "-0", "-0.0", "-0i", "0u", "0e99", "-0.0e+00", "1e100", "1e1e1", "1e+", "-e1",
			"9223372036854775807i", "-9223372036854775808i", "18446744073709551615u", "1e308", "4e-324", "9007199254740993")
	case 1:
		return `"` + pick(random, "", "OK (0x0)", `a\"b`, `a\\`, "x\ny", `\n\t\r\q`, "é, =", strings.Repeat("long ", 20), strings.Repeat("x", 30+random.IntN(5))) + `"`
	case 2:
		return sign + "1" + drawDigits(random, 17) + pick(random, "i", "i", "i", "u")
	case 3:
		return sign + strconv.FormatFloat(float64(random.Float32()*1000), 'f', -1, 64)
	case 4:
		return sign + "0" + drawDigits(random, 3) + "." + drawDigits(random, 22)
	case 5:
		return sign + "1" + drawDigits(random, 3) + pick(random, "e", "E-", "e+", ".5e-", ".250000e+0", ".123456789012E", "ie", ".e") + strconv.Itoa(random.IntN(40)>>random.IntN(3))
	case 6:
		return sign + "1" + drawDigits(random, 11) + pick(random, "", ".", "."+drawDigits(random, 9)) + strings.Repeat("0", random.IntN(9))
	default:
		return sign + drawDigits(random, 4) + pick(random, "0", "7.", ".3") + drawDigits(random, 4)
	}
}

var testFieldNames = []string{
	"a", "ab", "power", "wind_speed", `x\ y`, `x\,y\=z`, `back\slash`, `q"`, "température",
	"exactly_thirty_one_bytes_long_x", "exactly_thirty_two_bytes_long_xy",
	"a_name_that_is_longer_than_the_inline_bytes_1", "a_name_that_is_longer_than_the_inline_bytes_2",
}

func drawLine(random *rand.Rand) string {
	line := pick(random, "", "", " ") + pick(random, "m", `m\ x\,`, `m=\=`) +
		pick(random, "", ",turbine=t1", ",turbine=t2,Farm=f", ",Farm=f,turbine=t2", `,id=ns\=3;i\=1,z\ ="q`) + pick(random, " ", " ", "  ")
	var fields []string
	for index := range testFieldNames {
		if random.IntN(8) == 0 {
			index = random.IntN(len(testFieldNames))
		}
		if random.IntN(3) > 0 || (len(fields) == 0 && index > 10) {
			fields = append(fields, testFieldNames[index]+"="+drawValueText(random))
		}
	}
	return line + strings.Join(fields, ",") + pick(random, " ", " ", "  ") + pick(random, "1", "-1", "0") + pick(random, "", "", drawDigits(random, 18)) +
		pick(random, "\n", "\n", "\r\n", " \n", "\n\n")
}

func TestParserAgreesWithReferenceDecoder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	engine := &ingesttest.Engine{}
	writer := newTestWriter(engine)
	const damage, caseCount = " ,=\"\\\n\r\t.-+eiu0\x00\x7f\xff", 30000
	validCount := 0
	for range caseCount {
		text := []byte(drawLine(random) + drawLine(random))
		switch position := random.IntN(len(text)); random.IntN(5) {
		case 0:
			text[position] = damage[random.IntN(len(damage))]
		case 1:
			text = slices.Insert(text, position, damage[random.IntN(len(damage))])
		case 2:
			text = text[:position]
		}
		if requireAgreement(t, writer, engine, string(text)) {
			validCount++
		}
	}
	if validCount < caseCount/3 || validCount > caseCount*9/10 {
		t.Fatalf("%d of %d cases were valid, expected a mix", validCount, caseCount)
	}
}

var goNumberSyntax = regexp.MustCompile(`[0-9]_[0-9]|=-?0[xX]`)

func FuzzParseLines(f *testing.F) {
	random := rand.New(rand.NewPCG(2, 0))
	for range 20 {
		f.Add(drawLine(random))
	}
	f.Fuzz(func(t *testing.T, text string) {
		engine := &ingesttest.Engine{}
		writer := newTestWriter(engine)
		if err := writer.WriteLines(newRequest("m a=1,b=2,wind_speed=3 1\nm,turbine=t1 a=1 1")); err != nil {
			t.Fatal(err)
		}
		// The reference refuses control characters in comments, and has no limits or byte order mark.
		// It also accepts Go's digit separators and hexadecimal floats, which are not line protocol.
		if strings.ContainsAny(text, "#"+escapeMarker) || goNumberSyntax.MatchString(text) || len(text) > row.MaxFieldNameBytes || bytes.HasPrefix([]byte(text), byteOrderMark) {
			listInvalidLines(t, writer.WriteLines(newRequest(text)))
			return
		}
		requireAgreement(t, writer, engine, text)
	})
}

func TestFloatsAreCorrectlyRounded(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 0))
	for range 1_000_000 {
		mantissa := random.Uint64N(1e19)>>random.IntN(20) | 1
		scale := random.IntN(len(powersOfFive))
		if random.IntN(2) == 0 { // At, or next to, the midpoint of two floats.
			scale = random.IntN(4)
			mantissa = (1<<53|random.Uint64N(1<<53)|1)*powersOfFive[scale] + random.Uint64N(3) - 1
		}
		text := fmt.Sprintf("%de-%d", mantissa, scale)
		expected, err := strconv.ParseFloat(text, 64)
		if actual := divideByPowerOfTen(mantissa, scale); err != nil || actual != math.Float64bits(expected) {
			t.Fatalf("%s = %v, expected %v (error: %v)", text, math.Float64frombits(actual), expected, err)
		}
	}
}

func TestInvalidLinesAreNamedAndValidOnesKept(t *testing.T) {
	lines := []struct{ text, cause string }{
		{"\xef\xbb\xbfm v=1 1", ""},
		{"# a\tcomment", ""},
		{"m v=NaN 2", "value"},
		{"m,t= s=\"x\nm v=99 99\n\" 3", "syntax"},
		{"m s=\"no closing quote 4", "syntax"},
		{"m s=\"x\ny\" 5", ""},
		{"m,_bucket=b v=1 6", "name"},
		{"m,a=1,a=2 v=1 7", "name"},
		{"m v=1 9223372036854775808", "timestamp"},
		{"m v=9223372036854775808i 8", "value"},
		{"m s=\"" + strings.Repeat("x", row.MaxStringBytes+1) + "\" 9", "value"},
		{"m,t=" + strings.Repeat("x", row.MaxKeyBytes) + " v=1 10", "size_limit"},
		{"m " + strings.Repeat("v=1,", MaxLineFields) + "v=1 11", "size_limit"},
		{"m v=2 -9223372036854775808", ""},
	}
	var body string
	var expected []string
	for _, line := range lines {
		if line.cause != "" {
			expected = append(expected, fmt.Sprint(strings.Count(body, "\n")+1, line.cause))
		}
		body += line.text + "\n"
	}
	engine := &ingesttest.Engine{}
	writer := newTestWriter(engine)
	for range 2 {
		var actual []string
		for _, line := range requireClass(t, writer.WriteLines(newRequest(body)), Invalid).Lines {
			actual = append(actual, fmt.Sprint(line.Line, line.Cause))
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("invalid lines = %v, expected %v", actual, expected)
		}
		requireReadings(t, engine, readings{
			{Series: "v{_measurement=m}", Timestamp: 1}:             "1",
			{Series: "s{_measurement=m}", Timestamp: 5}:             `"x\ny"`,
			{Series: "v{_measurement=m}", Timestamp: math.MinInt64}: "2",
		})
	}
	if recent := writer.RecentRejections(nil); len(recent) != 2*len(expected) || recent[len(recent)-1].Text != "m v=NaN 2" {
		t.Fatalf("recent rejections = %v, expected %d, the oldest for the NaN", recent, 2*len(expected))
	}
}

func TestBackslashEscapesAQuoteInAFieldKey(t *testing.T) {
	engine := &ingesttest.Engine{}
	writer := newTestWriter(engine)
	for range 3 { // Each spelling meets the others in the cache.
		for _, test := range [][2]string{{`a\\"b`, `a\"b`}, {`a\"b`, `a"b`}, {`a"b`, `a"b`}, {`\"\\\"`, `"\\"`}} {
			engine.ClearReadings()
			requireWritten(t, writer, newRequest(`m\",t=\" `+test[0]+"=1 1"))
			requireReadings(t, engine, readings{{Series: test[1] + `{_measurement=m\",t=\"}`, Timestamp: 1}: "1"})
		}
	}
}
