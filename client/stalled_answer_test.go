package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/juniper-grid/sensorlog/test/knownissue"
)

func TestKnownIssueReadWaitsForANodePausedInMidAnswer(t *testing.T) {
	pausedURL := startServer(t, func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path != pingPath {
			fmt.Fprintln(response, "first line")
			response.(http.Flusher).Flush()
		}
		<-request.Context().Done()
	})
	otherURL := startServer(t, func(response http.ResponseWriter, _ *http.Request) { response.WriteHeader(http.StatusNoContent) })
	client, parent := startClient(t, Config{URLs: []string{pausedURL, otherURL}})
	ctx, cancel := context.WithTimeout(parent, 2*(suspicionDelay+pingMargin))
	defer cancel()
	err := client.cluster.call(ctx, client.cluster.seeds[0], call{path: "/api/v1/readings", isRead: true}, func(body io.Reader) error {
		_, err := io.Copy(io.Discard, body)
		return err
	})
	if err == nil {
		t.Fatal("call returned nil for an incomplete answer, expected an error")
	}
	if !errors.Is(err, errUnresponsive) { // The client does notice a pause that delays the response header.
		knownissue.AllowFailure(t, fmt.Errorf("call returned %w, expected %w", err, errUnresponsive))
	}
}
