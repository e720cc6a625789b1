package bench

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"
)

// MonitorConfig says where the server's resource use is read. The zero value reads nothing.
type MonitorConfig struct {
	URLs       []string // One per server process, whose /metrics is read.
	ProcessIDs []int    // Local server processes. They replace the process metrics of URLs.
	ReplicaLag bool     // Poll /api/v1/cluster.
}

// Usage is the resource use of one server process, or the sum over several.
type Usage struct {
	CPUSeconds    float64 `json:"cpu_seconds"`
	ResidentBytes float64 `json:"resident_bytes"` // Of a period: the greatest sample.

	// DiskBytes are bytes written: by kind from /metrics, or as "total" from /proc.
	DiskBytes map[string]float64 `json:"disk_written_bytes,omitempty"`
	// ReplicationBytes are bytes received, by kind.
	ReplicationBytes map[string]float64 `json:"replication_received_bytes,omitempty"`

	// createdSegments counts by origin; segmentCount and mergeBacklog are gauges, which are zero without a sample.
	createdSegments            map[string]float64
	segmentCount, mergeBacklog float64

	startTime float64 // Changes when the process restarts.
}

func newUsage() Usage {
	return Usage{DiskBytes: map[string]float64{}, ReplicationBytes: map[string]float64{}, createdSegments: map[string]float64{}}
}

// addCounters adds factor times the counters of other.
func (u *Usage) addCounters(other Usage, factor float64) {
	u.CPUSeconds += factor * other.CPUSeconds
	for kind, bytes := range other.DiskBytes {
		u.DiskBytes[kind] += factor * bytes
	}
	for kind, bytes := range other.ReplicationBytes {
		u.ReplicationBytes[kind] += factor * bytes
	}
	for kind, count := range other.createdSegments {
		u.createdSegments[kind] += factor * count
	}
}

// usageSource is one server process.
type usageSource struct {
	read     func(context.Context) (Usage, error)
	previous *Usage
	err      error // Of the latest read.
}

// monitor samples the servers.
type monitor struct {
	client     *httpClient
	sources    []*usageSource
	replicaLag atomic.Int64 // -1 if unknown.
	nodeCount  atomic.Int64 // As the cluster reports it; 0 if unknown.
}

func newMonitor(config MonitorConfig, client *httpClient) *monitor {
	m := &monitor{client: client}
	m.replicaLag.Store(-1)
	for _, processID := range config.ProcessIDs {
		m.sources = append(m.sources, &usageSource{read: func(context.Context) (Usage, error) { return readProcess(processID) }})
	}
	if len(m.sources) == 0 {
		for _, baseURL := range config.URLs {
			m.sources = append(m.sources, &usageSource{read: func(ctx context.Context) (Usage, error) { return m.scrapeMetrics(ctx, baseURL) }})
		}
	}
	return m
}

// sampleUsage returns each process's use since its previous sample. What a
// process uses while it does not answer appears in its next sample.
func (m *monitor) sampleUsage(timeout time.Duration) []Usage {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	deltas := make([]Usage, len(m.sources))
	var group sync.WaitGroup
	for index, source := range m.sources {
		group.Go(func() {
			deltas[index] = newUsage()
			var current Usage
			current, source.err = source.read(ctx)
			if source.err != nil {
				return
			}
			deltas[index].ResidentBytes, deltas[index].segmentCount, deltas[index].mergeBacklog = current.ResidentBytes, current.segmentCount, current.mergeBacklog
			if previous := source.previous; previous != nil {
				deltas[index].addCounters(current, 1)
				if restarted := current.startTime > previous.startTime+1 || current.CPUSeconds < previous.CPUSeconds; !restarted {
					deltas[index].addCounters(*previous, -1)
				}
			}
			source.previous = &current
		})
	}
	group.Wait()
	return deltas
}

func readProcess(processID int) (Usage, error) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return Usage{}, err
	}
	stat, err := process.Stat()
	if err != nil {
		return Usage{}, err
	}
	usage := newUsage()
	usage.CPUSeconds, usage.ResidentBytes = stat.CPUTime(), float64(stat.ResidentMemory())
	if counters, err := process.IO(); err == nil { // Some kernels and users have no access to it.
		usage.DiskBytes["total"] = float64(counters.WriteBytes)
	}
	return usage, nil
}

func (m *monitor) scrapeMetrics(ctx context.Context, baseURL string) (Usage, error) {
	usage := newUsage()
	err := m.client.get(ctx, baseURL, "/metrics", nil, func(body io.Reader) error {
		parser := expfmt.NewTextParser(model.UTF8Validation)
		families, err := parser.TextToMetricFamilies(body)
		if err != nil {
			return err
		}
		if families["process_cpu_seconds_total"] == nil {
			return errors.New(baseURL + "/metrics has no process_cpu_seconds_total")
		}
		readByKind := func(name string) map[string]float64 {
			values := map[string]float64{}
			for _, metric := range families[name].GetMetric() {
				kind := ""
				for _, label := range metric.GetLabel() {
					if label.GetName() == "kind" {
						kind = label.GetValue()
					}
				}
				values[kind] += metric.GetCounter().GetValue() + metric.GetGauge().GetValue() + metric.GetUntyped().GetValue()
			}
			return values
		}
		usage.CPUSeconds = readByKind("process_cpu_seconds_total")[""]
		usage.ResidentBytes = readByKind("process_resident_memory_bytes")[""]
		usage.startTime = readByKind("process_start_time_seconds")[""]
		usage.DiskBytes = readByKind("sensorlog_disk_written_bytes_total")
		usage.ReplicationBytes = readByKind("sensorlog_replication_received_bytes_total")
		usage.createdSegments = readByKind("sensorlog_segments_created_total")
		usage.segmentCount, usage.mergeBacklog = readByKind("sensorlog_segments")[""], readByKind("sensorlog_merge_backlog")[""]
		return nil
	})
	return usage, err
}

// pollReplicaLag refreshes replicaLag each second until ctx ends or the server turns out to have no cluster API.
func (m *monitor) pollReplicaLag(ctx context.Context) {
	urlIndex := 0
	for next := time.Now(); sleepUntil(ctx, next); {
		next = time.Now().Add(time.Second)
		urlIndex = m.client.selectURL(urlIndex)
		err := m.readReplicaLag(ctx, urlIndex)
		if isPermanent(err) {
			return
		}
		if err != nil && ctx.Err() == nil {
			m.replicaLag.Store(-1)
			urlIndex++
		}
	}
}

// readReplicaLag sets replicaLag to the committed entries that the node furthest behind lacks, over all of its shards.
func (m *monitor) readReplicaLag(ctx context.Context, urlIndex int) error {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	var cluster struct {
		Nodes  []struct{}
		Shards []struct {
			CommitIndex int64 `json:"commit_index"`
			Replicas    []struct {
				Node       string
				MatchIndex int64 `json:"match_index"`
			}
		}
	}
	if err := m.client.get(ctx, m.client.URLs[urlIndex], "/api/v1/cluster", nil, decodeJSON(&cluster)); err != nil {
		return err
	}
	var worst int64
	lagByNode := map[string]int64{}
	for _, shard := range cluster.Shards {
		for _, replica := range shard.Replicas {
			lagByNode[replica.Node] += max(0, shard.CommitIndex-replica.MatchIndex)
			worst = max(worst, lagByNode[replica.Node])
		}
	}
	m.replicaLag.Store(worst)
	m.nodeCount.Store(int64(len(cluster.Nodes)))
	return nil
}
