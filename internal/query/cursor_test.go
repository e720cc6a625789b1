package query_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

type closeObserver struct {
	io.ReadCloser
	afterClose func()
}

func (o closeObserver) Close() error {
	defer o.afterClose()
	return o.ReadCloser.Close()
}

// startClusterWithCuts ends the answers of peers after each of byteCounts in turn. It calls beforeRetry
// at the end of the first, so that the duration of that call does not count against the retry timeout.
// Services[1] reads all shards from one peer, and holds back up to heldBytes of the result of each.
func startClusterWithCuts(t *testing.T, shardCount, heldBytes int, beforeRetry func(), byteCounts ...int64) *querytest.Cluster {
	var callCount atomic.Int64
	options := querytest.Options{NodeCount: 2, ShardCount: shardCount}
	cluster := querytest.NewCluster(t, interceptCalls(options, func(_ context.Context, _ topology.NodeID, call func() (io.ReadCloser, error)) (io.ReadCloser, error) {
		index := int(callCount.Add(1)) - 1
		if index >= len(byteCounts) {
			return call()
		}
		answer, err := truncateAnswer(byteCounts[index], call)
		if index > 0 {
			return answer, err
		} else if err != nil {
			beforeRetry()
			return nil, err
		}
		return closeObserver{answer, sync.OnceFunc(beforeRetry)}, nil
	}))
	for shard := range topology.ShardID(options.ShardCount) {
		cluster.SetLeader(shard, 1)
	}
	cluster.Services[1].SetMaxHeldBytes(heldBytes)
	t.Cleanup(func() {
		waitUntilIdle(t, cluster)
		if int(callCount.Load()) <= len(byteCounts) {
			t.Errorf("the peer got %d requests, expected more than %d", callCount.Load(), len(byteCounts))
		}
	})
	return cluster
}

func TestReadingsOutlastFailuresInMidStream(t *testing.T) {
	for _, shardCount := range []int{1, 12} {
		for _, heldBytes := range []int{0, 1 << 20, 32 << 20} {
			t.Run(fmt.Sprintf("%d shards, %d bytes", shardCount, heldBytes), func(t *testing.T) {
				t.Parallel()
				var cluster *querytest.Cluster
				byteCounts := []int64{400_000, 1_500_000, 300_000, 3_000_000, 5_000_000}
				if shardCount > 1 { // The later answers are shorter, because they omit the delivered shards.
					byteCounts = byteCounts[:3]
				}
				cluster = startClusterWithCuts(t, shardCount, heldBytes, func() { cluster.Compact() }, byteCounts...)
				requireCompleteReadings(t, cluster.Services[1], writeLongSeries(cluster), makeRequest(t, `{__name__!=""}`))
			})
		}
	}
}

// Each resumed answer ends before the end of the first, so it may have nothing new, but later than the previous one.
func TestResumingContinuesWhileEachAnswerIsLonger(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithCuts(t, 12, 0, func() {}, 5_000_000, 1_000_000, 2_000_000, 3_000_000)
	requireCompleteReadings(t, cluster.Services[1], writeOneLongSeries(cluster), makeRequest(t, `log`))
}

func TestResumingEndsIfEachAnswerFailsAtTheSameOffset(t *testing.T) {
	t.Parallel()
	cluster := querytest.NewCluster(t, interceptCalls(querytest.Options{NodeCount: 2, ShardCount: 1}, func(_ context.Context, _ topology.NodeID, call func() (io.ReadCloser, error)) (io.ReadCloser, error) {
		return truncateAnswer(1_000_000, call)
	}))
	cluster.SetLeader(0, 1)
	cluster.Services[1].SetMaxHeldBytes(0)
	writeOneLongSeries(cluster)
	err := cluster.Services[1].Readings(t.Context(), makeRequest(t, `log`), discardReadings)
	if !errors.Is(err, query.ErrUnavailable) || !strings.Contains(err.Error(), "did not answer") {
		t.Errorf("Readings returned %v, expected ErrUnavailable after resuming", err)
	}
}

