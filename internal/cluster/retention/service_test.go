package retention

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapsync"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

var noon = time.Date(2030, 6, 15, 12, 0, 0, 0, time.UTC)

// testCluster has one shard, which the local node leads, and one metadata replica per clock.
type testCluster struct {
	clusterMap clustermap.Map
	observe    func(*clustermap.Map)
	clocks     []time.Time // A zero clock is an unreachable node.
	shard      *store.Store
	lastIndex  topology.LogIndex
	isDown     bool
	service    *Service
	bootID     string
	uptime     time.Duration
}

func newTestCluster(t *testing.T, nodeCount int) *testCluster {
	shard, _, err := store.Open(memfs.New(), "/shard", store.NewShared(store.SharedOptions{}))
	if err != nil {
		t.Fatal(err)
	}
	c := &testCluster{shard: shard, clusterMap: clustermap.Map{ShardCount: 1, Groups: make([]clustermap.Group, 2), Records: map[string]string{}}}
	for index := range nodeCount {
		c.clocks = append(c.clocks, noon)
		c.clusterMap.Nodes = append(c.clusterMap.Nodes, clustermap.Node{ID: topology.NodeID(index + 1)})
		c.clusterMap.Groups[1].Replicas = append(c.clusterMap.Groups[1].Replicas, topology.ReplicaID(index+1))
	}
	c.service = NewService(Config{
		Cluster: c, Engine: c, ReadClock: c.readClock, Logger: slog.Default(), ReadUptime: c.readUptime, FS: memfs.New(), ClockPath: "/clock",
		ReadKeepVersion: func(context.Context) (uint64, error) { return 0, errors.New("a shard has no leader") },
	})
	return c
}

func (c *testCluster) readUptime() (string, time.Duration, error) {
	return "boot" + c.bootID, c.uptime, nil
}

func (c *testCluster) readClock(_ context.Context, node topology.NodeID) (time.Time, error) {
	if c.clocks[node-1].IsZero() {
		return time.Time{}, errors.New("unreachable")
	}
	return c.clocks[node-1], nil
}

func (c *testCluster) Map() *clustermap.Map { return &c.clusterMap }

func (c *testCluster) Subscribe(observe func(*clustermap.Map)) {
	c.observe = observe
	observe(c.Map())
}

func (c *testCluster) UpdateRecord(_ context.Context, key string, change func(string) (string, error)) error {
	next, err := change(c.clusterMap.Records[key])
	if err == nil {
		c.clusterMap.Records[key] = next
		c.observe(c.Map())
	}
	return err
}

func (c *testCluster) ChangeRecord(ctx context.Context, _, key string, change func(string) (string, error)) error {
	return c.UpdateRecord(ctx, key, change)
}

func (c *testCluster) ReadMap(context.Context, mapsync.ReadLevel) (*clustermap.Map, error) {
	c.observe(c.Map())
	return c.Map(), nil
}

func (c *testCluster) Status() []replica.Status {
	return []replica.Status{{IsLeader: true}, {Shard: topology.MetadataShard, IsLeader: true}}
}

func (c *testCluster) Read(context.Context, []topology.ShardID, bool) []replica.ReadResult {
	return []replica.ReadResult{{Snapshot: c.shard.Snapshot()}}
}

func (c *testCluster) Write(parts []replica.Part, _ time.Time, _ bool) {
	if !c.isDown {
		c.lastIndex++
		c.shard.Apply(c.lastIndex, parts[0].Command)
		parts[0].Outcome = replica.Committed
	}
}

func (c *testCluster) setPeriod(t *testing.T, days int) Status {
	t.Helper()
	return c.update(t, Change{Readings: new(Period(days) * Period(day))}, true)
}

func (c *testCluster) update(t *testing.T, change Change, isConfirmed bool) Status {
	t.Helper()
	status, err := c.service.Update(t.Context(), change, isConfirmed)
	if err != nil {
		t.Fatal(err)
	}
	return status
}

// requireFloor runs the background steps, and requires the floor to be the midnight offsetDays from noon.
func (c *testCluster) requireFloor(t *testing.T, offsetDays int) (advanceErr error) {
	t.Helper()
	advanceErr = c.service.advanceFloors(t.Context())
	if err := c.service.logFloors(t.Context()); err != nil {
		t.Fatal(err)
	}
	snapshot := c.shard.Snapshot()
	defer snapshot.Release()
	expected := store.Floors{Readings: noon.Truncate(day).AddDate(0, 0, offsetDays).UnixNano(), Rollups: math.MinInt64}
	if snapshot.Floors() != expected || c.service.ReadingsFloor() != expected.Readings {
		t.Fatalf("the shard has floors %v and writes have floor %d, expected %v", snapshot.Floors(), c.service.ReadingsFloor(), expected)
	}
	return advanceErr
}

