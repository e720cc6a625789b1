package node

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/replication/wal/waltest"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

// The shards have leaders about 200 ms before the controller starts.
func TestNewClusterIsReadyOnlyAfterItsFirstController(t *testing.T) {
	address := fmt.Sprintf("127.%d.%d.1:17000", 1+rand.IntN(254), rand.IntN(256))
	nodes, _ := startNodes(t, []Config{{
		Name: "n1", DataDirectory: t.TempDir(), WitnessDirectory: waltest.MakeWitnessDirectory(t), PeerAddress: address, HTTPAddress: address,
		Seeds: []string{address}, ShardCount: 1, HealDelay: time.Hour, Memory: memory.NewBudget(MinMemoryLimit), Logger: slog.New(slog.DiscardHandler),
	}})
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); rpc.Sleep(t.Context(), time.Millisecond) {
		if nodes[0].CheckReady(t.Context()) == nil {
			if version := nodes[0].Agent.Map().Version; version < 2 {
				t.Errorf("the node is ready with map version %d, expected one that a controller has committed", version)
			}
			return
		}
	}
	t.Fatalf("the node is not ready: %v", nodes[0].CheckReady(t.Context()))
}
