package httpapi

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"math/big"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

func startReadServer(t *testing.T) (*querytest.Cluster, string) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 3, ShardCount: 4, AllowsPeerReads: true})
	var table routeTable
	registerReadRoutes(&table, cluster.Services[0], nil, func() int64 { return row.AllTime.Min })
	registerPrometheusRoutes(&table, cluster.Services[0], unlimitedRetention{})
	mux := http.NewServeMux()
	for _, registered := range table.routes {
		mux.Handle(registered.pattern, registered.handler)
	}
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return cluster, server.URL + "/api/v1/"
}

// postRead sends "endpoint?parameters" as a form. The parameters are not escaped.
func postRead(t *testing.T, baseURL, call string) (status int, body string, err error) {
	t.Helper()
	endpoint, parameters, _ := strings.Cut(call, "?")
	form := url.Values{}
	for parameter := range strings.SplitSeq(parameters, "&") {
		name, value, _ := strings.Cut(parameter, "=")
		form.Add(name, value)
	}
	response, err := http.PostForm(baseURL+endpoint, form)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return response.StatusCode, string(content), err
}

func writeReadFixture(cluster *querytest.Cluster) {
	write := func(turbine, name string, seconds int64, value row.Value) {
		cluster.Write(querytest.MakeKey("_measurement", "m", "turbine", turbine), seconds*1e9, row.NamedField{Name: name, Value: value})
	}
	for seconds, power := range map[int64]float64{0: 600, 600: 1200, 1200: 300.5, 7200: 60} {
		write("t1", "power", seconds, row.FloatValue(power))
	}
	other := querytest.MakeKey("turbine", "t3")
	cluster.Write(other, 5, row.NamedField{Name: "a", Value: row.BoolValue(true)}, row.NamedField{Name: "b", Value: row.StringValue([]byte(`"x`))})
	cluster.Write(other, 6, row.NamedField{Name: "c", Value: row.FloatValue(-0.05)})
	write("t2", "power", 0, row.IntValue(math.MaxInt64))
	write("t1", "yaw", -1, row.IntValue(359))
	write("t1", "yaw", 1, row.IntValue(1))
	write("t1", "yaw", time.Now().Unix()+3600, row.FloatValue(math.NaN()))
}

