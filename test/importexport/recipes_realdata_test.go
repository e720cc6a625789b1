//go:build linux

package importexport

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// recipeRunner runs the scripts of docs/recipes.md with other arguments.
type recipeRunner struct {
	*fixture
	recipes [][]string
}

// adaptRecipe returns the script that contains oldAndNew[0], with the pairs of oldAndNew replaced.
func (r recipeRunner) adaptRecipe(oldAndNew ...string) string {
	r.Helper()
	index := slices.IndexFunc(r.recipes, func(recipe []string) bool { return strings.Contains(recipe[1], oldAndNew[0]) })
	if index < 0 {
		r.Fatalf("no recipe contains %q", oldAndNew[0])
	}
	return strings.NewReplacer(oldAndNew...).Replace(r.recipes[index][1])
}

func (r recipeRunner) runRecipe(oldAndNew ...string) string {
	r.Helper()
	script := r.adaptRecipe(oldAndNew...)
	output, err := runScript(r.fixture, script)
	if err != nil {
		r.Fatalf("%s\nreturned %v", script, err)
	}
	return output
}

// parseTable returns the rows of a CSV text by the names of their columns.
func parseTable(t testing.TB, text string) (rows []map[string]string) {
	records, err := csv.NewReader(strings.NewReader(text)).ReadAll()
	if err != nil || len(records) == 0 {
		t.Fatalf("the table has %d records and the error %v", len(records), err)
	}
	for _, record := range records[1:] {
		row := map[string]string{}
		for index, name := range records[0] {
			row[name] = record[index]
		}
		rows = append(rows, row)
	}
	return rows
}

// scadaCell identifies a reading of the La Haute Borne file.
type scadaCell struct {
	turbine, sensor string
	second          int64
}

// collectCells returns the numbers of rows. A later row replaces an earlier one, except with an empty cell.
func collectCells(t testing.TB, rows []map[string]string, turbineColumn, timeColumn string) map[scadaCell]float64 {
	cells := map[scadaCell]float64{}
	for _, row := range rows {
		timestamp, err := time.Parse(time.RFC3339, row[timeColumn])
		if err != nil {
			t.Fatal(err)
		}
		for sensor, text := range row {
			if value, err := strconv.ParseFloat(text, 64); err == nil {
				cells[scadaCell{row[turbineColumn], sensor, timestamp.Unix()}] = value
			}
		}
	}
	return cells
}

func TestRecipesOnRealFiles(t *testing.T) {
	dataDirectory := os.Getenv("SENSORLOG_TEST_DATA")
	if dataDirectory == "" {
		t.Skip("SENSORLOG_TEST_DATA does not name the directory of the real sensor files")
	}
	f := startFixture(t)
	runner := recipeRunner{f, loadRecipes(f)}
	checkDowntime(runner, filepath.Join(dataDirectory, "kelmarsh1_status_2020.csv"))

	content, err := os.ReadFile(filepath.Join(dataDirectory, "lahauteborne_2014_spring.csv"))
	if err != nil {
		t.Fatal(err)
	}
	f.writeFile("farm.csv", strings.Replace(string(content), "Wind_turbine_name", "turbine", 1))
	f.runCommand("import", "--measurement", "scada", "--add-tag", "farm=f1", "farm.csv")
	cells := collectCells(t, parseTable(t, string(content)), "Wind_turbine_name", "Date_time")
	const expectedLists = "R80711\nR80721\nR80736\nR80790\nBa_avg\nOt_avg\nP_avg\nVa_avg\nWa_avg\nWs_avg\nYa_avg\n"
	if actual := runner.runRecipe("list turbines", "list turbines", `"t1"`, `"R80711"`); !strings.HasPrefix(actual, expectedLists) {
		t.Errorf("the lists are\n%s\nexpected them to start with\n%s", actual, expectedLists)
	}
	checkSpreadsheet(runner, cells)
	checkFarmPower(runner, cells)
	checkPowerCurves(runner, cells)
	checkRanking(runner, cells)
	checkTimeInState(runner, cells)
	checkStuckSensors(runner, cells)

	runner.runRecipe("sensorlog delete", "sensorlog delete", "wind_speed", "Ws_avg", "t2", "R80721", "2024", "2014")
	const midnight = 1396303200 // Of 2014-04-01 in Paris.
	maps.DeleteFunc(cells, func(cell scadaCell, _ float64) bool {
		return cell.turbine == "R80721" && cell.sensor == "Ws_avg" && cell.second > midnight && cell.second < midnight+86400
	})
	cells[scadaCell{"R80721", "Ws_avg", midnight}] = 5.9
	checkSpreadsheet(runner, cells)
}

