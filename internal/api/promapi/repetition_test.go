package promapi

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// cuttingTransport ends the first answer after more than a coordinator holds back.
type cuttingTransport struct {
	query.Transport
	callCount *atomic.Int64
}

func (c cuttingTransport) Exchange(ctx context.Context, node topology.NodeID, path string, request []byte) (io.ReadCloser, error) {
	body, err := c.Transport.Exchange(ctx, node, path, request)
	if err != nil || c.callCount.Add(1) > 1 {
		return body, err
	}
	return struct {
		io.Reader
		io.Closer
	}{io.MultiReader(io.LimitReader(body, 400_000), iotest.ErrReader(io.ErrUnexpectedEOF)), body}, nil
}

func TestExpressionOutlastsAFailureInMidStream(t *testing.T) {
	var callCount atomic.Int64
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 2, ShardCount: 1, WrapTransport: func(_ topology.NodeID, base query.Transport) query.Transport {
		return cuttingTransport{base, &callCount}
	}})
	for index := range 2000 {
		writeReading(cluster, labels.FromStrings("__name__", "power", "turbine", fmt.Sprintf("%0400d", index)), 1e9, row.IntValue(1))
	}
	result := executeRequest(t, NewEngine(cluster.Services[1]), Request{Expression: "sum(2 * quantile_over_time(0.5, power[1m]))", Start: time.Unix(2, 0)})
	if expected := "{} => 4000 @[2000]"; result.String() != expected || callCount.Load() < 2 {
		t.Errorf("result = %v after %d calls, expected %s after at least 2", result, callCount.Load(), expected)
	}
}
