package metadata

import (
	"strings"
	"testing"
)

func TestDamagedSoleReplicaNamesItsRemedy(t *testing.T) {
	for peerState, expected := range map[ReplicaState]string{ReplicaLearner: "Restore a backup", ReplicaFollower: "repaired from a peer", ReplicaDown: "repaired from a peer"} {
		var problems problemList
		problems.addShardProblems(ShardStatus{Leader: "n1", Replicas: []ReplicaStatus{{Node: "n1", State: ReplicaDamaged}, {Node: "n2", State: peerState}}}, nil)
		if actual := problems[len(problems)-1].Remedy; !strings.Contains(actual, expected) {
			t.Errorf("beside a replica in state %s, the remedy is %q, expected %q", peerState, actual, expected)
		}
	}
}
