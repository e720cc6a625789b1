package clock

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

const day = 24 * time.Hour

// offsets has the difference of each reachable node's clock from that of node 1, which runs the Clock.
type offsets = map[topology.NodeID]time.Duration

func newTestClock(nodeOffsets offsets) *Clock {
	return New(Config{
		ListNodes: func() []topology.NodeID { return []topology.NodeID{1, 2, 3} },
		GetNodeID: func() topology.NodeID { return 1 },
		Read: func(_ context.Context, node topology.NodeID) (time.Time, error) {
			offset, isReachable := nodeOffsets[node]
			if !isReachable {
				return time.Time{}, errors.New("unreachable")
			}
			return time.Now().Add(offset), nil
		},
	})
}

func TestMinorityOfClocksDoesNotMoveTheTime(t *testing.T) {
	for name, test := range map[string]struct {
		offsets                     offsets
		earliest, now, latest, skew time.Duration
	}{
		"within the tolerance":   {offsets{1: 0, 2: 20 * time.Second, 3: 30 * time.Second}, 0, 0, 0, 0},
		"peer is ahead":          {offsets{1: 0, 2: 0, 3: day}, 0, 0, 0, 0},
		"peer is behind":         {offsets{1: 0, 2: 0, 3: -day}, 0, 0, 0, 0},
		"own clock is ahead":     {offsets{1: 0, 2: -day, 3: -day}, -day, -day, -day, day},
		"own clock is behind":    {offsets{1: 0, 2: day, 3: day}, day, day, day, -day},
		"only peer is ahead":     {offsets{1: 0, 2: day}, 0, 0, day, -day},
		"only peer is behind":    {offsets{1: 0, 2: -day}, -day, 0, 0, day},
		"peers differ both ways": {offsets{1: 0, 2: -day, 3: day}, 0, 0, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestClock(test.offsets)
			earliest, latest, err := c.ReadBounds(t.Context())
			actual := [...]time.Duration{time.Until(earliest), time.Until(c.Now()), time.Until(latest), c.GetSkew()}
			if expected := [...]time.Duration{test.earliest, test.now, test.latest, test.skew}; err != nil || actual != expected {
				t.Errorf("%s: the offsets of earliest, now and latest, and the skew are %v, %v; expected %v", name, actual, err, expected)
			}
		})
	}
}

func TestBoundsNeedAMajority(t *testing.T) {
	c := newTestClock(offsets{1: 0})
	_, _, err := c.ReadBounds(t.Context())
	if _, _, isKnown := c.GetBounds(); err == nil || isKnown {
		t.Errorf("ReadBounds returned %v, and isKnown is %t; expected an error and false", err, isKnown)
	}
}

func TestStepOfTheOwnClockIsIgnoredUntilAMajorityFollows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodeOffsets := offsets{1: 0, 2: -day} // Node 3 has become unreachable.
		c, beforeStep := newTestClock(nodeOffsets), time.Now().Add(-day)
		c.sample.Store(&sample{localTime: time.Now(), wallTime: beforeStep, earliest: beforeStep, latest: beforeStep})
		if _, _, isKnown := c.GetBounds(); isKnown || !c.Now().Equal(beforeStep) {
			t.Fatalf("after the step, isKnown is %t and Now is %v; expected false and %v", isKnown, c.Now(), beforeStep)
		}
		requireOffset := func(expected time.Duration) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
			defer cancel()
			c.Run(ctx, time.Second)
			if earliest, latest, isKnown := c.GetBounds(); !isKnown || time.Until(earliest) != expected || time.Until(latest) != expected {
				t.Fatalf("GetBounds = %v, %v, %t; expected an offset of %v", earliest, latest, isKnown, expected)
			}
		}
		requireOffset(-day)
		nodeOffsets[2] = 0
		requireOffset(0)
	})
}

func TestReplyHasOptionalNanoseconds(t *testing.T) {
	reply := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, 7), 9)
	for length, expected := range map[int]time.Time{0: {}, 8: time.Unix(7, 0), 12: {}, 16: time.Unix(7, 9)} {
		if actual, err := decodeTime(bytes.NewReader(reply[:length])); !actual.Equal(expected) || (err != nil) != expected.IsZero() {
			t.Errorf("decodeTime of %d bytes = %v, %v; expected %v", length, actual, err, expected)
		}
	}
}

func TestCorrectedTimeFollowsTheReadingWithTheLeastLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodeOffsets := offsets{1: 0}
		c := newTestClock(nodeOffsets)
		for _, latency := range []time.Duration{time.Second, 0, time.Second} {
			nodeOffsets[2], nodeOffsets[3] = -day-latency, -day-latency
			if err := c.refreshSample(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
		if offset := time.Until(c.Now()); offset != -day {
			t.Errorf("the offset of Now is %v; expected %v", offset, -day)
		}
	})
}

func TestRefreshRateOfALargeClusterIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, readCount := newTestClock(offsets{1: 0, 2: 0, 3: 0}), 0
		listNodes := c.config.ListNodes
		c.config.ListNodes = func() []topology.NodeID {
			readCount++
			return listNodes()
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour+time.Second)
		defer cancel()
		c.Run(ctx, 10*time.Second)
		if readCount != 13 {
			t.Errorf("the clocks were read %d times in an hour, expected 13", readCount)
		}
	})
}
