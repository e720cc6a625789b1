package query_test

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/fanout"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// countSeriesInRange reads the series of turbine t1.
func countSeriesInRange(ctx context.Context, service *query.Service, times row.TimeRange) (seriesCount int, err error) {
	selectors, err := query.ParseSelectors([]string{`{turbine="t1"}`})
	if err != nil {
		return 0, err
	}
	err = service.Series(ctx, query.Request{Selectors: selectors, Range: times}, func(*query.Series) error {
		seriesCount++
		return nil
	})
	return seriesCount, err
}

func TestSessionOverItsMemoryFailsOnlyReadsOfChangedTimes(t *testing.T) {
	const memoryBytes = 16 << 20
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1, MemoryBytes: memoryBytes})
	service, key := cluster.Services[0], querytest.MakeKey("turbine", "t1")
	cluster.Write(key, 1, row.NamedField{Name: "history", Value: row.IntValue(1)})
	cluster.Compact()
	text := row.Value{Kind: row.KindString, Text: []byte(strings.Repeat("x", 32<<10))}
	for index := range int64(memoryBytes / len(text.Text)) {
		cluster.Write(key, 1000+index, row.NamedField{Name: "live", Value: text})
	}
	ctx, session := service.OpenSession(t.Context())
	defer session.Close()
	session.HoldSnapshots()
	seriesCount, err := countSeriesInRange(ctx, service, row.AllTime)
	cluster.Write(key, 5000, row.NamedField{Name: "later", Value: row.IntValue(1)})
	cluster.Compact()
	for deadline := time.Now().Add(time.Minute); err == nil && seriesCount == 2 && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		seriesCount, err = countSeriesInRange(ctx, service, row.AllTime)
	}
	if !errors.Is(err, query.ErrSnapshotLost) || !strings.Contains(err.Error(), "--memory-limit") {
		t.Fatalf("the read of all times gave %d series and %v, expected the loss of the snapshot to the memory limit", seriesCount, err)
	}
	if seriesCount, err = countSeriesInRange(ctx, service, row.TimeRange{Min: 0, Max: 999}); err != nil || seriesCount != 1 {
		t.Fatalf("the read of unchanged times gave %d series and %v, expected 1", seriesCount, err)
	}
}

// leaseTransport counts the renewals of leases, and drops them while isCut.
type leaseTransport struct {
	query.Transport
	renewalCount *atomic.Int64
	isCut        *atomic.Bool
}

func (l leaseTransport) Exchange(ctx context.Context, node topology.NodeID, path string, body []byte) (io.ReadCloser, error) {
	if path == fanout.SessionPath {
		if l.renewalCount.Add(1); l.isCut.Load() {
			return nil, io.ErrUnexpectedEOF
		}
	}
	return l.Transport.Exchange(ctx, node, path, body)
}

func TestSessionLastsAsLongAsItsLeaseIsRenewed(t *testing.T) {
	t.Parallel()
	var renewalCount atomic.Int64
	var isCut atomic.Bool
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 2, ShardCount: 1, WrapTransport: func(_ topology.NodeID, base query.Transport) query.Transport {
		return leaseTransport{base, &renewalCount, &isCut}
	}})
	for _, service := range cluster.Services {
		service.SetSessionLease(6 * time.Second)
	}
	service, key := cluster.Services[1], querytest.MakeKey("turbine", "t1")
	cluster.Write(key, 1, row.NamedField{Name: "first", Value: row.IntValue(1)})
	ctx, session := service.OpenSession(t.Context())
	defer session.Close()
	session.HoldSnapshots()
	for _, expectedRenewals := range []int64{0, 7} { // A lease spans five.
		for renewalCount.Load() < expectedRenewals {
			time.Sleep(10 * time.Millisecond)
		}
		if seriesCount, err := countSeriesInRange(ctx, service, row.AllTime); err != nil || seriesCount != 1 {
			t.Fatalf("after %d renewals the read gave %d series and %v, expected 1", expectedRenewals, seriesCount, err)
		}
		cluster.Write(key, 1, row.NamedField{Name: "second", Value: row.IntValue(1)})
	}
	isCut.Store(true)
	cluster.WaitForReleasedSnapshots()
	if _, err := countSeriesInRange(ctx, service, row.AllTime); !errors.Is(err, query.ErrSnapshotLost) {
		t.Fatalf("after the lease the read gave %v, expected %v", err, query.ErrSnapshotLost)
	}
}
