package window

import (
	"math"
	"math/rand/v2"
	"testing"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// tableModel holds the readings of each series by timestamp.
type tableModel []map[int64]row.Value

func (m tableModel) summarizeSeries(series int, times row.TimeRange) (summary rollup.Summary, _ error) {
	for timestamp, value := range m[series] {
		if times.Contains(timestamp) {
			summary.Add(timestamp, value)
		}
	}
	return summary, nil
}

// countTableBytes recomputes what Table.SizeBytes tracks.
func countTableBytes(table *Table) int {
	sizeBytes := int(unsafe.Sizeof(*table)) + len(table.groups)*(10+len(table.prefixes)*(summaryBytes+1))
	for _, current := range table.blocks {
		sizeBytes += int(unsafe.Sizeof(*current))
		for _, partial := range current.partials {
			sizeBytes += len(partial) * summaryBytes
		}
		for _, cell := range current.cells {
			sizeBytes += cap(cell) * readingBytes
		}
	}
	return sizeBytes
}

// TestTableEqualsModel uses small integers, so that sums are exact in any order.
func TestTableEqualsModel(t *testing.T) {
	const period, span = int64(1e8), 200
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		groups, groupCount := make([]uint16, 1+random.IntN(12)), 1+random.IntN(3)
		expected := make(tableModel, len(groups))
		for series := range groups {
			groups[series] = uint16(random.IntN(groupCount))
			expected[series] = map[int64]row.Value{}
		}
		origin := []int64{-300 * period, 1.7e18}[seed%2]
		table := NewTable(groups, groupCount, origin, 10*float64(len(groups)))
		for tick := range int64(600) {
			now := origin + tick*period
			for series := range groups {
				timestamp, value := now, row.IntValue(random.Int64N(1000))
				switch random.IntN(24) {
				case 0, 1, 2, 3:
					timestamp -= min(tick, random.Int64N(3*span/2)) * period
				case 4:
					timestamp -= min(tick, random.Int64N(span)) * period
					value = row.StringValue(nil)
				case 5:
					timestamp = []int64{now, math.MaxInt64 - tick%2}[series%2]
				}
				table.SetReading(series, timestamp, value.Kind, value.Bits)
				expected[series][timestamp] = value
			}
			table.DropBefore(now - span*period)
			times := row.TimeRange{Min: table.Start() + random.Int64N(span*period/2), Max: []int64{now - random.Int64N(9*period), math.MaxInt64}[tick%2]}
			actual := make([]rollup.Summary, groupCount)
			if start := origin + random.Int64N(maxPrefixes+tick/450)*period; tick%3 == 0 && start < table.Start() {
				if err := table.SummarizePrefix(actual, start, expected.summarizeSeries); err != nil {
					t.Fatal(err)
				}
				table.Summarize(actual, row.TimeRange{Min: table.Start(), Max: times.Max})
				times.Min = start
			} else {
				table.Summarize(actual, times)
			}
			reference := make([]rollup.Summary, groupCount)
			for series, group := range groups {
				summary, _ := expected.summarizeSeries(series, times)
				reference[group].Merge(&summary)
			}
			for group := range reference {
				if math.Abs(actual[group].M2-reference[group].M2) <= 1e-9*reference[group].M2 {
					actual[group].M2 = reference[group].M2
				}
				if actual[group] != reference[group] {
					t.Fatalf("seed %d, tick %d, group %d: %+v, expected %+v", seed, tick, group, actual[group], reference[group])
				}
			}
		}
		if table.IsOverflowed() || table.SizeBytes() != countTableBytes(table) {
			t.Errorf("seed %d: IsOverflowed = %v with %d bytes, expected false with %d", seed, table.IsOverflowed(), table.SizeBytes(), countTableBytes(table))
		}
	}
}

func TestBurstOverflowsTable(t *testing.T) {
	table := NewTable([]uint16{0}, 1, 0, 1)
	for timestamp := range int64(1e6) {
		table.SetReading(0, timestamp, row.KindInt, 1)
	}
	if !table.IsOverflowed() || table.SizeBytes() > 1<<20 {
		t.Errorf("IsOverflowed = %v with %d bytes, expected true within 1 MiB", table.IsOverflowed(), table.SizeBytes())
	}
}
