package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/ingest"
	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

type readings = map[ingesttest.Reading]string

// fakeCluster serves the binary protocol from a real ingest.Writer over an in-memory engine.
type fakeCluster struct {
	writer atomic.Pointer[ingest.Writer]
	status atomic.Pointer[string]
}

func newFakeCluster(engine *ingesttest.Engine) *fakeCluster {
	cluster := &fakeCluster{}
	cluster.replace(ingest.Config{Engine: engine, ShardCount: 4})
	return cluster
}

func (f *fakeCluster) replace(config ingest.Config) {
	config.ShardKey = "turbine"
	config.Memory = memory.NewBudget(1 << 30)
	f.writer.Store(ingest.NewWriter(config))
}

func (f *fakeCluster) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	switch status := f.status.Load(); {
	case request.URL.Path == "/ping":
		response.Header().Set("X-Influxdb-Build", "sensorlog")
	case request.URL.Path == "/api/v1/cluster" && status != nil:
		fmt.Fprint(response, *status)
	case request.URL.Path != binarywrite.Path:
		http.NotFound(response, request)
	case request.Method == http.MethodGet:
		_ = json.NewEncoder(response).Encode(f.writer.Load().Cluster())
	default:
		results, err := f.writer.Load().WriteBinary(&ingest.Request{
			Body: request.Body, BatchID: request.Header.Get("Idempotency-Key"), IsFromEarlierSpool: request.Header.Get(binarywrite.EarlierSpoolHeader) == "true",
		})
		if failure, failed := errors.AsType[*ingest.Error](err); failed {
			response.WriteHeader(map[ingest.ErrorClass]int{
				ingest.Invalid: http.StatusBadRequest, ingest.TooLarge: http.StatusRequestEntityTooLarge,
				ingest.OtherCluster: http.StatusPreconditionFailed, ingest.Rejected: http.StatusServiceUnavailable,
			}[failure.Class])
		}
		_, _ = response.Write(results)
	}
}

