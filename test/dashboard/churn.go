package dashboard

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/test/apiclient"
)

// The churn workload adds turbines to its farms throughout the run, deletes whole series and turbines, and rebuilds the directory.
// It writes to the first days above the readings floor, and raises that floor by a day every few seconds. Rollups are
// kept, so the model's aggregates stay valid when their readings expire. The series of one farm are kept, and it also writes below the floor.
const (
	keptFarmIndex = 5
	keptSelector  = `{dashboard=~"churn.*",farm=~".*-f5"}`

	churnTurbinesPerFarm = 100
	writableDays         = 4
	// minChurnFloor is in 1920, long before the timestamps of the other workloads.
	minChurnFloor = -18_000 * day
)

var churnKinds = []string{"rollup", "rollup_promql", "rollup_mean", "rollup_energy", "retained_readings", "kept_readings"}

// churningFarm is a farm of the churn workload.
type churningFarm struct {
	*farm
	// observedFloor is the floor above which the current change stays.
	observedFloor atomic.Int64
	isKept        bool
	retryable     []apiclient.WriteRequest
}

func (w *Workload) startChurn(ctx context.Context) {
	w.name = fmt.Sprint("churn", w.options.Seed)
	var farms []*churningFarm
	for _, sender := range []sender{&lineSender{}, &spoolSender{}, &remoteSender{}, &lineSender{}, &lineSender{}, &lineSender{}} {
		added := w.addFarm(w.name+"-f", w.name+"-t", churnTurbinesPerFarm, sender)
		farms = append(farms, &churningFarm{farm: added, isKept: len(farms) == keptFarmIndex})
	}
	floor, err := w.readFloor()
	w.recordError(err)
	w.firstFloor = max(floor+day, minChurnFloor)
	w.floor.Store(w.firstFloor)
	for _, f := range farms {
		f.observedFloor.Store(w.firstFloor)
		w.workers.Go(func() { w.recordError(f.run(ctx, f.changeData)) })
	}
	w.startAdministrator(ctx, "floor_raised", 4*time.Second, func(baseURL string) apiclient.WriteResult { return w.raiseFloor(ctx, baseURL, farms) })
	w.startAdministrator(ctx, "directory_rebuilt", 8*time.Second, func(baseURL string) apiclient.WriteResult {
		return w.client.PostForm(baseURL+"/api/v1/directory/rebuild", nil)
	})
}

func (w *Workload) readFloor() (floor int64, err error) {
	for attempt := range 200 {
		var body []byte
		body, err = w.client.Get(w.options.URLs[attempt%len(w.options.URLs)] + "/api/v1/retention")
		if err == nil {
			var settings struct{ Readings struct{ Floor time.Time } }
			err = json.Unmarshal(body, &settings)
			return settings.Readings.Floor.UnixMilli(), err
		}
		time.Sleep(200 * time.Millisecond)
	}
	return 0, err
}

// startAdministrator calls send about once per period, and counts its successes as kind.
func (w *Workload) startAdministrator(ctx context.Context, kind string, period time.Duration, send func(baseURL string) apiclient.WriteResult) {
	random := rand.New(rand.NewPCG(w.options.Seed, uint64(period)))
	w.workers.Go(func() {
		for due := time.Now().Add(period); w.isRunning(ctx); time.Sleep(100 * time.Millisecond) {
			if time.Now().Before(due) {
				continue
			}
			switch result := send(pickRandom(random, w.options.URLs...)); result.Status {
			case http.StatusOK:
				w.increment(kind)
			case 0, http.StatusServiceUnavailable:
			default:
				w.recordError(fmt.Errorf("the request for %s got %+v", kind, result))
			}
			due = time.Now().Add(time.Duration(2 * random.Float64() * float64(period)))
		}
	})
}

// raiseFloor expires one more day, as soon as no farm writes to it.
func (w *Workload) raiseFloor(ctx context.Context, baseURL string, farms []*churningFarm) apiclient.WriteResult {
	floor := w.floor.Add(day)
	for slices.ContainsFunc(farms, func(f *churningFarm) bool { return f.observedFloor.Load() < floor }) {
		if !w.isRunning(ctx) {
			return apiclient.WriteResult{IsUnsent: true}
		}
		time.Sleep(10 * time.Millisecond)
	}
	// The extra hour keeps midnight from raising the floor further.
	period := fmt.Sprintf("%dd", (getCurrentTime()+hour-floor)/day)
	parameters := url.Values{"readings": {period}, "keep": {keptSelector}, "confirm": {"true"}}
	result := w.client.PostForm(baseURL+"/api/v1/retention", parameters)
	// The fault schedule also sets the retention, and the later of two concurrent changes is refused.
	for retry := 0; retry < 3 && result.Status == http.StatusConflict && strings.Contains(result.Message, "another request has changed the retention settings"); retry++ {
		result = w.client.PostForm(baseURL+"/api/v1/retention", parameters)
	}
	return result
}

