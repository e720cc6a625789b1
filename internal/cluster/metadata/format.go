package metadata

import (
	"fmt"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// newerFormatError reports an encoded map whose format version exceeds topology.NewestFormat.
type newerFormatError struct{ version topology.FormatVersion }

func (e *newerFormatError) Error() string {
	return fmt.Sprintf("the cluster has format version %d, and this release of sensorlog supports only up to %d; install a newer release",
		e.version, topology.NewestFormat)
}

// Format returns the node's copy of Map.FormatVersion, for code that has no Map.
func (a *Agent) Format() *topology.ClusterFormat { return a.config.Transport.Format() }

// raiseFormat sets next.FormatVersion to the greatest version that every node of next has reported to
// support, and reports whether that is an increase. An unreachable node prevents an increase.
func raiseFormat(next *Map, observed *observation) bool {
	supported := topology.NewestFormat
	for _, node := range next.Nodes {
		report := observed.reports[node.ID]
		if report == nil {
			return false
		}
		supported = min(supported, report.SupportedFormat)
	}
	if supported <= next.FormatVersion {
		return false
	}
	next.FormatVersion = supported
	return true
}
