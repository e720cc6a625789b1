package query_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

type callFunction func(ctx context.Context, node topology.NodeID, call func() (io.ReadCloser, error)) (io.ReadCloser, error)

type interceptedTransport struct {
	query.Transport
	intercept callFunction
}

func (i interceptedTransport) Exchange(ctx context.Context, node topology.NodeID, path string, body []byte) (io.ReadCloser, error) {
	return i.intercept(ctx, node, func() (io.ReadCloser, error) { return i.Transport.Exchange(ctx, node, path, body) })
}

func interceptCalls(options querytest.Options, intercept callFunction) querytest.Options {
	options.WrapTransport = func(_ topology.NodeID, base query.Transport) query.Transport {
		return interceptedTransport{base, intercept}
	}
	return options
}

// truncateAnswer ends an answer with an error after byteCount bytes.
func truncateAnswer(byteCount int64, call func() (io.ReadCloser, error)) (io.ReadCloser, error) {
	body, err := call()
	if err != nil {
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{io.MultiReader(io.LimitReader(body, byteCount), iotest.ErrReader(io.ErrUnexpectedEOF)), body}, nil
}

var threeNodes = querytest.Options{NodeCount: 3, ShardCount: 6}

func writeSmallFleet(cluster *querytest.Cluster) model {
	written := model{}
	for turbine := range 300 {
		written.write(cluster, querytest.MakeKey("turbine", fmt.Sprint("t", turbine)), "power", origin, row.IntValue(int64(turbine)))
	}
	return written
}

// writeLongSeries writes series of several pages each.
func writeLongSeries(cluster *querytest.Cluster) model {
	written, random := model{}, rand.New(rand.NewPCG(1, 0))
	for turbine := range 12 {
		key := querytest.MakeKey("turbine", fmt.Sprint("t", turbine))
		for index := range int64(600) {
			written.write(cluster, key, "log", origin+index*minute, row.StringValue(fmt.Appendf(nil, "%0900d", random.Int())))
			written.write(cluster, key, "power", origin+index*minute, row.FloatValue(random.Float64()))
		}
	}
	return written
}

func requireCompleteReadings(t *testing.T, service *query.Service, written model, request query.Request) {
	t.Helper()
	actual := map[string][]string{}
	requireEqualResults(t, "Readings", service.Readings(t.Context(), request, collectReadings(t, actual)), actual, written.listReadings(request))
}

func discardReadings(*query.Series, []int64, *codec.Column) error { return nil }
func discardBuckets(*query.Series, []aggregate.Bucket) error      { return nil }

func waitUntilIdle(t *testing.T, cluster *querytest.Cluster) {
	t.Helper()
	deadline := time.Now().Add(20 * time.Second)
	for index, service := range cluster.Services {
		for service.CountResources() != [4]int64{} {
			if time.Now().After(deadline) {
				t.Fatalf("node %d still holds queries, large queries, slots and bytes %v", index+1, service.CountResources())
			}
			time.Sleep(time.Millisecond)
		}
	}
}

func TestShardKeyLimitsFanOut(t *testing.T) {
	var callCount, readCount atomic.Int64
	cluster := querytest.NewCluster(t, interceptCalls(threeNodes, func(_ context.Context, _ topology.NodeID, call func() (io.ReadCloser, error)) (io.ReadCloser, error) {
		callCount.Add(1)
		return call()
	}))
	cluster.SetRefusal(func(topology.NodeID, topology.ShardID) error { readCount.Add(1); return nil })
	written := writeSmallFleet(cluster)
	requireCompleteReadings(t, cluster.Services[0], written, makeRequest(t, `power`))
	if calls, reads := callCount.Swap(0), readCount.Swap(0); calls != 2 || reads != 6 {
		t.Errorf("a fleet query made %d calls and %d reads, expected 2 and 6", calls, reads)
	}
	request := makeRequest(t, `{turbine="t7"}`)
	request.Consistency = query.ConsistencyFollower
	for _, service := range cluster.Services {
		requireCompleteReadings(t, service, written, request)
	}
	if calls, reads := callCount.Load(), readCount.Load(); calls != 0 || reads != 3 {
		t.Errorf("three follower reads of a turbine made %d calls and %d reads, expected 0 and 3", calls, reads)
	}
}

func TestLatestOfSourceLargerThanPage(t *testing.T) {
	cluster, written, actual := querytest.NewCluster(t, threeNodes), model{}, map[string][]string{}
	for field := range int64(3000) {
		written.write(cluster, querytest.MakeKey("turbine", fmt.Sprint(field%2)), fmt.Sprint("f", field), field%7, row.StringValue(fmt.Appendf(nil, "%0200d", field)))
	}
	request := makeRequest(t, `{__name__!=""}`)
	requireEqualResults(t, "Latest", cluster.Services[0].Latest(t.Context(), request, collectLatest(t, actual)), actual, written.listReadings(request))
}

func TestMoreNodesThanStreams(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 80, ShardCount: 80})
	requireCompleteReadings(t, cluster.Services[0], writeSmallFleet(cluster), makeRequest(t, `power`))
}

