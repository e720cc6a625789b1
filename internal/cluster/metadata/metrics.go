package metadata

import (
	"github.com/prometheus/client_golang/prometheus"
)

// registerMetrics exports a fixed number of series, whatever the cluster's size.
func (a *Agent) registerMetrics(registerer prometheus.Registerer) {
	addGauge := func(name, help string, measure func(*Map) float64) {
		registerer.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			if current := a.Map(); current != nil {
				return measure(current)
			}
			return 0
		}))
	}
	// addObservationGauge is zero except on the controller.
	addObservationGauge := func(name, help string, measure func(*observation) int) {
		addGauge(name, help+" Zero except on the controller.", func(*Map) float64 {
			if c := a.controller.Load(); c != nil && c.latestObservation.Load() != nil {
				return float64(measure(c.latestObservation.Load()))
			}
			return 0
		})
	}
	addGauge("sensorlog_cluster_map_version", "Version of the cached cluster map.", func(m *Map) float64 { return float64(m.Version) })
	addGauge("sensorlog_cluster_nodes", "Nodes in the cluster map.", func(m *Map) float64 { return float64(len(m.Nodes)) })
	addGauge("sensorlog_cluster_moves", "Replica moves in progress.", func(m *Map) float64 {
		return float64(m.countGroups(func(group *Group) bool { return group.Move != Move{} }))
	})
	addGauge("sensorlog_data_directory_free_bytes", "Free space on the data directory's volume.", func(*Map) float64 {
		freeBytes, _ := a.config.FS.FreeBytes(a.config.Directory) // An unreadable volume has no free space.
		return float64(freeBytes)
	})
	addObservationGauge("sensorlog_cluster_controller", "1 on the controller.", func(*observation) int { return 1 })
	addObservationGauge("sensorlog_cluster_unreachable_nodes", "Nodes that missed the last request for its report.", func(s *observation) int {
		return len(s.clusterMap.Nodes) - len(s.reports)
	})
	addObservationGauge("sensorlog_cluster_leaderless_shards", "Shards without a reachable leader.", func(s *observation) int {
		return s.clusterMap.countGroups(func(group *Group) bool { return s.findLeader(group.Shard) == nil })
	})
	addObservationGauge("sensorlog_cluster_degraded_shards", "Shards with fewer than 3 reachable voting replicas.", func(s *observation) int {
		return s.clusterMap.countGroups(func(group *Group) bool { return s.countHealthy(group) < ReplicationFactor })
	})
}

func (m *Map) countGroups(matches func(*Group) bool) int {
	count := 0
	for index := range m.Groups {
		if matches(&m.Groups[index]) {
			count++
		}
	}
	return count
}
