package sharding

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// Demand asks for the route of a Key.
type Demand struct {
	Key
	// Weight estimates the load of a new turbine, in series of two readings per second.
	Weight uint32
}

// referencePeriod is the sample period of a series with weight 1.
const referencePeriod = 500 * time.Millisecond

// DemandSet collects the distinct keys of one request's rows. The zero value is empty.
type DemandSet struct {
	demands []Demand
	samples []demandSample // Parallel to demands.
	indexes map[Key]int
	last    int
}

type demandSample struct {
	readingCount, maxRowReadings int
	times                        row.TimeRange
}

// AddRow accounts for a row, and returns the index of key in the result of ListDemands.
func (s *DemandSet) AddRow(key Key, readingCount int, timestamp int64) int {
	if s.last >= len(s.demands) || s.demands[s.last].Key != key {
		s.last = s.findIndex(key, timestamp)
	}
	sample := &s.samples[s.last]
	sample.readingCount += readingCount
	sample.maxRowReadings = max(sample.maxRowReadings, readingCount)
	sample.times = row.TimeRange{Min: min(sample.times.Min, timestamp), Max: max(sample.times.Max, timestamp)}
	return s.last
}

func (s *DemandSet) findIndex(key Key, timestamp int64) int {
	if index, found := s.indexes[key]; found {
		return index
	}
	if s.indexes == nil {
		s.indexes = map[Key]int{}
	}
	s.indexes[key] = len(s.demands)
	s.demands = append(s.demands, Demand{Key: key})
	s.samples = append(s.samples, demandSample{times: row.TimeRange{Min: timestamp, Max: timestamp}})
	return len(s.demands) - 1
}

// Len returns the number of distinct keys.
func (s *DemandSet) Len() int { return len(s.demands) }

// ListDemands returns one Demand per key. A weight is the greater of the widest row and the rate of the readings' timestamps.
func (s *DemandSet) ListDemands() []Demand {
	for index, sample := range s.samples {
		periodCount := 1 + (float64(sample.times.Max)-float64(sample.times.Min))/float64(referencePeriod)
		weight := max(float64(sample.maxRowReadings), float64(sample.readingCount)/periodCount)
		s.demands[index].Weight = uint32(min(weight, math.MaxUint32))
	}
	return s.demands
}

// Reset empties the set and keeps its memory.
func (s *DemandSet) Reset() {
	if len(s.demands) > 0 {
		clear(s.indexes)
	}
	s.demands = s.demands[:0]
	s.samples = s.samples[:0]
}

// AppendKey appends the encoding of key.
func AppendKey(dst []byte, key Key) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, uint64(key.Turbine)), uint64(key.Farm))
}

// DecodeKey reads the output of AppendKey.
func DecodeKey(decoder *wire.Decoder) Key {
	return Key{Turbine: NameHash(decoder.Uint64()), Farm: NameHash(decoder.Uint64())}
}

// AppendDemands appends the encoding of demands.
func AppendDemands(dst []byte, demands []Demand) []byte {
	dst = wire.AppendUvarints(dst, uint64(len(demands)))
	for _, demand := range demands {
		dst = wire.AppendUvarints(AppendKey(dst, demand.Key), uint64(demand.Weight))
	}
	return dst
}

// DecodeDemands reads the output of AppendDemands. It fails decoder on a zero Key.
func DecodeDemands(decoder *wire.Decoder) []Demand { return DecodeDemandsInto(nil, decoder) }

// minDemandBytes is the least size of an encoded Demand.
const minDemandBytes = 17

// DecodeDemandsInto is DecodeDemands, but overwrites buffer if that is large enough.
func DecodeDemandsInto(buffer []Demand, decoder *wire.Decoder) []Demand {
	count := decoder.Count()
	demands := slices.Grow(buffer[:0], min(count, decoder.Len()/minDemandBytes))
	for range count {
		demand := Demand{Key: DecodeKey(decoder), Weight: uint32(decoder.Uvarint())}
		if demand.Key == (Key{}) {
			decoder.Fail()
			return nil
		}
		demands = append(demands, demand)
	}
	return demands
}

// AppendRoutes appends the encoding of routes.
func AppendRoutes(dst []byte, routes []Route) []byte {
	dst = wire.AppendUvarints(dst, uint64(len(routes)))
	for _, route := range routes {
		dst = AppendRoute(dst, route)
	}
	return dst
}

// AppendRoute appends one element of AppendRoutes.
func AppendRoute(dst []byte, route Route) []byte {
	return wire.AppendUvarints(dst, uint64(route.Shard), uint64(route.Generation), uint64(route.Epoch))
}

// DecodeRoutes reads the output of AppendRoutes. It fails decoder on a shard that is neither NoShard nor below shardCount.
func DecodeRoutes(decoder *wire.Decoder, shardCount int) (routes []Route) {
	for range decoder.Count() {
		destination := Destination{Shard: topology.ShardID(decoder.Uvarint()), Generation: DirectoryEpoch(decoder.Uvarint())}
		if destination.Shard != NoShard && int64(destination.Shard) >= int64(shardCount) {
			decoder.Fail()
			return nil
		}
		routes = append(routes, Route{Destination: destination, Epoch: Epoch(decoder.Uvarint())})
	}
	return routes
}
