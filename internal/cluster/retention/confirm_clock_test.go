package retention

import (
	"errors"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/query"
)

func TestOnlyAClockThatAgreesWithTheMajorityIsConfirmed(t *testing.T) {
	c := newTestCluster(t, 3)
	c.clocks[0] = noon.AddDate(0, 0, 40)
	for now, expected := range map[time.Time]error{noon.Add(time.Second): nil, c.clocks[0]: query.ErrInvalid, noon.Add(-10 * time.Minute): query.ErrInvalid} {
		if err := c.service.ConfirmClock(t.Context(), now); !errors.Is(err, expected) {
			t.Errorf("the clock %v gave the error %v, expected %v", now, err, expected)
		}
	}
	c.clocks[1] = time.Time{}
	if err := c.service.ConfirmClock(t.Context(), noon); err == nil {
		t.Error("a clock was confirmed without an agreeing majority, expected an error")
	}
}
