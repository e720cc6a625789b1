package bench

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/tools/generator"
)

const (
	acknowledgedTicks = 700 // Before the request. It exceeds the range of the fleet mean.
	concurrentTicks   = 2
)

// computeAnswer returns the answer to q of a server that has applied the first tickCount batches of the only gateway.
func computeAnswer(fleet *generator.Fleet, q query, tickCount int64) (answer []answerSeries) {
	type seriesKey struct{ turbine, field string }
	stored := map[seriesKey]map[int64]generator.Value{}
	var batch generator.Batch
	for tick := range tickCount {
		fleet.Gateways[0].Fill(&batch, tick)
		for _, row := range batch.Rows {
			for _, field := range row.Fields {
				key := seriesKey{row.Turbine.Name, field.Sensor.Name}
				if !q.period.contains(row.Timestamp) || cmp.Or(q.turbine, key.turbine) != key.turbine || cmp.Or(q.sensor, key.field) != key.field {
					continue
				}
				if stored[key] == nil {
					stored[key] = map[int64]generator.Value{}
				}
				stored[key][row.Timestamp] = field.Value
			}
		}
	}
	var sum, count float64
	for key, readings := range stored {
		series := answerSeries{Labels: map[string]string{"__name__": key.field, "turbine": key.turbine}, Timestamps: slices.Sorted(maps.Keys(readings))}
		if strings.HasSuffix(q.kind, "-latest") {
			series.Timestamps = series.Timestamps[len(readings)-1:]
		}
		for _, timestamp := range series.Timestamps {
			series.Values = append(series.Values, []byte(strings.TrimSuffix(string(readings[timestamp].AppendLineProtocol(nil)), "i")))
			sum, count = sum+readings[timestamp].Float64(), count+1
		}
		answer = append(answer, series)
	}
	if q.kind == "fleet-mean" {
		return []answerSeries{{Mean: []float64{sum / count}}}
	}
	return answer
}

func TestCheckAcceptsOnlyLinearizableDashboardAnswers(t *testing.T) {
	for kind := range sampleSizes {
		t.Run(kind, func(t *testing.T) {
			config := newConfig(t, generator.Config{Profile: "tidy", Seed: 1, Turbines: 3})
			config.Dashboards.Mix = map[string]float64{kind: 1}
			builder, err := newQueryBuilder(&config)
			if err != nil {
				t.Fatal(err)
			}
			q := builder.drawQuery(config.Fleet.Gateways[0].ComputeEnd(acknowledgedTicks + 20))
			ledgers, sample := newLedgers(config.Fleet), newAnswerSampler(config.Fleet).selectQuery(q)
			for tick := range int64(acknowledgedTicks + 20) {
				if tick == acknowledgedTicks+concurrentTicks {
					sample.recordAnswer(ledgers, nil)
				}
				ledgers[0].beginNext()
				if tick == acknowledgedTicks {
					sample.recordRequest(ledgers)
				}
				ledgers[0].finish(tick, stateAcknowledged)
			}
			check := func(answer []answerSeries) []string {
				if sample.body, err = json.Marshal(map[string]any{"series": answer}); err != nil {
					t.Fatal(err)
				}
				c := newChecker(&config, nil)
				c.compareAnswer(sample, ledgers, c.computePeriod(func(*generator.Gateway) int64 { return ledgers[0].countTicks() }))
				return c.result.Mismatches
			}
			for offset, isAllowed := range map[int64]bool{-60: false, 0: true, 1: true, concurrentTicks: true, concurrentTicks + 10: false} {
				if mismatches := check(computeAnswer(config.Fleet, q, acknowledgedTicks+offset)); (len(mismatches) == 0) != isAllowed {
					t.Errorf("answer from %d batches after the request: mismatches = %q, expected none: %v", offset, mismatches, isAllowed)
				}
			}
			faults := map[string]func([]answerSeries) []answerSeries{
				"omitted series": func(answer []answerSeries) []answerSeries { return answer[1:] },
				"doubled series": func(answer []answerSeries) []answerSeries { return append(answer, answer[0]) },
				"changed value": func(answer []answerSeries) []answerSeries {
					answer[0].Values, answer[0].Mean = slices.Repeat([]json.RawMessage{[]byte("-77.5")}, len(answer[0].Values)), []float64{-77.5}
					return answer
				},
			}
			for name, inject := range faults {
				if len(check(inject(computeAnswer(config.Fleet, q, acknowledgedTicks)))) == 0 {
					t.Errorf("the check accepted an answer with the fault %q", name)
				}
			}
		})
	}
}
