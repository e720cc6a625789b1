package query_test

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// writeDenseReadings writes series that get rollups of every level: one on an exact clock and one with jitter,
// with outages from seconds to hours.
func (m model) writeDenseReadings(cluster *querytest.Cluster, random *rand.Rand, times row.TimeRange) {
	const period = 10 * int64(time.Second)
	for turbine := range int64(2) {
		key := querytest.MakeKey("farm", "f1", "turbine", fmt.Sprint("t", turbine))
		for timestamp := times.Min; timestamp <= times.Max; timestamp += period {
			if random.IntN(1000) == 0 {
				timestamp += period << random.IntN(11)
			}
			value := row.FloatValue(float64(random.IntN(12000)) / 100)
			m.write(cluster, key, []string{"power", "yaw"}[turbine], timestamp+turbine*random.Int64N(2e6), value)
		}
	}
}

// drawRollupQuery returns a query of any function whose edges are multiples of 10 minutes.
func drawRollupQuery(t *testing.T, random *rand.Rand) (query.Request, aggregate.Aggregation) {
	request := makeRequest(t, []string{"power", "yaw"}[random.IntN(2)])
	resolution := []int64{10 * minute, hour, day}[random.IntN(3)]
	request.Range.Min = origin + random.Int64N(3*day)/resolution*resolution
	request.Range.Max = request.Range.Min + (1+random.Int64N(3*day)/resolution)*resolution - 1
	aggregation := aggregate.Aggregation{
		Bucketing: []aggregate.Bucketing{
			{}, {Step: 10 * minute}, {Step: hour}, {Step: day}, {Step: 8 * hour, Offset: 20 * minute},
			{Calendar: aggregate.CalendarDay, Zone: "Asia/Kolkata"}, {Calendar: aggregate.CalendarMonth, Zone: "Europe/Paris"},
		}[random.IntN(7)],
	}
	for _, function := range random.Perm(int(aggregate.FunctionCoverage) + 1)[:1+random.IntN(4)] {
		aggregation.Functions = append(aggregation.Functions, aggregate.Function(function))
	}
	if slices.ContainsFunc(aggregation.Functions, aggregate.Function.IsTimeWeighted) {
		aggregation.MaxGap = []time.Duration{time.Minute, 10 * time.Minute, 2 * time.Hour}[random.IntN(3)]
		aggregation.Linear = random.IntN(2) == 0
	}
	return request, aggregation
}

func TestEveryFunctionMatchesModelThroughRollups(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 0))
	cluster, written := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1}), model{}
	applyDeletion := func(times row.TimeRange) {
		command, err := store.EncodeDeletion([]string{`{farm="f1"}`}, times)
		if err != nil {
			t.Fatal(err)
		}
		cluster.ApplyEverywhere(command)
		for _, series := range written {
			maps.DeleteFunc(series.values, func(timestamp int64, _ row.Value) bool { return times.Contains(timestamp) })
		}
	}
	for _, step := range []struct {
		name  string
		apply func()
	}{
		{"the newest days", func() {
			written.writeDenseReadings(cluster, random, row.TimeRange{Min: origin + 2*day, Max: origin + 4*day})
		}},
		{"a backfill", func() { written.writeDenseReadings(cluster, random, row.TimeRange{Min: origin, Max: origin + 2*day}) }},
		{"corrections", func() {
			written.writeDenseReadings(cluster, random, row.TimeRange{Min: origin + day - hour, Max: origin + day + minute})
		}},
		{"a deletion", func() { applyDeletion(row.TimeRange{Min: origin + day + 7*minute, Max: origin + day + 5*hour + 1}) }},
		{"retention", func() {
			directions, _ := store.NewDirections([]string{"power"})
			cluster.ApplyEverywhere(store.EncodeDirections(directions))
			cluster.ApplyEverywhere(store.EncodeRetention(origin+3*day, math.MinInt64))
		}},
		{"a deletion of an expired day", func() { applyDeletion(row.TimeRange{Min: origin + 2*day, Max: origin + 3*day - 1}) }},
	} {
		step.apply()
		for _, state := range []string{"in the memtable", "in rollups"} {
			t.Run(step.name+" "+state, func(t *testing.T) {
				for range 12 {
					request, aggregation := drawRollupQuery(t, random)
					written.requireAggregates(t, cluster.Services[0], request, aggregation)
				}
			})
			cluster.Compact()
		}
	}
}

func TestExpiredReadingsExplainWhatTheyCannotAnswer(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	model{}.writeDenseReadings(cluster, rand.New(rand.NewPCG(6, 0)), row.TimeRange{Min: origin, Max: origin + hour})
	cluster.ApplyEverywhere(store.EncodeRetention(origin+day, math.MinInt64))
	cluster.Compact()
	for expected, aggregation := range map[string]aggregate.Aggregation{
		"retention set --directions": {Functions: []aggregate.Function{aggregate.FunctionCircularMean}},
		"max_gap below 1m":           {Functions: []aggregate.Function{aggregate.FunctionIntegral}, MaxGap: time.Second},
	} {
		err := cluster.Services[0].Aggregate(t.Context(), makeRequest(t, "power"), aggregation, func(*query.Series, []aggregate.Bucket) error { return nil })
		if !errors.Is(err, query.ErrInvalid) || !strings.Contains(err.Error(), expected) {
			t.Errorf("%v gave the error %v, expected one with %q", aggregation.Functions, err, expected)
		}
	}
}

// TestSlowFieldsOfFastSource reads blocks whose slow fields the store decodes together. The constant field of
// the second source is small but has a value in every row, so it must not be taken for a slow one.
func TestSlowFieldsOfFastSource(t *testing.T) {
	cluster, written, random := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1}), model{}, rand.New(rand.NewPCG(1, 0))
	for _, turbine := range []string{"t1", "t2"} {
		key := querytest.MakeKey("turbine", turbine)
		for second := range int64(20_000) {
			timestamp := origin + second*1e9
			written.write(cluster, key, "fast", timestamp, row.FloatValue(random.Float64()))
			for _, name := range []string{"slow_a", "slow_b", "slow_c"} {
				if second == 0 || random.IntN(600) == 0 {
					written.write(cluster, key, name, timestamp, row.IntValue(random.Int64N(100)))
					written.write(cluster, key, "slow_text", timestamp, row.StringValue([]byte(name)))
				}
			}
			if turbine == "t2" {
				written.write(cluster, key, "state", timestamp, row.IntValue(1))
			}
		}
	}
	cluster.Compact()
	written.write(cluster, querytest.MakeKey("turbine", "t1"), "slow_b", origin, row.IntValue(-1))
	for _, selector := range []string{`{turbine!=""}`, `{__name__=~"s.*"}`, `{__name__=~"slow_(b|text)"}`} {
		selectors, _ := query.ParseSelectors([]string{selector})
		requireCompleteReadings(t, cluster.Services[0], written, query.Request{Selectors: selectors, Range: row.AllTime})
	}
}