func (f *churningFarm) changeData(ctx context.Context) error {
	f.observedFloor.Store(f.floor.Load())
	if f.activeCount < len(f.turbines) && f.random.IntN(10) == 0 {
		f.activeCount++
		return f.writeRuns(ctx, f.turbines[f.activeCount-1])
	}
	if f.activeCount == 0 { // Queries find the farm absent at first.
		return nil
	}
	t := drawRecentTurbine(f.random, f.turbines[:f.activeCount])
	fields := pickRandom(f.random, allFields, allFields, []int{f.random.IntN(3)})
	_, usesLines := f.sender.(*lineSender)
	switch choice := f.random.IntN(100); {
	case choice < 12:
		return f.deleteReadings(ctx, t, fields, f.drawDeletedRange())
	case choice < 18:
		return f.deleteReadings(ctx, t, fields, allTime)
	case choice < 24 && usesLines:
		return f.deleteDuringWrite(ctx, t)
	case choice < 36 && usesLines:
		return f.repeatEarlierBatch(ctx)
	}
	return f.writeRuns(ctx, t, drawRecentTurbine(f.random, f.turbines[:f.activeCount]))
}

func drawRecentTurbine(random *rand.Rand, turbines []*turbine) *turbine {
	return turbines[len(turbines)-1-random.IntN(1+random.IntN(1+random.IntN(len(turbines))))]
}

// drawTime returns a time on one of dayCount days from firstDay on, mostly near midnight.
func drawTime(random *rand.Rand, firstDay int64, dayCount int64) int64 {
	offset := pickRandom(random, random.Int64N(hour), day-1-random.Int64N(hour), day-1-random.Int64N(hour), random.Int64N(day))
	unit := pickRandom(random, second, 10*second, 10*minute)
	return firstDay + random.Int64N(dayCount)*day + offset/unit*unit
}

// buildRun returns evenly spaced rows, which are dense enough for every level of rollups or only for some.
func (f *churningFarm) buildRun(t *turbine) (rows []row) {
	start := drawTime(f.random, f.observedFloor.Load(), pickRandom[int64](f.random, 1, 2, writableDays))
	if f.isKept && f.random.IntN(2) == 0 {
		start = drawTime(f.random, max(f.firstFloor, f.observedFloor.Load()-writableDays*day), writableDays)
	}
	period := pickRandom(f.random, second, 10*second, 10*second, minute, 90*second, 10*minute)
	for index := range pickRandom[int64](f.random, 1, 3, 70, 140, 400) {
		rows = append(rows, f.drawRow(t, start+index*period))
	}
	return rows
}

func (f *churningFarm) writeRuns(ctx context.Context, turbines ...*turbine) error {
	var rows []row
	for _, t := range turbines {
		rows = append(rows, f.buildRun(t)...)
	}
	err := f.sendRows(ctx, rows)
	lines, usesLines := f.sender.(*lineSender)
	if usesLines {
		f.retryable = append(f.retryable, lines.lastRequest)
	}
	return err
}

// repeatEarlierBatch must succeed and change nothing, also after a correction, a deletion or the expiry of its readings.
func (f *churningFarm) repeatEarlierBatch(ctx context.Context) error {
	if len(f.retryable) == 0 {
		return nil
	}
	return f.sendLines(ctx, "write_repeated", pickRandom(f.random, f.retryable...))
}

// drawDeletedRange returns whole days near the floor, or any range above it.
func (f *churningFarm) drawDeletedRange() timeRange {
	if f.random.IntN(3) == 0 {
		start := f.observedFloor.Load() + (f.random.Int64N(6)-4)*day
		return timeRange{start, start + (1+f.random.Int64N(2))*day}
	}
	start := drawTime(f.random, f.observedFloor.Load(), 2)
	return timeRange{start, start + pickRandom(f.random, 30*second, 10*minute, 25*minute, 2*hour)}
}

