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
	const handover = "PUT / HTTP/1.1\r\nHost: h\r\n\r\n"
	// One byte of net/http's buffer is free after this many, as in the reads with which it watches for a disconnect.
	longLine := "POST /write?db=" + strings.Repeat("a", 8191)
	for name, test := range map[string]struct{ completeRequests, partialRequest string }{
		"first request":    {"", partialRequest},
		"after a handover": {handover, partialRequest},
		"after OPTIONS":    {"OPTIONS * HTTP/1.1\r\nHost: h\r\n\r\n" + plainRequest, partialRequest},
		"4,095 bytes":      {handover, longLine[:4095]},
		"8,191 bytes":      {"", longLine[:8191]},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			answer, err := io.ReadAll(dial(t, listener, test.completeRequests+test.partialRequest))
			expectedCount := strings.Count(test.completeRequests, "HTTP/1.1")
			if err != nil || strings.Count(string(answer), "HTTP/1.1") != expectedCount || strings.Count(string(answer), "200 OK") != expectedCount {
				t.Errorf("read %q with the error %v, expected %d responses with status 200 and the end of the connection", answer, err, expectedCount)
			}
		})
	}
}
