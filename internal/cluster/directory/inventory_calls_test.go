package directory

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
)

// slowInventoryCluster has its only shard on node 2, which takes listingDuration to read it. Calls to it pass both nodeEnvironments.
type slowInventoryCluster struct {
	*singleNode
	Transport
	leader, holder  *nodeEnvironment
	listingDuration time.Duration
	isPaused        bool
	listingCount    atomic.Int32
}

func newSlowInventoryCluster(t *testing.T, listingDuration time.Duration) *slowInventoryCluster {
	c := &slowInventoryCluster{singleNode: newSingleNode(t), listingDuration: listingDuration}
	stored := newTable(1)
	stored.assignKey(sharding.Demand{Key: sharding.Key{Turbine: hashTurbine(0)}, Weight: 1}, &Config{})
	records, _ := encodeRecords(stored.pending, 0, 1)
	c.applyCommand(topology.MetadataShard, records)
	c.server = NewServer(NewRouter(Config{Layout: c.server.config.Layout, Environment: c, Node: 1, Logger: slog.New(slog.DiscardHandler)}))
	c.leader = &nodeEnvironment{NodeConfig: NodeConfig{Transport: c}, node: 1, server: c.server}
	c.holder = &nodeEnvironment{node: 2, server: c.server}
	return c
}

func (*slowInventoryCluster) ListReplicaNodes(topology.ShardID) []topology.NodeID {
	return []topology.NodeID{2}
}

func (c *slowInventoryCluster) Read(shard topology.ShardID, isLinearizable bool, deadline time.Time) replica.ReadResult {
	if shard != topology.MetadataShard {
		c.listingCount.Add(1)
		time.Sleep(c.listingDuration)
	}
	return c.singleNode.Read(shard, isLinearizable, deadline)
}

func (c *slowInventoryCluster) Call(node topology.NodeID, request []byte, deadline time.Time) ([]byte, error) {
	return c.leader.sendCall(node, request, deadline)
}

type pipeStream struct{ *io.PipeWriter }

func (pipeStream) Flush() error { return nil }

func (c *slowInventoryCluster) Exchange(ctx context.Context, _ topology.NodeID, _ string, request []byte) (io.ReadCloser, error) {
	reader, writer := io.Pipe()
	context.AfterFunc(ctx, func() { reader.Close() })
	if !c.isPaused {
		go func() {
			c.holder.serveCall(context.Background(), request, pipeStream{writer})
			writer.Close()
		}()
	}
	return reader, nil
}

func TestAuditListsASlowShardOnce(t *testing.T) {
	for _, listingDuration := range []time.Duration{time.Second, 3 * time.Second, 50 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			c := newSlowInventoryCluster(t, listingDuration)
			var err error
			for range 60 {
				err = c.assignTurbines(1, 1)
				time.Sleep(time.Second)
			}
			if actual := c.listingCount.Load(); err != nil || actual != 1 {
				t.Errorf("with listings of %v, a new turbine got %v after %d of them, expected nil after 1", listingDuration, err, actual)
			}
			time.Sleep(time.Hour) // The last pass ends.
		})
	}
}

func TestInventoryOfASilentNodeTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newSlowInventoryCluster(t, 0)
		c.isPaused = true
		startTime := time.Now()
		_, err := c.server.config.fetchInventory(2, 0)
		if duration := time.Since(startTime); !errors.Is(err, errInventorySilence) || duration != inventoryTimeout {
			t.Errorf("fetchInventory returned %v after %v, expected %v after %v", err, duration, errInventorySilence, inventoryTimeout)
		}
	})
}

func TestAbandonedInventoriesAreCanceled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newSlowInventoryCluster(t, time.Minute)
		reader, writer := io.Pipe()
		reader.Close()
		var calls sync.WaitGroup
		for range 10 {
			calls.Go(func() {
				reply := c.holder.serveInventory(context.Background(), []byte{callVersion, callInventory, 0}, pipeStream{writer})
				if _, err := decodeReply(reply); err == nil {
					t.Error("an abandoned call has returned an inventory")
				}
			})
		}
		calls.Wait()
		if actual := c.listingCount.Load(); actual != 1 {
			t.Errorf("%d listings were started, expected 1", actual)
		}
	})
}