// deleteDuringWrite deletes all of t while it writes to t. The versions are the write, the deletion, the write
// and a second deletion, so that the model admits either order of the first two, and no mixture.
func (f *churningFarm) deleteDuringWrite(ctx context.Context, t *turbine) error {
	if f.isFrozen(t, allTime) || slices.Contains(t.isRetired[:], true) {
		return nil
	}
	rows := f.addToModel(f.buildRun(t))
	f.removeFromModel(t, allFields, allTime)
	deletedVersion := t.sentVersion
	f.addToModel(rows)
	f.removeFromModel(t, allFields, allTime)
	written := make(chan error)
	time.AfterFunc(time.Duration(f.random.IntN(60))*time.Millisecond, func() { written <- f.sender.sendBatches(ctx, f.farm, func() []row { return rows }, 1) })
	isAmbiguous, err := f.sendDeletion(ctx, t, allFields, allTime)
	err = errors.Join(err, <-written)
	if err != nil {
		return err
	}
	f.modelMutex.Lock()
	t.acknowledgedVersion = deletedVersion
	f.modelMutex.Unlock()
	q := f.buildDailySums([]*turbine{t}, f.firstFloor)
	q.kind = "deletion_during_write"
	f.runQuery(pickRandom(f.random, f.options.URLs...), q, false)
	isSecondAmbiguous, err := f.sendDeletion(ctx, t, allFields, allTime)
	if isAmbiguous || isSecondAmbiguous {
		f.freezeReadings(t, allFields, allTime)
	}
	return err
}

// buildDailySums asks for the days from start to the last one that a run can reach.
func (w *Workload) buildDailySums(turbines []*turbine, start int64) *query {
	q := &query{turbines: turbines, fields: allFields, function: "sum"}
	end := w.floor.Load() + 2*writableDays*day
	q.setRange(w.formatSelector(turbines, allFields), end, end-start)
	q.parameters.Set("step", "1d")
	q.windows = nil
	for ; start < end; start += day {
		q.windows = append(q.windows, window{timeRange{start, start + day}, start})
	}
	return q
}

// drawChurnTurbines returns all turbines, a farm's, or one that is new or about to appear.
func (w *Workload) drawChurnTurbines(random *rand.Rand) []*turbine {
	turbines := pickRandom(random, w.farms...).turbines
	w.modelMutex.RLock()
	defer w.modelMutex.RUnlock()
	count := len(turbines)
	for count > 1 && turbines[count-2].sentVersion == 0 {
		count--
	}
	single := []*turbine{drawRecentTurbine(random, turbines[:count])}
	return pickRandom(random, w.turbines, turbines, turbines, turbines, single, single, single)
}

func (w *Workload) drawChurnQuery(random *rand.Rand, kind string) *query {
	q := &query{kind: kind, turbines: w.drawChurnTurbines(random), fields: []int{random.IntN(1 + random.IntN(len(fieldNames)))}}
	if kind == "kept_readings" {
		q.turbines, q.isKept = w.farms[keptFarmIndex].turbines, true
	}
	selector := w.formatSelector(q.turbines, q.fields)
	floor := w.floor.Load()
	step := pickRandom(random, 7*day, day, day, hour, 10*minute)
	// The buckets end some hours after a midnight, on either side of the floor.
	end := floor + (random.Int64N(2*writableDays)-writableDays)*day + random.Int64N(18)*10*minute
	switch kind {
	case "retained_readings":
		q.setRange(selector, floor+2*writableDays*day, (2*writableDays-1)*day)
		q.isLatest = random.IntN(2) == 0
		if q.isLatest {
			q.endpoint = "latest"
		}
	case "kept_readings":
		q.setRange(selector, floor+day, 2*writableDays*day)
	case "rollup_energy":
		q.function = pickRandom(random, weightedFunctions...)
		q.setSteps(selector, end, step)
		q.setWeights(random, pickRandom(random, minute, 2*minute, 10*minute, hour))
	case "rollup_mean":
		q.function = "mean"
		q.isCombined = true
		q.usesPromQL = random.IntN(2) == 0
		q.setSteps(selector, end, step)
	default:
		q.function = drawFunction(random)
		q.usesPromQL = kind == "rollup_promql"
		q.setSteps(selector, end, step)
	}
	return q
}
