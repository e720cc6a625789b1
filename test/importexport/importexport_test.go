//go:build linux

// Package importexport tests the import and export commands against a cluster.
package importexport

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

type fixture struct {
	*testing.T
	cluster   *harness.Cluster
	directory string
	api       *apiclient.Client
}

func startFixture(t *testing.T, serverFlags ...string) *fixture {
	if testing.Short() {
		t.Skip("starts server processes")
	}
	return &fixture{T: t, cluster: harness.Start(t, harness.Options{Flags: serverFlags}), directory: t.TempDir(), api: apiclient.New(harness.Timeout)}
}

func (f *fixture) newCommand(arguments ...string) *exec.Cmd {
	command := exec.CommandContext(f.Context(), harness.Binary(f), arguments...)
	command.Dir = f.directory
	command.Env = append(os.Environ(), "SENSORLOG_URL="+strings.Join(f.cluster.URLs(), ","), "SENSORLOG_STATE_DIRECTORY="+filepath.Join(f.directory, "state"))
	return command
}

// runCommand returns stdout and stderr.
func (f *fixture) runCommand(arguments ...string) string {
	f.Helper()
	output, err := f.newCommand(arguments...).CombinedOutput()
	if err != nil {
		f.Fatalf("%v: %v\n%s", arguments, err, output)
	}
	return string(output)
}

func (f *fixture) requireFailure(expectedMessage string, arguments ...string) {
	f.Helper()
	if output, err := f.newCommand(arguments...).CombinedOutput(); err == nil || !strings.Contains(string(output), expectedMessage) {
		f.Fatalf("%v returned %v, expected a failure with %q:\n%s", arguments, err, expectedMessage, output)
	}
}

func (f *fixture) requireOutput(expected string, arguments ...string) {
	f.Helper()
	if output := f.runCommand(arguments...); !strings.Contains(output, expected) {
		f.Fatalf("the output of %v lacks %q:\n%s", arguments, expected, output)
	}
}

func (f *fixture) writeFile(name, content string) {
	if err := os.WriteFile(filepath.Join(f.directory, name), []byte(content), 0o600); err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) readReadings(selector string) []apiclient.Reading {
	f.Helper()
	readings, err := f.api.ReadReadings(f.cluster.Nodes[0].URL, apiclient.Query{Selector: selector})
	if err != nil {
		f.Fatal(err)
	}
	return readings
}

func (f *fixture) requireCount(selector string, expected int) {
	f.Helper()
	if actual := len(f.readReadings(selector)); actual != expected {
		f.Fatalf("%s has %d readings, expected %d", selector, actual, expected)
	}
}

func TestRealFiles(t *testing.T) {
	dataDirectory := os.Getenv("SENSORLOG_TEST_DATA")
	if dataDirectory == "" {
		t.Skip("SENSORLOG_TEST_DATA does not name the directory of the real sensor files")
	}
	f := startFixture(t)

	f.requireOutput("24 rows overwrote", "import", filepath.Join(dataDirectory, "lahauteborne_2014_spring.csv"))
	f.requireCount(`{_measurement="lahauteborne_2014_spring"}`, 136773)
	power := map[int64]float64{}
	for _, reading := range f.readReadings(`P_avg{Wind_turbine_name="R80711"}`) {
		power[reading.Timestamp] = reading.Value.(float64)
	}
	values := slices.Sorted(maps.Values(power))
	actual := []float64{float64(len(values)), values[0], values[len(values)-1], power[time.Date(2014, 3, 30, 1, 0, 0, 0, time.UTC).UnixNano()]}
	if expected := []float64{4881, -16.629998999999998, 1884.28, 172.61}; !slices.Equal(actual, expected) {
		t.Errorf("the count, minimum, maximum and overwritten value are %v, expected %v", actual, expected)
	}

	events := filepath.Join(dataDirectory, "kelmarsh1_status_2020.csv")
	f.requireOutput("2,184 rows overwrote", "import", "--dry-run", events)
	f.requireCount("Status", 0)
	f.runCommand("import", "--tags", "Code", events)
	f.requireCount("Status", 8737)

	campbell := filepath.Join(dataDirectory, "metmast_campbell_toa5.csv")
	f.requireFailure("--time-zone", "import", campbell)
	f.runCommand("import", "--time-zone", "UTC", campbell)
	f.requireCount("Spd80mN", 9881)

	windographer := filepath.Join(dataDirectory, "metmast_windographer.txt")
	f.requireFailure("--date-order", "import", windographer)
	f.runCommand("import", "--time-zone", "UTC", "--date-order", "dmy", windographer)
	f.requireCount(`Spd80mN{_measurement="metmast_windographer"}`, 188)
}

