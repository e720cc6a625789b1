package httpapi

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// A question has forms that must give equal figures.
type question struct {
	// isAdditive means that the figures of adjoining ranges add up, if they meet at a multiple of 10 minutes.
	isAdditive bool
	// comparesKeysOnly is for forms that agree only in which figures exist.
	comparesKeysOnly bool
	forms            []questionForm
}

const (
	nativeGroups   = "&group_by=farm,turbine,inverter"
	influxQLGroups = " GROUP BY farm, turbine, inverter"
	stopsCall      = `states?match[]=kind&end_field=end&where=kind == "Stop"&group_by=farm,turbine`
)

var countQuestion = question{isAdditive: true, forms: []questionForm{
	newNativeForm("aggregate?match[]=power&functions=count"+nativeGroups, "count"),
	newNativeForm("aggregate?match[]=power&functions=count&step=1h", "count"),
	newNativeForm("aggregate?match[]=power&functions=count,p50&step=7m", "count"),
	newInfluxQLForm("SELECT count(power) FROM scada WHERE $range" + influxQLGroups),
	newInfluxQLForm("SELECT count(power::float) FROM scada WHERE $range" + influxQLGroups),
	newInfluxQLForm("SELECT count(power) FROM (SELECT power FROM scada) WHERE $range" + influxQLGroups),
	newPromQLForm("sum by (farm, turbine, inverter) (count_over_time(power[$range]))"),
}}

var questions = []question{
	countQuestion,
	{forms: []questionForm{
		newNativeForm("aggregate?match[]=power&functions=max"+nativeGroups, "max"),
		newNativeForm("aggregate?match[]=power&functions=p100"+nativeGroups, "p100"),
		newInfluxQLForm("SELECT max(power) FROM scada WHERE $range" + influxQLGroups),
		newInfluxQLForm("SELECT percentile(power, 100) FROM scada WHERE $range" + influxQLGroups),
		newPromQLForm("max by (farm, turbine, inverter) (max_over_time(power[$range]))"),
	}},
	{forms: []questionForm{
		newNativeForm("aggregate?match[]=power&functions=last"+nativeGroups, "last"),
		newInfluxQLForm("SELECT last(power) FROM scada WHERE $range" + influxQLGroups),
		newInfluxQLForm("SELECT power FROM scada WHERE $range" + influxQLGroups + " ORDER BY time DESC LIMIT 1"),
	}},
	{isAdditive: true, forms: []questionForm{
		newNativeForm("aggregate?match[]=wind_speed{_measurement=\"scada\"}&functions=count&where=status == 0"+nativeGroups, "count"),
		newNativeForm("readings?match[]=wind_speed{_measurement=\"scada\"}&where=status == 0", ""),
		newInfluxQLForm("SELECT count(wind_speed) FROM scada WHERE status = 0 AND $range" + influxQLGroups),
	}},
	{isAdditive: true, forms: []questionForm{
		newNativeForm("aggregate?match[]=power&functions=sum&where=status == 1"+nativeGroups, "sum"),
		newInfluxQLForm("SELECT sum(power) FROM scada WHERE status = 1 AND $range" + influxQLGroups),
	}},
	{isAdditive: true, forms: []questionForm{
		newNativeForm(`aggregate?match[]=wind_speed&functions=count&where=mode == "run"&max_gap=6h`, "count"),
		newNativeForm(`readings?match[]=wind_speed&where=mode == "run"&max_gap=6h`, ""),
	}},
	{isAdditive: true, forms: []questionForm{
		newNativeForm("aggregate?match[]=power&functions=sum&bin_by=wind_speed&bin_width=2&step=10m"+nativeGroups, "sum"),
		newNativeForm(`aggregate?match[]=power&functions=sum&bin_by=wind_speed{_measurement="scada"}&bin_width=2&step=10m&where=wind_speed >= 0`+nativeGroups, "sum"),
	}},
	{comparesKeysOnly: true, forms: []questionForm{
		newNativeForm(`aggregate?match[]=wind_speed{_measurement="scada"}&functions=count&bin_by=wind_direction&bin_width=30`+nativeGroups, "count"),
		newNativeForm(`aggregate?match[]=wind_speed{_measurement="scada"}&functions=count&bin_by=wind_direction&bin_width=30&step=10m`+nativeGroups, "count"),
	}},
	{isAdditive: true, forms: []questionForm{
		newNativeForm(stopsCall+"&time_zone=UTC", "seconds"),
		newNativeForm(stopsCall+"&end_time_zone=UTC&step=month&time_zone=America/New_York", "seconds"),
		newNativeForm(stopsCall+"&end_time_zone=UTC&max_gap=5h", "seconds"),
	}},
}

// check requires that each form gives the expected figures, whole and as two ranges that meet at middle. It counts answers and refusals by form.
func (q question) check(t *testing.T, description string, node apiNode, expected figures, start, middle, end, floor int64, outcomes map[string][2]int) {
	t.Helper()
	for _, form := range q.forms {
		if form.readsRetainedOnly && start < floor {
			continue
		}
		description := fmt.Sprintf("%s, %s in [%d, %d)", description, form.text, start, end)
		counts := outcomes[form.text]
		for range 2 { // The second answer may come from a cache.
			actual, refusal := form.ask(node, start, end)
			if refusal != "" {
				counts[1]++
				continue
			}
			counts[0]++
			for key := range actual {
				if q.comparesKeysOnly {
					actual[key] = max(expected[key], 1)
				}
			}
			requireFigures(t, description, actual, expected)
		}
		outcomes[form.text] = counts
		if !q.isAdditive {
			continue
		}
		sum, firstRefusal := form.ask(node, start, middle)
		if second, secondRefusal := form.ask(node, middle, end); firstRefusal+secondRefusal == "" {
			for key, number := range second {
				sum[key] += number
			}
			requireFigures(t, fmt.Sprint(description, " split at ", middle), sum, expected)
		}
	}
}

