package bench

import (
	"math"

	"github.com/juniper-grid/sensorlog/internal/tools/generator"
)

// timeRange is the half-open interval [start, end) in Unix nanoseconds.
type timeRange struct{ start, end int64 }

func (r timeRange) contains(timestamp int64) bool { return r.start <= timestamp && timestamp < r.end }

// checkedTurbine is a turbine with the gateways that report it.
type checkedTurbine struct {
	*generator.Turbine
	gateways []*generator.Gateway
}

func listTurbines(fleet *generator.Fleet) []checkedTurbine {
	var turbines []checkedTurbine
	gateways := map[*generator.Turbine][]*generator.Gateway{}
	for _, farm := range fleet.Farms {
		for _, gateway := range farm.Gateways {
			for _, turbine := range gateway.Turbines {
				gateways[turbine] = append(gateways[turbine], gateway)
			}
		}
		for _, turbine := range farm.Turbines {
			turbines = append(turbines, checkedTurbine{turbine, gateways[turbine]})
		}
	}
	return turbines
}

// oracle recomputes what the server must and may hold. It is not safe for concurrent use.
type oracle struct {
	ledgers            []ledger
	batch, alternative generator.Batch
}

// visitRows calls visit for each row of turbine in period that the server may hold.
// Each reading may have the value in row or the one in alternatives, which is
// nil if only one value is allowed. If required is false it may also be absent.
func (o *oracle) visitRows(turbine checkedTurbine, period timeRange, visit func(row *generator.Row, alternatives []generator.Field, required bool)) {
	for _, gateway := range turbine.gateways {
		ledger := &o.ledgers[gateway.Index]
		firstTick, endTick := gateway.FindTicks(period.start, period.end)
		for tick := firstTick; tick < min(endTick, int64(len(ledger.states))); tick++ {
			expectation := ledger.computeExpectation(gateway.Route(turbine.Turbine, tick))
			if !expectation.originalAllowed && !expectation.correctionAllowed {
				continue
			}
			o.batch.Reset()
			gateway.AppendPacket(&o.batch, turbine.Turbine, tick, expectation.correctionAllowed)
			ambiguous := expectation.originalAllowed && expectation.correctionAllowed
			if ambiguous {
				o.alternative.Reset()
				gateway.AppendPacket(&o.alternative, turbine.Turbine, tick, false)
			}
			for index := range o.batch.Rows {
				var alternatives []generator.Field
				if ambiguous {
					alternatives = o.alternative.Rows[index].Fields
				}
				if row := &o.batch.Rows[index]; period.contains(row.Timestamp) {
					visit(row, alternatives, expectation.required)
				}
			}
		}
	}
}

// seriesBounds limits the count and sum of one numeric series.
// The bounds coincide unless some batch has an unknown outcome.
type seriesBounds struct {
	requiredCount, optionalCount int64
	sum                          float64 // Of the required readings that have one allowed value.
	lowOffset, highOffset        float64 // The least and greatest contribution of the others.
	magnitude                    float64 // Sum of absolute values.
}

// allowsSum tolerates the rounding error of two summations in any order.
func (b *seriesBounds) allowsSum(sum float64) bool {
	tolerance := float64(b.requiredCount+b.optionalCount+2) * 0x1p-52 * b.magnitude
	return b.sum+b.lowOffset-tolerance <= sum && sum <= b.sum+b.highOffset+tolerance
}

// computeBounds returns the bounds of each sensor of turbine, by Sensor.Index.
func (o *oracle) computeBounds(turbine checkedTurbine, period timeRange) []seriesBounds {
	bounds := make([]seriesBounds, len(turbine.Sensors()))
	o.visitRows(turbine, period, func(row *generator.Row, alternatives []generator.Field, required bool) {
		for index, field := range row.Fields {
			if field.Value.Kind == generator.KindString {
				continue
			}
			series, value := &bounds[field.Sensor.Index], field.Value.Float64()
			if required && alternatives == nil {
				series.requiredCount++
				series.sum += value
				series.magnitude += math.Abs(value)
				continue
			}
			low := value
			high := value
			if alternatives != nil {
				other := alternatives[index].Value.Float64()
				low = min(low, other)
				high = max(high, other)
			}
			if required {
				series.requiredCount++
			} else {
				series.optionalCount++
				low = min(low, 0)
				high = max(high, 0)
			}
			series.lowOffset += low
			series.highOffset += high
			series.magnitude += max(-low, high)
		}
	})
	return bounds
}

// readingKey identifies a reading of one turbine.
type readingKey struct {
	field, nodeID string
	timestamp     int64
}

type expectedReading struct {
	value, alternative generator.Value
	required           bool
}

// visitReadings calls visit for every reading of turbine in period that the server may hold.
// If sensor is not empty, it omits the other fields.
func (o *oracle) visitReadings(turbine checkedTurbine, period timeRange, sensor string, visit func(readingKey, expectedReading)) {
	o.visitRows(turbine, period, func(row *generator.Row, alternatives []generator.Field, required bool) {
		if alternatives == nil {
			alternatives = row.Fields
		}
		for index, field := range row.Fields {
			if sensor == "" || sensor == field.Sensor.Name {
				key := readingKey{field.Sensor.Name, row.Fields[0].Sensor.NodeID(), row.Timestamp}
				visit(key, expectedReading{field.Value, alternatives[index].Value, required})
			}
		}
	})
}

// listReadings returns every reading of turbine in period that the server may hold.
func (o *oracle) listReadings(turbine checkedTurbine, period timeRange) map[readingKey]expectedReading {
	readings := map[readingKey]expectedReading{}
	o.visitReadings(turbine, period, "", func(key readingKey, expected expectedReading) { readings[key] = expected })
	return readings
}
