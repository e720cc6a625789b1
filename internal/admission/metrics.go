package admission

import "github.com/prometheus/client_golang/prometheus"

var (
	waitersDescription  = prometheus.NewDesc("sensorlog_admission_waiters", "Goroutines that wait for a core.", []string{"priority"}, nil)
	delayDescription    = prometheus.NewDesc("sensorlog_admission_delay_seconds", "Estimated queueing delay.", []string{"priority"}, nil)
	limitDescription    = prometheus.NewDesc("sensorlog_admission_limit", "Slots that may be held now.", []string{"priority"}, nil)
	baselineDescription = prometheus.NewDesc("sensorlog_admission_baseline_seconds", "Median latency at the least load.", []string{"priority"}, nil)
	refusalsDescription = prometheus.NewDesc("sensorlog_admission_refusals_total", "Requests refused because of an overload.", []string{"priority"}, nil)
)

// Describe implements prometheus.Collector.
func (q *Queue) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(q, descriptions)
}

// Collect implements prometheus.Collector.
func (q *Queue) Collect(metrics chan<- prometheus.Metric) {
	for priority := range priorityCount {
		c := &q.classes[priority]
		q.mutex.Lock()
		slotCount := c.slotCount
		baseline := c.delays.baseline
		q.mutex.Unlock()
		metrics <- prometheus.MustNewConstMetric(limitDescription, prometheus.GaugeValue, float64(slotCount), c.name)
		if c.isAdaptive || priority == LiveWrite {
			metrics <- prometheus.MustNewConstMetric(baselineDescription, prometheus.GaugeValue, baseline.Seconds(), c.name)
		}
		metrics <- prometheus.MustNewConstMetric(waitersDescription, prometheus.GaugeValue, float64(c.waiterCount.Load()), c.name)
		metrics <- prometheus.MustNewConstMetric(delayDescription, prometheus.GaugeValue, q.estimateDelay(priority).Seconds(), c.name)
		metrics <- prometheus.MustNewConstMetric(refusalsDescription, prometheus.CounterValue, float64(c.refusalCount.Load()), c.name)
	}
}
