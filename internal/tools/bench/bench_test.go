package bench

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/juniper-grid/sensorlog/internal/tools/generator"
)

// newConfig returns a closed loop of 300 ms whose check compares every turbine exactly.
func newConfig(t *testing.T, workload generator.Config, urls ...string) Config {
	t.Helper()
	fleet, err := generator.New(workload)
	if err != nil {
		t.Fatal(err)
	}
	return Config{
		Fleet: fleet, Target: Target{URLs: urls}, Duration: 300 * time.Millisecond, Concurrency: 8,
		Check: CheckConfig{Enabled: true, ExactTurbines: workload.Turbines},
	}
}

func runToSuccess(t *testing.T, config Config) *Report {
	t.Helper()
	report, err := Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	if err := report.Err(); err != nil {
		t.Fatalf("%v: %+v", err, report.Check)
	}
	return report
}

func countStored(store *mockStore) (count int64) {
	for _, readings := range store.turbines {
		for key := range readings {
			if key.field != generator.QualityField {
				count++
			}
		}
	}
	return count
}

func TestCheckPassesOnCorrectServer(t *testing.T) {
	for _, profile := range generator.Profiles {
		t.Run(profile, func(t *testing.T) {
			store := newMockStore()
			config := newConfig(t, generator.Config{Profile: profile, Turbines: 3, Backlog: time.Minute, HistoryDays: 1}, store.serve(t, nil))
			config.Concurrency, config.BackfillConcurrency = 3, 3
			report := runToSuccess(t, config)
			if stored := countStored(store); stored == 0 || report.Check.Readings != stored || stored > report.Totals.AcknowledgedReadings {
				t.Fatalf("%d readings stored, %d checked, %d acknowledged", stored, report.Check.Readings, report.Totals.AcknowledgedReadings)
			}
			if _, err := Run(t.Context(), config); err == nil || !strings.Contains(err.Error(), "already has readings") {
				t.Fatalf("a second run over the same period returned %v, expected a refusal", err)
			}
		})
	}
}

func TestPreloadIsCheckedAndNotMeasured(t *testing.T) {
	store := newMockStore()
	config := newConfig(t, generator.Config{Profile: "tidy", Turbines: 3}, store.serve(t, nil))
	config.Preload, config.Concurrency, config.Duration = time.Minute, 0, time.Second
	report := runToSuccess(t, config)
	preloaded, measured := report.Preload, report.Totals.AcknowledgedReadings
	if preloaded.DataSeconds < 60 || float64(preloaded.Readings) < 55*config.Fleet.TotalRate || float64(measured) > 2*config.Fleet.TotalRate || measured == 0 {
		t.Fatalf("preload = %+v and %d readings after it, expected 60 s and 1 s at %v readings/s", preloaded, measured, config.Fleet.TotalRate)
	}
	if stored := countStored(store); report.Check.Readings != stored {
		t.Fatalf("%d readings stored, %d checked", stored, report.Check.Readings)
	}
}

func TestMergeSummarySkipsGaugesOfIncompleteSamples(t *testing.T) {
	buildUsage := func(segmentCount, backlog float64) Usage {
		return Usage{
			ResidentBytes: 1, segmentCount: segmentCount, mergeBacklog: backlog,
			createdSegments: map[string]float64{"merge": 1, "flush": 16}, DiskBytes: map[string]float64{"compaction": 10, "flush": 20},
		}
	}
	var actual MergeSummary
	for _, nodes := range [][]Usage{{buildUsage(10, 1), buildUsage(20, 0)}, {buildUsage(15, 2), buildUsage(25, 1)}, {buildUsage(1, 9), newUsage()}} {
		actual.addSample(nodes)
	}
	if expected := (MergeSummary{5, 50, 80, 100, 30, 40, 1, 3, 3, true}); actual != expected {
		t.Fatalf("summary = %+v, expected %+v", actual, expected)
	}
}

