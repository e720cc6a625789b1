package clock

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/transport"
)

const (
	clockPath   = "/retention/v1/clock"
	readTimeout = 2 * time.Second
)

// A Reader returns the wall clock time of a node.
type Reader func(context.Context, topology.NodeID) (time.Time, error)

// Serve lets peers read this node's uncorrected clock, and returns a reader of any node's.
func Serve(peers *transport.Transport) Reader {
	peers.Handle(clockPath, http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		now := time.Now()
		_ = binary.Write(response, binary.LittleEndian, [2]int64{now.Unix(), int64(now.Nanosecond())}) // The caller detects a truncated reply.
	}))
	return func(ctx context.Context, node topology.NodeID) (time.Time, error) {
		reply, err := peers.Call(ctx, node, clockPath, nil)
		if err != nil {
			return time.Time{}, err
		}
		defer reply.Close()
		return decodeTime(reply)
	}
}

// decodeTime reads Unix seconds and nanoseconds. Release 0.6.0 sends and reads only the seconds.
func decodeTime(reply io.Reader) (time.Time, error) {
	var seconds, nanoseconds int64
	if err := binary.Read(reply, binary.LittleEndian, &seconds); err != nil {
		return time.Time{}, err
	}
	if err := binary.Read(reply, binary.LittleEndian, &nanoseconds); err != nil && !errors.Is(err, io.EOF) {
		return time.Time{}, err
	}
	return time.Unix(seconds, nanoseconds), nil
}

// ReadAll returns the clocks of the nodes that answer, in ascending order. Each has advanced by the time since its answer.
func (read Reader) ReadAll(ctx context.Context, nodes []topology.NodeID) []time.Time {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	answers := make([]struct{ clock, receiveTime time.Time }, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() {
			if clock, err := read(ctx, node); err == nil {
				answers[index].clock, answers[index].receiveTime = clock.UTC(), time.Now()
			}
		})
	}
	calls.Wait()
	var clocks []time.Time
	for _, answer := range answers {
		if !answer.receiveTime.IsZero() {
			clocks = append(clocks, answer.clock.Add(time.Since(answer.receiveTime)))
		}
	}
	slices.SortFunc(clocks, time.Time.Compare)
	return clocks
}
