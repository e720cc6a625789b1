package bench

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Target is the server or cluster under test.
type Target struct {
	URLs   []string
	Token  string
	Bucket string // Sent as the parameter db unless empty.
	TLS    *tls.Config
}

// statusError is a response with a status other than 2xx.
type statusError struct {
	url, body string
	status    int
}

func (e *statusError) Error() string {
	return fmt.Sprintf("%s answered %d: %s", e.url, e.status, strings.TrimSpace(e.body))
}

// isPermanent reports whether err is a response that a retry would get again.
func isPermanent(err error) bool {
	var response *statusError
	return errors.As(err, &response) && response.status < 500 &&
		response.status != http.StatusTooManyRequests && response.status != http.StatusRequestTimeout
}

// isRefusal reports whether err is a response with status 503.
func isRefusal(err error) bool {
	response, ok := errors.AsType[*statusError](err)
	return ok && response.status == http.StatusServiceUnavailable
}

// httpClient calls a Target, and avoids URLs that have stopped answering.
type httpClient struct {
	Target
	client       *http.Client
	requiresGzip bool          // The bodies are passed on as they arrive, compressed or not.
	unreachable  []atomic.Bool // Per URL.
	probeCtx     context.Context
	stopProbes   context.CancelFunc
	probes       sync.WaitGroup
}

// idleConnectionTimeout closes the connections that a stall has opened, each of which costs the server a goroutine.
const idleConnectionTimeout = 30 * time.Second

func newHTTPClient(target Target) *httpClient {
	c := &httpClient{Target: target, unreachable: make([]atomic.Bool, len(target.URLs))}
	c.client = &http.Client{
		Transport:     &http.Transport{TLSClientConfig: target.TLS, MaxIdleConnsPerHost: maximumBatchesInFlight, IdleConnTimeout: idleConnectionTimeout, DisableCompression: true},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	c.probeCtx, c.stopProbes = context.WithCancel(context.Background())
	return c
}

// maxIdleDashboardConnections closes the thousands that a stall leaves. Scanning their goroutines' stacks would delay all requests.
const maxIdleDashboardConnections = 1000

// newDashboardClient returns a client with connections of its own, as dashboards and gateways are different programs.
// They take at most two thirds of the process's file descriptors, so that no write fails for lack of one.
func newDashboardClient(target Target, dashboardCount int) *httpClient {
	c := newHTTPClient(target)
	transport := c.client.Transport.(*http.Transport)
	transport.MaxIdleConnsPerHost = maxIdleDashboardConnections
	var descriptors syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors) == nil {
		transport.MaxConnsPerHost = int(max(1, min(uint64(dashboardCount), descriptors.Cur/3*2/uint64(len(target.URLs)))))
	}
	return c
}

func (c *httpClient) close() {
	c.stopProbes()
	c.probes.Wait()
	c.client.CloseIdleConnections()
}

// selectURL returns the index of the first reachable URL from preferred on, cyclically.
func (c *httpClient) selectURL(preferred int) int {
	for offset := range c.URLs {
		if index := (preferred + offset) % len(c.URLs); !c.unreachable[index].Load() {
			return index
		}
	}
	return preferred % len(c.URLs)
}

// reportFailure takes a URL out of rotation until it is ready again, unless err is its own response.
func (c *httpClient) reportFailure(urlIndex int, err error) {
	var response *statusError
	if errors.As(err, &response) || len(c.URLs) == 1 || c.unreachable[urlIndex].Swap(true) {
		return
	}
	c.probes.Go(func() {
		defer c.unreachable[urlIndex].Store(false)
		for sleepUntil(c.probeCtx, time.Now().Add(250*time.Millisecond)) {
			ctx, cancel := context.WithTimeout(c.probeCtx, time.Second)
			err := c.get(ctx, c.URLs[urlIndex], "/ready", nil, discardBody)
			cancel()
			if err == nil || isPermanent(err) { // Other servers have no /ready.
				return
			}
		}
	})
}

// do sends request and passes the body of a 2xx response to consume.
func (c *httpClient) do(request *http.Request, consume func(io.Reader) error) error {
	if c.Token != "" {
		request.Header.Set("Authorization", "Bearer "+c.Token)
	}
	if c.requiresGzip {
		request.Header.Set("Accept-Encoding", "gzip, identity;q=0")
	}
	response, err := c.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		body, _ := io.ReadAll(io.LimitReader(response.Body, 2048))
		return &statusError{url: request.URL.Host + request.URL.Path, status: response.StatusCode, body: string(body)}
	}
	return consume(response.Body)
}

func (c *httpClient) get(ctx context.Context, baseURL, path string, parameters url.Values, consume func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimRight(baseURL, "/")+path+"?"+parameters.Encode(), nil)
	if err != nil {
		return err
	}
	return c.do(request, consume)
}

func discardBody(body io.Reader) error {
	_, err := io.Copy(io.Discard, body)
	return err
}

func decodeJSON(destination any) func(io.Reader) error {
	return func(body io.Reader) error {
		text, err := io.ReadAll(body)
		if err != nil {
			return err
		}
		return json.Unmarshal(text, destination)
	}
}

// formatTime returns Unix nanoseconds as Unix seconds with nine decimals.
func formatTime(nanoseconds int64) string {
	return fmt.Sprintf("%d.%09d", nanoseconds/1e9, nanoseconds%1e9)
}

// sleepUntil returns true at deadline, or false once ctx has ended.
func sleepUntil(ctx context.Context, deadline time.Time) bool {
	if delay := time.Until(deadline); delay > 0 {
		timer := time.NewTimer(delay)
		defer timer.Stop()
		select {
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
