package reader

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	parquetformat "github.com/parquet-go/parquet-go/format"

	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// encodeColumn returns a file whose first column has random values of node's type.
func encodeColumn(t *testing.T, node parquet.Node, options ...parquet.WriterOption) string {
	schema := parquet.NewSchema("reading", parquet.Group{"power": node, "time": parquet.Timestamp(parquet.Millisecond)})
	random := rand.New(rand.NewPCG(1, 2))
	rows := make([]map[string]any, 1000)
	for index := range rows {
		number := random.Int64N(1 << 40)
		values := map[parquet.Kind]any{parquet.Int64: number, parquet.Boolean: number%20 == 0, parquet.ByteArray: fmt.Sprint("text ", number)}
		rows[index] = map[string]any{"time": 1709287200000 + int64(index)}
		if !node.Optional() || random.IntN(10) > 0 {
			rows[index]["power"] = values[node.Type().Kind()]
		}
	}
	var buffer bytes.Buffer
	if err := parquet.Write(&buffer, rows, append(options, schema)...); err != nil {
		t.Fatal(err)
	}
	return buffer.String()
}

func TestDamagedEncodedCountIsRefusedBeforeItIsAllocated(t *testing.T) {
	const valueCount, limitBytes = 1 << 24, 64 << 20
	// A delta encoding starts with the size of a block, its number of miniblocks, the number of values, and the first value.
	deltaHeader := wire.AppendUvarints(nil, 128, 4, valueCount, 0)
	twoDeltaValues := append(wire.AppendUvarints(nil, 128, 4, 2, 0), 0, 1, 9, 9, 9, 0, 0, 0, 0) // Only the first miniblock has a body.
	run := wire.AppendUvarints(nil, valueCount<<1, 1)
	for name, test := range map[string]struct {
		node parquet.Node
		body []byte
	}{
		"delta integers":     {parquet.Encoded(parquet.Int(64), &parquet.DeltaBinaryPacked), deltaHeader},
		"delta lengths":      {parquet.Encoded(parquet.String(), &parquet.DeltaLengthByteArray), deltaHeader},
		"prefix lengths":     {parquet.Encoded(parquet.String(), &parquet.DeltaByteArray), deltaHeader},
		"suffix lengths":     {parquet.Encoded(parquet.String(), &parquet.DeltaByteArray), append(twoDeltaValues, deltaHeader...)},
		"dictionary indexes": {parquet.Encoded(parquet.Int(64), &parquet.RLEDictionary), append([]byte{1}, run...)},
		"booleans":           {parquet.Encoded(parquet.Leaf(parquet.BooleanType), &parquet.RLE), append([]byte{byte(len(run)), 0, 0, 0}, run...)},
		"definition levels":  {parquet.Optional(parquet.Int(64)), run},
	} {
		t.Run(name, func(t *testing.T) {
			intact := encodeColumn(t, test.node)
			compressed := parquet.Optional(parquet.Compressed(test.node, &parquet.Zstd))
			for _, content := range []string{intact, encodeColumn(t, compressed), encodeColumn(t, compressed, parquet.DataPageVersion(1))} {
				if actual := parseContent(t, content, Options{}); !strings.HasPrefix(actual, "{} power=") || strings.Contains(actual, "error: ") {
					t.Fatalf("an intact file gave %.200q, expected its rows", actual)
				}
			}
			damaged := damageFirstPage(t, intact, func(*parquetformat.PageHeader) []byte { return test.body })
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			if actual := parseContent(t, damaged, Options{}); !strings.Contains(actual, "a page encodes") {
				t.Errorf("the result is %.200q, expected a refusal of the page's count", actual)
			}
			runtime.ReadMemStats(&after)
			if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > limitBytes {
				t.Errorf("a file of %d bytes allocated %d bytes, expected at most %d", len(damaged), allocatedBytes, limitBytes)
			}
		})
	}
}
