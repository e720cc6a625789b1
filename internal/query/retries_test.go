package query_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// blockedRouter answers once its test has ended.
type blockedRouter struct {
	query.Router
	done <-chan struct{}
}

func (r blockedRouter) PlanRead([][]*labels.Matcher, bool, func()) (directory.ReadPlan, error) {
	<-r.done
	return directory.ReadPlan{}, nil
}

func TestTimeoutCoversTheDirectoryLookup(t *testing.T) {
	options := threeNodes
	options.WrapRouter = func(base query.Router) query.Router { return blockedRouter{base, t.Context().Done()} }
	request := makeRequest(t, `power`)
	request.Timeout = time.Millisecond
	if err := querytest.NewCluster(t, options).Services[0].Readings(t.Context(), request, discardReadings); !errors.Is(err, query.ErrTimeout) {
		t.Errorf("Readings returned %v, expected ErrTimeout", err)
	}
}

func TestSecondFailureGetsItsOwnRetryTimeout(t *testing.T) {
	const retryTimeout = 2 * time.Second
	var callCount atomic.Int64
	options := querytest.Options{NodeCount: 2, ShardCount: 1}
	cluster := querytest.NewCluster(t, interceptCalls(options, func(_ context.Context, _ topology.NodeID, call func() (io.ReadCloser, error)) (io.ReadCloser, error) {
		switch callCount.Add(1) {
		case 1:
			return nil, errors.New("connection refused")
		case 2: // It fails after its header, and after the first retry timeout.
			body, err := call()
			if err != nil {
				return nil, err
			}
			failLater := readerFunction(func() error {
				time.Sleep(retryTimeout)
				return io.ErrUnexpectedEOF
			})
			return struct {
				io.Reader
				io.Closer
			}{io.MultiReader(io.LimitReader(body, 50_000), failLater), body}, nil
		}
		return call()
	}))
	cluster.Services[1].SetRetryTimeout(retryTimeout)
	requireCompleteReadings(t, cluster.Services[1], writeLongSeries(cluster), makeRequest(t, `log`))
}

func TestFollowerReadWithoutLeaderFindsTheIntactReplica(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 4, ShardCount: 1})
	written, request := writeSmallFleet(cluster), makeRequest(t, `power`)
	request.Consistency = query.ConsistencyFollower
	cluster.SetLeader(0, 0)
	for _, intact := range cluster.ListReplicas(0) {
		cluster.SetRefusal(func(node topology.NodeID, _ topology.ShardID) error {
			if node != intact {
				return replica.ErrRecovering
			}
			return nil
		})
		for index, service := range cluster.Services {
			node := topology.NodeID(index + 1)
			if node == intact || !slices.Contains(cluster.ListReplicas(0), node) {
				requireCompleteReadings(t, service, written, request)
				continue
			}
			limited := request
			limited.Timeout = 300 * time.Millisecond
			if err := service.Readings(t.Context(), limited, collectReadings(t, map[string][]string{})); !errors.Is(err, query.ErrTimeout) {
				t.Fatalf("node %d returned %v with a recovering replica, expected that it waits for a leader", node, err)
			}
		}
	}
}

func TestFollowerReadOnADamagedReplicaNeedsNoLeader(t *testing.T) {
	damaged := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 3, ShardCount: 1})
	written, request := writeLongSeries(cluster), makeRequest(t, `log`)
	request.Consistency = query.ConsistencyFollower
	cluster.SetLeader(0, 0)
	writeLongSeries(damaged)
	damaged.Compact()
	damaged.FailDiskReads()
	damaged.SetLeader(0, 0)
	damaged.Services[0].SetRetryTimeout(0)
	if err := damaged.Services[0].Readings(t.Context(), request, discardReadings); !errors.Is(err, query.ErrUnavailable) {
		t.Fatalf("the damaged replica alone returned %v, expected ErrUnavailable", err)
	}
	cluster.Services[0].WrapEngine(func(query.Engine) query.Engine { return damaged.Services[0].GetEngine() })
	requireCompleteReadings(t, cluster.Services[0], written, request)
}

