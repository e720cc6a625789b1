package httpapi

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

type unlimitedRetention struct{}

func (unlimitedRetention) HasKeptSeries() bool { return false }

func (unlimitedRetention) LoadSettings() (store.Floors, store.Directions) {
	return store.Floors(segment.NoFloors), ""
}
func (unlimitedRetention) ReadingsPeriod() time.Duration { return 0 }

func TestInfluxQLRequestForms(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 2})
	writeReadFixture(cluster)
	var table routeTable
	registerInfluxQLRoutes(&table, cluster.Services[0], unlimitedRetention{}, func(*http.Request, route) *accessRefusal { return nil })
	mux := http.NewServeMux()
	for _, registered := range table.routes {
		mux.Handle(registered.pattern, registered.handler)
	}
	const (
		form      = "Content-Type: application/x-www-form-urlencoded"
		statement = "q=SELECT+power+FROM+m+WHERE+turbine='t1'+LIMIT+2"
		upload    = "--b\r\nContent-Disposition: form-data; name=\"q\"; filename=\"q.txt\"\r\n\r\nSHOW MEASUREMENTS\r\n--b--\r\n"
	)
	for _, test := range []struct {
		request, header, body string
		expectedStatus        int
		expectedText          string
	}{
		{"POST /query", form, "q=CREATE+DATABASE+%22my+db%22", 200, `{"results":[{"statement_id":0}]}`},
		{"POST /query", form, "q=CREATE+DATABASE+a%3BDROP+DATABASE+b", 200, `{"statement_id":1,"error":"the statement DROP DATABASE is not supported"}`},
		{"GET /query?q=SELECT+1", "", "", 400, `"error":"error parsing query: found EOF`},
		{"GET /query", "", "", 400, `missing required parameter \"q\"`},
		{"GET /query?epoch=d&" + statement, "", "", 400, "epoch"},
		{"GET /query?async=true&" + statement, "", "", 400, "async"},
		{"GET /query?chunked=true&chunk_size=x&" + statement, "", "", 400, "chunk_size"},
		{"GET /query?params=x&" + statement, "", "", 400, "error parsing query parameters"},
		{"GET /query?epoch=m&" + statement, "", "", 200, `"values":[[0,600],[10,1200]]`},
		{"GET /query?epoch=s&pretty=true&" + statement, "", "", 200, "\n    [0,600],\n    [600,1200]"},
		{"POST /query?db=default&rp=autogen", form, statement, 200, `["1970-01-01T00:10:00Z",1200]`},
		{"GET /query?" + statement, "Accept: application/csv", "", 200, "name,tags,time,power\nm,,0,600\nm,,600000000000,1200\n"},
		{"GET /query?q=SHOW+USERS", "Accept: text/csv", "", 400, "SHOW USERS is not supported"},
		{"POST /query", "Content-Type: multipart/form-data; boundary=b", upload, 200, `"values":[["m"]]`},
	} {
		response := serveWrite(mux, test.request, test.header, test.body)
		if response.Code != test.expectedStatus || !strings.Contains(response.Body.String(), test.expectedText) {
			t.Errorf("%s (%s) = %d %s, expected %d with %s", test.request, test.body, response.Code, response.Body, test.expectedStatus, test.expectedText)
		}
	}
}
