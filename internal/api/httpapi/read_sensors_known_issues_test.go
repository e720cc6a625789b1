package httpapi

import (
	"fmt"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// expectWrongFigure asks call for the first day, and expects neither a refusal nor the given figure.
func expectWrongFigure(t *testing.T, cluster *querytest.Cluster, call, column, key string, expected float64) {
	t.Helper()
	node := newAPINode(t, cluster, cachedRetention{floors: noFloors})
	actual, refusal := newNativeForm(call, column).ask(node, historyStart, historyStart+daySeconds)
	var result error
	if refusal == "" && actual[key] != expected {
		result = fmt.Errorf("%s = %v, expected %v for %q, or a refusal", call, actual, expected, key)
	}
	knownissue.ExpectFailure(t, result)
}

func TestKnownIssueSmallQuantityWithTheNameOfADirectionHasACircularMean(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	for index, pressure := range []int{0, 200} {
		writeLine(cluster, "scada,turbine=t1", historyStart+int64(index), "power", 1, "azimuth_brake_pressure", pressure)
	}
	expectWrongFigure(t, cluster, "aggregate?match[]=azimuth_brake_pressure&functions=max&step=10m&bin_width=1&bin_by=power", "max", "t1 bin 1", 100)
}

func TestKnownIssueSparseQuantityWithTheNameOfADirectionLosesItsBinOf360(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	for index, watts := range []int{360, 900} {
		writeLine(cluster, "scada,turbine=t1", historyStart+int64(index), "power", 1, "azimuth_motor_power", watts)
	}
	expectWrongFigure(t, cluster, "aggregate?match[]=power&functions=count&bin_width=30&bin_by=azimuth_motor_power", "count", "t1 bin 360", 1)
}

// Both sources send status in the first two hours, and only plc does from hour 12 to 14.
func TestKnownIssueTemporaryMoveToAConcurrentSourceIsOmitted(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	for minute := range int64(1440) {
		timestamp, isMoved := historyStart+60*minute, minute/120 == 6
		writeLine(cluster, "scada,turbine=t1", timestamp, "power", 1)
		if !isMoved {
			writeLine(cluster, "scada,turbine=t1", timestamp, "status", 0)
		}
		if isMoved || minute < 120 {
			writeLine(cluster, "plc,turbine=t1", timestamp, "status", 0)
		}
	}
	expectWrongFigure(t, cluster, "aggregate?match[]=power&functions=sum&where=status == 0", "sum", "t1", 1440)
}
