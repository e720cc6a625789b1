package directory

import (
	"encoding/binary"

	"github.com/juniper-grid/sensorlog/internal/sharding"
	"github.com/juniper-grid/sensorlog/internal/topology"
	"github.com/juniper-grid/sensorlog/internal/wire"
)

// The first byte of a marker; see store.EncodeMarkers and docs/formats/directory.md.
const (
	// markerFarm says that, in an epoch of this shard, it is a farm's first shard and the list has at least some length.
	markerFarm byte = iota
	// markerRebuild lists the turbines that a rebuild kept on this shard. Any other was assigned in the rebuild's epoch.
	markerRebuild
)

// farmMark is the length of a farm's list, as its first shard is to record it.
type farmMark struct {
	farm       sharding.NameHash
	firstShard topology.ShardID
	shardCount int
	epoch      sharding.Epoch
}

func appendFarmMarker(dst []byte, epoch sharding.Epoch, name sharding.NameHash, shardCount int) []byte {
	dst = binary.LittleEndian.AppendUint64(append(dst, markerFarm), uint64(name))
	return wire.AppendUvarints(dst, uint64(epoch), uint64(shardCount))
}

// listMarkers returns one marker for each length up to m.shardCount, so that a reader needs one lookup to find its list outdated.
func (m farmMark) listMarkers() [][]byte {
	markers := make([][]byte, m.shardCount)
	for index := range markers {
		markers[index] = appendFarmMarker(nil, m.epoch, m.farm, index+1)
	}
	return markers
}

// markSet holds at most one mark per farm. The zero value is empty.
type markSet struct {
	marks []farmMark
	farms map[sharding.NameHash]bool
}

func (s *markSet) addMark(mark farmMark) {
	if s.farms[mark.farm] {
		return
	}
	if s.farms == nil {
		s.farms = map[sharding.NameHash]bool{}
	}
	s.farms[mark.farm] = true
	s.marks = append(s.marks, mark)
}

// keptTurbine is an element of a markerRebuild.
type keptTurbine struct {
	name       sharding.NameHash
	generation sharding.DirectoryEpoch
}

func encodeRebuildMarker(epoch sharding.DirectoryEpoch, kept []keptTurbine) []byte {
	marker := wire.AppendUvarints([]byte{markerRebuild}, uint64(epoch))
	for _, turbine := range kept {
		marker = wire.AppendUvarints(binary.LittleEndian.AppendUint64(marker, uint64(turbine.name)), uint64(turbine.generation))
	}
	return marker
}
