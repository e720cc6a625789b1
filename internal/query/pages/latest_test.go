package pages

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store/latest"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// A column stores equal strings once, and a page has each copy.
func TestLatestRowOfEqualStringsIsDividedIntoPages(t *testing.T) {
	const fieldCount = 500
	text := bytes.Repeat([]byte("x"), 10_000)
	var readings latest.Row
	var names []byte
	for field := range fieldCount {
		names, readings.Timestamps = wire.AppendStrings(names, fmt.Sprint(field)), append(readings.Timestamps, 1)
		readings.Values.Append(row.StringValue(text))
	}
	readings.Names = catalog.NameList(names)
	totalBytes := 0
	encoder := Encoder{IsPacked: true, Emit: func(page []byte, _ bool) error {
		if totalBytes += len(page); len(page) > 4*targetBytes {
			return fmt.Errorf("a page has %d bytes, expected at most %d", len(page), 4*targetBytes)
		}
		return nil
	}}
	if err := encoder.AppendLatestRow(&readings); err != nil || totalBytes+len(encoder.Page) < fieldCount*len(text) {
		t.Errorf("the pages have %d bytes and the error is %v, expected %d or more and none", totalBytes+len(encoder.Page), err, fieldCount*len(text))
	}
}
