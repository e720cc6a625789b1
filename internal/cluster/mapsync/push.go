package mapsync

import (
	"context"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// pushFanOut is the number of children of a node in the tree that distributes a map.
const pushFanOut = 8

var pushProcedure = rpc.Procedure[pushRequest, struct{}]{Path: "/cluster/v1/push"}

// pushRequest carries a committed map, and the nodes to which the callee passes it on.
type pushRequest struct {
	Map        []byte            `json:"map"`
	Recipients []topology.NodeID `json:"recipients,omitempty"`
	// MustSave delays the reply until the map is on the callee's disk.
	MustSave bool `json:"must_save,omitempty"`
}

func (s *Syncer) handlePush(ctx context.Context, request pushRequest) (struct{}, error) {
	if s.cache.Map() == nil {
		return struct{}{}, rpc.ErrStarting
	}
	err := s.cache.InstallEncoded(request.Map)
	if err == nil && len(request.Recipients) > 0 {
		go s.PushMap(context.WithoutCancel(ctx), request.Map, request.Recipients)
	}
	if err == nil && request.MustSave {
		err = s.cache.saver.flush(ctx)
	}
	return struct{}{}, err
}

// PushMap distributes a map through a tree, so that no node sends more than
// pushFanOut copies. The next node of a subtree replaces a root that does not answer.
func (s *Syncer) PushMap(ctx context.Context, encoded []byte, recipients []topology.NodeID) {
	subtrees := slices.Collect(slices.Chunk(recipients, max(1, (len(recipients)+pushFanOut-1)/pushFanOut)))
	rpc.ForEachConcurrently(subtrees, func(_ int, subtree []topology.NodeID) {
		for index, root := range subtree {
			_, err := pushProcedure.CallWatched(ctx, s.local.Endpoint, root, rpc.CallTimeout, pushRequest{Map: encoded, Recipients: subtree[index+1:]})
			if err == nil {
				return
			}
		}
	})
}

// ReplicateMap sends the local map to each of its nodes, and returns the names of those that have not
// confirmed that it, or a newer one, is on their disk. The cause of a failure makes no difference.
func (s *Syncer) ReplicateMap(ctx context.Context) (unconfirmedNodes []string) {
	current := s.cache.Map()
	names := make([]string, len(current.Nodes))
	rpc.ForEachConcurrently(current.Nodes, func(index int, node clustermap.Node) {
		_, err := pushProcedure.Call(ctx, s.local.Endpoint, node.ID, saveStallTimeout, pushRequest{Map: current.Encoded(), MustSave: true})
		if err != nil {
			names[index] = node.Name
		}
	})
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}

// SynchronizeNodes sends the map to the observed nodes that a push has missed, and fetches it from those that have a newer one.
func (s *Syncer) SynchronizeNodes(ctx context.Context, observed *observation.Snapshot) {
	var outdated []topology.NodeID
	for id, report := range observed.Reports {
		if report.MapVersion < observed.Map.Version {
			outdated = append(outdated, id)
		} else if report.MapVersion > s.cache.Map().Version {
			s.FetchFromNode(ctx, id)
		}
	}
	s.PushMap(ctx, s.cache.Map().Encoded(), outdated)
}
