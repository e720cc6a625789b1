package importer

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/internal/tools/importer/reader"
)

const firstTimestamp = 1_700_000_000_000_000_000

// findStoredValue returns the value of the series v at an offset from firstTimestamp, or 0 if the test's cluster has none.
func findStoredValue(offset int64) int64 { return offset % 3 }

// startStoredServer serves findStoredValue for the offsets below rowCount, and counts its queries and the readings that it sends.
func startStoredServer(t *testing.T, rowCount int64, sentCount, queryCount *atomic.Int64) *httptest.Server {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("X-Influxdb-Build", "sensorlog")
		start, _ := time.Parse(time.RFC3339Nano, request.FormValue("start"))
		end, err := time.Parse(time.RFC3339Nano, request.FormValue("end"))
		if err != nil {
			http.NotFound(response, request)
			return
		}
		if request.FormValue("format") == "compact" { // The client then asks for CSV.
			http.Error(response, "unknown format", http.StatusBadRequest)
			return
		}
		queryCount.Add(1)
		first := start.UnixNano() - firstTimestamp
		if strings.HasSuffix(request.URL.Path, "/latest") {
			first = rowCount - 1
		}
		fmt.Fprintln(response, "__name__,_measurement,timestamp,value,type")
		for offset := first; offset < end.UnixNano()-firstTimestamp; offset++ {
			if value := findStoredValue(offset); value != 0 {
				sentCount.Add(1)
				fmt.Fprintf(response, "v,m,%d,%d,float\n", firstTimestamp+offset, value)
			}
		}
	}))
	t.Cleanup(server.Close)
	return server
}

// countComparedReadings compares a file with one window per block, checks the omissions of every block, and returns the number of
// readings that the cluster has sent, and of its queries. offsets is a permutation of those below its length, which is a multiple of 3.
func countComparedReadings(t *testing.T, offsets []int, queryDuration time.Duration) (int64, int64) {
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var sentCount, queryCount atomic.Int64
	connection, err := client.New(client.Config{URLs: []string{startStoredServer(t, int64(len(offsets)), &sentCount, &queryCount).URL}})
	requireNoError(err)
	defer connection.Close()

	var content strings.Builder
	padding := strings.Repeat("x", 1000) // A block then has about 4,000 rows.
	for _, offset := range offsets {
		fmt.Fprintf(&content, "m v=1,padding=\"%s\" %d\n", padding, firstTimestamp+int64(offset))
	}
	config := Config{Paths: []string{writeFile(t, content.String())}, Client: connection, Timeout: time.Minute, Log: io.Discard}
	files, err := reader.OpenFiles(t.Context(), config.Paths, &config.Options, config.Log)
	requireNoError(err)
	defer reader.CloseFiles(files)
	j := newJob(&config, files)
	j.windowLimit, j.queryDuration = 3500, queryDuration
	defer j.duplicates.overwritten.discardRecords()
	requireNoError(j.surveyFiles(t.Context(), nil))
	c, err := j.compareFiles(t.Context(), newCheckpoint())
	requireNoError(err)
	defer c.output.close()
	if expected := int64(len(offsets) / 3); c.equalCounts[0] != expected || c.conflicts.Count != expected {
		t.Fatalf("%d readings are equal and %d conflict, expected %d of each", c.equalCounts[0], c.conflicts.Count, expected)
	}
	requireNoError(j.visitAllBlocks(t.Context(), func(_ int, b *reader.Block) error {
		omitted, err := c.output.readBlock(b)
		requireNoError(err)
		var countsByValue [3]int64
		readingIndex := 0
		for line, current := range b.AllRows() {
			value := findStoredValue(current.Timestamp() - firstTimestamp)
			countsByValue[value]++
			if omitted.mask.contains(readingIndex) == omitted.mask.contains(readingIndex+1) != (value == 0) {
				t.Fatalf("the mask is wrong for line %d, whose stored value is %d", line, value)
			}
			readingIndex += 2
		}
		if expected := (SkippedCounts{EqualCount: countsByValue[1], KeptCount: countsByValue[2]}); omitted.SkippedCounts != expected {
			t.Fatalf("a block has the counts %+v, expected %+v", omitted.SkippedCounts, expected)
		}
		return nil
	}))
	return sentCount.Load(), queryCount.Load()
}

