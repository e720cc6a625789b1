package segment

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

func TestTimeSetEqualsBitSet(t *testing.T) {
	const size = 40
	random := rand.New(rand.NewPCG(1, 1))
	for _, origin := range []int64{math.MinInt64, -20, math.MaxInt64 - size + 1} {
		var actual TimeSet
		var expected [size]bool
		for range 3000 {
			times, operation := row.TimeRange{Min: origin + random.Int64N(size), Max: origin + random.Int64N(size)}, random.IntN(3)
			actual = []func(TimeSet, row.TimeRange) TimeSet{TimeSet.Add, TimeSet.Remove, TimeSet.Clip}[operation](actual, times)
			for offset, isMember := range expected {
				timestamp := origin + int64(offset)
				isWithin := times.Contains(timestamp)
				expected[offset] = []bool{isMember || isWithin, isMember && !isWithin, isMember && isWithin}[operation]
				if actual.Covers(row.TimeRange{Min: timestamp, Max: timestamp}) != expected[offset] {
					t.Fatalf("after operation %d with %v, the set is %v; expected %d in it: %t", operation, times, actual, timestamp, expected[offset])
				}
			}
			for i := 1; i < len(actual); i++ {
				if actual[i-1].Max >= actual[i].Min-1 {
					t.Fatalf("the ranges of %v have no gap", actual)
				}
			}
		}
	}
}
