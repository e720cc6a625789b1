package httpapi

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/value"

	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

const topologyMinutes = 4 * 1440

// sensorTopology lists the sources that power and its status go through. A forecast or a sibling may be added if it is more distant than all of those.
type sensorTopology struct {
	powerSources, statusSources []string
	hasForecast                 bool
	// siblingSources are those of power and status of another inverter.
	siblingSources []string
	// hasLateSibling adds a third inverter, whose power begins 3 hours after its status.
	hasLateSibling bool
	// isSentOnChange makes status irregular and rare, and the max_gap of where a day.
	isSentOnChange bool
}

var sensorTopologies = []sensorTopology{
	{powerSources: []string{"m", "m,owner=b"}, statusSources: []string{"m", "m,owner=b"}},
	{powerSources: []string{"m,owner=a", "m,owner=b"}, statusSources: []string{"m,owner=a", "m,owner=b"}},
	{powerSources: []string{"scada", "m"}, statusSources: []string{"scada", "m"}},
	{powerSources: []string{"m,owner=a", "m,owner=b"}, statusSources: []string{"plc,owner=a", "plc,owner=b"}},
	{powerSources: []string{"m,owner=a", "m,owner=b"}, statusSources: []string{"plc,owner=a", "plc,owner=a"}},
	{powerSources: []string{"m,host=a", "m,host=a"}, statusSources: []string{"plc,host=a", "plc,host=b"}},
	{powerSources: []string{"m,job=a", "m,job=a"}, statusSources: []string{"m,job=a", "m,job=b"}},
	{powerSources: []string{"m", "m"}, statusSources: []string{"m", "plc"}},
	{powerSources: []string{"m", "m"}, statusSources: []string{"plc", "plc,firmware=2"}},
	{powerSources: []string{"m", "n"}, statusSources: []string{"m", "plc"}},
	{powerSources: []string{"m", "m"}, statusSources: []string{"m", "m"}, hasForecast: true},
	{powerSources: []string{"m", "m,owner=b"}, statusSources: []string{"m", "m,owner=b"}, hasForecast: true},
	{powerSources: []string{"m,inverter=a", "m,inverter=a"}, statusSources: []string{"m,inverter=a", "m,inverter=a"}, siblingSources: []string{"m,inverter=b", "m,inverter=b"}},
	{powerSources: []string{"m,inverter=a", "m,inverter=a"}, statusSources: []string{"m,inverter=a", "plc,inverter=a"}, siblingSources: []string{"m,inverter=b", "m,inverter=b"}},
	{powerSources: []string{"m,inverter=a", "m,inverter=a"}, statusSources: []string{"plc,inverter=a", "plc,inverter=a"}, siblingSources: []string{"m,inverter=b", "plc,inverter=b"}},
	{powerSources: []string{"m,inverter=a", "m,inverter=a"}, statusSources: []string{"m,inverter=a", "m,inverter=a"}, siblingSources: []string{"m,inverter=b", "m,inverter=b"}, hasLateSibling: true},
	{powerSources: []string{"m,inverter=a", "m,inverter=a"}, statusSources: []string{"m,inverter=a", "m,inverter=a"}, siblingSources: []string{"m,inverter=b", "m,inverter=b"}, hasLateSibling: true, isSentOnChange: true},
	{powerSources: []string{"m", "m,owner=b"}, statusSources: []string{"m", "m,owner=b"}, isSentOnChange: true},
	{powerSources: []string{"m,owner=a", "m,owner=b"}, statusSources: []string{"m,owner=a", "m,owner=b"}, isSentOnChange: true},
}

// modelReading is a reading of power or status. A status is 0 if it is the turbine's own, and 1 if it is a forecast or a sibling's.
type modelReading struct {
	minute, number int64
	source         string
	// powerSource is that of power at the time of a status.
	powerSource string
}

type topologyHistory struct {
	powers, statuses []modelReading
	changeMinutes    []int64
	// isUndecidable means that an outage beside a forecast begins or ends a series, which has the data of a move.
	isUndecidable bool
	// hasRareMovingSensor means that a status that is sent on change has two sources. A range whose lookback reaches a change of source may be refused.
	hasRareMovingSensor bool
}

