package codec

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// signal is a seeded source of values with known statistics.
type signal struct {
	name string
	// entropyBits is the entropy rate per value, or 0 if the size has no limit to test.
	entropyBits float64
	newSource   func(random *rand.Rand) func() row.Value
}

func (s signal) generateColumn(seed uint64, count int) *Column {
	next := s.newSource(rand.New(rand.NewPCG(seed, 1)))
	var column Column
	for range count {
		column.Append(next())
	}
	return &column
}

// computeGaussianEntropy returns the entropy of a rounded normal variable, for a deviation of at least 1.
func computeGaussianEntropy(deviation float64) float64 {
	return 0.5 * math.Log2(2*math.Pi*math.E*(deviation*deviation+1.0/12))
}

func computeBinaryEntropy(probability float64) float64 {
	return -probability*math.Log2(probability) - (1-probability)*math.Log2(1-probability)
}

// newRandomWalk returns a source that applies convert to a walk in steps of 0.01.
func newRandomWalk(deviation float64, convert func(random *rand.Rand, value float64) row.Value) func(*rand.Rand) func() row.Value {
	return func(random *rand.Rand) func() row.Value {
		level := float64(20000 + random.IntN(20000))
		return func() row.Value {
			level += math.Round(deviation * random.NormFloat64())
			return convert(random, level/100)
		}
	}
}

func convertExactly(_ *rand.Rand, value float64) row.Value { return row.FloatValue(value) }

func printFloat32(value float64, digitCount int) float64 {
	printed, _ := strconv.ParseFloat(strconv.FormatFloat(float64(float32(value)), 'g', digitCount, 64), 64)
	return printed
}

func newIndependent(next func(random *rand.Rand) row.Value) func(*rand.Rand) func() row.Value {
	return func(random *rand.Rand) func() row.Value {
		return func() row.Value { return next(random) }
	}
}

func roundToHundredths(mantissa float64) row.Value {
	return row.FloatValue(float64(int64(math.Round(mantissa))) / 100)
}

var signals = []signal{
	{"walk", computeGaussianEntropy(1.7), newRandomWalk(1.7, convertExactly)},
	{"wide_walk", computeGaussianEntropy(60), newRandomWalk(60, convertExactly)},
	{"float32_walk", computeGaussianEntropy(5), newRandomWalk(5, func(_ *rand.Rand, value float64) row.Value {
		return row.FloatValue(float64(float32(value)))
	})},
	{"printed8_walk", computeGaussianEntropy(5), newRandomWalk(5, func(_ *rand.Rand, value float64) row.Value {
		return row.FloatValue(printFloat32(value, 8))
	})},
	{"printed9_walk", computeGaussianEntropy(5), newRandomWalk(5, func(_ *rand.Rand, value float64) row.Value {
		return row.FloatValue(printFloat32(value, 9))
	})},
	{"walk_with_nan", computeGaussianEntropy(5) + computeBinaryEntropy(0.02), newRandomWalk(5, func(random *rand.Rand, value float64) row.Value {
		if random.IntN(50) == 0 {
			return row.FloatValue(math.NaN())
		}
		return row.FloatValue(value)
	})},
	{"walk_with_ulp_errors", computeGaussianEntropy(5) + math.Log2(3), newRandomWalk(5, func(random *rand.Rand, value float64) row.Value {
		return row.FloatValue(math.Float64frombits(math.Float64bits(value) + random.Uint64N(3) - 1))
	})},
	{"white_noise", computeGaussianEntropy(4), newIndependent(func(random *rand.Rand) row.Value {
		return roundToHundredths(5000 + 4*random.NormFloat64())
	})},
	{"mean_reverting", computeGaussianEntropy(4), func(random *rand.Rand) func() row.Value {
		var level float64
		return func() row.Value {
			level = 0.6*level + 4*random.NormFloat64()
			return roundToHundredths(5000 + level)
		}
	}},
	// The innovation of a walk with deviation 1 under noise with deviation 5 has deviation 5.52.
	{"noisy_walk", computeGaussianEntropy(5.52), func(random *rand.Rand) func() row.Value {
		var level float64
		return func() row.Value {
			level += random.NormFloat64()
			return roundToHundredths(5000 + level + 5*random.NormFloat64())
		}
	}},
	{"oscillation", 0, func(random *rand.Rand) func() row.Value {
		var phase float64
		return func() row.Value {
			phase += 0.3
			return roundToHundredths(3000*math.Sin(phase) + 3*random.NormFloat64())
		}
	}},
	{"counter", 3, func(random *rand.Rand) func() row.Value {
		total := random.Int64N(1e9)
		return func() row.Value {
			total += 100 + random.Int64N(8)
			return row.IntValue(total)
		}
	}},
	{"state", computeBinaryEntropy(0.02) + 0.02*2, func(random *rand.Rand) func() row.Value {
		var state int64
		return func() row.Value {
			if random.IntN(50) == 0 {
				state = (state + 1 + random.Int64N(4)) % 5
			}
			return row.IntValue(state)
		}
	}},
	{"constant", 0, newIndependent(func(*rand.Rand) row.Value { return row.FloatValue(49.95) })},
	// Fair coin flips take 1 or 1.5 bits: the sample cannot tell which predictor is better.
	{"booleans", 0, newIndependent(func(random *rand.Rand) row.Value { return row.BoolValue(random.IntN(2) == 0) })},
	{"converter_steps", 6, newIndependent(func(random *rand.Rand) row.Value {
		return row.FloatValue(float64(random.IntN(64)) * math.Pi / 4095)
	})},
	// Uniform in [1, 2): every fraction bit is random.
	{"float64_noise", 52, newIndependent(func(random *rand.Rand) row.Value { return row.FloatValue(1 + random.Float64()) })},
	// 23 fraction bits, the sign, and about 2.5 bits for the exponent and the slope of the density.
	{"float32_noise", 26.5, newIndependent(func(random *rand.Rand) row.Value {
		return row.FloatValue(float64(float32(random.NormFloat64())))
	})},
	// One of 16 sequences of 8 codes, at random.
	{"event_codes", 0, func(random *rand.Rand) func() row.Value {
		var sequence, step int64
		return func() row.Value {
			step = (step + 1) % 8
			if step == 0 {
				sequence = random.Int64N(16)
			}
			return row.IntValue((sequence*8 + step) * 7919 % 1009)
		}
	}},
	{"constant_string", 0, newIndependent(func(*rand.Rand) row.Value { return row.StringValue([]byte("OK (0x0)")) })},
	{"messages", 0, newIndependent(func(random *rand.Rand) row.Value {
		return row.StringValue(fmt.Appendf(nil, "brake program %d", random.IntN(40)))
	})},
}

