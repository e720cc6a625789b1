package values_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
)

// The limits of docs/reference/write-api.md.
const (
	maxFieldCount    = 65_536
	maxStringBytes   = 64 << 10
	maxFieldKeyBytes = 1 << 10
	maxSourceBytes   = 16 << 10
	maxLineBytes     = 15 << 20
	minTimestamp     = math.MinInt64 + 2
	maxTimestamp     = math.MaxInt64 - 1
)

const (
	baseTimestamp = 1_700_000_000e9
	// requestBytes is the size from which a request takes no further line.
	requestBytes = 2 << 20
)

var (
	nameEscaper   = strings.NewReplacer(",", `\,`, " ", `\ `, "=", `\=`)
	stringEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

	extremeTimestamps = []int64{minTimestamp, minTimestamp + 1, -1 << 62, -1e9, -1, 0, 1, 1 << 53, 1 << 62, maxTimestamp - 1, maxTimestamp}
	extremeValues     = []any{
		0.0, math.Copysign(0, -1), math.MaxFloat64, -math.MaxFloat64, math.SmallestNonzeroFloat64, 0x1p-1022, 0x1p53, 0x1p53 + 2, 0x1p63, 1e22, 1e23, 1e-22, 0.1,
		float64(float32(0.1)), float64(math.MaxFloat32), int64(math.MinInt64), int64(math.MaxInt64), int64(0), int64(-1), int64(1<<53 + 1),
		uint64(0), uint64(1 << 63), uint64(math.MaxUint64), true, false, "", " ", "1.5", "true", "NaN", "=1+1", "'", `\`, `"`, "\n",
	}
	// No fragment ends in a carriage return, which encoding/csv drops before a newline.
	textFragments = []string{"a", "Z9", " ", ",", `"`, `\`, `\n`, "\n", "\rx", "\t", "\x00", "\x1f", "\x7f", "'", "-", "<&>", "é", "\u2028", "\ufeff", "😀"}
)

type source struct{ turbine, note string }

type field struct {
	name  string
	value any // A float64, int64, uint64, bool or string.
}

type seriesKey struct {
	source
	field string
}

type readingKey struct {
	seriesKey
	timestamp int64
}

// generator builds write requests, and the readings that they leave.
type generator struct {
	random   *rand.Rand
	requests [][]byte
	expected map[readingKey]any
}

func pickRandom[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func appendValue(line []byte, value any) []byte {
	switch value := value.(type) {
	case float64:
		return strconv.AppendFloat(line, value, 'g', -1, 64)
	case int64:
		return append(strconv.AppendInt(line, value, 10), 'i')
	case uint64:
		return append(strconv.AppendUint(line, value, 10), 'u')
	case string:
		return fmt.Appendf(line, `"%s"`, stringEscaper.Replace(value))
	}
	return fmt.Append(line, value)
}

func (g *generator) addLine(origin source, timestamp int64, fields ...field) {
	line, separator := fmt.Appendf(nil, "m,note=%s,turbine=%s", nameEscaper.Replace(origin.note), origin.turbine), byte(' ')
	for _, current := range fields {
		line = appendValue(fmt.Appendf(append(line, separator), "%s=", nameEscaper.Replace(current.name)), current.value)
		g.expected[readingKey{seriesKey{origin, current.name}, timestamp}], separator = current.value, ','
	}
	line = fmt.Appendf(line, " %d\n", timestamp)
	if last := len(g.requests) - 1; last >= 0 && len(g.requests[last])+len(line) <= requestBytes && g.random.IntN(3000) > 0 {
		g.requests[last] = append(g.requests[last], line...)
	} else {
		g.requests = append(g.requests, line)
	}
}

// drawText returns sizeBytes of text that needs escaping in every format.
func (g *generator) drawText(sizeBytes int) string {
	var text strings.Builder
	for fragment := ""; text.Len()+len(fragment) <= sizeBytes; fragment = pickRandom(g.random, textFragments...) {
		text.WriteString(fragment)
	}
	return text.String() + strings.Repeat("x", sizeBytes-text.Len())
}

// drawLetters returns sizeBytes of text that needs no escaping, and hardly compresses.
func (g *generator) drawLetters(sizeBytes int) string {
	letters := make([]byte, sizeBytes)
	for index := range letters {
		letters[index] = byte('A' + g.random.IntN(26) + 32*g.random.IntN(2))
	}
	return string(letters)
}

func (g *generator) drawValue(kind int) any {
	switch kind {
	case 0:
		return math.Float64frombits(g.random.Uint64() &^ (1 << 52)) // An even exponent is finite.
	case 1:
		return float64(g.random.Int64()>>g.random.IntN(64)) / math.Pow10(g.random.IntN(23))
	case 2:
		return int64(g.random.Uint64()) >> g.random.IntN(64)
	case 3:
		return g.random.Uint64() >> g.random.IntN(64)
	case 4:
		return g.drawText(g.random.IntN(20))
	case 5:
		return g.random.IntN(2) == 0
	}
	return pickRandom(g.random, extremeValues...)
}

func (g *generator) drawAnyValue() any { return g.drawValue(g.random.IntN(8)) }

// drawTimestamp returns one of secondCount seconds, so that later lines correct earlier ones.
func (g *generator) drawTimestamp(secondCount int64) int64 {
	return baseTimestamp + g.random.Int64N(secondCount)*1e9
}

func (g *generator) addExtremeValues() {
	for range 300 {
		timestamp := pickRandom(g.random, pickRandom(g.random, extremeTimestamps...), -g.random.Int64N(math.MaxInt64-1), g.drawTimestamp(50))
		var fields []field
		for range 1 + g.random.IntN(4) { // A line may repeat a field.
			kind := g.random.IntN(8)
			fields = append(fields, field{fmt.Sprint("kind", kind), g.drawValue(kind)})
		}
		g.addLine(source{"extreme", "a"}, timestamp, fields...)
	}
}

func (g *generator) addLongNames() {
	origin := source{"names", strings.Repeat(`é, ="`, (maxSourceBytes-64)/6)}
	for range 10 {
		name := fmt.Sprint(pickRandom(g.random, "=", "a b,", "😀", "'"), g.random.IntN(3))
		g.addLine(origin, g.drawTimestamp(5), field{name + strings.Repeat("k", maxFieldKeyBytes-len(name)), g.drawAnyValue()}, field{name, g.drawAnyValue()})
	}
}

func (g *generator) addSparseLines() {
	for range 1500 {
		g.addLine(source{"sparse", "a"}, g.drawTimestamp(100), field{fmt.Sprint("s", g.random.IntN(2500)), g.drawAnyValue()})
	}
}

// addTypeChanges writes more rows than a block has, with runs of one type.
func (g *generator) addTypeChanges() {
	start, kind := g.drawTimestamp(2000), 0
	for index := range int64(8500) {
		if g.random.IntN(1000) == 0 {
			kind = g.random.IntN(7)
		}
		g.addLine(source{"changing", "a"}, start+index*1e9, field{"v", g.drawValue(kind)})
	}
}

// addLongStrings writes many short strings and a run of long ones to a series, so that their mean size says nothing about a block's.
func (g *generator) addLongStrings() {
	origin, start := source{"strings", "a"}, g.drawTimestamp(3000)
	for index := range int64(2000) {
		g.addLine(origin, start+index*1e9, field{"text", "ok"})
	}
	text := g.drawText(maxStringBytes)
	for index, timestamp := int64(0), g.drawTimestamp(3000); index < 60; index++ {
		if g.random.IntN(10) == 0 {
			text = pickRandom(g.random, g.drawText, g.drawLetters)(maxStringBytes - g.random.IntN(2))
		}
		g.addLine(origin, timestamp+index, field{"text", text})
	}
}

// addLargestLine writes a line of nearly maxLineBytes, and corrects some of its fields.
func (g *generator) addLargestLine() {
	origin, text := source{"largest", "a"}, g.drawLetters(maxStringBytes)
	fields := make([]field, maxLineBytes/maxStringBytes-1)
	for index := range fields {
		if g.random.IntN(20) == 0 {
			text = g.drawLetters(maxStringBytes)
		}
		fields[index] = field{fmt.Sprint("l", index), text}
	}
	g.addLine(origin, baseTimestamp, fields...)
	for range 20 {
		g.addLine(origin, g.drawTimestamp(2), field{pickRandom(g.random, fields...).name, g.drawAnyValue()})
	}
}

// addWidestLine writes a line of maxFieldCount fields, and lines with few of them.
func (g *generator) addWidestLine() {
	origin, fields := source{"widest", "a"}, make([]field, maxFieldCount)
	for index := range fields {
		fields[index] = field{fmt.Sprint("w", index), g.drawAnyValue()}
	}
	g.addLine(origin, baseTimestamp+1e9, fields...)
	for range 10 {
		start := g.random.IntN(maxFieldCount - 3000)
		g.random.Shuffle(3000, func(a, b int) {
			fields[start+a].value, fields[start+b].value = fields[start+b].value, fields[start+a].value
		})
		g.addLine(origin, g.drawTimestamp(3), fields[start:start+1+g.random.IntN(3000)]...)
	}
	for range 6000 {
		g.addLine(origin, g.drawTimestamp(2000), pickRandom(g.random, fields...), pickRandom(g.random, fields...))
	}
}

// generateRequests returns lines of every small shape, and of the large shape with the index largeShape modulo their number.
func (g *generator) generateRequests(largeShape int) [][]byte {
	large := []func(){g.addLongStrings, g.addLargestLine, g.addWidestLine}
	shapes := []func(){g.addExtremeValues, g.addLongNames, g.addSparseLines, g.addTypeChanges, large[largeShape%len(large)]}
	g.requests = nil
	for _, index := range g.random.Perm(len(shapes)) {
		shapes[index]()
	}
	return g.requests
}
