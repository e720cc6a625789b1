package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"time"
)

const (
	// RemovedNodeHeader holds the name of the answering node once that has been removed from its cluster.
	RemovedNodeHeader = "Sensorlog-Removed-Node"
	// removalReportDuration spans several polls of `sensorlog node remove`, which may be able to reach no other node.
	removalReportDuration = 2 * time.Second
)

// ReportRemoval rejects all further requests with RemovedNodeHeader, and returns after removalReportDuration or when ctx ends.
func (s *Server) ReportRemoval(ctx context.Context, nodeName string) {
	s.handler.Store(new(http.Handler(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set(RemovedNodeHeader, nodeName)
		writeRejection(response, fmt.Sprintf("node %q was removed from the cluster", nodeName))
	}))))
	select {
	case <-ctx.Done():
	case <-time.After(removalReportDuration):
	}
}
