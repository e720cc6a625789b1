package importer

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/internal/tools/importer/reader"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// countComparedReadings compares a file in windowCount windows with a cluster that has all of its readings, and returns how many
// the cluster has sent. The file's rows have the timestamps 0 to len(timestamps)-1 in the given order.
func countComparedReadings(t *testing.T, timestamps []int, windowCount int) int64 {
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var sentCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("X-Influxdb-Build", "sensorlog")
		start, _ := time.Parse(time.RFC3339Nano, request.FormValue("start"))
		end, err := time.Parse(time.RFC3339Nano, request.FormValue("end"))
		if err != nil {
			http.NotFound(response, request)
			return
		}
		fmt.Fprintln(response, "__name__,_measurement,timestamp,value,type")
		for timestamp := start.UnixNano(); timestamp < end.UnixNano(); timestamp++ {
			sentCount.Add(1)
			fmt.Fprintf(response, "v,m,%d,1,float\n", timestamp)
		}
	}))
	defer server.Close()
	connection, err := client.New(client.Config{URLs: []string{server.URL}})
	requireNoError(err)
	defer connection.Close()

	var content strings.Builder
	for _, timestamp := range timestamps {
		fmt.Fprintf(&content, "m v=1 %d\n", firstTimestamp+int64(timestamp))
	}
	config := Config{Paths: []string{writeFile(t, content.String())}, Client: connection, Timeout: time.Minute, Log: io.Discard}
	files, err := reader.OpenFiles(t.Context(), config.Paths, &config.Options, config.Log)
	requireNoError(err)
	defer reader.CloseFiles(files)
	j := newJob(&config, files)
	defer j.duplicates.overwritten.discardRecords()
	requireNoError(j.surveyFiles(t.Context(), nil))
	c := j.newComparison()
	c.lastStored[0] = firstTimestamp + int64(len(timestamps))
	requireNoError(j.visitAllBlocks(t.Context(), c.addBlock))
	for window := range slices.Chunk(c.readings, len(timestamps)/windowCount) {
		requireNoError(c.compareReadings(t.Context(), window))
	}
	if actual := c.equalCounts[0]; actual != int64(len(timestamps)) {
		t.Fatalf("%d readings are equal to stored ones, expected %d", actual, len(timestamps))
	}
	return sentCount.Load()
}

const firstTimestamp = 1_700_000_000_000_000_000

// Each window of a file in random order spans the file's whole time range, and reads all of it.
func TestKnownIssueRepeatedImportOfUnsortedRowsIsQuadratic(t *testing.T) {
	const rowCount, windowCount = 4000, 8
	timestamps := rand.New(rand.NewPCG(1, 1)).Perm(rowCount)
	sortedCount := countComparedReadings(t, slices.Sorted(slices.Values(timestamps)), windowCount)
	var result error
	if actual := countComparedReadings(t, timestamps, windowCount); actual > 2*sortedCount {
		result = fmt.Errorf("%d windows have read %d readings, expected at most twice the %d for sorted rows", windowCount, actual, sortedCount)
	}
	knownissue.ExpectFailure(t, result)
}
