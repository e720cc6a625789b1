package replicaops

import (
	"errors"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
)

func TestVerificationOmitsOnlyTheAbsentReplicasOfAMove(t *testing.T) {
	group := &clustermap.Group{Replicas: []topology.ReplicaID{1, 2, 3}}
	group.Move.Remove, group.Move.Add = 3, 4
	absence := errors.New("node 2: " + replica.ErrNoReplica.Error())
	for id, expected := range map[topology.ReplicaID]bool{2: false, 3: true, 4: true, 5: true} {
		if actual := isAbsentForMove(group, replica.ReplicaDigest{Replica: id, Err: absence}); actual != expected {
			t.Errorf("absent replica %d: omitted is %t, expected %t", id, actual, expected)
		}
		for _, err := range []error{nil, errors.New("checksum mismatch")} {
			if isAbsentForMove(group, replica.ReplicaDigest{Replica: id, Err: err}) {
				t.Errorf("replica %d with error %v is omitted", id, err)
			}
		}
	}
}
