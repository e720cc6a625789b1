package controller

import (
	"cmp"
	"fmt"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
)

// adoptStoredMap makes the controller continue from stored, which may be nil, or from a newer cached map.
// It returns the version through which the log agrees with the cached map.
func (c *controller) adoptStoredMap(stored *clustermap.Map) uint64 {
	if stored == nil {
		return 1
	}
	r := c.runner
	cached, logged := r.cache.Map().DescribeAncestry(), stored.DescribeAncestry()
	switch {
	case cached.IsForkedFrom(logged) && logged.IsStaleForkOf(cached):
		return 1 // The log lacks a committed map. It may end in an update that a later controller has discarded.
	case !cached.IsForkedFrom(logged) && stored.Version < uint64(consensus.EpochOf(c.term))<<clustermap.EpochVersionShift:
		// Only the forced recovery may have committed stored, and other nodes may have that later controller's map. So
		// stored is not published, and the new epoch takes its content as that of the version before it.
		parent := stored.Clone()
		parent.Version = cmp.Or(stored.BaseVersion, stored.Version-1)
		c.writer.loadMap = func() *clustermap.Map {
			if current := r.cache.Map(); current.Version >= stored.Version || current.DescribeAncestry().IsForkedFrom(logged) {
				return current
			}
			return parent
		}
	default:
		r.cache.Install(stored)
	}
	return stored.Version
}

// checkMapOrigin refuses a cached map that is ahead of the controller's log and lists other voters. That log is
// on old disks, and a version that continued the map would pass for one of the present cluster.
func checkMapOrigin(cached *clustermap.Map, storedVersion uint64, voters []topology.ReplicaID, epoch uint32) error {
	group := cached.Group(topology.MetadataShard)
	startsEpoch := cached.Version < uint64(epoch)<<clustermap.EpochVersionShift
	if cached.Version <= storedVersion || startsEpoch || clustermap.HaveSameElements(voters, group.Replicas) || clustermap.HaveSameElements(voters, group.Members()) {
		return nil
	}
	return fmt.Errorf("cluster map version %d lists the metadata group %v, but the local log has version %d and the voters %v",
		cached.Version, group.Members(), storedVersion, voters)
}
