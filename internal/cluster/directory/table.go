package directory

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

const (
	// DefaultGroupSize is the default of Config.GroupSize. journal/shard-assignment.md compares other sizes.
	DefaultGroupSize = 112
	// minTurbineWeight is the least load that is counted for a turbine, whose first request may show few of its series.
	minTurbineWeight = 32
	// A group is full at GroupSize turbines, or at GroupSize times standardTurbineWeight.
	standardTurbineWeight = 64
	// A group closes early once its shard has more than overloadFactor times the mean load and minOverloadGroups groups.
	overloadFactor    = 1.3
	minOverloadGroups = 2
)

// table is the content of the directory. Every change is a record, which applyRecord makes, so a replay gives the same table.
//
// Invariant: within one epoch, an assignment never changes, and a farm's list of shards only grows.
type table struct {
	epoch sharding.DirectoryEpoch
	// metadataEpoch is the metadata group's shard epoch when the table was begun. A later one may have lost records.
	metadataEpoch uint32
	// begunEpoch is the epoch of the last rebuild that was begun. If it exceeds epoch, the table answers nothing.
	begunEpoch sharding.DirectoryEpoch
	turbines   map[sharding.NameHash]turbine
	farms      map[sharding.NameHash]*farm
	loads      []uint64 // The sum of the turbines' weights, by shard.
	totalLoad  uint64
	// entryCount is the number of listings and of turbines with a weight. deletedCount is that of the other turbines.
	entryCount, deletedCount int
	// keyLog has the ID epoch. Its routes have no Epoch, which each lookup determines.
	keyLog keyLog
	// voters are those of the last recordVoter and its predecessors, which are voterCount when complete.
	voters     []consensus.Lineage
	voterCount int
	// avoidedShards get no new group. They are not logged, and are never all shards.
	avoidedShards map[topology.ShardID]bool
	// pending holds the records that were applied and not yet taken for the log.
	pending []byte
}

type turbine struct {
	sharding.Destination
	// weight is 0 if the last rebuild found no series of the turbine, or the full table refused it, and it has not been
	// written since. It keeps its destination, because only that shard recognizes the retries of its earlier batches.
	weight uint32
}

type farm struct {
	// shards lists every shard that may hold a source of the farm. It is never empty.
	shards []topology.ShardID
	// markedCount is the length of shards that the markers on shards[0] stated in markedEpoch.
	markedCount int
	markedEpoch sharding.Epoch
	// The open group is on groupShard, and its groupTurbineCount turbines weigh groupWeight.
	groupShard        topology.ShardID
	groupWeight       uint64
	groupTurbineCount int
}

func newTable(shardCount int) *table {
	return &table{turbines: map[sharding.NameHash]turbine{}, farms: map[sharding.NameHash]*farm{}, loads: make([]uint64, shardCount)}
}

// recordKind values are part of the format in docs/formats/directory.md.
type recordKind byte

const (
	// recordBegin empties the table. epoch is the directory epoch, and number the metadata epoch.
	recordBegin recordKind = iota
	// recordTurbine assigns key.Turbine to shard, in the open group of key.Farm if that is not zero.
	// epoch is its generation, and number its weight.
	recordTurbine
	// recordListing appends shard to the list of key.Farm.
	recordListing
	// recordGroup opens a group of key.Farm on shard.
	recordGroup
	// recordMarked says that the first shard of key.Farm has the markers for number shards in epoch.
	recordMarked
	// recordRebuild reserves epoch for a rebuild, so that no other leader uses it. With the table's own epoch, it ends the rebuild.
	recordRebuild
	// recordVoter says that the table was complete while the metadata group's voter key.Farm had the lineage key.Turbine.
	// epoch is that voter's index, and number the count of voters. It needs topology.Format6.
	recordVoter
	// recordShardCount says that all of number shards have logged that count, so that any of them may be assigned. It needs topology.Format6.
	recordShardCount
)

type record struct {
	kind          recordKind
	key           sharding.Key
	shard         topology.ShardID
	epoch, number uint32
}

// maxRecordBytes covers a kind, a key and three uvarints of 32 bits.
const maxRecordBytes = 1 + 2*nameBytes + 3*binary.MaxVarintLen32