// drawRange returns a range of at least 20 minutes, and a multiple of 10 minutes within it. Many begin near the floor.
func drawRange(random *rand.Rand) (start, middle, end int64) {
	start = []int64{historyStart + random.Int64N(3*144)*600, historyFloor, historyFloor + random.Int64N(144)*600}[random.IntN(3)]
	stepCount := 2 + random.Int64N((historyEnd-start)/600-1)
	middle, end = start+(1+random.Int64N(stepCount-1))*600, start+stepCount*600
	if random.IntN(4) == 0 {
		start, end = start+100, end-100
	}
	return start, middle, end
}

// TestEveryWayToAnAnswerAgrees asks each question through each API, cached and fresh, whole and as adjoining ranges, before and after
// expiry, kept and not, on nodes with a current and an outdated map, and on a held snapshot beside writes. The answers are equal, or one is a refusal.
func TestEveryWayToAnAnswerAgrees(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("history ", seed), func(t *testing.T) {
			t.Parallel()
			checkHistory(t, seed)
		})
		t.Run(fmt.Sprint("live ", seed), func(t *testing.T) {
			t.Parallel()
			checkLiveWrites(t, seed)
		})
	}
}

func checkHistory(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 2))
	reference := newAPINode(t, newHistoryCluster(t, seed, false), cachedRetention{floors: noFloors})
	type variant struct {
		name      string
		node      apiNode
		floor     int64 // Of plain reads.
		mayRefuse bool
		outcomes  map[string][2]int
	}
	variants := []variant{{"before expiry", reference, 0, false, map[string][2]int{}}}
	const everything = `{__name__!=""}`
	partlyKept := [][]string{{"power", "kind"}, {"wind_speed", "end"}, {"status", "mode", "kind", "wind_direction"}}[seed%3]
	for _, kept := range [][]string{nil, partlyKept, {everything}} {
		cluster, isAllKept := newHistoryCluster(t, seed, true, kept...), len(kept) == 1
		floor := map[bool]int64{false: historyFloor}[isAllKept]
		for _, retention := range []cachedRetention{{floors: historyFloors, hasKeep: kept != nil}, {floors: noFloors}, {floors: historyFloors, hasKeep: kept == nil}} {
			name := fmt.Sprintf("kept %q with the map %+v", kept, retention)
			variants = append(variants, variant{name, newAPINode(t, cluster, retention), floor, !isAllKept, map[string][2]int{}})
		}
	}
	for range 12 {
		start, middle, end := drawRange(random)
		for _, current := range questions {
			expected, refusal := current.forms[0].ask(reference, start, end)
			if refusal != "" {
				t.Fatalf("%s is refused before expiry: %s", current.forms[0].text, refusal)
			}
			for _, v := range variants {
				current.check(t, v.name, v.node, expected, start, middle, end, v.floor, v.outcomes)
			}
		}
	}
	for _, v := range variants {
		for text, counts := range v.outcomes {
			// Only the events of a log that is not kept may depend on expired readings in every range.
			mayRefuseAll := v.mayRefuse && len(text) > len(stopsCall) && text[:len(stopsCall)] == stopsCall
			if counts[1] > 0 && !v.mayRefuse || counts[0] == 0 && !mayRefuseAll {
				t.Errorf("%s, %s has %d answers and %d refusals, expected a refusal only where readings have expired", v.name, text, counts[0], counts[1])
			}
		}
	}
}

// checkLiveWrites counts the recent readings, which the caches of dashboards serve, between writes, deletions and flushes.
func checkLiveWrites(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 3))
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	node := newAPINode(t, cluster, cachedRetention{floors: noFloors})
	end := time.Now().Unix() / 60 * 60
	start := end - 1200
	written := map[string]map[int64]bool{"t1": {}, "t2": {}}
	writeReadings := func(seconds int64) {
		for turbine, timestamps := range written {
			writeLine(cluster, "scada,farm=north,turbine="+turbine, seconds, "power", 1)
			timestamps[seconds] = true
		}
	}
	countReadings := func() figures {
		return figures{"north t1": float64(len(written["t1"])), "north t2": float64(len(written["t2"]))}
	}
	writeReadings(start + 1)
	for round := range int64(20) {
		held, before := node, countReadings()
		ctx, session := cluster.Services[0].OpenSession(t.Context())
		session.HoldSnapshots()
		held.ctx = ctx
		checkHeld := func() {
			for _, form := range countQuestion.forms[:3] { // InfluxQL and PromQL open their own sessions.
				actual, refusal := form.ask(held, start, end)
				requireFigures(t, fmt.Sprint("round ", round, ", held snapshot, ", form.text, refusal), actual, before)
			}
		}
		checkHeld()
		writeReadings(start + 50*round + 3)
		switch seconds := start + 50*random.Int64N(round+1) + 3; random.IntN(5) {
		case 0:
			cluster.Delete(`power{turbine="t1"}`, row.TimeRange{Min: seconds * 1e9, Max: seconds * 1e9})
			delete(written["t1"], seconds)
		case 1:
			writeReadings(seconds + 2)
		case 2:
			cluster.Flush()
		}
		outcomes := map[string][2]int{}
		countQuestion.check(t, fmt.Sprint("round ", round), node, countReadings(), start, start+600, end, 0, outcomes)
		for text, counts := range outcomes {
			if counts[1] > 0 {
				t.Fatalf("round %d: %s is refused, expected an answer", round, text)
			}
		}
		checkHeld()
		session.Close()
	}
}
