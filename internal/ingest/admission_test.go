package ingest

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// modelBytesPerSecond is the capacity of a queueEngine: 200 requests of modelRequestBytes.
const (
	modelRequestBytes   = 50 << 10
	modelBytesPerSecond = 200 * modelRequestBytes
	modelShardCount     = 12
)

// queueEngine is a first-in, first-out server with a fixed rate, followed by a fixed latency.
type queueEngine struct {
	latency      time.Duration
	failedShards atomic.Int64 // Parts for shards below this wait until their deadline.
	slowShard    *queueEngine // If set, it serves requests for shard 0, at a tenth of the rate.
	pendingBytes atomic.Int64
	mutex        sync.Mutex
	busyUntil    time.Time
}

func (e *queueEngine) PendingWriteBytes() int64 { return e.pendingBytes.Load() }

// occupy appends duration to the server's work, and returns its end.
func (e *queueEngine) occupy(duration time.Duration) time.Time {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.busyUntil = time.Now().Add(max(time.Until(e.busyUntil), 0) + duration)
	return e.busyUntil
}

func (e *queueEngine) Write(parts []replica.Part, deadline time.Time, _ bool) {
	if store.IsSourceLookup(parts[0].Command) { // It leaves the outcome Unknown, so the rows keep their names.
		return
	}
	var healthyBytes, failedBytes int64
	for index := range parts {
		if part := &parts[index]; int64(part.Shard) < e.failedShards.Load() {
			part.Outcome = replica.Unknown
			failedBytes += int64(len(part.Command))
		} else {
			part.Outcome = replica.Committed
			healthyBytes += int64(len(part.Command))
		}
	}
	e.pendingBytes.Add(healthyBytes + failedBytes)
	server := e
	duration := time.Duration(healthyBytes) * time.Second / modelBytesPerSecond
	if e.slowShard != nil && parts[0].Shard == 0 {
		server = e.slowShard
		duration *= 10
	}
	commitTime := server.occupy(duration).Add(e.latency)
	time.Sleep(min(time.Until(commitTime), time.Until(deadline)))
	e.pendingBytes.Add(-healthyBytes)
	if failedBytes > 0 {
		time.Sleep(time.Until(deadline))
		e.pendingBytes.Add(-failedBytes)
	}
	for index := 0; commitTime.After(deadline) && index < len(parts); index++ {
		parts[index].Outcome = replica.Unknown
	}
}

// loadResult holds the sorted latencies of an open-loop load, by answer.
type loadResult struct{ acknowledged, refused, unknown []time.Duration }

// offerLoad sends body at random times with a mean rate, and waits for all answers.
func offerLoad(writer *Writer, body string, requestsPerSecond float64, duration time.Duration) (result loadResult) {
	random := rand.New(rand.NewPCG(1, 0))
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(time.Duration(random.ExpFloat64() / requestsPerSecond * 1e9)) {
		requests.Go(func() {
			start := time.Now()
			latencies := &result.acknowledged
			if err := writer.WriteLines(newRequest(body)); err != nil && classifyError(err, Unknown, "").Class == Rejected {
				latencies = &result.refused
			} else if err != nil {
				latencies = &result.unknown
			}
			mutex.Lock()
			defer mutex.Unlock()
			*latencies = append(*latencies, time.Since(start))
		})
	}
	requests.Wait()
	for _, latencies := range [][]time.Duration{result.acknowledged, result.refused, result.unknown} {
		slices.Sort(latencies)
	}
	return result
}

// formatModelBody returns about modelRequestBytes for the given turbines. Without a timestamp it is live.
func formatModelBody(timestamp string, turbines ...string) (body string) {
	for _, turbine := range turbines {
		body += "m,turbine=" + turbine + ` v="` + strings.Repeat("x", modelRequestBytes/len(turbines)-100) + `"` + timestamp + "\n"
	}
	return body
}

func runModel(t *testing.T, latency time.Duration, test func(t *testing.T, writer *Writer, engine *queueEngine)) {
	synctest.Test(t, func(t *testing.T) {
		engine := &queueEngine{latency: latency}
		writer := NewWriter(Config{ShardCount: modelShardCount, ShardKey: "turbine", Engine: engine, Queue: admission.NewQueue(2), Memory: newTestBudget(512 << 20)})
		test(t, writer, engine)
		requireNoMemoryHeld(t, writer)
	})
}

func requireAllAcknowledged(t *testing.T, result loadResult) {
	t.Helper()
	if len(result.refused)+len(result.unknown) > 0 {
		t.Errorf("%d requests were refused and %d timed out, of %d", len(result.refused), len(result.unknown), len(result.acknowledged))
	}
}

func TestSpareCapacityRefusesNothing(t *testing.T) {
	for _, latency := range []time.Duration{5 * time.Millisecond, 400 * time.Millisecond} {
		for _, timestamp := range []string{"", " 1"} {
			runModel(t, latency, func(t *testing.T, writer *Writer, engine *queueEngine) {
				body := formatModelBody(timestamp, "a")
				offerLoad(writer, body, 100, 3*time.Second)
				time.AfterFunc(5*time.Second, func() { engine.occupy(1500*time.Millisecond - latency) })
				requireAllAcknowledged(t, offerLoad(writer, body, 160, 15*time.Second))
			})
		}
	}
}

