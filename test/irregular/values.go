package irregular

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
)

// signal returns the text of a field's next value.
type signal func(random *rand.Rand) string

var edgeValues = strings.Fields(`0 -0 0.0 -0.0 1e21 1e-7 0.000001 999999999999999900000 1e15 1e16 9007199254740993 4.9e-324 2.2250738585072014e-308
	1.7976931348623157e308 -1.7976931348623157e308 0.1 0.30000000000000004 7.119999900000001 99999999.99999999 100000000 1.00000000000000011102230246251565
	8866461766385663 8866461766385664 0.000000000000000000001 123456789012345678 1E3 1e+3 .5 5. 00012.50 16777217 3.4028234663852886e38`)

var otherEdgeValues = strings.Fields(`0i -0i -1i 9223372036854775807i -9223372036854775808i 9007199254740993i 99999999i 100000000i 9999999999999999i
	0u 18446744073709551615u 9223372036854775808u 10000000000000000000u t T true True TRUE f F false False FALSE "" "=1" "'" "a,b=c"`)

func pickRandom[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func formatShortest(value float64) string { return strconv.FormatFloat(value, 'f', -1, 64) }

// newFloatSignal returns one of the shapes for which codecs and printers have special paths. A few of its values have another shape.
func newFloatSignal(random *rand.Rand) signal {
	scale := random.IntN(9)
	step := math.Pow10(random.IntN(10) - 4)
	level := random.NormFloat64() * step * 100
	shapes := []signal{
		func(*rand.Rand) string { return strconv.FormatFloat(level, 'f', scale, 64) },
		func(*rand.Rand) string { return strconv.FormatFloat(level, 'f', scale, 64) },
		func(*rand.Rand) string { return strconv.FormatFloat(level, 'e', 2*scale, 64) },
		func(*rand.Rand) string { return formatShortest(level) },
		func(*rand.Rand) string { return formatShortest(float64(float32(level))) },
		func(*rand.Rand) string { return strconv.FormatFloat(level, 'f', -1, 32) },
		func(*rand.Rand) string { return formatShortest(math.Round(level/step) * 0.1) },
		func(*rand.Rand) string { return formatShortest(math.Round(level / step / 20)) },
		func(*rand.Rand) string { return formatShortest(step) },
		func(random *rand.Rand) string {
			return formatShortest(float64(random.Int64()>>random.IntN(64)) / math.Pow10(random.IntN(23)))
		},
		func(random *rand.Rand) string { // An even exponent is finite.
			return strconv.FormatFloat(math.Float64frombits(random.Uint64()&^(1<<52)), 'g', -1, 64)
		},
		func(random *rand.Rand) string { return pickRandom(random, edgeValues...) },
	}
	usual := pickRandom(random, shapes...)
	exceptionRate := pickRandom(random, 0, 0, 0.002, 0.05)
	return func(random *rand.Rand) string {
		level += random.NormFloat64() * step
		if random.Float64() < exceptionRate {
			return pickRandom(random, shapes...)(random)
		}
		return usual(random)
	}
}

// newOtherSignal returns integers, booleans, strings, or a mixture of all types.
func newOtherSignal(random *rand.Rand) signal {
	counter := random.Int64() >> random.IntN(64)
	shift := random.IntN(64)
	shapes := []signal{
		func(random *rand.Rand) string {
			counter += random.Int64N(3)
			return fmt.Sprint(counter, "i")
		},
		func(random *rand.Rand) string { return fmt.Sprint(int64(random.Uint64())>>shift, "i") },
		func(random *rand.Rand) string { return fmt.Sprint(random.Uint64()>>random.IntN(64), "u") },
		func(random *rand.Rand) string { return strconv.FormatBool(random.IntN(20) == 0) },
		func(random *rand.Rand) string {
			return pickRandom(random, `"Good"`, `"Good"`, `"é \"風\" \\"`, "\"two\nlines\"")
		},
		func(random *rand.Rand) string { return pickRandom(random, otherEdgeValues...) },
		newFloatSignal(random),
	}
	if random.IntN(4) == 0 {
		return func(random *rand.Rand) string { return pickRandom(random, shapes...)(random) }
	}
	return pickRandom(random, shapes...)
}

var stringUnescaper = strings.NewReplacer(`\"`, `"`, `\\`, `\`)

// parseValue returns the value of a text that a signal has produced.
func parseValue(text string) (value any) {
	var err error
	switch last := len(text) - 1; {
	case text[0] == '"':
		value = stringUnescaper.Replace(text[1:last])
	case text[last] == 'i':
		value, err = strconv.ParseInt(text[:last], 10, 64)
	case text[last] == 'u':
		value, err = strconv.ParseUint(text[:last], 10, 64)
	case text[0] > '9':
		value, err = strconv.ParseBool(text)
	default:
		value, err = strconv.ParseFloat(text, 64)
	}
	if err != nil {
		panic(fmt.Sprintf("parse the generated value %q: %v", text, err))
	}
	return value
}