func startServer(t *testing.T, handler http.HandlerFunc) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func startClient(t *testing.T, config Config) (*Client, context.Context) {
	t.Helper()
	client, err := New(config)
	requireNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(func() {
		cancel()
		client.Close()
	})
	return client, ctx
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// addReading adds one integer to batch, and to expected unless that is nil.
func addReading(t testing.TB, batch *Batch, expected readings, turbine int, field string, timestamp, value int64) {
	t.Helper()
	source, err := NewSource("", "m", map[string]string{"turbine": fmt.Sprint("t", turbine)})
	requireNoError(t, err)
	requireNoError(t, batch.Add(source, time.Unix(0, timestamp), Int(field, value)))
	if expected != nil {
		expected[ingesttest.Reading{Series: fmt.Sprintf("%s{_measurement=m,turbine=t%d}", field, turbine), Timestamp: timestamp}] = fmt.Sprint(value, "i")
	}
}

func buildBatch(t testing.TB, expected readings, turbineCount int, timestamp, value int64) *Batch {
	t.Helper()
	batch := &Batch{}
	for turbine := range turbineCount {
		addReading(t, batch, expected, turbine, "v", timestamp, value)
	}
	return batch
}

func requireReadings(t *testing.T, engine *ingesttest.Engine, expected readings) {
	t.Helper()
	if actual := engine.Readings(); !maps.Equal(actual, expected) {
		t.Fatalf("readings = %v, expected %v", actual, expected)
	}
}

// Parts are delayed, refused and applied without an answer, while batches overwrite each other.
func TestPipelinedBatchesApplyInCallOrder(t *testing.T) {
	var mutex sync.Mutex
	var running, maxRunning int
	faults := rand.New(rand.NewPCG(1, 0))
	engine := &ingesttest.Engine{Intercept: func(part *replica.Part, _ bool, apply func()) {
		mutex.Lock()
		fault := faults.IntN(10)
		delay := time.Duration(faults.IntN(2000)) * time.Microsecond
		running++
		maxRunning = max(maxRunning, running)
		mutex.Unlock()
		time.Sleep(delay)
		part.Outcome = replica.Rejected
		if fault > 0 {
			apply()
		}
		if fault == 1 {
			part.Outcome = replica.Unknown
		}
		mutex.Lock()
		running--
		mutex.Unlock()
	}}
	const maxInFlight = 8
	client, ctx := startClient(t, Config{URLs: []string{startServer(t, newFakeCluster(engine).ServeHTTP)}, MaxInFlight: maxInFlight})
	random := rand.New(rand.NewPCG(2, 0))
	expected := readings{}
	var batch Batch
	for value := range int64(500) {
		batch.Reset()
		for range 3 {
			addReading(t, &batch, expected, random.IntN(6), fmt.Sprint("f", random.IntN(2)), value/20*4+random.Int64N(4), value)
		}
		_, err := client.Send(ctx, &batch)
		requireNoError(t, err)
	}
	requireNoError(t, client.Flush(ctx))
	requireReadings(t, engine, expected)
	if named := engine.NamedRowCount(); maxRunning < 2 || maxRunning > maxInFlight || named > 100 {
		t.Fatalf("up to %d requests ran at once and %d of 1500 rows were named, expected 2 to %d and few", maxRunning, named, maxInFlight)
	}
}

func TestRetryIsRecognizedWhateverIsCached(t *testing.T) {
	engine := &ingesttest.Engine{}
	expected := readings{}
	client, ctx := startClient(t, Config{URLs: []string{startServer(t, newFakeCluster(engine).ServeHTTP)}})
	original := buildBatch(t, nil, 10, 1, 1)
	original.ID = "original"
	requireNoError(t, client.Write(ctx, original))
	requireNoError(t, client.Write(ctx, buildBatch(t, expected, 10, 1, 2)))
	requireNoError(t, client.Write(ctx, original))
	other := buildBatch(t, nil, 10, 1, 3)
	other.ID = original.ID
	if err := client.Write(ctx, other); !errors.Is(err, ErrConflict) {
		t.Fatalf("error = %v, expected %v", err, ErrConflict)
	}
	requireNoError(t, client.Flush(ctx)) // Write has reported the conflict.
	requireReadings(t, engine, expected)
}

func TestCachedIDsDoNotOutliveTheirEpochOrCluster(t *testing.T) {
	engine := &ingesttest.Engine{}
	expected := readings{}
	cluster := newFakeCluster(engine)
	config := Config{URLs: []string{startServer(t, cluster.ServeHTTP)}}
	client, ctx := startClient(t, config)
	writeAfterOtherClient := func(value int64) {
		other, _ := startClient(t, config)
		var batch Batch
		for turbine := range 20 { // These take the IDs that client has cached.
			addReading(t, &batch, expected, 100+turbine, "w", 1, value)
		}
		requireNoError(t, other.Write(ctx, &batch))
		requireNoError(t, client.Write(ctx, buildBatch(t, expected, 10, 1, value)))
		requireReadings(t, engine, expected)
	}
	requireNoError(t, client.Write(ctx, buildBatch(t, expected, 10, 1, 1)))
	engine = &ingesttest.Engine{}
	cluster.replace(ingest.Config{ClusterID: "recreated", Engine: engine, ShardCount: 4})
	writeAfterOtherClient(2)
	engine.ChangeEpoch()
	writeAfterOtherClient(3)
}

func TestRefusedRowsAreReportedByIndex(t *testing.T) {
	engine := &ingesttest.Engine{SeriesLimit: 2, Floor: 10}
	expected := readings{}
	cluster := &fakeCluster{}
	cluster.replace(ingest.Config{Engine: engine, ShardCount: 1})
	client, ctx := startClient(t, Config{URLs: []string{startServer(t, cluster.ServeHTTP)}})
	var batch Batch
	addReading(t, &batch, nil, 0, "v", 9, 1)
	addReading(t, &batch, expected, 1, "v", 10, 1)
	addReading(t, &batch, expected, 2, "v", 10, 1)
	addReading(t, &batch, nil, 3, "v", 10, 1)
	_, err := client.Send(ctx, &batch)
	requireNoError(t, err)
	refusal, ok := errors.AsType[*RefusedRowsError](client.Flush(ctx))
	if !ok || len(refusal.Rows) != 2 || refusal.Rows[0].Index != 0 || !strings.Contains(refusal.Rows[0].Reason, "retention") ||
		refusal.Rows[1].Index != 3 || !strings.Contains(refusal.Rows[1].Reason, "series limit") {
		t.Fatalf("error = %+v, expected row 0 for retention and row 3 for the series limit", refusal)
	}
	requireReadings(t, engine, expected)
}

func TestSpoolSurvivesOutageAndRestart(t *testing.T) {
	engine := &ingesttest.Engine{}
	expected := readings{}
	cluster := newFakeCluster(engine)
	var isOnline atomic.Bool
	config := Config{SpoolDirectory: t.TempDir(), MaxQueuedBytes: 4000, URLs: []string{startServer(t, func(response http.ResponseWriter, request *http.Request) {
		if isOnline.Load() {
			cluster.ServeHTTP(response, request)
		} else {
			response.WriteHeader(http.StatusUnauthorized)
		}
	})}}
	offline, ctx := startClient(t, config)
	for value := range int64(6) {
		_, err := offline.Send(ctx, buildBatch(t, expected, 10, value%2, value))
		requireNoError(t, err)
	}
	shortCtx, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
	defer cancel()
	if _, err := offline.Send(shortCtx, buildBatch(t, nil, 50, 7, 7)); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("Send to a full spool = %v, expected a timeout", err)
	}
	if _, err := New(config); err == nil {
		t.Fatal("a second client opened the same spool")
	}
	requireNoError(t, offline.Close())

	paths, _ := filepath.Glob(filepath.Join(config.SpoolDirectory, "*"+batchSuffix))
	first, err := os.ReadFile(paths[0])
	requireNoError(t, err)
	damaged := slices.Clone(first)
	damaged[len(damaged)-9] ^= 1
	requireNoError(t, os.WriteFile(paths[1], damaged, 0o600))
	isOnline.Store(true)
	restarted, _ := startClient(t, config)
	_, err = restarted.Send(ctx, buildBatch(t, expected, 5, 1, 6))
	requireNoError(t, err)
	if err := restarted.Flush(ctx); !errors.Is(err, ErrDamagedSpoolFile) {
		t.Fatalf("Flush = %v, expected %v", err, ErrDamagedSpoolFile)
	}
	requireNoError(t, restarted.Close())

	requireNoError(t, os.WriteFile(paths[0], first, 0o600)) // As if its deletion were lost in a crash.
	replaying, _ := startClient(t, config)
	requireNoError(t, replaying.Flush(ctx))
	requireReadings(t, engine, expected)
	if remaining, _ := filepath.Glob(filepath.Join(config.SpoolDirectory, "0*")); !slices.Equal(remaining, []string{paths[1] + failedSuffix}) {
		t.Fatalf("the spool holds %v, expected only the damaged file", remaining)
	}
}