// writeOneLongSeries writes 6 MB, whose order in an answer does not depend on the order of the shards.
func writeOneLongSeries(cluster *querytest.Cluster) model {
	written, random := model{}, rand.New(rand.NewPCG(1, 0))
	for index := range int64(7000) {
		written.write(cluster, querytest.MakeKey("turbine", "t0"), "log", origin+index*minute, row.StringValue(fmt.Appendf(nil, "%0900d", random.Int())))
	}
	return written
}

func TestEachOperationOutlastsAFailureInMidStream(t *testing.T) {
	const turbineCount = 3000
	request := makeRequest(t, `power`)
	for name, read := range map[string]func(*query.Service, func(*query.Series) error) error{
		"series": func(service *query.Service, visit func(*query.Series) error) error {
			return service.Series(t.Context(), request, visit)
		},
		"latest": func(service *query.Service, visit func(*query.Series) error) error {
			return service.Latest(t.Context(), request, func(readings *query.LatestReadings) error {
				return readings.VisitSeries(func(series *query.Series, _ []int64, _ *codec.Column) error { return visit(series) })
			})
		},
		"aggregate": func(service *query.Service, visit func(*query.Series) error) error {
			aggregation := aggregate.Aggregation{Functions: []aggregate.Function{aggregate.FunctionMean}}
			return service.Aggregate(t.Context(), request, aggregation, func(series *query.Series, _ []aggregate.Bucket) error { return visit(series) })
		},
		"label values": func(service *query.Service, visit func(*query.Series) error) error {
			values, err := service.LabelValues(t.Context(), request, "turbine")
			for index, value := range values {
				err = errors.Join(err, visit(&query.Series{Ordinal: index + 1, Key: []byte(value), Name: []byte("power")}))
			}
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startClusterWithCuts(t, 4, 0, func() {}, 400_000)
			for index := range turbineCount {
				cluster.Write(querytest.MakeKey("turbine", fmt.Sprintf("%0400d", index)), origin, row.NamedField{Name: "power", Value: row.IntValue(1)})
			}
			keys := map[string]bool{}
			err := read(cluster.Services[1], func(series *query.Series) error {
				keys[string(series.Key)] = true
				if series.Ordinal != len(keys) || string(series.Name) != "power" {
					return fmt.Errorf("series %d has the ordinal %d and the name %q", len(keys), series.Ordinal, series.Name)
				}
				return nil
			})
			if err != nil || len(keys) != turbineCount {
				t.Errorf("visited %d series with the error %v, expected %d", len(keys), err, turbineCount)
			}
		})
	}
}

func TestHeldAnswerIsReplacedAfterAWrite(t *testing.T) {
	var cluster *querytest.Cluster
	var written model
	cluster = startClusterWithCuts(t, 1, 32<<20, func() { writeToEachLog(cluster, written, origin) }, 3_000_000)
	written = writeLongSeries(cluster)
	requireCompleteReadings(t, cluster.Services[1], written, makeRequest(t, `log`))
}

// The answer is longer than what may be held back, but the result of each shard is not.
func TestWriteToDeliveredShardsDoesNotFailTheAnswer(t *testing.T) {
	var cluster *querytest.Cluster
	corrected := writeLongSeries(querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1}))
	cluster = startClusterWithCuts(t, 12, 2<<20, func() { writeToEachLog(cluster, corrected, origin) }, 6_000_000)
	request, actual := makeRequest(t, `log`), map[string][]string{}
	before := writeLongSeries(cluster).listReadings(request)
	if err := cluster.Services[1].Readings(t.Context(), request, collectReadings(t, actual)); err != nil {
		t.Fatal(err)
	}
	beforeCount, afterCount := 0, 0
	for series, expected := range corrected.listReadings(request) {
		if slices.Equal(actual[series], expected) {
			afterCount++
		} else if slices.Equal(actual[series], before[series]) {
			beforeCount++
		}
	}
	if beforeCount == 0 || afterCount == 0 || beforeCount+afterCount != 12 || len(actual) != 12 {
		t.Errorf("of %d series, %d are from before the write and %d from after it, expected 12 with some of each", len(actual), beforeCount, afterCount)
	}
}

