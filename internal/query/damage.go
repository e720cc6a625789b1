package query

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

const (
	// damagePrefix starts the message of a read that has met damage. It is part of the protocol between nodes.
	damagePrefix = "damaged replica of shard %d:"
	// damageAvoidance is how long other replicas are asked before one that has met damage.
	damageAvoidance = 30 * time.Second
	// bypassCycle is the number of attempts of which the last asks such a replica nevertheless. It may be the only one that can answer.
	bypassCycle = 3
	// minFailingDiskShards is the number of damaged replicas from which a node's other replicas are bypassed too.
	minFailingDiskShards = 2
)

// reportDamagedShard names shard in err if that reports damage or an unreadable file.
func reportDamagedShard(shard topology.ShardID, err error) error {
	if errors.Is(err, store.ErrCorruption) || errors.Is(err, segment.ErrRead) {
		return fmt.Errorf(damagePrefix+" %w", shard, err)
	}
	return err
}

type replicaLocation struct {
	node  topology.NodeID
	shard topology.ShardID
}

// damagedReplicas holds the replicas in which a read has recently met damage.
type damagedReplicas struct {
	mutex    sync.Mutex
	endTimes map[replicaLocation]time.Time
}

func (d *damagedReplicas) addReplica(location replicaLocation) (isNew bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.endTimes == nil {
		d.endTimes = map[replicaLocation]time.Time{}
	}
	isNew = time.Now().After(d.endTimes[location])
	d.endTimes[location] = time.Now().Add(damageAvoidance)
	return isNew
}

func (d *damagedReplicas) listShardsByNode() map[topology.NodeID][]topology.ShardID {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.endTimes) == 0 {
		return nil
	}
	shards := map[topology.NodeID][]topology.ShardID{}
	for location, endTime := range d.endTimes {
		if time.Now().After(endTime) {
			delete(d.endTimes, location)
		} else {
			shards[location.node] = append(shards[location.node], location.shard)
		}
	}
	return shards
}

// recordFailure avoids the replica that err reports as damaged, or else the whole node.
func (s *Service) recordFailure(node topology.NodeID, err error) (isNewDamage bool) {
	location := replicaLocation{node: node}
	if _, scanErr := fmt.Sscanf(err.Error(), damagePrefix, &location.shard); scanErr != nil {
		s.avoided.avoidNode(node, failureAvoidance)
		return false
	}
	return s.avoided.damaged.addReplica(location)
}

// bypassDamagedReplicas replaces the damaged ones among nodes, which were chosen for the shards of current, by other replicas.
// A linearizable read stays so: a follower confirms it with the leader, or refuses it.
func (c *coordinator) bypassDamagedReplicas(current attempt, nodes []topology.NodeID) {
	s := c.service
	damaged := s.avoided.damaged.listShardsByNode()
	if len(damaged) == 0 || current.failureCount%bypassCycle == bypassCycle-1 || current.fallbackCount > 0 {
		return
	}
	hasFailed := current.failureCount > 0 || c.ctx.Value(repetitionKey{}) != nil
	for index, shard := range current.shards {
		isDamaged := slices.Contains(damaged[nodes[index]], shard)
		if !isDamaged && len(damaged[nodes[index]]) < minFailingDiskShards || !current.linearizable && c.mustCatchUp(shard) {
			continue
		}
		// A read that may need only intact pages does not wait for a node that has been silent.
		isBypassRequired := isDamaged && hasFailed
		others := slices.DeleteFunc(slices.Clone(s.config.Placement(shard)), func(node topology.NodeID) bool {
			return slices.Contains(damaged[node], shard) || !isDamaged && len(damaged[node]) >= minFailingDiskShards ||
				!isBypassRequired && s.avoided.isAvoided(node)
		})
		if len(others) > 0 {
			nodes[index] = s.avoided.chooseLeastAvoided(others)
		}
	}
}