// loadBatches sends the first tickCount batches of a tidy fleet of three turbines, and returns a function that checks store.
func loadBatches(t *testing.T, store *mockStore, tickCount int64) func(exactTurbines int) *CheckResult {
	config := newConfig(t, generator.Config{Profile: "tidy", Seed: 1, Turbines: 3}, store.serve(t, nil))
	config.applyDefaults()
	client := newHTTPClient(config.Target)
	t.Cleanup(client.close)
	config.Protocol = lineProtocol{client: client}
	writes := newLoad(&config, client, func(err error) { t.Error(err) })
	writes.recorder = newRecorder(time.Now())
	for tick := range tickCount {
		writes.dispatch(t.Context(), generator.Slot{Gateway: config.Fleet.Gateways[0], Tick: tick}, time.Time{}, func() {})
	}
	writes.inFlight.Wait()
	return func(exactTurbines int) *CheckResult {
		config.Check.ExactTurbines = exactTurbines
		result, err := newChecker(&config, client).run(t.Context(), writes.ledgers)
		if err != nil {
			t.Fatal(err)
		}
		return result
	}
}

func TestCheckFindsOneWrongReading(t *testing.T) {
	store := newMockStore()
	check := loadBatches(t, store, 200) // All at once, so only the load's own ordering protects corrections.
	if result := check(3); result.MismatchCount != 0 || result.ExactReadings != countStored(store) {
		t.Fatalf("intact store of %d readings: %+v", countStored(store), result)
	}
	intact := store.turbines["t00001"]
	keys := slices.SortedFunc(maps.Keys(intact), func(x, y storedKey) int {
		return cmp.Or(cmp.Compare(x.field, y.field), cmp.Compare(x.timestamp, y.timestamp))
	})
	findKey := func(field string) storedKey {
		return keys[17+slices.IndexFunc(keys, func(key storedKey) bool { return key.field == field })]
	}
	power, state := findKey("power"), findKey("operating_state")
	shifted, foreign := power, power
	shifted.timestamp++
	foreign.field = "other"
	for _, fault := range []struct {
		name                          string
		inject                        func(readings map[storedKey]string)
		totalsMismatch, exactMismatch string
	}{
		{"lost", func(r map[storedKey]string) { delete(r, power) }, "power has count", "acknowledged and missing"},
		{"doubled", func(map[storedKey]string) { store.doubled = power }, "power has count", "returned twice"},
		{"changed", func(r map[storedKey]string) { r[power] = fmt.Sprint(parseNumber(r[power]) + 0.001) }, "power has sum", "expected " + intact[power]},
		{"foreign", func(r map[storedKey]string) { r[foreign] = "1" }, "series other was never written", "other at"},
		{"retyped", func(r map[storedKey]string) { r[state] = strings.TrimSuffix(r[state], "i") }, "", "expected " + intact[state]},
		{"shifted", func(r map[storedKey]string) { r[shifted] = r[power]; delete(r, power) }, "", "acknowledged and missing"},
	} {
		store.turbines["t00001"], store.doubled = maps.Clone(intact), storedKey{}
		fault.inject(store.turbines["t00001"])
		if actual := strings.Join(check(0).Mismatches, "\n"); !strings.Contains(actual, fault.totalsMismatch) {
			t.Errorf("%s reading, totals only: mismatches are %q, expected %q", fault.name, actual, fault.totalsMismatch)
		}
		result := check(3)
		if actual := strings.Join(result.Mismatches, "\n"); !strings.Contains(actual, fault.exactMismatch) || (&Report{Check: result}).Err() == nil {
			t.Errorf("%s reading: mismatches are %q, expected %q and an error", fault.name, actual, fault.exactMismatch)
		}
	}
}

func TestCheckFindsUndoneCorrection(t *testing.T) {
	store := newMockStore()
	check := loadBatches(t, store, 200)
	gateway := newConfig(t, generator.Config{Profile: "tidy", Seed: 1, Turbines: 3}).Fleet.Gateways[0]
	var batch generator.Batch
	for tick := int64(0); len(batch.CorrectedTicks) == 0; tick++ {
		gateway.Fill(&batch, tick)
	}
	gateway.Fill(&batch, batch.CorrectedTicks[0])
	store.applyBatch("", string(batch.AppendLineProtocol(nil)))
	if result := check(0); result.MismatchCount == 0 {
		t.Fatal("the check accepted an original that was applied again after its correction")
	}
}

