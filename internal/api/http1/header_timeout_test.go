package http1

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestHeaderTimeoutClosesWithoutAStatus(t *testing.T) {
	const partialRequest = "POST /write HTTP/1.1\r\nHost: h\r\nContent-"
	standard := newStandardServer(func(http.ResponseWriter, *http.Request) {})
	standard.ReadHeaderTimeout = 3 * time.Second
	listener := listen(t)
	startServer(t, listener, standard)
	for name, completeRequests := range map[string]string{
		"first request":    "",
		"after a handover": "PUT / HTTP/1.1\r\nHost: h\r\n\r\n",
		"after OPTIONS":    "OPTIONS * HTTP/1.1\r\nHost: h\r\n\r\n" + plainRequest,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			answer, err := io.ReadAll(dial(t, listener, completeRequests+partialRequest))
			expectedCount := strings.Count(completeRequests, "HTTP/1.1")
			if err != nil || strings.Count(string(answer), "HTTP/1.1") != expectedCount || strings.Count(string(answer), "200 OK") != expectedCount {
				t.Errorf("read %q with the error %v, expected %d responses with status 200 and the end of the connection", answer, err, expectedCount)
			}
		})
	}
}
