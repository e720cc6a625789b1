//go:build linux

package console

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
)

// buildDefaultsLines returns the readings that defaults.js expects. base is a multiple of 10 minutes, and the page's current time.
func buildDefaultsLines(base int64) string {
	const hour, day = 3600, 86400
	var lines strings.Builder
	addLine := func(tags, fields string, second int64) { fmt.Fprintf(&lines, "m,%s %s %d\n", tags, fields, second) }
	// phase is sent only on change. The keys are seconds before base.
	for turbine, changes := range map[string]map[int64]string{
		"c1": {day: "running", 20 * hour: "maintenance", 17 * hour: "running", 10 * hour: "fault", 10*hour - 2700: "running"},
		"c2": {45 * day: "running", 5 * hour: "fault", 5*hour - 1800: "running"},
	} {
		for age, phase := range changes {
			addLine("farm=changes,turbine="+turbine, fmt.Sprintf("phase=%q", phase), base-age)
		}
	}
	// One day of 10-minute rows. n2 has status 1 for two hours, and s2 stops sending after 12 hours.
	for step := range int64(144) {
		second := base - day + 600*step
		addLine("farm=changes,turbine=c1", "wind_speed=8,power=1500", second)
		addLine("farm=north,turbine=WTG01", "wind_speed=8,power=1000,status=0i", second)
		addLine("farm=south,turbine=WTG01", "wind_speed=8,power=3000,status=0i", second)
		addLine("farm=north,model=m1,turbine=n2", fmt.Sprintf("wind_speed=8,power=1024,wind_direction=355,status=%di", map[bool]int{true: 1}[step/12 == 3]), second)
		addLine("farm=north,model=m1,turbine=n2", "wind_direction=5", second+300)
		if step < 72 {
			addLine("farm=south,model=m2,turbine=s2", "wind_speed=8,power=2048,status=0i", second)
		}
	}
	// The periodic state of one turbine has just returned from an outage of 12 hours, and that of another is hourly.
	for second := base - day; second < base; second += 600 {
		if second < base-12*hour-1200 || second >= base-1200 {
			addLine("farm=periodic,turbine=returned", `stage="run"`, second)
		}
		if second < base-12*hour && (base-second)%hour == 0 {
			addLine("farm=periodic,turbine=hourly", `stage="run"`, second)
		}
	}
	// The series of the owner "old" are ended by the test. Turbine "retired" has no successor.
	for turbine, saleAge := range map[string]int64{"early": 30 * hour, "midway": 12 * hour, "retired": 12 * hour} {
		for second := base - 2*day; second < base; second += 600 {
			if second < base-saleAge {
				addLine("farm=sold,owner=old,turbine="+turbine, "condition=1i", second)
			} else if turbine != "retired" {
				addLine("farm=sold,owner=new,turbine="+turbine, "condition=1i", second)
			}
		}
	}
	for second := base - 600; second < base; second++ {
		addLine("farm=rates,turbine=fast", "output=1000", second)
		if second%10 == 0 {
			addLine("farm=rates,turbine=slow", "output=0", second)
		}
		// One of two farms is 20 seconds late.
		addLine("farm=punctual,turbine=p1", "load=100", second)
		if second < base-20 {
			addLine("farm=late,turbine=l1", "load=300", second)
		}
	}
	addLine("farm=rates,turbine=fast", "counter=9007199254740993i", base-1)
	addLine("farm=rates,turbine=slow", "counter=9007199254740992i", base-1)
	return lines.String()
}

func TestConsoleDefaultsDoNotMislead(t *testing.T) {
	node := startBrowserNode(t)
	base := time.Now().Add(-time.Hour).Truncate(10 * time.Minute).Unix()
	writeLines(t, node.URL+"/write?precision=s", buildDefaultsLines(base))
	var markers prompb.WriteRequest
	for turbine, saleAge := range map[string]int64{"early": 30 * 3600, "midway": 12 * 3600, "retired": 12 * 3600} {
		markers.Timeseries = append(markers.Timeseries, prompb.TimeSeries{
			Labels: []prompb.Label{
				{Name: "__name__", Value: "condition"}, {Name: "_measurement", Value: "m"},
				{Name: "farm", Value: "sold"}, {Name: "owner", Value: "old"}, {Name: "turbine", Value: turbine},
			},
			Samples: []prompb.Sample{{Timestamp: 1000 * (base - saleAge), Value: math.Float64frombits(value.StaleNaN)}},
		})
	}
	remoteWrite, err := markers.Marshal()
	if err != nil {
		t.Fatal(err)
	}
	writeLines(t, node.URL+"/api/v1/write", string(snappy.Encode(nil, remoteWrite)))
	runBrowserScript(t, "defaults.js", node, `{farm="south"}`, base)
}
