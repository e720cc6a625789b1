package httpapi

import (
	"fmt"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// hourlySeries has value in each hour from start to before end, relative to historyStart.
type hourlySeries struct {
	source, name string
	value        int
	start, end   int64
}

// historyCase counts the readings of selector with status == 0 in the hours from start to before end.
type historyCase struct {
	series           []hourlySeries
	selector, maxGap string
	start, end       int64
	expected         float64
	isRefusalAllowed bool
}

func writeHourlySeries(cluster *querytest.Cluster, series ...hourlySeries) {
	for _, current := range series {
		for hour := current.start; hour < current.end; hour++ {
			writeLine(cluster, current.source+",turbine=t1", historyStart+3600*hour, current.name, current.value)
		}
	}
}

func (c historyCase) checkCount(t *testing.T, cluster *querytest.Cluster) error {
	call := "aggregate?match[]=" + c.selector + "&functions=count&group_by=turbine&where=status == 0"
	if c.maxGap != "" {
		call += "&max_gap=" + c.maxGap
	}
	node := newAPINode(t, cluster, cachedRetention{floors: noFloors})
	actual, refusal := newNativeForm(call, "count").ask(node, historyStart+3600*c.start, historyStart+3600*c.end)
	var count float64
	for _, figure := range actual {
		count += figure
	}
	if refusal == "" && count == c.expected || c.isRefusalAllowed && strings.Contains(refusal, "ambiguous") {
		return nil
	}
	return fmt.Errorf("%s = %v %s, expected %v; a refusal is allowed: %v", call, actual, refusal, c.expected, c.isRefusalAllowed)
}

func (c historyCase) writeAndCheck(t *testing.T) error {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	writeHourlySeries(cluster, c.series...)
	return c.checkCount(t, cluster)
}

func TestSensorOfAFixedHistoryIsExactOrRefused(t *testing.T) {
	const first, second = "m,unit=a", "m,unit=b"
	for name, test := range map[string]historyCase{
		"value is held across a changed tag": {
			series:   []hourlySeries{{first, "power", 1, 0, 48}, {second, "power", 1, 48, 96}, {first, "status", 0, 20, 21}, {second, "status", 1, 90, 91}},
			selector: "power", maxGap: "30d", start: 60, end: 80, expected: 20,
		},
		"value is held across an added tag": {
			series:   []hourlySeries{{"m", "power", 1, 0, 48}, {second, "power", 1, 48, 96}, {"m", "status", 0, 20, 21}, {second, "status", 1, 90, 91}},
			selector: "power", maxGap: "30d", start: 60, end: 96, expected: 30, isRefusalAllowed: true,
		},
		"value is held in another source with power": {
			series:   []hourlySeries{{"m", "power", 1, 0, 50}, {"m", "power", 1, 51, 96}, {"plc", "power", 1, 0, 96}, {"m", "status", 0, 20, 21}, {"plc", "status", 1, 50, 51}},
			selector: `power{_measurement="m"}`, maxGap: "30d", start: 40, end: 96, expected: 10, isRefusalAllowed: true,
		},
		"new sibling lacks the first selected field": {
			series:   []hourlySeries{{first, "power", 1, 0, 96}, {first, "temp", 1, 0, 96}, {first, "status", 1, 0, 40}, {second, "temp", 1, 50, 96}, {second, "status", 0, 50, 96}},
			selector: `{__name__=~"power|temp",unit="a"}`, start: 60, end: 96,
		},
		"new sibling sends status before power": {
			series:   []hourlySeries{{first, "power", 1, 0, 96}, {first, "status", 1, 0, 40}, {second, "power", 1, 53, 96}, {second, "status", 0, 50, 96}},
			selector: `power{unit="a"}`, start: 48, end: 96,
		},
		"tag changes for status before power": {
			series:   []hourlySeries{{first, "power", 1, 0, 53}, {first, "status", 0, 0, 40}, {second, "power", 1, 53, 96}, {second, "status", 0, 40, 96}},
			selector: "power", start: 48, end: 96, expected: 48,
		},
		"sensor fails beside a sibling whose power has failed": {
			series:   []hourlySeries{{first, "power", 1, 0, 96}, {first, "status", 0, 0, 90}, {second, "power", 1, 0, 70}, {second, "status", 0, 0, 96}},
			selector: `power{unit="a"}`, end: 96, expected: 90,
		},
		"sibling trips and its status is held": {
			series:   []hourlySeries{{first, "power", 1, 0, 96}, {first, "status", 0, 40, 41}, {second, "power", 1, 0, 50}, {second, "status", 1, 50, 51}},
			selector: `power{unit="a"}`, maxGap: "1d", start: 60, end: 80, expected: 5,
		},
		"sibling sends status in another measurement without power": {
			series: []hourlySeries{
				{first, "power", 1, 0, 96}, {"plc,unit=a", "status", 0, 10, 11},
				{second, "power", 1, 0, 40}, {second, "power", 1, 60, 96}, {"plc,unit=b", "status", 1, 50, 51},
			},
			selector: `power{unit="a"}`, maxGap: "1d", end: 96, expected: 25,
		},
		"value is held across a changed tag of a sparse source": {
			series:   []hourlySeries{{first, "power", 1, 20, 21}, {second, "power", 1, 48, 96}, {first, "status", 0, 20, 21}, {second, "status", 1, 90, 91}},
			selector: `power{unit="b"}`, maxGap: "30d", start: 40, end: 80, expected: 32,
		},
		"value is held across a changed tag with an overlap": {
			series:   []hourlySeries{{first, "power", 1, 0, 60}, {second, "power", 1, 48, 96}, {first, "status", 0, 20, 21}, {second, "status", 1, 90, 91}},
			selector: `power{unit="b"}`, maxGap: "30d", start: 40, end: 80, expected: 32,
		},
		"range contains a changed tag with an overlap": {
			series:   []hourlySeries{{first, "power", 1, 0, 300}, {first, "status", 0, 0, 280}, {second, "status", 0, 250, 300}},
			selector: "power", start: 270, end: 300, expected: 30, isRefusalAllowed: true,
		},
		"range follows a changed tag with a long overlap": {
			series:   []hourlySeries{{first, "power", 1, 0, 300}, {first, "status", 0, 0, 280}, {second, "status", 0, 10, 300}},
			selector: "power", start: 285, end: 300, expected: 15, isRefusalAllowed: true,
		},
		"range follows a move with an overlap": {
			series:   []hourlySeries{{"m", "power", 1, 0, 96}, {"m", "status", 0, 0, 50}, {"plc", "status", 0, 40, 96}},
			selector: "power", start: 52, end: 96, expected: 44,
		},
	} {
		if err := test.writeAndCheck(t); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestRecentOutageBesideAForecastReadsNoOldSegment(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	writeHourlySeries(cluster, hourlySeries{"m", "power", 1, -240, -96}, hourlySeries{"m", "status", 0, -240, -96}, hourlySeries{"forecast", "status", 0, -240, -96})
	cluster.Compact()
	for minute := int64(-96 * 60); minute < 1440; minute += 10 {
		writeLine(cluster, "m,turbine=t1", historyStart+60*minute, "power", 1)
		writeLine(cluster, "forecast,turbine=t1", historyStart+60*minute, "status", 0)
		if minute < 580 || minute >= 740 {
			writeLine(cluster, "m,turbine=t1", historyStart+60*minute, "status", 0)
		}
	}
	var err error
	if readCount := cluster.CountDiskReads(func() { err = historyCase{selector: "power", start: 10, end: 12}.checkCount(t, cluster) }); err != nil || readCount > 0 {
		t.Errorf("the query made %d disk reads with the error %v, expected none", readCount, err)
	}
}

func TestSensorInEverySelectedRowNeedsNoComparisonOfSources(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	for code := range 400 {
		source := fmt.Sprintf("alarm,code=c%d", code)
		writeHourlySeries(cluster, hourlySeries{source, "duration", 1, 0, 2}, hourlySeries{source, "status", 0, 0, 2})
	}
	allocationCount := testing.AllocsPerRun(1, func() {
		if err := (historyCase{selector: `duration{code="c1"}`, end: 24, expected: 2}).checkCount(t, cluster); err != nil {
			t.Error(err)
		}
	})
	// Each of the 160,000 pairs of sources would take an allocation.
	if allocationCount > 40_000 {
		t.Errorf("the query of one of 400 sources made %v allocations, expected at most 40,000", allocationCount)
	}
}

func TestKnownIssueForeignSeriesThatBeginsNearTheEndOfASensorReplacesIt(t *testing.T) {
	for name, foreign := range map[string]hourlySeries{"component": {"m,unit=b", "status", 0, 60, 96}, "forecast": {"forecast", "status", 0, 30, 96}} {
		t.Run(name, func(t *testing.T) {
			knownissue.ExpectFailure(t, historyCase{
				series:   []hourlySeries{{"m,unit=a", "power", 1, 0, 96}, {"m,unit=a", "status", 1, 0, 40}, foreign},
				selector: "power", start: 70, end: 96, isRefusalAllowed: true,
			}.writeAndCheck(t))
		})
	}
}

// A deletion removes the readings and the rollups, as their expiry does.
func TestKnownIssueForecastReplacesAFailedSensorWithoutRemainingData(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	writeHourlySeries(cluster, hourlySeries{"m", "power", 1, 0, 96}, hourlySeries{"m", "status", 1, 0, 40}, hourlySeries{"forecast", "status", 0, 0, 96})
	cluster.Delete(`{turbine="t1"}`, row.TimeRange{Min: historyStart * 1e9, Max: (historyStart + 2*daySeconds) * 1e9})
	knownissue.ExpectFailure(t, historyCase{selector: "power", start: 70, end: 96, isRefusalAllowed: true}.checkCount(t, cluster))
}

func TestKnownIssueForecastOfTheSameRankFillsAnOutage(t *testing.T) {
	knownissue.ExpectFailure(t, historyCase{
		series:   []hourlySeries{{"m", "power", 1, 0, 96}, {"mast", "status", 1, 0, 40}, {"mast", "status", 1, 60, 96}, {"forecast", "status", 0, 0, 96}},
		selector: "power", start: 45, end: 55, isRefusalAllowed: true,
	}.writeAndCheck(t))
}

func TestKnownIssueFailedSensorBesideAnotherComponentIsRefused(t *testing.T) {
	knownissue.ExpectFailure(t, historyCase{
		series:   []hourlySeries{{"m,unit=a", "power", 1, 0, 96}, {"m,unit=a", "status", 0, 0, 90}, {"m,unit=b", "status", 0, 0, 96}},
		selector: "power", end: 96, expected: 90,
	}.writeAndCheck(t))
}

// The event of hour 60 lacks the sensor, and follows an event of another code.
func TestKnownIssueAlarmLogWithALongMaxGapIsRefused(t *testing.T) {
	const first, second = "m,code=a", "m,code=b"
	knownissue.ExpectFailure(t, historyCase{
		series:   []hourlySeries{{first, "power", 1, 0, 3}, {first, "status", 0, 0, 3}, {first, "power", 1, 60, 61}, {second, "power", 1, 50, 51}, {second, "status", 0, 50, 51}},
		selector: "power", maxGap: "1d", end: 96, expected: 4,
	}.writeAndCheck(t))
}

func TestKnownIssueRareChangesOfAnotherComponentAreRefused(t *testing.T) {
	knownissue.ExpectFailure(t, historyCase{
		series:   []hourlySeries{{"m,unit=a", "power", 1, 0, 96}, {"m,unit=a", "status", 0, 50, 51}, {"m,unit=b", "status", 1, 70, 71}},
		selector: "power", maxGap: "2d", start: 60, end: 96, expected: 36,
	}.writeAndCheck(t))
}

// The status that owner b sends in hour 24 holds until hour 60, but owner a's power takes that of hour 10.
func TestKnownIssueRareChangeIsMissedIfATagChangesAndReturns(t *testing.T) {
	const first, second = "m,owner=a", "m,owner=b"
	knownissue.ExpectFailure(t, historyCase{
		series: []hourlySeries{
			{first, "power", 1, 0, 24}, {second, "power", 1, 24, 48}, {first, "power", 1, 48, 96},
			{first, "status", 0, 10, 11}, {second, "status", 1, 24, 25}, {first, "status", 0, 60, 61}, {first, "status", 0, 90, 91},
		},
		selector: "power", maxGap: "3d", end: 96, expected: 50, isRefusalAllowed: true,
	}.writeAndCheck(t))
}
