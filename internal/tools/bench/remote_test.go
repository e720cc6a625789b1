package bench

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"github.com/juniper-grid/sensorlog/internal/tools/generator"
)

func TestRemoteRequestHasEveryReadingOfItsBatch(t *testing.T) {
	fleet, err := generator.New(generator.Config{Profile: "fleet", Turbines: 200})
	if err == nil {
		err = fleet.UsePrometheusTypes()
	}
	if err != nil {
		t.Fatal(err)
	}
	var batch generator.Batch
	var encoder remoteEncoder
	for _, gateway := range fleet.Gateways {
		gateway.Fill(&batch, 0)
		expected, actual := map[string]float64{}, map[string]float64{}
		for _, row := range batch.Rows {
			for _, field := range row.Fields {
				expected[fmt.Sprintln(field.Sensor.Name, row.Turbine.Name, row.Timestamp)] = field.Value.Float64()
			}
		}
		var request prompb.WriteRequest
		if err := request.Unmarshal(encoder.encodeRequest(&batch)); err != nil {
			t.Fatal(err)
		}
		for _, series := range request.Timeseries {
			name, turbine, sample := series.Labels[0].Value, series.Labels[len(series.Labels)-1].Value, series.Samples[0]
			actual[fmt.Sprintln(name, turbine, time.UnixMilli(sample.Timestamp).UnixNano())] = sample.Value
		}
		if len(expected) == 0 || !maps.Equal(actual, expected) {
			t.Fatalf("gateway %d sends %d readings, expected the %d of its batch with equal values", gateway.Index, len(actual), len(expected))
		}
	}
}