func TestComparisonOfUnsortedRowsReadsTheStoredRangeTwice(t *testing.T) {
	offsets := rand.New(rand.NewPCG(1, 1)).Perm(24_000)
	sortedCount, _ := countComparedReadings(t, slices.Sorted(slices.Values(offsets)), time.Hour)
	if actual, _ := countComparedReadings(t, offsets, time.Hour); actual > 4*sortedCount {
		t.Errorf("the comparison has read %d readings, expected at most 4 times the %d for sorted rows", actual, sortedCount)
	}
}

func TestComparisonDividesASlowQuery(t *testing.T) {
	offsets := slices.Sorted(slices.Values(rand.Perm(3000)))
	_, fastCount := countComparedReadings(t, offsets, time.Hour)
	if _, actual := countComparedReadings(t, offsets, -time.Second); actual < fastCount+timeSplitCount/2 {
		t.Errorf("the comparison has made %d queries, expected at least %d more than the %d without a deadline", actual, timeSplitCount/2, fastCount)
	}
}

// The server holds each query until a second one of its path has arrived, so serial queries fail.
func TestComparisonOfManySeriesOverlapsItsQueries(t *testing.T) {
	const sourceCount = 600
	var content, answer strings.Builder
	for source := range sourceCount {
		fmt.Fprintf(&content, "m,turbine=t%0100d v=1 %d\n", source, firstTimestamp)
		fmt.Fprintf(&answer, "v,m,t%0100d,%d,%d,float\n", source, firstTimestamp, source%2)
	}
	var mutex sync.Mutex
	overlapsByPath := map[string]chan struct{}{}
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("X-Influxdb-Build", "sensorlog")
		if request.FormValue("end") == "" {
			http.NotFound(response, request)
			return
		}
		if request.FormValue("format") == "compact" {
			http.Error(response, "unknown format", http.StatusBadRequest)
			return
		}
		mutex.Lock()
		overlap, isLater := overlapsByPath[request.URL.Path]
		if !isLater {
			overlap = make(chan struct{}, 1)
			overlapsByPath[request.URL.Path] = overlap
		}
		mutex.Unlock()
		if isLater {
			select {
			case overlap <- struct{}{}:
			default:
			}
		} else {
			select {
			case <-overlap:
			case <-time.After(30 * time.Second):
				t.Errorf("the first query of %s was alone, expected a concurrent one", request.URL.Path)
			}
		}
		fmt.Fprint(response, "__name__,_measurement,turbine,timestamp,value,type\n", answer.String())
	}))
	defer server.Close()
	connection, err := client.New(client.Config{URLs: []string{server.URL}})
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	config := Config{Paths: []string{writeFile(t, content.String())}, Client: connection, Timeout: time.Minute, Log: io.Discard}
	files, err := reader.OpenFiles(t.Context(), config.Paths, &config.Options, config.Log)
	if err != nil {
		t.Fatal(err)
	}
	defer reader.CloseFiles(files)
	j := newJob(&config, files)
	defer j.duplicates.overwritten.discardRecords()
	if err := j.surveyFiles(t.Context(), nil); err != nil {
		t.Fatal(err)
	}
	c, err := j.compareFiles(t.Context(), newCheckpoint())
	if err != nil {
		t.Fatal(err)
	}
	defer c.output.close()
	if c.equalCounts[0] != sourceCount/2 || c.conflicts.Count != sourceCount/2 {
		t.Errorf("%d readings are equal and %d conflict, expected %d of each", c.equalCounts[0], c.conflicts.Count, sourceCount/2)
	}
}
