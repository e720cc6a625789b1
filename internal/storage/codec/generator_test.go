package codec

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/tools/generator"
)

func convertGeneratedValue(value generator.Value) row.Value {
	switch value.Kind {
	case generator.KindInteger:
		return row.IntValue(int64(value.Bits))
	case generator.KindBoolean:
		return row.BoolValue(value.Bits != 0)
	case generator.KindString:
		return row.StringValue([]byte(value.Text()))
	default:
		return row.FloatValue(value.Float64())
	}
}

// generateProfileColumns returns the columns of some turbines of a profile, cut every blockTicks ticks.
func generateProfileColumns(b *testing.B, profile string, blockTicks int64) (columns []*Column) {
	const turbineCount, tickCount, maxSensorCount = 6, 2048, 100
	fleet, err := generator.New(generator.Config{Profile: profile, Seed: 1})
	if err != nil {
		b.Fatal(err)
	}
	var batch generator.Batch
	for index := range turbineCount {
		gateway := fleet.Gateways[index*len(fleet.Gateways)/turbineCount]
		var openColumns map[*generator.Sensor]*Column
		for tick := range int64(tickCount) {
			if tick%blockTicks == 0 {
				openColumns = map[*generator.Sensor]*Column{}
			}
			batch.Reset()
			gateway.AppendPacket(&batch, gateway.Turbines[0], tick, gateway.Route(gateway.Turbines[0], tick).Corrected)
			for _, generated := range batch.Rows {
				for _, field := range generated.Fields {
					if field.Sensor.Index >= maxSensorCount {
						continue
					}
					if column := openColumns[field.Sensor]; column == nil || column.Len() == MaxBlockValues {
						openColumns[field.Sensor] = new(Column)
						columns = append(columns, openColumns[field.Sensor])
					}
					openColumns[field.Sensor].Append(convertGeneratedValue(field.Value))
				}
			}
		}
	}
	return columns
}

func BenchmarkProfiles(b *testing.B) {
	for _, profile := range []string{"tidy", "fleet", "narrow", "vibration"} {
		for effort, blockTicks := range [...]int64{Fast: 128, Compact: 2048} {
			runColumnBenchmarks(b, profile, Effort(effort), func(b *testing.B) []*Column {
				return generateProfileColumns(b, profile, blockTicks)
			})
		}
	}
}
