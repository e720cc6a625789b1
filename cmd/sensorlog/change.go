package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"time"
)

const (
	// preparationTimeout bounds the request that precedes a change, on one node. It exceeds the node's own wait for a leader.
	preparationTimeout = 15 * time.Second
	// operationTimeout bounds a request that changes the cluster, on one node.
	operationTimeout = time.Minute
	// maxAttemptsPerURL bounds the attempts at a URL that gives no node's answer. A proxy may pass the next one to another node.
	maxAttemptsPerURL = 3
)

// nodeRequest sends requests to the only URL of node.
type nodeRequest func(node clientFlags) error

// finalError ends tryURLs.
type finalError struct{ error }

func (e finalError) Unwrap() error { return e.error }

// tryURLs calls send for one URL after another, until it succeeds or a node refuses it. It moves the URL of a success to the front.
func (f *clientFlags) tryURLs(ctx context.Context, send nodeRequest) error {
	if len(f.URL) == 0 {
		return errors.New("--url is empty")
	}
	failures := make([]error, len(f.URL))
	for range maxAttemptsPerURL {
		for index, baseURL := range f.URL {
			if failure, isResponse := errors.AsType[*responseError](failures[index]); isResponse && failure.isFromNode {
				continue
			}
			node := *f
			node.URL = []string{baseURL}
			err := send(node)
			if err == nil {
				f.URL = slices.Concat(f.URL[index:], f.URL[:index])
				return nil
			}
			failures[index] = err
			if _, isFinal := errors.AsType[finalError](err); isFinal || isRefusal(err) || ctx.Err() != nil {
				return errors.Join(failures...)
			}
		}
	}
	return errors.Join(failures...)
}

// errOutcomeUnknown is wrapped by the error of a change that a node may have received without confirming it.
var errOutcomeUnknown = errors.New("the outcome is unknown")

// sendChange is tryURLs for a change. isBound says that the cluster applies at most one copy of it, and none after a later change.
// That is false only during an upgrade from 0.5.0, and an attempt of unknown outcome is then the last.
func (f *clientFlags) sendChange(ctx context.Context, isBound bool, send nodeRequest) error {
	isUnknown, hasFailed := false, false
	err := f.tryURLs(ctx, func(node clientFlags) error {
		if hasFailed && !isUnknown { // A repetition at a failed proxy or a paused node would turn a definite failure into an unknown outcome.
			if err := node.callAdmin(ctx, http.MethodGet, "/health", statusTimeout, new(any)); err != nil && !isRefusal(err) {
				return err
			}
		}
		err := send(node)
		hasFailed = true
		isUnknown = isUnknown || err != nil && mayTakeEffect(err)
		if err != nil && isUnknown && !isBound {
			return finalError{err}
		}
		return err
	})
	if err != nil && isUnknown {
		return fmt.Errorf("%w; %w, because a node may have received the request", err, errOutcomeUnknown)
	}
	return err
}

// mayTakeEffect reports whether the request that failed with err may have been applied, or may still be.
func mayTakeEffect(err error) bool {
	if failure, isResponse := errors.AsType[*responseError](err); isResponse {
		return !failure.isRejected && !isRefusal(err)
	}
	networkError, isNetworkError := errors.AsType[*net.OpError](err)
	return !isNetworkError || networkError.Op != "dial"
}

// changeMap sends a change of the cluster map with a new precondition, and decodes the reply into result. form may be nil.
// It moves the URL that has answered to the front.
func (f *clientFlags) changeMap(ctx context.Context, method, path string, form url.Values, result any) error {
	var issued struct{ Precondition string }
	err := f.tryURLs(ctx, func(node clientFlags) error {
		return ignoreUnknownPath(node.callAdmin(ctx, http.MethodGet, "/api/v1/precondition", preparationTimeout, &issued))
	})
	if err != nil {
		return err
	}
	if issued.Precondition != "" {
		path += "?precondition=" + url.QueryEscape(issued.Precondition)
	} else {
		f.preferConnectedURL(ctx)
	}
	return f.sendChange(ctx, issued.Precondition != "", func(node clientFlags) error {
		return node.exchangeJSON(ctx, method, path, form, operationTimeout, result)
	})
}

// preferConnectedURL moves a URL whose node reaches the metadata group to the front, if there is one. A change without
// a precondition or a nonce has one attempt, which a partitioned node would end with an unknown outcome.
func (f *clientFlags) preferConnectedURL(ctx context.Context) {
	if len(f.URL) > 1 {
		_ = f.tryURLs(ctx, func(node clientFlags) error { // The change itself reports any failure.
			_, err := node.fetchTokens(ctx) // A linearizable read in every release.
			return err
		})
	}
}

// ignoreUnknownPath returns nil for the 404 with which release 0.5.0 answers a request for a precondition or a nonce.
func ignoreUnknownPath(err error) error {
	if hasStatus(err, http.StatusNotFound) {
		return nil
	}
	return err
}
