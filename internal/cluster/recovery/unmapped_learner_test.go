package recovery

import (
	"fmt"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement/placementtest"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// The metadata group has no leader. The emptied voter on n1 awaits a replica on n4, which the cluster map lacks.
func TestForcedRecoveryCountsALostLearnerThatTheMapLacks(t *testing.T) {
	learner := topology.NewReplicaID(4, 7)
	intactLearner := observation.ReplicaReport{ID: learner, LastTerm: 1, LastIndex: 9}
	for name, test := range map[string]struct {
		voterCount  int
		awaited     topology.ReplicaID
		learnerNode *observation.NodeReport
		expected    string
	}{
		"two voters":          {2, learner, &observation.NodeReport{}, "keeps n2, loses [n1 n4]"},
		"three voters":        {3, learner, &observation.NodeReport{}, ""},
		"intact learner":      {2, learner, &observation.NodeReport{Replicas: []observation.ReplicaReport{intactLearner}}, ""},
		"unreachable learner": {2, learner, nil, ""},
		"former founder":      {2, topology.NewReplicaID(4, 0), &observation.NodeReport{}, ""},
	} {
		clusterMap := placementtest.NewMap(4, 1, 1, 1)
		group := clusterMap.Group(0)
		group.Replicas = nil
		reports := map[topology.NodeID]*observation.NodeReport{4: test.learnerNode}
		for node := topology.NodeID(1); int(node) <= test.voterCount; node++ {
			report := observation.ReplicaReport{
				ID: topology.NewReplicaID(node, 0), Conditions: observation.Recovering | observation.Polling, AwaitedPeers: []topology.ReplicaID{test.awaited},
			}
			if node == 1 {
				report.Conditions |= observation.LostData
			} else {
				report.LastTerm, report.LastIndex = 1, 9
			}
			group.Replicas = append(group.Replicas, report.ID)
			reports[node] = &observation.NodeReport{Replicas: []observation.ReplicaReport{report}}
		}
		actual := ""
		for _, recovery := range planForcedRecovery(observation.NewSnapshot(clusterMap, reports)) {
			if recovery.Shard == "0" {
				actual = fmt.Sprintf("keeps %s, loses %v", recovery.Node, recovery.LostNodes)
			}
		}
		if actual != test.expected {
			t.Errorf("%s: the plan for shard 0 is %q, expected %q", name, actual, test.expected)
		}
	}
}
