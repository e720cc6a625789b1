package client

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/ingest"
	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

func startLimitedCluster(t *testing.T, engine *ingesttest.Engine) (url string) {
	cluster := &fakeCluster{}
	cluster.replace(ingest.Config{Engine: engine, ShardCount: 1})
	return startServer(t, cluster.ServeHTTP)
}

func TestFlushReturnsEveryFailureThatWaitHasNot(t *testing.T) {
	client, ctx := startClient(t, Config{URLs: []string{startLimitedCluster(t, &ingesttest.Engine{SeriesLimit: 1})}})
	var receipts []*Receipt
	for timestamp := range int64(150) {
		receipt, err := client.Send(ctx, buildBatch(t, nil, 2, timestamp, 1))
		requireNoError(t, err)
		<-receipt.done
		receipts = append(receipts, receipt)
	}
	for _, receipt := range receipts[:100] {
		if receipt.Wait(ctx) == nil {
			t.Fatal("the series limit refused no row")
		}
	}
	if err := client.Flush(ctx); err == nil || strings.Count(err.Error(), "rows were refused") != 50 {
		t.Fatalf("Flush = %.100v, expected 50 refusals", err)
	}
	requireNoError(t, client.Flush(ctx))
}

func TestFailuresPastTheMemoryLimitAreCounted(t *testing.T) {
	client, ctx := startClient(t, Config{URLs: []string{startServer(t, serveForeignRequest)}})
	failBatches := func() (last *Receipt) {
		for range maxFailureBytes/failureOverheadBytes + 3 {
			last = &Receipt{client: client, done: make(chan struct{})}
			client.finishBatch(last, ErrConflict)
		}
		return last
	}
	flushed := failBatches()
	if err := client.Flush(ctx); err == nil || !strings.Contains(err.Error(), "\n3 more batches") {
		t.Fatal("Flush did not count 3 more batches")
	}
	awaited := failBatches()
	for _, receipt := range []*Receipt{flushed, awaited, awaited} {
		if err := receipt.Wait(ctx); !errors.Is(err, ErrConflict) {
			t.Fatalf("Wait = %v, expected %v", err, ErrConflict)
		}
	}
	if err := client.Flush(ctx); err == nil || !strings.Contains(err.Error(), "\n2 more batches") {
		t.Fatal("Flush did not count 2 more batches")
	}
}

func TestNextClientReportsAFailureThatCouldNotBeStored(t *testing.T) {
	config := Config{SpoolDirectory: t.TempDir(), URLs: []string{startLimitedCluster(t, &ingesttest.Engine{SeriesLimit: 2})}}
	first, ctx := startClient(t, config)
	path := filepath.Join(config.SpoolDirectory, "00000000000000000001"+batchSuffix)
	blocker := path + unreportedSuffix + vfs.TemporarySuffix // A directory of this name fails the write, as a full disk does.
	requireNoError(t, os.MkdirAll(filepath.Join(blocker, "entry"), 0o700))
	receipt, err := first.Send(ctx, buildBatch(t, nil, 3, 1, 1))
	requireNoError(t, err)
	<-receipt.done
	requireNoError(t, first.Close())
	requireNoError(t, os.RemoveAll(blocker))

	second, _ := startClient(t, config)
	if err := second.Flush(ctx); err == nil || !strings.Contains(err.Error(), path+failedSuffix) {
		t.Fatalf("Flush = %v, expected an error that names %s", err, path+failedSuffix)
	}
	requireNoError(t, second.Close())
	_, err = os.Stat(path + failedSuffix)
	requireNoError(t, err)
	third, _ := startClient(t, config)
	requireNoError(t, third.Flush(ctx))
}

func TestRenamedFailedFileStoresOnlyTheRefusedRows(t *testing.T) {
	engine := &ingesttest.Engine{SeriesLimit: 2}
	config := Config{SpoolDirectory: t.TempDir(), URLs: []string{startLimitedCluster(t, engine)}}
	first, ctx := startClient(t, config)
	expected := readings{}
	if _, isRefused := errors.AsType[*RefusedRowsError](first.Write(ctx, buildBatch(t, expected, 4, 1, 1))); !isRefused {
		t.Fatal("the series limit refused no row")
	}
	requireNoError(t, first.Write(ctx, buildBatch(t, expected, 2, 1, 2)))
	requireNoError(t, first.Close())
	engine.SeriesLimit = 0
	path := filepath.Join(config.SpoolDirectory, "00000000000000000001"+batchSuffix)
	requireNoError(t, os.Rename(path+failedSuffix, path))
	second, _ := startClient(t, config)
	requireNoError(t, second.Flush(ctx))
	requireReadings(t, engine, expected)
}

