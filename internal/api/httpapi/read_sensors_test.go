package httpapi

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/storage/store/keep"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// sensorCase expects figures for one day, or a refusal that contains a text.
type sensorCase struct {
	call, column string
	expected     figures
	refusal      string
}

func requireSensorCases(t *testing.T, cluster *querytest.Cluster, start int64, cases []sensorCase) {
	t.Helper()
	node := newAPINode(t, cluster, cachedRetention{floors: noFloors})
	for _, test := range cases {
		actual, refusal := newNativeForm(test.call, test.column).ask(node, start, start+daySeconds)
		if !maps.Equal(actual, test.expected) || (refusal == "") != (test.refusal == "") || !strings.Contains(refusal, test.refusal) {
			t.Errorf("%s = %v %s, expected %v %s", test.call, actual, refusal, test.expected, test.refusal)
		}
	}
}

func TestOtherSensorIsResolvedByFarmAndTurbine(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 3, ShardCount: 4})
	const start = historyStart
	writeLine(cluster, "scada,farm=north,turbine=t1", start, "power", 1000)
	writeLine(cluster, "scada,farm=south,turbine=t1", start, "power", 25)
	writeLine(cluster, "scada,farm=south,turbine=t2", start, "power", 30)
	writeLine(cluster, "plc,farm=north,turbine=t1,firmware=1", start-daySeconds, "status", 1, "limit", 1)
	writeLine(cluster, "plc,farm=north,turbine=t1,firmware=2", start, "status", 0, "limit", 1)
	writeLine(cluster, "plc,farm=north,turbine=t1,firmware=3", start+5, "limit", 1)
	writeLine(cluster, "jobs,farm=north,turbine=t1", start, "until", formatEndTime(start+60))
	requireSensorCases(t, cluster, start, []sensorCase{
		{"aggregate?match[]=power&functions=sum&where=status == 0", "sum", figures{"north t1": 1000}, ""},
		{"aggregate?match[]=power&functions=sum&where=status == 7", "sum", nil, ""},
		{"aggregate?match[]=absent&functions=sum&where=Status == 0", "sum", nil, ""},
		{"aggregate?match[]=power&functions=sum&where=limit == 1", "sum", nil, "ambiguous"},
		{"aggregate?match[]=power&functions=sum&where=status == 0&where=Limit == 1", "sum", nil, `where names the sensor \"Limit\"`},
		{`readings?match[]=power{farm="south"}&where=status == 0`, "", nil, `where names the sensor \"status\"`},
		{"aggregate?match[]=power&bin_by=wind&bin_width=1&group_by=", "mean", nil, `bin_by names the sensor \"wind\"`},
		{"states?match[]=status&end_field=until&time_zone=UTC", "seconds", nil, `end_field is \"until\"`},
	})
}

func TestSensorThatHasMovedToAnotherSourceIsRefused(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	const start = historyStart
	for hour := int64(-48); hour < 48; hour++ {
		seconds := start + 3600*hour
		writeLine(cluster, "scada,turbine=t1", seconds, "power", 1)
		writeLine(cluster, "plc,turbine=t1", seconds, "stray", 0, "paused", 1)
		for name, isInScada := range map[string]bool{"earlier": hour < -30, "midday": hour < 12, "late": hour < 23, "returned": hour >= 12} {
			writeLine(cluster, map[bool]string{true: "scada", false: "plc"}[isInScada]+",turbine=t1", seconds, name, 0)
		}
		if hour < 0 || hour >= 12 {
			writeLine(cluster, "scada,turbine=t1", seconds, "paused", 0)
		}
	}
	writeLine(cluster, "scada,turbine=t1", start+3600, "stray", 0)
	const call = "aggregate?match[]=power&functions=sum&"
	cases := []sensorCase{
		{call + `where=earlier{_measurement="plc"} == 0`, "sum", figures{"t1": 24}, ""},
		{call + "where=earlier == 0", "sum", figures{"t1": 24}, ""},
		{call + "where=paused == 0", "sum", figures{"t1": 12}, ""},
		{call + "where=midday == 0&max_gap=30d", "sum", nil, "ambiguous"},
	}
	rollupCases := []sensorCase{{call + "step=10m&bin_width=1&bin_by=earlier", "sum", figures{"t1 bin 0": 24}, ""}}
	for _, name := range []string{"midday", "late", "returned", "stray"} {
		cases = append(cases, sensorCase{call + "where=" + name + " == 0", "sum", nil, "ambiguous"})
		rollupCases = append(rollupCases, sensorCase{call + "step=10m&bin_width=1&bin_by=" + name, "sum", nil, "ambiguous"})
	}
	requireSensorCases(t, cluster, start, append(cases, rollupCases...))
	cluster.Compact()
	cluster.ApplyEverywhere(store.EncodeRetention(historyFloors.Readings, historyFloors.Rollups))
	requireSensorCases(t, cluster, start, rollupCases)
}

