package memory

import "github.com/prometheus/client_golang/prometheus"

var (
	usedDescription  = prometheus.NewDesc("sensorlog_memory_used_bytes", "Memory that each class holds.", []string{"class"}, nil)
	limitDescription = prometheus.NewDesc("sensorlog_memory_limit_bytes", "Each class's share of --memory-limit.", []string{"class"}, nil)
)

// Describe implements prometheus.Collector.
func (b *Budget) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(b, descriptions)
}

// Collect implements prometheus.Collector.
func (b *Budget) Collect(metrics chan<- prometheus.Metric) {
	for class := range classCount {
		metrics <- prometheus.MustNewConstMetric(usedDescription, prometheus.GaugeValue, float64(b.UsedBytes(class)), class.String())
		metrics <- prometheus.MustNewConstMetric(limitDescription, prometheus.GaugeValue, float64(b.LimitBytes(class)), class.String())
	}
}
