package bench

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// Latency summarizes times from a request's due time to its answer, in milliseconds.
type Latency struct {
	P50  float64 `json:"p50_ms"`
	P99  float64 `json:"p99_ms"`
	P999 float64 `json:"p999_ms"`
	Max  float64 `json:"max_ms"`
}

func (l Latency) String() string {
	return fmt.Sprintf("p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, max %.1f ms", l.P50, l.P99, l.P999, l.Max)
}

// WriteSummary describes the live or the backfill batches after the warm-up.
type WriteSummary struct {
	Readings          int64   `json:"readings"` // Acknowledged, retransmissions included.
	ReadingsPerSecond float64 `json:"readings_per_second"`
	Batches           int64   `json:"batches"`
	GeneratedLate     int64   `json:"generated_late"` // Batches that were not ready at their due time.
	Latency           Latency `json:"latency"`
}

// QuerySummary describes the queries of one kind after the warm-up. Latency includes the failed ones.
type QuerySummary struct {
	Count     int64   `json:"count"`
	Errors    int64   `json:"errors"`
	Empty     int64   `json:"empty"` // Answers without a series.
	LastError string  `json:"last_error,omitempty"`
	Latency   Latency `json:"latency"`
}

// RefusalSummary describes the answers with status 503 after the warm-up. A write's latency starts with its attempt.
type RefusalSummary struct {
	Count   int64   `json:"count"`
	Latency Latency `json:"latency"`
}

// Totals covers the whole run, warm-up included.
type Totals struct {
	AcknowledgedReadings int64  `json:"acknowledged_readings"`
	AcknowledgedBytes    int64  `json:"acknowledged_bytes"` // Request bodies.
	FailedBatches        int64  `json:"failed_batches"`     // Abandoned after the retry timeout.
	UnsentBatches        int64  `json:"unsent_batches"`     // Due, but the open loop was too far behind.
	Unavailable          int64  `json:"unavailable"`        // Attempts answered with 503.
	OtherErrors          int64  `json:"other_errors"`       // Other failed attempts.
	LastError            string `json:"last_error,omitempty"`
}

// PreloadSummary describes the batches before the warm-up. Totals excludes them.
type PreloadSummary struct {
	Readings    int64   `json:"readings"`
	DataSeconds float64 `json:"data_seconds"`
	Seconds     float64 `json:"seconds"`
}

// MergeSummary sums the nodes' merge work after the warm-up. Merges were in
// steady state if the segment count and the backlog end about where they began.
type MergeSummary struct {
	MergeCount float64 `json:"merges"`
	MergeBytes float64 `json:"merge_bytes"`
	FlushCount float64 `json:"flushes"`
	FlushBytes float64 `json:"flush_bytes"`

	FirstSegments float64 `json:"first_segments"`
	LastSegments  float64 `json:"last_segments"`
	// The backlog is the number of replicas with a merge due.
	FirstBacklog float64 `json:"first_backlog"`
	PeakBacklog  float64 `json:"peak_backlog"`
	LastBacklog  float64 `json:"last_backlog"`

	hasSample bool
}

func (m *MergeSummary) addSample(nodes []Usage) {
	var segmentCount, backlog float64
	isComplete := true
	for _, node := range nodes {
		m.MergeCount, m.MergeBytes = m.MergeCount+node.createdSegments["merge"], m.MergeBytes+node.DiskBytes["compaction"]
		m.FlushCount, m.FlushBytes = m.FlushCount+node.createdSegments["flush"], m.FlushBytes+node.DiskBytes["flush"]
		segmentCount += node.segmentCount
		backlog += node.mergeBacklog
		isComplete = isComplete && node.ResidentBytes > 0
	}
	if !isComplete {
		return
	}
	if !m.hasSample {
		m.FirstSegments = segmentCount
		m.FirstBacklog = backlog
		m.hasSample = true
	}
	m.LastSegments = segmentCount
	m.LastBacklog = backlog
	m.PeakBacklog = max(m.PeakBacklog, backlog)
}

