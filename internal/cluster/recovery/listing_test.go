package recovery

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement/placementtest"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

func TestConfirmationAbandonsOnlyWhatItsPlanShows(t *testing.T) {
	listed := []ForcedRecovery{
		{Shard: "0", Node: "n3", LastIndex: 7, Term: 1<<60 + 1, LostNodes: []string{"n1"}, RebuiltNodes: []string{"n2"}, DiscardedLastIndex: 8, DiscardedNode: "n2"},
		{Shard: "1", LostNodes: []string{"n1", "n2", "n3"}},
	}
	var plan []ForcedRecovery
	if encoded, err := json.Marshal(listed); err != nil || json.Unmarshal(encoded, &plan) != nil {
		t.Fatalf("the plan %s cannot be encoded and decoded: %v", encoded, err)
	}
	for expected, change := range map[string]func(*ForcedRecovery){
		"": func(r *ForcedRecovery) {
			r.LostNodes, r.RebuiltNodes, r.DiscardedLastIndex = nil, []string{"n1", "n2"}, 0
		},
		"give up [n2]":                func(r *ForcedRecovery) { r.LostNodes = []string{"n1", "n2"} },
		"log of n2 through index 9":   func(r *ForcedRecovery) { r.DiscardedLastIndex = 9 },
		"discard the newer log of n4": func(r *ForcedRecovery) { r.DiscardedNode = "n4" },
		"log of n3 through index 6":   func(r *ForcedRecovery) { r.LastIndex = 6 },
		"log of n3 through index 8":   func(r *ForcedRecovery) { r.LastIndex = 8 },
		"the listing is outdated":     func(r *ForcedRecovery) { r.Term++ },
		"keep the log of n2":          func(r *ForcedRecovery) { r.Node = "n2" },
		"damaged files":               func(r *ForcedRecovery) { r.IsDamaged = true },
		"delete the replicas on [n4]": func(r *ForcedRecovery) { r.RebuiltNodes = []string{"n4"} },
		"shard 1 would keep the log":  func(r *ForcedRecovery) { r.Shard = "1" },
		"shard 2 was not named":       func(r *ForcedRecovery) { r.Shard = "2" },
	} {
		result := ForcedRecoveryResult{Shards: slices.Clone(listed), IsPlanOptional: true}
		change(&result.Shards[0])
		if err := result.checkPlan(plan); rpc.IsRefusal(err) != (expected != "") || !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("%+v: error %v, expected refusal %q", result.Shards[0], err, expected)
		}
	}
	if err := (ForcedRecoveryResult{Shards: listed, IsPlanOptional: true}).checkPlan([]ForcedRecovery{}); !rpc.IsRefusal(err) {
		t.Errorf("a plan without shards gave error %v, expected a refusal", err)
	}
}

// An unreachable node may have served a listing that keeps its own log.
func TestConfirmationWithoutAPlanAbandonsNoDataThatMayExist(t *testing.T) {
	intact := observation.ReplicaReport{LastIndex: 7, LastTerm: 2, Conditions: observation.Recovering | observation.MajorityLost}
	damaged := observation.ReplicaReport{LastIndex: 9, LastTerm: 2, Conditions: observation.MajorityLost | observation.Damaged}
	emptied := observation.ReplicaReport{Conditions: observation.Recovering | observation.LostData}
	for name, test := range map[string]struct {
		replicas   []observation.ReplicaReport
		isAccepted bool
	}{
		"two nodes run on empty disks": {[]observation.ReplicaReport{intact, emptied, emptied}, true},
		"a node is unreachable":        {[]observation.ReplicaReport{intact, emptied}, false},
		"a newer log is discarded":     {[]observation.ReplicaReport{intact, damaged, emptied}, false},
		"a damaged replica is kept":    {[]observation.ReplicaReport{damaged, emptied, emptied}, false},
	} {
		observed := placementtest.ObserveFounders(test.replicas...)
		recoveries := slices.DeleteFunc(planForcedRecovery(observed), func(r ForcedRecovery) bool { return r.group.Shard == topology.MetadataShard })
		result := ForcedRecoveryResult{Shards: recoveries, IsPlanOptional: isPlanOptional(observed, recoveries)}
		if err := result.checkPlan(nil); len(recoveries) != 1 || (err == nil) != test.isAccepted {
			t.Errorf("%s: error %v for %+v, expected one shard and acceptance: %t", name, err, recoveries, test.isAccepted)
		}
	}
}
