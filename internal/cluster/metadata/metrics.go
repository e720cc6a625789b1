package metadata

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
)

// registerMetrics exports a fixed number of series, whatever the cluster's size.
func (a *Agent) registerMetrics(registerer prometheus.Registerer) {
	addGauge := func(name, help string, measure func(*clustermap.Map) float64) {
		registerer.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			if current := a.Cache.Map(); current != nil {
				return measure(current)
			}
			return 0
		}))
	}
	// addObservationGauge is zero except on the controller.
	addObservationGauge := func(name, help string, measure func(*observation.Snapshot) int) {
		addGauge(name, help+" Zero except on the controller.", func(*clustermap.Map) float64 {
			if observed := a.controllers.LatestObservation(); observed != nil {
				return float64(measure(observed))
			}
			return 0
		})
	}
	addGauge("sensorlog_cluster_map_version", "Version of the cached cluster map.", func(m *clustermap.Map) float64 { return float64(m.Version) })
	addGauge("sensorlog_cluster_nodes", "Nodes in the cluster map.", func(m *clustermap.Map) float64 { return float64(len(m.Nodes)) })
	addGauge("sensorlog_cluster_moves", "Replica moves in progress.", func(m *clustermap.Map) float64 {
		return float64(m.CountGroups(func(group *clustermap.Group) bool { return group.Move != clustermap.Move{} }))
	})
	addGauge("sensorlog_data_directory_free_bytes", "Free space on the data directory's volume.", func(*clustermap.Map) float64 {
		freeBytes, _ := a.Local.FS.FreeBytes(a.Local.Directory) // An unreadable volume has no free space.
		return float64(freeBytes)
	})
	addObservationGauge("sensorlog_cluster_controller", "1 on the controller.", func(*observation.Snapshot) int { return 1 })
	addObservationGauge("sensorlog_cluster_unreachable_nodes", "Nodes that missed the last request for its report.", func(s *observation.Snapshot) int {
		return len(s.Map.Nodes) - len(s.Reports)
	})
	addObservationGauge("sensorlog_cluster_leaderless_shards", "Shards without a reachable leader.", func(s *observation.Snapshot) int {
		return s.Map.CountGroups(func(group *clustermap.Group) bool { return s.FindLeader(group.Shard) == nil })
	})
	addObservationGauge("sensorlog_cluster_degraded_shards", "Shards with fewer than 3 reachable voting replicas.", func(s *observation.Snapshot) int {
		return s.Map.CountGroups(func(group *clustermap.Group) bool { return s.CountHealthy(group) < clustermap.ReplicationFactor })
	})
}
