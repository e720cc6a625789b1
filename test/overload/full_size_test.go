package overload

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

// The tests in this file run the inputs of docs/resources.md at full size. Together they take about 45 minutes and 10 GiB.

const (
	fullLimitBytes   = 3 << 30
	fleetTurbines    = 30_000
	turbinesPerFarm  = 100
	fullPhaseLength  = 30 * time.Second
	historySelector  = `{_measurement="history"}`
	fleetSelector    = `{_measurement="fleet"}`
	loadingClients   = 8
	defaultShards    = 120
	stalledLifetime  = 20 * time.Second
	maxUniqueTagRows = 5_000_000
)

// fullSizeCluster is a cluster whose peak memory is checked at the end of the test.
type fullSizeCluster struct {
	*harness.Cluster
	t          *testing.T
	limitBytes uint64
	client     *apiclient.Client
}

func startFullSizeCluster(t *testing.T, limitBytes uint64, options harness.Options) *fullSizeCluster {
	if os.Getenv("SENSORLOG_OVERLOAD_FULL_SIZE") == "" {
		t.Skip("SENSORLOG_OVERLOAD_FULL_SIZE is not set")
	}
	options.MemoryLimit = fmt.Sprint(limitBytes)
	if options.Shards == 0 {
		options.Shards = defaultShards
	}
	c := &fullSizeCluster{harness.Start(t, options), t, limitBytes, apiclient.New(harness.Timeout)}
	t.Cleanup(c.checkPeaks)
	return c
}

func (c *fullSizeCluster) checkPeaks() {
	for _, node := range c.Nodes {
		checkPeakMemory(c.t, node, c.limitBytes)
	}
}

// writeBodies writes bodyCount bodies through all nodes, and retries each after a 503.
func (c *fullSizeCluster) writeBodies(bodyCount int, buildBody func(index int) []byte) {
	var group errgroup.Group
	group.SetLimit(loadingClients)
	for index := range bodyCount {
		group.Go(func() error {
			request := apiclient.WriteRequest{Body: buildBody(index)}
			var result apiclient.WriteResult
			for deadline := time.Now().Add(harness.Timeout); time.Now().Before(deadline); time.Sleep(writeInterval) {
				result = c.client.Write(c.Nodes[index%len(c.Nodes)].URL, request)
				if result.Status == http.StatusNoContent {
					return nil
				}
			}
			return fmt.Errorf("body %d: %+v", index, result)
		})
	}
	if err := group.Wait(); err != nil {
		c.t.Fatal(err)
	}
}

// appendFields appends the 67 fields and the timestamp of a line.
func appendFields(body []byte, random *rand.Rand, timestamp time.Time) []byte {
	body = fmt.Appendf(body, " f0=%d", random.IntN(1e6))
	for field := 1; field < fieldCount; field++ {
		body = fmt.Appendf(body, ",f%d=%d", field, random.IntN(100))
	}
	return fmt.Appendf(body, " %d\n", timestamp.UnixNano())
}

// writeDenseHistory writes 804 series at 2 Hz, and returns the end of their range.
func (c *fullSizeCluster) writeDenseHistory(length time.Duration) time.Time {
	const batchLength = 5 * time.Minute
	end := time.Now()
	c.writeBodies(int(length/batchLength), func(index int) (body []byte) {
		random := rand.New(rand.NewPCG(uint64(index), 0))
		start := end.Add(time.Duration(index)*batchLength - length)
		for offset := time.Duration(0); offset < batchLength; offset += time.Second / 2 {
			for turbine := range turbineCount {
				body = appendFields(fmt.Appendf(body, "history,turbine=t%d", turbine), random, start.Add(offset))
			}
		}
		return body
	})
	return end
}

// writeFleet writes tickCount lines, a second apart, for each of fleetSize turbines.
func (c *fullSizeCluster) writeFleet(fleetSize, tickCount int) {
	farmCount := fleetSize / turbinesPerFarm
	start := time.Now().Add(-time.Duration(tickCount) * time.Second)
	c.writeBodies(farmCount*tickCount, func(index int) (body []byte) {
		random := rand.New(rand.NewPCG(uint64(index), 0))
		farm := index % farmCount
		for turbine := range turbinesPerFarm {
			body = fmt.Appendf(body, "fleet,farm=f%d,turbine=w%05d", farm, farm*turbinesPerFarm+turbine)
			body = appendFields(body, random, start.Add(time.Duration(index/farmCount)*time.Second))
		}
		return body
	})
}

