package admission

import (
	"cmp"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

var (
	waitersDescription  = prometheus.NewDesc("sensorlog_admission_waiters", "Requests that wait for a slot.", []string{"priority"}, nil)
	delayDescription    = prometheus.NewDesc("sensorlog_admission_delay_seconds", "Estimated queueing delay.", []string{"priority"}, nil)
	limitDescription    = prometheus.NewDesc("sensorlog_admission_limit", "Slots that may be held now.", []string{"priority"}, nil)
	baselineDescription = prometheus.NewDesc("sensorlog_admission_baseline_seconds", "Latency without load.", []string{"priority"}, nil)
	refusalsDescription = prometheus.NewDesc("sensorlog_admission_refusals_total", "Requests refused because of an overload.", []string{"priority"}, nil)
)

// Describe implements prometheus.Collector.
func (q *Queue) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(q, descriptions)
}

// laneTotals describes the lanes that have one name.
type laneTotals struct {
	waiterCount, refusalCount int64
	limit                     int
	delay, baseline           time.Duration
}

func (q *Queue) sumLanes() map[string]laneTotals {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := q.readClock()
	byName := map[string]laneTotals{LiveWrite.String(): {baseline: q.writeLatency.baseline}}
	for _, r := range q.resources {
		for priority := range priorityCount {
			l := &r.lanes[priority]
			if r != q.Cores && l.lastGrant == 0 && len(l.waiters) == 0 && (priority != Dashboard || r.options.Name == "") {
				continue // No request of this priority has used the resource.
			}
			totals := byName[l.formatName()]
			totals.waiterCount += l.waiterCount.Load()
			totals.refusalCount += l.refusalCount.Load()
			totals.limit = cmp.Or(totals.limit, l.findLimit())
			totals.delay = max(totals.delay, l.estimateDelay(now))
			totals.baseline = max(totals.baseline, r.latency.baseline)
			byName[l.formatName()] = totals
		}
	}
	return byName
}

// Collect implements prometheus.Collector.
func (q *Queue) Collect(metrics chan<- prometheus.Metric) {
	for name, totals := range q.sumLanes() {
		metrics <- prometheus.MustNewConstMetric(limitDescription, prometheus.GaugeValue, float64(totals.limit), name)
		metrics <- prometheus.MustNewConstMetric(baselineDescription, prometheus.GaugeValue, max(0, totals.baseline-promptLatency).Seconds(), name)
		metrics <- prometheus.MustNewConstMetric(waitersDescription, prometheus.GaugeValue, float64(totals.waiterCount), name)
		metrics <- prometheus.MustNewConstMetric(delayDescription, prometheus.GaugeValue, totals.delay.Seconds(), name)
		metrics <- prometheus.MustNewConstMetric(refusalsDescription, prometheus.CounterValue, float64(totals.refusalCount), name)
	}
}
