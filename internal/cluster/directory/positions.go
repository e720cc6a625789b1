package directory

import (
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// A node may have cached the route of a turbine that no catalog shows yet. So each reply states the position of the table,
// and the audit asks the nodes for the greatest that they have received. A table below it has lost committed assignments.

// tablePosition is a table's epoch, and in the low positionCountBits its number of turbines and listings. It only grows.
type tablePosition uint64

const (
	positionCountBits = 40
	// positionRetryDelay separates two passes over the nodes that have not answered.
	positionRetryDelay = time.Second
)

func (t *table) computePosition() tablePosition {
	return tablePosition(t.epoch)<<positionCountBits | tablePosition(t.entryCount+t.deletedCount)
}

func (r *Router) observePosition(position tablePosition) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.position = max(r.position, position)
	r.growth.observePosition(r.position, r.config.Environment.Now())
}

func (r *Router) answerPosition() []byte {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return wire.AppendUvarints(nil, uint64(r.position))
}

// listLeaderCallers returns the nodes that call the leader themselves: all, or the relays of a large cluster.
func (r *Router) listLeaderCallers() []topology.NodeID {
	nodes := r.config.Environment.ListNodes()
	if !r.hasRelays() {
		return slices.Clone(nodes)
	}
	var relays []topology.NodeID
	for ordinal := range relayCount { // The first relays have most of the calls.
		for _, node := range nodes {
			if relay := findRelay(nodes, node, ordinal); !slices.Contains(relays, relay) {
				relays = append(relays, relay)
			}
		}
	}
	return relays
}

// auditNodes compares the table with the position of each of a.unauditedNodes, and removes those that answer.
func (s *Server) auditNodes(leader *leaderState, a *audit) {
	s.mutex.Lock()
	nodes := slices.Clone(a.unauditedNodes)
	s.mutex.Unlock()
	s.config.runConcurrently(len(nodes), func(index int) {
		reply, err := s.config.Environment.Call(nodes[index], []byte{callVersion, callPosition}, s.config.Environment.Now().Add(callTimeout))
		if err != nil {
			return
		}
		payload, _ := decodeReply(reply) // An earlier release answers with an error, which gives the position 0.
		decoder := wire.NewDecoder(payload)
		position := tablePosition(decoder.Uvarint())
		s.epochs.observeDirectoryEpoch(sharding.DirectoryEpoch(position >> positionCountBits))
		s.mutex.Lock()
		defer s.mutex.Unlock()
		a.unauditedNodes = slices.DeleteFunc(a.unauditedNodes, func(node topology.NodeID) bool { return node == nodes[index] })
		if t := leader.table; position > t.computePosition() && t.begunEpoch <= t.epoch {
			s.config.Logger.Warn("the directory lacks assignments that a node has received, and is rebuilt if this node still leads", "node_id", nodes[index])
			t.addRecord(record{kind: recordRebuild, epoch: uint32(t.epoch) + 1})
		}
	})
}
