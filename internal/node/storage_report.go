package node

import (
	"math"
	"path/filepath"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
)

// reportStorage adds the tiering, the set-aside replicas and the disk's forecast to the node's reports, and the forecast to its metrics.
func (n *Node) reportStorage() {
	n.Agent.AttachStorage(func() observation.StorageReport {
		report := n.Tiering.GetReport()
		report.SecondsUntilFull = n.forecast.GetSecondsUntilFull()
		names, _ := n.Agent.Local.FS.List(filepath.Join(n.config.DataDirectory, replicaDirectoryName, replica.SetAsideDirectory)) // Most nodes lack it.
		report.SetAsideCount = len(names)
		return report
	})
	n.Registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "sensorlog_data_directory_seconds_until_full", Help: "Time until the data directory's volume refuses writes, at the rate of the last hour. +Inf beyond a year.",
	}, func() float64 {
		if seconds := n.forecast.GetSecondsUntilFull(); seconds > 0 {
			return float64(seconds)
		}
		return math.Inf(1)
	}))
}
