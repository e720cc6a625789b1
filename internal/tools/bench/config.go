// Package bench sends a generated workload to a line protocol server, runs
// dashboard queries beside it, measures both, and checks the stored data
// against what the server acknowledged.
package bench

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/tools/generator"
)

// Config describes one run. Fields with a stated default may be zero.
type Config struct {
	Fleet  *generator.Fleet
	Target Target

	Protocol Protocol // Default: line protocol, compressed if Fleet.Gzip is set.
	// UsesRemoteWrite replaces Protocol with Prometheus remote write, and limits Fleet to its types.
	UsesRemoteWrite bool
	DisableWrites   bool // Run only the dashboards.

	// Preload is how far Fleet's start lies in the past. The live batches from then on are sent
	// as fast as allowed until they reach the present, and the load begins after that.
	Preload time.Duration

	Launch   time.Time     // When the load begins. Default: at once.
	WarmUp   time.Duration // Whole seconds of load before the measurement.
	Duration time.Duration // Of the measurement. 0: until ctx ends, or a fleet without live gateways is loaded.

	Pace                Pace // Of the open loop.
	Concurrency         int  // Positive: a closed loop with this many live batches in flight.
	BackfillConcurrency int  // Backfill batches in flight. Default: 8.

	RequestTimeout time.Duration // Of one write attempt. Default: 5 s.
	MaxAttempts    int           // Of one batch; 0 for no limit.
	RetryTimeout   time.Duration // Of all attempts of one batch. Default: 2 minutes.

	Dashboards DashboardConfig
	Monitor    MonitorConfig
	Check      CheckConfig

	// OnInterval, if set, receives the figures of each second. Calls do not overlap.
	OnInterval func(Interval)
	// OnPreload, if set, receives the preload's progress about once per second.
	OnPreload func(remaining time.Duration)
}

// Pace is the rate of an open loop in readings per second, over all partitions.
// Data time advances faster or slower than the wall clock to produce it.
type Pace struct {
	Rate        float64 // Default: the fleet's real-time rate.
	BurstRate   float64 // If positive, it replaces Rate for the last BurstLength of each BurstPeriod.
	BurstPeriod time.Duration
	BurstLength time.Duration
}

// computeElapsed returns the time that the pace needs for readingCount readings.
func (p Pace) computeElapsed(readingCount float64) time.Duration {
	if p.BurstRate <= 0 {
		return time.Duration(readingCount / p.Rate * 1e9)
	}
	beforeBurst := p.Rate * (p.BurstPeriod - p.BurstLength).Seconds()
	perPeriod := beforeBurst + p.BurstRate*p.BurstLength.Seconds()
	periodCount := int64(readingCount / perPeriod)
	remainder := readingCount - float64(periodCount)*perPeriod
	seconds := min(remainder, beforeBurst)/p.Rate + max(0, remainder-beforeBurst)/p.BurstRate
	return time.Duration(periodCount)*p.BurstPeriod + time.Duration(seconds*1e9)
}

func (c *Config) applyDefaults() {
	c.Pace.Rate = cmp.Or(c.Pace.Rate, c.Fleet.TotalRate)
	c.BackfillConcurrency = cmp.Or(c.BackfillConcurrency, 8)
	c.RequestTimeout = cmp.Or(c.RequestTimeout, 5*time.Second)
	c.RetryTimeout = cmp.Or(c.RetryTimeout, 2*time.Minute)
	if c.Fleet.TotalRate == 0 && !c.DisableWrites {
		c.WarmUp = 0 // Backfill starts after the warm-up, and there is no other load.
	}
}

func (c *Config) validate() error {
	for _, address := range slices.Concat(c.Target.URLs, c.Monitor.URLs) {
		if parsed, err := url.Parse(address); err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
			return fmt.Errorf("URL %q is invalid, expected http://HOST:PORT or https://HOST:PORT", address)
		}
	}
	switch pace := c.Pace; {
	case len(c.Target.URLs) == 0:
		return errors.New("no URL is given")
	case !c.Launch.IsZero() && time.Until(c.Launch) < 0:
		return fmt.Errorf("launch time %s has passed", c.Launch.Format(time.RFC3339))
	case c.Preload < 0 || c.Preload > 0 && (!c.Launch.IsZero() || c.DisableWrites || c.Fleet.TotalRate == 0):
		return fmt.Errorf("preload is %v, expected 0, or a positive time with live writes and without a launch time", c.Preload)
	case c.WarmUp < 0 || c.WarmUp%time.Second != 0:
		return fmt.Errorf("warm-up is %v, expected a non-negative number of whole seconds", c.WarmUp)
	case min(c.Duration, c.RequestTimeout, c.RetryTimeout) < 0:
		return fmt.Errorf("duration %v, timeout %v and retry timeout %v must not be negative", c.Duration, c.RequestTimeout, c.RetryTimeout)
	case min(c.Concurrency, c.BackfillConcurrency, c.Dashboards.Count) < 0:
		return fmt.Errorf("concurrency %d, backfill concurrency %d and dashboard count %d must not be negative", c.Concurrency, c.BackfillConcurrency, c.Dashboards.Count)
	case !(pace.Rate >= 0 && pace.BurstRate >= 0):
		return fmt.Errorf("rate %g and burst rate %g must not be negative", pace.Rate, pace.BurstRate)
	case pace.BurstRate > 0 && (pace.BurstLength <= 0 || pace.BurstLength > pace.BurstPeriod):
		return fmt.Errorf("burst length is %v, expected more than 0 and at most the burst period %v", pace.BurstLength, pace.BurstPeriod)
	case c.DisableWrites && c.Dashboards.Count == 0:
		return errors.New("writes are disabled and the dashboard count is 0, so there is no load")
	}
	return c.Dashboards.validate()
}