// writeTopologyHistory switches between the two sources of topology up to three times. The sensor may have an outage, and the series may be ended.
func writeTopologyHistory(cluster *querytest.Cluster, turbine string, topology sensorTopology, random *rand.Rand) (history topologyHistory) {
	for index := range 1 + random.Int64N(3) {
		history.changeMinutes = append(history.changeMinutes, 1000+1440*index+random.Int64N(800))
	}
	powerPeriod, statusPeriod := []int64{5, 10, 20}[random.IntN(3)], []int64{5, 10, 20}[random.IntN(3)]
	statusOffset, firstIndex, endsSeries := 2*random.Int64N(2), random.IntN(2), random.IntN(3) == 0
	outageStart, outageLength := 400+random.Int64N(topologyMinutes-1600), random.Int64N(2)*random.Int64N(600)
	history.isUndecidable = topology.hasForecast && slices.ContainsFunc(history.changeMinutes, func(change int64) bool {
		return change >= outageStart-20 && change < outageStart+outageLength+20
	})
	history.hasRareMovingSensor = topology.isSentOnChange && topology.statusSources[0] != topology.statusSources[1]
	if history.hasRareMovingSensor { // See TestKnownIssueRareChangeIsMissedIfATagChangesAndReturns.
		history.changeMinutes = history.changeMinutes[:1]
	}
	write := func(source, name string, minute int64, number any) {
		writeLine(cluster, source+",turbine="+turbine, historyStart+60*minute, name, number)
	}
	record := func(readings *[]modelReading, name string, reading modelReading) {
		if last := len(*readings) - 1; endsSeries && last >= 0 && (*readings)[last].source != reading.source {
			write((*readings)[last].source, name, reading.minute, row.FloatValue(math.Float64frombits(value.StaleNaN)))
		}
		write(reading.source, name, reading.minute, int(reading.number))
		*readings = append(*readings, reading)
	}
	var foreignStatuses []modelReading
	for minute := range int64(topologyMinutes) {
		changeCount, _ := slices.BinarySearch(history.changeMinutes, minute)
		index := (firstIndex + changeCount) % 2
		if minute%powerPeriod == 0 {
			record(&history.powers, "power", modelReading{minute, 1, topology.powerSources[index], ""})
		}
		if minute%statusPeriod == statusOffset && (minute < outageStart || minute >= outageStart+outageLength) && (!topology.isSentOnChange || random.IntN(40) == 0) {
			record(&history.statuses, "status", modelReading{minute, 0, topology.statusSources[index], topology.powerSources[index]})
		}
		if minute%10 == 0 && topology.hasForecast {
			record(&foreignStatuses, "status", modelReading{minute, 1, "forecast", ""})
		}
		if minute%10 == 0 && topology.siblingSources != nil {
			write(topology.siblingSources[0], "power", minute, 1)
			record(&foreignStatuses, "status", modelReading{minute, 1, topology.siblingSources[1], ""})
		}
		if minute%10 == 0 && minute >= 1440 && topology.hasLateSibling {
			write("m,inverter=c", "status", minute, 1)
			if minute >= 1440+180 {
				write("m,inverter=c", "power", minute, 1)
			}
		}
	}
	history.statuses = append(history.statuses, foreignStatuses...)
	return history
}

func rankSource(source, other string) int {
	if source == other {
		return 0
	}
	for _, tag := range strings.Split(source, ",")[1:] {
		if name, _, _ := strings.Cut(tag, "="); strings.Contains(other, name+"=") && !strings.Contains(other, tag) {
			return 2
		}
	}
	return 1
}

// topologyQuery selects the minutes from start to before end. With hasSteps it is a bin_by with steps of 20 minutes, and otherwise a where.
type topologyQuery struct {
	start, end, maxGap int64
	hasSteps           bool
}

// countJoined returns the number of readings or steps of powers that have a value among the statuses that isUsed accepts.
func (h *topologyHistory) countJoined(query topologyQuery, isUsed func(power, status modelReading) bool) float64 {
	joined := map[modelReading]bool{}
	for _, power := range h.powers {
		if power.minute < query.start || power.minute >= query.end {
			continue
		}
		first, last, key := power.minute-query.maxGap, power.minute, power
		if query.hasSteps {
			key.minute = power.minute / 20 * 20
			first, last = key.minute, key.minute+19
		}
		if slices.ContainsFunc(h.statuses, func(status modelReading) bool {
			return status.minute >= first && status.minute <= last && isUsed(power, status)
		}) {
			joined[key] = true
		}
	}
	return float64(len(joined))
}

