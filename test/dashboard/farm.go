package dashboard

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/test/apiclient"
)

// maxBatchRows keeps a request within the memory limit of the smallest test nodes.
const maxBatchRows = 3000

// row is one line. A field is absent if its value is NaN.
type row struct {
	turbine *turbine
	time    int64
	values  [len(fieldNames)]float64
}

// farm writes to its turbines in sequence.
type farm struct {
	*Workload
	turbines []*turbine
	sender   sender
	random   *rand.Rand
	// requestCount selects the next node.
	requestCount atomic.Int64
	// newestTime is the timestamp of the latest live rows.
	newestTime int64
	// activeCount turbines have been written to. The others appear while queries run.
	activeCount int
	// frozenRanges are never changed again, because a request without a batch ID may still take effect in them.
	frozenRanges map[*turbine][]timeRange
}

// addFarm names each turbine by turbinePrefix and its index.
func (w *Workload) addFarm(farmPrefix, turbinePrefix string, turbineCount int, sender sender) *farm {
	created := &farm{
		Workload: w, sender: sender, random: rand.New(rand.NewPCG(w.options.Seed, 100+uint64(len(w.farms)))),
		newestTime: getCurrentTime(), frozenRanges: map[*turbine][]timeRange{},
	}
	for range turbineCount {
		added := &turbine{index: len(w.turbines), name: fmt.Sprint(turbinePrefix, len(w.turbines)), farmName: fmt.Sprint(farmPrefix, len(w.farms))}
		created.turbines, w.turbines = append(created.turbines, added), append(w.turbines, added)
	}
	w.farms = append(w.farms, created)
	return created
}

func (w *Workload) startLiveFarms(ctx context.Context) {
	w.name = strconv.FormatUint(w.options.Seed, 10)
	// Package load uses the same turbine names, so that its volume causes seals and merges in these shards.
	w.addFarm("dashboard", "t", 1, &lineSender{})
	w.addFarm("dashboard", "t", 2, &spoolSender{})
	if w.options.UsesInfluxQL {
		w.addFarm("dashboard", "t", 4, &lineSender{})
	} else {
		w.addFarm("dashboard", "t", 4, &remoteSender{})
	}
	w.addFarm("dashboard", "t", 9, &lineSender{})
	for _, farm := range w.farms {
		w.workers.Go(func() { w.recordError(farm.run(ctx, farm.changeLiveData)) })
	}
}

func (w *Workload) buildTags(t *turbine) map[string]string {
	return map[string]string{"dashboard": w.name, "farm": t.farmName, "site": "test", "turbine": t.name}
}

// run repeats change, which returns once its requests are acknowledged.
func (f *farm) run(ctx context.Context, change func(context.Context) error) (err error) {
	defer func() { err = errors.Join(err, f.sender.close()) }()
	for ; err == nil && f.isRunning(ctx); time.Sleep(time.Duration(f.random.IntN(2*timeGrid)) * time.Millisecond) {
		finishQueries := func() {}
		if f.random.IntN(8) == 0 {
			finishQueries = f.repeatEqualQueries(pickRandom(f.random, f.options.URLs...), f.drawEqualQuery())
		}
		err = change(ctx)
		if err == nil {
			f.acknowledgeVersions()
		}
		finishQueries()
	}
	return err
}

// drawEqualQuery returns a query whose range includes the next rows.
func (f *farm) drawEqualQuery() *query {
	if f.options.Churn {
		return f.buildDailySums(f.turbines, f.floor.Load()-day)
	}
	return f.drawPanel(f.random, pickRandom(f.random, "farm_latest", "fleet_mean", "fleet_recent", "fleet_recent", "fleet_by_step"), getCurrentTime()+5*second)
}

func (f *farm) changeLiveData(ctx context.Context) error {
	switch {
	case f.activeCount == 0 || f.activeCount < len(f.turbines) && f.random.IntN(8) == 0:
		f.activeCount++
		return f.sendRows(ctx, f.buildPastRows(f.turbines[f.activeCount-1]))
	case f.random.IntN(40) == 0:
		return f.deleteLiveRange(ctx)
	case f.random.IntN(100) == 0:
		return f.replaceSeries(ctx)
	}
	return f.sender.sendBatches(ctx, f, func() []row { return f.addToModel(f.buildLiveRows()) }, 1+f.random.IntN(3))
}

func (f *farm) sendRows(ctx context.Context, rows []row) error {
	for chunk := range slices.Chunk(rows, maxBatchRows) {
		if err := f.sender.sendBatches(ctx, f, func() []row { return f.addToModel(chunk) }, 1); err != nil {
			return err
		}
	}
	return nil
}

func (f *farm) acknowledgeVersions() {
	f.modelMutex.Lock()
	defer f.modelMutex.Unlock()
	for _, t := range f.turbines {
		t.acknowledgedVersion = t.sentVersion
	}
}