func TestFailedLeaderIsReplaced(t *testing.T) {
	for name, fail := range map[string]callFunction{
		"deposed": func(_ context.Context, _ topology.NodeID, call func() (io.ReadCloser, error)) (io.ReadCloser, error) {
			return call()
		},
		"killed": func(context.Context, topology.NodeID, func() (io.ReadCloser, error)) (io.ReadCloser, error) {
			return nil, errors.New("connection refused")
		},
		"paused": func(ctx context.Context, _ topology.NodeID, _ func() (io.ReadCloser, error)) (io.ReadCloser, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		},
	} {
		t.Run(name, func(t *testing.T) {
			var cluster *querytest.Cluster
			cluster = querytest.NewCluster(t, interceptCalls(threeNodes, func(ctx context.Context, node topology.NodeID, call func() (io.ReadCloser, error)) (io.ReadCloser, error) {
				if node != 2 {
					return call()
				}
				cluster.ReplaceLeader(2)
				return fail(ctx, node, call)
			}))
			requireCompleteReadings(t, cluster.Services[0], writeSmallFleet(cluster), makeRequest(t, `power`))
		})
	}
}

func TestTruncatedAnswerIsRetried(t *testing.T) {
	var cutAfter atomic.Int64
	cluster := querytest.NewCluster(t, interceptCalls(threeNodes, func(_ context.Context, _ topology.NodeID, call func() (io.ReadCloser, error)) (io.ReadCloser, error) {
		if byteCount := cutAfter.Swap(0); byteCount > 0 {
			return truncateAnswer(byteCount, call)
		}
		return call()
	}))
	written := writeLongSeries(cluster)
	for _, byteCount := range []int64{1, 8, 100, 50_000, 400_000} {
		cutAfter.Store(byteCount)
		requireCompleteReadings(t, cluster.Services[0], written, makeRequest(t, `{__name__!=""}`))
	}
	waitUntilIdle(t, cluster)
}

func TestRecoveringReplicaIsBypassed(t *testing.T) {
	cluster := querytest.NewCluster(t, threeNodes)
	written, request := writeSmallFleet(cluster), makeRequest(t, `power`)
	request.Consistency = query.ConsistencyFollower
	cluster.ReplaceLeader(1)
	cluster.SetRefusal(func(node topology.NodeID, shard topology.ShardID) error {
		if node == 1 && shard%2 == 0 {
			return replica.ErrRecovering
		}
		return nil
	})
	requireCompleteReadings(t, cluster.Services[0], written, request)
}

func TestUnreachableShardFailsBeforeFirstSeries(t *testing.T) {
	cluster := querytest.NewCluster(t, threeNodes)
	writeLongSeries(cluster)
	cluster.SetRefusal(func(_ topology.NodeID, shard topology.ShardID) error {
		if shard == 4 {
			return replica.ErrRecovering
		}
		return nil
	})
	cluster.Services[0].SetRetryTimeout(100 * time.Millisecond)
	err := cluster.Services[0].Readings(t.Context(), makeRequest(t, `log`), func(*query.Series, []int64, *codec.Column) error {
		return errors.New("visited a series")
	})
	if !errors.Is(err, query.ErrUnavailable) || !strings.Contains(err.Error(), "shard 4") {
		t.Errorf("Readings returned %v, expected ErrUnavailable for shard 4", err)
	}
	waitUntilIdle(t, cluster)
}