func TestExpectationAllowsOnlyPossibleOrders(t *testing.T) {
	for _, test := range []struct {
		original, correction batchState
		expected             packetExpectation
	}{
		{stateAcknowledged, stateAcknowledged, packetExpectation{true, false, true}},
		{stateAcknowledged, stateReplayable, packetExpectation{true, false, true}},
		{stateAcknowledged, stateAbsent, packetExpectation{true, true, false}},
		{stateAcknowledged, stateUnknown, packetExpectation{true, true, true}},
		{stateReplayable, stateAcknowledged, packetExpectation{true, true, true}},
		{stateUnknown, stateAcknowledged, packetExpectation{true, true, true}},
		{stateUnknown, stateAbsent, packetExpectation{false, true, false}},
		{stateAbsent, stateUnknown, packetExpectation{false, false, true}},
		{stateAbsent, stateAbsent, packetExpectation{false, false, false}},
	} {
		l := ledger{states: []batchState{test.original, test.correction}}
		if actual := l.computeExpectation(generator.Route{RepeatTick: 1, Corrected: true}); actual != test.expected {
			t.Errorf("states %d, %d: expectation = %+v, expected %+v", test.original, test.correction, actual, test.expected)
		}
	}
}

func writeUnavailable(writer http.ResponseWriter, outcome string) {
	http.Error(writer, `{"outcome":"`+outcome+`"}`, http.StatusServiceUnavailable)
}

func TestRetriesFailOver(t *testing.T) {
	store := newMockStore()
	var requestCount atomic.Int64
	unreliable := store.serve(t, func(writer http.ResponseWriter, apply func()) {
		switch requestCount.Add(1) % 3 {
		case 0:
			writeUnavailable(writer, "rejected")
		case 1:
			apply()
			writeUnavailable(writer, "unknown")
		default:
			panic(http.ErrAbortHandler)
		}
	})
	stopped := httptest.NewServer(nil)
	stopped.Close()
	report := runToSuccess(t, newConfig(t, generator.Config{Turbines: 8}, stopped.URL, unreliable, store.serve(t, nil)))
	if report.Totals.Unavailable == 0 || report.Totals.OtherErrors == 0 || report.Check.Readings == 0 {
		t.Fatalf("totals = %+v, expected 503s, other errors and readings", report.Totals)
	}
}

func TestRejectedBatchMustNotAppear(t *testing.T) {
	for outcome, mismatchExpected := range map[string]bool{"unknown": false, "rejected": true} {
		config := newConfig(t, generator.Config{Turbines: 1}, newMockStore().serve(t, func(writer http.ResponseWriter, apply func()) {
			apply()
			writeUnavailable(writer, outcome)
		}))
		client := newHTTPClient(config.Target)
		config.applyDefaults()
		ctx, cancel := context.WithCancel(t.Context())
		config.Protocol = singleAttempt{lineProtocol{client: client}.NewRequest(), cancel}
		writes := newLoad(&config, client, nil)
		writes.recorder = newRecorder(time.Now())
		writes.dispatch(ctx, generator.Slot{Gateway: config.Fleet.Gateways[0]}, time.Time{}, func() {})
		writes.inFlight.Wait()
		result, err := newChecker(&config, client).run(t.Context(), writes.ledgers)
		if err != nil || result.Readings == 0 || (result.MismatchCount > 0) != mismatchExpected {
			t.Errorf("batch stored after outcome %s: result = %+v, %v", outcome, result, err)
		}
		client.close()
	}
}

// singleAttempt is a Protocol that ends the load after one attempt.
type singleAttempt struct {
	Request
	cancel context.CancelFunc
}

func (s singleAttempt) NewRequest() Request { return s }

func (s singleAttempt) Send(ctx context.Context, urlIndex int) error {
	defer s.cancel()
	return s.Request.Send(ctx, urlIndex)
}

func TestCheckNamesStaleFollower(t *testing.T) {
	staleURL := newMockStore().serve(t, nil)
	config := newConfig(t, generator.Config{Turbines: 1}, newMockStore().serve(t, nil))
	config.Check.FollowerURLs, config.RetryTimeout = []string{config.Target.URLs[0], staleURL}, time.Minute
	report, err := Run(t.Context(), config)
	if err != nil || report.Err() == nil {
		t.Fatalf("Run returned %v and %+v, expected mismatches", err, report)
	}
	for _, mismatch := range report.Check.Mismatches {
		if !strings.HasPrefix(mismatch, "follower read of "+staleURL) {
			t.Errorf("mismatch %q does not name %s", mismatch, staleURL)
		}
	}
}