// chooseByRange returns, for each source of power, the closest source with a status for the range, as release 0.6.0 chose it.
func (h *topologyHistory) chooseByRange(query topologyQuery) (choices map[string]string, isAmbiguous bool) {
	powerSources, statusSources, choices := map[string]bool{}, map[string]bool{}, map[string]string{}
	for _, power := range h.powers {
		powerSources[power.source] = true
	}
	for _, status := range h.statuses {
		if status.minute >= query.start-query.maxGap && status.minute < query.end {
			statusSources[status.source] = true
		}
	}
	for source := range powerSources {
		ranked := slices.SortedFunc(maps.Keys(statusSources), func(a, b string) int { return rankSource(source, a) - rankSource(source, b) })
		if len(ranked) > 0 {
			choices[source] = ranked[0]
		}
		isAmbiguous = isAmbiguous || len(ranked) > 1 && rankSource(source, ranked[0]) == rankSource(source, ranked[1])
	}
	return choices, isAmbiguous
}

// hasRecentStatus reports whether the turbine's own status has a reading in the hour up to power.
func (h *topologyHistory) hasRecentStatus(power modelReading) bool {
	return slices.ContainsFunc(h.statuses, func(status modelReading) bool {
		return status.number == 0 && status.minute <= power.minute && status.minute > power.minute-60
	})
}

// check accepts the exact count, and a refusal only if the choice by range misses a status or takes a foreign one.
// A value need not outlast a change of power's source within an hour of the latest status.
func (h *topologyHistory) check(t *testing.T, node apiNode, turbine string, query topologyQuery) {
	t.Helper()
	call := fmt.Sprintf(`aggregate?match[]=power{turbine="%s",inverter!~"b|c"}&functions=count&group_by=turbine&`, turbine)
	expectedKey := turbine
	if query.hasSteps {
		call, expectedKey = call+"step=20m&bin_width=1&bin_by=status", turbine+" bin 0"
	} else if call += "where=status >= 0"; query.maxGap > 0 {
		call += fmt.Sprintf("&max_gap=%dm", query.maxGap)
	}
	greatest := h.countJoined(query, func(_, status modelReading) bool { return status.number == 0 })
	least := h.countJoined(query, func(power, status modelReading) bool {
		return status.number == 0 && !slices.ContainsFunc(h.changeMinutes, func(change int64) bool {
			return (power.minute <= change) != (status.minute <= change) && (query.hasSteps || h.hasRecentStatus(power)) && slices.ContainsFunc(h.powers, func(other modelReading) bool { return other.source != power.source })
		})
	})
	choices, isAmbiguous := h.chooseByRange(query)
	chosen := h.countJoined(query, func(power, status modelReading) bool { return choices[power.source] == status.source })
	foreign := h.countJoined(query, func(power, status modelReading) bool {
		return choices[power.source] == status.source && status.number != 0
	})
	hasMoved := slices.ContainsFunc(h.statuses, func(status modelReading) bool {
		return status.number == 0 && status.minute >= query.start-query.maxGap && status.minute < query.end && choices[status.powerSource] != status.source
	})
	mustAnswer := !h.isUndecidable && !isAmbiguous && !hasMoved && foreign == 0 && chosen >= least
	if h.hasRareMovingSensor && slices.ContainsFunc(h.changeMinutes, func(change int64) bool { return change >= query.start-query.maxGap && change < query.end }) {
		mustAnswer = false
	}
	actual, refusal := newNativeForm(call, "count").ask(node, historyStart+60*query.start, historyStart+60*query.end)
	count := actual[expectedKey]
	if mustAnswer {
		greatest = chosen
	}
	if delete(actual, expectedKey); refusal == "" && (count < least || count > greatest || len(actual) > 0) || refusal != "" && (mustAnswer || !strings.Contains(refusal, "ambiguous")) {
		t.Errorf("%+v with changes at %v = %v %v %s, expected %v to %v; an answer is required: %v", query, h.changeMinutes, count, actual, refusal, least, greatest, mustAnswer)
	}
}

