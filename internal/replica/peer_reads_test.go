package replica

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/topology"
)

func FuzzAnswerReadStates(f *testing.F) {
	leader := newHostPair(f).hosts[1]
	request := EncodeReadStateRequest(nil, []topology.ShardID{0})
	if reply, err := leader.AnswerReadStates(nil, request); err != nil || DecodeReadState(reply, 0) != leader.groups.find(0).core.ReadState() {
		f.Fatalf("reply %x with error %v, expected the state %+v", reply, err, leader.groups.find(0).core.ReadState())
	}
	f.Add(request)
	f.Add(EncodeReadStateRequest(nil, []topology.ShardID{topology.MetadataShard}))
	f.Fuzz(func(t *testing.T, request []byte) {
		if reply, _ := leader.AnswerReadStates(nil, request); len(reply) > readStateBytes {
			t.Fatalf("reply of %d bytes from a node with one shard, expected at most %d", len(reply), readStateBytes)
		}
	})
}