func TestFollowerReadOnAMoveTargetNeedsNoLeader(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 3, ShardCount: 1})
	written, request := writeSmallFleet(cluster), makeRequest(t, `power`)
	request.Consistency = query.ConsistencyFollower
	cluster.SetLeader(0, 0)
	cluster.Services[0].SetMoveTarget(0)
	for _, refusal := range []error{replica.ErrNoReplica, replica.ErrRecovering} {
		cluster.SetRefusal(func(node topology.NodeID, _ topology.ShardID) error {
			if node == 1 {
				return refusal
			}
			return nil
		})
		requireCompleteReadings(t, cluster.Services[0], written, request)
	}
}

// staleEngine still knows the former leader of each shard, which confirms nothing.
type staleEngine struct{ query.Engine }

func (e staleEngine) FindLeaders(ctx context.Context, shards []topology.ShardID, refresh bool) []topology.NodeID {
	leaders := e.Engine.FindLeaders(ctx, shards, refresh)
	for index := range leaders {
		if leaders[index] == 0 && !refresh {
			leaders[index] = 2
		}
	}
	return leaders
}

func TestRememberedLeaderDoesNotEndFailingFast(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 3, ShardCount: 1})
	service := cluster.Services[0]
	service.WrapEngine(func(base query.Engine) query.Engine { return staleEngine{base} })
	service.SetRetryTimeout(20 * time.Millisecond)
	cluster.SetLeader(0, 0)
	for _, expected := range []string{"did not answer", "has had no leader"} {
		if err := service.Readings(t.Context(), makeRequest(t, `power`), discardReadings); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Readings returned %v, expected %q", err, expected)
		}
	}
}

// startClusterWithOneCut ends the first answer of a peer in mid-stream. Services[1] reads everything from that peer.
func startClusterWithOneCut(t *testing.T) (cluster *querytest.Cluster, isCut *atomic.Bool) {
	isCut = new(atomic.Bool)
	options := querytest.Options{NodeCount: 2, ShardCount: 1}
	return querytest.NewCluster(t, interceptCalls(options, func(_ context.Context, _ topology.NodeID, call func() (io.ReadCloser, error)) (io.ReadCloser, error) {
		if isCut.CompareAndSwap(false, true) {
			return truncateAnswer(400_000, call)
		}
		return call()
	})), isCut
}

func TestGroupedQueryOutlastsAFailureInMidStream(t *testing.T) {
	const turbineCount = 2000
	cluster, _ := startClusterWithOneCut(t)
	for index := range turbineCount {
		cluster.Write(querytest.MakeKey("turbine", fmt.Sprintf("%0400d", index)), origin, row.NamedField{Name: "power", Value: row.IntValue(1)})
	}
	aggregation := aggregate.Aggregation{Functions: []aggregate.Function{aggregate.FunctionCount}, Grouping: &aggregate.Grouping{Labels: []string{"turbine"}}}
	readingCount := 0
	err := cluster.Services[1].Aggregate(t.Context(), makeRequest(t, `power`), aggregation, func(_ *query.Series, buckets []aggregate.Bucket) error {
		readingCount += int(buckets[0].Count)
		return nil
	})
	if err != nil || readingCount != turbineCount {
		t.Errorf("Aggregate counted %d readings and returned %v, expected %d", readingCount, err, turbineCount)
	}
}

func TestReadingsSurviveWhenANodeFailsInMidStream(t *testing.T) {
	cluster, isCut := startClusterWithOneCut(t)
	requireCompleteReadings(t, cluster.Services[1], writeLongSeries(cluster), makeRequest(t, `log`))
	if !isCut.Load() {
		t.Fatal("no answer was cut")
	}
}

// The node may have an old disk, and must not answer before it has caught up.
func TestFollowerReadOnARecoveringNodeWaitsForALeader(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 3, ShardCount: 1})
	request := makeRequest(t, `power`)
	request.Consistency = query.ConsistencyFollower
	cluster.SetLeader(0, 0)
	cluster.SetRefusal(func(node topology.NodeID, _ topology.ShardID) error {
		if node == 1 {
			return replica.ErrRecovering
		}
		return nil
	})
	if err := cluster.Services[1].Readings(t.Context(), request, discardReadings); err != nil {
		t.Fatal(err)
	}
	cluster.Services[0].SetRetryTimeout(300 * time.Millisecond)
	if err := cluster.Services[0].Readings(t.Context(), request, discardReadings); !errors.Is(err, query.ErrUnavailable) {
		t.Fatalf("Readings returned %v without a leader, expected ErrUnavailable", err)
	}
	cluster.SetLeader(0, 2)
	cluster.Services[0].SetRetryTimeout(time.Minute)
	if err := cluster.Services[0].Readings(t.Context(), request, discardReadings); err != nil {
		t.Fatal(err)
	}
}

