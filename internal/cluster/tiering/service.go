// Package tiering is the control plane of the move of old segments to an object store: the cluster's settings, their check on every
// node, and the status. Package storage/store/tiering does the work on each replica. docs/tiering.md describes both.
package tiering

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/model"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapsync"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	storetiering "github.com/juniper-grid/sensorlog/internal/storage/store/tiering"
	"github.com/juniper-grid/sensorlog/internal/sys/objectstore"
)

// recordKey names the cluster map's record that holds the settings.
const recordKey = "tiering"

// The Settings of a restored cluster. DefaultGrace also applies unless the operator states another period.
const (
	DefaultAfter = model.Duration(48 * time.Hour)
	DefaultGrace = model.Duration(24 * time.Hour)
)

// Settings is the replicated record. Its URL is empty until tiering is turned on.
type Settings struct {
	URL        string                 `json:"url"`
	After      model.Duration         `json:"after"`
	Grace      model.Duration         `json:"grace"`
	Encryption objectstore.Encryption `json:"encryption,omitzero"`
}

// Cluster holds the replicated record; see metadata.Records.
type Cluster interface {
	Map() *clustermap.Map
	Subscribe(observe func(*clustermap.Map))
	ReadMap(ctx context.Context, level mapsync.ReadLevel) (*clustermap.Map, error)
	ChangeRecord(ctx context.Context, subject, key string, change func(previous string) (string, error)) error
}

// Engine runs the node's replicas; see engine.Engine.
type Engine interface {
	Tiering() *storetiering.Node
	TieringStatus() []replica.TieringStatus
	ForceTiering(shard topology.ShardID, needsSeal bool, uploadIndex topology.LogIndex)
}

// Config configures a Service.
type Config struct {
	Cluster    Cluster
	Engine     Engine
	Objects    *objectstore.Client
	Endpoint   *rpc.Endpoint
	Format     *topology.ClusterFormat
	Registerer prometheus.Registerer
	Logger     *slog.Logger
}

// Service is one node's part of the control plane. It is safe for concurrent use.
type Service struct {
	config   Config
	settings atomic.Pointer[Settings]
	totals   atomic.Pointer[NodeStatus] // Those of the last refresh.
}

// NewService returns a Service for a node that is a member of a cluster.
func NewService(config Config) *Service {
	s := &Service{config: config}
	s.settings.Store(&Settings{})
	s.totals.Store(&NodeStatus{})
	config.Cluster.Subscribe(s.applyRecord)
	probeProcedure.Serve(config.Endpoint, s.handleProbe)
	describeProcedure.Serve(config.Endpoint, s.handleDescribe)
	s.registerMetrics()
	return s
}

// ReadSettings returns those in a cluster map's records.
func ReadSettings(records map[string]string) (settings Settings, err error) {
	if record := records[recordKey]; record != "" {
		if err := json.Unmarshal([]byte(record), &settings); err != nil {
			return Settings{}, fmt.Errorf("parsing the tiering record: %w", err)
		}
	}
	return settings, nil
}

// AddSettings puts settings into the records of a new cluster.
func AddSettings(records map[string]string, settings Settings) error {
	record, err := json.Marshal(settings)
	records[recordKey] = string(record)
	return err
}

func (s *Service) applyRecord(clusterMap *clustermap.Map) {
	settings, err := ReadSettings(clusterMap.Records)
	if err != nil {
		s.config.Logger.Error("this node uploads nothing", "error", err)
	}
	s.settings.Store(&settings)
	s.config.Objects.SetEncryption(settings.Encryption)
	s.config.Engine.Tiering().SetSettings(storetiering.Settings{Location: settings.URL, After: time.Duration(settings.After), Grace: time.Duration(settings.Grace)})
}

// Set replaces the settings, once every node has shown that it can use the object store.
func (s *Service) Set(ctx context.Context, settings Settings) (_ Settings, err error) {
	if settings.URL, err = objectstore.ParseLocation(settings.URL, settings.Encryption); err != nil {
		return Settings{}, &rpc.RefusalError{Message: err.Error()}
	}
	if !s.config.Format.Allows(topology.Format6) {
		return Settings{}, rpc.Refusef("tiering needs the cluster format %d, and the cluster has %d; first upgrade every node", topology.Format6, s.config.Format.Version())
	}
	if err := s.probeNodes(ctx, settings); err != nil {
		return Settings{}, err
	}
	record, err := json.Marshal(settings)
	if err != nil {
		return Settings{}, fmt.Errorf("encoding the tiering record: %w", err)
	}
	return settings, s.config.Cluster.ChangeRecord(ctx, "the tiering settings", recordKey, func(string) (string, error) { return string(record), nil })
}
