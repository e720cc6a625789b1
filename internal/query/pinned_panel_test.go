package query_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/format"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

// A panel prints from the entries of the latest cache, which other queries update meanwhile. The last source has no entry.
func TestPanelKeepsItsSnapshotWhileOthersUpdateTheCaches(t *testing.T) {
	t.Parallel()
	const sourceCount, fieldCount = 80, 64
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	writeSource := func(source int, number int64) {
		fields := make([]row.NamedField, fieldCount)
		for index := range fields {
			fields[index] = row.NamedField{Name: fmt.Sprint("gearbox_bearing_temperature_", index), Value: row.IntValue(number)}
		}
		if source == sourceCount-1 {
			fields = fields[:1]
		}
		cluster.Write(querytest.MakeKey("farm", "f", "turbine", fmt.Sprint("t", source)), origin+number, fields...)
	}
	for source := range sourceCount {
		writeSource(source, 0)
	}
	outputFormat, _ := format.Lookup("json")
	printPanel := func(texts *format.TextCache, beforePrinting func()) (answer []byte) {
		writer := outputFormat.NewWriter(func(data []byte, _ bool) error {
			answer = append(answer, data...)
			return nil
		}, format.Table{Precision: 1, TextCache: texts})
		defer writer.Close()
		visit := format.NewLatestVisitor(writer)
		err := cluster.Services[0].Latest(t.Context(), makeRequest(t, `{farm="f"}`), func(readings *query.LatestReadings) error {
			if readings.FirstOrdinal == 1 && beforePrinting != nil {
				beforePrinting()
			}
			return visit(readings)
		})
		if err = errors.Join(err, writer.Finish()); err != nil {
			t.Fatal(err)
		}
		return answer
	}
	texts := format.NewTextCache(memory.NewBudget(4<<30), nil)
	for round, source := range slices.Repeat([]int{0, sourceCount / 2, sourceCount - 1}, 2) {
		expected := printPanel(nil, nil)
		if actual := printPanel(texts, nil); !bytes.Equal(actual, expected) {
			t.Fatalf("round %d: the answer with the text cache differs from that without", round)
		}
		actual := printPanel([]*format.TextCache{nil, texts}[round%2], func() {
			writeSource(source, int64(1+round))
			cluster.Flush() // It updates the entries.
		})
		if !bytes.Equal(actual, expected) {
			t.Fatalf("round %d: a write to source %d during the query changed its answer", round, source)
		}
	}
}
