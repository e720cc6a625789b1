package promapi

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

var longWindowFormats = []string{
	"rate(%s)", "increase(%s)", "delta(%s)", "irate(%s)", "idelta(%s)", "changes(%s)", "resets(%s)", "deriv(%s)", "predict_linear(%s, 600)",
	"first_over_time(%s)", "ts_of_first_over_time(%s)", "ts_of_last_over_time(%s)", "ts_of_min_over_time(%s)", "ts_of_max_over_time(%s)",
	"mad_over_time(%s)", "quantile_over_time(0, %s)", "quantile_over_time(0.01, %s)", "quantile_over_time(0.5, %s)", "quantile_over_time(0.93, %s)",
	"quantile_over_time(1, %s)", "absent_over_time(%s)", "sum(changes(%s))",
}

// newBurstFixture has series that begin with a burst of readings, which makes every window over a few minutes a long one.
// Turbine 0 then has more readings than one band of a quantile. The others are sparse, so that windows have few points or none.
func newBurstFixture(t *testing.T, seed uint64) *fixture {
	random := rand.New(rand.NewPCG(seed, 1))
	f := &fixture{random: random, cluster: querytest.NewCluster(t, querytest.Options{NodeCount: 2, ShardCount: 2}), origin: time.Unix(-3600, 0)}
	counter := 0.0
	generators := []func(index int) row.Value{
		func(index int) row.Value { return row.FloatValue(random.NormFloat64() + float64(index)/20_000 - 2) },
		func(index int) row.Value { return row.IntValue(int64(index / 40_000 * random.IntN(2))) }, // Ties that exceed a band.
		func(int) row.Value { return row.FloatValue(1000 + float64(random.IntN(5000))*0x1p-43) },  // Neighboring floats.
		func(int) row.Value {
			counter += float64(random.IntN(3)) / 10
			if random.IntN(500) == 0 {
				counter = 0
			}
			return row.FloatValue(counter)
		},
		func(int) row.Value { return f.drawReading(random.IntN(3), true) },
		func(int) row.Value { return row.FloatValue(2.5) },
		func(index int) row.Value {
			return row.FloatValue(pickItem(random, math.NaN(), math.NaN(), float64(index%2)))
		},
	}
	for series, generate := range generators {
		f.metrics = append(f.metrics, labels.FromStrings("__name__", fmt.Sprint("sensor", series), "turbine", fmt.Sprint("t", series/3)))
		f.samples = append(f.samples, map[int64]float64{})
		for index, elapsed := 0, int64(0); elapsed < 2*time.Hour.Milliseconds(); index++ {
			reading, millisecond := generate(index), f.origin.UnixMilli()+elapsed
			if series == 4 && index%2 == 0 { // The next reading is in the same millisecond, and replaces it.
				writeReading(f.cluster, f.metrics[series], millisecond*1e6, row.IntValue(-99))
				writeReading(f.cluster, f.metrics[series], millisecond*1e6+1, reading)
				f.recordSample(series, millisecond, reading)
			} else {
				f.writeSample(series, millisecond, reading)
			}
			switch {
			case index < 9000:
				elapsed++
			case series < 3:
				elapsed += pickItem[int64](random, 50, 100)
			default:
				elapsed = elapsed/1000*1000 + pickItem[int64](random, 1000, 1000, 1000, 1000, 1000, 60_000, 60_000, 600_000)
			}
		}
		if series == 5 { // The last series stays in the memtable.
			f.cluster.Compact()
		}
	}
	f.buildModel()
	return f
}

func TestLongWindowsMatchEngine(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			f, pointCount := newBurstFixture(t, seed), 0
			for _, format := range longWindowFormats {
				for round := range 8 {
					selector, stepCount := pickItem(f.random, `{turbine="t1"}`, `{turbine=~"t1|t2"}`), 40
					window, step := pickItem(f.random, "5m", "10m", "1h", "61m1s"), pickItem(f.random, time.Second, time.Minute, 5*time.Minute, 7*time.Minute)
					if round == 0 {
						selector, stepCount = `{turbine="t0"}`, 3
						window, step = pickItem(f.random, "90m", "2h"), pickItem(f.random, 10*time.Second, 20*time.Minute, 2*time.Hour)
					}
					length, _ := time.ParseDuration(window)
					start := f.origin.Add(length - pickItem(f.random, 0, time.Millisecond, time.Minute))
					request := Request{Expression: fmt.Sprintf(`label_replace(`+format+`, "sensor", "$1", "__name__", "(.*)")`, selector+"["+window+"]"), Start: start}
					if round != 1 {
						request.Step, request.End = step, start.Add(step*time.Duration(stepCount))
					}
					// These add up their terms in another order than Prometheus.
					f.minTolerance = map[string]float64{"rate(%s)": 1e-12, "increase(%s)": 1e-12, "deriv(%s)": 1e-9, "predict_linear(%s, 600)": 1e-9}[format]
					pointCount += f.compareRequest(t, request)
				}
			}
			// The first window's band has all its points, and overflows as the windows fill.
			start := f.origin.Add(10 * time.Minute)
			f.compareRequest(t, Request{Expression: "quantile_over_time(0.3, sensor0[2h])", Start: start, End: start.Add(2 * time.Hour), Step: 30 * time.Minute})
			if pointCount < 5000 {
				t.Errorf("the answers have %d points, too few to show anything", pointCount)
			}
		})
	}
}

func TestLongWindowsNeedBoundedMemory(t *testing.T) {
	const pointCount = 400_000 // They would take 19 MB, and a query may use 8 MiB.
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 2, ShardCount: 1, MemoryBytes: 16 << 20})
	for index := range int64(pointCount + 1) {
		writeReading(cluster, labels.FromStrings("__name__", "energy", "turbine", "t0"), index*5e8, row.IntValue(index))
	}
	cluster.Compact()
	engine := NewEngine(cluster.Services[1])
	expectedValues := map[string]float64{
		"increase(%s)": pointCount, "changes(%s)": pointCount - 1, "deriv(%s)": 2, "quantile_over_time(0.5, %s)": pointCount/2 + 0.5, "mad_over_time(%s)": pointCount / 4,
	}
	for _, format := range longWindowFormats {
		result := executeRequest(t, engine, Request{Expression: fmt.Sprintf(format, "energy[200000s]"), Start: time.Unix(pointCount/2, 0)})
		if result.Err != nil {
			t.Errorf("%s: %v", format, result.Err)
		} else if expected, isKnown := expectedValues[format]; isKnown && !areClose(convertResult(result)[0].Floats[0].F, expected, 1e-12) {
			t.Errorf("%s = %v, expected %v", format, result, expected)
		}
	}
}
