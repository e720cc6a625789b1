package ingest

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
)

const (
	burstNodeCount         = 6
	burstGatewayCount      = 200
	burstSourcesPerGateway = 10
	// burstCapacity is the cluster's, in batches per second whose rows are numbered and have burstBatchBytes.
	burstCapacity   = 100
	burstBatchBytes = 1200
)

// burstNode is one node's view of a cluster whose only bottleneck serves the commands of all nodes in order, by their size.
type burstNode struct {
	storage      *ingesttest.Engine
	bottleneck   *queueEngine
	pendingBytes atomic.Int64
}

func (n *burstNode) PendingWriteBytes() int64 { return n.pendingBytes.Load() }

func (n *burstNode) Write(parts []replica.Part, deadline time.Time, isBackfill bool) {
	sizeBytes := sumCommandBytes(parts)
	n.pendingBytes.Add(sizeBytes)
	defer n.pendingBytes.Add(-sizeBytes)
	commitTime := n.bottleneck.occupy(time.Duration(sizeBytes) * time.Second / (burstCapacity * burstBatchBytes)).Add(5 * time.Millisecond)
	time.Sleep(min(time.Until(commitTime), time.Until(deadline)))
	n.storage.Write(parts, deadline, isBackfill)
	for index := 0; commitTime.After(deadline) && index < len(parts); index++ {
		parts[index].Outcome = replica.Unknown
	}
}

// burstFleet has gateways that each keep to one node, and retry on the following ones.
type burstFleet struct {
	writers                      []*Writer
	random                       *rand.Rand
	batches                      sync.WaitGroup
	sentCount, acknowledgedCount atomic.Int64
	slowCount                    atomic.Int64
}

// sendBatch has a field name that makes a row with names five times as large as a numbered one.
func (f *burstFleet) sendBatch(number int) {
	start, gateway := time.Now(), number%burstGatewayCount
	var body strings.Builder
	for source := range burstSourcesPerGateway {
		fmt.Fprintf(&body, "m,turbine=%d,s=%d %s=%q %d\n", gateway, source, strings.Repeat("n", 480), strings.Repeat("v", 100), start.UnixNano())
	}
	backoff := 10 * time.Millisecond
	for node := gateway; f.writers[node%burstNodeCount].WriteLines(newRequestWithID(fmt.Sprint(number), body.String())) != nil; node++ {
		if time.Since(start) > time.Minute {
			return
		}
		time.Sleep(backoff)
		backoff = min(2*backoff, time.Second)
	}
	f.acknowledgedCount.Add(1)
	if time.Since(start) > 500*time.Millisecond {
		f.slowCount.Add(1)
	}
}

func (f *burstFleet) offerLoad(capacityShare float64, duration time.Duration) {
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(time.Duration(f.random.ExpFloat64() / (capacityShare * burstCapacity) * 1e9)) {
		number := int(f.sentCount.Add(1))
		f.batches.Go(func() { f.sendBatch(number) })
	}
}

func TestGoodputSurvivesABurstThatIsRetriedOnOtherNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		storage, bottleneck := &ingesttest.Engine{}, &queueEngine{}
		fleet := &burstFleet{random: rand.New(rand.NewPCG(1, 0))}
		for range burstNodeCount {
			writer := NewWriter(Config{
				ShardCount: modelShardCount, ShardKey: "turbine", Engine: &burstNode{storage: storage, bottleneck: bottleneck},
				Queue: admission.NewQueue(1), Memory: newTestBudget(512 << 20),
			})
			writer.flow.writeWindow.minBytes = 8 * burstBatchBytes // As in a fleet, where batches are larger.
			writer.flow.writeWindow.resize()
			fleet.writers = append(fleet.writers, writer)
		}
		fleet.offerLoad(0.1, 30*time.Second)
		fleet.batches.Wait()
		namedRowCount, countBefore, start := storage.NamedRowCount(), fleet.acknowledgedCount.Load(), time.Now()

		fleet.offerLoad(3, 10*time.Second)
		for fleet.sentCount.Load()-fleet.acknowledgedCount.Load() > burstCapacity && time.Since(start) < time.Minute {
			fleet.offerLoad(0.3, time.Second)
		}
		goodput := float64(fleet.acknowledgedCount.Load()-countBefore) / time.Since(start).Seconds() / burstCapacity
		if namedRowCount = storage.NamedRowCount() - namedRowCount; goodput < 0.85 || namedRowCount > 0 {
			t.Errorf("the goodput was %.2f of the capacity, and %d rows of known series had names; expected at least 0.85, and 0", goodput, namedRowCount)
		}
		t.Logf("goodput: %.2f of the capacity for %v", goodput, time.Since(start))

		fleet.offerLoad(0.3, 10*time.Second)
		fleet.slowCount.Store(0)
		fleet.offerLoad(0.7, 5*time.Second)
		fleet.batches.Wait()
		if lostCount := fleet.sentCount.Load() - fleet.acknowledgedCount.Load(); lostCount > 0 || fleet.slowCount.Load() > 0 {
			t.Errorf("%d batches were given up, and %d took over 500 ms after the backlog had gone; expected none", lostCount, fleet.slowCount.Load())
		}
	})
}
