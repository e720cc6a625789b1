package metadata

import (
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/topology"
)

// extendMap returns m after versionCount further versions. With a startSecond above 0, a new controller writes them.
func extendMap(m *Map, startSecond int64, versionCount uint64) *Map {
	next := m.clone()
	next.Version++
	if startSecond > 0 {
		next.beginTimeline(0, time.Unix(startSecond, 0))
	}
	next.Version += versionCount - 1
	return next
}

func TestStaleSideOfAForkIsFound(t *testing.T) {
	first := newMap("cluster", []Node{{Name: "a"}}, 1, "turbine")
	shared := extendMap(first, 1, 5)
	moved := extendMap(shared, 9, 3)
	moved.Group(topology.MetadataShard).Version = moved.Version
	for name, test := range map[string]struct{ stale, present *Map }{
		"present side kept its controller":   {extendMap(shared, 2, 1), extendMap(shared, 0, 9)},
		"stale side has the higher version":  {extendMap(shared, 2, 99), extendMap(extendMap(shared, 0, 1), 3, 1)},
		"equal versions":                     {extendMap(shared, 2, 4), extendMap(shared, 0, 4)},
		"both restarted, and one has moved":  {extendMap(shared, 2, 9), moved},
		"both restarted, and none has moved": {extendMap(shared, 3, 9), extendMap(shared, 2, 1)},
		"disks from before any timeline":     {extendMap(first, 2, 9), shared},
	} {
		stale, present := test.stale.describeAncestry(), test.present.describeAncestry()
		if !stale.isStaleForkOf(present) || present.isStaleForkOf(stale) {
			t.Errorf("%s: the stale side is stale: %t, the present side: %t", name, stale.isStaleForkOf(present), present.isStaleForkOf(stale))
		}
	}
}

func TestVersionsOfOneHistoryAreNoFork(t *testing.T) {
	versions := []*Map{newMap("cluster", []Node{{Name: "a"}}, 1, "turbine")}
	for index := range int64(4 * maxTimelineCount) {
		next := extendMap(versions[index], index%2*index, 1+uint64(index%3))
		if index == 20 { // A controller of the previous release drops the field.
			next.Timelines = nil
		}
		versions = append(versions, next)
	}
	forced := extendMap(versions[5], 0, 1)
	forced.beginTimeline(1, time.Unix(1, 0))
	versions = append(versions, forced)
	for _, a := range versions {
		for _, b := range versions {
			if a.describeAncestry().isForkedFrom(b.describeAncestry()) {
				t.Fatalf("version %d has forked from version %d", a.Version, b.Version)
			}
		}
		if a.Version > forced.Version || len(a.Timelines) > maxTimelineCount {
			t.Fatalf("version %d has %d timelines, and the forced recovery version %d", a.Version, len(a.Timelines), forced.Version)
		}
	}
}