func TestRenamedFailedFileOmitsThePartsThatWereStored(t *testing.T) {
	proxy, engine, config := startFaultyProxy(t)
	proxy.limitBodies(unlimitedBytes)
	config.SpoolDirectory = t.TempDir()
	first, ctx := startClient(t, config)
	expected := readings{}
	earlier := buildBatch(t, expected, 1, 1, 1)
	earlier.ID = "reused"
	requireNoError(t, first.Write(ctx, earlier))
	failing := buildBatch(t, expected, 40, 1, 2)
	failing.ID = earlier.ID
	if err := first.Write(ctx, failing); !errors.Is(err, ErrConflict) {
		t.Fatalf("error = %v, expected ErrConflict from one shard", err)
	}
	requireNoError(t, first.Close())
	path := filepath.Join(config.SpoolDirectory, "00000000000000000002"+batchSuffix)
	content, err := os.ReadFile(path + failedSuffix)
	requireNoError(t, err)
	_, rows, err := decodeSpoolFile(content)
	requireNoError(t, err)
	if summary, _ := row.Validate(rows); summary.RowCount > 20 {
		t.Fatalf("the failed file has %d of 40 rows, expected only those of one shard of four", summary.RowCount)
	}
	requireNoError(t, os.Rename(path+failedSuffix, path))
	second, _ := startClient(t, config)
	requireNoError(t, second.Flush(ctx))
	requireReadings(t, engine, expected)
}

func TestFileThatFailedOnAFullDiskStoresOnlyTheRefusedRows(t *testing.T) {
	for _, unwritableSuffix := range []string{unreportedSuffix, failedSuffix} {
		engine := &ingesttest.Engine{SeriesLimit: 2}
		config := Config{SpoolDirectory: t.TempDir(), URLs: []string{startLimitedCluster(t, engine)}}
		first, ctx := startClient(t, config)
		path := filepath.Join(config.SpoolDirectory, "00000000000000000001"+batchSuffix)
		blocker := path + unwritableSuffix + vfs.TemporarySuffix // A directory of this name fails the write, as a full disk does.
		requireNoError(t, os.MkdirAll(filepath.Join(blocker, "entry"), 0o700))
		expected := readings{}
		if _, isRefused := errors.AsType[*RefusedRowsError](first.Write(ctx, buildBatch(t, expected, 4, 1, 1))); !isRefused {
			t.Fatal("the series limit refused no row")
		}
		requireNoError(t, first.Write(ctx, buildBatch(t, expected, 2, 1, 2)))
		requireNoError(t, first.Close())
		requireNoError(t, os.RemoveAll(blocker))
		engine.SeriesLimit = 0
		requireNoError(t, os.Rename(path+failedSuffix, path))
		second, _ := startClient(t, config)
		requireNoError(t, second.Flush(ctx))
		requireReadings(t, engine, expected)
		if remaining, _ := filepath.Glob(path + "*"); len(remaining) > 0 {
			t.Errorf("the spool has %v, expected no file of the batch", remaining)
		}
	}
}

// The answer that refuses some rows of a part also means that the others are stored.
func TestRenamedFailedFileRepeatsNoRowOfATrimmedPart(t *testing.T) {
	const turbineCount = 40
	engine, cluster := &ingesttest.Engine{}, &fakeCluster{}
	cluster.replace(ingest.Config{Engine: engine, ShardCount: 4})
	var requestCount atomic.Int32
	url := startServer(t, func(response http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Idempotency-Key") == "trimmed" && requestCount.Add(1) == 2 {
			http.Error(response, `{"code":"request too large","message":"too large"}`, http.StatusRequestEntityTooLarge)
			return
		}
		cluster.ServeHTTP(response, request)
	})
	config := Config{SpoolDirectory: t.TempDir(), URLs: []string{url}}
	first, ctx := startClient(t, config)
	expected := readings{}
	requireNoError(t, first.Write(ctx, buildBatch(t, expected, turbineCount-1, 1, 1)))
	engine.SeriesLimit = 1 // Only the last turbine is new.
	trimmed := buildBatch(t, expected, turbineCount, 1, 2)
	trimmed.ID = "trimmed"
	if err := first.Write(ctx, trimmed); err == nil {
		t.Fatal("the series limit refused no row")
	}
	requireNoError(t, first.Write(ctx, buildBatch(t, expected, turbineCount-1, 1, 3)))
	requireNoError(t, first.Close())
	engine.SeriesLimit = 0
	path := filepath.Join(config.SpoolDirectory, "00000000000000000002"+batchSuffix)
	requireNoError(t, os.Rename(path+failedSuffix, path))
	second, _ := startClient(t, config)
	requireNoError(t, second.Flush(ctx))
	requireReadings(t, engine, expected)
}

// An earlier client may have stored the successors that follow a failed one.
func TestInheritedBatchWithAnUnsentSuccessorIsNotTrimmed(t *testing.T) {
	for isInherited, expected := range map[bool][]int{false: {0}, true: nil} {
		divided := &delivery{deliveryPlan: &deliveryPlan{isInherited: isInherited}, parts: []*part{
			{rows: []pendingRow{{index: 0}}, isFinished: true},
			{rows: []pendingRow{{index: 1}}, isFinished: true, succession: underNewID},
		}}
		if actual := listStoredRows([]*delivery{divided}); !slices.Equal(actual, expected) {
			t.Errorf("isInherited = %t: the stored rows are %v, expected %v", isInherited, actual, expected)
		}
	}
}