func TestPermanentErrorEndsRun(t *testing.T) {
	config := newConfig(t, generator.Config{Turbines: 2}, newMockStore().serve(t, func(writer http.ResponseWriter, _ func()) {
		http.Error(writer, "invalid token", http.StatusUnauthorized)
	}))
	config.Duration = time.Hour
	if _, err := Run(t.Context(), config); err == nil || !strings.Contains(err.Error(), "401: invalid token") {
		t.Fatalf("Run returned %v, expected the server's 401", err)
	}
}

func TestOpenLoopMeasuresFromDueTime(t *testing.T) {
	var stall sync.Once // Blocks every request until the first has waited for a second.
	config := newConfig(t, generator.Config{Profile: "tidy", Turbines: 1}, newMockStore().serve(t, func(writer http.ResponseWriter, apply func()) {
		stall.Do(func() { time.Sleep(time.Second) })
		apply()
		writer.WriteHeader(http.StatusNoContent)
	}))
	config.Concurrency, config.Duration, config.Pace.Rate = 0, time.Second, 50*config.Fleet.TotalRate
	report := runToSuccess(t, config)
	// 100 batches are due during the stall, so half of them wait at least half of it. A few are empty.
	if live := report.Live; live.Batches < 90 || live.Batches > 100 || live.Latency.P50 < 400 || live.Latency.Max < 990 {
		t.Fatalf("live = %+v, expected about 100 batches, a median of at least 400 ms and a maximum of at least 1 s", live)
	}
}

func TestPaceInsertsBursts(t *testing.T) {
	pace := Pace{Rate: 100, BurstRate: 1000, BurstPeriod: 10 * time.Second, BurstLength: 2 * time.Second}
	for readingCount, expected := range map[float64]time.Duration{400: 4 * time.Second, 1800: 9 * time.Second, 2900: 11 * time.Second} {
		if actual := pace.computeElapsed(readingCount); actual != expected {
			t.Errorf("%g readings take %v, expected %v", readingCount, actual, expected)
		}
	}
}

func TestMonitorSumsAcrossRestartAndOutage(t *testing.T) {
	pages := []string{"10 100 1", "12 300 1", "", "15 500 1", "20 50 9"}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		values := strings.Fields(pages[0])
		pages = pages[1:]
		for index, value := range values {
			name := []string{"process_cpu_seconds_total", `sensorlog_disk_written_bytes_total{kind="wal"}`, "process_start_time_seconds"}[index]
			fmt.Fprintln(writer, name, value)
		}
	}))
	defer server.Close()
	client := newHTTPClient(Target{})
	defer client.close()
	servers, total := newMonitor(MonitorConfig{URLs: []string{server.URL}}, client), newUsage()
	for range 5 {
		total.addCounters(servers.sampleUsage(time.Minute)[0], 1)
	}
	if total.CPUSeconds != 25 || total.DiskBytes["wal"] != 450 {
		t.Fatalf("usage = %+v, expected 25 CPU seconds and 450 WAL bytes", total)
	}
}

func TestPromQLQueriesParseAndCoverEveryKind(t *testing.T) {
	config := newConfig(t, generator.Config{Turbines: 500})
	config.Dashboards.PromQL = true
	builder, err := newQueryBuilder(&config)
	if err != nil {
		t.Fatal(err)
	}
	counts := map[string]int{}
	for range 50_000 {
		q := builder.drawQuery(1.8e18)
		counts[q.kind]++
		if counts[q.kind] > 200 {
			continue
		}
		if _, err := parser.NewParser(parser.Options{}).ParseExpr(q.parameters.Get("query")); err != nil {
			t.Fatalf("%s: %v", q.parameters.Get("query"), err)
		}
	}
	if len(counts) != len(defaultMix) || counts["fleet-year"] > 50 {
		t.Fatalf("counts = %v, expected every kind and few of fleet-year", counts)
	}
}

func TestDashboardsReportEachKind(t *testing.T) {
	store := newMockStore()
	config := newConfig(t, generator.Config{Turbines: 5}, store.serve(t, nil))
	config.DisableWrites, config.Duration = true, time.Second
	config.Dashboards = DashboardConfig{Count: 100, Mix: map[string]float64{"farm-latest": 1, "fleet-year": 1}}
	report := runToSuccess(t, config)
	latest, year := report.Queries["farm-latest"], report.Queries["fleet-year"]
	if latest.Count == 0 || year.Count == 0 || latest.Empty+year.Empty != int64(len(store.queries)) {
		t.Fatalf("queries = %+v, expected %d empty answers of two kinds", report.Queries, len(store.queries))
	}
}
