package engine

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/juniper-grid/sensorlog/internal/replication/replica"
)

// collector reads the Engine's metrics when they are scraped, so the hot path only increments integers.
type collector struct{ engine *Engine }

func (c collector) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(c, descriptions)
}

func (c collector) Collect(metrics chan<- prometheus.Metric) {
	e := c.engine
	var counters replica.Counters
	var statuses []replica.Status
	var usage replica.Usage
	e.update(func() {
		counters = e.host.Counters()
		statuses = e.host.Status()
		usage = e.host.MeasureUsage()
	})
	emit := func(valueType prometheus.ValueType, name, help string, value int64) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("sensorlog_"+name, help, nil, nil), valueType, float64(value))
	}
	emitKinds := func(valueType prometheus.ValueType, name, help string, values map[string]int64) {
		description := prometheus.NewDesc("sensorlog_"+name, help, []string{"kind"}, nil)
		for kind, value := range values {
			metrics <- prometheus.MustNewConstMetric(description, valueType, float64(value), kind)
		}
	}
	const counter, gauge = prometheus.CounterValue, prometheus.GaugeValue
	written := e.shared.Counters()
	emitKinds(counter, "replication_received_bytes_total", "Bytes of log entries and segment files received from peers.",
		map[string]int64{"entry": counters.ReceivedEntryBytes, "segment": counters.ReceivedSegmentBytes})
	emitKinds(counter, "disk_written_bytes_total", "Bytes written to the data directory.", map[string]int64{
		"wal": usage.WALWrittenBytes, "flush": written.FlushBytes, "compaction": written.CompactionBytes, "transfer": written.TransferBytes,
		"rollup": written.RollupBytes,
	})
	emitKinds(counter, "segments_created_total", "Segments by origin.",
		map[string]int64{"flush": counters.Flushes, "merge": counters.Merges, "install": counters.Installs, "repair": counters.Repairs})
	emitKinds(counter, "proposals_total", "Shard parts of writes: appended or recognized as duplicates here, looked up on disk, or resent from here.",
		map[string]int64{"appended": counters.Proposals, "duplicate": counters.Duplicates, "disk_lookup": counters.DiskLookups, "resent": counters.Resends})
	emitKinds(counter, "write_batches_total", "Groups of writes that left this node together, by what they waited for.",
		map[string]int64{"immediate": counters.Batches.Immediate, "concurrent": counters.Batches.Concurrent, "aligned": counters.Batches.Aligned})
	emit(counter, "malformed_entries_total", "Log entries that local replicas skipped because a row was malformed.", written.MalformedBatches)
	emit(counter, "frames_sent_total", "Replication frames sent to peers.", counters.SentFrames)
	emitKinds(counter, "frames_sent_by_kind_total", "Replication frames sent to peers, by the kind of their first record.", counters.FramesByKind.MapByName())
	emit(counter, "wal_syncs_total", "Frames synced to the write-ahead log.", counters.Syncs)
	emit(counter, "wal_failed_syncs_total", "Failed writes of the write-ahead log.", counters.FailedSyncs)
	emit(counter, "leader_starts_total", "Terms in which a local replica became leader.", counters.LeaderStarts)
	emit(counter, "slow_leaders_deposed_total", "Leaders that a local replica stopped following because a majority found their node slow.", counters.Depositions)

	replicas := map[string]int64{"leader": 0, "follower": 0, "recovering": 0}
	var seriesCount, segmentCount, segmentBytes, rollupBytes, readingCount, damagedCount, leaderlessCount, behindCount int64
	for _, status := range statuses {
		switch {
		case status.IsLeader:
			replicas["leader"]++
		case status.IsRecovering:
			replicas["recovering"]++
		default:
			replicas["follower"]++
		}
		if status.IsDamaged {
			damagedCount++
		}
		if status.Leader == 0 {
			leaderlessCount++
		}
		for _, follower := range status.Followers {
			if follower.State != "current" {
				behindCount++
			}
		}
		seriesCount += int64(status.Store.SeriesCount)
		segmentCount += int64(status.Store.SegmentCount)
		segmentBytes += status.Store.SegmentBytes
		rollupBytes += status.Store.RollupBytes
		readingCount += status.Store.StoredReadings
	}
	emitKinds(gauge, "replicas", "Local replicas by state.", replicas)
	emit(gauge, "replicas_damaged", "Local replicas with a segment that awaits repair.", damagedCount)
	emit(gauge, "replicas_without_leader", "Local replicas that know no leader.", leaderlessCount)
	emit(gauge, "followers_behind", "Followers of local leaders that are not current.", behindCount)
	emit(gauge, "series", "Series in the local replicas.", seriesCount)
	emit(gauge, "segments", "Segment files of the local replicas.", segmentCount)
	emit(gauge, "segment_bytes", "Size of the local segment files.", segmentBytes)
	emit(gauge, "rollup_bytes", "Size of the local rollup files.", rollupBytes)
	emit(gauge, "segment_readings", "Readings in the local segment files, overwritten ones included until they are merged.", readingCount)
	emit(gauge, "memtable_bytes", "Memory of memtables and unapplied entries.", usage.MemtableBytes)
	emit(gauge, "wal_bytes", "Size of the write-ahead log files that are still needed.", usage.WALBytes)
	emit(gauge, "merge_backlog", "Local replicas that have a merge due.", usage.MergeBacklog)
}
