package query_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/knownissue"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
)

// A limit of 0 for held answers stands for an answer of over 32 MiB. The failed node took its snapshot with it, and the client has a part of that.
func TestKnownIssueStreamFailsAfterANodeFailureAndAWrite(t *testing.T) {
	var cluster *querytest.Cluster
	cluster = startClusterWithCuts(t, 0, func() { writeToEachLog(cluster, model{}, origin) }, 3_000_000)
	writeLongSeries(cluster)
	err := cluster.Services[1].Readings(t.Context(), makeRequest(t, `log`), discardReadings)
	if err != nil && (!errors.Is(err, query.ErrUnavailable) || !strings.Contains(err.Error(), "has changed")) {
		t.Fatalf("Readings returned %v, expected ErrUnavailable for a changed answer", err)
	}
	knownissue.ExpectFailure(t, err)
}

// Small results are never refused, so that a dashboard works beside large queries.
func TestKnownIssueSmallQueriesExceedTheMemoryShare(t *testing.T) {
	const resultBytes, queryCount = 200 << 10, 6
	service := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1, MemoryBytes: 1 << 20}).Services[0]
	shareBytes := 2 * service.QueryMemoryBytes()
	if shareBytes >= queryCount*resultBytes {
		t.Fatalf("the share is %d bytes, expected under %d", shareBytes, queryCount*resultBytes)
	}
	var usedBytes int64
	for range queryCount {
		reservation := service.NewReservation()
		defer reservation.Release()
		if reservation.Grow(resultBytes) == nil {
			usedBytes += resultBytes
		}
	}
	var err error
	if usedBytes > shareBytes {
		err = fmt.Errorf("results hold %d bytes, expected at most the share of %d", usedBytes, shareBytes)
	}
	knownissue.ExpectFailure(t, err)
}
