package system

import (
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/test/harness"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// Each turbine gives 1,000 kW for one hour, and changes a tag in that hour. The readings alone look like those of two sources.
func TestEndedSeriesHoldsItsValueUntilItsSuccessorBegins(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Nodes: 1, Shards: 4})
	node := cluster.Nodes[0]
	const start = 1_699_920_000
	var lines strings.Builder
	for _, change := range []struct {
		before, after string
		minute        int
	}{
		{"farm=sold,owner=a,turbine=t1", "farm=sold,owner=b,turbine=t1", 30},
		{"farm=sold,owner=a,turbine=t2", "farm=sold,owner=b,turbine=t2", 41},
		{"farm=renamed,turbine=t3", "farm=renamed,turbine=t4", 30},
	} {
		for minute := range 60 {
			tags := map[bool]string{true: change.before, false: change.after}[minute < change.minute]
			fmt.Fprintf(&lines, "m,%s power=1000,state=\"run\" %d000000000\n", tags, start+60*minute)
		}
	}
	requireWrite(t, node, "", lines.String(), http.StatusNoContent)
	requireEnergy := func(selector string, expected float64) {
		t.Helper()
		output, err := node.Run("export", selector, "--group-by", "", "--max-gap", "11m", "--functions", "integral",
			"--start", fmt.Sprint(start), "--end", fmt.Sprint(start+3600))
		requireNoError(t, err)
		var actual float64
		if _, err := fmt.Sscan(output[strings.LastIndex(output, ",")+1:], &actual); err != nil || math.Abs(actual-expected) > 1e-6 {
			t.Fatalf("the energy of %s is %q, expected %v", selector, output, expected)
		}
	}
	requireFailure := func(expected string, arguments ...string) {
		t.Helper()
		if output, err := node.Run(append([]string{"end-series"}, arguments...)...); err == nil || !strings.Contains(output+err.Error(), expected) {
			t.Fatalf("end-series %v printed %q (%v), expected a failure with %q", arguments, output, err, expected)
		}
	}
	requireFailure("would end 4 series", `{farm="sold"}`, "--successor", "owner=b")
	requireFailure("4 series stay open", `{owner="a"}`, "--successor", "owner=c", "--confirm")
	requireFailure("no series", `{owner="c"}`, "--successor", "owner=b", "--confirm")
	requireEnergy(`power{turbine="t1"}`, 1000+1000./6)
	for range 2 {
		requireCommand(t, node, "end-series", `{farm="sold"}`, "--successor", "owner=b", "--confirm")
		requireCommand(t, node, "end-series", `{turbine="t3"}`, "--successor", "turbine=t4", "--confirm")
		requireEnergy(`power{turbine="t1"}`, 1000)
		requireEnergy(`power{owner="a"}`, 1000*(30+41)/60.)
		requireEnergy(`power{farm="sold"}`, 2000)
		requireEnergy(`power{farm="renamed"}`, 1000)
	}
}

// An exported table has no measurement. The series mixed still holds its number after a string, and state has never had one.
func TestEndSeriesEndsNumbersAndStrings(t *testing.T) {
	runInParallel(t)
	node := harness.Start(t, harness.Options{Nodes: 1, Shards: 1}).Nodes[0]
	path := filepath.Join(t.TempDir(), "readings.csv")
	requireNoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(`__name__,owner,timestamp,value,type
power,a,T1,5,float
power,b,T3,5,float
mixed,a,T1,5,float
mixed,a,T2,unknown,string
mixed,b,T3,5,float
state,a,T1,run,string
state,b,T3,run,string
`, "T", "170000000000000000")), 0o644))
	requireCommand(t, node, "import", path)
	requireCommand(t, node, "end-series", `{owner="a"}`, "--successor", "owner=b", "--confirm")
	output, err := node.Run("query", `{owner="a"}`, "--format", "csv")
	requireNoError(t, err)
	for _, expected := range []string{"power,a,1700000000000000003,NaN(", "mixed,a,1700000000000000003,NaN(", "state,a,1700000000000000003,NaN("} {
		if !strings.Contains(output, expected) {
			t.Errorf("the latest readings are %q, expected %q among them", output, expected)
		}
	}
}

