package importer

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	parquetformat "github.com/parquet-go/parquet-go/format"

	"github.com/juniper-grid/sensorlog/internal/knownissue"
	"github.com/juniper-grid/sensorlog/internal/wire"
)

// Two turbines take turns. The file of one turbine that changes between two states has the same bytes.
func TestKnownIssueMisleadingColumnNameMergesSources(t *testing.T) {
	const content = "time,status,power\n1704067200,a,1.5\n1704067800,b,2.5\n1704068400,a,3.5\n1704069000,b,4.5\n"
	expected := parseContent(t, content, Options{Tags: []string{"status"}})
	if !strings.HasPrefix(expected, "{status=a} power=1.5") {
		t.Fatalf("--tags status gave\n%s\nexpected the tag status", expected)
	}
	var err error
	if actual := parseContent(t, content, Options{}); actual != expected && !strings.Contains(actual, "--tags") {
		err = fmt.Errorf("actual\n%s\nexpected an error that names --tags, or\n%s", actual, expected)
	}
	knownissue.ExpectFailure(t, err)
}

func TestKnownIssueDamagedDeltaPageReservesMemory(t *testing.T) {
	type reading struct {
		Time  int64   `parquet:"time,timestamp(millisecond),delta"`
		Power float64 `parquet:"power"`
	}
	const valueCount, limitBytes = 1 << 24, 64 << 20
	// The encoding starts with the size of a block, its number of miniblocks, and the number of values.
	content := damageFirstPage(t, encodeRows(t, reading{1709287200000, 1.5}), func(*parquetformat.PageHeader) []byte {
		return wire.AppendUvarints(nil, 128, 4, valueCount)
	})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	if actual := parseContent(t, content, Options{}); !strings.HasPrefix(actual, "error: ") {
		t.Fatalf("the result is %.200q, expected an error", actual)
	}
	runtime.ReadMemStats(&after)
	var err error
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > limitBytes {
		err = fmt.Errorf("a file of %d bytes allocated %d bytes, expected at most %d", len(content), allocatedBytes, limitBytes)
	}
	knownissue.ExpectFailure(t, err)
}
