package diskspace

import (
	"context"
	"math"
	"sync/atomic"
	"time"
)

const (
	sampleInterval = 10 * time.Second
	// A forecast follows the last hour, which spans many merges and uploads. It needs five minutes.
	maxSampleCount = int(time.Hour / sampleInterval)
	minSampleCount = int(5 * time.Minute / sampleInterval)
	// maxForecast is the greatest time that a Forecast reports.
	maxForecast = 365 * 24 * time.Hour
)

// Forecast extrapolates when a volume refuses batches. Its zero value is ready for use.
type Forecast struct {
	samples []float64    // Spare bytes, one per sampleInterval. Only Run uses them.
	seconds atomic.Int64 // See GetSecondsUntilFull.
}

// Run samples the volume of allocator until ctx ends.
func (f *Forecast) Run(ctx context.Context, allocator *Allocator) {
	ticker := time.NewTicker(sampleInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			f.addSample(allocator.Measure()[Batch])
		}
	}
}

// addSample fits a line to the samples by least squares.
func (f *Forecast) addSample(spareBytes int64) {
	if spareBytes > unlimitedBytes/2 { // The volume cannot be measured.
		return
	}
	f.samples = append(f.samples[max(0, len(f.samples)+1-maxSampleCount):], float64(spareBytes))
	var covariance, variance float64
	for index, sample := range f.samples {
		deviation := float64(index) - float64(len(f.samples)-1)/2
		covariance, variance = covariance+deviation*(sample-f.samples[0]), variance+deviation*deviation
	}
	seconds := math.Inf(1)
	if spareBytes <= 0 {
		seconds = 0
	} else if len(f.samples) >= minSampleCount && covariance < 0 {
		seconds = float64(spareBytes) / (-covariance / variance) * sampleInterval.Seconds()
	}
	if seconds > maxForecast.Seconds() {
		f.seconds.Store(0)
	} else {
		f.seconds.Store(max(1, int64(seconds)))
	}
}

// GetSecondsUntilFull returns at least 1 for a volume that is full within a year, and otherwise 0. It is safe for concurrent use.
func (f *Forecast) GetSecondsUntilFull() int64 { return f.seconds.Load() }