// addRecord applies a new record, and queues it for the log.
func (t *table) addRecord(r record) {
	t.applyRecord(r)
	if cap(t.pending)-len(t.pending) < maxRecordBytes { // Growing from zero after each commit would allocate each record five times.
		t.pending = slices.Grow(t.pending, max(len(t.pending), maxChunkBytes))
	}
	t.pending = sharding.AppendKey(append(t.pending, byte(r.kind)), r.key)
	t.pending = wire.AppendUvarints(t.pending, uint64(r.shard), uint64(r.epoch), uint64(r.number))
}

func decodeRecord(decoder *wire.Decoder) record {
	return record{
		kind: recordKind(decoder.Byte()), key: sharding.DecodeKey(decoder), shard: topology.ShardID(decoder.Uvarint()),
		epoch: uint32(decoder.Uvarint()), number: uint32(decoder.Uvarint()),
	}
}

// takeRecords removes the first whole records from pending, until they have minBytes.
func (t *table) takeRecords(minBytes int) (records []byte) {
	if len(t.pending) <= minBytes {
		records, t.pending = t.pending, t.pending[len(t.pending):]
		return records
	}
	decoder := wire.NewDecoder(t.pending)
	for len(t.pending)-decoder.Len() < minBytes {
		decodeRecord(&decoder)
	}
	size := len(t.pending) - decoder.Len()
	records, t.pending = t.pending[:size], t.pending[size:]
	return records
}

// replayRecords applies records from the log.
func (t *table) replayRecords(encoded []byte) error {
	for decoder := wire.NewDecoder(encoded); decoder.Len() > 0; {
		r := decodeRecord(&decoder)
		needsFarm := r.kind == recordGroup || r.kind == recordMarked || r.kind == recordTurbine && r.key.Farm != 0
		isCountInvalid := r.kind == recordShardCount && r.number > sharding.MaxShardCount
		if decoder.Err() != nil || r.kind > recordShardCount || isCountInvalid || int64(r.shard) >= int64(len(t.loads)) || needsFarm && t.farms[r.key.Farm] == nil {
			return fmt.Errorf("%w: directory record %+v", wire.ErrMalformed, r)
		}
		t.applyRecord(r)
	}
	return nil
}

func (t *table) applyRecord(r record) {
	owner := t.farms[r.key.Farm]
	switch r.kind {
	case recordBegin:
		*t = *newTable(len(t.loads))
		t.epoch = sharding.DirectoryEpoch(r.epoch)
		t.keyLog.id = uint64(t.epoch)
		t.metadataEpoch = r.number
	case recordTurbine:
		t.countTurbine(r)
		destination := sharding.Destination{Shard: r.shard, Generation: sharding.DirectoryEpoch(r.epoch)}
		t.turbines[r.key.Turbine] = turbine{destination, r.number}
		t.keyLog.addKey(r.key.Turbine, sharding.Route{Destination: destination})
		t.loads[r.shard] += uint64(r.number)
		t.totalLoad += uint64(r.number)
		if owner != nil {
			owner.groupWeight += uint64(r.number)
			owner.groupTurbineCount++
		}
	case recordListing:
		if owner == nil {
			owner = &farm{groupShard: r.shard}
			t.farms[r.key.Farm] = owner
		}
		owner.shards = append(owner.shards, r.shard)
		t.entryCount++
	case recordRebuild:
		t.begunEpoch = sharding.DirectoryEpoch(r.epoch)
	case recordVoter:
		voter := consensus.Lineage{Replica: topology.ReplicaID(r.key.Farm), Number: uint64(r.key.Turbine)}
		t.voters, t.voterCount = append(t.voters[:min(int(r.epoch), len(t.voters))], voter), int(r.number)
	case recordShardCount:
		t.loads = append(t.loads, make([]uint64, max(0, int(r.number)-len(t.loads)))...)
	case recordGroup:
		owner.groupShard = r.shard
		owner.groupWeight = 0
		owner.groupTurbineCount = 0
	case recordMarked:
		t.keyLog.addKey(r.key.Farm, farmRoute)
		owner.markedCount = max(owner.markedCount, int(r.number))
		owner.markedEpoch = max(owner.markedEpoch, r.epoch)
	}
}

// countTurbine accounts for a recordTurbine that is about to be applied. Only a deleted turbine gets a second one.
func (t *table) countTurbine(r record) {
	if _, isAssigned := t.turbines[r.key.Turbine]; isAssigned {
		t.deletedCount--
	}
	if r.number == 0 {
		t.deletedCount++
	} else {
		t.entryCount++
	}
}

