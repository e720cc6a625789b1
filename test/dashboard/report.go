package dashboard

import (
	"fmt"
	"math/rand/v2"
)

// reportKinds are the queries of live data that no cache of a panel answers.
var reportKinds = []string{"energy", "counter_rate", "gaps", "export"}

func (w *Workload) drawReport(random *rand.Rand, kind string) *query {
	q := &query{kind: kind, fields: []int{random.IntN(len(fieldNames))}, turbines: pickRandom(random, w.farms...).turbines}
	if random.IntN(2) == 0 {
		q.turbines = []*turbine{pickRandom(random, w.turbines...)}
	}
	selector := w.formatSelector(q.turbines, q.fields)
	now := w.getQueryTime()
	step := pickRandom(random, day, hour, 10*minute, minute, 10*second)
	switch kind {
	case "energy":
		// No value holds past the server's clock, so the range ends before it.
		q.function = pickRandom(random, weightedFunctions...)
		step = min(step, hour)
		if random.IntN(2) == 0 {
			q.setSteps(selector, now-2*second-step, step)
		} else {
			q.setRange(selector, now-2*second, 30*step)
		}
		q.setWeights(random, pickRandom(random, 2*second, 10*second, minute, 10*minute, hour))
	case "counter_rate":
		q.usesPromQL = true
		q.function = pickRandom(random, counterFunctions...)
		q.setSteps(selector, now, step)
	case "gaps":
		q.setRange(selector, now, 30*step)
		q.function = gapFunction
		q.endpoint = "gaps"
		q.setMaxGap(pickRandom(random, 10*second, minute, 10*minute))
	default:
		if random.IntN(2) == 0 {
			q.setRange(selector, now, 10*minute)
		} else {
			q.function = drawFunction(random)
			q.setSteps(selector, now, step)
		}
		q.parameters.Set("format", pickRandom(random, "csv", "parquet", "arrow"))
		if random.IntN(2) == 0 {
			q.parameters.Set("layout", "wide")
			if q.function == "" && len(q.turbines) == 1 {
				q.fields = allFields
				q.parameters.Set("match[]", w.formatSelector(q.turbines, q.fields))
			}
		}
	}
	return q
}

func (q *query) setMaxGap(maxGap int64) {
	q.maxGap = maxGap
	q.parameters.Set("max_gap", fmt.Sprintf("%dms", maxGap))
}

func (q *query) setWeights(random *rand.Rand, maxGap int64) {
	q.setMaxGap(maxGap)
	q.isLinear = random.IntN(2) == 0
	if q.isLinear {
		q.parameters.Set("interpolation", "linear")
	}
	q.parameters.Set("format", pickRandom(random, "json", "json", "csv", "parquet", "arrow"))
}
