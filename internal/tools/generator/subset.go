package generator

import (
	"math"
	"math/rand/v2"
	"slices"
)

// farmStatistics sums the figures of some farms that decide the cost of their writes and panels.
type farmStatistics struct{ rate, turbineCount, panelSeries float64 }

func (s *farmStatistics) addFarm(farm *Farm) {
	for _, gateway := range farm.Gateways {
		if !gateway.IsBackfill() {
			s.rate += gateway.ComputeRate()
		}
	}
	s.turbineCount += float64(len(farm.Turbines))
	for _, turbine := range farm.Turbines {
		// A farm's panel is as popular as its turbines together.
		s.panelSeries += float64(len(farm.Turbines) * len(turbine.Sensors()))
	}
}

// SelectSubset returns a fleet of whole farms with about 1/divisor of the turbines and of the live rate, and with about
// the same mean size of a farm panel. It reuses the gateways, so f must not be used afterwards.
func (f *Fleet) SelectSubset(divisor int) *Fleet {
	const candidateCount = 2000
	var total farmStatistics
	statistics := make([]farmStatistics, len(f.Farms))
	for index, farm := range f.Farms {
		total.addFarm(farm)
		statistics[index].addFarm(farm)
	}
	random := rand.New(rand.NewPCG(f.Config.Seed, uint64(divisor)))
	var bestIndexes []int
	bestError := math.Inf(1)
	for range candidateCount {
		indexes := random.Perm(len(f.Farms))
		var sum farmStatistics
		for count, index := range indexes {
			farm := statistics[index]
			sum = farmStatistics{sum.rate + farm.rate, sum.turbineCount + farm.turbineCount, sum.panelSeries + farm.panelSeries}
			computeError := func(part, whole float64) float64 { return math.Abs(part*float64(divisor)/max(whole, 1) - 1) }
			if err := computeError(sum.rate, total.rate) + computeError(sum.turbineCount, total.turbineCount) + computeError(sum.panelSeries, total.panelSeries); err < bestError {
				bestError, bestIndexes = err, indexes[:count+1]
			}
		}
	}
	slices.Sort(bestIndexes)
	subset := &Fleet{Config: f.Config, BatchIDs: f.BatchIDs, Gzip: f.Gzip}
	for _, index := range bestIndexes {
		subset.Farms = append(subset.Farms, f.Farms[index])
		subset.Gateways = append(subset.Gateways, f.Farms[index].Gateways...)
		subset.TotalRate += statistics[index].rate
	}
	for index, gateway := range subset.Gateways {
		gateway.Index = index
	}
	return subset
}
