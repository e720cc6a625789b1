package generator

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
)

const (
	standardFarmSize = 100
	fleetModelCount  = 30
)

// fleetBuilder lays out the farms of all partitions.
type fleetBuilder struct {
	config       Config
	random       *rand.Rand
	farms        []*Farm
	turbineCount int
}

func (b *fleetBuilder) buildProfile() {
	switch b.config.Profile {
	case "tidy":
		b.buildUniform(newStandardModel(), standardFarmSize)
	case "narrow":
		b.buildUniform(newNarrowModel(), 15) // About 1,000 lines, Telegraf's batch size.
	case "fleet":
		b.buildIrregular()
	case "reconnect":
		b.buildIrregular()
		b.addBacklogs()
	case "vibration":
		b.buildVibration()
	case "history":
		b.buildHistory()
	case "shard":
		b.buildShard()
	}
	identity := b.config
	identity.Partition, identity.PartitionCount, identity.Start = 0, 0, identity.Start.UTC()
	workloadHash := xxh3.HashString(fmt.Sprint(identity))
	for _, farm := range b.farms {
		for index, gateway := range farm.Gateways {
			gateway.name = fmt.Sprintf("%016x-%s-%d", workloadHash, farm.Name, index)
		}
	}
}

// addFarm appends a farm of at most size turbines. selectModel receives the index of a turbine in the fleet.
func (b *fleetBuilder) addFarm(size int, selectModel func(turbineIndex int) *model) *Farm {
	farm := &Farm{Name: fmt.Sprintf("f%03d", len(b.farms))}
	seedKey := hashIndex(0x5eed, b.config.Seed)
	for range min(size, b.config.Turbines-b.turbineCount) {
		turbine := &Turbine{
			Name: fmt.Sprintf("t%05d", b.turbineCount), Farm: farm.Name, model: selectModel(b.turbineCount),
			key: hashIndex(seedKey, uint64(b.turbineCount)), farmKey: hashIndex(^seedKey, uint64(len(b.farms))),
		}
		turbine.linePrefix = formatLinePrefix(turbine)
		farm.Turbines = append(farm.Turbines, turbine)
		b.turbineCount++
	}
	b.farms = append(b.farms, farm)
	return farm
}

// addLiveGateway appends a gateway whose first batch is due within one interval after the start.
func (b *fleetBuilder) addLiveGateway(farm *Farm, turbines []*Turbine, interval time.Duration) {
	for chunk := range slices.Chunk(turbines, cmp.Or(b.config.GatewayTurbines, len(turbines))) {
		// Multiples of the golden ratio spread any number of gateways evenly over the interval.
		_, phase := math.Modf(float64(len(b.farms)+len(farm.Gateways)*1009) * math.Phi)
		origin := b.config.Start.UnixNano() - int64(interval) + 1 + int64(phase*float64(interval-1))
		farm.Gateways = append(farm.Gateways, &Gateway{Turbines: chunk, Interval: interval, Origin: origin})
	}
}

func (b *fleetBuilder) buildUniform(m *model, turbinesPerGateway int) {
	for b.turbineCount < b.config.Turbines {
		farm := b.addFarm(standardFarmSize, func(int) *model { return m })
		for turbines := range slices.Chunk(farm.Turbines, turbinesPerGateway) {
			b.addLiveGateway(farm, turbines, standardPeriod)
		}
	}
}

func (b *fleetBuilder) buildIrregular() {
	models := make([]*model, fleetModelCount)
	for index := range models {
		models[index] = newIrregularModel(b.random, index)
	}
	excessSeries := 0 // Over 67 per turbine.
	drawModel := func(turbineCount int) *model {
		// The better of two draws keeps the fleet near 67 series per turbine for every seed.
		first, second := models[b.random.IntN(len(models))], models[b.random.IntN(len(models))]
		if (len(second.sensors) < len(first.sensors)) == (excessSeries > 0) {
			first = second
		}
		excessSeries += turbineCount * (len(first.sensors) - len(standardSensors))
		return first
	}
	for b.turbineCount < b.config.Turbines {
		// Log-normal sizes: median 50, mean about 100.
		size := min(max(int(50*math.Exp(1.2*b.random.NormFloat64())), 1), 1000, max(b.config.Turbines/8, 1))
		extensionSize := size * b.random.IntN(3) / 5
		original := drawModel(size - extensionSize)
		extension := drawModel(extensionSize)
		extensionStart := b.turbineCount + size - extensionSize
		farm := b.addFarm(size, func(turbineIndex int) *model {
			if turbineIndex < extensionStart {
				return original
			}
			return extension
		})
		intervalMilliseconds := []int{250, 500, 500, 500, 1000, 1000, 2000, 5000}
		if size > 200 {
			intervalMilliseconds = intervalMilliseconds[:6]
		}
		b.addLiveGateway(farm, farm.Turbines, time.Duration(intervalMilliseconds[b.random.IntN(len(intervalMilliseconds))])*time.Millisecond)
	}
}