// removePartMarks returns the answer as a node of release 0.5.0 sends it, which marks no parts.
func removePartMarks(call func() (io.ReadCloser, error)) (io.ReadCloser, error) {
	const keepaliveType, prefixBytes = 3, 5
	body, err := call()
	if err != nil {
		return nil, err
	}
	defer body.Close()
	answer, err := io.ReadAll(body)
	var unmarked bytes.Buffer
	for err == nil && len(answer) > 0 {
		frameBytes := prefixBytes + binary.LittleEndian.Uint32(answer[1:])
		if answer[0] != keepaliveType {
			unmarked.Write(answer[:frameBytes])
		}
		answer = answer[frameBytes:]
	}
	return io.NopCloser(&unmarked), err
}

func TestAnswerWithoutPartMarksIsHeldBackWhole(t *testing.T) {
	var callCount atomic.Int64
	cluster := querytest.NewCluster(t, interceptCalls(threeNodes, func(_ context.Context, _ topology.NodeID, call func() (io.ReadCloser, error)) (io.ReadCloser, error) {
		if callCount.Add(1) > 2 {
			return removePartMarks(call)
		}
		return truncateAnswer(400_000, func() (io.ReadCloser, error) { return removePartMarks(call) })
	}))
	for shard := range topology.ShardID(threeNodes.ShardCount) {
		cluster.SetLeader(shard, 1)
	}
	cluster.Services[1].SetMaxHeldBytes(0)
	requireCompleteReadings(t, cluster.Services[1], writeLongSeries(cluster), makeRequest(t, `log`))
	waitUntilIdle(t, cluster)
}

// TestLargeAnswersOutlastRandomCuts cuts the answers of relays and leaves while their cursors are in every state.
func TestLargeAnswersOutlastRandomCuts(t *testing.T) {
	for _, options := range []querytest.Options{{NodeCount: 3, ShardCount: 12}, {NodeCount: 20, ShardCount: 40}} {
		var mutex sync.Mutex
		random, cutCount := rand.New(rand.NewPCG(1, 0)), 0
		cluster := querytest.NewCluster(t, interceptCalls(options, func(_ context.Context, _ topology.NodeID, call func() (io.ReadCloser, error)) (io.ReadCloser, error) {
			mutex.Lock()
			byteCount := int64(math.MaxInt64)
			if cutCount > 0 {
				cutCount--
				byteCount = random.Int64N(1 << (17 + random.IntN(5)))
			}
			mutex.Unlock()
			return truncateAnswer(byteCount, call)
		}))
		written := model{}
		for index := range int64(12_000) {
			key := querytest.MakeKey("turbine", fmt.Sprint("t", index%120))
			value := row.StringValue(fmt.Appendf(nil, "%0900d", index))
			written.write(cluster, key, fmt.Sprint("field", index/120), origin, value)
			written.write(cluster, querytest.MakeKey("turbine", fmt.Sprint("t", index%24)), "log", origin+index, value)
		}
		for round := range 8 {
			service := cluster.Services[round%3]
			service.SetMaxHeldBytes(round % 2 * 300_000)
			mutex.Lock()
			cutCount = 8
			mutex.Unlock()
			if round < 4 {
				requireCompleteReadings(t, service, written, makeRequest(t, `log`))
				continue
			}
			request, actual := makeRequest(t, `{__name__=~"field.*"}`), map[string][]string{}
			requireEqualResults(t, "Latest", service.Latest(t.Context(), request, collectLatest(t, actual)), actual, written.listReadings(request))
		}
		waitUntilIdle(t, cluster)
	}
}

func writeToEachLog(cluster *querytest.Cluster, written model, timestamp int64) {
	for turbine := range 12 {
		written.write(cluster, querytest.MakeKey("turbine", fmt.Sprint("t", turbine)), "log", timestamp, row.StringValue([]byte("corrected")))
	}
}

