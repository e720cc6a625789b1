package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/sys/pacing"
)

const (
	// A request without an answer after suspicionDelay makes the client ping its node.
	suspicionDelay = 500 * time.Millisecond
	// pingMargin is how much later than another node a healthy node may answer a ping.
	pingMargin = time.Second
	// A node that is down is pinged at most once per probeInterval, for at most probeTimeout.
	probeInterval = time.Second
	probeTimeout  = 5 * time.Second
	// unavailablePeriod is how long other nodes are preferred to one that could not serve a request.
	unavailablePeriod = 30 * time.Second

	pingPath = "/ping"
)

// node is one base URL and its health.
type node struct {
	url       string
	isUp      atomic.Bool
	nextProbe atomic.Int64 // Unix nanoseconds.
	diagnosis singleflight.Group
	// isRefusing means that its latest answer was a final status without binarywrite.ClusterHeader.
	isRefusing atomic.Bool
	// unavailableAt is when it last answered that the cluster, or a shard, is unavailable; nil for never.
	unavailableAt atomic.Pointer[time.Time]
}

func (n *node) markUnavailable() { n.unavailableAt.Store(new(time.Now())) }

// isWithin reports whether event, unless it is nil, is less than period ago.
func isWithin(event *time.Time, period time.Duration) bool {
	return event != nil && time.Since(*event) < period
}

// StatusError is an HTTP response that reports a failure.
type StatusError struct {
	URL        string
	StatusCode int
	Code       string // The error code of a sensorlog node; empty if something else answered.
	Message    string
}

func (e *StatusError) Error() string {
	return fmt.Sprintf("%s answered %d: %s", e.URL, e.StatusCode, e.Message)
}

// call describes a request: a POST if it has a body, and otherwise a GET.
type call struct {
	path, contentType, batchID string
	body                       []byte
	acceptsAnyCluster, isRead  bool
	isFromEarlierSpool         bool
	connectionCount            *atomic.Int32 // If set, it counts the connections that the request gets.
	// onUploadProgress, if set, is called whenever the connection takes a piece of body.
	onUploadProgress func(remainingBytes int)
}

func (request call) openWatchedBody() io.ReadCloser {
	body := bytes.NewReader(request.body)
	return io.NopCloser(pacing.ProgressReader{Source: body, OnProgress: func() { request.onUploadProgress(body.Len()) }})
}

var errUnresponsive = errors.New("the node does not answer pings, although another does")

// call makes one request, and passes the body of a successful response to consume.
// It marks the node as down if no response of the cluster arrives.
func (c *cluster) call(parent context.Context, target *node, request call, consume func(io.Reader) error) error {
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	waiting, stopWaiting := context.WithCancel(ctx)
	watchdog := time.AfterFunc(suspicionDelay, func() { c.watchNode(waiting, target, cancel) })
	response, err := c.send(ctx, target, request)
	watchdog.Stop()
	stopWaiting()
	if err != nil {
		refusal, answered := errors.AsType[*StatusError](err)
		isCanceled := errors.Is(parent.Err(), context.Canceled) && !errors.Is(context.Cause(parent), context.DeadlineExceeded)
		if !answered && !isCanceled {
			target.isUp.Store(false)
		} else if answered && refusal.StatusCode >= http.StatusInternalServerError {
			target.markUnavailable()
		}
		return err
	}
	defer response.Body.Close()
	target.isUp.Store(true)
	if name := response.Header.Get(binarywrite.NodeHeader); request.isRead && name != "" {
		return consume(&watchedAnswer{body: response.Body, ctx: ctx, cluster: c, target: target, escapedName: name, abort: cancel})
	}
	return consume(response.Body)
}