func TestReadEndpoints(t *testing.T) {
	cluster, baseURL := startReadServer(t)
	writeReadFixture(cluster)
	const power, yaw = `{"series":[{"labels":{"__name__":"power","_measurement":"m","turbine":"t1"},`, `{"series":[{"labels":{"__name__":"yaw","_measurement":"m","turbine":"t1"},`
	for call, expected := range map[string]string{
		`readings?match[]=power{turbine="t1"}&start=600&end=1970-01-01T03:00:00+01:00`:      power + `"timestamps":[600000000000,1200000000000],"values":[1200,300.5]}]}`,
		`readings?match[]=power&start=0.000000001&end=600.000000001&format=line`:            `m,turbine=t1 power=1200 600000000000`,
		`readings?match[]=power&start=5&end=5`:                                              `{"series":[]}`,
		`readings?match[]=yaw&end=0&format=csv&precision=ms`:                                "__name__,_measurement,turbine,timestamp,value,type\nyaw,m,t1,-1000,359,int",
		`readings?match[]={turbine=~"t[23]"}&format=csv&layout=wide`:                        "_measurement,turbine,timestamp,a,b,c,power,_types\n,t3,5,true,\"\"\"x\",,,bool|string||\n,t3,6,,,-0.05,,||float|\nm,t2,0,,,,9223372036854775807,|||int",
		`latest?match[]={turbine="t1"}&format=csv&layout=wide&precision=s`:                  "_measurement,turbine,timestamp,power,yaw,_types\nm,t1,1,,1,|int\nm,t1,7200,60,,float|",
		`aggregate?match[]={turbine="t1"}&end=9&functions=count,max&format=csv&layout=wide`: "_measurement,turbine,timestamp,power_count,power_max,yaw_count,yaw_max\nm,t1,0,1,600,2,359",
		`latest?match[]=yaw&precision=s&consistency=follower`:                               yaw + `"timestamps":[1],"values":[1]}]}`,
		`latest?match[]={turbine="t3"}`: `{"series":[{"labels":{"__name__":"a","turbine":"t3"},"timestamps":[5],"values":[true]},` + "\n" +
			`{"labels":{"__name__":"b","turbine":"t3"},"timestamps":[5],"values":["\"x"]},` + "\n" + `{"labels":{"__name__":"c","turbine":"t3"},"timestamps":[6],"values":[-0.05]}]}`,

		`readings?match[]=yaw&start=now-1h`:                                         `{"series":[]}`,
		`aggregate?match[]=yaw&start=now-1h&functions=count`:                        `{"series":[]}`,
		`latest?match[]=power&end=7300&silent_for=1h&format=line`:                   `m,turbine=t2 power=9223372036854775807i 0`,
		`aggregate?match[]=yaw&start=-5&end=5&functions=circular_mean,stddev`:       yaw + `"timestamps":[-5000000000],"circular_mean":[0],"stddev":[179]}]}`,
		`aggregate?match[]=yaw&functions=count,sum`:                                 yaw + `"timestamps":[0],"count":[3],"sum":["NaN"]}]}`,
		`aggregate?match[]=power&step=1h&functions=count,max&group_by=&precision=s`: `{"series":[{"labels":{},"timestamps":[0,7200],"count":[4,1],"max":[9223372036854775807,60]}]}`,

		`aggregate?match[]=power{turbine="t1"}&step=1h&functions=integral,coverage&max_gap=6m&precision=s`:             power + `"timestamps":[0,7200],"integral":[210.05,6],"coverage":[1080,360]}]}`,
		`aggregate?match[]=power{turbine="t1"}&step=1h&functions=coverage,integral&max_gap=6m&interpolation=linear`:    power + `"timestamps":[0,7200000000000],"coverage":[0,0],"integral":[null,null]}]}`,
		`aggregate?match[]=power&step=month&time_zone=Europe/Paris&group_by=turbine&functions=count&format=csv`:        "turbine,timestamp,count\nt1,-3600000000000,4\nt2,-3600000000000,1",
		`aggregate?match[]=power{turbine="t1"}&step=1d&offset=1h&end=3600&functions=count,min&format=line&precision=s`: `m,turbine=t1 power_count=3i,power_min=300.5 -82800`,
		`gaps?match[]=power{turbine="t1"}&start=-700&end=7800&max_gap=10m&precision=s`:                                 power + `"timestamps":[-700,1200],"end":[0,7200]}]}`,
		`gaps?match[]=power{turbine="t2"}&start=100&end=900&max_gap=10m&precision=s&format=line`:                       `m,turbine=t2 power_end=900i 100`,
	} {
		if status, body, err := postRead(t, baseURL, call); err != nil || status != http.StatusOK || body != expected+"\n" {
			t.Errorf("%s = %d, %v\n%sexpected\n%s", call, status, err, body, expected)
		}
	}
}

func TestAggregateAsParquet(t *testing.T) {
	cluster, baseURL := startReadServer(t)
	writeReadFixture(cluster)
	_, body, _ := postRead(t, baseURL, `aggregate?match[]=power{turbine="t1"}&start=1&step=1h&group_by=turbine&functions=count,integral&max_gap=10m&format=parquet&precision=s`)
	rows, err := parquet.Read[struct {
		Turbine   string  `parquet:"turbine,optional"`
		Timestamp int64   `parquet:"timestamp,timestamp(millisecond)"`
		Count     int64   `parquet:"count,optional"`
		Integral  float64 `parquet:"integral,optional"`
	}](bytes.NewReader([]byte(body)), int64(len(body)))
	if actual, expected := fmt.Sprintf("%.5v", rows), "[{t1 00000 00002 349.92} {t1 7200000 00001 10}]"; err != nil || actual != expected {
		t.Errorf("rows = %s, %v, expected %s", actual, err, expected)
	}
}