// A limit of 0 for held pages stands for a shard whose result exceeds 32 MiB. The failed node took its snapshot with it, and the client has a part of that.
func TestResumedAnswerNeverMixesSnapshots(t *testing.T) {
	for name, change := range map[string]func(*querytest.Cluster){
		"corrected": func(cluster *querytest.Cluster) { writeToEachLog(cluster, model{}, origin) },
		"extended":  func(cluster *querytest.Cluster) { writeToEachLog(cluster, model{}, origin+day) },
		"expired":   func(cluster *querytest.Cluster) { cluster.ApplyEverywhere(store.EncodeRetention(origin+2*day, origin)) },
	} {
		t.Run(name, func(t *testing.T) {
			var cluster *querytest.Cluster
			cluster = startClusterWithCuts(t, 1, 0, func() { change(cluster) }, 3_000_000)
			writeLongSeries(cluster)
			err := cluster.Services[1].Readings(t.Context(), makeRequest(t, `log`), discardReadings)
			if !errors.Is(err, query.ErrUnavailable) || !strings.Contains(err.Error(), "has changed") {
				t.Errorf("Readings returned %v, expected ErrUnavailable for a changed answer", err)
			}
		})
	}
}

func TestSeveralStreamsResumeInOneQuery(t *testing.T) {
	var cutNodes sync.Map
	cluster := querytest.NewCluster(t, interceptCalls(threeNodes, func(_ context.Context, node topology.NodeID, call func() (io.ReadCloser, error)) (io.ReadCloser, error) {
		if _, isCut := cutNodes.LoadOrStore(node, true); !isCut {
			return truncateAnswer(400_000*int64(node), call)
		}
		return call()
	}))
	cluster.Services[0].SetMaxHeldBytes(0)
	written := writeLongSeries(cluster)
	for range 10 {
		cutNodes.Clear()
		requireCompleteReadings(t, cluster.Services[0], written, makeRequest(t, `{__name__!=""}`))
	}
	waitUntilIdle(t, cluster)
}

// startClusterWithDamagedReplica returns a cluster in which the segment of node 1 is damaged in the middle.
func startClusterWithDamagedReplica(t *testing.T, options querytest.Options, leader topology.NodeID) (*querytest.Cluster, model) {
	return startClusterWithFaultyReplica(t, options, leader, func(replica *querytest.Cluster) { replica.DamageSegments(t) })
}

func startClusterWithFaultyReplica(t *testing.T, options querytest.Options, leader topology.NodeID, injectFault func(*querytest.Cluster)) (*querytest.Cluster, model) {
	damaged := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1, AllowsPeerReads: true})
	cluster := querytest.NewCluster(t, options)
	var written model
	for _, target := range []*querytest.Cluster{damaged, cluster} {
		written = writeLongSeries(target)
		target.SetLeader(0, leader)
	}
	damaged.Compact()
	injectFault(damaged)
	damaged.Services[0].WrapEngine(func(damagedEngine query.Engine) query.Engine {
		cluster.Services[0].WrapEngine(func(query.Engine) query.Engine { return damagedEngine })
		return damagedEngine
	})
	return cluster, written
}

func TestReadingsResumeElsewhereAfterDamageOfTheOwnReplica(t *testing.T) {
	t.Parallel()
	cluster, written := startClusterWithDamagedReplica(t, querytest.Options{NodeCount: 3, ShardCount: 1}, 2)
	request := makeRequest(t, `{__name__!=""}`)
	for _, request.Consistency = range []query.Consistency{query.ConsistencyLeader, query.ConsistencyFollower} {
		requireCompleteReadings(t, cluster.Services[0], written, request)
	}
}

func TestReadsBypassADamagedLeader(t *testing.T) {
	t.Parallel()
	for _, coordinatorIndex := range []int{0, 3} { // The leader's node, and one without a replica.
		for _, consistency := range []query.Consistency{query.ConsistencyLeader, query.ConsistencyFollower} {
			cluster, written := startClusterWithDamagedReplica(t, querytest.Options{NodeCount: 4, ShardCount: 1, AllowsPeerReads: consistency == query.ConsistencyLeader}, 1)
			request := makeRequest(t, `{__name__!=""}`)
			request.Consistency = consistency
			requireCompleteReadings(t, cluster.Services[coordinatorIndex], written, request)
		}
	}
}

