package ingest

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
)

// formatWideLines returns lines of one turbine, whose rows are six times as large with names as with IDs.
func formatWideLines(lineCount int) string {
	fields := make([]string, 20)
	for index := range fields {
		fields[index] = fmt.Sprintf("gearbox_bearing_temperature_%02d=1i", index)
	}
	prefix := "wtg,turbine=t1 " + strings.Join(fields, ",")
	var body strings.Builder
	for timestamp := range lineCount {
		fmt.Fprintln(&body, prefix, timestamp%100)
	}
	return body.String()
}

// formatLongSeries returns a remote write request with one series, whose labels take 4 KB.
func formatLongSeries(sampleCount int) string {
	appendField := func(dst []byte, number protowire.Number, content []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(dst, number, protowire.BytesType), content)
	}
	var series []byte
	for _, label := range [][2]string{{"__name__", "power"}, {"turbine", strings.Repeat("t", 4000)}} {
		series = appendField(series, seriesLabelField, appendField(appendField(nil, labelNameField, []byte(label[0])), labelValueField, []byte(label[1])))
	}
	for range sampleCount {
		series = appendField(series, seriesSampleField, nil)
	}
	return string(appendField(nil, requestSeriesField, series))
}

func TestSizeLimitsDoNotDependOnTheCache(t *testing.T) {
	for name, test := range map[string]struct {
		formatBody  func(count int) string
		write       func(*Writer, *Request) error
		batchID     string
		memoryBytes int64
		// The limit is between these counts.
		acceptedCount, refusedCount int
	}{
		"rows for one shard":      {formatWideLines, (*Writer).WriteLines, "id", 1 << 30, 20_000, 30_000},
		"memory":                  {formatWideLines, (*Writer).WriteLines, "", 20 << 20, 5500, 11_500},
		"remote write, one shard": {formatLongSeries, (*Writer).WriteRemote, "id", 1 << 30, 4000, 4500},
		"remote write, memory":    {formatLongSeries, (*Writer).WriteRemote, "", 16 << 20, 900, 3000},
	} {
		t.Run(name, func(t *testing.T) {
			for _, count := range []int{test.acceptedCount, test.refusedCount} {
				body := test.formatBody(count)
				for _, isCached := range []bool{false, true} {
					writer := NewWriter(Config{ShardCount: 7, ShardKey: "turbine", Engine: &ingesttest.Engine{}, Memory: newTestBudget(test.memoryBytes)})
					if isCached {
						if err := test.write(writer, newRequest(test.formatBody(1))); err != nil {
							t.Fatal(err)
						}
					}
					err := test.write(writer, newRequestWithID(test.batchID, body))
					failure, _ := errors.AsType[*Error](err)
					isTooLarge := failure != nil && failure.Class == TooLarge
					if expected := count == test.refusedCount; isTooLarge != expected || err != nil && !isTooLarge {
						t.Errorf("count %d, cached %t: error = %v, expected too large = %t", count, isCached, err, expected)
					}
					requireNoMemoryHeld(t, writer)
				}
			}
		})
	}
}

// A request of 4.3 MB gets a buffer of 8 MiB, the worst case.
func TestUncachedRequestNeedsAboutThreeTimesItsBody(t *testing.T) {
	body := formatWideLines(6100)
	engine := &ingesttest.Engine{}
	requestLimit := int64(len(body)) * 7 / 2
	writer := NewWriter(Config{ShardCount: 7, ShardKey: "turbine", Engine: engine, Memory: newTestBudget(requestLimit * 4 / 3)})
	requireWritten(t, writer, newRequest(body+"last,turbine=t1 v=1 1\n"))
	if actual := engine.NamedRowCount(); actual != 6101 {
		t.Fatalf("%d rows are stored, expected 6101", actual)
	}
}
