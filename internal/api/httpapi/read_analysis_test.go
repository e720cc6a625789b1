package httpapi

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

func TestAnalysisEndpoints(t *testing.T) {
	cluster, baseURL := startReadServer(t)
	for index, state := range []string{"Run", "Run", "=Fault", "Run"} {
		for turbine, factor := range map[string]float64{"t1": 100, "t2": 200} {
			cluster.Write(querytest.MakeKey("turbine", turbine, "bin", "b"), int64(index)*60e9,
				row.NamedField{Name: "power", Value: row.FloatValue(factor * float64(index))}, row.NamedField{Name: "state", Value: row.StringValue([]byte(state))},
				row.NamedField{Name: "wind speed", Value: row.FloatValue(0.1 * float64(index))})
		}
	}
	const curve = `aggregate?match[]=power&bin_by=wind speed&bin_width=0.1&where=state == "Run"&where=power>0&functions=mean&group_by=bin`
	for call, expected := range map[string]string{
		curve:                 `{"series":[{"labels":{"bin":"b"},"bins":[0.1,0.3],"mean":[150,450]}]}`,
		curve + `&format=csv`: "label:bin,bin,mean\nb,0.1,150\nb,0.3,450",

		`aggregate?match[]=power&functions=p50,p99.90&group_by=`:                          `{"series":[{"labels":{},"timestamps":[0],"p50":[200],"p99.90":[600]}]}`,
		`aggregate?match[]=power&functions=count&order_by=-mean&limit=1&format=line`:      `_,bin=b,turbine=t2 power_count=4i 0`,
		`readings?match[]=power{turbine="t1"}&where=state!='Run'&format=csv&precision=s`:  "__name__,bin,turbine,timestamp,value,type\npower,b,t1,120,200,float",
		`states?match[]=state&max_gap=90s&step=3m&group_by=_state&format=csv&precision=s`: "_state,timestamp,seconds,count\n'=Fault,0,120,2\nRun,0,240,2\nRun,180,180,2",
		`states?match[]=state{turbine="t1"}&max_gap=1m&start=30&end=100&precision=s`:      `{"series":[{"labels":{"__name__":"state","_state":"Run","bin":"b","turbine":"t1"},"timestamps":[30],"seconds":[70],"count":[0]}]}`,
	} {
		if status, body, err := postRead(t, baseURL, call); err != nil || status != http.StatusOK || !strings.HasSuffix(body, expected+"\n") {
			t.Errorf("%s = %d, %v\n%sexpected\n%s", call, status, err, body, expected)
		}
	}
	_, body, _ := postRead(t, baseURL, curve+"&format=parquet")
	rows, err := parquet.Read[struct {
		Bin  float64 `parquet:"bin"`
		Mean float64 `parquet:"mean,optional"`
	}](strings.NewReader(body), int64(len(body)))
	if actual, expected := fmt.Sprint(rows), "[{0.1 150} {0.3 450}]"; err != nil || actual != expected {
		t.Errorf("the Parquet rows are %s, %v, expected %s", actual, err, expected)
	}
	for call, expected := range map[string]string{
		`aggregate?match[]=power&functions=p100.1`:                                       "unknown function",
		`aggregate?match[]=power&where=state == Run`:                                     "a quoted string",
		`aggregate?match[]=power&where=a == 0 and b == 1`:                                "repeat where",
		`aggregate?match[]=power&where=a{b=~"c"} == 1`:                                   "the sensor is",
		`aggregate?match[]=power&bin_by=state`:                                           "need each other",
		`aggregate?match[]=power&bin_by=power&bin_width=NaN`:                             "bin_width is",
		`aggregate?match[]=power&bin_by=power&bin_width=1e-20`:                           "times bin_width",
		`aggregate?match[]=power&bin_by=power&bin_width=1&functions=integral&max_gap=1m`: "bin_by does not apply",
		curve + `&format=line`:                                                           "needs timestamps",
		`aggregate?match[]=power&limit=3`:                                                "limit needs order_by",
		`aggregate?match[]=power&order_by=mean&limit=0`:                                  "limit is",
		`aggregate?match[]=power&order_by=mean&step=1h`:                                  "one bucket",
		`readings?match[]=power&max_gap=1m`:                                              "together with where",
		`states?match[]=state`:                                                           "states need max_gap",
		`states?match[]={"wind speed"}&max_gap=1m`:                                       "but a state is",
		`states?match[]=power&end_field=state&time_zone=UTC`:                             "expected a time",
	} {
		if status, body, _ := postRead(t, baseURL, call); status != http.StatusBadRequest || !strings.Contains(body, expected) {
			t.Errorf("%s = %d %s, expected 400 and %q", call, status, body, expected)
		}
	}
}
