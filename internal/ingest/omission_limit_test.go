package ingest

import (
	"errors"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// Every part lists all of Request.UnroutedRows, so their product is bounded.
func TestUnroutedOmissionsAreBounded(t *testing.T) {
	const partCount, maxRowCount = 64, 4096
	named := row.AppendNamedRow(nil, nil, 1, row.NamedField{Name: "power", Value: row.FloatValue(1)})
	for _, rowCount := range []int{maxRowCount, maxRowCount + 1} {
		r := &requestState{hasID: true, destinations: make([]destinationState, partCount)}
		request := binarywrite.Request{Parts: make([]binarywrite.Part, partCount)}
		for range rowCount {
			request.UnroutedRows = request.UnroutedRows.AppendRow(named)
		}
		_, err := r.copyUnroutedRows(&request)
		failure, _ := errors.AsType[*Error](err)
		isRejected := failure != nil && failure.Class == Rejected && strings.Contains(failure.Message, "--directory-limit")
		if isExpected := rowCount > maxRowCount; isRejected != isExpected || (err != nil) != isExpected {
			t.Errorf("%d refused rows: actual %v, expected a rejection: %t", rowCount, err, isExpected)
		}
	}
}
