package generator

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/influxdata/line-protocol/v2/lineprotocol"
)

func newFleet(t testing.TB, config Config) *Fleet {
	t.Helper()
	fleet, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	return fleet
}

func convertValue(value Value) any {
	switch value.Kind {
	case KindInteger:
		return int64(value.Bits)
	case KindBoolean:
		return value.Bits != 0
	case KindString:
		return value.Text()
	default:
		return value.Float64()
	}
}

func TestLineProtocolMatchesRows(t *testing.T) {
	for _, profile := range Profiles {
		fleet := newFleet(t, Config{Profile: profile, Seed: 3, Turbines: 400})
		var batch Batch
		for _, gateway := range fleet.Gateways[:min(len(fleet.Gateways), 12)] {
			gateway.Fill(&batch, 9)
			decoder := lineprotocol.NewDecoderWithBytes(batch.AppendLineProtocol(nil))
			for _, row := range batch.Rows {
				requireLineMatchesRow(t, decoder, row)
			}
			if decoder.Next() {
				t.Fatalf("%s: the text has more than %d lines", profile, len(batch.Rows))
			}
		}
	}
}

func requireLineMatchesRow(t *testing.T, decoder *lineprotocol.Decoder, row Row) {
	t.Helper()
	decoder.Next()
	if measurement, err := decoder.Measurement(); err != nil || string(measurement) != row.Turbine.Measurement() {
		t.Fatalf("measurement = %q, %v, expected %q", measurement, err, row.Turbine.Measurement())
	}
	for _, expected := range row.AppendTags(nil) {
		if key, value, err := decoder.NextTag(); err != nil || (Tag{string(key), string(value)}) != expected {
			t.Fatalf("tag = %q=%q, %v, expected %v", key, value, err, expected)
		}
	}
	for _, field := range row.Fields {
		key, value, err := decoder.NextField()
		if err != nil || string(key) != field.Sensor.Name || value.Interface() != convertValue(field.Value) {
			t.Fatalf("field = %s=%v, %v, expected %s=%v", key, value, err, field.Sensor.Name, convertValue(field.Value))
		}
	}
	if timestamp, err := decoder.Time(lineprotocol.Nanosecond, time.Time{}); err != nil || timestamp.UnixNano() != row.Timestamp {
		t.Fatalf("timestamp = %d, %v, expected %d", timestamp.UnixNano(), err, row.Timestamp)
	}
}

func TestDecimalsMatchStrconv(t *testing.T) {
	for index := range uint64(300_000) {
		hash := hashIndex(1, index)
		value := Value{Kind: KindDecimal, Bits: uint64(int64(hash) >> (28 + hash%36)), Scale: uint8(hash >> 8 % 9)}
		if actual, expected := string(value.AppendLineProtocol(nil)), strconv.FormatFloat(value.Float64(), 'f', -1, 64); actual != expected {
			t.Fatalf("%+v is printed as %s, expected %s", value, actual, expected)
		}
	}
}

type readingKey struct {
	turbine   *Turbine
	sensor    *Sensor
	timestamp int64
}

// storeRows writes rows into readings and returns how many values it overwrote and changed.
func storeRows(readings map[readingKey]Value, rows []Row) (overwrittenCount, changedCount int) {
	for _, row := range rows {
		for _, field := range row.Fields {
			key := readingKey{row.Turbine, field.Sensor, row.Timestamp}
			if previous, exists := readings[key]; exists {
				overwrittenCount++
				if previous != field.Value {
					changedCount++
				}
			}
			readings[key] = field.Value
		}
	}
	return overwrittenCount, changedCount
}