// runBesideLiveWrites fails the test unless every node acknowledges all live writes while work runs.
func (c *fullSizeCluster) runBesideLiveWrites(work func()) {
	stopWriters := startLiveWriters(c.t, c.Cluster)
	defer stopWriters()
	work()
}

func (c *fullSizeCluster) runClients(duration time.Duration, kinds ...clientKind) {
	c.runBesideLiveWrites(func() {
		for _, kind := range kinds {
			runPhase(c.t, c.Cluster, []clientKind{kind}, duration, rand.New(rand.NewPCG(1, 0)))
		}
	})
}

// timeForm logs the status and the duration of one request, and requires expectedStatus.
func (c *fullSizeCluster) timeForm(name, path string, form url.Values, expectedStatus int) {
	start := time.Now()
	result := c.client.PostForm(c.Nodes[0].URL+path, form)
	c.t.Logf("%s: status %d after %v", name, result.Status, time.Since(start))
	if result.Status != expectedStatus {
		c.t.Errorf("%s: status %d and message %.300s, expected %d", name, result.Status, result.Message, expectedStatus)
	}
}

func TestFullSizeLongReads(t *testing.T) {
	c := startFullSizeCluster(t, fullLimitBytes, harness.Options{})
	c.writeDenseHistory(12 * time.Hour)
	var requestCount atomic.Int64
	c.runClients(fullPhaseLength,
		newFormKind("exports", 1000, false, "/api/v1/readings", func(*rand.Rand) url.Values { // Equal requests would share one execution.
			return url.Values{"match[]": {historySelector}, "start": {fmt.Sprint(requestCount.Add(1))}}
		}),
		newStalledKind("stalled readers", 500, "GET /api/v1/readings?match[]="+url.QueryEscape(historySelector)+" HTTP/1.1\r\nHost: localhost\r\n\r\n", ""))
}

func TestFullSizeExpressions(t *testing.T) {
	c := startFullSizeCluster(t, fullLimitBytes, harness.Options{})
	subquery := url.Values{"query": {"max_over_time(vector(1)[1y:1ms])"}}
	c.timeForm("subquery", "/api/v1/query", subquery, http.StatusUnprocessableEntity)
	end := c.writeDenseHistory(24 * time.Hour)
	countValues := url.Values{
		"query": {`count_values("value", f0)`}, "start": {fmt.Sprint(end.Add(-24 * time.Hour).Unix())}, "end": {fmt.Sprint(end.Unix())}, "step": {"10"},
	}
	patterns := url.Values{"match[]": {`{turbine=~"` + strings.Repeat("(.*a){999}", 100_000) + `"}`}}
	c.timeForm("count_values", "/api/v1/query_range", countValues, http.StatusUnprocessableEntity)
	c.timeForm("patterns", "/api/v1/latest", patterns, http.StatusBadRequest)
	c.runClients(fullPhaseLength/3,
		newFormKind("subqueries", 100, true, "/api/v1/query", repeatForm(subquery)),
		newFormKind("count_values", 100, true, "/api/v1/query_range", repeatForm(countValues)),
		newFormKind("patterns", 100, true, "/api/v1/latest", repeatForm(patterns)))
}

// writeUniqueTags writes lines with a new tag value each, until they are refused or lineCount is reached.
func (c *fullSizeCluster) writeUniqueTags(lineCount int64) (isRefused bool) {
	const linesPerBody = 2000
	var nextLine atomic.Int64
	var refusal atomic.Pointer[string]
	var clients sync.WaitGroup
	now := time.Now()
	for client := range loadingClients {
		clients.Go(func() {
			random := rand.New(rand.NewPCG(uint64(client), 0))
			for refusal.Load() == nil && nextLine.Load() < lineCount {
				var body []byte
				firstLine := nextLine.Add(linesPerBody) - linesPerBody
				for line := firstLine; line < firstLine+linesPerBody; line++ {
					turbine := line % fleetTurbines
					body = appendFields(fmt.Appendf(body, "fleet,farm=f%d,turbine=w%05d,request=%032d", turbine/turbinesPerFarm, turbine, line), random, now)
				}
				result := c.client.Write(c.Nodes[client%len(c.Nodes)].URL, apiclient.WriteRequest{Body: body})
				if result.Status == http.StatusBadRequest {
					refusal.Store(&result.Message)
				}
			}
		})
	}
	clients.Wait()
	c.t.Logf("sent %d lines with a unique tag", nextLine.Load())
	return refusal.Load() != nil
}

