// Package load writes a high volume of readings whose final state is known
// exactly, to cause seals, merges and segment catch-up, and verifies it.
//
// Each farm sends one batch at a time, and retries it under its batch ID until
// it is acknowledged. One row in 20 is withheld and sent late, or resent later
// with changed values. Every row has the tag site=test, so --shard-key site
// directs the whole load to one shard.
package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/test/apiclient"
	"golang.org/x/time/rate"
)

// Options sizes a load. A zero field takes its default.
type Options struct {
	URLs              []string
	Credentials       apiclient.Credentials
	Seed              uint64 // Also distinguishes this load's series from those of other loads.
	Farms             int    // Default 4.
	TurbinesPerFarm   int    // Default 4.
	Fields            int    // Default 30.
	TicksPerBatch     int    // Default 40.
	ReadingsPerSecond int    // Upper limit; default 300,000.
}

// Load is a running or finished load.
type Load struct {
	options      Options
	farms        []*farm
	writeClient  *apiclient.Client
	readClient   *apiclient.Client
	limiter      *rate.Limiter
	readingCount atomic.Int64
	isStopping   atomic.Bool
	isPaused     atomic.Bool
	cancel       context.CancelFunc
	writers      sync.WaitGroup
}

type farm struct {
	index int
	// versions[tick][turbine] counts the writes of that row, which determines its values.
	versions [][]uint8
	err      error
}

// Rows are one second apart. The first is 3 minutes before a day's end, so that
// even a short load crosses the edge of every rollup bucket.
var firstTime = time.Date(2024, time.June, 30, 23, 57, 0, 0, time.UTC)

func getTickTime(tick int) time.Time { return firstTime.Add(time.Duration(tick) * time.Second) }

// Start begins writing. Call Finish or Abort to end it.
func Start(options Options) *Load {
	options.Farms = cmp.Or(options.Farms, 4)
	options.TurbinesPerFarm = cmp.Or(options.TurbinesPerFarm, 4)
	options.Fields = cmp.Or(options.Fields, 30)
	options.TicksPerBatch = cmp.Or(options.TicksPerBatch, 40)
	options.ReadingsPerSecond = cmp.Or(options.ReadingsPerSecond, 300_000)
	batchesPerSecond := float64(options.ReadingsPerSecond) / float64(options.TurbinesPerFarm*options.Fields*options.TicksPerBatch)
	ctx, cancel := context.WithCancel(context.Background())
	load := &Load{
		options:     options,
		writeClient: options.Credentials.NewClient(6 * time.Second),
		readClient:  options.Credentials.NewClient(time.Minute),
		limiter:     rate.NewLimiter(rate.Limit(batchesPerSecond), options.Farms),
		cancel:      cancel,
	}
	for index := range options.Farms {
		created := &farm{index: index}
		load.farms = append(load.farms, created)
		load.writers.Go(func() { created.err = load.runFarm(ctx, created) })
	}
	return load
}

// ReadingCount returns the number of acknowledged readings, duplicates included.
func (l *Load) ReadingCount() int64 { return l.readingCount.Load() }

// Pause sends no new batch until Resume is called.
func (l *Load) Pause() { l.isPaused.Store(true) }

// Resume continues a paused load.
func (l *Load) Resume() { l.isPaused.Store(false) }

// Finish sends no new batch, and waits until those in progress are acknowledged.
func (l *Load) Finish(timeout time.Duration) error {
	l.isStopping.Store(true)
	defer time.AfterFunc(timeout, l.cancel).Stop()
	l.writers.Wait()
	var errs []error
	for _, farm := range l.farms {
		errs = append(errs, farm.err)
	}
	return errors.Join(errs...)
}

// Abort ends the load at once. It cannot be verified afterwards, unless it had finished.
func (l *Load) Abort() {
	l.cancel()
	l.writers.Wait()
}

