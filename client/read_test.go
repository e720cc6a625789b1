package client

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
)

func TestReadIsRetriedAfterAGatewayFailure(t *testing.T) {
	for _, test := range []struct {
		status    int
		body      string
		isRetried bool
	}{
		{http.StatusBadGateway, "<html>", true},
		{http.StatusGatewayTimeout, "<html>", true},
		{http.StatusGatewayTimeout, `{"code": "timeout"}`, false},
		{http.StatusBadRequest, `{"code": "invalid"}`, false},
	} {
		var requestCount atomic.Int64
		client, ctx := startClient(t, Config{URLs: []string{startServer(t, func(response http.ResponseWriter, _ *http.Request) {
			if requestCount.Add(1) == 1 {
				http.Error(response, test.body, test.status)
				return
			}
			fmt.Fprint(response, `{"sources":[{"new_names":["v"],"names":[[0,1]],"timestamps":[1],"types":"i","values":[10]}]}`)
		})}})
		if _, err := readClusterID(ctx, client); (err == nil) != test.isRetried {
			t.Errorf("%+v: error = %v", test, err)
		}
	}
}

func TestLatestFallsBackToCSVOnAnOlderNode(t *testing.T) {
	client, ctx := startClient(t, Config{URLs: []string{startServer(t, func(response http.ResponseWriter, request *http.Request) {
		if name := request.FormValue("format"); name != "csv" {
			http.Error(response, `{"code":"bad_data","message":"invalid query: unknown format \"`+name+`\", expected json, csv, line or parquet"}`, http.StatusBadRequest)
			return
		}
		fmt.Fprint(response, "__name__,timestamp,value,type\nv,1,old,string\n")
	})}})
	if value, err := readClusterID(ctx, client); err != nil || value != "old" {
		t.Errorf("Latest returned %q and the error %v, expected the value old", value, err)
	}
}
