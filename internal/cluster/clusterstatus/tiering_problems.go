package clusterstatus

import "github.com/juniper-grid/sensorlog/internal/cluster/observation"

func (list *problemList) addTieringProblem(node NodeStatus) {
	switch {
	case node.HasLostObjects:
		list.add(observation.SeverityCritical, "Nodes that have found missing or damaged objects in the object store", node.Name,
			"Queries that need them fail. Restore them from the bucket's versions, or delete their time range; see docs/tiering.md. "+node.Name+" reports: "+node.TieringFailure)
	case node.TieringFailure != "":
		list.add(observation.SeverityWarning, "Nodes that cannot use the object store", node.Name,
			"Their disks fill meanwhile, and queries of tiered readings may fail. "+node.Name+" reports: "+node.TieringFailure)
	}
}
