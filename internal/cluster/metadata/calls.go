package metadata

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

const (
	// callTimeout bounds a call that the callee answers from memory.
	callTimeout = time.Second
	// operationTimeout bounds a call that waits for a disk or a commit.
	operationTimeout = 10 * time.Second
	// maxConcurrentCalls bounds a fan-out to many nodes.
	maxConcurrentCalls = 256
)

// RefusalError is a request that is invalid or unsafe. Unlike other errors, it does not call for a retry.
type RefusalError struct{ Message string }

func (e *RefusalError) Error() string { return e.Message }

func refusef(format string, arguments ...any) error {
	return &RefusalError{fmt.Sprintf(format, arguments...)}
}

func isRefusal(err error) bool {
	_, found := errors.AsType[*RefusalError](err)
	return found
}

// envelope is the JSON body of every reply.
type envelope[Reply any] struct {
	Reply     Reply  `json:"reply"`
	Error     string `json:"error,omitempty"`
	IsRefusal bool   `json:"is_refusal,omitempty"`
}

// procedure is a JSON call between agents.
type procedure[Request, Reply any] struct {
	path   string
	agent  *Agent
	handle func(context.Context, Request) (Reply, error)
}

// newProcedure serves handle at path, through Transport.Handle or Transport.HandleOpen.
func newProcedure[Request, Reply any](agent *Agent, register func(string, http.Handler), path string,
	handle func(context.Context, Request) (Reply, error),
) *procedure[Request, Reply] {
	p := &procedure[Request, Reply]{path, agent, handle}
	agent.registrations = append(agent.registrations, func() { register(path, p) })
	return p
}

func (p *procedure[Request, Reply]) ServeHTTP(response http.ResponseWriter, httpRequest *http.Request) {
	var request Request
	var result envelope[Reply]
	err := json.NewDecoder(io.LimitReader(httpRequest.Body, maxDocumentBytes)).Decode(&request)
	if err == nil {
		result.Reply, err = p.handle(httpRequest.Context(), request)
	}
	if err != nil {
		result.Error = err.Error()
		result.IsRefusal = isRefusal(err)
	}
	_ = json.NewEncoder(response).Encode(result) // An error means that the caller has disconnected.
}

// call runs the procedure on a member of the cluster, which may be the local node.
func (p *procedure[Request, Reply]) call(ctx context.Context, node topology.NodeID, timeout time.Duration, request Request) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if node == p.agent.NodeID() {
		return p.handle(ctx, request)
	}
	return p.exchange(request, func(body []byte) (io.ReadCloser, error) {
		return p.agent.config.Transport.Call(ctx, node, p.path, body)
	})
}

// callAddress runs the procedure on whichever process listens at address.
func (p *procedure[Request, Reply]) callAddress(ctx context.Context, address string, timeout time.Duration, request Request) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return p.exchange(request, func(body []byte) (io.ReadCloser, error) {
		return p.agent.config.Transport.CallAddress(ctx, address, p.path, body)
	})
}

func (p *procedure[Request, Reply]) exchange(request Request, send func([]byte) (io.ReadCloser, error)) (Reply, error) {
	var result envelope[Reply]
	body, err := json.Marshal(request)
	if err != nil {
		return result.Reply, err
	}
	reader, err := send(body)
	if err != nil {
		return result.Reply, err
	}
	defer reader.Close()
	body, err = io.ReadAll(io.LimitReader(reader, maxDocumentBytes))
	if err == nil {
		err = json.Unmarshal(body, &result)
	}
	if result.IsRefusal {
		err = &RefusalError{result.Error}
	} else if result.Error != "" {
		err = errors.New(result.Error)
	}
	return result.Reply, err
}

// forEachConcurrently calls visit for each item, and returns when all calls have.
func forEachConcurrently[Item any](items []Item, visit func(index int, item Item)) {
	var group errgroup.Group
	group.SetLimit(maxConcurrentCalls)
	for index, item := range items {
		group.Go(func() error {
			visit(index, item)
			return nil
		})
	}
	_ = group.Wait() // No call returns an error.
}

// sleep waits for duration, and reports false if ctx ends first.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// notify signals a channel of capacity 1 without blocking.
func notify(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
