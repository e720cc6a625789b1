package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clusterstatus"
)

// statusTimeout bounds a request for the cluster's status on one node.
const statusTimeout = 10 * time.Second

// callAdmin sends a request without a body, and decodes the JSON reply into result.
func (f clientFlags) callAdmin(ctx context.Context, method, path string, timeout time.Duration, result any) error {
	return f.exchangeJSON(ctx, method, path, nil, timeout, result)
}

// exchangeJSON sends form, which may be nil, and decodes the JSON reply into result.
func (f clientFlags) exchangeJSON(ctx context.Context, method, path string, form url.Values, timeout time.Duration, result any) error {
	body, err := f.sendRequest(ctx, method, path, form, timeout)
	if err != nil {
		return err
	}
	defer body.Close()
	return json.NewDecoder(body).Decode(result)
}

func (f clientFlags) fetchStatus(ctx context.Context) (clusterstatus.Status, error) {
	var status clusterstatus.Status
	err := f.callAdmin(ctx, http.MethodGet, "/api/v1/cluster", statusTimeout, &status)
	return status, err
}

// selectRespondingURL moves the first URL that answers to the front, and returns its status.
func (f *clientFlags) selectRespondingURL(ctx context.Context) (status clusterstatus.Status, err error) {
	err = f.tryURLs(ctx, func(node clientFlags) (err error) {
		status, err = node.fetchStatus(ctx)
		return err
	})
	return status, err
}

// formatList joins items, and abbreviates a long list.
func formatList(items []string) string {
	const maxItemCount = 12
	if len(items) > maxItemCount {
		return fmt.Sprintf("%s and %d more", strings.Join(items[:maxItemCount], ", "), len(items)-maxItemCount)
	}
	return strings.Join(items, ", ")
}

// sleep waits for duration, or returns ctx's error.
func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}