func TestNextClientReportsAnUnreportedFailure(t *testing.T) {
	cluster := &fakeCluster{}
	cluster.replace(ingest.Config{Engine: &ingesttest.Engine{SeriesLimit: 2}, ShardCount: 1})
	config := Config{SpoolDirectory: t.TempDir(), URLs: []string{startServer(t, cluster.ServeHTTP)}}
	first, ctx := startClient(t, config)
	receipt, err := first.Send(ctx, buildBatch(t, nil, 3, 1, 1))
	requireNoError(t, err)
	<-receipt.done // The program ends before it calls Wait or Flush.
	requireNoError(t, first.Close())

	second, _ := startClient(t, config)
	err = second.Flush(ctx)
	refusal, isRefused := errors.AsType[*RefusedRowsError](err)
	if !isRefused || len(refusal.Rows) != 1 || refusal.Rows[0].Index != 2 {
		t.Fatalf("Flush = %v, expected the refusal of row 2", err)
	}
	requireNoError(t, second.Close())
	third, _ := startClient(t, config)
	requireNoError(t, third.Flush(ctx))
}

func TestIDsAreLearnedBesideRefusedRows(t *testing.T) {
	var requestBytes atomic.Int64
	cluster := &fakeCluster{}
	cluster.replace(ingest.Config{Engine: &ingesttest.Engine{SeriesLimit: 50}, ShardCount: 1})
	client, ctx := startClient(t, Config{URLs: []string{startServer(t, func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			requestBytes.Store(request.ContentLength)
		}
		cluster.ServeHTTP(response, request)
	})}})
	batch := buildBatch(t, nil, 51, 1, 1)
	if _, isRefused := errors.AsType[*RefusedRowsError](client.Write(ctx, batch)); !isRefused {
		t.Fatal("the series limit refused no row")
	}
	if actual := requestBytes.Load(); actual > int64(batch.SizeBytes())/2 {
		t.Fatalf("the last request has %d bytes, expected numbered rows of less than half of %d", actual, batch.SizeBytes())
	}
}