// addBacklogs gives some farms a second gateway, which uploads the data before the live gateway's first batch.
func (b *fleetBuilder) addBacklogs() {
	const readingsPerBatch = 100_000
	bySize := slices.Clone(b.farms)
	slices.SortStableFunc(bySize, func(x, y *Farm) int { return len(x.Turbines) - len(y.Turbines) })
	first := max(0, min(len(bySize)*2/3, len(bySize)-b.config.BacklogFarms))
	for index, farm := range bySize[first:min(first+b.config.BacklogFarms, len(bySize))] {
		live := farm.Gateways[0]
		interval := min(time.Duration(math.Ceil(readingsPerBatch/live.ComputeRate()))*time.Second, b.config.Backlog)
		tickCount := int64(b.config.Backlog / interval)
		farm.Gateways = append(farm.Gateways, &Gateway{
			Turbines: farm.Turbines, Interval: interval, Origin: live.Origin - tickCount*int64(interval),
			TickCount: tickCount, newestFirst: index%2 == 1,
		})
	}
}

func (b *fleetBuilder) buildVibration() {
	for b.turbineCount < b.config.Turbines {
		m := newVibrationModel(b.random, len(b.farms))
		farm := b.addFarm(2, func(int) *model { return m })
		for turbines := range slices.Chunk(farm.Turbines, 1) {
			b.addLiveGateway(farm, turbines, 2*time.Second)
		}
	}
}

// buildHistory uses the names of the tidy profile. The first farm has all
// sensors; the others have only PrimarySensor.
func (b *fleetBuilder) buildHistory() {
	const day, archivePeriod = 24 * time.Hour, 10 * time.Minute
	fullRateCount := b.config.FullRateSensors
	fullRate := newModel(sampleGroup{standardPeriod, standardSensors[:fullRateCount]}, sampleGroup{archivePeriod, standardSensors[fullRateCount:]})
	allSensors := newModel(sampleGroup{archivePeriod, standardSensors})
	oneSensor := newModel(sampleGroup{archivePeriod, standardSensors[:1]})
	length := time.Duration(b.config.HistoryDays) * day
	origin := b.config.Start.Truncate(archivePeriod).Add(-length).UnixNano()
	addGateways := func(farm *Farm, turbines []*Turbine, turbinesPerGateway int, interval time.Duration) {
		for chunk := range slices.Chunk(turbines, turbinesPerGateway) {
			farm.Gateways = append(farm.Gateways, &Gateway{Turbines: chunk, Interval: interval, Origin: origin, TickCount: int64(length / interval)})
		}
	}
	farm := b.addFarm(standardFarmSize, func(turbineIndex int) *model {
		if turbineIndex < b.config.FullRateTurbines {
			return fullRate
		}
		return allSensors
	})
	split := min(b.config.FullRateTurbines, len(farm.Turbines))
	addGateways(farm, farm.Turbines[:split], 1, time.Hour)
	addGateways(farm, farm.Turbines[split:], 10, day)
	for b.turbineCount < b.config.Turbines {
		farm = b.addFarm(standardFarmSize, func(int) *model { return oneSensor })
		addGateways(farm, farm.Turbines, standardFarmSize, day)
	}
}

// buildShard gives the turbines of the fleet profile a history in time order, with every sample period times
// RateDivisor. Late packets stay late by minutes, as at the full rate.
func (b *fleetBuilder) buildShard() {
	const minInterval, maxDelay = 10 * time.Second, 45 * time.Minute
	b.buildIrregular()
	interval := max(minInterval, standardPeriod*time.Duration(b.config.RateDivisor))
	tickCount := max(int64(time.Duration(b.config.HistoryDays)*24*time.Hour/interval), 1)
	excludedClassCount := 0
	for _, delay := range minimumDelays[1:] {
		if 2*time.Duration(delay)*interval > maxDelay {
			excludedClassCount++
		}
	}
	isScaled := map[*model]bool{}
	for _, farm := range b.farms {
		for _, turbine := range farm.Turbines {
			for i := 0; i < len(turbine.model.groups) && !isScaled[turbine.model]; i++ {
				turbine.model.groups[i].period *= time.Duration(b.config.RateDivisor)
			}
			isScaled[turbine.model] = true
		}
		farm.Gateways = []*Gateway{{
			Turbines: farm.Turbines, Interval: interval, Origin: b.config.Start.UnixNano() - tickCount*int64(interval),
			TickCount: tickCount, excludedClassCount: excludedClassCount,
		}}
	}
}
