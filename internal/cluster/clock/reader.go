package clock

import (
	"context"
	"encoding/binary"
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
		_ = binary.Write(response, binary.LittleEndian, time.Now().Unix()) // The caller detects a truncated reply.
	}))
	return func(ctx context.Context, node topology.NodeID) (time.Time, error) {
		reply, err := peers.Call(ctx, node, clockPath, nil)
		if err != nil {
			return time.Time{}, err
		}
		defer reply.Close()
		var seconds int64
		err = binary.Read(reply, binary.LittleEndian, &seconds)
		return time.Unix(seconds, 0), err
	}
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
		if !answer.receiveTime.IsZero() { // Like the clocks, the advance has whole seconds.
			clocks = append(clocks, answer.clock.Add(time.Since(answer.receiveTime).Truncate(time.Second)))
		}
	}
	slices.SortFunc(clocks, time.Time.Compare)
	return clocks
}
