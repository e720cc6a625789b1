package metadata

import (
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// extendMap returns m after versionCount further versions. With a startSecond above 0, a new controller writes them.
func extendMap(m *Map, startSecond int64, versionCount uint64) *Map {
	next := m.clone()
	next.Version++
	if startSecond > 0 {
		next.beginTimeline(0, time.Unix(startSecond, 0))
	}
	next.Version += versionCount - 1
	next.BaseVersion = next.Version - 1
	return next
}

// forceMap returns m after a forced recovery of the metadata group.
func forceMap(m *Map, startSecond int64) *Map {
	next := m.clone()
	next.Version++
	next.beginTimeline(1, time.Unix(startSecond, 0))
	next.BaseVersion = m.Version
	return next
}

// retryUpdate returns the update of m that follows two whose outcome is unknown.
func retryUpdate(m *Map) *Map {
	next := extendMap(m, 0, 3)
	next.BaseVersion = m.Version
	return next
}

// moveMetadataGroup changes m, whose last version admits a node and moves the metadata group there.
func moveMetadataGroup(m *Map) *Map {
	group := m.Group(topology.MetadataShard)
	group.Replicas = []topology.ReplicaID{topology.NewReplicaID(m.NextNodeID, 1)}
	group.Version = m.Version
	m.addNode(Node{Name: "joined"})
	return m
}

func TestStaleSideOfAForkIsFound(t *testing.T) {
	first := newMap("cluster", []Node{{Name: "a"}}, 1, "turbine")
	shared := extendMap(first, 1, 5)
	moved := moveMetadataGroup(extendMap(shared, 9, 3))
	for name, test := range map[string]struct{ stale, present *Map }{
		"present side kept its controller":            {extendMap(shared, 2, 1), extendMap(shared, 0, 9)},
		"stale side has the higher version":           {extendMap(shared, 2, 99), extendMap(extendMap(shared, 0, 2), 3, 1)},
		"stale side has committed a discarded update": {extendMap(extendMap(shared, 0, 1), 2, 9), moved},
		"equal versions":                              {extendMap(shared, 2, 4), extendMap(shared, 0, 4)},
		"both restarted, and one has moved":           {extendMap(shared, 2, 9), moved},
		"stale side ran before a forced recovery":     {extendMap(shared, 2, 9), forceMap(extendMap(shared, 0, 3), 5)},
		"stale side has had a forced recovery":        {forceMap(extendMap(shared, 2, 1), 5), extendMap(shared, 0, 9)},
	} {
		stale := test.stale.describeAncestry()
		present := test.present.describeAncestry()
		if !stale.isStaleForkOf(present) || present.isStaleForkOf(stale) {
			t.Errorf("%s: the stale side is stale: %t, the present side: %t", name, stale.isStaleForkOf(present), present.isStaleForkOf(stale))
		}
	}
}

func TestForkWithoutEvidenceIsATie(t *testing.T) {
	first := newMap("cluster", []Node{{Name: "a"}}, 1, "turbine")
	shared := extendMap(first, 1, 5)
	grown := extendMap(shared, 2, 4)
	grown.addNode(Node{Name: "joined"})
	reordered := extendMap(shared, 3, 4)
	reordered.Group(topology.MetadataShard).Version = reordered.Version
	// The node joins in the only version of the shared timeline that the other side lacks.
	grownBeforeElection := extendMap(shared, 0, 1)
	grownBeforeElection.addNode(Node{Name: "joined"})
	larger := extendMap(newMap("cluster", []Node{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}}, 1, "turbine"), 1, 5)
	for name, sides := range map[string][2]*Map{
		"one has moved, and one has grown before its election": {moveMetadataGroup(extendMap(shared, 3, 9)), extendMap(grownBeforeElection, 2, 4)},
		"one has moved, and one has a node that is no voter":   {moveMetadataGroup(extendMap(larger, 3, 9)), extendMap(larger, 2, 4)},
		"one has committed a discarded update":                 {extendMap(extendMap(shared, 0, 1), 2, 9), extendMap(shared, 3, 9)},
		"one has committed the third attempt of an update":     {extendMap(retryUpdate(shared), 2, 9), extendMap(shared, 3, 9)},
		"one has read a discarded update from its log":         {retryUpdate(shared), extendMap(shared, 3, 9)},
		"one has moved, and one has grown":                     {moveMetadataGroup(extendMap(shared, 3, 9)), grown},
		"one has another preferred leader":                     {reordered, extendMap(shared, 2, 1)},
		"both restarted, and none has moved":                   {extendMap(shared, 3, 9), extendMap(shared, 2, 1)},
		"disks from before any timeline":                       {extendMap(first, 2, 9), shared},
	} {
		if !sides[0].describeAncestry().isTiedWith(sides[1].describeAncestry()) {
			t.Errorf("%s: one side continues", name)
		}
	}
}

// The second survivor knows a controller that the first recovery gave up, and nothing of that recovery but its epoch.
func TestForcedRecoveriesFromDifferentVersionsAreNoFork(t *testing.T) {
	shared := extendMap(newMap("cluster", []Node{{Name: "a"}}, 1, "turbine"), 1, 5)
	second := extendMap(extendMap(shared, 2, 3), 0, 1)
	second.beginTimeline(2, time.Unix(4, 0))
	if forceMap(shared, 3).describeAncestry().isForkedFrom(second.describeAncestry()) {
		t.Fatal("the maps of epochs 1 and 2 have forked")
	}
}

func TestVersionsOfOneHistoryAreNoFork(t *testing.T) {
	versions := []*Map{newMap("cluster", []Node{{Name: "a"}}, 1, "turbine")}
	for index := range int64(2 * manyElections) {
		next := extendMap(versions[index], index%2*index, 1+uint64(index%3))
		if index == 20 { // A controller of the previous release drops the field.
			next.Timelines = nil
		}
		versions = append(versions, next)
	}
	forced := forceMap(versions[5], 2*manyElections) // It loses the later versions.
	versions = append(versions, forced)
	for _, a := range versions {
		for _, b := range versions {
			if a.describeAncestry().isForkedFrom(b.describeAncestry()) {
				t.Fatalf("version %d has forked from version %d", a.Version, b.Version)
			}
		}
		if a.Version > forced.Version {
			t.Fatalf("version %d exceeds version %d of the forced recovery", a.Version, forced.Version)
		}
	}
}

func BenchmarkEncodeMapAfterTenThousandElections(b *testing.B) {
	current := holdElections(newTestMap(3, 1, 1, 120), 10_000)
	for b.Loop() {
		current.encode()
	}
	b.ReportMetric(float64(len(current.encoded)), "map-bytes")
}