func TestEventsAreUnitedByFarmAndTurbine(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 3, ShardCount: 4})
	const start = historyStart
	writeLine(cluster, "events,farm=north,turbine=t1,code=1", start, "kind", "Stop", "category", "Forced", "end", formatEndTime(start+100))
	writeLine(cluster, "events,farm=north,turbine=t1,code=2", start, "kind", "Stop", "end", formatEndTime(start+300))
	writeLine(cluster, "events,farm=north,turbine=t1,code=3", start+2*daySeconds, "kind", "Stop", "category", "Forced")
	writeLine(cluster, "events,farm=south,turbine=t1,code=1", start, "kind", "Stop", "end", formatEndTime(start+20))
	writeLine(cluster, "events,farm=south,turbine=t2,code=1", start, "kind", "Stop", "end", formatEndTime(start+4))
	writeLine(cluster, "events,turbine=t2,code=1", start, "kind", "Stop", "end", formatEndTime(start+5))
	const call = "states?match[]=kind&end_field=end&group_by="
	requireSensorCases(t, cluster, start, []sensorCase{
		{call + `&time_zone=UTC&where=kind == "Stop"`, "seconds", figures{"Stop": 325}, ""},
		{call + `&time_zone=UTC&where=category == "Forced"`, "seconds", figures{"Stop": 100}, ""},
		{call + "&time_zone=UTC&step=month", "seconds", figures{"Stop": 325}, ""},
		{call + "&time_zone=America/New_York&step=month&end_time_zone=UTC", "seconds", figures{"Stop": 325}, ""},
		{call + "&time_zone=America/New_York&step=month", "seconds", nil, "end_time_zone"},
		{"states?match[]=kind&max_gap=1h&end_time_zone=UTC", "seconds", nil, "end_time_zone needs end_field"},
	})
}

func TestExpiredReadingThatCouldChangeAnAnalysisIsRefused(t *testing.T) {
	const stops = "states?match[]=kind&end_field=end&time_zone=UTC&group_by="
	const filtered = "readings?match[]=power&max_gap=3d&where="
	for kept, cases := range map[string][]sensorCase{
		"other": {
			{stops, "seconds", nil, "could last into the range"},
			{stops + `&max_gap=1d&where=kind == "Stop"`, "seconds", figures{"Stop": 600}, ""},
			{filtered + "mode == 0", "", nil, "is not kept"},
			{filtered + "status == 0", "", figures{"north t1": 1}, ""},
		},
		"kind": {{stops, "seconds", nil, "is not kept"}, {stops + "&max_gap=1d", "seconds", nil, "is not kept"}},
		`{__name__=~"kind|end|mode"}`: {
			{stops, "seconds", figures{"Stop": 600}, ""},
			{stops + `&where=category == "Forced"`, "seconds", nil, "is not kept"},
			{filtered + "mode == 0", "", figures{"north t1": 1}, ""},
		},
	} {
		cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
		cluster.ApplyEverywhere(store.EncodeKeep(keep.Declaration{Version: 1, Selectors: []string{kept}}))
		const start = historyFloor + daySeconds
		for _, seconds := range []int64{historyFloor - 3600, historyFloor + 60, start} {
			writeLine(cluster, "events,farm=north,turbine=t1", seconds, "kind", "Stop", "category", "Forced", "end", formatEndTime(seconds+600))
			writeLine(cluster, "scada,farm=north,turbine=t1", seconds, "power", 1, "status", 0)
		}
		writeLine(cluster, "scada,farm=north,turbine=t1", historyFloor-3600, "mode", 0)
		cluster.ApplyEverywhere(store.EncodeRetention(historyFloors.Readings, historyFloors.Rollups))
		requireSensorCases(t, cluster, start, cases)
	}
}

