package metadata

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"reflect"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// newTestNode returns node number index of a cluster with zoneCount zones and nodesPerHost nodes on each host.
func newTestNode(index, zoneCount, nodesPerHost int) Node {
	host := index / nodesPerHost
	return Node{Name: fmt.Sprint("n", index+1), Zone: fmt.Sprint("zone", host%zoneCount), Host: fmt.Sprint("host", host)}
}

func newTestMap(nodeCount, zoneCount, nodesPerHost, shardCount int) *Map {
	var founders []Node
	for index := range nodeCount {
		founders = append(founders, newTestNode(index, zoneCount, nodesPerHost))
	}
	return newMap("test", founders, shardCount, "turbine")
}

// measureSpread returns the differences between the greatest and least replica
// and preferred leader counts of the given nodes.
func measureSpread(m *Map, nodes []topology.NodeID) (replicaSpread, leaderSpread int) {
	replicaCounts := map[topology.NodeID]int{}
	leaderCounts := map[topology.NodeID]int{}
	for _, id := range nodes {
		replicaCounts[id] = 0
		leaderCounts[id] = 0
	}
	for _, group := range m.Groups[:m.ShardCount] {
		leaderCounts[group.Replicas[0].Node()]++
		for _, id := range group.Replicas {
			replicaCounts[id.Node()]++
		}
	}
	computeSpread := func(counts map[topology.NodeID]int) int {
		sorted := slices.Sorted(maps.Values(counts))
		return sorted[len(sorted)-1] - sorted[0]
	}
	return computeSpread(replicaCounts), computeSpread(leaderCounts)
}

func requireSeparateDomains(t *testing.T, m *Map, expectedZoneCount int) {
	t.Helper()
	for _, group := range m.Groups[:m.ShardCount] {
		zones := map[string]bool{}
		hosts := map[string]bool{}
		for _, id := range group.Replicas {
			zones[m.Node(id.Node()).Zone] = true
			hosts[m.Node(id.Node()).Host] = true
		}
		if len(group.Replicas) != ReplicationFactor || len(hosts) != ReplicationFactor || len(zones) != expectedZoneCount {
			t.Fatalf("shard %d has replicas %v on %d hosts in %d zones, expected %d zones", group.Shard, group.Replicas, len(hosts), len(zones), expectedZoneCount)
		}
	}
}

func TestFirstMapIsEvenAndSeparatesFailureDomains(t *testing.T) {
	for _, test := range []struct{ nodeCount, zoneCount, nodesPerHost, shardCount int }{
		{3, 1, 1, 120}, {3, 3, 1, 120}, {4, 1, 1, 120}, {5, 1, 1, 120}, {7, 1, 1, 120}, {6, 2, 1, 120}, {12, 3, 1, 120},
		{12, 1, 4, 120}, {48, 3, 2, 120}, {50, 5, 1, 120}, {360, 3, 1, 120}, {999, 3, 1, 1000}, {1000, 1, 1, 1000},
	} {
		m := newTestMap(test.nodeCount, test.zoneCount, test.nodesPerHost, test.shardCount)
		requireSeparateDomains(t, m, min(test.zoneCount, ReplicationFactor))
		if replicaSpread, leaderSpread := measureSpread(m, m.listNodeIDs()); replicaSpread > 1 || leaderSpread > 1 {
			t.Errorf("%+v: replica counts differ by %d and leader counts by %d, expected at most 1", test, replicaSpread, leaderSpread)
		}
	}
}

func TestIdentitySurvivesDamageToEitherFile(t *testing.T) {
	expected := identity{2, newTestMap(3, 1, 1, 4)}
	encoded := expected.encode()
	for _, damagedName := range []string{identityFileName, mapFileName} {
		for offset := range encoded {
			fileSystem := memfs.New()
			damaged := slices.Clone(encoded)
			damaged[offset] ^= 0x10
			err := errors.Join(fileSystem.MkdirAll("/data"), expected.write(fileSystem, "/data", identityFileName),
				expected.write(fileSystem, "/data", mapFileName), vfs.WriteFileAtomically(fileSystem, "/data/"+damagedName, damaged))
			if err != nil {
				t.Fatal(err)
			}
			actual, err := loadIdentity(fileSystem, "/data")
			if err != nil || !reflect.DeepEqual(actual, expected) {
				t.Fatalf("byte %d of %s flipped: identity = %+v, error %v", offset, damagedName, actual, err)
			}
			if repaired, _ := vfs.ReadFile(fileSystem, "/data/"+damagedName); !slices.Equal(repaired, encoded) {
				t.Fatalf("%s was not rewritten", damagedName)
			}
		}
	}
}

func TestDamagedIdentityIsNotTakenForAnEmptyDirectory(t *testing.T) {
	fileSystem := memfs.New()
	err := errors.Join(fileSystem.MkdirAll("/data"), vfs.WriteFileAtomically(fileSystem, "/data/identity", []byte("damaged bytes")))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := loadIdentity(fileSystem, "/data"); err == nil || errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("error = %v, expected a report of damage", err)
	}
}

func FuzzDecodeMap(f *testing.F) {
	f.Add(newTestMap(3, 1, 1, 2).encoded)
	f.Add(identity{1, newTestMap(1, 1, 1, 1)}.encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		_, _ = decodeIdentity(encoded)
		if m, err := decodeMap(encoded); err == nil && len(m.Placement()) != m.ShardCount+1 {
			t.Fatalf("accepted a map with %d groups for %d shards", len(m.Placement()), m.ShardCount)
		}
	})
}

func TestFirstMapSpreadsLeadersOverZones(t *testing.T) {
	clusterMap := newTestMap(360, 3, 1, 120)
	leaderCounts := map[string]int{}
	for shard := range topology.ShardID(clusterMap.ShardCount) {
		leaderCounts[clusterMap.Node(clusterMap.Group(shard).Replicas[0].Node()).Zone]++
	}
	for zone, count := range leaderCounts {
		if count != 40 {
			t.Errorf("zone %q leads %d of 120 shards, expected 40", zone, count)
		}
	}
}
