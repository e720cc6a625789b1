package ingest

import (
	"fmt"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// writeLineCopy writes a batch of 3 rows with a series each, and returns the indexes of the refused rows.
func writeLineCopy(t *testing.T, writer *Writer) (refusedRows []int) {
	if err := writer.WriteLines(newRequestWithID("id", "m,turbine=t a=1i 1\nm,turbine=t b=1i 1\nm,turbine=t c=1i 1")); err != nil {
		for _, line := range listInvalidLines(t, err) {
			refusedRows = append(refusedRows, line-1)
		}
	}
	return refusedRows
}

// writeBinaryCopy is writeLineCopy in the binary protocol, whose client sends the other rows again after a refusal.
func writeBinaryCopy(t *testing.T, writer *Writer) (refusedRows []int) {
	key := row.AppendSourceKey(nil, []row.Label{{Name: "turbine", Value: "t1"}})
	for pendingRows := []int{0, 1, 2}; len(pendingRows) > 0; {
		request := buildBinaryRequest(writer)
		request.Parts[0].Rows = nil
		for _, index := range pendingRows {
			request.Parts[0].Rows = row.AppendNamedRow(request.Parts[0].Rows, key, 1, row.NamedField{Name: fmt.Sprint("f", index), Value: row.IntValue(1)})
		}
		encoded, err := writeBinaryBody(writer, binarywrite.AppendRequest(nil, request))
		results, _ := binarywrite.DecodeResults(encoded)
		if len(results) == 1 && results[0].Outcome == binarywrite.Committed {
			break
		}
		if len(results) != 1 || len(results[0].RefusedRows) == 0 {
			t.Fatalf("results = %+v, %v, expected Committed or refused rows", results, err)
		}
		for _, ordinal := range results[0].RefusedRows {
			refusedRows = append(refusedRows, pendingRows[ordinal])
		}
		pendingRows = slices.DeleteFunc(pendingRows, func(index int) bool { return slices.Contains(refusedRows, index) })
	}
	slices.Sort(refusedRows)
	return refusedRows
}

// A second copy of the batch commits under another series limit, between the refusal of the first and its record.
func TestRefusedRowsAreThoseOfTheCommittedCopy(t *testing.T) {
	for protocol, writeCopy := range map[string]func(*testing.T, *Writer) []int{"line": writeLineCopy, "binary": writeBinaryCopy} {
		for _, limits := range [][2]int{{1, 1}, {1, 2}, {1, 3}, {2, 1}, {2, 3}} {
			t.Run(fmt.Sprint(protocol, limits), func(t *testing.T) {
				engine := &ingesttest.Engine{SeriesLimit: limits[0]}
				var secondRows []int
				engine.Intercept = func(_ *replica.Part, _ bool, apply func()) {
					apply()
					engine.Intercept, engine.SeriesLimit = nil, limits[1]
					secondRows = writeCopy(t, newTestWriter(engine))
					engine.SeriesLimit = 0
				}
				firstRows := writeCopy(t, newTestWriter(engine))
				expected := []int{0, 1, 2}[limits[1]:]
				if readingCount := len(engine.Readings()); !slices.Equal(firstRows, expected) || !slices.Equal(secondRows, expected) || readingCount != limits[1] {
					t.Errorf("refused rows = %v and %v with %d readings, expected %v with %d", firstRows, secondRows, readingCount, expected, limits[1])
				}
			})
		}
		// The first copy omits row 2 and the second row 1, so the first gets Omitted before Repeated.
		t.Run(protocol+" disjoint omissions", func(t *testing.T) {
			engine := &ingesttest.Engine{}
			callCount := 0
			engine.Intercept = func(part *replica.Part, _ bool, apply func()) {
				switch callCount++; callCount {
				case 1:
					part.Outcome, part.RefusedRows = replica.SeriesLimit, []int{2}
					writeCopy(t, newTestWriter(engine))
				case 2:
					part.Outcome, part.RefusedRows = replica.SeriesLimit, []int{1}
				default:
					apply()
				}
			}
			if refusedRows := writeCopy(t, newTestWriter(engine)); !slices.Equal(refusedRows, []int{1}) || len(engine.Readings()) != 2 {
				t.Errorf("refused rows = %v with readings %v, expected [1] with 2 readings", refusedRows, engine.Readings())
			}
		})
	}
}