// writeEdgeCases stores values and names that text formats easily change.
func writeEdgeCases(f *fixture, writer *client.Client) {
	texts := []string{"=1+1", "'", " a ", "a,\"b\"\r\nc\\", "NaN", "-", "007", "o\u0308", "#", "2024-01-01"}
	fields := []client.Field{
		client.Int("v", math.MinInt64), client.Int("v", 1), client.Uint("v", math.MaxUint64), client.Bool("v", true), client.String("v", ""),
	}
	for _, number := range []float64{
		1, math.Copysign(0, -1), 7.119999900000001, 5e-324, math.MaxFloat64, 1e20, math.Inf(-1), math.NaN(), math.Float64frombits(0x7ff0000000000002),
	} {
		fields = append(fields, client.Float("v", number))
	}
	var batch client.Batch
	for index, text := range texts {
		source, err := client.NewSource([]string{"", "b"}[index%2], "m", map[string]string{[]string{"value", "timestamp", text}[index%3]: text})
		if err != nil {
			f.Fatal(err)
		}
		for offset, field := range append(fields, client.String("v", text), client.String(text, text)) {
			if err := batch.Add(source, time.Unix(1700000000*int64(index-1)/8, int64(offset)), field); err != nil {
				f.Fatal(err)
			}
		}
	}
	if err := writer.Write(f.Context(), &batch); err != nil {
		f.Fatal(err)
	}
}

func TestExportImportsBackExactly(t *testing.T) {
	f := startFixture(t)
	reader, err := client.New(client.Config{URLs: f.cluster.URLs()})
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	writeEdgeCases(f, reader)
	f.writeFile("prometheus.csv", "__name__,job,timestamp,value,type\nup,j,1700000000000000000,1,float\n")
	f.runCommand("import", "prometheus.csv")
	const originals = `{__name__!="",copy=""}`
	// Only the CSV shows the payload of a NaN.
	describe := func(selector string) (lines []string) {
		for reading, err := range reader.Readings(t.Context(), client.Query{Selectors: []string{selector}}) {
			if err != nil {
				t.Fatal(err)
			}
			labels := maps.Clone(reading.Labels)
			delete(labels, "copy")
			lines = append(lines, fmt.Sprintf("%q %d %T %#[3]v", labels, reading.Time.UnixNano(), reading.Value))
		}
		lines = append(lines, fmt.Sprint(strings.Count(f.runCommand("export", selector), "NaN(0x7ff0000000000002)"), " staleness markers"))
		slices.Sort(lines)
		return lines
	}
	expected := describe(originals)
	if len(expected) != 162 || !slices.Contains(expected, "10 staleness markers") {
		t.Fatalf("the originals have %d lines, expected 162 with 10 staleness markers:\n%s", len(expected), strings.Join(expected, "\n"))
	}
	for _, name := range []string{"all.csv", "all.csv.gz", "all.csv.zst", "all.parquet"} {
		output := f.runCommand("export", originals, "-o", name)
		if info, err := os.Stat(filepath.Join(f.directory, name)); err != nil || !strings.Contains(output, "Exported "+humanize.Bytes(uint64(info.Size()))) {
			t.Errorf("%s: output %q, expected the size of the file (stat error: %v)", name, output, err)
		}
		f.runCommand("import", "--add-tag", "copy="+name, name)
		f.requireOutput("Wrote 0 readings", "import", name)
		if actual := describe(fmt.Sprintf("{copy=%q}", name)); !slices.Equal(actual, expected) {
			t.Errorf("%s: actual\n%s\nexpected\n%s", name, strings.Join(actual, "\n"), strings.Join(expected, "\n"))
		}
	}
	if output := f.runCommand("export", originals); strings.Contains(output, ",=") || strings.Contains(output, "\n=") {
		t.Errorf("a cell is a formula:\n%s", output)
	}
	f.requireFailure("--force", "export", originals, "-o", "all.csv")

	for _, name := range []string{"hourly.csv", "hourly.parquet", "hourly.lp"} {
		f.runCommand("export", `up{copy=""}`, "--step", "1h", "--functions", "mean", "-o", name)
		f.runCommand("import", "--add-tag", "copy="+name, name)
		f.requireCount(fmt.Sprintf(`up_mean{copy=%q,job="j",_measurement=""}`, name), 1)
	}
}