// restartAndDeleteUniqueTags also requires that the deletion frees the limit.
func (c *fullSizeCluster) restartAndDeleteUniqueTags() {
	c.KillAll()
	start := time.Now()
	c.StartStoppedNodes()
	c.WaitUntilReady()
	const metric = `sensorlog_memory_used_bytes{class="series"}`
	c.t.Logf("ready after %v, with %.0f bytes of series", time.Since(start), c.Nodes[0].ReadMetric(metric))
	c.WaitUntil("status names the tag", func() error {
		if output, err := c.Nodes[0].Run("status"); !strings.Contains(output, `the tag "request"`) {
			return fmt.Errorf("the output is %q with the error %w", output, err)
		}
		return nil
	})
	c.WaitUntil("the series are deleted", func() error {
		_, err := c.Nodes[0].Run("delete", "--confirm", `{request!=""}`)
		return err
	})
	c.WaitUntil("their memory is free", func() error {
		if sizeBytes := c.Nodes[0].ReadMetric(metric); sizeBytes > fullLimitBytes/50 {
			return fmt.Errorf("the series take %.0f bytes", sizeBytes)
		}
		return nil
	})
	if c.writeUniqueTags(1) {
		c.t.Error("new series are still refused")
	}
}

func TestFullSizeUniqueTag(t *testing.T) {
	c := startFullSizeCluster(t, fullLimitBytes, harness.Options{})
	c.writeFleet(fleetTurbines, 1)
	c.runBesideLiveWrites(func() {
		if !c.writeUniqueTags(maxUniqueTagRows) {
			t.Error("no line was refused")
		}
		c.writeFleet(fleetTurbines, 1)
	})
	c.checkPeaks()
	c.restartAndDeleteUniqueTags()
}

func TestFullSizeUniqueTagOfEarlierRelease(t *testing.T) {
	binary := os.Getenv("SENSORLOG_OVERLOAD_EARLIER_BINARY")
	if binary == "" {
		t.Skip("SENSORLOG_OVERLOAD_EARLIER_BINARY does not name release 0.2.0")
	}
	c := startFullSizeCluster(t, fullLimitBytes, harness.Options{Binary: binary})
	c.writeFleet(fleetTurbines, 1)
	c.writeUniqueTags(2_200_000)
	c.SetBinary(harness.Binary(t))
	c.restartAndDeleteUniqueTags()
}

func TestFullSizeDeletions(t *testing.T) {
	c := startFullSizeCluster(t, fullLimitBytes, harness.Options{})
	c.writeFleet(fleetTurbines, 3)
	timeLatest := func(name string) {
		for range 3 {
			c.timeForm(name, "/api/v1/latest", url.Values{"match[]": {"f1" + fleetSelector}}, http.StatusOK)
		}
	}
	timeLatest("latest before")
	c.writeBodies(1, func(int) []byte { return []byte("fleet,farm=f0,turbine=w00000 f0=1 100500000000") })
	absent := c.Nodes[2]
	absent.Stop()
	for second := range int64(220) {
		c.WaitUntil("a range is deleted", func() error {
			result := c.client.Delete(c.Nodes[0].URL, apiclient.Query{Selector: fleetSelector, Start: time.Unix(second, 0), End: time.Unix(second+1, 0)})
			if result.Status != http.StatusOK {
				return fmt.Errorf("%+v", result)
			}
			return nil
		})
	}
	absent.Start()
	c.WaitUntilCaughtUp()
	timeLatest("latest after")
	readings, err := c.client.ReadReadings(absent.URL, apiclient.Query{Selector: `f0{turbine="w00000"}`, IsFollower: true})
	if err != nil || len(readings) != 3 {
		t.Errorf("the node that was away has the readings %+v and the error %v, expected 3 readings", readings, err)
	}
	var small, large []string
	for index := range 1000 {
		small = append(small, fmt.Sprintf(`{turbine=~".*x%d.*y"}`, index))
		large = append(large, fmt.Sprintf(".*x%d.*y", index))
	}
	c.runBesideLiveWrites(func() {
		c.timeForm("1,000 patterns", "/api/v1/delete", url.Values{"match[]": small, "confirm": {"true"}}, http.StatusOK)
		c.timeForm("a pattern of 10 KB", "/api/v1/delete", url.Values{"match[]": {`{turbine=~"` + strings.Join(large, "|") + `"}`}, "confirm": {"true"}}, http.StatusOK)
	})
}

