package node

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
)

// reportStorage adds the tiering and the disk's forecast to the node's reports, and the forecast to its metrics.
func (n *Node) reportStorage() {
	n.Agent.AttachStorage(func() observation.StorageReport {
		report := n.Tiering.GetReport()
		report.SecondsUntilFull = n.forecast.GetSecondsUntilFull()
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
