package retention

import (
	"context"
	"errors"
	"math"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapsync"
)

// unreachableCluster has no metadata group to read from.
type unreachableCluster struct{ *testCluster }

func (unreachableCluster) ReadMap(context.Context, mapsync.ReadLevel) (*clustermap.Map, error) {
	return nil, errors.New("unreachable")
}

func TestConfirmedWriteFloorReflectsAMissedSelector(t *testing.T) {
	c := newTestCluster(t, 3)
	readingsFloor := c.setPeriod(t, 10).Readings.Floor.UnixNano()
	requireFloor := func(expected int64) {
		t.Helper()
		if actual := c.service.ConfirmWriteFloor(); actual != expected {
			t.Fatalf("ConfirmWriteFloor() = %d, expected %d", actual, expected)
		}
	}
	requireFloor(readingsFloor)
	outdated := c.service.current.Load()
	c.clusterMap.Records[RecordKey] = outdated.replaceKeep([]string{"power"}, noon).encode()
	requireFloor(math.MinInt64)

	c.service.current.Store(outdated)
	c.service.config.Cluster = unreachableCluster{c}
	requireFloor(math.MinInt64)
}