func TestLimitsAreNamed(t *testing.T) {
	options := threeNodes
	options.MemoryBytes = 1 << 20
	cluster := querytest.NewCluster(t, options)
	writeLongSeries(cluster)
	service, request := cluster.Services[0], makeRequest(t, `power`)
	requireError := func(err, expected error, text string) {
		t.Helper()
		if !errors.Is(err, expected) || err != nil && !strings.Contains(err.Error(), text) {
			t.Errorf("error is %v, expected %v with %q", err, expected, text)
		}
		waitUntilIdle(t, cluster)
	}
	aggregation := aggregate.Aggregation{Bucketing: aggregate.Bucketing{Step: minute}, Grouping: &aggregate.Grouping{Labels: []string{"turbine"}}}
	requireError(service.Aggregate(t.Context(), request, aggregation, discardBuckets), query.ErrLimit, "memory limit")
	aggregation.Grouping = nil
	requireError(service.Aggregate(t.Context(), request, aggregation, discardBuckets), nil, "")
	request.MaxSeries = 12
	requireError(service.Readings(t.Context(), request, discardReadings), nil, "")
	request.MaxSeries = 11
	requireError(service.Readings(t.Context(), request, discardReadings), query.ErrLimit, "max_series = 11")

	request = makeRequest(t, `log`)
	request.Timeout = 20 * time.Millisecond
	requireError(service.Readings(t.Context(), request, func(*query.Series, []int64, *codec.Column) error {
		time.Sleep(request.Timeout)
		return nil
	}), query.ErrTimeout, "timeout = 20ms")

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	requireError(service.Readings(ctx, makeRequest(t, `log`), func(*query.Series, []int64, *codec.Column) error {
		cancel()
		return nil
	}), context.Canceled, "")
}

func TestSmallResultsRunBesideLargeOnesWithinTheMemoryShare(t *testing.T) {
	const shareBytes, smallBytes, largeBytes = 8 << 20, 200 << 10, 1 << 20
	service := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1, MemoryBytes: shareBytes}).Services[0]
	countAdmitted := func(resultBytes int) (admittedCount int) {
		for range 100 {
			reservation := service.NewReservation()
			if err := reservation.Grow(resultBytes); err == nil {
				admittedCount++
				t.Cleanup(reservation.Release)
			} else if reservation.Release(); !errors.Is(err, query.ErrOverloaded) {
				t.Fatalf("Grow(%d) returned %v, expected ErrOverloaded", resultBytes, err)
			}
		}
		return admittedCount
	}
	if largeCount, smallCount := countAdmitted(largeBytes), countAdmitted(smallBytes); largeCount != 7 || smallCount != 5 {
		t.Errorf("%d large and %d small results were admitted, expected 7 and 5, which fill the share", largeCount, smallCount)
	}
}

func TestFullMemoryRefusesLargeQueriesAndServesSmallOnes(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	written, request := writeLongSeries(cluster), makeRequest(t, `log`)
	service := cluster.Services[0]
	release := service.ExhaustMemory()
	err := service.Readings(t.Context(), request, func(*query.Series, []int64, *codec.Column) error { return errors.New("visited a series") })
	if !errors.Is(err, query.ErrOverloaded) || !strings.Contains(err.Error(), "--memory-limit") {
		t.Errorf("Readings returned %v, expected ErrOverloaded that names the limit", err)
	}
	if err := service.Latest(t.Context(), makeRequest(t, `power`), func(*query.LatestReadings) error { return nil }); err != nil {
		t.Errorf("Latest returned %v", err)
	}
	release()
	requireCompleteReadings(t, service, written, request)
	waitUntilIdle(t, cluster)
}

func TestFullMemoryOfAPeerRefusesALargeQueryBeforeItsFirstSeries(t *testing.T) {
	cluster := querytest.NewCluster(t, threeNodes)
	written, request := writeLongSeries(cluster), makeRequest(t, `log`)
	release := cluster.Services[1].ExhaustMemory()
	err := cluster.Services[0].Readings(t.Context(), request, func(*query.Series, []int64, *codec.Column) error { return errors.New("visited a series") })
	if !errors.Is(err, query.ErrOverloaded) || !strings.Contains(err.Error(), "--memory-limit") {
		t.Errorf("Readings returned %v, expected ErrOverloaded that names the limit", err)
	}
	release()
	requireCompleteReadings(t, cluster.Services[0], written, request)
	waitUntilIdle(t, cluster)
}