// The old series has a reading of a wrong clock, and in t2 also one that follows the successor's first.
func TestEndSeriesIgnoresFutureReadingsAndReportsAnOverlap(t *testing.T) {
	runInParallel(t)
	node := harness.Start(t, harness.Options{Nodes: 1, Shards: 1}).Nodes[0]
	requireWrite(t, node, "", strings.ReplaceAll(`m,owner=a,turbine=t1 power=1 T1
m,owner=a,turbine=t1 power=1 9000000000000000000
m,owner=b,turbine=t1 power=1 T3
m,owner=b,turbine=t1 power=1 9000000000000000005
m,owner=a,turbine=t2 power=1 T1
m,owner=a,turbine=t2 power=1 T4
m,owner=b,turbine=t2 power=1 T3
m,owner=b,turbine=t2 power=1 T9
`, "T", "170000000000000000"), http.StatusNoContent)
	requireCommand(t, node, "end-series", `{turbine="t1"}`, "--successor", "owner=b", "--confirm")
	if _, err := node.Run("end-series", `{turbine="t2"}`, "--successor", "owner=b", "--confirm"); err == nil || !strings.Contains(err.Error(), "1 series overlap") {
		t.Errorf("an overlap gave the error %v, expected one that names it", err)
	}
	output, err := node.Run("query", `{owner="a"}`, "--format", "csv")
	requireNoError(t, err)
	for _, expected := range []string{"t1,1700000000000000003,NaN(", "t2,1700000000000000005,NaN("} {
		if !strings.Contains(output, expected) {
			t.Errorf("the latest readings are %q, expected %q among them", output, expected)
		}
	}
}

func TestEndSeriesTakesNoEarlierHistoryForAnOverlap(t *testing.T) {
	runInParallel(t)
	node := harness.Start(t, harness.Options{Nodes: 1, Shards: 1}).Nodes[0]
	requireWrite(t, node, "", strings.ReplaceAll("m,owner=a v=1 T1\nm,owner=b v=1 T2\nm,owner=b v=1 T3\nm,owner=a v=1 T7\n", "T", "170000000000000000"), http.StatusNoContent)
	output, err := node.Run("end-series", `{owner="b"}`, "--successor", "owner=a", "--confirm")
	if err != nil || !strings.Contains(output, ".000000007Z") {
		t.Errorf("the command printed %q with the error %v, expected an end at the successor's return", output, err)
	}
}

func TestEndSeriesEndsAnEarlierValueOfTheSuccessor(t *testing.T) {
	runInParallel(t)
	node := harness.Start(t, harness.Options{Nodes: 1, Shards: 1}).Nodes[0]
	requireWrite(t, node, "", "m,owner=b v=60 1699920000000000000\nm,owner=a v=60 1699920060000000000\nm,owner=b v=60 1699920300000000000\n", http.StatusNoContent)
	for _, expected := range []string{"Ended 1 series", "Ended 0 series"} {
		if output, err := node.Run("end-series", `{owner="a"}`, "--successor", "owner=b", "--confirm"); err != nil || !strings.Contains(output, expected) {
			t.Fatalf("the command printed %q with the error %v, expected %q", output, err, expected)
		}
	}
	output, err := node.Run("export", "v", "--group-by", "", "--max-gap", "11m", "--functions", "integral", "--start", "1699920000", "--end", "1699920600")
	if err != nil || !strings.HasSuffix(strings.TrimSpace(output), ",10") {
		t.Errorf("ten minutes of 60 have the integral %q with the error %v, expected 10", output, err)
	}
}

// Each letter of owners is the tag of one hour at 1 kW. Each pair of changes is the old and the new tag of one command.
func TestEndSeriesEndsAReturningTagAtItsFirstChange(t *testing.T) {
	runInParallel(t)
	node := harness.Start(t, harness.Options{Nodes: 1, Shards: 1}).Nodes[0]
	const start = 1_699_920_000
	for turbine, current := range []struct {
		owners, changes string
		expectsFailure  bool
	}{
		{"abbcca", "bc ca", false},
		{"abbcca", "ca bc", false},
		{"abcda", "bc cd da", false},
		{"abcda", "da bc cd", false},
		{"abcda", "cd da bc", false},
		{"abcad", "bc ca ad", false},
		{"babca", "bc ca", true}, // The first value of b counts beside a.
	} {
		var lines strings.Builder
		for hour, owner := range current.owners {
			fmt.Fprintf(&lines, "m,owner=%c,turbine=t%d power=1 %d000000000\n", owner, turbine, start+3600*hour)
		}
		requireWrite(t, node, "", lines.String(), http.StatusNoContent)
		var err error
		for change := range strings.FieldsSeq(current.changes) {
			requireNoError(t, err)
			_, err = node.Run("end-series", fmt.Sprintf(`{turbine="t%d",owner="%c"}`, turbine, change[0]), "--successor", "owner="+change[1:], "--confirm")
		}
		if current.expectsFailure {
			if err == nil || !strings.Contains(err.Error(), `owner="a"`) || !strings.Contains(err.Error(), `owner="b"`) {
				t.Errorf("%+v gave the error %v, expected one that names a and b", current, err)
			}
			continue
		}
		requireNoError(t, err)
		output, err := node.Run("export", fmt.Sprintf(`{turbine="t%d"}`, turbine), "--group-by", "", "--max-gap", "5h", "--functions", "integral",
			"--start", fmt.Sprint(start), "--end", fmt.Sprint(start+3600*len(current.owners)))
		if err != nil || !strings.HasSuffix(strings.TrimSpace(output), fmt.Sprint(",", len(current.owners))) {
			t.Errorf("%+v has the integral %q with the error %v, expected %d", current, output, err, len(current.owners))
		}
	}
}