func TestReadsBypassALeaderThatCannotOpenASegment(t *testing.T) {
	t.Parallel()
	cluster, written := startClusterWithFaultyReplica(t, querytest.Options{NodeCount: 4, ShardCount: 1, AllowsPeerReads: true}, 1,
		func(replica *querytest.Cluster) { replica.FailSegmentAccess(syscall.EACCES) })
	request := makeRequest(t, `{__name__!=""}`)
	request.Consistency = query.ConsistencyLeader
	for _, service := range cluster.Services {
		requireCompleteReadings(t, service, written, request)
	}
}

// The followers can confirm no read here, so they must not answer for the leader.
func TestBypassOfADamagedLeaderStaysLinearizable(t *testing.T) {
	t.Parallel()
	cluster, _ := startClusterWithDamagedReplica(t, querytest.Options{NodeCount: 3, ShardCount: 1}, 1)
	service, request := cluster.Services[0], makeRequest(t, `{__name__!=""}`)
	request.Consistency = query.ConsistencyLeader
	if err := service.Readings(t.Context(), request, discardReadings); !errors.Is(err, query.ErrUnavailable) {
		t.Fatalf("Readings of the damaged page returned %v, expected ErrUnavailable", err)
	}
	request.Selectors = makeRequest(t, `{turbine="t0"}`).Selectors
	if err := service.Readings(t.Context(), request, discardReadings); err != nil {
		t.Fatalf("Readings of intact pages returned %v", err)
	}
}

// The series of the shards that the failed node has delivered still count.
func TestMaxSeriesHoldsAfterANodeFails(t *testing.T) {
	var cluster *querytest.Cluster
	addSeries := func() {
		for turbine := range 12 {
			model{}.write(cluster, querytest.MakeKey("turbine", fmt.Sprint("t", turbine)), "new_log", origin, row.FloatValue(1))
		}
	}
	cluster = startClusterWithCuts(t, 12, 2<<20, addSeries, 6_000_000)
	writeLongSeries(cluster)
	request := makeRequest(t, `{__name__=~".*log"}`)
	request.MaxSeries = 12
	if err := cluster.Services[1].Readings(t.Context(), request, discardReadings); !errors.Is(err, query.ErrLimit) {
		t.Errorf("Readings returned %v, expected ErrLimit", err)
	}
}

// The remaining shards are read from the coordinator's own replicas, whose latest readings arrive without pages.
func TestMaxSeriesOfLatestReadingsHoldsAfterANodeFails(t *testing.T) {
	const shardCount, turbineCount = 12, 3000
	var cluster *querytest.Cluster
	writeField := func(name string, count int) {
		for index := range count {
			cluster.Write(querytest.MakeKey("turbine", fmt.Sprintf("%0400d", index)), origin, row.NamedField{Name: name, Value: row.IntValue(1)})
		}
	}
	beforeRetry := sync.OnceFunc(func() {
		writeField("new_power", turbineCount/10)
		for shard := range topology.ShardID(shardCount) {
			cluster.SetLeader(shard, 2)
		}
	})
	cluster = querytest.NewCluster(t, interceptCalls(querytest.Options{NodeCount: 2, ShardCount: shardCount},
		func(_ context.Context, _ topology.NodeID, call func() (io.ReadCloser, error)) (io.ReadCloser, error) {
			answer, err := truncateAnswer(800_000, call)
			if err != nil {
				return nil, err
			}
			return closeObserver{answer, beforeRetry}, nil
		}))
	for shard := range topology.ShardID(shardCount) {
		cluster.SetLeader(shard, 1)
	}
	writeField("power", turbineCount)
	request := makeRequest(t, `{__name__=~".*power"}`)
	request.MaxSeries = turbineCount
	if err := cluster.Services[1].Latest(t.Context(), request, func(*query.LatestReadings) error { return nil }); !errors.Is(err, query.ErrLimit) {
		t.Errorf("Latest returned %v, expected ErrLimit", err)
	}
}
