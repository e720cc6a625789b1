package metadata

import (
	"cmp"
	"context"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// A cluster below topology.MinimumFormat may have members that cannot read what this release writes, even through a peer that can.
// So each node raises its own copy of such a map to topology.NewestFormat before it opens a replica. From then on no earlier
// release connects to the node or opens its directory (journal/minimum-format.md).

const upgradeRemedy = "stop all nodes and then start this release on each, or first upgrade every node to 0.5.0, one at a time"

// withFormat returns m, or a copy of it with version if that is greater.
func (m *Map) withFormat(version topology.FormatVersion) *Map {
	if m.FormatVersion >= version {
		return m
	}
	raised := m.clone()
	raised.FormatVersion = version
	raised.encode()
	return raised
}

// raiseUnsupportedFormat raises a stored map that is below topology.MinimumFormat. It refuses while a member
// runs an earlier release, which can then still open this node's directory.
func (a *Agent) raiseUnsupportedFormat(ctx context.Context) error {
	current := a.Map()
	if current.FormatVersion >= topology.MinimumFormat {
		return nil
	}
	addresses := slices.Compact(slices.Sorted(slices.Values(append(a.findAddresses(current.listNodeIDs()...), a.config.Seeds...))))
	refusals := make([]error, len(addresses))
	forEachConcurrently(addresses, func(index int, address string) {
		reply, err := a.helloProcedure.callAddress(ctx, address, callTimeout, helloRequest{})
		if err == nil && reply.ClusterID == current.ClusterID && reply.SupportedFormat < topology.NewestFormat {
			refusals[index] = refuseEarlierRelease(current, reply.Node.Name)
		}
	})
	if err := cmp.Or(cmp.Or(refusals...), ctx.Err()); err != nil {
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if current = a.Map(); current.FormatVersion < topology.MinimumFormat {
		a.replaceMapLocked(current.withFormat(topology.NewestFormat))
	}
	return nil
}

// checkSeedFormat keeps a node without an identity from adopting a map below topology.MinimumFormat, which seed has sent.
func checkSeedFormat(clusterMap *Map, seed helloReply) error {
	switch {
	case clusterMap.FormatVersion >= topology.MinimumFormat:
		return nil
	case seed.SupportedFormat < topology.NewestFormat:
		return refuseEarlierRelease(clusterMap, seed.Node.Name)
	}
	return errStarting // The seed is about to raise its map.
}

func refuseEarlierRelease(clusterMap *Map, nodeName string) error {
	return refusef("the cluster has format version %d, and node %q runs an earlier release; "+
		"a rolling upgrade needs version %d, so nothing was changed: %s", clusterMap.FormatVersion, nodeName, topology.MinimumFormat, upgradeRemedy)
}
