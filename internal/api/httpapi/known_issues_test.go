package httpapi

import (
	"fmt"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// checkSensorUnmoved looks only before the first and after the last reading of the chosen series.
func TestKnownIssueSensorThatMovesAwayAndBackOmitsThatTime(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	for hour := range int64(24) {
		seconds := historyStart + 3600*hour
		writeLine(cluster, "scada,turbine=t1", seconds, "power", 1, "unmoved", 0)
		source := "scada,turbine=t1"
		if hour >= 6 && hour < 18 {
			source = "plc,turbine=t1"
		}
		writeLine(cluster, source, seconds, "status", 0)
	}
	const call = "aggregate?match[]=power&functions=sum&where="
	requireSensorCases(t, cluster, historyStart, []sensorCase{{call + "unmoved == 0", "sum", figures{"t1": 24}, ""}})
	node := newAPINode(t, cluster, cachedRetention{floors: noFloors})
	var result error
	if actual, refusal := newNativeForm(call+"status == 0", "sum").ask(node, historyStart, historyStart+daySeconds); refusal == "" && actual["t1"] != 24 {
		result = fmt.Errorf("the sum is %v, expected 24 or a refusal", actual)
	}
	knownissue.ExpectFailure(t, result)
}