// startProxy forwards each request for which selectStatus returns 0, and answers the others with that status.
func startProxy(f *fixture, selectStatus func(*http.Request) int) (proxyURL string) {
	target, err := url.Parse(f.cluster.Nodes[0].URL)
	if err != nil {
		f.Fatal(err)
	}
	proxy := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		status := selectStatus(request)
		if request.URL.Path == "/api/v1/cluster" { // It would show the importer the nodes' own addresses.
			status = http.StatusServiceUnavailable
		}
		if status == 0 {
			proxy.ServeHTTP(response, request)
			return
		}
		_, _ = io.Copy(io.Discard, request.Body) // An error means that the client has disconnected.
		response.WriteHeader(status)
	}))
	f.Cleanup(server.Close)
	return server.URL
}

// startFailingProxy forwards all batches but the one with the given index, for which it answers 503.
func startFailingProxy(f *fixture, batchIndex string) (proxyURL string) {
	return startProxy(f, func(request *http.Request) int {
		if strings.Contains(request.Header.Get("Idempotency-Key"), "-"+batchIndex+"-") {
			return http.StatusServiceUnavailable
		}
		return 0
	})
}

// The last block is small enough for the proxy, and corrects a row of the first.
func TestImportSplitsBatchesThatAreTooLarge(t *testing.T) {
	const rowCount, start = 70000, 1700000000
	f := startFixture(t)
	var content strings.Builder
	content.WriteString("time,turbine,power\n")
	for index := range rowCount {
		fmt.Fprintf(&content, "%d,t0,1\n", start+index)
	}
	fmt.Fprintf(&content, "%d,t0,2\n", start)
	f.writeFile("m.csv", content.String())
	limitBodies := func(limitBytes int64) string {
		return startProxy(f, func(request *http.Request) int {
			if request.ContentLength > limitBytes {
				return http.StatusRequestEntityTooLarge
			}
			return 0
		})
	}
	f.requireFailure("413", "import", "--url", limitBodies(100), "--measurement", "m", "m.csv")
	f.runCommand("import", "--url", limitBodies(300_000), "m.csv")
	if readings := f.readReadings("power"); len(readings) != rowCount || readings[0].Value != 2.0 {
		t.Errorf("actual %d readings, the first %v; expected %d, the first 2", len(readings), readings[0].Value, rowCount)
	}
}

