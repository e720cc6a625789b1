package ingest

import (
	"errors"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// Without reserved routes every part lists all refused rows, so their product is bounded.
func TestUnroutedOmissionsAreBounded(t *testing.T) {
	const partCount, maxRowCount = 64, 4096
	format := new(topology.ClusterFormat)
	format.Raise(topology.Format4)
	named := row.AppendNamedRow(nil, nil, 1, row.NamedField{Name: "power", Value: row.FloatValue(1)})
	for _, rowCount := range []int{maxRowCount, maxRowCount + 1} {
		b := &batch{writer: &Writer{config: Config{Format: format}}, hasID: true, destinations: make([]destinationState, partCount)}
		b.countByCause[causeDirectoryLimit] = rowCount
		request := binarywrite.Request{Parts: make([]binarywrite.Part, partCount)}
		for range rowCount {
			request.UnroutedRows = request.UnroutedRows.AppendRow(named)
		}
		_, binaryErr := b.copyUnroutedRows(&request)
		for protocol, err := range map[string]error{"text": b.omitUnroutedRows(), "binary": binaryErr} {
			failure, _ := errors.AsType[*Error](err)
			isRejected := failure != nil && failure.Class == Rejected && strings.Contains(failure.Message, "--directory-limit")
			if isExpected := rowCount > maxRowCount; isRejected != isExpected || (err != nil) != isExpected {
				t.Errorf("%s with %d refused rows: actual %v, expected a rejection: %t", protocol, rowCount, err, isExpected)
			}
		}
	}
}
