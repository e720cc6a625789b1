package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/url"
	"time"
)

// A blocked read asks for the cluster's status once per defaultStallCheckInterval, and ends after unreachableLimit verdicts in a row.
// A begun read cannot be retried, so it outlasts a short pause of its node.
const unreachableLimit = 3

const defaultStallCheckInterval = 3 * time.Second

var errNodeUnreachable = errors.New("the answer has stalled, and the cluster cannot reach the node that sends it")

// watchedAnswer aborts a read whose node has stopped in mid-answer. A ping cannot tell: a proxy may pass it to another node.
type watchedAnswer struct {
	body    io.Reader
	ctx     context.Context
	abort   context.CancelCauseFunc
	cluster *cluster
	target  *node
	// escapedName is the value of binarywrite.NodeHeader.
	escapedName string
}

// Read watches only while it blocks, so that a slow consumer causes no requests.
func (a *watchedAnswer) Read(dst []byte) (int, error) {
	ctx, cancel := context.WithCancel(a.ctx)
	defer cancel()
	interval := cmp.Or(a.cluster.stallCheckInterval, defaultStallCheckInterval)
	defer time.AfterFunc(interval, func() { a.watchNode(ctx, interval) }).Stop()
	return a.body.Read(dst)
}

func (a *watchedAnswer) watchNode(ctx context.Context, interval time.Duration) {
	for unreachableCount := 0; ctx.Err() == nil; {
		nextCheck := time.After(interval)
		isReachable, err := a.fetchReachability(ctx)
		switch {
		case err != nil: // The request may have gone to a paused node, which shows nothing about this one.
		case isReachable:
			unreachableCount = 0
		default:
			unreachableCount++
		}
		if unreachableCount == unreachableLimit && ctx.Err() == nil {
			a.abort(errNodeUnreachable)
		}
		select {
		case <-ctx.Done():
		case <-nextCheck:
		}
	}
}

// fetchReachability asks a node other than a.target if there is one. A node that the status does not list counts as reachable.
func (a *watchedAnswer) fetchReachability(ctx context.Context) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	response, err := a.cluster.send(ctx, a.cluster.selectNode(a.target), call{path: "/api/v1/cluster"})
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	var status struct {
		Nodes []struct {
			Name        string `json:"name"`
			IsReachable bool   `json:"reachable"`
		} `json:"nodes"`
	}
	if err := json.NewDecoder(response.Body).Decode(&status); err != nil {
		return false, err
	}
	for _, listed := range status.Nodes {
		if url.PathEscape(listed.Name) == a.escapedName {
			return listed.IsReachable, nil
		}
	}
	return true, nil
}