// A reading that is corrected between two attempts shows whether its batch was applied twice.
func TestInterruptedImportResumes(t *testing.T) {
	const rowCount, start = 200000, 1700000000
	f := startFixture(t)
	var content strings.Builder
	content.WriteString("time,turbine,power\n")
	for index := range rowCount {
		fmt.Fprintf(&content, "%d,t%d,1\n", start+10*index, index%5)
	}
	f.writeFile("m.csv", content.String())
	countValues := func() map[any]int {
		counts := map[any]int{}
		for _, reading := range f.readReadings("power") {
			counts[reading.Value]++
		}
		return counts
	}

	interrupted := f.newCommand("import", "--url", startFailingProxy(f, "1"), "m.csv")
	if err := interrupted.Start(); err != nil {
		t.Fatal(err)
	}
	f.cluster.WaitUntil("the batches before and after the failing one are stored", func() error {
		readings := f.readReadings(`power{turbine="t0"}`)
		if len(readings) == 0 || readings[0].Timestamp != start*1e9 || readings[len(readings)-1].Timestamp != (start+10*(rowCount-5))*1e9 {
			return fmt.Errorf("%d readings", len(readings))
		}
		return nil
	})
	if err := interrupted.Process.Kill(); err != nil || interrupted.Wait() == nil {
		t.Fatalf("the import was not interrupted: %v", err)
	}
	corrections := fmt.Sprintf("m,turbine=t0 power=2 %d000000000\nm,turbine=t0 power=2 %d000000000\n", start, start+10*(rowCount-5))
	if result := f.api.Write(f.cluster.Nodes[0].URL, apiclient.WriteRequest{Body: []byte(corrections)}); result.Status != http.StatusNoContent {
		t.Fatalf("writing the corrections: %+v", result)
	}

	f.cluster.Nodes[2].Kill()
	f.requireFailure("same command resumes", "import", keepFlag, "--url", startFailingProxy(f, "1"), "--timeout", "3s", "m.csv")
	f.requireOutput("Resuming", "import", keepFlag, "m.csv")
	if actual, expected := countValues(), map[any]int{1.0: rowCount - 2, 2.0: 2}; !maps.Equal(actual, expected) {
		t.Errorf("after resuming, the counts by value are %v, expected %v", actual, expected)
	}
	f.requireFailure("other values for 2 readings", "import", "m.csv")
	if actual, expected := countValues(), map[any]int{1.0: rowCount - 2, 2.0: 2}; !maps.Equal(actual, expected) {
		t.Errorf("after a repetition, the counts by value are %v, expected %v", actual, expected)
	}
	f.runCommand("import", overwriteFlag, "m.csv")
	if actual, expected := countValues(), map[any]int{1.0: rowCount}; !maps.Equal(actual, expected) {
		t.Errorf("after a second import, the counts by value are %v, expected %v", actual, expected)
	}
}

func TestRejectedRowsFailThePipeline(t *testing.T) {
	f := startFixture(t)
	command := f.newCommand("import", "--rejected", "rejected.txt", "-")
	command.Stdin = strings.NewReader("m v=1 1\nm v=x 2\nm v=3 3\n")
	if output, err := command.CombinedOutput(); err == nil {
		t.Errorf("the exit status is 0:\n%s", output)
	}
	if listed, err := os.ReadFile(filepath.Join(f.directory, "rejected.txt")); !strings.HasPrefix(string(listed), "-:2: ") {
		t.Errorf("the rejected rows are %q, %v; expected line 2", listed, err)
	}
	f.requireCount("v", 2)
}

// The first row of each series travels in a batch of its own.
func TestRefusedRowsOfALongFileKeepTheirLines(t *testing.T) {
	f := startFixture(t, "--series-limit", "2")
	var lines strings.Builder
	for line := 1; line <= 300; line++ {
		field := map[int]string{40: "wind", 70: "pitch", 250: "pitch"}[line]
		fmt.Fprintf(&lines, "m,turbine=t1 %s=1.5 %d\n", cmp.Or(field, "power"), line)
	}
	f.writeFile("a.lp", lines.String())
	for _, expected := range []string{"2 rows were rejected; the first is a.lp:70: ", "a.lp:250: "} {
		f.requireFailure(expected, "import", "a.lp")
	}
}

func TestRowsThatTheClusterRefusesAreReported(t *testing.T) {
	f := startFixture(t, "--series-limit", "2")
	f.writeFile("m.lp", "m,turbine=t a=1,b=1 1\n\nm,turbine=t c=1 1\nm,turbine=t a=2 2\n")
	f.requireFailure("1 rows were rejected; the first is m.lp:3: ", "import", "m.lp")
	f.requireCount(`{turbine="t"}`, 3)
}