func TestRoutesPredictReplayedBatches(t *testing.T) {
	fleet := newFleet(t, Config{Profile: "reconnect", Seed: 5, Turbines: 4, Backlog: 30 * time.Minute, BacklogFarms: 2})
	actual, expected := map[readingKey]Value{}, map[readingKey]Value{}
	var batch Batch
	var changedCount int
	for _, gateway := range fleet.Gateways {
		tickCount := gateway.TickCount
		if !gateway.IsBackfill() {
			tickCount = 300
		}
		for tick := range tickCount {
			gateway.Fill(&batch, tick)
			_, changed := storeRows(actual, batch.Rows)
			if changed > 0 && len(batch.CorrectedTicks) == 0 {
				t.Fatalf("gateway %d tick %d changes %d values and lists no corrected tick", gateway.Index, tick, changed)
			}
			changedCount += changed
			batch.Reset()
			for _, turbine := range gateway.Turbines {
				if route := gateway.Route(turbine, tick); route.FirstTick < tickCount {
					gateway.AppendPacket(&batch, turbine, tick, route.Corrected && route.RepeatTick < tickCount)
				}
			}
			if overlap, _ := storeRows(expected, batch.Rows); overlap > 0 {
				t.Fatalf("gateway %d tick %d: %d readings also belong to another packet", gateway.Index, tick, overlap)
			}
		}
	}
	if !maps.Equal(actual, expected) || changedCount == 0 {
		t.Fatalf("replay has %d readings and %d changes; routes predict %d readings, or other values", len(actual), changedCount, len(expected))
	}
}

func TestPartitionsCoverTheFleet(t *testing.T) {
	encodeBatches := func(batches map[string]string, config Config) {
		var batch Batch
		for _, gateway := range newFleet(t, config).Gateways {
			gateway.Fill(&batch, 5)
			if _, exists := batches[gateway.FormatBatchID(5)]; exists {
				t.Fatalf("batch ID %s occurs twice", gateway.FormatBatchID(5))
			}
			batches[gateway.FormatBatchID(5)] = string(batch.AppendLineProtocol(nil))
		}
	}
	expected, actual := map[string]string{}, map[string]string{}
	encodeBatches(expected, Config{Seed: 1, Turbines: 500})
	for partition := range 3 {
		encodeBatches(actual, Config{Seed: 1, Turbines: 500, Partition: partition, PartitionCount: 3})
	}
	if !maps.Equal(actual, expected) {
		t.Fatalf("3 partitions have %d batches that differ from the fleet's %d", len(actual), len(expected))
	}
	encodeBatches(actual, Config{Seed: 2, Turbines: 500}) // Fails if another seed reuses a batch ID.
}

func TestFullFleetHasStatedSize(t *testing.T) {
	for _, profile := range []string{"tidy", "fleet", "narrow"} {
		for seed := range uint64(3) {
			fleet := newFleet(t, Config{Profile: profile, Seed: seed})
			var batch Batch
			var actualRate, float32Rate, exceptionCount float64
			for _, gateway := range fleet.Gateways {
				gateway.Fill(&batch, 1000+int64(gateway.Index)) // Slow sensors report only in some ticks.
				actualRate += float64(batch.ReadingCount) / gateway.Interval.Seconds()
				for _, field := range batch.fields {
					if field.Sensor.format >= formatFloat32 {
						float32Rate += 1 / gateway.Interval.Seconds()
					}
				}
				for _, turbine := range gateway.Turbines {
					if gateway.Route(turbine, 1000) != (Route{FirstTick: 1000, RepeatTick: -1}) {
						exceptionCount++
					}
				}
			}
			summary := fmt.Sprintf("%s seed %d: %d series, %.0f readings/s (stated %.0f), %.2f float32, %.3f late or repeated",
				profile, seed, fleet.CountSeries(), actualRate, fleet.TotalRate, float32Rate/actualRate, exceptionCount/30000)
			t.Log(summary)
			if math.Abs(float64(fleet.CountSeries())/2e6-1) > 0.03 || math.Abs(actualRate/4.1e6-1) > 0.05 ||
				math.Abs(actualRate/fleet.TotalRate-1) > 0.01 || math.Abs(exceptionCount/30000-0.05) > 0.005 ||
				(profile == "fleet" && math.Abs(float32Rate/actualRate-0.33) > 0.1) {
				t.Errorf("unexpected size: %s", summary)
			}
		}
	}
}