// checkDowntime expects the sums of the differences between the start and end times of the log's Stop rows, which do not overlap.
func checkDowntime(r recipeRunner, path string) {
	expected := map[string]string{
		"Stop": "200.91", "Forced outage": "41.31", "Out of Electrical Specification": "6.69", "Out of Environmental Specification": "104.41",
		"Requested Shutdown": "12.32", "Scheduled Maintenance": "30.41", "Technical Standby": "5.79",
	}
	output := r.runRecipe("turbine=t3 events.csv", "turbine=t3 "+path, "Europe/Paris", "UTC", "2024-04-01 --end 2024-04-02", "2020-01-01 --end 2021-02-01")
	actual := map[string]string{}
	for _, row := range parseTable(r, output) {
		if seconds, err := strconv.ParseFloat(row["seconds"], 64); err == nil { // The second header is no number.
			actual[row["_state"]] = fmt.Sprintf("%.2f", seconds/3600)
		}
	}
	if !maps.Equal(actual, expected) {
		r.Errorf("the hours of the stops are %v, expected %v", actual, expected)
	}
}

// requireNumbers compares one column of the rows of a CSV text, by their cells in keyColumns, with a relative tolerance.
func requireNumbers(t testing.TB, text string, keyColumns [2]string, column string, expected map[[2]string]float64, tolerance float64) {
	t.Helper()
	actual := map[[2]string]float64{}
	for _, row := range parseTable(t, text) {
		actual[[2]string{row[keyColumns[0]], row[keyColumns[1]]}], _ = strconv.ParseFloat(row[column], 64) // A malformed one differs.
	}
	if len(expected) == 0 || !maps.EqualFunc(actual, expected, func(left, right float64) bool { return math.Abs(left-right) <= tolerance*math.Abs(right) }) {
		t.Errorf("%s is %v, expected %v", column, actual, expected)
	}
}

// checkPowerCurves excludes the readings with pitched blades. The file has one reading per step.
func checkPowerCurves(r recipeRunner, cells map[scadaCell]float64) {
	counts, means := map[[2]string]float64{}, map[[2]string]float64{}
	for cell, power := range cells {
		wind, hasWind := cells[scadaCell{cell.turbine, "Ws_avg", cell.second}]
		if pitch, hasPitch := cells[scadaCell{cell.turbine, "Ba_avg", cell.second}]; cell.sensor == "P_avg" && hasWind && hasPitch && pitch < 20 {
			key := [2]string{cell.turbine, fmt.Sprint(math.Round(2*wind) / 2)}
			counts[key]++
			means[key] += (power - means[key]) / counts[key]
		}
	}
	output := r.runRecipe(`power --where 'state == "Run"'`, `P_avg --where 'Ba_avg < 20'`, "wind_speed", "Ws_avg")
	requireNumbers(r, output, [2]string{"turbine", "bin"}, "count", counts, 0)
	requireNumbers(r, output, [2]string{"turbine", "bin"}, "mean", means, 1e-9)
}

// checkRanking expects the 20 of the file's 28 series that have the highest means.
func checkRanking(r recipeRunner, cells map[scadaCell]float64) {
	readings, means := map[[2]string][]float64{}, map[[2]string]float64{}
	for cell, value := range cells {
		key := [2]string{cell.turbine, cell.sensor}
		readings[key] = append(readings[key], value)
		means[key] += (value - means[key]) / float64(len(readings[key]))
	}
	ranked := slices.SortedFunc(maps.Keys(means), func(left, right [2]string) int { return cmp.Compare(means[right], means[left]) })[:20]
	percentiles := map[[2]string]float64{}
	for _, key := range ranked {
		percentiles[key] = slices.Sorted(slices.Values(readings[key]))[(95*len(readings[key])+99)/100-1]
	}
	output := r.runRecipe("power --functions mean,p95", `'{farm="f1"}' --functions mean,p95`)
	requireNumbers(r, output, [2]string{"turbine", "__name__"}, "p95", percentiles, 1e-3)
	if !slices.EqualFunc(parseTable(r, output), ranked, func(row map[string]string, key [2]string) bool {
		return key == [2]string{row["turbine"], row["__name__"]}
	}) {
		r.Errorf("the ranking is\n%s\nexpected %v", output, ranked)
	}
}

