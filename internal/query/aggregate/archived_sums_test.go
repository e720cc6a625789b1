package aggregate

import (
	"os"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// pointCollector is the Output of an ungrouped plan with Windows.
type pointCollector struct {
	Output
	values []float64
}

func (*pointCollector) BeginSeries(row.FieldIndex) {}

func (*pointCollector) ChargeWork(int) error { return nil }

func (c *pointCollector) WritePoints(_ []int64, values *codec.Column) error {
	c.values = values.AppendFloats(c.values)
	return nil
}

// Release 0.2.0 expired the readings of the store in testdata, so its rollups include the reading on their edge.
// The only series had one reading per minute for 3 hours, from day 20,000 of the Unix epoch on.
func TestCancelingWindowsOverRollupsOfAnEarlierRelease(t *testing.T) {
	const minuteMilliseconds, startMilliseconds = 60_000, 20_000 * 86_400_000
	valueByMinute := [20]float64{0: 500, 5: 500, 10: -500, 15: -500} // The pattern repeats.
	directory := t.TempDir()
	if err := os.CopyFS(directory, os.DirFS("testdata/store-0.2.0")); err != nil {
		t.Fatal(err)
	}
	opened, report, err := store.Open(vfs.OS, directory, store.NewShared(store.SharedOptions{}))
	if err != nil || report.Damaged {
		t.Fatalf("Open returned %+v and %v", report, err)
	}
	defer opened.Close()
	checkWindows := func(stage string, stepMinutes, lengthMinutes int64) {
		windows := Windows{
			FirstEnd: startMilliseconds, Step: stepMinutes * minuteMilliseconds, Length: lengthMinutes * minuteMilliseconds,
			Count: int(120/stepMinutes) + 1, Function: WindowSum,
		}
		expected := make([]float64, windows.Count)
		for index := range expected {
			endMinute := int64(index) * stepMinutes
			for minute := max(0, endMinute-lengthMinutes+1); minute <= endMinute; minute++ {
				expected[index] += valueByMinute[minute%20]
			}
		}
		plan, err := NewPlan(Aggregation{}, windows, convertWindow(windows.FirstEnd-windows.Length, windows.computeEnd(windows.Count-1)), 0)
		if err != nil {
			t.Fatal(err)
		}
		snapshot := opened.Snapshot()
		defer snapshot.Release()
		var actual pointCollector
		evaluator := NewEvaluator(plan, &actual)
		evaluator.SetShard(snapshot, snapshot.NewReader())
		if err := evaluator.EvaluateSource(catalog.Selection{Fields: []row.FieldIndex{0}}); err != nil || !slices.Equal(actual.values, expected) {
			t.Errorf("%s: sums of %d minutes at a step of %d are %v (error: %v), expected %v", stage, lengthMinutes, stepMinutes, actual.values, err, expected)
		}
	}
	for _, stage := range []string{"archives in segments", "final rollup files"} {
		for _, stepMinutes := range []int64{10, 30, 60} {
			for _, lengthMinutes := range []int64{10, 30, 60, 70} {
				checkWindows(stage, stepMinutes, lengthMinutes)
			}
		}
		if err := opened.Compact(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
}
