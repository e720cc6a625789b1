package directory

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/tools/generator"
)

// placementCase is a fleet, and the order in which its turbines first appear.
type placementCase struct {
	name       string
	fleet      generator.Config
	shardCount int
	// isShuffled means that turbines appear one at a time in random order, instead of with their gateway's first batch.
	isShuffled bool
	// hasLargeFarm joins the farms of the first tenth of the turbines.
	hasLargeFarm bool
	// The limits on placementQuality with the default group size.
	maxShardsPerBatch, maxImbalance float64
}

var placementCases = []placementCase{
	{name: "fleet", fleet: generator.Config{Seed: 1}, shardCount: 120, maxShardsPerBatch: 2, maxImbalance: 1.5},
	{name: "fleet, seed 2", fleet: generator.Config{Seed: 2}, shardCount: 120, maxShardsPerBatch: 2, maxImbalance: 1.5},
	{name: "fleet, seed 3", fleet: generator.Config{Seed: 3}, shardCount: 120, maxShardsPerBatch: 2, maxImbalance: 1.5},
	{name: "fleet in random order", fleet: generator.Config{Seed: 1}, shardCount: 120, isShuffled: true, maxShardsPerBatch: 2, maxImbalance: 1.7},
	{name: "a tenth in one farm", fleet: generator.Config{Seed: 1}, shardCount: 120, hasLargeFarm: true, maxShardsPerBatch: 2, maxImbalance: 1.5},
	{name: "tidy", fleet: generator.Config{Profile: "tidy"}, shardCount: 120, maxShardsPerBatch: 2, maxImbalance: 1.5},
	{name: "narrow", fleet: generator.Config{Profile: "narrow"}, shardCount: 120, maxShardsPerBatch: 2, maxImbalance: 1.5},
	{name: "vibration", fleet: generator.Config{Profile: "vibration"}, shardCount: 120, maxShardsPerBatch: 1, maxImbalance: 15},
	{name: "2,000 turbines", fleet: generator.Config{Seed: 1, Turbines: 2000}, shardCount: 120, maxShardsPerBatch: 2, maxImbalance: 15},
	{name: "300,000 turbines", fleet: generator.Config{Seed: 1, Turbines: 300_000}, shardCount: 1000, maxShardsPerBatch: 2, maxImbalance: 1.5},
}

// placementQuality describes a placement under the true rates, which the directory does not know.
type placementQuality struct {
	shardsPerBatch float64
	// imbalance is the rate of the heaviest shard over the mean.
	imbalance float64
}

func (q placementQuality) String() string {
	return fmt.Sprintf("%.2f; %.2f", q.shardsPerBatch, q.imbalance)
}

func measureQuality(fleet *generator.Fleet, shardCount int, findShard func(*generator.Turbine) topology.ShardID) placementQuality {
	rates := make([]float64, shardCount)
	var batchRate, partRate, totalRate float64
	for _, gateway := range fleet.Gateways {
		shards := map[topology.ShardID]bool{}
		for _, turbine := range gateway.Turbines {
			shard := findShard(turbine)
			shards[shard] = true
			rates[shard] += turbine.ComputeRate()
			totalRate += turbine.ComputeRate()
		}
		batchRate += 1 / gateway.Interval.Seconds()
		partRate += float64(len(shards)) / gateway.Interval.Seconds()
	}
	return placementQuality{partRate / batchRate, slices.Max(rates) * float64(shardCount) / totalRate}
}

func (c placementCase) findKey(turbine *generator.Turbine) sharding.Key {
	key := sharding.Key{Turbine: sharding.HashName([]byte(turbine.Name)), Farm: sharding.HashName([]byte(turbine.Farm))}
	if c.hasLargeFarm && turbine.Name < "t03000" {
		key.Farm = 1
	}
	return key
}

