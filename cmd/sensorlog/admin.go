package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/juniper-grid/sensorlog/internal/metadata"
)

// statusTimeout bounds a request for the cluster's status on one node.
const statusTimeout = 10 * time.Second

// callAdmin sends a request without a body to the first node that serves it, and
// decodes the JSON reply into result. timeout applies to each node; zero means none.
func (f clientFlags) callAdmin(ctx context.Context, method, path string, timeout time.Duration, result any) error {
	tlsConfig, err := f.loadTLSConfig()
	if err != nil {
		return err
	}
	client := &http.Client{Timeout: timeout, Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}
	var failures error
	for _, baseURL := range f.URL {
		statusCode, err := f.callNode(ctx, client, method, strings.TrimSuffix(baseURL, "/")+path, result)
		if err == nil || statusCode != 0 && statusCode < http.StatusInternalServerError {
			return err
		}
		failures = errors.Join(failures, err)
	}
	if failures == nil {
		return errors.New("--url is empty")
	}
	return failures
}

func (f clientFlags) callNode(ctx context.Context, client *http.Client, method, url string, result any) (statusCode int, err error) {
	request, err := http.NewRequestWithContext(ctx, method, url, nil)
	if err != nil {
		return 0, err
	}
	if f.Token != "" {
		request.Header.Set("Authorization", "Bearer "+f.Token)
	}
	response, err := client.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return response.StatusCode, json.NewDecoder(response.Body).Decode(result)
	}
	failure := struct{ Message string }{response.Status}
	_ = json.NewDecoder(io.LimitReader(response.Body, 1<<20)).Decode(&failure) // Otherwise the status line is the message.
	return response.StatusCode, fmt.Errorf("%s: %s", request.URL.Host, failure.Message)
}

func (f clientFlags) fetchStatus(ctx context.Context) (metadata.Status, error) {
	var status metadata.Status
	err := f.callAdmin(ctx, http.MethodGet, "/api/v1/cluster", statusTimeout, &status)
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
