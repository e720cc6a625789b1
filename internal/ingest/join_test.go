package ingest

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// formatFieldLines returns a line for each of 4 fields and 3 turbines, by field. Each turbine has its number as the timestamp.
func formatFieldLines(value int, expected readings) string {
	var body strings.Builder
	for field := range 4 {
		for turbine := range 3 {
			fmt.Fprintf(&body, "m,turbine=t%d f%d=%d %d\n", turbine, field, value, turbine)
			expected[ingesttest.Reading{Series: fmt.Sprintf("f%d{_measurement=m,turbine=t%d}", field, turbine), Timestamp: int64(turbine)}] = fmt.Sprint(value)
		}
	}
	return body.String()
}

func TestLinesOfOneSourceAndTimestampAreOneRow(t *testing.T) {
	var rowCounts []int
	floor := int64(0)
	engine := &ingesttest.Engine{Intercept: func(part *replica.Part, _ bool, apply func()) {
		_, rows, _ := row.ParseBatch(part.Command)
		ordinal := 0
		for ; len(rows) > 0; ordinal++ {
			var current row.Row
			current, rows = row.NextRow(rows)
			if current.Timestamp() < floor {
				part.Outcome = replica.Expired
				part.RefusedRows = append(part.RefusedRows, ordinal)
			}
		}
		rowCounts = append(rowCounts, ordinal)
		if len(part.RefusedRows) == 0 {
			apply()
		}
	}}
	writer := NewWriter(Config{ShardCount: 1, Engine: engine, Memory: newTestBudget(1 << 20)})
	expected := readings{}
	requireWritten(t, writer, newRequest(formatFieldLines(1, expected)))
	requireWritten(t, writer, newRequest(formatFieldLines(2, expected)+formatFieldLines(3, expected)))
	requireReadings(t, engine, expected)
	requireWritten(t, writer, newRequestWithID("id", formatFieldLines(5, expected)))
	requireReadings(t, engine, expected)

	floor = 1
	lines := listInvalidLines(t, writer.WriteLines(newRequest(formatFieldLines(5, expected))))
	if expectedLines := []int{1, 4, 7, 10}; !slices.Equal(lines, expectedLines) {
		t.Errorf("expired lines = %v, expected %v", lines, expectedLines)
	}
	if expectedCounts := []int{12, 3, 3, 3, 12, 8}; !slices.Equal(rowCounts, expectedCounts) {
		t.Errorf("the commands had %v rows, expected %v", rowCounts, expectedCounts)
	}
	requireNoMemoryHeld(t, writer)
}
