package shardwatch

import (
	"context"
	"io"
	"net/http"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
)

// watchPath is specified in docs/formats/changes.md.
const watchPath = "/query/v1/watch"

// serveStream sends heartbeats until a log grows, which ends the reply. Any failure, such as the loss of a leadership, aborts it.
func (w *Watcher) serveStream(response http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body) // The transport has it in memory.
	ends, err := decodeLogEnds(body)
	if err == nil {
		err = w.sendHeartbeats(request.Context(), ends, response)
	}
	if err != nil {
		http.Error(response, err.Error(), http.StatusServiceUnavailable)
	}
}

func (w *Watcher) sendHeartbeats(ctx context.Context, ends []LogEnd, response http.ResponseWriter) error {
	changed := make(chan struct{}, 1)
	watch := &replica.LogWatch{Shards: listShards(ends)}
	for _, end := range ends {
		watch.Indexes = append(watch.Indexes, end.Index)
	}
	watch.Notify = func() { rpc.Notify(changed) }
	stop := w.config.Engine.WatchLogs(watch)
	defer stop()
	timer := time.NewTimer(firstHeartbeatDelay)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-changed:
			return watch.Err
		case <-timer.C:
		}
		timer.Reset(heartbeatInterval)
		if isCurrent, err := w.confirmLogEnds(ctx, ends); !isCurrent {
			return err
		}
		_, _ = response.Write([]byte{0}) // A failure ends ctx.
		_ = http.NewResponseController(response).Flush()
	}
}

// confirmLogEnds reports whether a linearizable read finds every shard at its end.
func (w *Watcher) confirmLogEnds(ctx context.Context, ends []LogEnd) (isCurrent bool, err error) {
	isCurrent = true
	for index, result := range w.config.Engine.Read(ctx, listShards(ends), true) {
		if result.Err != nil {
			isCurrent, err = false, result.Err
			continue
		}
		end := ends[index]
		isCurrent = isCurrent && result.Index == end.Index && consensus.EpochOf(result.Term) == end.Epoch
		w.config.ObserveSnapshot(end.Shard, result.Snapshot)
		result.Snapshot.Release()
	}
	return isCurrent, err
}
