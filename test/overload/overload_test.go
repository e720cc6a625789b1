// Package overload mixes excessive requests against small nodes, beside checked writes.
//
// SENSORLOG_OVERLOAD_SEED selects another mix. SENSORLOG_OVERLOAD_KIND runs one kind of client alone.
// SENSORLOG_OVERLOAD_FULL_SIZE=1 adds the tests at full size.
package overload

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

const (
	memoryLimitBytes = 256 << 20
	turbineCount     = 12
	fieldCount       = 67
	historyLength    = 2 * time.Hour
	// Each phase runs kindsPerPhase kinds of client together. The kinds are shuffled, so each runs once.
	kindsPerPhase = 3
	phaseDuration = 6 * time.Second
	writeInterval = 100 * time.Millisecond
)

func TestNoMixOfRequestsStopsWritesOrExhaustsMemory(t *testing.T) {
	seed, err := strconv.ParseUint(cmp.Or(os.Getenv("SENSORLOG_OVERLOAD_SEED"), "1"), 10, 64)
	if err != nil {
		t.Fatal(err)
	}
	cluster := harness.Start(t, harness.Options{MemoryLimit: fmt.Sprint(memoryLimitBytes)})
	end := time.Now()
	writeHistory(t, cluster, end)
	kinds := listClientKinds(end)
	if name := os.Getenv("SENSORLOG_OVERLOAD_KIND"); name != "" {
		kinds = slices.DeleteFunc(kinds, func(kind clientKind) bool { return kind.name != name })
	}
	random := rand.New(rand.NewPCG(seed, 0))
	random.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })

	stopWriters := startLiveWriters(t, cluster)
	for phase := range slices.Chunk(kinds, kindsPerPhase) {
		runPhase(t, cluster, phase, phaseDuration, random)
		for _, node := range cluster.Nodes {
			checkPeakMemory(t, node, memoryLimitBytes)
		}
	}
	stopWriters()
}

// startLiveWriters writes through every node. Its result stops that, and checks the stored readings and the nodes' memory budgets.
func startLiveWriters(t *testing.T, cluster *harness.Cluster) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	t.Cleanup(writers.Wait)
	writeCounts := make([]int, len(cluster.Nodes))
	start := time.Now()
	for index, node := range cluster.Nodes {
		writers.Go(func() { writeCounts[index] = writeLiveReadings(ctx, t, node) })
	}
	return func() {
		cancel()
		writers.Wait()
		for index, node := range cluster.Nodes {
			cluster.WaitUntil("requests have left the queue and released their memory", func() error {
				if waiterCount := node.ReadMetric("sensorlog_admission_waiters"); waiterCount != 0 { // Those of closed connections too.
					return fmt.Errorf("%s has %v queued requests", node.Name, waiterCount)
				}
				for _, class := range []string{"queries", "writes"} {
					if usedBytes := node.ReadMetric(`sensorlog_memory_used_bytes{class="` + class + `"}`); usedBytes != 0 {
						return fmt.Errorf("%s holds %v bytes for %s", node.Name, usedBytes, class)
					}
				}
				return nil
			})
			checkLiveReadings(t, node, start, writeCounts[index])
		}
	}
}

func writeHistory(t *testing.T, cluster *harness.Cluster, end time.Time) {
	const batchLength = 5 * time.Minute
	client := apiclient.New(harness.Timeout)
	random := rand.New(rand.NewPCG(0, 0))
	for start := end.Add(-historyLength); start.Before(end); start = start.Add(batchLength) {
		var body []byte
		for offset := time.Duration(0); offset < batchLength; offset += time.Second {
			for turbine := range turbineCount {
				body = fmt.Appendf(body, "history,turbine=t%d f0=%d", turbine, random.IntN(1e6))
				for field := 1; field < fieldCount; field++ {
					body = fmt.Appendf(body, ",f%d=%d", field, random.IntN(100))
				}
				body = fmt.Appendf(body, " %d\n", start.Add(offset).UnixNano())
			}
		}
		cluster.WaitUntil("the history is written", func() error {
			if result := client.Write(cluster.Nodes[0].URL, apiclient.WriteRequest{Body: body}); result.Status != http.StatusNoContent {
				return fmt.Errorf("%+v", result)
			}
			return nil
		})
	}
}