// TestTidyEntropy measures the order-0 entropy of each series' first differences.
// A codec that models more than that can store less.
func TestTidyEntropy(t *testing.T) {
	const tickCount = 7200
	var batch Batch
	var entropyBits, seriesCount, textBytes float64
	for _, gateway := range newFleet(t, Config{Profile: "tidy", Seed: 1, Turbines: 3000}).Gateways {
		batch.Reset()
		for tick := range int64(tickCount) {
			gateway.AppendPacket(&batch, gateway.Turbines[0], tick, false)
		}
		textBytes += float64(len(batch.AppendLineProtocol(nil)))
		for index, sensor := range standardSensors {
			frequencies := map[int64]float64{}
			for i := 1; i < tickCount; i++ {
				frequencies[int64(batch.Rows[i].Fields[index].Value.Bits-batch.Rows[i-1].Fields[index].Value.Bits)]++
			}
			if sensor.process == processCounter && slices.Min(slices.Collect(maps.Keys(frequencies))) < 0 {
				t.Fatalf("counter %s decreases", sensor.Name)
			}
			for _, frequency := range frequencies {
				entropyBits -= frequency / (tickCount - 1) * math.Log2(frequency/(tickCount-1))
			}
			seriesCount++
		}
	}
	entropyBytes, bytesPerReading := entropyBits/8/seriesCount, textBytes/seriesCount/tickCount
	t.Logf("%.3f bytes of entropy and %.1f bytes of text per reading", entropyBytes, bytesPerReading)
	if math.Abs(entropyBytes-0.35) > 0.02 || math.Abs(bytesPerReading-21) > 1 {
		t.Error("expected 0.35 and 21 bytes")
	}
}

func TestScheduleOrdersAndEnds(t *testing.T) {
	fleet := newFleet(t, Config{Profile: "history", Turbines: 150, HistoryDays: 3})
	schedule := NewSchedule(fleet.Gateways)
	nextTicks := make([]int64, len(fleet.Gateways))
	var previous int64
	for slot, ok := schedule.Next(); ok; slot, ok = schedule.Next() {
		if slot.DueTime() < previous || slot.Tick != nextTicks[slot.Gateway.Index] {
			t.Fatalf("gateway %d tick %d is out of order", slot.Gateway.Index, slot.Tick)
		}
		previous = slot.DueTime()
		nextTicks[slot.Gateway.Index]++
	}
	for index, gateway := range fleet.Gateways {
		if nextTicks[index] != gateway.TickCount {
			t.Errorf("gateway %d had %d ticks, expected %d", index, nextTicks[index], gateway.TickCount)
		}
	}
}

func TestInvalidConfigIsNamed(t *testing.T) {
	for expected, config := range map[string]Config{
		"profile":       {Profile: "other"},
		"turbine count": {Turbines: -1},
		"partition is":  {Partition: 2, PartitionCount: 2},
		"is empty":      {Profile: "tidy", Turbines: 1, Partition: 1, PartitionCount: 2},
	} {
		if _, err := New(config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("New(%+v) returned %v, expected an error with %q", config, err, expected)
		}
	}
}

func BenchmarkLineProtocol(b *testing.B) {
	for _, profile := range Profiles {
		b.Run(profile, func(b *testing.B) {
			gateways := newFleet(b, Config{Profile: profile, Seed: 1}).Gateways
			var batch Batch
			var text []byte
			var readingCount, byteCount, lineCount float64
			for index := 0; b.Loop(); index++ {
				gateways[index%len(gateways)].Fill(&batch, 300)
				text = batch.AppendLineProtocol(text[:0])
				readingCount, byteCount = readingCount+float64(batch.ReadingCount), byteCount+float64(len(text))
				lineCount += float64(len(batch.Rows))
			}
			b.ReportMetric(readingCount/b.Elapsed().Seconds()/1e6, "Mreadings/s")
			b.ReportMetric(byteCount/readingCount, "bytes/reading")
			b.ReportMetric(readingCount/lineCount, "readings/line")
		})
	}
}
