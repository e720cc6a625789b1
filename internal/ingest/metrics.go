package ingest

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

type metrics struct {
	readings      [len(protocolNames)]prometheus.Counter
	successes     [len(protocolNames)]prometheus.Counter
	requests      *prometheus.CounterVec
	rejectedLines [causeCount]prometheus.Counter
	namedRows     prometheus.Counter
	lookedUpRows  prometheus.Counter
	backfill      prometheus.Counter
	abandoned     prometheus.Counter
	duration      prometheus.Histogram
}

func newMetrics(writer *Writer) *metrics {
	factory := promauto.With(writer.config.Registerer)
	readings := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "sensorlog_ingest_readings_total", Help: "Readings that this node received and acknowledged.",
	}, []string{"protocol"})
	rejectedLines := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "sensorlog_ingest_rejected_lines_total", Help: "Invalid lines that this node reported to clients.",
	}, []string{"cause"})
	created := &metrics{
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "sensorlog_ingest_requests_total", Help: "Write requests that this node answered.",
		}, []string{"protocol", "result"}),
		namedRows: factory.NewCounter(prometheus.CounterOpts{
			Name: "sensorlog_ingest_named_rows_total", Help: "Acknowledged lines that were logged with their source and field names.",
		}),
		lookedUpRows: factory.NewCounter(prometheus.CounterOpts{
			Name: "sensorlog_ingest_looked_up_rows_total", Help: "Acknowledged lines whose IDs were not cached, and came from a lookup at their shard's leader.",
		}),
		backfill: factory.NewCounter(prometheus.CounterOpts{
			Name: "sensorlog_ingest_backfill_readings_total", Help: "Acknowledged readings of requests that were classed as backfill.",
		}),
		abandoned: factory.NewCounter(prometheus.CounterOpts{
			Name: "sensorlog_ingest_abandoned_requests_total", Help: "Write requests that were dropped, because their client had disconnected while they queued.",
		}),
		duration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "sensorlog_ingest_request_duration_seconds", Help: "Time from the headers of a write request to its answer.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 2, 14),
		}),
	}
	for protocol, name := range protocolNames {
		created.readings[protocol] = readings.WithLabelValues(name)
		created.successes[protocol] = created.requests.WithLabelValues(name, "success")
	}
	for current := causeNone + 1; current < causeCount; current++ {
		created.rejectedLines[current] = rejectedLines.WithLabelValues(causeNames[current])
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "sensorlog_ingest_in_flight_bytes", Help: "Memory that write requests in flight hold.",
	}, func() float64 { return float64(writer.config.Memory.UsedBytes(memory.Writes)) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "sensorlog_ingest_source_cache_bytes", Help: "Memory that the cache of source IDs and field indexes holds.",
	}, func() float64 { return float64(writer.cache.Load().usedBytes.Load()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "sensorlog_ingest_window_bytes", Help: "Bytes of rows that may wait for their commit before requests queue.",
	}, func() float64 { return float64(writer.flow.writeWindow.sizeBytes.Load()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "sensorlog_ingest_queued_requests", Help: "Write requests that wait for admission.",
	}, func() float64 {
		_, liveCount := writer.flow.window.CountSlots(admission.LiveWrite)
		_, backfillCount := writer.flow.window.CountSlots(admission.Backfill)
		return float64(liveCount + backfillCount)
	})
	return created
}

// countWritten accounts for a batch whose valid lines are persisted.
func (m *metrics) countWritten(protocol Protocol, r *requestState) {
	m.readings[protocol].Add(float64(r.readingCount))
	if len(r.namedHashes)+r.prefetchedSourceCount > 0 {
		m.namedRows.Add(float64(len(r.namedHashes) - r.numberedRowCount))
		m.lookedUpRows.Add(float64(r.numberedRowCount + r.prefetchedSourceCount))
	}
	if r.isBackfill() {
		m.backfill.Add(float64(r.readingCount))
	}
	for current, count := range r.countByCause {
		if count > 0 {
			m.rejectedLines[current].Add(float64(count))
		}
	}
}

func (m *metrics) countRequest(protocol Protocol, failure *Error, duration time.Duration) {
	m.duration.Observe(duration.Seconds())
	if failure == nil {
		m.successes[protocol].Inc()
		return
	}
	m.requests.WithLabelValues(protocolNames[protocol], failure.Class.String()).Inc()
}
