package tiering

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

const (
	// refreshInterval is the greatest age of the totals behind the metrics and the node's report.
	refreshInterval = 2 * time.Second
	describeTimeout = 3 * time.Second
)

// NodeStatus has the totals of one node's replicas; see storetiering.Status.
type NodeStatus struct {
	Name            string `json:"name"`
	LocalBytes      int64  `json:"local_bytes"`
	StubBytes       int64  `json:"stub_bytes"`
	BacklogBytes    int64  `json:"backlog_bytes"`
	LostObjectCount int    `json:"lost_object_count"`
	// Error is one failure of the node's jobs, or the reason for which it has not answered.
	Error string `json:"error,omitempty"`

	// The objects of the shards that the node leads.
	ledObjectCount int
	ledObjectBytes int64
}

// Status is the body of the replies of /api/v1/tiering.
type Status struct {
	Settings
	// ObjectCount and RemoteBytes count each shard's listed objects once.
	ObjectCount  int          `json:"object_count"`
	RemoteBytes  int64        `json:"remote_bytes"`
	LocalBytes   int64        `json:"local_bytes"`
	BacklogBytes int64        `json:"backlog_bytes"`
	Nodes        []NodeStatus `json:"nodes"`
}

// shardOrder is what a run asks of one shard's replicas.
type shardOrder struct {
	// Limit is the end of the log when the run began, and later the end of the segments that were due.
	Limit topology.LogIndex `json:"limit"`
	// NeedsSeal and UploadIndex are the arguments of Engine.ForceTiering.
	NeedsSeal   bool              `json:"needs_seal,omitempty"`
	UploadIndex topology.LogIndex `json:"upload_index,omitempty"`
}

type replicaReport struct {
	Shard        topology.ShardID  `json:"shard"`
	IsLeader     bool              `json:"is_leader,omitempty"`
	LastIndex    topology.LogIndex `json:"last_index"`
	DurableIndex topology.LogIndex `json:"durable_index"`
	BacklogIndex topology.LogIndex `json:"backlog_index,omitempty"` // Within the order's Limit.
	ObjectCount  int               `json:"object_count"`
	ObjectBytes  int64             `json:"object_bytes"`
}

type nodeReport struct {
	Settings Settings        `json:"settings"`
	Totals   NodeStatus      `json:"totals"`
	Replicas []replicaReport `json:"replicas"`
}

var describeProcedure = rpc.Procedure[map[topology.ShardID]shardOrder, nodeReport]{Path: "/tiering/v1/describe"}

func (s *Service) handleDescribe(_ context.Context, orders map[topology.ShardID]shardOrder) (nodeReport, error) {
	report := nodeReport{Settings: *s.settings.Load()}
	totals := &report.Totals
	for _, local := range s.config.Engine.TieringStatus() {
		order := orders[local.Shard]
		if local.IsLeader && (order.NeedsSeal || order.UploadIndex > 0) {
			s.config.Engine.ForceTiering(local.Shard, order.NeedsSeal, order.UploadIndex)
		}
		status, backlogIndex := local.Describe(order.Limit)
		report.Replicas = append(report.Replicas, replicaReport{
			Shard: local.Shard, IsLeader: local.IsLeader, LastIndex: local.LastIndex, DurableIndex: local.DurableIndex, BacklogIndex: backlogIndex,
			ObjectCount: status.ObjectCount, ObjectBytes: status.ObjectBytes,
		})
		totals.LocalBytes += status.LocalBytes
		totals.StubBytes += status.StubBytes
		totals.BacklogBytes += status.BacklogBytes
		if status.Err != nil && (totals.Error == "" || totals.LostObjectCount == 0 && status.LostObjectCount > 0) {
			totals.Error = fmt.Sprintf("shard %d: %v", local.Shard, status.Err)
		}
		totals.LostObjectCount += status.LostObjectCount
		if local.IsLeader {
			totals.ledObjectCount += status.ObjectCount
			totals.ledObjectBytes += status.ObjectBytes
		}
	}
	return report, nil
}