// Report is the result of a run.
type Report struct {
	Profile     string  `json:"profile"`
	Seed        uint64  `json:"seed"`
	Series      int     `json:"series"`
	Concurrency int     `json:"concurrency"` // 0 for an open loop.
	Seconds     float64 `json:"seconds"`     // From the end of the warm-up to the last answer.

	// ReadingsPerCPUSecond is the main number: acknowledged readings over the CPU time of all server processes.
	ReadingsPerCPUSecond float64 `json:"readings_per_cpu_second"`

	Preload  *PreloadSummary         `json:"preload,omitempty"`
	Merges   MergeSummary            `json:"merges"`
	Live     WriteSummary            `json:"live"`
	Backfill WriteSummary            `json:"backfill"`
	Queries  map[string]QuerySummary `json:"queries"`
	Totals   Totals                  `json:"totals"`
	Server   Usage                   `json:"server"` // The sum of Nodes.
	Nodes    []Usage                 `json:"nodes"`
	Check    *CheckResult            `json:"check,omitempty"`
	Warnings []string                `json:"warnings,omitempty"`

	RefusedWrites  RefusalSummary `json:"refused_writes"`
	RefusedQueries RefusalSummary `json:"refused_queries"`
}

// Err returns an error if the check found a mismatch, or a batch or query did not succeed.
func (r *Report) Err() error {
	var failures []error
	if r.Check != nil && r.Check.MismatchCount > 0 {
		failures = append(failures, fmt.Errorf("the data check found %d mismatches", r.Check.MismatchCount))
	}
	if r.Totals.FailedBatches+r.Totals.UnsentBatches > 0 {
		failures = append(failures, fmt.Errorf("%d batches failed and %d were not sent", r.Totals.FailedBatches, r.Totals.UnsentBatches))
	}
	for _, kind := range slices.Sorted(maps.Keys(r.Queries)) {
		if summary := r.Queries[kind]; summary.Errors > 0 {
			failures = append(failures, fmt.Errorf("%d %s queries failed, the last with: %s", summary.Errors, kind, summary.LastError))
		}
	}
	return errors.Join(failures...)
}

// WriteText prints the report for a terminal.
func (r *Report) WriteText(output io.Writer) {
	printLine := func(label, format string, arguments ...any) {
		fmt.Fprintf(output, "%-15s %s\n", label, fmt.Sprintf(format, arguments...))
	}
	loop := "open loop"
	if r.Concurrency > 0 {
		loop = fmt.Sprintf("closed loop of %d", r.Concurrency)
	}
	printLine("workload", "%s, seed %d, %d series, %s, %.1f s measured", r.Profile, r.Seed, r.Series, loop, r.Seconds)
	if preload := r.Preload; preload != nil {
		printLine("preload", "%d readings, %.0f s of data, in %.0f s", preload.Readings, preload.DataSeconds, preload.Seconds)
	}
	for index, summary := range []WriteSummary{r.Live, r.Backfill} {
		if summary.Batches > 0 {
			printLine([]string{"live", "backfill"}[index], "%.0f readings/s in %d batches; %v", summary.ReadingsPerSecond, summary.Batches, summary.Latency)
		}
	}
	if totals := r.Totals; totals.LastError != "" {
		printLine("failed attempts", "%d with 503, %d others; last: %s", totals.Unavailable, totals.OtherErrors, totals.LastError)
	}
	for _, kind := range slices.Sorted(maps.Keys(r.Queries)) {
		summary := r.Queries[kind]
		printLine(kind, "%d queries, %d failed, %d empty; %v", summary.Count, summary.Errors, summary.Empty, summary.Latency)
	}
	for index, summary := range []RefusalSummary{r.RefusedWrites, r.RefusedQueries} {
		if summary.Count > 0 {
			printLine([]string{"refused writes", "refused queries"}[index], "%d with 503; %v", summary.Count, summary.Latency)
		}
	}
	if r.Server.CPUSeconds > 0 {
		var peak float64
		for _, node := range r.Nodes {
			peak = max(peak, node.ResidentBytes)
		}
		printLine("efficiency", "%.0f readings per server CPU second", r.ReadingsPerCPUSecond)
		printLine("server", "%.2f cores in %d processes; the largest peaked at %.0f MiB", r.Server.CPUSeconds/r.Seconds, len(r.Nodes), peak/(1<<20))
	}
	for index, bytesByKind := range []map[string]float64{r.Server.DiskBytes, r.Server.ReplicationBytes} {
		var parts []string
		for _, kind := range slices.Sorted(maps.Keys(bytesByKind)) {
			parts = append(parts, fmt.Sprintf("%s %.1f MiB", kind, bytesByKind[kind]/(1<<20)))
		}
		if len(parts) > 0 {
			printLine([]string{"disk written", "replicated"}[index], "%s", strings.Join(parts, ", "))
		}
	}
	if m := r.Merges; m.LastSegments > 0 {
		printLine("merges", "%.0f of %.1f MiB for %.0f flushes of %.1f MiB; segments from %.0f to %.0f; backlog from %.0f to %.0f replicas, at most %.0f",
			m.MergeCount, m.MergeBytes/(1<<20), m.FlushCount, m.FlushBytes/(1<<20), m.FirstSegments, m.LastSegments, m.FirstBacklog, m.LastBacklog, m.PeakBacklog)
	}
	if check := r.Check; check != nil {
		printLine("check", "%d mismatches; count and sum of %d series (%d readings), %d exact readings, in %.1f s",
			check.MismatchCount, check.Series, check.Readings, check.ExactReadings, check.Seconds)
		var counts []string
		for _, kind := range slices.Sorted(maps.Keys(check.Answers)) {
			counts = append(counts, fmt.Sprintf("%d %s", check.Answers[kind], kind))
		}
		if len(counts) > 0 {
			printLine("checked answers", "%s", strings.Join(counts, ", "))
		}
		for _, mismatch := range check.Mismatches {
			printLine("mismatch", "%s", mismatch)
		}
	}
	for _, warning := range r.Warnings {
		printLine("warning", "%s", warning)
	}
}

