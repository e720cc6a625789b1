package retention

import (
	"context"
	"fmt"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clock"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// maxClockSkew is the greatest difference between clocks that agree.
const maxClockSkew = time.Hour

// readAgreedTime returns the earliest clock of a majority of nodes whose clocks agree. No minority can move it
// beyond a correct clock, or hold it back by more than maxClockSkew.
func readAgreedTime(ctx context.Context, nodes []topology.NodeID, readClock clock.Reader) (time.Time, error) {
	clocks := readClock.ReadAll(ctx, nodes)
	for index := range clocks {
		clocks[index] = clocks[index].Truncate(time.Second)
	}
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
