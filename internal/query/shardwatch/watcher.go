// Package shardwatch tells a node that the logs of some shards have not grown, for one message per leader and heartbeat.
// An idle subscription of the change feed waits on it in place of its rounds.
package shardwatch

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

const (
	// A leader confirms its shards after firstHeartbeatDelay, and then every heartbeatInterval. A subscriber needs a cursor each second.
	firstHeartbeatDelay = 300 * time.Millisecond
	heartbeatInterval   = 700 * time.Millisecond
	// heartbeatTolerance is the delay of a heartbeat at which its stream fails.
	heartbeatTolerance = 250 * time.Millisecond
	// unusedTimeout ends a stream without a Watch. It outlasts a round, after which most streams are needed again.
	unusedTimeout = 5 * time.Second
)

// Engine is the part of engine.Engine that a Watcher uses.
type Engine interface {
	Read(ctx context.Context, shards []topology.ShardID, isLinearizable bool) []replica.ReadResult
	FindLeaders(ctx context.Context, shards []topology.ShardID, refresh bool) []topology.NodeID
	WatchLogs(watch *replica.LogWatch) (stop func())
}

// Transport is the part of transport.Transport that a Watcher uses. An exchange would hold far larger buffers than a call.
type Transport interface {
	Handle(path string, handler http.Handler)
	Call(ctx context.Context, node topology.NodeID, path string, body []byte) (io.ReadCloser, error)
}

// Config configures a Watcher.
type Config struct {
	Engine    Engine
	Transport Transport
	// ObserveSnapshot sees the snapshot of each heartbeat that this node sends.
	ObserveSnapshot func(topology.ShardID, *store.Snapshot)
}

// LogEnd is the last entry of a shard that a caller knows.
type LogEnd struct {
	Shard topology.ShardID
	Epoch uint32
	Index topology.LogIndex
}

// Watcher is one node's end of all watches. It is safe for concurrent use.
type Watcher struct {
	config Config

	// mutex guards streams and their fields.
	mutex   sync.Mutex
	streams map[streamKey]*stream
}

// streamKey lets the watches of equal shards and indexes on one leader share a stream.
type streamKey struct {
	leader  topology.NodeID
	request string
}

type stream struct {
	watches map[*Watch]struct{}
	// heartbeatTime is zero before the first heartbeat. useTime is when a Watch last left.
	heartbeatTime, useTime time.Time
}

// Watch observes some shards.
type Watch struct {
	// Changed receives a value once a log may have grown, or a leader has failed to confirm that it has not.
	Changed chan struct{}

	watcher *Watcher
	streams []*stream
}

// NewWatcher returns a Watcher, and serves the watches of all nodes.
func NewWatcher(config Config) *Watcher {
	w := &Watcher{config: config, streams: map[streamKey]*stream{}}
	config.Transport.Handle(watchPath, http.HandlerFunc(w.serveStream))
	return w
}

// StartWatch returns nil if a leader is not found before ctx ends. Otherwise the caller must stop the Watch. It needs topology.Format7.
func (w *Watcher) StartWatch(ctx context.Context, ends []LogEnd) *Watch {
	leaders := w.config.Engine.FindLeaders(ctx, listShards(ends), false)
	if slices.Contains(leaders, 0) {
		return nil
	}
	endsByLeader := map[topology.NodeID][]LogEnd{}
	for index, leader := range leaders {
		endsByLeader[leader] = append(endsByLeader[leader], ends[index])
	}
	watch := &Watch{Changed: make(chan struct{}, 1), watcher: w}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for leader, led := range endsByLeader {
		key := streamKey{leader, string(encodeLogEnds(led))}
		shared := w.streams[key]
		if shared == nil {
			shared = &stream{watches: map[*Watch]struct{}{}}
			w.streams[key] = shared
			go w.runStream(key, shared, listShards(led))
		}
		shared.watches[watch] = struct{}{}
		watch.streams = append(watch.streams, shared)
	}
	return watch
}

// IsConfirmedSince reports whether every leader has sent a heartbeat after since. Each follows a linearizable read that found no new entry.
func (watch *Watch) IsConfirmedSince(since time.Time) bool {
	watch.watcher.mutex.Lock()
	defer watch.watcher.mutex.Unlock()
	return !slices.ContainsFunc(watch.streams, func(shared *stream) bool { return !shared.heartbeatTime.After(since) })
}

// Stop ends the Watch.
func (watch *Watch) Stop() {
	now := time.Now()
	watch.watcher.mutex.Lock()
	defer watch.watcher.mutex.Unlock()
	for _, shared := range watch.streams {
		delete(shared.watches, watch)
		shared.useTime = now
	}
}

func (w *Watcher) runStream(key streamKey, shared *stream, shards []topology.ShardID) {
	err := w.receiveHeartbeats(key, shared)
	w.mutex.Lock()
	delete(w.streams, key)
	for watch := range shared.watches {
		rpc.Notify(watch.Changed)
	}
	w.mutex.Unlock()
	if err != nil { // A follower may serve the next round, which then leaves the cached leader outdated.
		ctx, cancel := context.WithTimeout(context.Background(), heartbeatInterval)
		defer cancel()
		w.config.Engine.FindLeaders(ctx, shards, true)
	}
}

// receiveHeartbeats returns nil once a log has grown, or the stream is unused.
func (w *Watcher) receiveHeartbeats(key streamKey, shared *stream) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	watchdog := time.AfterFunc(heartbeatInterval+heartbeatTolerance, cancel)
	defer watchdog.Stop()
	reply, err := w.config.Transport.Call(ctx, key.leader, watchPath, []byte(key.request))
	if err != nil {
		return err
	}
	defer reply.Close()
	for heartbeat := make([]byte, 1); ; watchdog.Reset(heartbeatInterval + heartbeatTolerance) {
		if _, err := io.ReadFull(reply, heartbeat); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		w.mutex.Lock()
		shared.heartbeatTime = time.Now()
		isUnused := len(shared.watches) == 0 && time.Since(shared.useTime) > unusedTimeout
		w.mutex.Unlock()
		if isUnused {
			return nil
		}
	}
}

func listShards(ends []LogEnd) []topology.ShardID {
	shards := make([]topology.ShardID, len(ends))
	for index, end := range ends {
		shards[index] = end.Shard
	}
	return shards
}

func encodeLogEnds(ends []LogEnd) (encoded []byte) {
	for _, end := range ends {
		encoded = wire.AppendUvarints(encoded, uint64(end.Shard), uint64(end.Epoch), uint64(end.Index))
	}
	return encoded
}

func decodeLogEnds(encoded []byte) (ends []LogEnd, err error) {
	decoder := wire.NewDecoder(encoded)
	for decoder.Len() > 0 && decoder.Err() == nil {
		ends = append(ends, LogEnd{topology.ShardID(decoder.Uvarint()), uint32(decoder.Uvarint()), topology.LogIndex(decoder.Uvarint())})
	}
	return ends, decoder.Err()
}