// writeLiveReadings writes the values 0, 1, 2 and so on through node, without a retry. It returns their number.
func writeLiveReadings(ctx context.Context, t *testing.T, node *harness.Node) (writeCount int) {
	client := apiclient.New(harness.Timeout)
	var slowest time.Duration
	for ; ctx.Err() == nil; sleepUnlessDone(ctx, writeInterval) {
		var body []byte
		start := time.Now()
		for turbine := range turbineCount {
			body = fmt.Appendf(body, "live,turbine=t%d,writer=%s count=%di %d\n", turbine, node.Name, writeCount, start.UnixNano())
		}
		if result := client.Write(node.URL, apiclient.WriteRequest{Body: body}); result.Status != http.StatusNoContent {
			t.Errorf("live write %d through %s failed: %+v", writeCount, node.Name, result)
			break
		}
		slowest = max(slowest, time.Since(start))
		writeCount++
	}
	t.Logf("%s acknowledged %d live writes, the slowest in %v", node.Name, writeCount, slowest)
	return writeCount
}

func checkLiveReadings(t *testing.T, node *harness.Node, start time.Time, writeCount int) {
	form := url.Values{"match[]": {fmt.Sprintf("count{writer=%q}", node.Name)}, "functions": {"count,sum"}, "group_by": {""}, "format": {"csv"}}
	form.Set("start", start.UTC().Format(time.RFC3339Nano))
	actual, err := node.Get("/api/v1/aggregate?" + form.Encode())
	expected := fmt.Sprintf(",%d,%d", turbineCount*writeCount, turbineCount*writeCount*(writeCount-1)/2)
	if err != nil || !strings.HasSuffix(strings.TrimSpace(actual), expected) {
		t.Errorf("the count and sum of the writes through %s are %q with the error %v, expected %q", node.Name, actual, err, expected)
	}
}

// runPhase directs each kind of client at one random node.
func runPhase(t *testing.T, cluster *harness.Cluster, kinds []clientKind, duration time.Duration, random *rand.Rand) {
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	var clients sync.WaitGroup
	var mutex sync.Mutex
	statusCounts := map[string]map[int]int{}
	for _, kind := range kinds {
		counts := map[int]int{}
		statusCounts[kind.name] = counts
		address := strings.TrimPrefix(cluster.Nodes[random.IntN(len(cluster.Nodes))].URL, "http://")
		for range kind.clientCount {
			clientRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
			clients.Go(func() {
				for ; ctx.Err() == nil; sleepUnlessDone(ctx, time.Second) {
					status := kind.run(ctx, address, clientRandom)
					mutex.Lock()
					counts[status]++
					mutex.Unlock()
				}
			})
		}
	}
	clients.Wait()
	heavyClient.CloseIdleConnections()
	t.Logf("answers by status: %v", statusCounts)
	for _, kind := range kinds {
		allowed := []int{0, http.StatusServiceUnavailable, http.StatusUnprocessableEntity, http.StatusOK}
		if kind.isAlwaysRefused {
			allowed[len(allowed)-1] = http.StatusBadRequest
		}
		for status, count := range statusCounts[kind.name] {
			if !slices.Contains(allowed, status) {
				t.Errorf("%s: %d answers have the status %d", kind.name, count, status)
			}
		}
	}
}

func checkPeakMemory(t *testing.T, node *harness.Node, limitBytes uint64) {
	process, err := procfs.NewProc(node.PID())
	if err != nil {
		t.Fatalf("%s has exited: %v", node.Name, err)
	}
	status, err := process.NewStatus()
	t.Logf("%s peaked at %d MiB", node.Name, status.VmHWM>>20)
	if err != nil || status.VmHWM > limitBytes*11/10 {
		t.Errorf("%s peaked at %d bytes with the error %v, expected at most 1.1 times %d", node.Name, status.VmHWM, err, limitBytes)
	}
}