func TestReadErrorsNameTheirCause(t *testing.T) {
	cluster, baseURL := startReadServer(t)
	writeReadFixture(cluster)
	for call, expected := range map[string]string{
		`readings?start=0`:                                                       "400 match[] is missing",
		`readings?match[]=power{`:                                                "400 selector",
		`readings?match[]=power&start=2024-01-01`:                                "400 start is",
		`readings?match[]=power&end=1.0000000001`:                                "400 nine decimals",
		`readings?match[]=power&start=1700000000000`:                             "400 Unix seconds",
		`readings?match[]=power&start=2&end=1`:                                   "400 before start",
		`readings?match[]=power&format=xml`:                                      "400 unknown format",
		`readings?match[]=power&format=compact`:                                  "400 only to /api/v1/latest",
		`readings?match[]=power&layout=wide`:                                     "400 not to json",
		`readings?match[]=power&layout=tall`:                                     "400 layout is",
		`aggregate?match[]=power&layout=wide&format=arrow&order_by=mean`:         "400 does not apply to order_by",
		`readings?match[]=power&precision=m`:                                     "400 precision is",
		`latest?match[]=power&consistency=any`:                                   "400 consistency is",
		`latest?match[]=power&max_series=1`:                                      "422 max_series = 1",
		`aggregate?match[]=power&step=0s`:                                        "400 step is",
		`aggregate?match[]=power&functions=median`:                               "400 unknown function",
		`aggregate?match[]=power&functions=integral`:                             "400 needs max_gap",
		`aggregate?match[]=power&step=1d&time_zone=Europe/Paris`:                 "400 time_zone needs",
		`aggregate?match[]=power&step=day&time_zone=Europe/Nowhere`:              "400 unknown time_zone",
		`aggregate?match[]=power&step=day&timezone=Europe/Paris`:                 "400 is unknown",
		`aggregate?match[]=power&step=1h&step=1d`:                                "400 occurs 2 times",
		`aggregate?match[]=power&max_gap=1m`:                                     "400 apply only to",
		`aggregate?match[]=power&interpolation=linear`:                           "400 apply only to",
		`aggregate?match[]=power&functions=coverage&max_gap=1m&integral_unit=1s`: "400 applies only to",
		`readings?match[]=power&step=1h`:                                         "400 is unknown",
		`latest?match[]=power&limit=1`:                                           "400 is unknown",
		`gaps?match[]=power&max_gap=1m`:                                          "400 needs start",
	} {
		if status, body, _ := postRead(t, baseURL, call); fmt.Sprint(status) != expected[:3] || !strings.Contains(body, expected[4:]) {
			t.Errorf("%s = %d %s, expected %s", call, status, body, expected)
		}
	}
}

func TestFailureInMidStreamAbortsResponse(t *testing.T) {
	cluster, baseURL := startReadServer(t)
	for timestamp := range int64(1000) {
		text := fmt.Appendf(nil, "%060000d", timestamp)
		cluster.Write(querytest.MakeKey("turbine", "t1"), timestamp, row.NamedField{Name: "log", Value: row.StringValue(text)})
	}
	const timeout = 2 * time.Second
	response, err := http.Get(baseURL + "readings?match[]=log&format=line&timeout=" + timeout.String())
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	time.Sleep(timeout) // The result does not fit in the socket buffers, so the query times out.
	if byteCount, err := io.Copy(io.Discard, response.Body); err == nil {
		t.Errorf("status %d: the response ended normally after %d bytes", response.StatusCode, byteCount)
	}
}

func FuzzParseUnixSeconds(f *testing.F) {
	for _, text := range []string{"1700000000.123456789", "-0.5", "7.", "1e9", "-9223372036.854775808"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		instant, ok := parseUnixSeconds(text)
		if !ok {
			return
		}
		expected, isNumber := new(big.Rat).SetString(text)
		if !isNumber {
			t.Fatalf("%q was accepted", text)
		}
		if nanoseconds := expected.Mul(expected, big.NewRat(1e9, 1)).Num(); nanoseconds.IsInt64() && nanoseconds.Int64() != instant.UnixNano() {
			t.Fatalf("%q = %d ns, expected %v", text, instant.UnixNano(), nanoseconds)
		}
	})
}

// discardResponse is an http.ResponseWriter that keeps nothing.
type discardResponse struct{ *httptest.ResponseRecorder }

func (discardResponse) Write(data []byte) (int, error) { return len(data), nil }

func BenchmarkFarmLatest(b *testing.B) {
	const turbineCount, fieldCount = 100, 67
	cluster := querytest.NewCluster(b, querytest.Options{NodeCount: 1, ShardCount: 120})
	for turbine := range turbineCount {
		fields := make([]row.NamedField, fieldCount)
		for index := range fields {
			fields[index] = row.NamedField{Name: fmt.Sprint("gearbox_sensor_", index), Value: row.FloatValue(float64(turbine*index) / 10)}
		}
		cluster.Write(querytest.MakeKey("_measurement", "turbine", "farm", "f001", "turbine", fmt.Sprint("t00", turbine)), 1.7e18, fields...)
	}
	var table routeTable
	registerReadRoutes(&table, cluster.Services[0], nil, func() int64 { return row.AllTime.Min })
	handler := table.routes[slices.IndexFunc(table.routes, func(candidate route) bool { return candidate.pattern == "GET /api/v1/latest" })].handler
	b.ReportAllocs()
	for b.Loop() {
		response := discardResponse{httptest.NewRecorder()}
		handler(response, httptest.NewRequest(http.MethodGet, `/api/v1/latest?match[]={farm="f001"}`, nil))
		if response.Code != http.StatusOK {
			b.Fatalf("status %d", response.Code)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*turbineCount*fieldCount), "ns/series")
}
