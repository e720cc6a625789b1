package dashboard

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"strings"
	"time"

	"github.com/juniper-grid/sensorlog/test/apiclient"
)

// deleteLiveRange deletes from one field or all of a turbine, often its latest readings.
func (f *farm) deleteLiveRange(ctx context.Context) error {
	t, fields := f.turbines[f.random.IntN(f.activeCount)], allFields
	if f.random.IntN(2) == 0 {
		fields = []int{f.random.IntN(len(fieldNames))}
	}
	start := f.drawPastTime()
	bounds := timeRange{start, min(start+[]int64{5 * second, 30 * second, 10 * minute}[f.random.IntN(3)], f.newestTime+1)}
	// A frozen range at the newest time would keep the Go client's next batches from overlapping.
	if _, isPipelined := f.sender.(*spoolSender); isPipelined {
		bounds.end = min(bounds.end, f.newestTime)
	}
	return f.deleteReadings(ctx, t, fields, bounds)
}

// replaceSeries deletes a series for all time, and writes its turbine's past again.
// It spares the first field, in which the Go client's batches overlap.
func (f *farm) replaceSeries(ctx context.Context) error {
	t := f.turbines[f.random.IntN(f.activeCount)]
	if err := f.deleteReadings(ctx, t, []int{1 + f.random.IntN(len(fieldNames)-1)}, allTime); err != nil {
		return err
	}
	f.acknowledgeVersions()
	time.Sleep(timeGrid * time.Millisecond)
	return f.sendRows(ctx, f.buildPastRows(t))
}

func (f *farm) deleteReadings(ctx context.Context, t *turbine, fields []int, bounds timeRange) error {
	if bounds.start == bounds.end || f.isFrozen(t, bounds) {
		return nil
	}
	f.removeFromModel(t, fields, bounds)
	isAmbiguous, err := f.sendDeletion(ctx, t, fields, bounds)
	if isAmbiguous {
		f.freezeReadings(t, fields, bounds)
	}
	return err
}

// removeFromModel makes the deletion a new version of t.
func (f *farm) removeFromModel(t *turbine, fields []int, bounds timeRange) {
	f.modelMutex.Lock()
	defer f.modelMutex.Unlock()
	t.sentVersion++
	for _, field := range fields {
		for _, deleted := range t.listReadings(field, bounds) {
			t.setValue(field, deleted.time, math.NaN())
		}
	}
}

// freezeReadings prevents writes that a late deletion could remove.
func (f *farm) freezeReadings(t *turbine, fields []int, bounds timeRange) {
	if bounds != allTime {
		f.frozenRanges[t] = append(f.frozenRanges[t], bounds)
		return
	}
	for _, field := range fields {
		t.isRetired[field] = true
	}
}

func (f *farm) sendDeletion(ctx context.Context, t *turbine, fields []int, bounds timeRange) (isAmbiguous bool, err error) {
	kind := "series_deletion"
	query := apiclient.Query{Selector: f.formatSelector([]*turbine{t}, fields)}
	if bounds != allTime {
		kind = "deletion"
		query.Start = time.UnixMilli(bounds.start)
		query.End = time.UnixMilli(bounds.end)
	}
	if f.requestCount.Load()%2 == 0 { // A matcher that accepts the empty string selects no shard, so the farm's list is used.
		query.Selector = strings.Replace(query.Selector, fmt.Sprintf("turbine=%q", t.name), fmt.Sprintf(`farm=%q,turbine=~"%s|"`, t.farmName, t.name), 1)
	}
	return f.repeatRequest(ctx, kind, http.StatusOK, func(baseURL string) apiclient.WriteResult { return f.client.Delete(baseURL, query) })
}