func TestFollowerReadPassesUnreachableReplicas(t *testing.T) {
	options := querytest.Options{NodeCount: 6, ShardCount: 6}
	cluster := querytest.NewCluster(t, interceptCalls(options, func(_ context.Context, node topology.NodeID, call func() (io.ReadCloser, error)) (io.ReadCloser, error) {
		if node == 3 || node == 4 {
			return nil, errors.New("connection refused")
		}
		return call()
	}))
	request := makeRequest(t, `power`)
	request.Consistency = query.ConsistencyFollower
	requireCompleteReadings(t, cluster.Services[0], writeSmallFleet(cluster), request)
}

func TestStalledClientsDoNotBlockOtherQueries(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2)) // One slot for all queries.
	cluster := querytest.NewCluster(t, threeNodes)
	written := writeLongSeries(cluster)
	var stalled, queries sync.WaitGroup
	release := make(chan struct{})
	for _, service := range cluster.Services {
		stalled.Add(1)
		queries.Go(func() {
			visitCount := 0
			err := service.Readings(t.Context(), makeRequest(t, `log`), func(*query.Series, []int64, *codec.Column) error {
				visitCount++
				switch visitCount {
				case 1:
					time.Sleep(20 * time.Millisecond) // Makes the query heavy.
				case 30:
					stalled.Done()
					<-release
				}
				return nil
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
	stalled.Wait()
	requireCompleteReadings(t, cluster.Services[0], written, makeRequest(t, `{__name__!=""}`))
	close(release)
	queries.Wait()
	waitUntilIdle(t, cluster)
}

func TestRetentionFloorRefusesQueriesThatNeedReadings(t *testing.T) {
	cluster := querytest.NewCluster(t, threeNodes)
	for index := range int64(3 * 24 * 60) {
		cluster.Write(querytest.MakeKey("turbine", "t0"), origin+index*minute, row.NamedField{Name: "power", Value: row.IntValue(1)})
	}
	cluster.ApplyEverywhere(store.EncodeRetention(origin+2*day, origin))
	cluster.Compact()
	for _, test := range []struct {
		aggregation aggregate.Aggregation
		start       int64
		expected    error
	}{
		{aggregate.Aggregation{Bucketing: aggregate.Bucketing{Step: hour}}, origin, nil},
		{aggregate.Aggregation{Bucketing: aggregate.Bucketing{Calendar: aggregate.CalendarDay, Zone: "Asia/Kolkata"}}, origin, nil},
		{aggregate.Aggregation{Bucketing: aggregate.Bucketing{Calendar: aggregate.CalendarDay, Zone: "Asia/Kathmandu"}}, origin, query.ErrInvalid},
		{aggregate.Aggregation{Bucketing: aggregate.Bucketing{Step: minute}}, origin, query.ErrInvalid},
		{aggregate.Aggregation{Bucketing: aggregate.Bucketing{Step: hour}}, origin + minute, query.ErrInvalid},
		{aggregate.Aggregation{Functions: []aggregate.Function{aggregate.FunctionCircularMean}}, origin, query.ErrInvalid},
		{aggregate.Aggregation{Functions: []aggregate.Function{aggregate.FunctionCircularMean}}, origin + 2*day, nil},
	} {
		for _, service := range cluster.Services {
			request, count := makeRequest(t, `power`), int64(0)
			request.Range.Min = test.start
			err := service.Aggregate(t.Context(), request, test.aggregation, func(_ *query.Series, buckets []aggregate.Bucket) error {
				for _, bucket := range buckets {
					count += int64(bucket.Count)
				}
				return nil
			})
			if expectedCount := (origin + 3*day - test.start) / minute; !errors.Is(err, test.expected) || err == nil && count != expectedCount {
				t.Errorf("Aggregate(%+v) counted %d with error %v, expected %d or %v", test.aggregation, count, err, expectedCount, test.expected)
			}
		}
	}
}
