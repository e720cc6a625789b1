package membership

import (
	"cmp"
	"context"
	"fmt"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapsync"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapupdate"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
)

// joinProcedure asks any member to admit a node, and returns an encoded map that lists it.
var joinProcedure = rpc.Procedure[joinRequest, []byte]{Path: "/cluster/v1/join", IsOpen: true}

type joinRequest struct {
	ClusterID string          `json:"cluster_id"`
	Node      clustermap.Node `json:"node"`
}

// joinThrough makes this node a member of the cluster that the node at address belongs to.
func (m *Member) joinThrough(ctx context.Context, address string) (mapsync.HandshakeReply, error) {
	m.mutex.Lock()
	pollCount := m.pollCount
	m.mutex.Unlock()
	reply, err := mapsync.HandshakeProcedure.CallAddress(ctx, m.local.Endpoint, address, 3*rpc.CallTimeout, mapsync.HandshakeRequest{ExpectsMap: true})
	if err != nil {
		return reply, fmt.Errorf("seed %s: %w", address, err)
	}
	if reply.ClusterID == "" {
		return reply, fmt.Errorf("seed %s is not a member of a cluster yet", address)
	}
	if reply.IsStale {
		return reply, fmt.Errorf("seed %s is on the stale side of a split; list a node of the present cluster in --seeds", address)
	}
	clusterMap, err := clustermap.Decode(reply.Map)
	if err == nil {
		err = cmp.Or(checkSeedFormat(clusterMap, reply), m.checkSettings(clusterMap))
	}
	if err == nil && clusterMap.FindNode(m.local.Self.Name) == nil {
		var encoded []byte
		request := joinRequest{reply.ClusterID, m.local.Self}
		request.Node.FounderDiskID = ""
		encoded, err = joinProcedure.CallAddress(ctx, m.local.Endpoint, address, rpc.OperationTimeout, request)
		if err == nil {
			clusterMap, err = clustermap.Decode(encoded)
		}
	}
	if err == nil {
		err = m.checkNameIsFree(ctx, clusterMap)
	}
	if err != nil {
		return reply, fmt.Errorf("joining through %s: %w", address, err)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.cache.Map() != nil { // A concurrent call has succeeded.
		return reply, nil
	}
	if m.pollCount != pollCount {
		return reply, fmt.Errorf("the map from %s was requested before a formation poll", address)
	}
	return reply, m.adoptLocked(clusterMap)
}

// handleJoin forwards a new node's request to the controller, and returns a map that contains the node.
func (m *Member) handleJoin(ctx context.Context, request joinRequest) ([]byte, error) {
	if m.local.Engine() == nil || m.cache.Map().ClusterID != request.ClusterID {
		return nil, rpc.ErrStarting
	}
	err := m.updates.Send(ctx, mapupdate.Request{Join: &request.Node})
	if err != nil {
		return nil, err
	}
	return m.cache.Map().Encoded(), nil
}

// checkNameIsFree refuses if another process answers under this node's name at the map's address.
func (m *Member) checkNameIsFree(ctx context.Context, clusterMap *clustermap.Map) error {
	node := clusterMap.FindNode(m.local.Self.Name)
	if node == nil {
		return fmt.Errorf("cluster map version %d lacks node %q", clusterMap.Version, m.local.Self.Name)
	}
	if node.PeerAddress == m.local.Self.PeerAddress {
		return nil
	}
	reply, err := mapsync.HandshakeProcedure.CallAddress(ctx, m.local.Endpoint, node.PeerAddress, rpc.CallTimeout, mapsync.HandshakeRequest{Name: node.Name})
	if err == nil && reply.Nonce != m.local.ProcessID && reply.Node.Name == node.Name && cmp.Or(reply.ClusterID, clusterMap.ClusterID) == clusterMap.ClusterID {
		return rpc.Refusef("node %q of cluster %s is already running at %s", node.Name, clusterMap.ClusterID, node.PeerAddress)
	}
	return nil
}
