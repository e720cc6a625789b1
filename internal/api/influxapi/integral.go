package influxapi

import "github.com/juniper-grid/sensorlog/internal/storage/row"

// integralState is the trapezoidal integral of a group's readings within bucket, up to the one at timestamp.
type integralState struct {
	hasReading   bool
	bucket       row.TimeRange
	timestamp    int64
	number, area float64
}

func (s *integralState) extendTo(timestamp int64, number float64, unit int64) {
	s.area += (s.number + number) / 2 * (float64(timestamp-s.timestamp) / float64(unit))
	s.timestamp, s.number = timestamp, number
}

// addToIntegral divides the line between two readings at the end of the first one's bucket.
// As in InfluxDB, the area over any empty buckets between them belongs to the second one's.
func (r *reducer) addToIntegral(owner *group, bucket row.TimeRange, timestamp int64, number float64) error {
	state := &r.integral
	if !state.hasReading {
		*state = integralState{hasReading: true, bucket: bucket, timestamp: timestamp, number: number}
		return nil
	}
	if timestamp > state.bucket.Max {
		end := state.bucket.Max + 1
		state.extendTo(end, state.number+(number-state.number)*(float64(end-state.timestamp)/float64(timestamp-state.timestamp)), r.call.unit)
		if err := r.appendPoint(owner, point{timestamp: state.bucket.Min, value: makeFloat(state.area)}); err != nil {
			return err
		}
		state.bucket, state.area = bucket, 0
	}
	state.extendTo(timestamp, number, r.call.unit)
	return nil
}

// finishIntegral omits a last bucket whose only reading is at its start.
func (r *reducer) finishIntegral(owner *group) error {
	state := r.integral
	r.integral = integralState{}
	if !state.hasReading || state.timestamp == state.bucket.Min {
		return nil
	}
	if r.grid.step == 0 {
		state.bucket.Min = 0
	}
	return r.appendPoint(owner, point{timestamp: state.bucket.Min, value: makeFloat(state.area)})
}