// SENSORLOG_TEST_TOPOLOGY_SEEDS sets the number of random histories of each topology.
func TestSensorOfARandomTopologyIsExactOrRefused(t *testing.T) {
	seedCount, _ := strconv.Atoi(os.Getenv("SENSORLOG_TEST_TOPOLOGY_SEEDS"))
	for seed := range uint64(max(seedCount, 3)) {
		for index, topology := range sensorTopologies {
			t.Run(fmt.Sprintf("seed%d/topology%d", seed, index), func(t *testing.T) {
				cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
				random := rand.New(rand.NewPCG(seed, uint64(index)))
				history := writeTopologyHistory(cluster, "t1", topology, random)
				node := newAPINode(t, cluster, cachedRetention{floors: noFloors})
				ranges := [][2]int64{{0, topologyMinutes}}
				for range 6 {
					start := 20 * random.Int64N(topologyMinutes/20)
					ranges = append(ranges, [2]int64{start, start + 20*(1+random.Int64N(50))})
				}
				for _, change := range history.changeMinutes {
					ranges = append(ranges, [2]int64{change/20*20 - 20*random.Int64N(10), change/20*20 + 20 + 20*random.Int64N(10)})
				}
				for _, times := range ranges {
					maxGap := 20 * random.Int64N(2)
					if topology.isSentOnChange {
						maxGap = 1440
					}
					history.check(t, node, "t1", topologyQuery{start: times[0], end: times[1], maxGap: maxGap})
					history.check(t, node, "t1", topologyQuery{start: times[0], end: times[1], hasSteps: true})
				}
				cluster.Compact()
				cluster.ApplyEverywhere(store.EncodeRetention((historyStart+3*daySeconds)*1e9, historyFloors.Rollups))
				for _, times := range ranges {
					history.check(t, node, "t1", topologyQuery{start: times[0], end: times[1], hasSteps: true})
				}
			})
		}
	}
}

func TestOnlyASuccessorReplacesASensorThatStoppedLongAgo(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	for hour := int64(-40 * 24); hour < 24; hour++ {
		seconds := historyStart + 3600*hour
		writeLine(cluster, "scada,turbine=t1", seconds, "power", 1)
		writeLine(cluster, "forecast,turbine=t1", seconds, "failed", 0, "accompanied", 1)
		if hour < -20*24 {
			writeLine(cluster, "scada,turbine=t1", seconds, "failed", 0, "overlapped", 0, "accompanied", 0, "paused", 0)
		}
		if hour >= -22*24 {
			writeLine(cluster, "plc,turbine=t1", seconds, "overlapped", 0, "accompanied", 0)
		}
		if hour >= -20*24 && hour < -1 {
			writeLine(cluster, "plc,turbine=t1", seconds, "paused", 0)
		}
		if hour >= -10*24 {
			writeLine(cluster, "forecast,turbine=t1", seconds, "paused", 0)
		}
	}
	const call = "aggregate?match[]=power&functions=sum&where="
	requireSensorCases(t, cluster, historyStart, []sensorCase{
		{call + "overlapped == 0", "sum", figures{"t1": 24}, ""},
		{call + "accompanied == 0", "sum", figures{"t1": 24}, ""},
		{call + "failed == 0", "sum", nil, "ambiguous"},
		{call + "paused == 0", "sum", nil, "ambiguous"},
	})
}

// A turbine is a value of the shard key within one farm, so these sources count as two turbines.
func TestKnownIssueSensorIsLostIfOnlySomeSourcesChangeTheirFarm(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	for hour := range int64(24) {
		writeLine(cluster, fmt.Sprintf("scada,farm=f%d,turbine=t1", hour/12), historyStart+3600*hour, "power", 1)
		writeLine(cluster, "plc,farm=f0,turbine=t1", historyStart+3600*hour, "status", 0)
	}
	node := newAPINode(t, cluster, cachedRetention{floors: noFloors})
	actual, refusal := newNativeForm("aggregate?match[]=power&functions=sum&group_by=turbine&where=status == 0", "sum").ask(node, historyStart, historyStart+daySeconds)
	var result error
	if refusal == "" && actual["t1"] != 24 {
		result = fmt.Errorf("the sum is %v, expected 24 or a refusal", actual)
	}
	knownissue.ExpectFailure(t, result)
}