// sendOneLineBatches sends requestCount requests with a batch ID each, and then requires that an early one is still recognized.
func (c *fullSizeCluster) sendOneLineBatches(requestCount int64, buildLine func(turbine int64, timestamp time.Time) []byte) {
	original := apiclient.WriteRequest{Body: fmt.Appendf(nil, "probe,turbine=p value=1i %d", time.Now().UnixNano()), BatchID: "original"}
	correction := apiclient.WriteRequest{Body: []byte(strings.Replace(string(original.Body), "=1i", "=2i", 1))}
	write := func(node *harness.Node, request apiclient.WriteRequest) {
		if result := c.client.Write(node.URL, request); result.Status != http.StatusNoContent {
			c.t.Errorf("%s: %+v", request.Body, result)
		}
	}
	write(c.Nodes[0], original)
	write(c.Nodes[0], correction)
	var nextRequest, refusalCount atomic.Int64
	var clients sync.WaitGroup
	start := time.Now()
	for index := range 1000 * len(c.Nodes) {
		clients.Go(func() {
			client := apiclient.New(harness.Timeout)
			for sequence := nextRequest.Add(1); sequence <= requestCount && !c.t.Failed(); sequence = nextRequest.Add(1) {
				request := apiclient.WriteRequest{Body: buildLine(sequence%fleetTurbines, time.Now()), BatchID: fmt.Sprint("batch-", sequence)}
				result := client.Write(c.Nodes[index%len(c.Nodes)].URL, request)
				if result.Status == http.StatusServiceUnavailable {
					refusalCount.Add(1)
				} else if result.Status != http.StatusNoContent {
					c.t.Errorf("request %d: %+v", sequence, result)
				}
			}
		})
	}
	clients.Wait()
	c.t.Logf("%d requests took %v, and %d got 503", requestCount, time.Since(start), refusalCount.Load())
	for _, node := range c.Nodes {
		write(node, original)
	}
	readings, err := c.client.ReadReadings(c.Nodes[0].URL, apiclient.Query{Selector: `value{turbine="p"}`})
	if err != nil || len(readings) != 1 || readings[0].Value != int64(2) {
		c.t.Errorf("after the retry the readings are %+v with the error %v, expected the correction", readings, err)
	}
}

func TestFullSizeBatchIDs(t *testing.T) {
	c := startFullSizeCluster(t, 384<<20, harness.Options{Nodes: 1})
	c.sendOneLineBatches(7_000_000, func(turbine int64, timestamp time.Time) []byte {
		return fmt.Appendf(nil, "fleet,farm=f%d,turbine=w%05d f0=1 %d", turbine/turbinesPerFarm, turbine, timestamp.UnixNano())
	})
}

// Two generations of the table of recent IDs hold 3.4 million, and the memtables fill after about 10 million lines.
func TestFullSizeBatchPerTurbine(t *testing.T) {
	c := startFullSizeCluster(t, fullLimitBytes, harness.Options{})
	fields, _, _ := strings.Cut(string(appendFields(nil, rand.New(rand.NewPCG(0, 0)), time.Now()))[1:], " ")
	c.sendOneLineBatches(12_000_000, func(turbine int64, timestamp time.Time) []byte {
		return fmt.Appendf(nil, "fleet,farm=f%d,turbine=w%05d %s %d", turbine/turbinesPerFarm, turbine, fields, timestamp.UnixNano())
	})
}

