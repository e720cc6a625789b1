package node

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/replication/wal/waltest"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

// startNodes runs one node per config in this process, until the returned function is called.
func startNodes(t *testing.T, configs []Config) (nodes []*Node, stop func()) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var started, running sync.WaitGroup
	for _, config := range configs {
		n, err := Open(config)
		if err != nil {
			t.Fatal(err)
		}
		nodes = append(nodes, n)
		started.Add(1)
		running.Go(func() {
			defer n.Close()
			err := n.Start(ctx)
			started.Done()
			if err == nil {
				err = cmp.Or(n.Run(ctx), n.Stop(context.Background()))
			}
			if err != nil {
				t.Errorf("%s: %v", config.Name, err)
			}
		})
	}
	stop = sync.OnceFunc(func() {
		cancel()
		running.Wait()
	})
	t.Cleanup(stop)
	started.Wait()
	if t.Failed() {
		t.FailNow()
	}
	return nodes, stop
}

func TestRecordsAreReplicatedAndSaved(t *testing.T) {
	const nodeCount, incrementCount = 4, 10
	var configs []Config
	var seeds []string
	host := fmt.Sprintf("127.%d.%d.1", 1+rand.IntN(254), rand.IntN(256))
	for index := range nodeCount {
		seeds = append(seeds, fmt.Sprintf("%s:%d", host, 17000+index))
	}
	for index, seed := range seeds {
		configs = append(configs, Config{
			Name: fmt.Sprint("n", index), DataDirectory: t.TempDir(), WitnessDirectory: waltest.MakeWitnessDirectory(t), PeerAddress: seed, HTTPAddress: seed,
			Seeds: seeds, ShardCount: 2, HealDelay: time.Hour, Memory: memory.NewBudget(MinMemoryLimit), Logger: slog.New(slog.DiscardHandler),
		})
	}
	nodes, stop := startNodes(t, configs)
	expected := strconv.Itoa(nodeCount * incrementCount)
	var clients sync.WaitGroup
	for _, n := range nodes {
		isDelivered := make(chan struct{})
		markDelivered := sync.OnceFunc(func() { close(isDelivered) })
		n.Agent.Cache.Subscribe(func(current *clustermap.Map) {
			if current.Records["counter"] == expected {
				markDelivered()
			}
		})
		clients.Go(func() {
			for range incrementCount {
				err := n.Agent.Updates.UpdateRecord(t.Context(), "counter", func(previous string) (string, error) {
					count, err := strconv.Atoi(cmp.Or(previous, "0"))
					return strconv.Itoa(count + 1), err
				})
				if err != nil {
					t.Error(err)
					return
				}
			}
			select {
			case <-isDelivered:
			case <-time.After(30 * time.Second):
				t.Errorf("%s has counter %q, expected %s", n.config.Name, n.Agent.Map().Records["counter"], expected)
			}
		})
	}
	clients.Wait()
	err := nodes[0].Agent.Updates.UpdateRecord(t.Context(), "large", func(string) (string, error) { return strings.Repeat("x", 2<<20), nil })
	if err == nil || !strings.Contains(err.Error(), "above the limit") {
		t.Errorf("oversized record: error = %v", err)
	}
	stop()
	nodes, _ = startNodes(t, configs[3:])
	if actual := nodes[0].Agent.Map().Records["counter"]; actual != expected {
		t.Errorf("counter on a node that restarts alone = %q, expected %s", actual, expected)
	}
}
