package httpapi

import (
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

func TestSensorThatMovesAwayAndBackIsRefused(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	const start, scada, plc = historyStart, "scada,turbine=t1", "plc,turbine=t1"
	for hour := int64(-48); hour < 48; hour++ {
		seconds := start + 3600*hour
		isMidday := hour >= 6 && hour < 18
		writeLine(cluster, scada, seconds, "power", 1)
		// Each value is whether the series has a reading in scada, and whether in plc.
		for name, isSent := range map[string][2]bool{
			"moved":      {!isMidday, isMidday},
			"text":       {!isMidday, isMidday},
			"overlapped": {!isMidday, hour >= 5 && hour <= 18},
			"brief":      {hour != 9, hour == 9},
			"repeated":   {hour&8 == 0, hour&8 != 0},
			"enclosing":  {hour < -5 || hour > 30, hour >= -5 && hour <= 30},
			"yesterday":  {hour < -12 || hour >= 0, hour >= -12 && hour < 0},
			"forecast":   {!isMidday, true},
			"daily":      {!isMidday, hour%24 == 12 || hour%24 == -12},
			"sparse":     {hour%6 == 0, hour%6 != 0},
			"onchange":   {hour == -20 || hour == 40, hour == 12},
			"unrelated":  {!isMidday, hour == -10},
			"follower":   {!isMidday, isMidday},
		} {
			for index, source := range []string{scada, plc} {
				if isSent[index] && name == "text" {
					writeLine(cluster, source, seconds, name, "run")
				} else if isSent[index] {
					writeLine(cluster, source, seconds, name, 0)
				}
			}
		}
		writeLine(cluster, map[bool]string{false: scada, true: plc}[isMidday], seconds, "energy", 1)
	}
	const call, binned = "aggregate?match[]=power&functions=sum&where=", "&functions=sum&step=10m&bin_width=1&bin_by="
	cases := []sensorCase{
		{call + `text == "run"`, "sum", nil, "ambiguous"},
		{call + "moved == 0&max_gap=1d", "sum", nil, "ambiguous"},
		{call + `moved{_measurement="plc"} == 0`, "sum", figures{"t1": 12}, ""},
		{call + "onchange == 0&max_gap=3d", "sum", figures{"t1": 24}, ""},
	}
	rollupCases := []sensorCase{{`aggregate?match[]=energy{_measurement="scada"}` + binned + "follower", "sum", figures{"t1 bin 0": 12}, ""}}
	for _, name := range []string{"moved", "overlapped", "brief", "repeated", "enclosing"} {
		cases = append(cases, sensorCase{call + name + " == 0", "sum", nil, "ambiguous"})
		rollupCases = append(rollupCases, sensorCase{"aggregate?match[]=power" + binned + name, "sum", nil, "ambiguous"})
	}
	for name, sum := range map[string]float64{"yesterday": 24, "forecast": 12, "daily": 12, "sparse": 4, "unrelated": 12} {
		cases = append(cases, sensorCase{call + name + " == 0", "sum", figures{"t1": sum}, ""})
		rollupCases = append(rollupCases, sensorCase{"aggregate?match[]=power" + binned + name, "sum", figures{"t1 bin 0": sum}, ""})
	}
	requireSensorCases(t, cluster, start, append(cases, rollupCases...))
	node := newAPINode(t, cluster, cachedRetention{floors: noFloors})
	if actual, refusal := newNativeForm(call+"moved == 0", "sum").ask(node, start+12*3600, start+12*3600+60); !strings.Contains(refusal, "ambiguous") {
		t.Errorf("a minute within the gap = %v %s, expected a refusal", actual, refusal)
	}
	cluster.Compact()
	cluster.ApplyEverywhere(store.EncodeRetention(historyFloors.Readings, historyFloors.Rollups))
	requireSensorCases(t, cluster, start, rollupCases)
}