var specialFloatBits = []uint64{
	0, 1 << 63, 1, 1<<63 | 1, 0x7ff0000000000000, 0xfff0000000000000, 0x7ff8000000000000, 0x7ff0000000000002,
	0xffffffffffffffff, 0x7fefffffffffffff, 0x0010000000000000, 0x4340000000000000, 0x47efffffe0000000, 0x36a0000000000000,
}

// generateExtremeValue returns a value of any kind, often at a limit of that kind.
func generateExtremeValue(random *rand.Rand, kind row.Kind) row.Value {
	word := uint64(int64(random.Uint64()) >> random.IntN(64))
	if random.IntN(4) == 0 {
		word = 1<<random.IntN(64) - random.Uint64N(2)
	}
	switch {
	case kind <= row.MaxScale:
		word = uint64(min(max(int64(word), -row.MaxMantissa), row.MaxMantissa))
	case kind == row.KindFloat64 && random.IntN(2) == 0:
		word = specialFloatBits[random.IntN(len(specialFloatBits))]
	case kind == row.KindFloat32:
		word = uint64(uint32(word))
		if math.IsNaN(row.ToFloat64(kind, word)) {
			word = 1 << 31
		}
	case kind == row.KindBool:
		word &= 1
	case kind == row.KindString:
		return row.StringValue(fmt.Appendf(nil, "%*x", random.IntN(3)*100, word)[random.IntN(2):])
	}
	return row.Value{Kind: kind, Bits: word}
}

// generateIrregularColumn returns a signal disturbed by repetitions, other signals and extreme values.
func generateIrregularColumn(random *rand.Rand) *Column {
	count := 1 + random.IntN(1<<random.IntN(14))
	probabilities := []float64{0, 0, 0.002, 0.05, 0.5, 0.95, 1}
	drawProbability := func() float64 { return probabilities[random.IntN(len(probabilities))] }
	repeatProbability, extremeProbability, switchProbability := drawProbability(), drawProbability(), drawProbability()/10
	minKind, kindCount := random.IntN(int(row.KindString)+1), 1+random.IntN(1<<random.IntN(6))
	next := signals[random.IntN(len(signals))].newSource(random)
	var column Column
	value := next()
	for range count {
		switch {
		case random.Float64() < repeatProbability:
		case random.Float64() < extremeProbability:
			value = generateExtremeValue(random, row.Kind(minKind+random.IntN(kindCount))%(row.KindString+1))
		case random.Float64() < switchProbability:
			next = signals[random.IntN(len(signals))].newSource(random)
		default:
			value = next()
		}
		column.Append(value)
	}
	return &column
}