func TestFloorFollowsAgreeingMajorityOfClocks(t *testing.T) {
	tomorrow, future, past := noon.Add(day), noon.Add(5*day), noon.AddDate(-30, 0, 0)
	for name, test := range map[string]struct {
		clocks     []time.Time
		offsetDays int
		isStalled  bool
	}{
		"all correct":            {[]time.Time{tomorrow, tomorrow, tomorrow}, -9, false},
		"one ahead":              {[]time.Time{future, tomorrow, tomorrow}, -9, false},
		"one behind":             {[]time.Time{past, tomorrow, tomorrow}, -9, false},
		"one unreachable":        {[]time.Time{tomorrow, {}, tomorrow}, -9, false},
		"ahead and unreachable":  {[]time.Time{future, {}, tomorrow}, -10, true},
		"one of two ahead":       {[]time.Time{future, tomorrow}, -10, true},
		"two of five ahead":      {[]time.Time{future, future, tomorrow, tomorrow, tomorrow}, -9, false},
		"all behind":             {[]time.Time{past, past, past}, -10, false},
		"only node a year ahead": {[]time.Time{noon.AddDate(1, 0, 0)}, -10, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, len(test.clocks))
			c.setPeriod(t, 10)
			c.clocks = test.clocks
			err := c.requireFloor(t, test.offsetDays)
			if warning := c.service.Describe(t.Context()).Warning; (err != nil) != test.isStalled || (warning != "") != test.isStalled {
				t.Fatalf("error %v and warning %q, expected a stall: %t", err, warning, test.isStalled)
			}
		})
	}
}

func TestConfirmationResumesAfterLongOutage(t *testing.T) {
	c := newTestCluster(t, 1)
	c.setPeriod(t, 10)
	c.clocks[0] = noon.Add(30 * day)
	if status, err := c.service.Update(t.Context(), Change{}, false); err != nil || status.Applied {
		t.Fatalf("unconfirmed update: status %+v, error %v; expected a preview", status, err)
	}
	if err := c.requireFloor(t, -10); err == nil {
		t.Fatal("a step of 30 days was not refused")
	}
	if _, err := c.service.Update(t.Context(), Change{}, true); err != nil {
		t.Fatal(err)
	}
	if err := c.requireFloor(t, 20); err != nil {
		t.Fatal(err)
	}
}

func TestShardThatWasDownReceivesFloorOnce(t *testing.T) {
	c := newTestCluster(t, 3)
	c.isDown = true
	if status := c.setPeriod(t, 10); !status.Applied || !strings.Contains(status.Warning, "1 of 1 shards") {
		t.Fatalf("status = %+v, expected an applied change with a warning", status)
	}
	c.setPeriod(t, 100)
	c.isDown = false
	if err := errors.Join(c.requireFloor(t, -10), c.requireFloor(t, -10)); err != nil || c.lastIndex != 1 {
		t.Fatalf("%d commands were logged with error %v, expected 1", c.lastIndex, err)
	}
}

func FuzzDecodeSettings(f *testing.F) {
	f.Add(settings{Version: recordVersion, Readings: Period(90 * day)}.raiseFloors(noon).encode())
	f.Fuzz(func(t *testing.T, record string) {
		decoded, _ := decodeSettings(record)
		if again, err := decodeSettings(decoded.encode()); err != nil || again != decoded {
			t.Fatalf("settings %+v decode again as %+v with error %v", decoded, again, err)
		}
	})
}

func TestPreparedShardHasTheCommittedFloors(t *testing.T) {
	c := newTestCluster(t, 3)
	c.isDown = true
	c.setPeriod(t, 30)
	c.observe(&clustermap.Map{}) // The node's cached map lacks the period.
	shards := []topology.ShardID{0}
	if err := c.service.PrepareShards(shards); err == nil {
		t.Fatal("a shard without a leader counts as prepared")
	}
	c.isDown = false
	if err := c.service.PrepareShards(shards); err != nil {
		t.Fatal(err)
	}
	if actual, expected := c.shard.ReadingsFloor(), noon.Truncate(day).AddDate(0, 0, -30).UnixNano(); actual != expected {
		t.Errorf("the shard has the readings floor %d, expected %d", actual, expected)
	}
}