func TestFullSizeSingleFields(t *testing.T) {
	c := startFullSizeCluster(t, 256<<20, harness.Options{})
	c.writeFleet(fleetTurbines, 10)
	c.runBesideLiveWrites(func() {
		for field := range fieldCount {
			selector := fmt.Sprint("f", field, fleetSelector)
			for path, form := range map[string]url.Values{
				"/api/v1/latest":    {"match[]": {selector}},
				"/api/v1/aggregate": {"match[]": {selector}, "start": {"now-5m"}, "functions": {"mean"}, "group_by": {""}},
			} {
				for _, node := range c.Nodes {
					if result := c.client.PostForm(node.URL+path, form); result.Status != http.StatusOK {
						t.Errorf("%s of %s: %+v", path, selector, result)
					}
				}
			}
		}
	})
}

func TestFullSizeSlowClients(t *testing.T) {
	c := startFullSizeCluster(t, 768<<20, harness.Options{})
	c.runClients(stalledLifetime,
		newStalledKind("unfinished headers", 1345, "GET /ping HTTP/1.1\r\nX: "+strings.Repeat("x", 900<<10), "x"),
		newStalledKind("trickling uploads", 2500, "POST /write HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1000000\r\n\r\n"+strings.Repeat("#", 500<<10), "#"))
}

// --scale-down keeps the segments from merging. The table of recent IDs covers them for up to 20 minutes.
func TestFullSizeStuckClock(t *testing.T) {
	const segmentCount, timedWriteCount, recentIDLifetime = 1200, 1000, 21 * time.Minute
	c := startFullSizeCluster(t, fullLimitBytes, harness.Options{Shards: 1, Flags: []string{"--seal-size", "64KiB", "--scale-down", "1000000"}})
	random := rand.New(rand.NewPCG(0, 0))
	timeWrites := func() time.Duration {
		start := time.Now()
		for range timedWriteCount {
			body := []byte("fleet,turbine=w0,sensor=stuck f0=1 4070908800000000000\n")
			for turbine := range turbineCount {
				body = appendFields(fmt.Appendf(body, "fleet,turbine=w%d", turbine), random, time.Now())
			}
			if result := c.client.Write(c.Nodes[0].URL, apiclient.WriteRequest{Body: body, BatchID: fmt.Sprint(random.Uint64())}); result.Status != http.StatusNoContent {
				t.Fatalf("%+v", result)
			}
		}
		return time.Since(start) / timedWriteCount
	}
	t.Logf("at first a write takes %v", timeWrites())
	for c.Nodes[0].ReadMetric("sensorlog_segments ") < segmentCount {
		timeWrites()
	}
	time.Sleep(recentIDLifetime)
	t.Logf("with %.0f old segments it takes %v", c.Nodes[0].ReadMetric("sensorlog_segments "), timeWrites())
}

func (c *fullSizeCluster) sumTerms() (sum uint64) {
	status, err := c.Nodes[0].Status()
	if err != nil {
		c.t.Fatal(err)
	}
	for _, shard := range status.Shards {
		sum += shard.Term
	}
	return sum
}

func TestFullSizeOneShard(t *testing.T) {
	c := startFullSizeCluster(t, fullLimitBytes, harness.Options{})
	random := rand.New(rand.NewPCG(0, 0))
	var body []byte
	for timestamp := time.Now(); len(body) < 128e6-1000; timestamp = timestamp.Add(time.Microsecond) {
		body = appendFields(append(body, "hot,turbine=hot"...), random, timestamp)
	}
	c.runBesideLiveWrites(func() {
		termSum := c.sumTerms()
		start := time.Now()
		response, err := heavyClient.Post(c.Nodes[0].URL+"/write", "text/plain", bytes.NewReader(body))
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		if response.StatusCode != http.StatusNoContent {
			t.Errorf("the body of %d bytes got the status %d", len(body), response.StatusCode)
		}
		t.Logf("the body of %d bytes took %v", len(body), time.Since(start))
		if actual := c.sumTerms(); actual != termSum {
			t.Errorf("the sum of all terms rose from %d to %d", termSum, actual)
		}
	})
	body = body[:strings.LastIndexByte(string(body[:1<<20]), '\n')]
	c.runClients(stalledLifetime, clientKind{name: "writes to one shard", clientCount: 1000, run: func(_ context.Context, address string, _ *rand.Rand) int {
		if status := c.client.Write("http://"+address, apiclient.WriteRequest{Body: body}).Status; status != http.StatusNoContent {
			return status
		}
		return http.StatusOK
	}})
}