func checkSpreadsheet(r recipeRunner, expected map[scadaCell]float64) {
	output := r.runRecipe(`'{turbine="t1"}' --start 2024-04-01 --end '2024-04-01 00:20'`, `'{farm="f1"}' --start 2014-03-01 --end 2014-06-01`)
	if actual := collectCells(r, parseTable(r, output), "turbine", "timestamp"); !maps.Equal(actual, expected) {
		r.Errorf("the %d cells of the table differ from the %d of the file", len(actual), len(expected))
	}
}

func checkFarmPower(r recipeRunner, cells map[scadaCell]float64) {
	expected := map[scadaCell]float64{}
	for cell, value := range cells {
		if cell.sensor == "P_avg" {
			expected[scadaCell{"f1", "integral", cell.second}] += value
			expected[scadaCell{"f1", "coverage", cell.second}] += 600
		}
	}
	output := r.runRecipe(`'power{farm="f1"}' --start 2024-04-01 --end '2024-04-01 00:30'`, `'P_avg{farm="f1"}' --start 2014-03-01 --end 2014-06-01`)
	actual := collectCells(r, parseTable(r, output), "farm", "timestamp")
	if !maps.EqualFunc(actual, expected, func(left, right float64) bool { return math.Abs(left-right) < 1e-9 }) {
		r.Errorf("the %d totals and coverages of the farm differ from the %d of the file", len(actual), len(expected))
	}
}

// checkTimeInState derives a state from the power. Each reading covers 10 minutes, and the file lacks some.
func checkTimeInState(r recipeRunner, cells map[scadaCell]float64) {
	const april = 1396303200 // Its start in Paris.
	var lines strings.Builder
	seconds, entries := map[[2]string]float64{}, map[[2]string]float64{}
	for cell, value := range cells {
		if cell.sensor == "P_avg" {
			state := map[bool]string{false: "Idle, or stopped", true: "Run"}[value > 0]
			fmt.Fprintf(&lines, "states,farm=f2,turbine=%s state=%q %d\n", cell.turbine, state, cell.second*1e9)
			key := [2]string{state, map[bool]string{false: "2014-03-01T00:00:00+01:00", true: "2014-04-01T00:00:00+02:00"}[cell.second >= april]}
			seconds[key] += 600
			if previous, exists := cells[scadaCell{cell.turbine, cell.sensor, cell.second - 600}]; !exists || previous > 0 != (value > 0) {
				entries[key]++
			}
		}
	}
	r.writeFile("states.lp", lines.String())
	r.runCommand("import", "states.lp")
	output := r.runRecipe("states state --max-gap", "states state --max-gap")
	requireNumbers(r, output, [2]string{"_state", "timestamp"}, "seconds", seconds, 0)
	requireNumbers(r, output, [2]string{"_state", "timestamp"}, "count", entries, 0)
}

// checkStuckSensors uses hours in which a pitch or a yaw rests. Exactly those series must come first.
func checkStuckSensors(r recipeRunner, cells map[scadaCell]float64) {
	hours := map[scadaCell][]float64{}
	for cell, value := range cells {
		cell.second -= cell.second % 3600
		hours[cell] = append(hours[cell], value)
	}
	stuck := map[int64]map[[2]string]float64{}
	for cell, values := range hours {
		if slices.Min(values) == slices.Max(values) {
			if stuck[cell.second] == nil {
				stuck[cell.second] = map[[2]string]float64{}
			}
			stuck[cell.second][[2]string{cell.turbine, cell.sensor}] = values[0]
		}
	}
	for _, start := range slices.Sorted(maps.Keys(stuck))[:24] {
		output := r.runRecipe(`'{farm="f1"}' --start 2024-04-01 --end 2024-04-02 --time-zone Europe/Paris`, fmt.Sprintf(`'{farm="f1"}' --start %d --end %d`, start, start+3600),
			"--limit 2", fmt.Sprint("--limit ", len(stuck[start])))
		requireNumbers(r, output, [2]string{"turbine", "__name__"}, "max", stuck[start], 0)
	}
}
