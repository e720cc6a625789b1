package ingest

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

func TestRowsOfDroppedSeriesStayWithinTheEntryLimit(t *testing.T) {
	engine := &ingesttest.Engine{}
	writer := NewWriter(Config{ShardCount: 7, ShardKey: "turbine", Engine: engine, Memory: newTestBudget(1 << 30)})
	requireWritten(t, writer, newRequest(formatWideLines(1)))
	isDropped := true
	engine.Intercept = func(part *replica.Part, _ bool, apply func()) {
		if len(part.Command) > row.BatchHeaderBytes+MaxAtomicBytes {
			t.Errorf("a command has %d bytes, expected at most %d of rows", len(part.Command), MaxAtomicBytes)
		}
		if isDropped {
			isDropped = false
			part.Outcome = replica.Dropped
		} else {
			apply()
		}
	}
	body := formatWideLines(30_000)
	requireClass(t, writer.WriteLines(newRequest(body)), Rejected)
	requireWritten(t, writer, newRequest(body))
	requireNoMemoryHeld(t, writer)
}

// newBinaryRequest returns a request with one part of at most sizeBytes of named rows, and less than a row below it.
func newBinaryRequest(writer *Writer, sizeBytes int) *Request {
	request := buildBinaryRequest(writer)
	request.Parts = request.Parts[:1]
	part := &request.Parts[0]
	part.Rows = bytes.Repeat(part.Rows, sizeBytes/len(part.Rows))
	return newRequestWithID("id", string(binarywrite.AppendRequest(nil, request)))
}

// commitWithoutApplying saves the time of large parts.
func commitWithoutApplying(part *replica.Part, _ bool, _ func()) { part.Outcome = replica.Committed }

func TestOnlyAnEarlierSpoolMayExceedTheEntryLimit(t *testing.T) {
	writer := newTestWriter(&ingesttest.Engine{Intercept: commitWithoutApplying})
	_, err := writer.WriteBinary(newBinaryRequest(writer, MaxAtomicBytes+4096))
	requireClass(t, err, TooLarge)
	request := newBinaryRequest(writer, MaxAtomicBytes+4096)
	request.IsFromEarlierSpool = true
	if _, err := writer.WriteBinary(request); err != nil {
		t.Fatal(err)
	}
}

// The size of the client's request depends on the IDs that it has cached, so no batch that it accepts may be too large.
func TestLargestClientBatchFitsASmallNode(t *testing.T) {
	writer := NewWriter(Config{ShardCount: 7, ShardKey: "turbine", Engine: &ingesttest.Engine{Intercept: commitWithoutApplying}, Memory: memory.NewBudget(256 << 20)})
	if _, err := writer.WriteBinary(newBinaryRequest(writer, binarywrite.MaxBatchBytes)); err != nil {
		t.Fatal(err)
	}
	requireNoMemoryHeld(t, writer)
}

func TestLargestClientBatchWithAnUnroutedRowFitsASmallNode(t *testing.T) {
	writer := NewWriter(Config{ShardCount: 7, ShardKey: "turbine", Engine: &ingesttest.Engine{Intercept: commitWithoutApplying}, Memory: memory.NewBudget(256 << 20)})
	request := buildBinaryRequest(writer)
	request.Parts = request.Parts[:1]
	part := &request.Parts[0]
	first, _ := row.NextRow(part.Rows)
	request.UnroutedRows = request.UnroutedRows.AppendRow(first)
	part.Rows = bytes.Repeat(part.Rows, binarywrite.MaxBatchBytes/len(part.Rows)-1)
	if _, err := writer.WriteBinary(newRequestWithID("id", string(binarywrite.AppendRequest(nil, request)))); err != nil {
		t.Fatal(err)
	}
	requireNoMemoryHeld(t, writer)
}

func TestNoLineExceedsTheEntryLimit(t *testing.T) {
	formatLine := func(fieldCount, valueBytes int) string {
		fields := make([]string, fieldCount)
		for index := range fields {
			fields[index] = fmt.Sprintf(`f%d="%s"`, index, strings.Repeat("x", valueBytes))
		}
		return "m " + strings.Join(fields, ",") + " 1\n"
	}
	engine := &ingesttest.Engine{}
	writer := NewWriter(Config{ShardCount: 1, Engine: engine, Memory: newTestBudget(4 << 30)})
	// The first two lines exceed the limit together, and the third alone.
	body := formatLine(30, 65_000) + formatLine(240, 65_000) + formatLine(270, 65_000)
	for range 2 { // With names, and then with cached IDs.
		engine.Intercept = func(part *replica.Part, _ bool, _ func()) {
			if len(part.Command) > row.BatchHeaderBytes+MaxAtomicBytes {
				t.Errorf("a command has %d bytes, expected at most %d of rows", len(part.Command), MaxAtomicBytes)
			}
			part.Outcome = replica.Committed
		}
		if lines := listInvalidLines(t, writer.WriteLines(newRequest(body))); !slices.Equal(lines, []int{3}) {
			t.Fatalf("invalid lines = %v, expected [3]", lines)
		}
		engine.Intercept = nil
		requireWritten(t, writer, newRequest(formatLine(270, 1)))
	}
}
