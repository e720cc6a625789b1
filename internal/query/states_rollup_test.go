package query_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

const statePeriod = 10 * int64(time.Second)

// stateClusters are two clusters with the same data. The first has rollups, and the second only readings in memtables.
type stateClusters [2]*querytest.Cluster

func (c stateClusters) writeState(timestamp int64, state row.Value) {
	for _, cluster := range c {
		cluster.Write(querytest.MakeKey("farm", "f0", "turbine", "t0"), timestamp, row.NamedField{Name: "status", Value: state})
	}
}

// writeRuns writes long runs of states within times. The exceptions to a run are single readings and gaps.
func (c stateClusters) writeRuns(random *rand.Rand, times row.TimeRange, period int64) {
	values := []row.Value{
		row.IntValue(1), row.IntValue(2), row.FloatValue(1), row.BoolValue(true), row.FloatValue(math.NaN()), stalenessMarker, row.StringValue([]byte("Run")),
	}
	values = values[:len(values)-min(random.IntN(4), 1)]
	state := values[random.IntN(len(values))]
	for timestamp := times.Min; timestamp < times.Max; timestamp += period {
		reading := state
		switch random.IntN(3000) {
		case 0:
			state = values[random.IntN(len(values))]
		case 1, 2, 3:
			reading = values[random.IntN(len(values))]
		case 4:
			timestamp += period << random.IntN(8)
		}
		c.writeState(timestamp, reading)
	}
}

func TestStatesFromRollupsEqualThoseFromReadings(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 3))
			options := querytest.Options{NodeCount: 1, ShardCount: 1}
			clusters := stateClusters{querytest.NewCluster(t, options), querytest.NewCluster(t, options)}
			for start := origin; start < origin+4*day; start += 8 * hour {
				if random.IntN(6) == 0 { // A day may start with nothing but a string.
					clusters.writeState(start+hour, row.StringValue([]byte("Stop")))
				} else {
					clusters.writeRuns(random, row.TimeRange{Min: start, Max: start + 8*hour}, statePeriod)
				}
				earlier := origin + random.Int64N(start+8*hour-origin)
				switch random.IntN(8) {
				case 0:
					clusters.writeState(earlier, row.StringValue([]byte("Late")))
				case 1:
					for _, cluster := range clusters {
						cluster.Delete("status", row.TimeRange{Min: earlier, Max: earlier + 3*hour})
					}
				}
				[]func(){clusters[0].Compact, clusters[0].Compact, clusters[0].Flush, func() {}}[random.IntN(4)]()
				for range 3 {
					clusters.compareStates(t, random)
				}
			}
		})
	}
}

func (c stateClusters) compareStates(t *testing.T, random *rand.Rand) {
	request, aggregation := drawAnalysis(t, random, "status")
	aggregation.MaxGap = []time.Duration{5 * time.Second, 10 * time.Second, 30 * time.Second, 5 * time.Minute}[random.IntN(4)]
	actual, expected := map[rowKey][]float64{}, map[rowKey][]float64{}
	err := errors.Join(
		c[0].Services[0].States(t.Context(), request, aggregation, collectRows(t, actual, stateFunctions)),
		c[1].Services[0].States(t.Context(), request, aggregation, collectRows(t, expected, stateFunctions)))
	requireRows(t, []any{request, aggregation}, err, actual, expected, 0, 0)
}

func TestStatesThatChangeOnBucketEdgesReadNoSegment(t *testing.T) {
	t.Parallel()
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	for offset := int64(0); offset < 2*day; offset += statePeriod {
		cluster.Write(querytest.MakeKey("turbine", "t0"), origin+offset, row.NamedField{Name: "status", Value: row.BoolValue(offset >= day+70*minute)})
	}
	cluster.Compact()
	cluster.FailSegmentAccess(errors.New("a segment was read"))
	request, actual := makeRequest(t, "status"), map[rowKey][]float64{}
	request.Range = row.TimeRange{Min: origin, Max: origin + 2*day - 1}
	aggregation := aggregate.Aggregation{MaxGap: time.Minute, Grouping: &aggregate.Grouping{}}
	err := cluster.Services[0].States(t.Context(), request, aggregation, collectRows(t, actual, stateFunctions))
	requireRows(t, aggregation, err, actual, map[rowKey][]float64{
		{`{_state="false"}`, origin}: {86400 + 4200, 1}, {`{_state="true"}`, origin}: {86400 - 4200, 1},
	}, 0, 0)
}

// BenchmarkStates reports the time per day of one 2 Hz series, by the mean number of changes per day.
func BenchmarkStates(b *testing.B) {
	const dayCount = 30
	for _, changesPerDay := range []int{1, 6, 24, 150} {
		b.Run(fmt.Sprint(changesPerDay), func(b *testing.B) {
			cluster := querytest.NewCluster(b, querytest.Options{NodeCount: 1, ShardCount: 1})
			random, key := rand.New(rand.NewPCG(1, 1)), querytest.MakeKey("turbine", "t0")
			var state int64
			for offset := int64(0); offset < dayCount*day; offset += 500e6 {
				if random.IntN(172_800) < changesPerDay {
					state = (state + 1) % 5
				}
				cluster.Write(key, origin+offset+random.Int64N(20)*1e6, row.NamedField{Name: "status", Value: row.IntValue(state)})
				if offset%day == 0 {
					cluster.Flush()
				}
			}
			cluster.Compact()
			aggregation := aggregate.Aggregation{MaxGap: time.Minute, Bucketing: aggregate.Bucketing{Calendar: aggregate.CalendarMonth}}
			for b.Loop() {
				if err := cluster.Services[0].States(b.Context(), makeRequest(b, "status"), aggregation, discardBuckets); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*dayCount), "µs/day")
		})
	}
}
