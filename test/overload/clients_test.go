package overload

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"
)

// clientKind is one way of asking too much of a node.
type clientKind struct {
	name        string
	clientCount int
	// run makes one request, and returns its status, or 0 if there is none. It ends with ctx.
	run func(ctx context.Context, address string, random *rand.Rand) int
	// isAlwaysRefused means that every answer must be an error.
	isAlwaysRefused bool
}

var heavyClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1000}}

// postForm reads the whole answer. An aborted one has no status.
func postForm(ctx context.Context, address, path string, form url.Values) int {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+path, strings.NewReader(form.Encode()))
	if err != nil {
		panic(err)
	}
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	response, err := heavyClient.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	if _, err := io.Copy(io.Discard, response.Body); err != nil {
		return 0
	}
	return response.StatusCode
}

// sendAndStall sends text, then trickle once a second, and reads nothing.
func sendAndStall(ctx context.Context, address, text, trickle string) int {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return 0
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	for ; err == nil && ctx.Err() == nil; text = trickle {
		_, err = io.WriteString(socket, text)
		sleepUnlessDone(ctx, time.Second)
	}
	return 0
}

func sleepUnlessDone(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}

func newFormKind(name string, clientCount int, isAlwaysRefused bool, path string, buildForm func(*rand.Rand) url.Values) clientKind {
	return clientKind{name, clientCount, func(ctx context.Context, address string, random *rand.Rand) int {
		return postForm(ctx, address, path, buildForm(random))
	}, isAlwaysRefused}
}

func repeatForm(form url.Values) func(*rand.Rand) url.Values {
	return func(*rand.Rand) url.Values { return form }
}

func newStalledKind(name string, clientCount int, text, trickle string) clientKind {
	return clientKind{name, clientCount, func(ctx context.Context, address string, _ *rand.Rand) int {
		return sendAndStall(ctx, address, text, trickle)
	}, false}
}

// listClientKinds returns requests about the history that ends at end.
func listClientKinds(end time.Time) []clientKind {
	const all = `{_measurement="history"}`
	buildRange := func(expression string) url.Values {
		return url.Values{"query": {expression}, "start": {fmt.Sprint(end.Add(-historyLength).Unix())}, "end": {fmt.Sprint(end.Unix())}, "step": {"10"}}
	}
	return []clientKind{
		newFormKind("dashboards", 300, false, "/api/v1/latest", repeatForm(url.Values{"match[]": {all}})),
		newFormKind("exports", 300, false, "/api/v1/readings", func(random *rand.Rand) url.Values {
			formats, layout := []string{"json", "csv", "line", "parquet", "arrow"}, "long"
			if random.IntN(4) == 0 {
				formats, layout = []string{"csv", "parquet", "arrow"}, "wide"
			}
			return url.Values{"match[]": {all}, "format": {formats[random.IntN(len(formats))]}, "layout": {layout}}
		}),
		newFormKind("single fields", 100, false, "/api/v1/readings", func(random *rand.Rand) url.Values {
			return url.Values{"match[]": {fmt.Sprint("f", random.IntN(fieldCount))}, "start": {"now-10m"}}
		}),
		newFormKind("groups", 100, false, "/api/v1/aggregate", func(random *rand.Rand) url.Values {
			return url.Values{"match[]": {all}, "step": {fmt.Sprint(1+random.IntN(600), "s")}, "group_by": {"turbine"}}
		}),
		newFormKind("range queries", 100, false, "/api/v1/query_range", repeatForm(buildRange("f0 * f0 + on(turbine) f1"))),
		newFormKind("subqueries", 20, true, "/api/v1/query", repeatForm(url.Values{"query": {"max_over_time(vector(1)[1y:1ms])"}})),
		newFormKind("count_values", 20, true, "/api/v1/query_range", repeatForm(buildRange(`count_values("value", f0)`))),
		newFormKind("huge patterns", 20, true, "/api/v1/latest", repeatForm(url.Values{"match[]": {`{turbine=~"` + strings.Repeat("(.*a){999}", 100_000) + `"}`}})),
		newFormKind("large patterns", 50, false, "/api/v1/latest", repeatForm(url.Values{"match[]": {`{turbine=~"` + strings.Repeat("[a-z]{1000}", 30) + `"}`}})),
		newStalledKind("stalled readers", 200, "GET /api/v1/readings?match[]="+url.QueryEscape(all)+" HTTP/1.1\r\nHost: localhost\r\n\r\n", ""),
		newStalledKind("unfinished headers", 300, "GET /ping HTTP/1.1\r\nX: "+strings.Repeat("x", 900<<10), "x"),
		newStalledKind("unfinished forms", 100, "POST /api/v1/query HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9000000\r\n\r\n"+strings.Repeat("x", 4<<20), "x"),
		newStalledKind("trickling uploads", 1000, "POST /write HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1000000\r\n\r\n", "#"),
	}
}
