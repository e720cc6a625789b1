package query_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/scope"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

func newScopedContext(t *testing.T, selector string) context.Context {
	selectors, err := query.ParseSelectors([]string{selector})
	if err != nil {
		t.Fatal(err)
	}
	return scope.NewContext(t.Context(), scope.New(selectors))
}

func TestScopedFeedListsOnlyTheDaysOfItsOwnSources(t *testing.T) {
	for _, isFlushed := range []bool{false, true} {
		cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 2, ShardCount: 1})
		ctx, subscriber := newScopedContext(t, `{turbine=~"own|dropped"}`), newFeedCopy(t, query.CursorNow, "power")
		subscriber.Bucketing = aggregate.Bucketing{Step: feedDay}
		write := func(turbine string, day int64) {
			writeFeedValue(cluster, turbine, "power", day*feedDay, 1)
			if isFlushed {
				cluster.Flush()
			}
		}
		readFeed := func() {
			if err := subscriber.readFeed(ctx, cluster.Services[1], math.MaxInt); err != nil {
				t.Fatal(err)
			}
		}
		write("other", 100)
		write("own", 1000)
		readFeed()
		write("other", 2000)
		write("own", 1002)
		readFeed()
		write("dropped", 1005)
		cluster.Delete("power", row.AllTime)
		readFeed()
		isListed := func(event string) bool { return slices.Contains(subscriber.log, event) }
		if len(subscriber.log) > 2*8 || !isListed("own/power day 1000") || !isListed("own/power day 1002") || !isListed("dropped/power day 1005") {
			t.Errorf("isFlushed %t: %d events start with %q, expected at most 8 days for each of two series, which include its readings",
				isFlushed, len(subscriber.log), subscriber.log[:min(len(subscriber.log), 16)])
		}
	}
}

func TestScopedErrorOmitsTheObjectStore(t *testing.T) {
	const url = "s3://private-bucket/object"
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	writeFeedValue(cluster, "own", "power", 1, 1)
	cluster.Flush()
	cluster.FailSegmentAccess(fmt.Errorf("%w from %s", store.ErrObject, url))
	err := newFeedCopy(t, query.CursorSnapshot, "power").readFeed(newScopedContext(t, "power"), cluster.Services[0], math.MaxInt)
	if !errors.Is(err, query.ErrUnavailable) || !strings.Contains(err.Error(), "cannot be read") || strings.Contains(err.Error(), url) {
		t.Errorf("error = %v, expected an ErrUnavailable without the URL", err)
	}
}