const lateKeptStops = "states?match[]=kind&end_field=end&time_zone=UTC&group_by="

func writeStopAfterTheFloor(cluster *querytest.Cluster) {
	writeLine(cluster, "events,turbine=t1", historyFloor+daySeconds, "kind", "Stop", "end", formatEndTime(historyFloor+daySeconds+600))
}

// newLateKeptLogCluster returns a cluster whose log has lost no event, and is kept since after its first one.
func newLateKeptLogCluster(t *testing.T) *querytest.Cluster {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	cluster.ApplyEverywhere(store.EncodeRetention(historyFloors.Readings, historyFloors.Rollups))
	writeStopAfterTheFloor(cluster)
	cluster.ApplyEverywhere(store.EncodeKeep(keep.Declaration{Version: 1, Selectors: []string{`{_measurement="events"}`}}))
	return cluster
}

func TestEachRemedyForARefusedEventLogWorks(t *testing.T) {
	cluster := newLateKeptLogCluster(t)
	requireSensorCases(t, cluster, historyFloor+daySeconds, []sensorCase{
		{lateKeptStops, "seconds", nil, "export, delete and import an existing log"},
		{lateKeptStops + "&max_gap=1d", "seconds", figures{"Stop": 600}, ""},
	})
	cluster.Delete(`{_measurement="events"}`, row.AllTime)
	writeStopAfterTheFloor(cluster)
	requireSensorCases(t, cluster, historyFloor+daySeconds, []sensorCase{{lateKeptStops, "seconds", figures{"Stop": 600}, ""}})
}

// An expired string leaves no trace, so this log cannot be told from one whose open stop has expired.
func TestKnownIssueIntactEventLogIsRefusedAfterALaterSelector(t *testing.T) {
	node := newAPINode(t, newLateKeptLogCluster(t), cachedRetention{floors: noFloors})
	var result error
	if _, refusal := newNativeForm(lateKeptStops, "seconds").ask(node, historyFloor+daySeconds, historyFloor+2*daySeconds); refusal != "" {
		result = errors.New(refusal)
	}
	knownissue.ExpectFailure(t, result)
}

func TestInfluxQLRefusesKeptReadingsWhoseConditionHasExpired(t *testing.T) {
	cluster := newHistoryCluster(t, 0, true, "power")
	node := newAPINode(t, cluster, cachedRetention{floors: historyFloors, hasKeep: true})
	earlierFloors := store.Floors{Readings: historyStart * 1e9, Rollups: noFloors.Rollups}
	outdatedMaps := []cachedRetention{{floors: noFloors}, {floors: historyFloors}, {floors: noFloors, hasKeep: true}, {floors: earlierFloors, hasKeep: true}}
	for statement, isRefused := range map[string]bool{
		"power FROM scada WHERE status = 0": true, "power FROM scada WHERE status = 0 OR turbine = 't1'": true,
		"power FROM scada WHERE status = 0 ORDER BY time DESC LIMIT 1": false, "power FROM scada WHERE status = 0 LIMIT 1": true,
		"power FROM scada WHERE status = 0 ORDER BY time DESC LIMIT 99999": true, "power FROM scada WHERE status = 7 ORDER BY time DESC LIMIT 1": true,
		"power FROM scada WHERE status = 0 AND farm = 'north' GROUP BY turbine ORDER BY time DESC LIMIT 2": false,
		"power FROM scada WHERE status = 0 GROUP BY farm ORDER BY time DESC LIMIT 1":                       true,
		"wind_speed FROM scada WHERE status = 0":                                                           false, "power FROM scada WHERE power > 0 AND turbine = 't1'": false,
	} {
		if refusal := node.fetchAnswer("/query?q=SELECT "+statement, new(any)); strings.Contains(refusal, "only rollups") != isRefused {
			t.Errorf("SELECT %s has the refusal %q, expected one: %v", statement, refusal, isRefused)
		}
		for _, outdated := range outdatedMaps { // Such a node may also refuse a descending LIMIT that the retained rows would fill.
			refusal := newAPINode(t, cluster, outdated).fetchAnswer("/query?q=SELECT "+statement, new(any))
			if strings.Contains(refusal, "only rollups") != isRefused && (isRefused || !strings.Contains(statement, "DESC")) {
				t.Errorf("with the map %+v, SELECT %s has the refusal %q, expected one: %v", outdated, statement, refusal, isRefused)
			}
		}
	}
}

