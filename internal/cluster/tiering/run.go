package tiering

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/mapsync"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

const (
	// runDuration is how long one request works on a run, and runInterval the time between its rounds of calls.
	runDuration = 2 * time.Second
	runInterval = 200 * time.Millisecond
)

// RunStatus is the body of the replies of /api/v1/tiering/run.
type RunStatus struct {
	Status
	// IsDone means that no replica has a local copy of the readings that were due when the run began.
	IsDone bool `json:"done"`
	// Cursor continues the run, on any node.
	Cursor string `json:"cursor"`
}

// ContinueRun uploads for a short time what is due, whatever its size. An empty cursor begins a run. No node keeps its state.
func (s *Service) ContinueRun(ctx context.Context, cursor string) (RunStatus, error) {
	if err := s.checkEnabled(ctx); err != nil {
		return RunStatus{}, err
	}
	orders, err := decodeCursor(cursor, s.config.Cluster.Map().ShardCount)
	if err != nil {
		return RunStatus{}, err
	}
	for deadline := time.Now().Add(runDuration); ; {
		status, reports := s.collectReports(ctx, orders)
		isDone := advanceOrders(orders, status.Settings, reports, s.config.Cluster.Map().ShardCount)
		if isDone || time.Now().After(deadline) || !rpc.Sleep(ctx, runInterval) {
			return RunStatus{Status: status, IsDone: isDone, Cursor: encodeCursor(orders, s.config.Cluster.Map().ShardCount)}, nil
		}
	}
}

// checkEnabled refuses only by the current map, since the cached one may lack settings that another node has just acknowledged.
func (s *Service) checkEnabled(ctx context.Context) error {
	if s.settings.Load().URL != "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, rpc.OperationTimeout)
	defer cancel()
	current, err := s.config.Cluster.ReadMap(ctx, mapsync.Linearizable)
	if err != nil {
		return err
	}
	settings, err := ReadSettings(current.Records)
	if err == nil && settings.URL == "" {
		return rpc.Refusef("tiering is off; first run sensorlog tiering set")
	}
	return err
}

// advanceOrders replaces orders with those that follow from the reports of their round, and reports whether the run is done.
func advanceOrders(orders map[topology.ShardID]shardOrder, settings Settings, reports []*nodeReport, shardCount int) (isDone bool) {
	isComplete := !slices.ContainsFunc(reports, func(report *nodeReport) bool { return report == nil || report.Settings != settings })
	isDone = isComplete && len(orders) == shardCount
	for shard, order := range orders {
		orders[shard] = shardOrder{Limit: order.Limit}
	}
	for _, report := range reports {
		if report == nil {
			continue
		}
		for _, replica := range report.Replicas {
			order, isBegun := orders[replica.Shard]
			if !isBegun && !replica.IsLeader {
				continue
			}
			if !isBegun {
				order.Limit = replica.LastIndex
			}
			// A follower's segment may end after the leader's, and is dropped only once objects cover all of it.
			order.NeedsSeal = order.NeedsSeal || replica.DurableIndex < order.Limit
			order.UploadIndex = max(order.UploadIndex, replica.BacklogIndex)
			orders[replica.Shard] = order
		}
	}
	for shard, order := range orders {
		isDone = isDone && !order.NeedsSeal && order.UploadIndex == 0
		if order.NeedsSeal { // One object then takes the sealed entries too.
			orders[shard] = shardOrder{Limit: order.Limit, NeedsSeal: true}
		} else if isComplete && order.UploadIndex > 0 {
			// Later segments become due one by one during the run. Each would take an object and an update of all series' rollups.
			orders[shard] = shardOrder{Limit: min(order.Limit, order.UploadIndex), UploadIndex: order.UploadIndex}
		}
	}
	return isDone
}

// encodeCursor lists each shard's Limit, or 0 before it is known.
func encodeCursor(orders map[topology.ShardID]shardOrder, shardCount int) string {
	var encoded []byte
	for shard := range topology.ShardID(shardCount) {
		encoded = binary.AppendUvarint(encoded, uint64(orders[shard].Limit))
	}
	return base64.RawURLEncoding.EncodeToString(encoded)
}

func decodeCursor(cursor string, shardCount int) (map[topology.ShardID]shardOrder, error) {
	orders := map[topology.ShardID]shardOrder{}
	encoded, err := base64.RawURLEncoding.DecodeString(cursor)
	decoder := wire.NewDecoder(encoded)
	for shard := topology.ShardID(0); decoder.Len() > 0 && int(shard) < shardCount; shard++ {
		if limit := topology.LogIndex(decoder.Uvarint()); limit > 0 {
			orders[shard] = shardOrder{Limit: limit}
		}
	}
	if err != nil || decoder.Err() != nil || decoder.Len() > 0 {
		return nil, rpc.Refusef("the cursor %.40q is not one of this cluster's runs", cursor)
	}
	return orders, nil
}
