package plan

import (
	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/cluster/scope"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// analysisProtocolVersion replaces protocolVersion in a request with an analysis. Release 0.5.0 refuses it, whereas it would ignore further bytes.
const analysisProtocolVersion = 3

// appendAnalysis repeats the functions, since a percentile does not fit in a byte.
func appendAnalysis(dst []byte, aggregation *aggregate.Aggregation) []byte {
	for _, function := range aggregation.Functions {
		dst = wire.AppendUvarints(dst, uint64(function))
	}
	dst = wire.AppendUvarints(dst, uint64(len(aggregation.Conditions)))
	for _, condition := range aggregation.Conditions {
		dst = append(appendSensor(dst, condition.Sensor), byte(condition.Accepted), byte(condition.Operand.Kind))
		dst = wire.AppendBytes(wire.AppendUvarints(dst, condition.Operand.Bits), condition.Operand.Text)
	}
	dst = wire.AppendBool(wire.AppendFloats(appendSensor(dst, aggregation.BinBy), aggregation.BinWidth), aggregation.CountsStates)
	return wire.AppendStrings(dst, aggregation.EndField, aggregation.EndZone, aggregation.ShardKey, aggregation.Scope.Key())
}

func decodeAnalysis(decoder *wire.Decoder, aggregation *aggregate.Aggregation) {
	for index := range aggregation.Functions {
		aggregation.Functions[index] = aggregate.Function(decoder.Uvarint())
	}
	for range decoder.Count() {
		condition := aggregate.Condition{Sensor: decodeSensor(decoder), Accepted: aggregate.Outcomes(decoder.Byte())}
		condition.Operand = row.Value{Kind: row.Kind(decoder.Byte()), Bits: decoder.Uvarint(), Text: []byte(string(decoder.Bytes()))}
		if condition.Operand.Kind > row.KindString {
			decoder.Fail()
		}
		aggregation.Conditions = append(aggregation.Conditions, condition)
	}
	aggregation.BinBy, aggregation.BinWidth, aggregation.CountsStates = decodeSensor(decoder), decoder.Float64(), decoder.Bool()
	aggregation.EndField, aggregation.EndZone, aggregation.ShardKey = string(decoder.Bytes()), string(decoder.Bytes()), string(decoder.Bytes())
	var err error
	if aggregation.Scope, err = scope.Decode(string(decoder.Bytes())); err != nil {
		decoder.Fail()
	}
}

func appendSensor(dst []byte, sensor aggregate.Sensor) []byte {
	dst = wire.AppendUvarints(wire.AppendStrings(dst, sensor.Name), uint64(len(sensor.Labels)))
	for _, label := range sensor.Labels {
		dst = wire.AppendStrings(dst, label.Name, label.Value)
	}
	return dst
}

func decodeSensor(decoder *wire.Decoder) aggregate.Sensor {
	sensor := aggregate.Sensor{Name: string(decoder.Bytes())}
	for range decoder.Count() {
		sensor.Labels = append(sensor.Labels, labels.Label{Name: string(decoder.Bytes()), Value: string(decoder.Bytes())})
	}
	return sensor
}