func TestShardsRefuseARangeBelowTheRollupsFloor(t *testing.T) {
	cluster := newHistoryCluster(t, 0, false)
	cluster.ApplyEverywhere(store.EncodeRetention(historyFloors.Readings, historyFloors.Readings))
	for _, start := range []int64{historyFloors.Readings - 1, historyFloors.Readings} {
		request := query.Request{Selectors: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, row.FieldLabel, "power")}}, Range: segment.From(start), NeedsWholeRange: true}
		err := cluster.Services[0].CheckReadingsRetained(t.Context(), request, noFloors)
		if strings.Contains(fmt.Sprint(err), "retention has removed") != (start < historyFloors.Readings) {
			t.Errorf("the check from %d gave %v, expected a refusal only below %d", start, err, historyFloors.Readings)
		}
	}
}

func TestStepsOfADirectionHaveACircularMean(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	directions, err := store.NewDirections([]string{"vane"})
	if err != nil {
		t.Fatal(err)
	}
	cluster.ApplyEverywhere(store.EncodeDirections(directions))
	for index := range 40 {
		degrees := []int{350, 6}[index%2]
		writeLine(cluster, "scada,turbine=t1", historyStart+int64(30*index),
			"power", 1, "wind_direction", degrees, "vane", degrees, "yaw_motor_current", degrees, "heading", []int{-100, -80}[index%2],
			"azimuth_motor_power", []int{2000, 2100}[index%2], "azimuth_brake_pressure", []int{360, 390}[index/20], "nacelle_position", []int{360, 9999}[index/20])
	}
	const call = "aggregate?match[]=power&functions=count&step=10m&bin_width=30&bin_by="
	cases := []sensorCase{
		{call + "wind_direction", "count", figures{"t1 bin 0": 2}, ""},
		{call + "vane", "count", figures{"t1 bin 0": 2}, ""},
		{call + "heading", "count", figures{"t1 bin -90": 2}, ""},
		{call + "yaw_motor_current", "count", figures{"t1 bin 180": 2}, ""},
		{call + "azimuth_motor_power", "count", figures{"t1 bin 2040": 2}, ""},
		{call + "azimuth_brake_pressure", "count", figures{"t1 bin 360": 1, "t1 bin 390": 1}, ""},
		{call + "nacelle_position", "count", figures{"t1 bin 0": 1, "t1 bin 9990": 1}, ""},
		{"aggregate?match[]=azimuth_motor_power&functions=max&step=10m&bin_width=1&bin_by=power", "max", figures{"t1 bin 1": 2050}, ""},
		{"aggregate?match[]=wind_direction&functions=max&step=10m&bin_width=1&bin_by=power", "max", figures{"t1 bin 1": 358}, ""},
	}
	requireSensorCases(t, cluster, historyStart, cases)
	cluster.Compact()
	cluster.ApplyEverywhere(store.EncodeRetention(historyFloors.Readings, historyFloors.Rollups))
	cluster.Compact()
	requireSensorCases(t, cluster, historyStart, cases)
}