func (f *farm) drawRow(t *turbine, time int64) row {
	drawn := row{t, time, [...]float64{
		float64(1+f.random.IntN(30_000)) / 1000, float64(f.random.Float32() * 3000), float64(f.random.Int64N(1 << 32)),
		float64(f.random.IntN(3)), f.random.Float64(),
	}}
	for field, percent := range [...]int{95, 90, 70, 10, 1} {
		if f.random.IntN(100) >= percent {
			drawn.values[field] = math.NaN()
		}
	}
	return drawn
}

// buildPastRows returns three days of rows. Every fourth turbine has enough of them for rollups.
func (f *farm) buildPastRows(t *turbine) (rows []row) {
	recentPeriod := 10 * second
	if t.index%4 == 0 {
		recentPeriod = second / 2
	}
	for time := (f.newestTime - 3*day) / hour * hour; time <= f.newestTime; {
		rows = append(rows, f.drawRow(t, time))
		if time < f.newestTime-80*minute {
			time += 10 * minute
		} else {
			time += recentPeriod
		}
	}
	return rows
}

// drawPastTime returns a time near the newest rows, at the edge of a query, or anywhere.
func (f *farm) drawPastTime() int64 {
	maxAge := []int64{2 * second, 20 * second, 6 * minute, 70 * minute, 4 * day}[f.random.IntN(5)]
	time := f.newestTime - f.random.Int64N(maxAge/timeGrid)*timeGrid
	if unit := []int64{timeGrid, timeGrid, 10 * second, 10 * minute}[f.random.IntN(4)]; unit < maxAge {
		return time / unit * unit
	}
	return time
}

// buildLiveRows returns new rows, late ones, corrections, and rows from a wrong clock.
func (f *farm) buildLiveRows() (rows []row) {
	previousTime := f.newestTime
	f.newestTime = max(getCurrentTime(), min(previousTime+timeGrid, getCurrentTime()+2*second))
	_, isPipelined := f.sender.(*spoolSender)
	for _, t := range f.turbines[:f.activeCount] {
		// The Go client orders only batches that overlap in a source.
		if isPipelined {
			rows = append(rows, f.drawRow(t, previousTime), f.drawRow(t, f.newestTime))
			rows[len(rows)-2].values[0], rows[len(rows)-1].values[0] = 1+f.random.Float64(), 1+f.random.Float64()
		} else if f.random.IntN(3) > 0 {
			rows = append(rows, f.drawRow(t, f.newestTime))
		}
		for f.random.IntN(4) == 0 {
			rows = append(rows, f.drawRow(t, f.drawPastTime()))
		}
		if f.random.IntN(200) == 0 {
			rows = append(rows, f.drawRow(t, f.newestTime+day))
		}
	}
	return rows
}

func (f *farm) isFrozen(t *turbine, bounds timeRange) bool {
	return slices.ContainsFunc(f.frozenRanges[t], func(frozen timeRange) bool { return frozen.start < bounds.end && bounds.start < frozen.end })
}

// addToModel makes the rows a new version of their turbines, and returns those that must be sent.
func (f *farm) addToModel(rows []row) []row {
	for index, current := range rows {
		for field, isRetired := range current.turbine.isRetired {
			if isRetired {
				rows[index].values[field] = math.NaN()
			}
		}
	}
	rows = slices.DeleteFunc(rows, func(r row) bool {
		return f.isFrozen(r.turbine, timeRange{r.time, r.time + 1}) || !slices.ContainsFunc(r.values[:], func(value float64) bool { return !math.IsNaN(value) })
	})
	f.modelMutex.Lock()
	defer f.modelMutex.Unlock()
	for index, current := range rows {
		if index == 0 || rows[index-1].turbine != current.turbine {
			current.turbine.sentVersion++
		}
		for field, value := range current.values {
			if !math.IsNaN(value) {
				current.turbine.setValue(field, current.time, value)
			}
		}
	}
	return rows
}

// repeatRequest tries the nodes in turn. isAmbiguous reports whether a failed attempt may still take effect.
func (f *farm) repeatRequest(ctx context.Context, kind string, successStatus int, send func(baseURL string) apiclient.WriteResult) (isAmbiguous bool, err error) {
	for ; ; time.Sleep(20 * time.Millisecond) {
		baseURL := f.options.URLs[int(f.requestCount.Add(1))%len(f.options.URLs)]
		result := send(baseURL)
		if result.Status == successStatus {
			f.increment(kind)
			return isAmbiguous, nil
		}
		if result.Status != 0 && result.Status != http.StatusServiceUnavailable || ctx.Err() != nil {
			return false, fmt.Errorf("%s was not acknowledged: %s answered %+v", kind, baseURL, result)
		}
		isAmbiguous = isAmbiguous || !result.IsUnsent && result.Outcome != "rejected"
	}
}
