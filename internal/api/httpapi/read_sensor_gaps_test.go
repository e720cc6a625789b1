package httpapi

import (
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
	for _, name := range []string{"moved", "overlapped", "brief", "repeated"} {
		cases = append(cases, sensorCase{call + name + " == 0", "sum", nil, "ambiguous"})
		rollupCases = append(rollupCases, sensorCase{"aggregate?match[]=power" + binned + name, "sum", nil, "ambiguous"})
	}
	for name, sum := range map[string]float64{"enclosing": 24, "yesterday": 24, "forecast": 12, "daily": 12, "sparse": 4, "unrelated": 12} {
		cases = append(cases, sensorCase{call + name + " == 0", "sum", figures{"t1": sum}, ""})
		rollupCases = append(rollupCases, sensorCase{"aggregate?match[]=power" + binned + name, "sum", figures{"t1 bin 0": sum}, ""})
	}
	requireSensorCases(t, cluster, start, append(cases, rollupCases...))
	node := newAPINode(t, cluster, cachedRetention{floors: noFloors})
	if actual, refusal := newNativeForm(call+"moved == 0", "sum").ask(node, start+12*3600, start+12*3600+60); actual["t1"] != 1 {
		t.Errorf("a minute within the gap = %v %s, expected the sum 1", actual, refusal)
	}
	cluster.Compact()
	cluster.ApplyEverywhere(store.EncodeRetention(historyFloors.Readings, historyFloors.Rollups))
	requireSensorCases(t, cluster, start, rollupCases)
}

func TestOnlyAConcurrentSeriesLeavesAGapAnOutage(t *testing.T) {
	const scada, plc, hour, day = "scada,turbine=t1", "plc,turbine=t1", 60, 1440
	isWithin := func(start, end int64) func(int64) bool {
		return func(minute int64) bool { return minute >= start && minute < end }
	}
	isPeriodic := func(period, start, end int64) func(int64) bool {
		return func(minute int64) bool { return isWithin(start, end)((minute + 70*day) % period) }
	}
	isMidday, isAlways := isWithin(6*hour, 18*hour), isPeriodic(1, 0, 1)
	// Each function reports whether the sensor is in plc instead of scada at a minute.
	moves := map[string]func(int64) bool{
		"brief": isWithin(61, 64), "single": isWithin(65, 66), "edge": isWithin(day-9, day+12*hour), "edgeEnd": isWithin(-12*hour, 9),
		"twice":   func(minute int64) bool { return isWithin(0, 10*hour)(minute) || isWithin(12*hour, 22*hour)(minute) },
		"nightly": isPeriodic(day, 0, 3*hour), "hourly": isPeriodic(hour, 5, 6), "alternating": isPeriodic(40, 0, 20),
		"stray":    func(minute int64) bool { return isMidday(minute) || minute == 4*hour+3 },
		"returned": func(minute int64) bool { return isMidday(minute) && minute != 10*hour && minute != 12*hour },
	}
	// Each pair reports whether the sensor is silent at a minute, and whether the independent series sends.
	outages := map[string][2]func(int64) bool{
		"lidar": {isMidday, isPeriodic(day, 8*hour, 16*hour)}, "weekly": {isMidday, isPeriodic(7*day, 12*hour, 12*hour+1)},
		"dropouts": {isPeriodic(17, 0, 1), isAlways}, "bursts": {isPeriodic(6*hour, 2, 6*hour), isAlways},
		"sampled": {isPeriodic(30, 1, 30), isPeriodic(10, 3, 4)},
	}
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	readingSums, steps := map[string]float64{}, map[string]map[int64]bool{}
	for minute := int64(-day); minute < 2*day; minute++ {
		fields := map[string][]any{scada: {"power", 1}}
		for name, isMoved := range moves {
			source := map[bool]string{false: scada, true: plc}[isMoved(minute)]
			fields[source] = append(fields[source], name, 0)
		}
		for name, outage := range outages {
			if !outage[0](minute) {
				fields[scada] = append(fields[scada], name, 0)
			}
			if !outage[0](minute) && isWithin(0, day)(minute) {
				if readingSums[name]++; steps[name] == nil {
					steps[name] = map[int64]bool{}
				}
				steps[name][minute/10] = true
			}
			if outage[1](minute) {
				fields[plc] = append(fields[plc], name, 0)
			}
		}
		for source, values := range fields {
			writeLine(cluster, source, historyStart+60*minute, values...)
		}
	}
	for minute := int64(7*day + 11*hour); minute < 7*day+13*hour; minute++ {
		writeLine(cluster, scada, historyStart+60*minute, "weekly", 0)
	}
	writeLine(cluster, plc, historyStart+60*(7*day+12*hour), "weekly", 0)
	const call, binned = "aggregate?match[]=power&functions=sum&where=", "aggregate?match[]=power&functions=sum&step=10m&bin_width=1&bin_by="
	var cases, rollupCases []sensorCase
	for name := range moves {
		cases = append(cases, sensorCase{call + name + " == 0", "sum", nil, "ambiguous"}, sensorCase{call + name + " == 0&max_gap=1d", "sum", nil, "ambiguous"})
		rollupCases = append(rollupCases, sensorCase{binned + name, "sum", nil, "ambiguous"})
	}
	for name := range outages {
		cases = append(cases, sensorCase{call + name + " == 0", "sum", figures{"t1": readingSums[name]}, ""})
		rollupCases = append(rollupCases, sensorCase{binned + name, "sum", figures{"t1 bin 0": float64(len(steps[name]))}, ""})
	}
	requireSensorCases(t, cluster, historyStart, append(cases, rollupCases...))
	cluster.Compact()
	cluster.ApplyEverywhere(store.EncodeRetention(historyFloors.Readings, historyFloors.Rollups))
	requireSensorCases(t, cluster, historyStart, rollupCases)
}