// listDemands returns the demand of each turbine's first batch, in the order of arrival.
func (c placementCase) listDemands(fleet *generator.Fleet) (demands []sharding.Demand) {
	gateways := slices.SortedStableFunc(slices.Values(fleet.Gateways), func(first, second *generator.Gateway) int {
		return cmp.Compare(first.Origin+int64(first.Interval), second.Origin+int64(second.Interval))
	})
	isSeen := map[sharding.Key]bool{}
	var batch generator.Batch
	// Some turbines are missing from the first batches.
	for elapsed := time.Duration(0); len(isSeen) < fleet.Config.Turbines; elapsed += time.Second {
		for _, gateway := range gateways {
			if !slices.ContainsFunc(gateway.Turbines, func(turbine *generator.Turbine) bool { return !isSeen[c.findKey(turbine)] }) {
				continue
			}
			gateway.Fill(&batch, int64(elapsed/time.Second))
			var set sharding.DemandSet
			for _, line := range batch.Rows {
				set.AddRow(c.findKey(line.Turbine), len(line.Fields), line.Timestamp)
			}
			for _, demand := range set.ListDemands() {
				if !isSeen[demand.Key] {
					isSeen[demand.Key] = true
					demands = append(demands, demand)
				}
			}
		}
	}
	if c.isShuffled {
		rand.New(rand.NewPCG(1, 1)).Shuffle(len(demands), func(i, j int) { demands[i], demands[j] = demands[j], demands[i] })
	}
	return demands
}

// TestPlacementIsLocalAndEven logs the table of journal/shard-assignment.md.
func TestPlacementIsLocalAndEven(t *testing.T) {
	for _, c := range placementCases {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			fleet, err := generator.New(c.fleet)
			if err != nil {
				t.Fatal(err)
			}
			demands := c.listDemands(fleet)
			report := fmt.Sprintf("| %s | %v | %v |", c.name,
				measureQuality(fleet, c.shardCount, func(turbine *generator.Turbine) topology.ShardID { return row.ShardOfValue(turbine.Name, c.shardCount) }),
				measureQuality(fleet, c.shardCount, func(turbine *generator.Turbine) topology.ShardID {
					return topology.ShardID(uint64(c.findKey(turbine).Farm) % uint64(c.shardCount))
				}))
			for _, groupSize := range []int{64, DefaultGroupSize, 128, 256} {
				assigned := newTable(c.shardCount)
				for _, demand := range demands {
					assigned.assignKey(demand, &Config{GroupSize: groupSize})
				}
				quality := measureQuality(fleet, c.shardCount, func(turbine *generator.Turbine) topology.ShardID {
					destination, _ := assigned.findDestination(c.findKey(turbine))
					return destination.Shard
				})
				report += fmt.Sprintf(" %v |", quality)
				if groupSize == DefaultGroupSize && (quality.shardsPerBatch > c.maxShardsPerBatch || quality.imbalance > c.maxImbalance) {
					t.Errorf("shards per batch and imbalance are %v, expected at most %v and %v", quality, c.maxShardsPerBatch, c.maxImbalance)
				}
			}
			t.Log(report)
		})
	}
}

func TestReplayGivesTheSameTable(t *testing.T) {
	random, original, replayed := rand.New(rand.NewPCG(1, 1)), newTable(7), newTable(7)
	for range 2000 {
		key := sharding.Key{Turbine: sharding.NameHash(random.IntN(500)), Farm: sharding.NameHash(1 + random.IntN(9))}
		first, _ := original.assignKey(sharding.Demand{Key: key, Weight: random.Uint32N(300)}, &Config{GroupSize: 8})
		if second, _ := original.assignKey(sharding.Demand{Key: key}, &Config{}); first != second || !original.isListed(key.Farm, first.Shard) {
			t.Fatalf("key %v has destinations %v and %v, and its farm has shards %v", key, first, second, original.farms[key.Farm].shards)
		}
	}
	if err := replayed.replayRecords(original.pending); err != nil {
		t.Fatal(err)
	}
	if err := newTable(7).replayRecords(original.pending[:len(original.pending)-1]); err == nil {
		t.Error("truncated records were replayed without an error")
	}
	original.pending = nil
	if !reflect.DeepEqual(original, replayed) {
		t.Error("the replayed table differs from the original")
	}
}

func TestSourceWithoutTurbineGoesToTheFirstShard(t *testing.T) {
	assigned, config := newTable(7), &Config{GroupSize: 1}
	for turbine := range sharding.NameHash(5) {
		assigned.assignKey(sharding.Demand{Key: sharding.Key{Turbine: turbine + 1, Farm: 1}}, config)
	}
	actual, _ := assigned.assignKey(sharding.Demand{Key: sharding.Key{Farm: 1}}, config)
	if shards := assigned.farms[1].shards; len(shards) != 5 || actual.Shard != shards[0] {
		t.Errorf("the farm's own source is on shard %d, expected the first of 5 shards %v", actual.Shard, shards)
	}
}
