package generator

import (
	"slices"
	"strconv"
	"time"
)

// Gateway sends one batch per tick, for ticks 0, 1, 2 and so on.
//
// The readings that one turbine takes during one tick's window form a packet.
// A packet normally travels in that tick's batch; Route gives the exceptions.
type Gateway struct {
	Index     int // The position in Fleet.Gateways.
	Turbines  []*Turbine
	Origin    int64         // Start of the earliest window, in Unix nanoseconds.
	Interval  time.Duration // Length of each window.
	TickCount int64         // The number of batches of a backfill gateway; 0 for a live one, which never ends.

	name        string
	newestFirst bool
	// excludedClassCount is the number of the longest classes of delay that no packet has.
	excludedClassCount int
}

// Route says which batches carry a packet.
type Route struct {
	FirstTick  int64 // The packet's own tick, or a greater one if the packet is late.
	RepeatTick int64 // The tick of a retransmission, or -1.
	Corrected  bool  // The retransmission changes some values.
}

// The probabilities of a packet's exceptional routes, in 1/1024. They add up to 5%.
const (
	lateRate       = 21
	repeatRate     = 20
	correctionRate = 10
)

// minimumDelays lists the classes of delay in ticks. Each turbine has one delay
// per class, less than twice the minimum, so Fill inspects few earlier packets.
var minimumDelays = [...]int64{2, 4, 8, 16, 64, 256}

func computeDelay(turbine *Turbine, class int) int64 {
	return minimumDelays[class] + int64(turbine.key>>(8*class))&(minimumDelays[class]-1)
}

// IsBackfill reports whether the gateway uploads a finite range of old data.
func (g *Gateway) IsBackfill() bool { return g.TickCount > 0 }

// ComputeRate returns the mean readings per second of data time, retransmissions included.
func (g *Gateway) ComputeRate() float64 {
	var rate float64
	for _, turbine := range g.Turbines {
		rate += turbine.model.computeRate()
	}
	return rate * (1 + (repeatRate+correctionRate)/1024.0)
}

// FormatBatchID returns an ID that no other batch of any workload has.
func (g *Gateway) FormatBatchID(tick int64) string {
	return g.name + "-" + strconv.FormatInt(tick, 10)
}

// Route returns the route of the packet of turbine and tick.
func (g *Gateway) Route(turbine *Turbine, tick int64) Route {
	hash := hashIndex(turbine.key^0x7007e, uint64(tick))
	draw := hash & 1023
	if draw >= lateRate+repeatRate+correctionRate {
		return Route{FirstTick: tick, RepeatTick: -1}
	}
	laterTick := tick + computeDelay(turbine, int(hash>>32)%(len(minimumDelays)-g.excludedClassCount))
	switch {
	case g.IsBackfill() && laterTick >= g.TickCount:
		return Route{FirstTick: tick, RepeatTick: -1}
	case draw < lateRate:
		return Route{FirstTick: laterTick, RepeatTick: -1}
	default:
		return Route{FirstTick: tick, RepeatTick: laterTick, Corrected: draw >= lateRate+repeatRate}
	}
}

// Fill replaces the contents of batch with the batch of tick. The batch is
// empty if all of its packets are late.
func (g *Gateway) Fill(batch *Batch, tick int64) {
	batch.Reset()
	for _, turbine := range g.Turbines {
		for class := len(minimumDelays) - g.excludedClassCount - 1; class >= 0; class-- {
			earlierTick := tick - computeDelay(turbine, class)
			if earlierTick < 0 {
				continue
			}
			if route := g.Route(turbine, earlierTick); route.FirstTick == tick || route.RepeatTick == tick {
				g.AppendPacket(batch, turbine, earlierTick, route.Corrected)
				if route.Corrected && !slices.Contains(batch.CorrectedTicks, earlierTick) {
					batch.CorrectedTicks = append(batch.CorrectedTicks, earlierTick)
				}
			}
		}
		if g.Route(turbine, tick).FirstTick == tick {
			g.AppendPacket(batch, turbine, tick, false)
		}
	}
}

// AppendPacket appends the rows of the packet of turbine and tick to batch.
// The corrected form has the same rows and fields, and changes about a quarter of the values.
func (g *Gateway) AppendPacket(batch *Batch, turbine *Turbine, tick int64, corrected bool) {
	if g.newestFirst {
		tick = g.TickCount - 1 - tick
	}
	windowStart := g.Origin + tick*int64(g.Interval)
	firstRow := len(batch.Rows)
	for index := range turbine.model.groups {
		group := &turbine.model.groups[index]
		period := int64(group.period)
		var clockOffset int64
		if unit := int64(turbine.model.jitterUnit); unit > 0 {
			clockOffset = int64(turbine.key>>1) % (period / unit) * unit
		}
		sample := (windowStart - clockOffset + period - 1) / period
		for ; sample*period+clockOffset < windowStart+int64(g.Interval); sample++ {
			batch.appendSample(turbine, group, uint64(sample), sample*period+clockOffset, corrected)
		}
	}
	if g.newestFirst {
		slices.Reverse(batch.Rows[firstRow:])
	}
}

// ComputeEnd returns an exclusive upper bound on the timestamps of the gateway's
// first tickCount batches, in Unix nanoseconds.
func (g *Gateway) ComputeEnd(tickCount int64) int64 {
	return g.Origin + max(tickCount, g.TickCount)*int64(g.Interval) + int64(maximumJitter)
}

// FindTicks returns the ticks [first, end) whose packets may hold timestamps in [startTime, endTime).
func (g *Gateway) FindTicks(startTime, endTime int64) (first, end int64) {
	interval := int64(g.Interval)
	first = max(0, (startTime-int64(maximumJitter)-g.Origin)/interval)
	end = max(0, (endTime-g.Origin)/interval+1)
	if g.IsBackfill() {
		end = min(end, g.TickCount)
	}
	if g.newestFirst {
		return g.TickCount - end, g.TickCount - first
	}
	return first, end
}
