package transport

import (
	"slices"
	"time"
)

// MeasureRoundTrip returns the median of the connected peers' round trips without load, or zero.
func (transport *Transport) MeasureRoundTrip() time.Duration {
	var roundTrips []time.Duration
	transport.visitConnections(func(link *connection) {
		if link.socket != nil {
			_ = unwrapSocket(link.socket).Control(func(descriptor int) error { // A closed socket does not count.
				roundTrips = append(roundTrips, readLeastRoundTrip(descriptor))
				return nil
			})
		}
	})
	if len(roundTrips) == 0 {
		return 0
	}
	slices.Sort(roundTrips)
	return roundTrips[len(roundTrips)/2]
}