// Each turbine has four hours at 1 kW, and its tags return to the first values. No command names the first change.
func TestEndSeriesEndsAReturningValueAcrossChangesOfOtherTags(t *testing.T) {
	runInParallel(t)
	node := harness.Start(t, harness.Options{Nodes: 1, Shards: 1}).Nodes[0]
	const start = 1_699_920_000
	cases := []struct {
		history  string   // The owner and the site of each hour.
		commands []string // The old owner and site, and the successor's changed tags.
	}{
		{"ax bx by ax", []string{"by owner=a site=x", "bx site=y"}},
		{"ax bx by ax", []string{"bx site=y", "by owner=a site=x"}},
		{"ax by ay ax", []string{"by owner=a", "ay site=x"}},
		{"ax by ay ax", []string{"ay site=x", "by owner=a"}},
	}
	for turbine, current := range cases { // All turbines change at the same times.
		var lines strings.Builder
		for hour, tags := range strings.Fields(current.history) {
			fmt.Fprintf(&lines, "m,owner=%c,site=%c,turbine=t%d power=1 %d000000000\n", tags[0], tags[1], turbine, start+3600*hour)
		}
		requireWrite(t, node, "", lines.String(), http.StatusNoContent)
	}
	for turbine, current := range cases {
		for _, command := range current.commands {
			arguments := []string{"end-series", fmt.Sprintf(`{turbine="t%d",owner="%c",site="%c"}`, turbine, command[0], command[1]), "--confirm"}
			for _, tag := range strings.Fields(command)[1:] {
				arguments = append(arguments, "--successor", tag)
			}
			requireCommand(t, node, arguments...)
		}
		output, err := node.Run("export", fmt.Sprintf(`{turbine="t%d"}`, turbine), "--group-by", "", "--max-gap", "5h", "--functions", "integral",
			"--start", fmt.Sprint(start), "--end", fmt.Sprint(start+4*3600))
		if err != nil || !strings.HasSuffix(strings.TrimSpace(output), ",4") {
			t.Errorf("%+v has the integral %q with the error %v, expected 4", current, output, err)
		}
	}
}

// Blade 1 has the owners a, b, a. Blade 2 changes from c to d when b begins, so its marker might also be that of a series between a and b.
func TestKnownIssueEndSeriesTakesAChangeOfAnotherSourceForAPossibleEnd(t *testing.T) {
	runInParallel(t)
	node := harness.Start(t, harness.Options{Nodes: 1, Shards: 1}).Nodes[0]
	const start = 1_699_920_000
	var lines strings.Builder
	for blade, owners := range []string{"a-ba", "-cdd"} { // Each letter is one hour at 1 kW. A hyphen is an hour without a reading.
		for hour, owner := range owners {
			if owner != '-' {
				fmt.Fprintf(&lines, "m,blade=%d,owner=%c,turbine=t1 power=1 %d000000000\n", blade+1, owner, start+3600*hour)
			}
		}
	}
	requireWrite(t, node, "", lines.String(), http.StatusNoContent)
	requireCommand(t, node, "end-series", `{blade="2",owner="c"}`, "--successor", "owner=d", "--confirm")
	_, result := node.Run("end-series", `{blade="1",owner="b"}`, "--successor", "owner=a", "--confirm")
	if result != nil && !strings.Contains(result.Error(), "may count twice") {
		t.Fatalf("end-series failed with %v, expected success or an uncertain end", result)
	}
	output, err := node.Run("export", `{blade="1"}`, "--group-by", "", "--max-gap", "5h", "--functions", "integral", "--start", fmt.Sprint(start), "--end", fmt.Sprint(start+4*3600))
	if err != nil || !strings.HasSuffix(strings.TrimSpace(output), ",4") {
		t.Fatalf("the integral is %q with the error %v, expected 4", output, err)
	}
	knownissue.ExpectFailure(t, result)
}
