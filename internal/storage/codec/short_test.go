package codec

import (
	"math/rand/v2"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

func TestShortDecimalColumnsRoundTrip(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	encoder, decoder := new(Encoder), new(Decoder)
	for range 50_000 {
		var column Column
		stepBits, mantissa := random.IntN(27), random.Int64N(1<<40)-1<<39
		for range 1 + random.IntN(maxShortCount+2) {
			mantissa += (random.Int64N(2<<stepBits) - 1<<stepBits) >> (random.IntN(2) * random.IntN(stepBits+1))
			column.Append(row.Value{Kind: 2, Bits: uint64(mantissa)})
		}
		requireRoundTrip(t, encoder, decoder, &column)
	}
}
