package clustermap_test

import (
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement/placementtest"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// moveMetadataGroup changes m, whose last version admits a node and moves the metadata group there.
func moveMetadataGroup(m *clustermap.Map) *clustermap.Map {
	group := m.Group(topology.MetadataShard)
	group.Replicas = []topology.ReplicaID{topology.NewReplicaID(m.NextNodeID, 1)}
	group.Version = m.Version
	m.AddNode(clustermap.Node{Name: "joined"})
	return m
}

func TestStaleSideOfAForkIsFound(t *testing.T) {
	first := placement.BuildFirstMap("cluster", []clustermap.Node{{Name: "a"}}, 1, "turbine")
	shared := placementtest.ExtendMap(first, 1, 5)
	moved := moveMetadataGroup(placementtest.ExtendMap(shared, 9, 3))
	for name, test := range map[string]struct{ stale, present *clustermap.Map }{
		"present side kept its controller":            {placementtest.ExtendMap(shared, 2, 1), placementtest.ExtendMap(shared, 0, 9)},
		"stale side has the higher version":           {placementtest.ExtendMap(shared, 2, 99), placementtest.ExtendMap(placementtest.ExtendMap(shared, 0, 2), 3, 1)},
		"stale side has committed a discarded update": {placementtest.ExtendMap(placementtest.ExtendMap(shared, 0, 1), 2, 9), moved},
		"equal versions":                              {placementtest.ExtendMap(shared, 2, 4), placementtest.ExtendMap(shared, 0, 4)},
		"both restarted, and one has moved":           {placementtest.ExtendMap(shared, 2, 9), moved},
		"stale side ran before a forced recovery":     {placementtest.ExtendMap(shared, 2, 9), placementtest.ForceMap(placementtest.ExtendMap(shared, 0, 3), 5)},
		"stale side has had a forced recovery":        {placementtest.ForceMap(placementtest.ExtendMap(shared, 2, 1), 5), placementtest.ExtendMap(shared, 0, 9)},
	} {
		stale := test.stale.DescribeAncestry()
		present := test.present.DescribeAncestry()
		if !stale.IsStaleForkOf(present) || present.IsStaleForkOf(stale) {
			t.Errorf("%s: the stale side is stale: %t, the present side: %t", name, stale.IsStaleForkOf(present), present.IsStaleForkOf(stale))
		}
	}
}

func TestForkWithoutEvidenceIsATie(t *testing.T) {
	first := placement.BuildFirstMap("cluster", []clustermap.Node{{Name: "a"}}, 1, "turbine")
	shared := placementtest.ExtendMap(first, 1, 5)
	grown := placementtest.ExtendMap(shared, 2, 4)
	grown.AddNode(clustermap.Node{Name: "joined"})
	reordered := placementtest.ExtendMap(shared, 3, 4)
	reordered.Group(topology.MetadataShard).Version = reordered.Version
	// The node joins in the only version of the shared timeline that the other side lacks.
	grownBeforeElection := placementtest.ExtendMap(shared, 0, 1)
	grownBeforeElection.AddNode(clustermap.Node{Name: "joined"})
	larger := placementtest.ExtendMap(placement.BuildFirstMap("cluster", []clustermap.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}}, 1, "turbine"), 1, 5)
	for name, sides := range map[string][2]*clustermap.Map{
		"one has moved, and one has grown before its election": {moveMetadataGroup(placementtest.ExtendMap(shared, 3, 9)), placementtest.ExtendMap(grownBeforeElection, 2, 4)},
		"one has moved, and one has a node that is no voter":   {moveMetadataGroup(placementtest.ExtendMap(larger, 3, 9)), placementtest.ExtendMap(larger, 2, 4)},
		"one has committed a discarded update":                 {placementtest.ExtendMap(placementtest.ExtendMap(shared, 0, 1), 2, 9), placementtest.ExtendMap(shared, 3, 9)},
		"one has committed the third attempt of an update":     {placementtest.ExtendMap(placementtest.RetryUpdate(shared), 2, 9), placementtest.ExtendMap(shared, 3, 9)},
		"one has read a discarded update from its log":         {placementtest.RetryUpdate(shared), placementtest.ExtendMap(shared, 3, 9)},
		"one has moved, and one has grown":                     {moveMetadataGroup(placementtest.ExtendMap(shared, 3, 9)), grown},
		"one has another preferred leader":                     {reordered, placementtest.ExtendMap(shared, 2, 1)},
		"both restarted, and none has moved":                   {placementtest.ExtendMap(shared, 3, 9), placementtest.ExtendMap(shared, 2, 1)},
		"disks from before any timeline":                       {placementtest.ExtendMap(first, 2, 9), shared},
	} {
		if !sides[0].DescribeAncestry().IsTiedWith(sides[1].DescribeAncestry()) {
			t.Errorf("%s: one side continues", name)
		}
	}
}

// The second survivor knows a controller that the first recovery abandoned, and nothing of that recovery but its epoch.
func TestForcedRecoveriesFromDifferentVersionsAreNoFork(t *testing.T) {
	shared := placementtest.ExtendMap(placement.BuildFirstMap("cluster", []clustermap.Node{{Name: "a"}}, 1, "turbine"), 1, 5)
	second := placementtest.ExtendMap(placementtest.ExtendMap(shared, 2, 3), 0, 1)
	second.BeginTimeline(2, time.Unix(4, 0))
	if placementtest.ForceMap(shared, 3).DescribeAncestry().IsForkedFrom(second.DescribeAncestry()) {
		t.Fatal("the maps of epochs 1 and 2 have forked")
	}
}

func TestVersionsOfOneHistoryAreNoFork(t *testing.T) {
	versions := []*clustermap.Map{placement.BuildFirstMap("cluster", []clustermap.Node{{Name: "a"}}, 1, "turbine")}
	for index := range int64(2 * placementtest.ManyElections) {
		next := placementtest.ExtendMap(versions[index], index%2*index, 1+uint64(index%3))
		if index == 20 { // A controller of the previous release drops the field.
			next.Timelines = nil
		}
		versions = append(versions, next)
	}
	forced := placementtest.ForceMap(versions[5], 2*placementtest.ManyElections) // It loses the later versions.
	versions = append(versions, forced)
	for _, a := range versions {
		for _, b := range versions {
			if a.DescribeAncestry().IsForkedFrom(b.DescribeAncestry()) {
				t.Fatalf("version %d has forked from version %d", a.Version, b.Version)
			}
		}
		if a.Version > forced.Version {
			t.Fatalf("version %d exceeds version %d of the forced recovery", a.Version, forced.Version)
		}
	}
}

func BenchmarkEncodeMapAfterTenThousandElections(b *testing.B) {
	current := placementtest.HoldElections(placementtest.NewMap(3, 1, 1, 120), 10_000)
	for b.Loop() {
		current.Encode()
	}
	b.ReportMetric(float64(len(current.Encoded())), "map-bytes")
}

func TestTieOfASplitIgnoresTheClocks(t *testing.T) {
	shared := placementtest.ExtendMap(placementtest.NewMap(3, 1, 1, 1), 1, 5)
	for _, staleStartSecond := range []int64{2, 4} {
		stale := placementtest.ExtendMap(shared, staleStartSecond, 3)
		present := placementtest.ExtendMap(shared, 3, 3)
		if !stale.DescribeAncestry().IsTiedWith(present.DescribeAncestry()) {
			t.Errorf("with the clocks at %d s and 3 s, one side continues", staleStartSecond)
		}
	}
}
