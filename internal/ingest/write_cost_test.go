package ingest

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/replication/wal"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
	"github.com/juniper-grid/sensorlog/internal/tools/generator"
)

// hostCluster is an Engine of three real Hosts with one shard, which run on the caller's goroutine and without a clock.
// Node 2 leads, and node 1 takes the writes.
type hostCluster struct {
	t          *testing.T
	hosts      []*replica.Host
	inputs     []func()
	frameCount int
	frameBytes int
}

type hostEnvironment struct {
	*hostCluster
	node topology.NodeID
}

func (env hostEnvironment) Send(node topology.NodeID, frame []byte) bool {
	env.frameCount++
	env.frameBytes += len(frame)
	frame = slices.Clone(frame)
	env.inputs = append(env.inputs, func() {
		if err := env.hosts[node-1].HandleFrame(env.node, frame); err != nil {
			env.t.Errorf("frame from node %d to node %d: %v", env.node, node, err)
		}
	})
	return true
}

func (env hostEnvironment) Run(work, done func()) { env.inputs = append(env.inputs, work, done) }

func (hostEnvironment) Call(context.Context, topology.NodeID, []byte) ([]byte, error) {
	return nil, errors.ErrUnsupported
}

func (env hostEnvironment) ReadPlacement(_ context.Context, _ bool, done func(replica.PlacementLookup)) {
	env.Run(func() {}, func() { done(func(topology.ShardID) consensus.Placement { return consensus.Placement{} }) })
}

func newHostCluster(t *testing.T) *hostCluster {
	c := &hostCluster{t: t}
	placement := map[topology.ShardID][]topology.NodeID{0: {2, 1, 3}}
	for node := topology.NodeID(1); node <= 3; node++ {
		host, err := replica.OpenHost(replica.HostOptions{
			Node: node, FS: memfs.New(), Directory: "/data", Witness: &wal.MemoryWitness{}, Placement: placement, FoundingReplicas: placement,
			MemoryBytes: 1 << 30, WorkerCount: 1, WAL: wal.Options{FileBytes: 4 << 20}, Shared: store.NewShared(store.SharedOptions{}),
			Random: rand.New(rand.NewPCG(uint64(node), 0)), Logger: slog.New(slog.DiscardHandler),
		}, hostEnvironment{c, node})
		if err != nil {
			t.Fatal(err)
		}
		c.hosts = append(c.hosts, host)
	}
	for range replica.ElectionTicks {
		for _, host := range c.hosts {
			c.inputs = append(c.inputs, host.Tick)
		}
		c.runInputs()
	}
	return c
}

func (c *hostCluster) runInputs() {
	for index := 0; index < len(c.inputs); index++ { //nolint:intrange // The list grows meanwhile.
		c.inputs[index]()
		for _, host := range c.hosts {
			host.Advance()
			host.StartSync()
			host.SendFrames()
		}
	}
	c.inputs = c.inputs[:0]
}

func (c *hostCluster) Write(parts []replica.Part, _ time.Time, _ bool) {
	c.inputs = append(c.inputs, func() { c.hosts[0].StartWrite(&replica.Write{Parts: parts, Done: func() {}}) })
	c.runInputs()
}

func (c *hostCluster) PendingWriteBytes() int64 { return 0 }

// fleet takes 9 allocations per 1,000 readings and narrow 46, with those of hostCluster and memfs. The race detector adds
// a third, because it makes pools drop items. One allocation per row would exceed either limit.
func TestCostOfCachedWritesFromBodyToMemtables(t *testing.T) {
	for _, test := range []struct {
		profile                                       string
		readingLimit                                  int
		maxAllocationsPerThousand, maxBytesPerReading float64
	}{{"fleet", 200_000, 16, 13}, {"narrow", 30_000, 90, 90}} {
		t.Run(test.profile, func(t *testing.T) {
			bodies, readingCounts := generateFleetBodies(t, generator.Config{Profile: test.profile, Turbines: 600}, test.readingLimit)
			cluster := newHostCluster(t)
			writer := NewWriter(Config{ShardCount: 1, ShardKey: "turbine", Engine: cluster, Memory: newTestBudget(1 << 30)})
			readingCount := 0.0
			for index, body := range bodies {
				requireWritten(t, writer, &Request{Body: bytes.NewReader(body), ContentLength: int64(len(body))})
				readingCount += float64(readingCounts[index])
			}
			cluster.frameCount, cluster.frameBytes = 0, 0
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			for _, body := range bodies {
				requireWritten(t, writer, &Request{Body: bytes.NewReader(body), ContentLength: int64(len(body))})
			}
			runtime.ReadMemStats(&after)
			if actual := 1000 * float64(after.Mallocs-before.Mallocs) / readingCount; actual > test.maxAllocationsPerThousand {
				t.Errorf("%.1f allocations per 1,000 readings, expected at most %v", actual, test.maxAllocationsPerThousand)
			}
			if actual := float64(cluster.frameBytes) / readingCount; actual > test.maxBytesPerReading {
				t.Errorf("%.2f bytes of frames per reading, expected at most %v", actual, test.maxBytesPerReading)
			}
			// A proposal, two appends, two acknowledgments and a result. The commit index travels with the next appends.
			// Each follower also sends one receipt for its link's window.
			if expected := 6*len(bodies) + 2; cluster.frameCount > expected {
				t.Errorf("%d frames for %d requests, expected at most %d", cluster.frameCount, len(bodies), expected)
			}
		})
	}
}

func TestLeadersVisitNoValuesOfCachedFleetRequests(t *testing.T) {
	bodies, _ := generateFleetBodies(t, generator.Config{Profile: "fleet", Turbines: 600}, 200_000)
	writer, engine := newResolvingWriter()
	for _, body := range bodies {
		requireWritten(t, writer, newRequest(string(body)))
	}
	partCount := 0
	engine.observe = func(parts []replica.Part) {
		for _, part := range parts {
			if header, _, _ := row.ParseBatch(part.Command); !header.IsJoined {
				partCount++
				requireSchemaMatch(t, engine.catalogs[part.Shard], &part)
			}
		}
	}
	for _, body := range bodies {
		requireWritten(t, writer, newRequest(string(body)))
	}
	if partCount < len(bodies) {
		t.Fatalf("%d requests had %d parts that were not joined, expected at least one each", len(bodies), partCount)
	}
}

func requireSchemaMatch(t *testing.T, names *catalog.Catalog, part *replica.Part) {
	t.Helper()
	if expected := names.ChecksumSchemas(part.Command[row.BatchHeaderBytes:]); part.SchemaChecksum != expected || expected == 0 {
		t.Fatalf("a part for shard %d has the schema checksum %x, expected %x", part.Shard, part.SchemaChecksum, expected)
	}
}
