package directory

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// lookup is the leader's work on one lookupRequest.
type lookup struct {
	table *table
	// shardEpochs was read before the leadership was confirmed. So table has every shard that was
	// listed before those epochs began, and markers written in them are complete.
	shardEpochs []shardEpoch
}

func (l *lookup) findEpoch(shard topology.ShardID) sharding.Epoch {
	index, found := slices.BinarySearchFunc(l.shardEpochs, shard, func(known shardEpoch, shard topology.ShardID) int {
		return int(known.shard) - int(shard)
	})
	if !found {
		return sharding.JoinEpochs(l.table.epoch, 0)
	}
	return sharding.JoinEpochs(l.table.epoch, l.shardEpochs[index].epoch)
}

// answerRequest returns a reply that may be sent once the table's pending records have committed.
func (l *lookup) answerRequest(request *lookupRequest, config *Config) *lookupReply {
	for _, mark := range request.written {
		l.table.recordMark(mark)
	}
	request.routeBuffer = slices.Grow(request.routeBuffer[:0], len(request.demands))[:len(request.demands)]
	reply := &lookupReply{epoch: l.table.epoch, routes: request.routeBuffer}
	for index, demand := range request.demands {
		reply.routes[index] = routeAnswer{Route: l.findRoute(demand, config)}
	}
	for index, demand := range request.demands {
		answer := &reply.routes[index]
		if index > 0 && demand.Farm == request.demands[index-1].Farm && answer.Shard == reply.routes[index-1].Shard {
			answer.mark = reply.routes[index-1].mark
		} else if owner := l.table.farms[demand.Farm]; owner != nil && slices.Index(owner.shards, answer.Shard) >= owner.markedCount {
			answer.mark = l.listFarm(demand.Farm).describeMark(demand.Farm)
		}
	}
	for _, query := range request.farms {
		reply.lists = append(reply.lists, l.listFarm(query.name))
	}
	return reply
}

// findRoute first assigns a demand with a weight. The route has sharding.NoShard if there is none.
func (l *lookup) findRoute(demand sharding.Demand, config *Config) sharding.Route {
	var destination sharding.Destination
	var found bool
	switch {
	case demand.Weight > 0:
		destination, found = l.table.assignKey(demand, config)
	case isReadDemand(demand):
		destination, found = l.table.findDestination(demand.Key)
	default:
		destination, found = l.table.findAssignedDestination(demand.Key)
	}
	if !found {
		return sharding.Route{Destination: sharding.Destination{Shard: sharding.NoShard}}
	}
	return sharding.Route{Destination: destination, Epoch: l.findEpoch(destination.Shard)}
}

func (l *lookup) listFarm(name sharding.NameHash) listAnswer {
	owner := l.table.farms[name]
	if owner == nil {
		return listAnswer{}
	}
	list := farmList{shards: slices.Clip(owner.shards), epoch: l.findEpoch(owner.shards[0])}
	return listAnswer{farmList: list, needsMark: owner.markedCount < len(owner.shards) || owner.markedEpoch != list.epoch}
}

// recordMark notes that the markers of mark have committed.
func (t *table) recordMark(mark farmMark) {
	owner := t.farms[mark.farm]
	if owner == nil || sharding.DirectoryEpochOf(mark.epoch) != t.epoch || mark.shardCount <= owner.markedCount && mark.epoch <= owner.markedEpoch {
		return
	}
	t.addRecord(record{kind: recordMarked, key: sharding.Key{Farm: mark.farm}, epoch: mark.epoch, number: uint32(mark.shardCount)})
}
