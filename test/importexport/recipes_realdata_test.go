//go:build linux

package importexport

import (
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
	const expected = "t3\t(all stops)\t200.91\nt3\tForced outage\t41.31\nt3\tOut of Electrical Specification\t6.69\n" +
		"t3\tOut of Environmental Specification\t104.41\nt3\tRequested Shutdown\t12.32\nt3\tScheduled Maintenance\t30.41\nt3\tTechnical Standby\t5.79\n"
	actual := r.runRecipe("turbine=t3 events.csv", "turbine=t3 "+path, "Europe/Paris", "UTC", "2024-04-01 2024-04-02", "2020-01-01 2021-02-01")
	if actual != expected {
		r.Errorf("the hours of the stops are\n%s\nexpected\n%s", actual, expected)
	}
	script := r.adaptRecipe("export state --start 2024-03-31T23:55:00+02:00", `export '{__name__="IEC category"}'`)
	if output, err := runScript(r.fixture, "exec 2>&1\n"+script); err == nil || !strings.Contains(output, "has two states") {
		r.Errorf("the recipe for a state signal returned %v and %q for an event log, expected a refusal", err, output)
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
	const start, end = 1395442800, 1398376800
	var lines strings.Builder
	seconds := map[string]int64{}
	for cell, value := range cells {
		if cell.sensor == "P_avg" && cell.turbine == "R80711" {
			state := map[bool]string{false: "Idle, or stopped", true: "Run"}[value > 0]
			fmt.Fprintf(&lines, "states,turbine=R80711 state=%q %d\n", state, cell.second*1e9)
			seconds[state] += max(0, min(end, cell.second+600)-max(start, cell.second))
		}
	}
	r.writeFile("states.lp", lines.String())
	r.runCommand("import", "states.lp")
	idle, running := seconds["Idle, or stopped"], seconds["Run"]
	expected := fmt.Sprintf("R80711\t(no data)\t%d\nR80711\tIdle, or stopped\t%d\nR80711\tRun\t%d\n", end-start-idle-running, idle, running)
	formatTime := func(second int64) string { return time.Unix(second, 0).UTC().Format("2006-01-02T15:04:05-07:00") }
	actual := r.runRecipe("2024-03-31T23:55:00+02:00", formatTime(start-600),
		"2024-04-01T00:05:00+02:00", formatTime(start), "2024-04-01T00:35:00+02:00", formatTime(end))
	if actual != expected {
		r.Errorf("the seconds in each state are\n%s\nexpected\n%s", actual, expected)
	}
}

// checkStuckSensors uses hourly buckets, in many of which the pitch or the yaw rests.
func checkStuckSensors(r recipeRunner, cells map[scadaCell]float64) {
	hours := map[scadaCell][]float64{}
	for cell, value := range cells {
		cell.second -= cell.second % 3600
		hours[cell] = append(hours[cell], value)
	}
	maps.DeleteFunc(hours, func(_ scadaCell, values []float64) bool {
		return len(values) < 3 || slices.Min(values) != slices.Max(values)
	})
	rows := parseTable(r, r.runRecipe(`'{farm="f1"}' --start 2024-04-01 --end 2024-04-02 --time-zone Europe/Paris`, `'{farm="f1"}' --step 1h`))
	for _, row := range rows {
		timestamp, _ := strconv.ParseInt(row["timestamp"], 10, 64) // A malformed one matches no hour.
		if hours[scadaCell{row["turbine"], row["__name__"], timestamp / 1e9}] == nil {
			r.Errorf("%v is listed as stuck, but its readings differ or are fewer than 3", row)
		}
	}
	if len(rows) != len(hours) || len(rows) == 0 {
		r.Errorf("%d hours are listed as stuck, expected %d and at least one", len(rows), len(hours))
	}
}