func TestFullBatchFitsOneShard(t *testing.T) {
	engine := &ingesttest.Engine{}
	client, ctx := startClient(t, Config{URLs: []string{startServer(t, newFakeCluster(engine).ServeHTTP)}})
	source, err := NewSource("", "m", nil)
	requireNoError(t, err)
	var batch Batch
	for text := strings.Repeat("x", 1<<15); len(text) > 0; {
		if errors.Is(batch.Add(source, time.Unix(int64(batch.Len()), 0), String("v", text)), ErrBatchFull) {
			text = text[:len(text)/2]
		}
	}
	requireNoError(t, client.Write(ctx, &batch))
	if actual := len(engine.Readings()); actual != batch.Len() || batch.SizeBytes() > ingest.MaxAtomicBytes {
		t.Fatalf("%d of %d rows in %d bytes are stored, expected all in at most %d bytes", actual, batch.Len(), batch.SizeBytes(), ingest.MaxAtomicBytes)
	}
}

// Releases before 0.4.0 spooled batches of up to 64 MiB.
func TestSpooledBatchAboveTheLimitIsDelivered(t *testing.T) {
	engine := &ingesttest.Engine{}
	source, err := NewSource("", "m", nil)
	requireNoError(t, err)
	var rows []byte
	var batch Batch
	rowCount := 0
	for ; len(rows) < 3*MaxBatchBytes/2; rowCount++ {
		batch.Reset()
		requireNoError(t, batch.Add(source, time.Unix(int64(rowCount), 0), String("v", strings.Repeat("x", 1<<16))))
		rows = append(rows, batch.rows...)
	}
	config := Config{SpoolDirectory: t.TempDir(), URLs: []string{startServer(t, newFakeCluster(engine).ServeHTTP)}}
	requireNoError(t, os.WriteFile(filepath.Join(config.SpoolDirectory, "1"+batchSuffix), encodeSpoolFile("large", rows), 0o600))
	client, ctx := startClient(t, config)
	requireNoError(t, client.Flush(ctx))
	if actual := len(engine.Readings()); actual != rowCount {
		t.Fatalf("%d readings are stored, expected %d", actual, rowCount)
	}
}

func TestWritesLeaveAPausedNode(t *testing.T) {
	engine := &ingesttest.Engine{}
	expected := readings{}
	cluster := newFakeCluster(engine)
	resume := make(chan struct{})
	pausedURL := startServer(t, func(http.ResponseWriter, *http.Request) { <-resume })
	defer close(resume)
	client, ctx := startClient(t, Config{URLs: []string{pausedURL, startServer(t, cluster.ServeHTTP)}, RequestTimeout: time.Hour})
	for value := range int64(30) {
		requireNoError(t, client.Write(ctx, buildBatch(t, expected, 3, value, value)))
	}
	requireReadings(t, engine, expected)
}