func TestCorrectedFileDoesNotDoubleTheReadings(t *testing.T) {
	f := startFixture(t)
	const rows = "time,Turbine name,energy (kWh)\n2024-10-01T00:00Z,t.1,5\n"
	f.writeFile("oct.csv", rows)
	f.writeFile("oct_corrected.csv", rows)
	f.writeFile("other_turbine.csv", strings.ReplaceAll(rows, "t.1", "t21"))
	f.runCommand("import", "oct.csv")
	f.requireFailure(`give --measurement "oct"`, "import", "oct_corrected.csv")
	f.runCommand("import", "--measurement", "oct", "oct_corrected.csv")
	f.runCommand("import", "oct.csv")
	f.requireCount(`{"energy (kWh)"}`, 1)
	f.runCommand("import", "other_turbine.csv")
	f.runCommand("import", "--bucket", "trial", "oct_corrected.csv")
	f.requireCount(`{"energy (kWh)"}`, 3)
}

func TestLaterFileOfTheSameNameDoesNotMergeSensors(t *testing.T) {
	f := startFixture(t)
	for name, format := range map[string]string{
		"untagged": "time,%s,note\n%s,%d.5,x\n",
		"farm":     "farm,time,%s\nf1,%s,%d.5\n",
		"gateway":  "gateway,time,%s\ng1,%s,%d.5\n",
	} {
		path := name + ".csv"
		field := "power_" + name
		f.writeFile(path, fmt.Sprintf(format, field, "2024-10-01T00:00Z", 1))
		f.runCommand("import", path)
		f.runCommand("import", path)
		for _, timestamp := range []string{"2024-10-01T00:00Z", "2024-11-01T00:00Z", "2024-11-01T00:00Z"} {
			f.writeFile(path, fmt.Sprintf(format, field, timestamp, 2))
			f.requireFailure(fmt.Sprintf("give --measurement %q; for other sensors, give --add-tag", name), "import", path)
		}
		if readings := f.readReadings(field); len(readings) != 1 || readings[0].Value != 1.5 {
			t.Fatalf("%s: after the refusals the readings are %v, expected one of 1.5", name, readings)
		}
		f.runCommand("import", "--measurement", name, path)
		f.requireCount(field, 2)
	}
	f.runCommand("import", "--add-tag", "turbine=b", "untagged.csv")
	f.writeFile("untagged.csv", "time,power_untagged\n2024-12-01T00:00Z,3\n")
	f.runCommand("import", "--add-tag", "turbine=b", "untagged.csv")
	f.requireCount(`power_untagged{turbine="b"}`, 2)
	f.requireFailure("this file has other tags", "import", "--add-tag", "turbine=b", "--add-tag", "farm=f1", "untagged.csv")
}

func TestEverySeriesIsCheckedForAnotherMeasurement(t *testing.T) {
	const sourceCount, fieldCount = 100, 600
	f := startFixture(t)
	var content strings.Builder
	content.WriteString("time,turbine")
	for index := range fieldCount {
		fmt.Fprintf(&content, ",power (%d)", index)
	}
	for index := range sourceCount {
		fmt.Fprintf(&content, "\n1700000000,t%d%s", index, strings.Repeat(",1.5", fieldCount))
	}
	f.writeFile("wide.csv", content.String())
	// The first series exists under the file's own measurement, and the last under another, with a wrong clock.
	f.writeFile("stored.lp", "wide,turbine=t0 power\\ (0)=1 1700000000000000000\nscada,farm=f,turbine=t99 power\\ (599)=1 4000000000000000000\n")
	f.runCommand("import", "--precision", "ns", "stored.lp")
	f.requireFailure(`give --measurement "scada"`, "import", "wide.csv")
	f.writeFile("last.csv", "time,turbine,power (599)\n1700000000,t99,1\n")
	f.requireFailure("both have the field", "import", "--dry-run", "wide.csv", "last.csv")
	f.requireCount(`{turbine!=""}`, 2)
}