func TestLeaderlessShardFailsLaterQueriesWithoutRetries(t *testing.T) {
	cluster := querytest.NewCluster(t, threeNodes)
	written := writeLongSeries(cluster)
	service := cluster.Services[0]
	request := makeRequest(t, `power`)
	requireUnavailable := func(text string) {
		t.Helper()
		err := service.Readings(t.Context(), request, discardReadings)
		if !errors.Is(err, query.ErrUnavailable) || !strings.Contains(err.Error(), text) {
			t.Fatalf("Readings returned %v, expected ErrUnavailable with %q", err, text)
		}
	}
	for range 2 {
		cluster.SetLeader(4, 0)
		service.SetRetryTimeout(50 * time.Millisecond)
		requireUnavailable("shard 4, one of 1 that did not answer")
		service.SetRetryTimeout(time.Hour)
		requireUnavailable("shard 4 has had no leader")

		followerRequest := request
		followerRequest.Consistency = query.ConsistencyFollower
		requireCompleteReadings(t, service, written, followerRequest)
		cluster.SetLeader(4, cluster.ListReplicas(4)[1])
		requireCompleteReadings(t, service, written, request)
	}
}

func TestQueryIsRetriedAfterAnOutageHasEndedWithoutQueries(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 3, ShardCount: 1})
	service := cluster.Services[0]
	service.SetRetryTimeout(20 * time.Millisecond)
	for range 2 {
		cluster.SetLeader(0, 0)
		err := service.Readings(t.Context(), makeRequest(t, `power`), discardReadings)
		if expected := "did not answer"; err == nil || !strings.Contains(err.Error(), expected) {
			t.Fatalf("Readings returned %v, expected an error with %q", err, expected)
		}
		cluster.SetLeader(0, 2)
		// The timeout is below leaderlessLifetime, after which the entry would expire anyway.
		const timeout = 20 * time.Second
		for deadline := time.Now().Add(timeout); service.CountLeaderlessShards() > 0; time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("shard 0 still counts as leaderless %v after its election", timeout)
			}
		}
	}
}

// uncanceledTransport lets no idle timeout of the coordinator end an exchange.
type uncanceledTransport struct{ query.Transport }

func (u uncanceledTransport) Exchange(ctx context.Context, node topology.NodeID, path string, request []byte) (io.ReadCloser, error) {
	return u.Transport.Exchange(context.WithoutCancel(ctx), node, path, request)
}

// The timer fires before the peer has written a frame, so the race detector reports an assignment of the timer outside its mutex.
func TestBlockedPeerSendsKeepalives(t *testing.T) {
	const keepaliveFrame = "\x03\x00\x00\x00\x00"
	const expected = keepaliveFrame + keepaliveFrame
	blocked, unblock := context.WithTimeout(t.Context(), 30*time.Second)
	defer unblock()
	actual := make([]byte, len(expected))
	readKeepalives := func(_ context.Context, _ topology.NodeID, call func() (io.ReadCloser, error)) (io.ReadCloser, error) {
		body, err := call()
		if err == nil && blocked.Err() == nil {
			_, _ = io.ReadFull(body, actual) // A short read fails the comparison.
			unblock()
		}
		return body, err
	}
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 2, ShardCount: 1, WrapTransport: func(_ topology.NodeID, base query.Transport) query.Transport {
		return interceptedTransport{uncanceledTransport{base}, readKeepalives}
	}})
	cluster.SetLeader(0, 1)
	written := writeSmallFleet(cluster)
	cluster.SetRefusal(func(topology.NodeID, topology.ShardID) error {
		<-blocked.Done()
		return nil
	})
	requireCompleteReadings(t, cluster.Services[1], written, makeRequest(t, `power`))
	if string(actual) != expected {
		t.Errorf("the answer begins with %q, expected two keepalives", actual)
	}
}
