package controller

import (
	"errors"
	"maps"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapupdate"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement/placementtest"
	"github.com/juniper-grid/sensorlog/internal/sys/fatal/fataltest"
)

func TestQueuedChangesShareOneVersion(t *testing.T) {
	for _, commitErr := range []error{nil, errors.New("outcome unknown")} {
		current := placementtest.NewMap(3, 1, 1, 1)
		var written []*clustermap.Map
		writer := mapWriter{loadMap: func() *clustermap.Map { return current }, commitMap: func(next *clustermap.Map) error {
			written = append(written, next)
			return commitErr
		}}
		swap := func(key, value string) func(*clustermap.Map) error {
			return func(next *clustermap.Map) error {
				return mapupdate.Request{SwapRecord: &mapupdate.RecordSwap{Key: key, Next: value}}.Apply(next, nil)
			}
		}
		invalid := &queuedChange{apply: func(next *clustermap.Map) error {
			next.Groups = nil
			return nil
		}}
		conflicting := &queuedChange{apply: swap("a", "2")}
		writer.queue = []*queuedChange{{apply: swap("a", "1")}, invalid, conflicting}
		err := writer.update(swap("b", "3"))
		if !errors.Is(err, commitErr) || invalid.err == nil || errors.Is(conflicting.err, mapupdate.ErrRecordConflict) != (commitErr == nil) {
			t.Fatalf("with commit error %v, the changes gave %v, %v and %v", commitErr, invalid.err, conflicting.err, err)
		}
		expected := map[string]string{"a": "1", "b": "3"}
		if len(written) != 1 || written[0].Version != current.Version+1 || !maps.Equal(written[0].Records, expected) {
			t.Fatalf("wrote %+v, expected one map with records %v", written, expected)
		}
		_ = writer.update(swap("c", "4"))
		if written[1].Version != current.Version+2 {
			t.Fatalf("the next write has version %d, expected %d", written[1].Version, current.Version+2)
		}
	}
}

func TestPanicInAnUpdateEndsTheProcess(t *testing.T) {
	fataltest.RequireExit(t, func() {
		writer := mapWriter{loadMap: func() *clustermap.Map { return placementtest.NewMap(3, 1, 1, 1) }}
		_ = writer.update(func(*clustermap.Map) error { panic("in a change") })
	})
}