// countEntries returns the number that limit bounds. It excludes the exempt turbines without a weight.
func (t *table) countEntries(limit int) int {
	return t.entryCount + max(0, t.deletedCount-computeExemptCount(limit))
}

// findDestination returns where the sources of key are written, if they have been assigned.
func (t *table) findDestination(key sharding.Key) (destination sharding.Destination, found bool) {
	known, found := t.turbines[key.NameTurbine()]
	return known.Destination, found
}

// assignKey gives demand a destination, and puts that shard on its farm's list. It reports false
// if that needs a new entry and the table is full, and then at most reserves a destination.
func (t *table) assignKey(demand sharding.Demand, config *Config) (destination sharding.Destination, ok bool) {
	known, isAssigned := t.turbines[demand.NameTurbine()]
	destination = known.Destination
	if known.weight > 0 && t.isListed(demand.Farm, destination.Shard) {
		return destination, true
	}
	limit := cmp.Or(config.EntryLimit, DefaultEntryLimit)
	groupSize := cmp.Or(config.GroupSize, DefaultGroupSize)
	// Before format version 5, a read shares its lookup with writes without a farm, and would take a refusal for absence.
	mayBeRead := demand.Farm == 0
	if demand.Farm == noFarm && demand.Turbine != 0 {
		demand.Farm = 0
	}
	if t.countEntries(limit) >= limit && (!isAssigned || !mayBeRead) {
		if !isAssigned && !mayBeRead && demand.Weight&reservationFlag != 0 {
			t.reserveDestination(demand.Key, limit, groupSize)
		}
		return destination, false
	}
	switch {
	case !isAssigned:
		destination = t.assignTurbine(demand, groupSize)
	case known.weight == 0:
		t.restoreWeight(demand.NameTurbine(), uint32(clampWeight(demand, groupSize)))
	}
	t.listShard(demand.Farm, destination.Shard)
	return destination, true
}

// restoreWeight makes an assigned turbine without a weight take an entry.
func (t *table) restoreWeight(name sharding.NameHash, weight uint32) {
	known := t.turbines[name]
	t.addRecord(record{kind: recordTurbine, key: sharding.Key{Turbine: name}, shard: known.Shard, epoch: uint32(known.Generation), number: weight})
}

func (t *table) isListed(name sharding.NameHash, shard topology.ShardID) bool {
	return name == 0 || name == noFarm || t.farms[name] != nil && slices.Contains(t.farms[name].shards, shard)
}

func (t *table) listShard(name sharding.NameHash, shard topology.ShardID) {
	if !t.isListed(name, shard) {
		t.addRecord(record{kind: recordListing, key: sharding.Key{Farm: name}, shard: shard})
	}
}

// clampWeight has an upper limit so that one wrong estimate does not close a shard for good.
func clampWeight(demand sharding.Demand, groupSize int) uint64 {
	return min(max(uint64(demand.Weight&^reservationFlag), minTurbineWeight), uint64(groupSize)*standardTurbineWeight)
}

func (t *table) assignTurbine(demand sharding.Demand, groupSize int) sharding.Destination {
	groupCapacity := uint64(groupSize) * standardTurbineWeight
	weight := clampWeight(demand, groupSize)
	assigned := record{kind: recordTurbine, key: demand.Key, epoch: uint32(t.epoch), number: uint32(weight)}
	owner := t.farms[demand.Farm]
	switch {
	case demand.Turbine == 0 && owner != nil:
		assigned.shard = owner.shards[0]
	case owner != nil && owner.groupTurbineCount < groupSize && owner.groupWeight+weight <= groupCapacity && !t.isOverloaded(owner.groupShard, groupCapacity):
		assigned.shard = owner.groupShard
	default:
		assigned.shard = t.findLeastLoadedShard()
		if demand.Farm != 0 {
			t.listShard(demand.Farm, assigned.shard)
			t.addRecord(record{kind: recordGroup, key: sharding.Key{Farm: demand.Farm}, shard: assigned.shard})
		}
	}
	assigned.key.Turbine = demand.NameTurbine()
	t.addRecord(assigned)
	return sharding.Destination{Shard: assigned.shard, Generation: t.epoch}
}

func (t *table) isOverloaded(shard topology.ShardID, groupCapacity uint64) bool {
	meanLoad := float64(t.totalLoad) / float64(len(t.loads))
	return t.loads[shard] > minOverloadGroups*groupCapacity && float64(t.loads[shard]) > overloadFactor*meanLoad
}
