package recovery

import (
	"strings"

	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
)

// checkSingleHistory refuses to choose between a diverged replica and another with data. Both have committed entries that the other lacks.
// The newer log is just that of the side which has had more elections, so only the operator knows which one ran on old disks.
func checkSingleHistory(observed *observation.Snapshot, recoveries []ForcedRecovery) error {
	for _, recovery := range recoveries {
		var divergedNodes, otherNodes []string
		for _, id := range recovery.group.Members() {
			switch report := observed.FindReplica(recovery.group.Shard, id); {
			case report == nil || report.LastIndex == 0:
			case report.Has(observation.Diverged):
				divergedNodes = append(divergedNodes, observed.Map.NodeName(id.Node()))
			default:
				otherNodes = append(otherNodes, observed.Map.NodeName(id.Node()))
			}
		}
		if len(divergedNodes) > 0 && len(otherNodes) > 0 {
			return rpc.Refusef("nothing was changed: shard %s has one history on %s and another on %s; stop all nodes that were started on old disks, and repeat the command",
				recovery.Shard, strings.Join(divergedNodes, ", "), strings.Join(otherNodes, ", "))
		}
	}
	return nil
}
