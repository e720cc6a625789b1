package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"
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

func TestStalledAnswerIsAbortedOnlyIfAnotherNodeAnswersPings(t *testing.T) {
	for _, expectedErr := range []error{errUnresponsive, nil} {
		pinged, markPinged := context.WithCancel(t.Context())
		stalledURL := startServer(t, func(response http.ResponseWriter, request *http.Request) {
			resumed := request.Context().Done()
			if request.URL.Path == pingPath {
				markPinged()
			} else {
				fmt.Fprintln(response, "first line")
				response.(http.Flusher).Flush()
				if expectedErr == nil {
					resumed = pinged.Done()
				}
			}
			<-resumed
		})
		otherURL := startServer(t, func(response http.ResponseWriter, request *http.Request) {
			if expectedErr == nil {
				<-request.Context().Done()
			}
			response.WriteHeader(http.StatusNoContent)
		})
		client, ctx := startClient(t, Config{URLs: []string{stalledURL, otherURL}})
		client.cluster.bodySuspicionDelay = time.Millisecond
		err := client.cluster.call(ctx, client.cluster.seeds[0], call{path: "/api/v1/readings", isRead: true}, func(body io.Reader) error {
			_, err := io.Copy(io.Discard, body)
			return err
		})
		if !errors.Is(err, expectedErr) {
			t.Errorf("call returned %v, expected %v", err, expectedErr)
		}
	}
}
