package retention

import (
	"context"
	"encoding/binary"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/transport"
)

const (
	clockPath    = "/retention/v1/clock"
	clockTimeout = 2 * time.Second
	// maxClockSkew is the greatest difference between clocks that agree.
	maxClockSkew = time.Hour
)

// A ClockReader returns the wall clock time of a node.
type ClockReader func(context.Context, topology.NodeID) (time.Time, error)

// ServeClock lets peers read this node's clock, and returns a reader of any node's.
func ServeClock(peers *transport.Transport) ClockReader {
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

// readAgreedTime returns the earliest clock of a majority of nodes whose clocks agree. No minority can move it
// beyond a correct clock, or hold it back by more than maxClockSkew.
func readAgreedTime(ctx context.Context, nodes []topology.NodeID, readClock ClockReader) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, clockTimeout)
	defer cancel()
	clocks := make([]time.Time, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() {
			if clock, err := readClock(ctx, node); err == nil {
				clocks[index] = clock.UTC()
			}
		})
	}
	calls.Wait()
	clocks = slices.DeleteFunc(clocks, time.Time.IsZero)
	slices.SortFunc(clocks, time.Time.Compare)
	majority := len(nodes)/2 + 1
	for first := len(clocks) - majority; first >= 0; first-- {
		if clocks[first+majority-1].Sub(clocks[first]) <= maxClockSkew {
			return clocks[first], nil
		}
	}
	err := fmt.Errorf("retention needs %d of the metadata group's %d clocks to agree within %v, but the reachable ones show %v",
		majority, len(nodes), maxClockSkew, clocks)
	if len(clocks) < len(nodes) {
		err = missingClockError{err}
	}
	return time.Time{}, err
}
