package routing

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/replication/replica/frame"
)

func TestOnlyAnUnrecordedOmissionAboveTheFloorCountsAsStored(t *testing.T) {
	const floor = -5
	part := Part{Repetition: frame.DecodeRepetition(frame.Repetition{ReadingsFloor: floor, RecordedOmissions: []int{1}}.Encode())}
	for _, test := range []struct {
		ordinal   int
		timestamp int64
		expected  bool
	}{{0, floor, true}, {0, floor - 1, false}, {1, floor, false}} {
		if actual := part.HasStoredOmission(test.ordinal, test.timestamp); actual != test.expected {
			t.Errorf("HasStoredOmission(%d, %d) = %t, expected %t", test.ordinal, test.timestamp, actual, test.expected)
		}
	}
}
