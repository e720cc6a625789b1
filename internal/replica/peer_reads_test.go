package replica

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/replica/readstate"
	"github.com/juniper-grid/sensorlog/internal/topology"
)

func FuzzAnswerReadStates(f *testing.F) {
	leader := newHostPair(f).hosts[1]
	request := readstate.AppendRequest(nil, []topology.ShardID{0})
	if reply, err := leader.ReadStates().AppendReply(nil, request); err != nil || readstate.Decode(reply, 0) != leader.groups.find(0).core.ReadState() {
		f.Fatalf("reply %x with error %v, expected the state %+v", reply, err, leader.groups.find(0).core.ReadState())
	}
	f.Add(request)
	f.Add(readstate.AppendRequest(nil, []topology.ShardID{topology.MetadataShard}))
	f.Fuzz(func(t *testing.T, request []byte) {
		if reply, _ := leader.ReadStates().AppendReply(nil, request); len(reply) > readstate.EncodedBytes {
			t.Fatalf("reply of %d bytes from a node with one shard, expected at most %d", len(reply), readstate.EncodedBytes)
		}
	})
}
