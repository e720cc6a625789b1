package httpapi

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/storage/store/keep"
)

// The status has moved from scada to plc. Its last reading below the floor holds for the first reading of power.
func TestMovedSensorIsRefusedIfItsLookbackHasExpired(t *testing.T) {
	const call = "aggregate?match[]=power&functions=sum&max_gap=1h&where=status == 0"
	for keptSelector, expected := range map[string]sensorCase{
		`{_measurement="scada"}`:      {call, "sum", nil, "is not kept"},
		`{_measurement=~"scada|plc"}`: {call, "sum", figures{"t1": 24}, ""},
	} {
		cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
		cluster.ApplyEverywhere(store.EncodeKeep(keep.Declaration{Version: 1, Selectors: []string{keptSelector}}))
		for hour := int64(-48); hour < 24; hour++ {
			seconds := historyFloor + 3600*hour
			writeLine(cluster, "scada,turbine=t1", seconds, "power", 1)
			writeLine(cluster, map[bool]string{true: "scada", false: "plc"}[hour < -24]+",turbine=t1", seconds+1800, "status", 0)
		}
		cluster.ApplyEverywhere(store.EncodeRetention(historyFloors.Readings, historyFloors.Rollups))
		requireSensorCases(t, cluster, historyFloor, []sensorCase{expected})
	}
}