func (l *Load) runFarm(ctx context.Context, farm *farm) error {
	random := rand.New(rand.NewPCG(l.options.Seed, uint64(farm.index)))
	urls := l.options.URLs
	urlIndex := farm.index % len(urls)
	for sequence := 0; l.limiter.Wait(ctx) == nil && !l.isStopping.Load(); sequence++ {
		if l.isPaused.Load() {
			continue
		}
		body, rowCount := l.buildBatch(farm, random)
		request := apiclient.WriteRequest{Body: body, BatchID: fmt.Sprintf("load-%d-%d-%d", l.options.Seed, farm.index, sequence)}
		for {
			result := l.writeClient.Write(urls[urlIndex], request)
			if result.Status == http.StatusNoContent {
				break
			}
			if result.Status != 0 && result.Status != http.StatusServiceUnavailable || ctx.Err() != nil {
				return fmt.Errorf("batch %s was not acknowledged: %s answered %+v", request.BatchID, urls[urlIndex], result)
			}
			urlIndex = (urlIndex + 1) % len(urls)
			time.Sleep(20 * time.Millisecond)
		}
		l.readingCount.Add(int64(rowCount * l.options.Fields))
	}
	return nil
}

func (l *Load) buildBatch(farm *farm, random *rand.Rand) (body []byte, rowCount int) {
	body = make([]byte, 0, l.options.TicksPerBatch*l.options.TurbinesPerFarm*(100+14*l.options.Fields))
	appendRow := func(tick, turbine int) {
		farm.versions[tick][turbine]++
		body = l.appendLine(body, farm, tick, turbine)
		rowCount++
	}
	for range l.options.TicksPerBatch {
		tick := len(farm.versions)
		farm.versions = append(farm.versions, make([]uint8, l.options.TurbinesPerFarm))
		for turbine := range l.options.TurbinesPerFarm {
			if random.IntN(100) > 0 {
				appendRow(tick, turbine)
			}
			if random.IntN(20) == 0 {
				// The age is recent or arbitrary, so the original may be in the memtable or in any segment.
				maxAge := []int{min(tick, 20), tick}[random.IntN(2)]
				appendRow(tick-random.IntN(maxAge+1), turbine)
			}
		}
	}
	return body, rowCount
}

func (l *Load) appendLine(body []byte, farm *farm, tick, turbine int) []byte {
	body = fmt.Appendf(body, "load,farm=%s,site=test,turbine=%s ", l.formatFarm(farm), l.formatTurbine(farm, turbine))
	for field := range l.options.Fields {
		body = append(strconv.AppendInt(append(body, 's'), int64(field), 10), '=')
		quarters := farm.computeQuarters(tick, turbine, field)
		body = strconv.AppendInt(body, quarters/4, 10)
		if isIntegerField(field) {
			body = append(body, "i,"...)
		} else {
			body = append(body, [...]string{",", ".25,", ".5,", ".75,"}[quarters%4]...)
		}
	}
	body[len(body)-1] = ' '
	return append(strconv.AppendInt(body, getTickTime(tick).UnixNano(), 10), '\n')
}

func (l *Load) formatFarm(farm *farm) string {
	return fmt.Sprintf("f%d-%d", l.options.Seed, farm.index)
}

func (l *Load) formatTurbine(farm *farm, turbine int) string {
	return "t" + strconv.Itoa(farm.index*l.options.TurbinesPerFarm+turbine)
}

func isIntegerField(field int) bool { return field%5 == 4 }

// computeQuarters returns four times the current value of a reading. Sums of
// multiples of 0.25 are exact in any order.
func (f *farm) computeQuarters(tick, turbine, field int) int64 {
	hash := uint64(tick)<<40 ^ uint64(f.index)<<30 ^ uint64(turbine)<<19 ^ uint64(field)<<8 ^ uint64(f.versions[tick][turbine])
	for range 2 {
		hash = (hash ^ hash>>31) * 0x9e3779b97f4a7c15
	}
	quarters := int64(hash >> 52)
	if isIntegerField(field) {
		return quarters &^ 3
	}
	return quarters
}