func TestOverloadKeepsGoodputAndRefusesQuickly(t *testing.T) {
	for _, body := range []string{formatModelBody("", "a"), formatModelBody(" 1", "a"), formatModelBody("", listTurbines()...)} {
		runModel(t, 25*time.Millisecond, func(t *testing.T, writer *Writer, _ *queueEngine) {
			result := offerLoad(writer, body, 600, 20*time.Second)
			if len(result.acknowledged) < 3900 || len(result.unknown) > 0 {
				t.Fatalf("%d requests were acknowledged and %d timed out, expected about 4000 and 0", len(result.acknowledged), len(result.unknown))
			}
			if acknowledged, refused := result.acknowledged[3000], result.refused[len(result.refused)*3/4]; acknowledged > 500*time.Millisecond || refused > 10*time.Millisecond {
				t.Errorf("%d lines: the third quartile is %v for acknowledgments and %v for refusals", strings.Count(body, "\n"), acknowledged, refused)
			}
			time.Sleep(admission.SheddingDuration)
			requireAllAcknowledged(t, offerLoad(writer, body, 160, 5*time.Second))
		})
	}
}

func TestBackfillAndLiveWritesDoNotStarveEachOther(t *testing.T) {
	for _, liveRate := range []float64{100, 600} {
		runModel(t, 25*time.Millisecond, func(t *testing.T, writer *Writer, _ *queueEngine) {
			backfill := make(chan loadResult)
			go func() { backfill <- offerLoad(writer, formatModelBody(" 1", "a"), 300, 10*time.Second) }()
			live := offerLoad(writer, formatModelBody("", "a"), liveRate, 10*time.Second)
			if count := len((<-backfill).acknowledged); count < 30 || len(live.acknowledged) < 900 {
				t.Errorf("%d backfill and %d live requests were acknowledged", count, len(live.acknowledged))
			}
			if liveRate == 100 {
				requireAllAcknowledged(t, live)
			}
		})
	}
}

func listTurbines() (turbines []string) {
	for turbine := range 100 {
		turbines = append(turbines, "t"+string(rune('A'+turbine/10))+string(rune('0'+turbine%10)))
	}
	return turbines
}

// findTurbine returns a turbine that hashes to shard.
func findTurbine(shard topology.ShardID) string {
	turbines := listTurbines()
	return turbines[slices.IndexFunc(turbines, func(turbine string) bool {
		return row.ShardOf(row.AppendLabel(nil, "turbine", turbine), "turbine", modelShardCount) == shard
	})]
}

func TestOverloadedShardDoesNotDelayOthers(t *testing.T) {
	runModel(t, 25*time.Millisecond, func(t *testing.T, writer *Writer, engine *queueEngine) {
		engine.slowShard = &queueEngine{latency: engine.latency}
		overloaded := make(chan loadResult)
		go func() { overloaded <- offerLoad(writer, formatModelBody("", findTurbine(0)), 200, 20*time.Second) }()
		result := offerLoad(writer, formatModelBody("", findTurbine(1)), 100, 20*time.Second)
		requireAllAcknowledged(t, result)
		if worst := slices.Max(result.acknowledged); worst > 100*time.Millisecond {
			t.Errorf("a write to another shard took %v", worst)
		}
		result = <-overloaded
		if len(result.acknowledged) < 380 || len(result.unknown) > 0 {
			t.Errorf("the slow shard acknowledged %d requests and %d timed out, expected about 400 and 0", len(result.acknowledged), len(result.unknown))
		}
	})
}

func TestFailedShardsDoNotStarveOthers(t *testing.T) {
	turbines := listTurbines()
	healthy := findTurbine(1)
	runModel(t, 25*time.Millisecond, func(t *testing.T, writer *Writer, engine *queueEngine) {
		engine.failedShards.Store(1)
		writer.flow.loadStalls = (&stallingEngine{queueEngine: engine, stallTime: time.Now().Add(time.Second)}).LoadStalls
		wideBody := formatModelBody("", turbines...)
		retries := make(chan loadResult)
		go func() { // Retries multiply the load once the first requests have timed out.
			offerLoad(writer, wideBody, 30, time.Second)
			retries <- offerLoad(writer, wideBody, 400, 10*time.Second)
		}()
		result := offerLoad(writer, formatModelBody("", healthy), 100, 15*time.Second)
		requireAllAcknowledged(t, result)
		if worst := slices.Max(result.acknowledged); worst > 400*time.Millisecond {
			t.Errorf("a write to a healthy shard took %v", worst)
		}
		if count := len((<-retries).acknowledged); count > 0 {
			t.Errorf("%d writes to the failed shard were acknowledged", count)
		}
		engine.failedShards.Store(0)
		requireAllAcknowledged(t, offerLoad(writer, wideBody, 160, 2*time.Second))
	})
}

func TestSmallWritesAreNotShedForLargeOnes(t *testing.T) {
	runModel(t, 25*time.Millisecond, func(t *testing.T, writer *Writer, _ *queueEngine) {
		overload := make(chan loadResult)
		go func() { overload <- offerLoad(writer, formatModelBody("", listTurbines()...), 600, 15*time.Second) }()
		time.Sleep(6 * time.Second) // The queue of the overload's start has drained.
		requireAllAcknowledged(t, offerLoad(writer, "m,turbine=a v=1\n", 20, 5*time.Second))
		if len((<-overload).refused) == 0 {
			t.Error("no large write was refused")
		}
	})
}
