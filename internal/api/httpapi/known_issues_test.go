package httpapi

import (
	"fmt"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// checkGaps examines only gaps that are longer than maxSensorDelay.
func TestKnownIssueBriefMoveOfASensorOmitsThatTime(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	for index := range int64(24) {
		seconds := historyStart + 600*index
		writeLine(cluster, "scada,turbine=t1", seconds, "power", 1, "unmoved", 0)
		source := "scada,turbine=t1"
		if index >= 6 && index < 9 {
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
