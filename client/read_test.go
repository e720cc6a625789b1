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
			fmt.Fprint(response, "__name__,timestamp,value,type\nv,1,10,int\n")
		})}})
		if _, err := readClusterID(ctx, client); (err == nil) != test.isRetried {
			t.Errorf("%+v: error = %v", test, err)
		}
	}
}