// Interval holds the figures of about one second. A request belongs to the interval of its answer.
type Interval struct {
	End                            float64 // Seconds since the launch.
	UnixTime                       float64 // Of End.
	LiveReadings, BackfillReadings int64
	LiveLatency, BackfillLatency   Latency
	QueryLatency                   Latency
	Unavailable, OtherErrors       int64
	ReplicaLag                     int64 // Entries that the node furthest behind lacks; -1 if unknown.
	Nodes                          []Usage
}

// String formats a progress line.
func (i Interval) String() string {
	var cpuSeconds float64
	for _, node := range i.Nodes {
		cpuSeconds += node.CPUSeconds
	}
	return fmt.Sprintf("%6.1f s  live %9d  p99 %7.1f ms  max %7.1f ms  backfill %9d  503s %4d  errors %4d  server CPU %5.2f s  lag %d",
		i.End, i.LiveReadings, i.LiveLatency.P99, i.LiveLatency.Max, i.BackfillReadings, i.Unavailable, i.OtherErrors, cpuSeconds, i.ReplicaLag)
}

// ListColumns returns the names and values of the interval's row in a time series.
// The columns depend only on the number of nodes.
func (i Interval) ListColumns() (names, values []string) {
	add := func(name string, value float64, decimals int) {
		names, values = append(names, name), append(values, strconv.FormatFloat(value, 'f', decimals, 64))
	}
	sumKinds := func(bytesByKind map[string]float64) (total float64) {
		for _, bytes := range bytesByKind {
			total += bytes
		}
		return total
	}
	add("second", i.End, 2)
	add("unix_time", i.UnixTime, 2)
	add("live_readings", float64(i.LiveReadings), 0)
	add("live_p50_ms", i.LiveLatency.P50, 2)
	add("live_p99_ms", i.LiveLatency.P99, 2)
	add("live_max_ms", i.LiveLatency.Max, 2)
	add("backfill_readings", float64(i.BackfillReadings), 0)
	add("backfill_p99_ms", i.BackfillLatency.P99, 2)
	add("query_p99_ms", i.QueryLatency.P99, 2)
	add("unavailable", float64(i.Unavailable), 0)
	add("other_errors", float64(i.OtherErrors), 0)
	add("replica_lag_entries", float64(i.ReplicaLag), 0)
	for index, node := range i.Nodes {
		prefix := fmt.Sprintf("node%d_", index+1)
		add(prefix+"cpu_seconds", node.CPUSeconds, 2)
		add(prefix+"resident_bytes", node.ResidentBytes, 0)
		add(prefix+"disk_bytes", sumKinds(node.DiskBytes), 0)
		add(prefix+"entry_bytes", node.ReplicationBytes["entry"], 0)
		add(prefix+"segment_bytes", node.ReplicationBytes["segment"], 0)
		add(prefix+"merge_bytes", node.DiskBytes["compaction"], 0)
		add(prefix+"merge_backlog", node.mergeBacklog, 0)
	}
	return names, values
}