// collectReports asks all live nodes. The report of one that does not answer is nil, and its status has the error.
func (s *Service) collectReports(ctx context.Context, orders map[topology.ShardID]shardOrder) (Status, []*nodeReport) {
	nodes := s.listLiveNodes()
	status := Status{Settings: *s.settings.Load(), Nodes: make([]NodeStatus, len(nodes))}
	reports := make([]*nodeReport, len(nodes))
	clusterMap := s.config.Cluster.Map()
	ordersByNode := map[topology.NodeID]map[topology.ShardID]shardOrder{}
	for shard, order := range orders {
		for _, node := range clusterMap.ShardNodes(shard) {
			if ordersByNode[node] == nil {
				ordersByNode[node] = map[topology.ShardID]shardOrder{}
			}
			ordersByNode[node][shard] = order
		}
	}
	rpc.ForEachConcurrently(nodes, func(index int, node clustermap.Node) {
		report, err := describeProcedure.Call(ctx, s.config.Endpoint, node.ID, describeTimeout, ordersByNode[node.ID])
		if err != nil {
			report.Totals.Error = "the node does not answer: " + err.Error()
		} else {
			reports[index] = &report
		}
		status.Nodes[index] = report.Totals
		status.Nodes[index].Name = node.Name
	})
	newest := map[topology.ShardID]replicaReport{}
	for _, report := range reports {
		if report == nil {
			continue
		}
		status.LocalBytes += report.Totals.LocalBytes
		status.BacklogBytes += report.Totals.BacklogBytes
		for _, replica := range report.Replicas {
			if replica.DurableIndex >= newest[replica.Shard].DurableIndex {
				newest[replica.Shard] = replica
			}
		}
	}
	for _, replica := range newest {
		status.ObjectCount += replica.ObjectCount
		status.RemoteBytes += replica.ObjectBytes
	}
	return status, reports
}

// Describe returns the settings and the state of all nodes.
func (s *Service) Describe(ctx context.Context) Status {
	status, _ := s.collectReports(ctx, nil)
	return status
}

// Run refreshes this node's totals until ctx ends.
func (s *Service) Run(ctx context.Context) {
	for rpc.Sleep(ctx, refreshInterval) {
		report, _ := s.handleDescribe(ctx, nil) // It never fails.
		s.totals.Store(&report.Totals)
	}
}

// GetReport returns this node's totals, without SecondsUntilFull. It does no I/O.
func (s *Service) GetReport() observation.StorageReport {
	totals := s.totals.Load()
	return observation.StorageReport{
		TieredBytes: totals.ledObjectBytes, TieringBacklogBytes: totals.BacklogBytes, TieringFailure: totals.Error, HasLostObjects: totals.LostObjectCount > 0,
	}
}

func (s *Service) registerMetrics() {
	for _, gauge := range []struct {
		name, help string
		getValue   func(*NodeStatus) int64
	}{
		{"remote_bytes", "Bytes in the listed objects of the shards that this node leads.", func(n *NodeStatus) int64 { return n.ledObjectBytes }},
		{"objects", "Listed objects of the shards that this node leads.", func(n *NodeStatus) int64 { return int64(n.ledObjectCount) }},
		{"stub_bytes", "Local bytes of this node's tiered segments.", func(n *NodeStatus) int64 { return n.StubBytes }},
		{"backlog_bytes", "Bytes of local segments that are old enough for the object store.", func(n *NodeStatus) int64 { return n.BacklogBytes }},
		{"lost_objects", "Objects that this node has found to be missing or damaged.", func(n *NodeStatus) int64 { return int64(n.LostObjectCount) }},
		{"failing", "1 while a job of tiering fails on this node.", func(n *NodeStatus) int64 { return int64(cmp.Compare(len(n.Error), 0)) }},
	} {
		options := prometheus.GaugeOpts{Name: "sensorlog_tiering_" + gauge.name, Help: gauge.help}
		s.config.Registerer.MustRegister(prometheus.NewGaugeFunc(options, func() float64 { return float64(gauge.getValue(s.totals.Load())) }))
	}
}