func (c *cluster) send(ctx context.Context, target *node, request call) (*http.Response, error) {
	method := http.MethodGet
	if request.body != nil {
		method = http.MethodPost
	}
	if request.connectionCount != nil {
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { request.connectionCount.Add(1) }})
	}
	outgoing, err := http.NewRequestWithContext(ctx, method, target.url+request.path, bytes.NewReader(request.body))
	if err != nil {
		return nil, err
	}
	if request.onUploadProgress != nil {
		outgoing.Body = request.openWatchedBody()
		outgoing.GetBody = func() (io.ReadCloser, error) { return request.openWatchedBody(), nil }
	}
	if request.contentType != "" {
		outgoing.Header.Set("Content-Type", request.contentType)
	}
	if request.batchID != "" {
		outgoing.Header.Set("Idempotency-Key", request.batchID)
	}
	if request.path == binarywrite.RoutesPath {
		outgoing.Header.Set(binarywrite.AddedShardsHeader, "true")
	}
	if request.isFromEarlierSpool {
		outgoing.Header.Set(binarywrite.EarlierSpoolHeader, "true")
	}
	if c.config.Token != "" && request.path != pingPath {
		outgoing.Header.Set("Authorization", "Bearer "+c.config.Token)
	}
	response, err := c.httpClient.Do(outgoing)
	if err != nil {
		return nil, err
	}
	if err := c.checkResponder(target, request, response); err != nil {
		response.Body.Close()
		return nil, err
	}
	// A body that ends with its connection looks complete when it is cut.
	isDelimited := response.ContentLength >= 0 || len(response.TransferEncoding) > 0 || response.Uncompressed
	if response.StatusCode/100 == 2 && isDelimited {
		return response, nil
	}
	defer response.Body.Close()
	if response.StatusCode/100 == 2 {
		return nil, fmt.Errorf("%s answered with neither a Content-Length nor chunked encoding, so the answer may be incomplete", target.url+request.path)
	}
	return nil, readStatusError(target, request, response)
}

func readStatusError(target *node, request call, response *http.Response) *StatusError {
	text, _ := io.ReadAll(io.LimitReader(response.Body, 4096)) // The status alone is an answer.
	var body struct{ Code, Message string }
	_ = json.Unmarshal(text, &body) // A proxy may answer with anything.
	return &StatusError{
		URL: target.url + request.path, StatusCode: response.StatusCode, Code: body.Code,
		Message: cmp.Or(body.Message, strings.TrimSpace(string(text))),
	}
}

func (c *cluster) ping(ctx context.Context, target *node) bool {
	response, err := c.send(ctx, target, call{path: pingPath})
	if err == nil {
		response.Body.Close()
	}
	return err == nil
}

// watchNode aborts a request as soon as its node turns out to be paused or cut off, until ctx ends.
func (c *cluster) watchNode(ctx context.Context, target *node, abort context.CancelCauseFunc) {
	for {
		select {
		case <-ctx.Done():
			return
		case diagnosis := <-target.diagnosis.DoChan("", func() (any, error) { return nil, c.diagnoseNode(target) }):
			if diagnosis.Err != nil && ctx.Err() == nil {
				abort(diagnosis.Err)
				return
			}
		}
	}
}

// diagnoseNode pings target and another node. A fixed timeout would instead abort
// every request on a link that is merely slow. It takes at least suspicionDelay.
func (c *cluster) diagnoseNode(target *node) error {
	ctx, cancel := context.WithTimeout(c.ctx, probeTimeout)
	defer cancel()
	pause := time.After(suspicionDelay)
	if other := c.selectNode(target); other != target {
		var otherAnswered atomic.Bool
		go func() {
			start := time.Now()
			isAnswered := c.ping(ctx, other)
			if isAnswered {
				otherAnswered.Store(true)
				time.AfterFunc(pingMargin+time.Since(start), cancel)
			}
		}()
		isAnswered := c.ping(ctx, target)
		if !isAnswered && ctx.Err() != nil && otherAnswered.Load() {
			return errUnresponsive
		}
	}
	<-pause
	return nil
}

// isUsable reports whether target is up. If not, it may start a probe that can change that.
func (c *cluster) isUsable(target *node) bool {
	if target.isUp.Load() {
		return true
	}
	now := time.Now()
	next := target.nextProbe.Load()
	isProbeDue := now.UnixNano() >= next && target.nextProbe.CompareAndSwap(next, now.Add(probeInterval).UnixNano())
	if isProbeDue {
		go func() {
			ctx, cancel := context.WithTimeout(c.ctx, probeTimeout)
			defer cancel()
			isMember := c.probeNode(ctx, target)
			if isMember {
				target.isUp.Store(true)
			}
		}()
	}
	return false
}
