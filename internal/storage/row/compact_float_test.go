package row

import (
	"math/rand/v2"
	"testing"
)

func TestTrimZerosMatchesDivision(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 100_000 {
		factor := int64(PowersOfTen[random.IntN(16)])
		mantissa := (1 + random.Int64N((1<<50)/factor)) * factor * int64(1-2*random.IntN(2))
		scale := random.IntN(int(MaxScale) + 1)
		expected, expectedScale := mantissa, scale
		for expectedScale > 0 && expected%10 == 0 {
			expected /= 10
			expectedScale--
		}
		if actual, actualScale := trimZeros(mantissa, scale); actual != expected || actualScale != expectedScale {
			t.Fatalf("trimZeros(%d, %d) = %d, %d, expected %d, %d", mantissa, scale, actual, actualScale, expected, expectedScale)
		}
	}
}

// BenchmarkCompactFloat converts decimals of up to three places, too many for the branch predictor to learn.
func BenchmarkCompactFloat(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 0))
	numbers := make([]float64, 1<<18)
	for index := range numbers {
		numbers[index] = float64(random.Int64N(2<<random.IntN(20))) / PowersOfTen[random.IntN(4)]
	}
	for index := 0; b.Loop(); index++ {
		CompactFloat(numbers[index%(1<<18)])
	}
}
