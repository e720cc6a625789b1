package membership

import (
	"cmp"
	"context"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapsync"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// A cluster below topology.MinimumFormat may have members that cannot read what this release writes, even through a peer that can.
// So each node raises its own copy of such a map to topology.NewestFormat before it opens a replica. From then on no earlier
// release connects to the node or opens its directory, unless a newer map shows that the cluster has reached the minimum (journal/minimum-format.md).

// UpgradeRemedy ends the refusal to start beside a release that is too old for a rolling upgrade.
const UpgradeRemedy = "stop all nodes and then start this release on each, or first upgrade every node to 0.5.0, one at a time"

// raiseUnsupportedFormat raises a stored map that is below topology.MinimumFormat. It refuses while a member
// runs an earlier release, which can then still open this node's directory.
func (m *Member) raiseUnsupportedFormat(ctx context.Context) error {
	current := m.cache.Map()
	if current.FormatVersion >= topology.MinimumFormat {
		return nil
	}
	addresses := slices.Compact(slices.Sorted(slices.Values(append(m.cache.FindAddresses(current.ListNodeIDs()...), m.local.Seeds...))))
	refusals := make([]error, len(addresses))
	rpc.ForEachConcurrently(addresses, func(index int, address string) {
		reply, err := mapsync.HandshakeProcedure.CallAddress(ctx, m.local.Endpoint, address, rpc.CallTimeout, mapsync.HandshakeRequest{})
		if err == nil && reply.ClusterID == current.ClusterID && reply.SupportedFormat < topology.NewestFormat {
			refusals[index] = refuseEarlierRelease(current, reply.Node.Name)
		}
	})
	if err := cmp.Or(cmp.Or(refusals...), ctx.Err()); err != nil {
		return err
	}
	m.cache.RaiseUnsupportedFormat()
	return nil
}

// checkSeedFormat keeps a node without an identity from adopting a map below topology.MinimumFormat, which seed has sent.
func checkSeedFormat(clusterMap *clustermap.Map, seed mapsync.HandshakeReply) error {
	switch {
	case clusterMap.FormatVersion >= topology.MinimumFormat:
		return nil
	case seed.SupportedFormat < topology.NewestFormat:
		return refuseEarlierRelease(clusterMap, seed.Node.Name)
	}
	return rpc.ErrStarting // The seed is about to raise its map.
}

func refuseEarlierRelease(clusterMap *clustermap.Map, nodeName string) error {
	return rpc.Refusef("the cluster has format version %d, and node %q runs an earlier release; "+
		"a rolling upgrade needs version %d, so nothing was changed: %s", clusterMap.FormatVersion, nodeName, topology.MinimumFormat, UpgradeRemedy)
}