func TestLargePartsGoToTheirLeaders(t *testing.T) {
	cluster := newFakeCluster(&ingesttest.Engine{})
	var writeCounts [2]atomic.Int64
	var urls [2]string
	for index := range urls {
		urls[index] = startServer(t, func(response http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodPost {
				writeCounts[index].Add(1)
			}
			cluster.ServeHTTP(response, request)
		})
	}
	cluster.status.Store(new(fmt.Sprintf(`{"nodes": [{"name": "a", "http_address": %q}, {"name": "b", "http_address": %q}],
		"shards": [{"leader": "a"}, {"leader": "b"}, {"leader": "a"}, {"leader": "b"}]}`, urls[0][len("http://"):], urls[1][len("http://"):])))
	client, ctx := startClient(t, Config{URLs: urls[:1]})
	for large := buildBatch(t, nil, 10000, 1, 1); writeCounts[1].Load() == 0; { // Discovery runs in the background.
		requireNoError(t, client.Write(ctx, large))
	}
	before := writeCounts[0].Load() + writeCounts[1].Load()
	requireNoError(t, client.Write(ctx, buildBatch(t, nil, 100, 1, 1)))
	if actual := writeCounts[0].Load() + writeCounts[1].Load() - before; actual != 1 {
		t.Fatalf("a small batch took %d requests, expected 1", actual)
	}
}

func TestTokenAndTLS(t *testing.T) {
	cluster := newFakeCluster(&ingesttest.Engine{})
	server := httptest.NewTLSServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") != "Bearer secret" {
			http.Error(response, `{"message": "unknown token"}`, http.StatusUnauthorized)
			return
		}
		cluster.ServeHTTP(response, request)
	}))
	t.Cleanup(server.Close)
	config := Config{URLs: []string{server.URL}, Token: "secret", TLS: &tls.Config{RootCAs: x509.NewCertPool()}}
	config.TLS.RootCAs.AddCert(server.Certificate())
	client, ctx := startClient(t, config)
	requireNoError(t, client.Write(ctx, buildBatch(t, nil, 1, 1, 1)))
	config.Token = "other"
	client, ctx = startClient(t, config)
	if refusal, ok := errors.AsType[*StatusError](client.Write(ctx, buildBatch(t, nil, 1, 1, 1))); !ok || refusal.Message != "unknown token" {
		t.Fatalf("error = %v, expected the server's refusal", refusal)
	}
}

func TestInvalidRowsLeaveTheBatchUnchanged(t *testing.T) {
	for _, tags := range []map[string]string{{"a": ""}, {"": "a"}, {"__name__": "a"}, {"_bucket": "a"}, {"a": "\xff"}} {
		if _, err := NewSource("", "m", tags); err == nil {
			t.Errorf("NewSource accepted the tags %q", tags)
		}
	}
	source, err := NewSource("b", "m", nil)
	requireNoError(t, err)
	var batch Batch
	for index, err := range []error{
		batch.Add(Source{}, time.Now(), Int("v", 1)),
		batch.Add(source, time.Now()),
		batch.Add(source, time.Time{}, Int("v", 1)),
		batch.Add(source, time.Now(), Int("v", 1), Int("", 1)),
		batch.Add(source, time.Now(), String("v", "\xff")),
	} {
		if err == nil || batch.Len() != 0 || batch.SizeBytes() != 0 {
			t.Errorf("row %d: error = %v, and the batch has %d bytes", index, err, batch.SizeBytes())
		}
	}
}

func TestAbortedReadIsAnError(t *testing.T) {
	client, ctx := startClient(t, Config{URLs: []string{startServer(t, func(response http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(response, "__name__,timestamp,value,type\nv,1,10,int\nv,2,20,int")
		_ = http.NewResponseController(response).Flush()
		panic(http.ErrAbortHandler)
	})}})
	var actual []string
	for reading, err := range client.Readings(ctx, Query{Selectors: []string{"v"}}) {
		actual = append(actual, fmt.Sprint(reading.Value, err != nil))
	}
	if expected := []string{"10 false", "<nil> true"}; !slices.Equal(actual, expected) {
		t.Fatalf("values and failures = %q, expected %q", actual, expected)
	}
}

func FuzzDecoders(f *testing.F) {
	f.Add(encodeSpoolFile("id", buildBatch(f, nil, 2, 1, 1).rows))
	f.Add([]byte("__name__,timestamp,value,type\nv,1,10,int\n"))
	f.Fuzz(func(_ *testing.T, content []byte) {
		_, _, _ = decodeSpoolFile(content)
		_ = readRecords(strings.NewReader(string(content)), func(line record) (bool, error) {
			_, _ = decodeBucket(line)
			_, err := decodeReading(line)
			return err == nil, err
		})
	})
}
