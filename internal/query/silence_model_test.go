package query_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// sensorHistory holds the timestamps of one sensor that no deletion has removed, expired or not, in ascending order.
type sensorHistory []int64

// findLast returns the last timestamp through limit.
func (h sensorHistory) findLast(limit int64) (timestamp int64, isFound bool) {
	index, _ := slices.BinarySearch(h, limit+1)
	if index == 0 {
		return 0, false
	}
	return h[index-1], true
}

// judge returns whether silent_for must list the sensor, and whether it may. It may list one that fell silent before times.
func (h sensorHistory) judge(times row.TimeRange, since, now int64) (isRequired, isAllowed bool) {
	last, isFound := h.findLast(times.Max)
	if isFound {
		return last <= since && last >= times.Min, last <= since
	}
	hasOnlyFutureReadings := len(h) > 0 && h[0] > now+10*minute
	return hasOnlyFutureReadings, hasOnlyFutureReadings
}

func TestSilentSeriesMatchTheWholeHistory(t *testing.T) {
	refusalCount, listedCount := 0, 0
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
		now := time.Now().UnixNano()
		today := now / day * day
		drawPastTime := func() int64 {
			return today - (1+random.Int64N(9))*day + random.Int64N(6)*5*minute + random.Int64N(2)*minute
		}
		histories := make([]sensorHistory, 12)
		for sensor := range histories {
			reading := []row.Value{row.IntValue(1), row.IntValue(1), row.StringValue([]byte("run"))}[random.IntN(3)]
			for range 1 + random.IntN(3) {
				timestamp := []int64{drawPastTime(), drawPastTime(), drawPastTime(), now - hour, now + minute/2, now + day}[random.IntN(6)]
				histories[sensor] = append(histories[sensor], timestamp)
				cluster.Write(querytest.MakeKey("turbine", fmt.Sprint("t", sensor)), timestamp, row.NamedField{Name: "power", Value: reading})
			}
			slices.Sort(histories[sensor])
		}
		deleted := row.TimeRange{Min: drawPastTime()}
		deleted.Max = deleted.Min + day
		cluster.Delete("power", deleted)
		for sensor := range histories {
			histories[sensor] = slices.DeleteFunc(histories[sensor], deleted.Contains)
		}
		readingsFloor := int64(math.MinInt64)
		if seed%4 > 0 {
			readingsFloor = today - (1+random.Int64N(6))*day
			cluster.ApplyEverywhere(store.EncodeRetention(readingsFloor, []int64{math.MinInt64, readingsFloor, readingsFloor - 2*day}[seed%4-1]))
		}
		if random.IntN(2) == 0 {
			cluster.Compact()
		}
		for range 400 {
			sensor := random.IntN(len(histories))
			request := makeRequest(t, fmt.Sprintf(`{turbine="t%d"}`, sensor))
			reference := now
			request.Range.Max = now + 10*minute
			if random.IntN(3) > 0 {
				reference = drawPastTime()/(5*minute)*(5*minute) - 1
				request.Range.Max = reference
			}
			if random.IntN(3) == 0 {
				request.Range.Min = min(drawPastTime(), reference)
			}
			since := reference - []int64{minute, 15 * minute, 3 * day}[random.IntN(3)]
			actual := map[string][]string{}
			err := cluster.Services[0].Silent(t.Context(), request, since, collectLatest(t, actual))
			isRequired, isAllowed := histories[sensor].judge(request.Range, since, now)
			// Only expired readings justify a refusal, and never of the present state within the retention period.
			isDecidable := since >= readingsFloor && (request.Range.Min >= readingsFloor || reference == now)
			switch isListed := len(actual) > 0; {
			case errors.Is(err, query.ErrInvalid) && !isDecidable:
				refusalCount++
			case err != nil || isRequired && !isListed || isListed && !isAllowed:
				t.Fatalf("seed %d: history %v, readings floor %d, range %v, since %d, now %d: %v with error %v; required %t, allowed %t",
					seed, histories[sensor], readingsFloor, request.Range, since, now, actual, err, isRequired, isAllowed)
			case isListed:
				listedCount++
			}
		}
	}
	if refusalCount == 0 || listedCount == 0 {
		t.Errorf("%d queries were refused and %d listed their sensor, expected some of each", refusalCount, listedCount)
	}
}
