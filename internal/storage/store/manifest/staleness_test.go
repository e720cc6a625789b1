package manifest

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// Whatever files arrive, a day that once had a file which knows staleness markers is read from such a file.
func TestFinalsThatKnowMarkersOverrideTheOthers(t *testing.T) {
	const dayCount = 12
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		rollups := &RollupSet{}
		var expected [dayCount]bool
		for step := range 8 {
			first, last, knowsMarkers := int64(0), int64(dayCount-1), false
			if step > 0 {
				first = random.Int64N(dayCount)
				last, knowsMarkers = first+random.Int64N(dayCount-first), random.IntN(2) == 0
			}
			added := &Rollup{StoredFile: StoredFile{File: new(segment.File)}}
			added.Info.Days = row.TimeRange{Min: first * segment.Day, Max: (last+1)*segment.Day - 1}
			if knowsMarkers {
				added.Info.SetKnowsMarkers()
				for day := first; day <= last; day++ {
					expected[day] = true
				}
			}
			rollups.InsertFinal(added)
			version := &Version{Rollups: rollups, Floors: segment.Floors{Rollups: math.MinInt64}}
			version.indexMarkers()
			for day := int64(0); day < dayCount; {
				chosen, days := version.ChooseFinal(day * segment.Day)
				for ; day*segment.Day <= days.Max; day++ {
					isRequested := version.ListDaysWithoutMarkers().Overlaps(segment.LocateBucket(day*segment.Day, segment.Day))
					if chosen.Info.KnowsMarkers() != expected[day] || isRequested == expected[day] {
						t.Fatalf("seed %d, step %d: day %d is read from %+v, and requested: %t; expected markers: %t", seed, step, day, chosen.Info, isRequested, expected[day])
					}
				}
			}
		}
	}
}
