//go:build linux

package console

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"

	"github.com/juniper-grid/sensorlog/test/harness"
)

// buildValueLines returns the readings that values.js expects. base is a multiple of 10 minutes, about an hour ago.
func buildValueLines(base int64) string {
	var lines strings.Builder
	addLine := func(tags, fields string, second int64) { fmt.Fprintf(&lines, "m,%s %s %d\n", tags, fields, second) }
	addLine("farm=a,turbine=a1", "torque=100,direct_current=800,dirt_level=350,WindDir=350,vane_angle=350,power=100,energy=9007199254740993i,balance=9007199254740993i", base)
	addLine("farm=a,turbine=a2", "direct_current=900,dirt_level=20,WindDir=20,vane_angle=20,power=200,balance=-9007199254740992i", base)
	addLine("farm=a,turbine=a3", `power="sensor fault"`, base)
	addLine("farm=a,turbine=a1,position=gearbox_high_speed_shaft", "gearbox_bearing_temperature_non_drive_end=71.12345678901234", base)
	for index, frequency := range []string{"50.004", "50.001", "49.996"} {
		addLine("farm=a,turbine=a1", "frequency="+frequency, base+int64(index))
	}
	for second := base; second < base+900; second++ {
		addLine("farm=a,turbine=a1", "speed=1", second)
	}
	// One of two farms has not sent its last 3 seconds yet.
	for second := base - 300; second < base; second++ {
		addLine("farm=a,turbine=a1", "load=100", second)
		if second < base-3 {
			addLine("farm=b,turbine=b1", "load=300", second)
		}
	}
	for turbine := range 13 {
		tags := fmt.Sprint("farm=c,turbine=many", turbine)
		for _, age := range []int64{120, 110, 60, 50} {
			addLine(tags, "state=1", base-age)
		}
		addLine(tags, "state=5", base)
	}
	// One of 12 turbines stops 20 seconds before base, and the others then fall to 0.
	for turbine := range 12 {
		for second := base - 300; second < base && (turbine > 0 || second < base-20); second++ {
			addLine(fmt.Sprint("farm=d,turbine=d", turbine), map[bool]string{true: "output=2000", false: "output=0"}[second < base-15], second)
		}
	}
	for second := base; second < base+400; second++ {
		addLine("farm=e,turbine=fast", "rate=1", second)
		if second%5 == 0 {
			addLine("farm=f,turbine=slow", fmt.Sprint("rate=", second-base), second)
		}
	}
	addLine("farm=e,turbine=fast", "wtg_ambient_temp=1,wtg_active_power=2,wind_direction=350,tower=3,energy_counter=5535205103i", base)
	addLine("farm=e,turbine=fast", "wind_direction=20", base+1)
	addLine("farm=e,turbine="+strings.Repeat("long_name_", 6), strings.Repeat("long_sensor_", 5)+"=1", base)
	// Two hours of 10-minute rows. The power is 100 times the wind speed, but 0 in the one fault of g1, and g2 produces twice as much.
	for step := range int64(12) {
		windSpeed, second := 4+step%3, base-7200+600*step
		fields := fmt.Sprintf(`wind_speed=%d,generated=%d,mode="run"`, windSpeed, 100*windSpeed)
		if step == 3 {
			fields = `wind_speed=4,generated=0,mode="fault"`
		}
		addLine("farm=g,turbine=g1", fields, second)
		if step < 6 {
			addLine("farm=g,turbine=g2", fmt.Sprintf(`wind_speed=%d,generated=%d,mode="run"`, windSpeed, 200*windSpeed), second)
		}
	}
	addLine("farm=a,turbine=a1", "archived=7", base-200*86400)
	return lines.String()
}

// startBrowserNode starts a cluster of one node for a test that needs Chromium.
func startBrowserNode(t *testing.T) *harness.Node {
	_, err := exec.LookPath("chromium")
	if _, modulesErr := os.Stat("node_modules"); err != nil || modulesErr != nil || testing.Short() {
		t.Skip("needs the chromium command and `npm ci` in this directory, and starts server processes")
	}
	return harness.Start(t, harness.Options{Nodes: 1}).Nodes[0]
}

func TestConsoleShowsTrueValues(t *testing.T) {
	node := startBrowserNode(t)
	base := time.Now().Add(-time.Hour).Truncate(10 * time.Minute).Unix()
	writeLines(t, node.URL+"/write?precision=s", buildValueLines(base))
	remoteWrite, err := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{{
		Labels:  []prompb.Label{{Name: "__name__", Value: "torque"}, {Name: "farm", Value: "a"}, {Name: "turbine", Value: "a1"}},
		Samples: []prompb.Sample{{Timestamp: base * 1000, Value: 23}},
	}}}).Marshal()
	if err != nil {
		t.Fatal(err)
	}
	writeLines(t, node.URL+"/api/v1/write", string(snappy.Encode(nil, remoteWrite)))
	// The page has a scoped token. This reading would change its figures.
	writeLines(t, node.URL+"/write?precision=s", fmt.Sprint("hidden,farm=a,turbine=hidden torque=900,power=900 ", base))
	runBrowserScript(t, "values.js", node, `{_measurement!="hidden"}`, base)
}

// runBrowserScript sets retention, creates an admin token and a read token for scope, and runs a script that uses driver.js.
func runBrowserScript(t *testing.T, scriptName string, node *harness.Node, scope string, base int64) {
	chromium, err := exec.LookPath("chromium")
	if err != nil {
		t.Fatal(err)
	}
	var output string
	for _, arguments := range [][]string{{"retention", "set", "--readings", "90d", "--rollups", "10y", "--confirm"}, {"token", "create", "--role", "admin"}} {
		if output, err = node.Run(arguments...); err != nil {
			t.Fatalf("%v: %v\n%s", arguments, err, output)
		}
	}
	adminToken := regexp.MustCompile(`slt_\w+`).FindString(output)
	scopedToken, err := node.Run("token", "create", "--role", "read", "--match", scope, "--token", adminToken)
	if err != nil {
		t.Fatal(err)
	}
	script := exec.CommandContext(t.Context(), "node", scriptName, chromium, node.URL, adminToken, strings.TrimSpace(scopedToken), fmt.Sprint(base))
	script.Stdout, script.Stderr, script.SysProcAttr = t.Output(), t.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	if err := script.Run(); err != nil {
		t.Fatalf("%s: %v", scriptName, err)
	}
}
