package generator

import (
	"math"
	"testing"
)

func TestSubsetResemblesTheFleet(t *testing.T) {
	const divisor = 20
	fleet, err := New(Config{Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	measure := func(fleet *Fleet) []float64 {
		var statistics farmStatistics
		for _, farm := range fleet.Farms {
			statistics.addFarm(farm)
		}
		return []float64{fleet.TotalRate, statistics.turbineCount, statistics.panelSeries}
	}
	whole := measure(fleet)
	subset := fleet.SelectSubset(divisor)
	for index, part := range measure(subset) {
		if math.Abs(part*divisor/whole[index]-1) > 0.1 {
			t.Errorf("figure %d of the subset is %g, expected within 10%% of %g", index, part, whole[index]/divisor)
		}
	}
	for index, gateway := range subset.Gateways {
		if gateway.Index != index {
			t.Fatalf("gateway %d has index %d", index, gateway.Index)
		}
	}
}