func TestAdviceForHistoryContinuesTheLiveSeries(t *testing.T) {
	f := startFixture(t)
	f.writeFile("live.lp", "live,farm=f1,turbine=t1 power=1 1700000000000000000\n")
	f.runCommand("import", "live.lp")
	f.writeFile("history.csv", "time,turbine,power\n1600000000,t1,1.5\n")
	f.requireFailure(`give --measurement "live" and exactly the tags {farm="f1",turbine="t1"}`, "import", "history.csv")
	f.runCommand("import", "--measurement", "live", "--add-tag", "farm=f1", "history.csv")
	f.requireCount(`power{_measurement="live",farm="f1"}`, 2)
}

func TestUnderscoreMeasurementIsKept(t *testing.T) {
	f := startFixture(t)
	if result := f.api.Write(f.cluster.Nodes[0].URL, apiclient.WriteRequest{Body: []byte("_ v=1 1700000000000000000\n")}); result.Status != http.StatusNoContent {
		t.Fatalf("writing: %+v", result)
	}
	f.writeFile("named.lp", "_ v=2 1700000001000000000\n")
	f.writeFile("absent.csv", "__name__,timestamp,value,type\nv,1700000000000000000,3,float\n")
	f.runCommand("import", "named.lp", "absent.csv")
	f.requireCount(`v{_measurement="_"}`, 2)
	f.writeFile("joined.lp", f.runCommand("export", `v{_measurement=""}`, "--format", "line")+f.runCommand("export", `v{_measurement="_"}`, "--format", "line"))
	f.runCommand("import", "--add-tag", "copy=1", "joined.lp")
	f.requireCount(`v{_measurement="_",copy="1"}`, 2)
	f.requireCount(`v{_measurement="",copy="1"}`, 1)
}

func TestImportAndWriteGiveTheSameSeries(t *testing.T) {
	f := startFixture(t)
	const lines = "m,turbine=o\u0308 \u2126=1,s=\"C:\\new\\table\\\\\",text=\"a\r\nb\rc\t\\\"\" 1700000000000000000\n"
	response, err := http.Post(f.cluster.Nodes[0].URL+"/write?db=d&rp=raw", "text/plain", strings.NewReader(lines))
	if err != nil || response.StatusCode != http.StatusNoContent {
		t.Fatalf("writing: %v, %v", response, err)
	}
	response.Body.Close()
	const all = `{__name__!=""}`
	expected := f.runCommand("export", all)
	if !strings.Contains(expected, `C:\new\table\,`) || !strings.Contains(expected, "a\r\nb\rc\t") {
		t.Fatalf("the strings are stored as\n%q", expected)
	}
	f.runCommand("export", all, "-o", "export.lp")
	f.writeFile("dump.lp", "# CONTEXT-DATABASE:d\n# CONTEXT-RETENTION-POLICY:raw\n"+lines)
	f.writeFile("m.csv", "time,_bucket,turbine,\u2126\n1700000000,d/raw,o\u0308,1\n")
	for _, name := range []string{"export.lp", "dump.lp --default-retention-policy autogen", "m.csv"} {
		f.runCommand(strings.Fields("import " + name)...)
		if actual := f.runCommand("export", all); actual != expected {
			t.Errorf("after importing %s: actual\n%q\nexpected\n%q", name, actual, expected)
		}
	}
}

func TestLineExportRefusesNamesThatItWouldChange(t *testing.T) {
	f := startFixture(t)
	f.writeFile("m.csv", "_measurement,turbine,time,power\nm,\"a\tb\",1700000000,1\nm,a\\,1700000000,1\n#1,c,1700000000,1\n")
	f.runCommand("import", "m.csv")
	for _, turbine := range []string{"a\tb", `a\`, "c"} {
		f.requireFailure("use the format csv or parquet", "export", fmt.Sprintf("{turbine=%q}", turbine), "--format", "line")
	}
}
