package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/ingest"
	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// namedCluster is a fakeCluster that identifies itself, and answers every read with its ID.
type namedCluster struct {
	fakeCluster
	engine ingesttest.Engine
}

func newNamedCluster(id, restoredFrom string, advertised ...*reusableAddress) *namedCluster {
	cluster := &namedCluster{}
	cluster.replace(ingest.Config{ClusterID: id, RestoredFrom: restoredFrom, Engine: &cluster.engine, ShardCount: 1})
	var nodes []map[string]string
	for _, address := range advertised {
		nodes = append(nodes, map[string]string{"name": "leader", "http_address": strings.TrimPrefix(address.url, "http://")})
	}
	status, _ := json.Marshal(map[string]any{"cluster_id": id, "nodes": nodes, "shards": []any{map[string]string{"leader": "leader"}}})
	cluster.status.Store(new(string(status)))
	return cluster
}

func (c *namedCluster) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	described := c.writer.Load().Cluster()
	response.Header().Set(binarywrite.ClusterHeader, binarywrite.FormatClusterHash(described.Hash()))
	if request.URL.Path == "/api/v1/latest" {
		fmt.Fprintf(response, `{"sources":[{"new_names":["cluster"],"names":[[0,1]],"timestamps":[1],"types":"s","values":["%s"]}]}`, described.ID)
		return
	}
	c.fakeCluster.ServeHTTP(response, request)
}

// reusableAddress is a server whose handler can be replaced. Without one, it closes each connection.
type reusableAddress struct {
	url                     string
	handler                 atomic.Pointer[http.Handler]
	requestCount, postCount atomic.Int64
}

func startReusableAddress(t *testing.T, handler http.Handler) *reusableAddress {
	address := &reusableAddress{}
	address.setHandler(handler)
	address.url = startServer(t, func(response http.ResponseWriter, request *http.Request) {
		address.requestCount.Add(1)
		if request.Method == http.MethodPost {
			address.postCount.Add(1)
		}
		current := *address.handler.Load()
		if current == nil {
			panic(http.ErrAbortHandler)
		}
		current.ServeHTTP(response, request)
	})
	return address
}

func (a *reusableAddress) setHandler(handler http.Handler) { a.handler.Store(&handler) }

// serveForeignRequest answers like a web server that has a health check at /ping.
func serveForeignRequest(response http.ResponseWriter, request *http.Request) {
	_, _ = io.Copy(io.Discard, request.Body)
	if request.URL.Path != pingPath {
		http.NotFound(response, request)
	}
}

func waitUntil(ctx context.Context, t *testing.T, description string, condition func() bool) {
	t.Helper()
	for !condition() {
		if ctx.Err() != nil {
			t.Fatalf("timed out waiting until %s", description)
		}
		time.Sleep(time.Millisecond)
	}
}

// writeUntilRouted writes the same reading until a batch goes to address.
func writeUntilRouted(ctx context.Context, t *testing.T, client *Client, expected readings, address *reusableAddress) {
	t.Helper()
	waitUntil(ctx, t, "a batch goes to "+address.url, func() bool {
		requireNoError(t, client.Write(ctx, buildBatch(t, expected, 1, 1, 1)))
		return address.postCount.Load() > 0
	})
}

func readClusterID(ctx context.Context, client *Client) (id any, err error) {
	for reading, err := range client.Latest(ctx, Query{Selectors: []string{"cluster"}}) {
		return reading.Value, err
	}
	return nil, errors.New("the answer is empty")
}

// requirePendingBatch sends a batch, and requires that it is unfinished after 8 more failed attempts.
func requirePendingBatch(ctx context.Context, t *testing.T, client *Client, batch *Batch, failureCount *atomic.Int64) *Receipt {
	t.Helper()
	expectedCount := failureCount.Load() + 8
	receipt, err := client.Send(ctx, batch)
	requireNoError(t, err)
	waitUntil(ctx, t, "8 attempts have failed", func() bool {
		select {
		case <-receipt.done:
			t.Fatalf("the batch has finished with the error %v, expected it to be pending", receipt.err)
		default:
		}
		return failureCount.Load() >= expectedCount
	})
	return receipt
}

func TestClientStaysWithItsClusterWhenAnAddressIsReused(t *testing.T) {
	for name, urlCount := range map[string]int{"advertised address": 1, "one of three URLs": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			addresses := []*reusableAddress{startReusableAddress(t, nil), startReusableAddress(t, nil), startReusableAddress(t, nil)}
			reused := addresses[2]
			own, other := newNamedCluster("own", "", reused), newNamedCluster("other", "own")
			var failureCount atomic.Int64
			config := Config{OnError: func(error) { failureCount.Add(1) }}
			for _, address := range addresses {
				address.setHandler(own)
				config.URLs = append(config.URLs, address.url)
			}
			config.URLs = config.URLs[:urlCount]
			client, ctx := startClient(t, config)
			expected := readings{}
			writeUntilRouted(ctx, t, client, expected, reused)
			addresses[0].setHandler(nil)
			addresses[1].setHandler(nil)
			reused.setHandler(other)
			if id, err := readClusterID(ctx, client); err == nil {
				t.Errorf("the cluster %q answered a read, expected an error", id)
			}
			receipt := requirePendingBatch(ctx, t, client, buildBatch(t, expected, 1, 2, 2), &failureCount)
			addresses[0].setHandler(own)
			requireNoError(t, receipt.Wait(ctx))
			requireReadings(t, &own.engine, expected)
			requireReadings(t, &other.engine, nil)
		})
	}
}

func TestSpoolRemembersItsCluster(t *testing.T) {
	t.Parallel()
	own, other := newNamedCluster("own", ""), newNamedCluster("other", "")
	addresses := []*reusableAddress{startReusableAddress(t, own), startReusableAddress(t, own), startReusableAddress(t, own)}
	var failureCount atomic.Int64
	config := Config{URLs: []string{addresses[0].url, addresses[1].url, addresses[2].url}, SpoolDirectory: t.TempDir(), OnError: func(error) { failureCount.Add(1) }}
	first, ctx := startClient(t, config)
	expected := readings{}
	requireNoError(t, first.Write(ctx, buildBatch(t, expected, 1, 1, 1)))
	requireNoError(t, first.Close())
	addresses[0].setHandler(nil)
	addresses[1].setHandler(nil)
	addresses[2].setHandler(other)
	second, _ := startClient(t, config)
	receipt := requirePendingBatch(ctx, t, second, buildBatch(t, expected, 1, 2, 2), &failureCount)
	addresses[0].setHandler(own)
	requireNoError(t, receipt.Wait(ctx))
	requireReadings(t, &own.engine, expected)
}

func TestNewClientUsesTheClusterOfMostURLs(t *testing.T) {
	t.Parallel()
	own, other := newNamedCluster("own", ""), newNamedCluster("other", "")
	urls := []string{startServer(t, other.ServeHTTP), startServer(t, own.ServeHTTP), startServer(t, own.ServeHTTP)}
	expected := readings{}
	for timestamp := range int64(20) {
		reader, ctx := startClient(t, Config{URLs: urls})
		if id, err := readClusterID(ctx, reader); id != "own" {
			t.Fatalf("the read gave %v, %v, expected the answer of the cluster own", id, err)
		}
		writer, _ := startClient(t, Config{URLs: urls})
		requireNoError(t, writer.Write(ctx, buildBatch(t, expected, 1, timestamp, 1)))
	}
	requireReadings(t, &own.engine, expected)
}

// The URL moves to another cluster, while the first still answers at an advertised address.
func TestClientLeavesARunningClusterOnlyForItsRestore(t *testing.T) {
	for _, restoredFrom := range []string{"own", "unrelated"} {
		t.Run(restoredFrom, func(t *testing.T) {
			t.Parallel()
			advertised := startReusableAddress(t, nil)
			own, next := newNamedCluster("own", "", advertised), newNamedCluster("next", restoredFrom)
			advertised.setHandler(own)
			seed := startReusableAddress(t, own)
			client, ctx := startClient(t, Config{URLs: []string{seed.url}})
			writeUntilRouted(ctx, t, client, nil, advertised)
			seed.setHandler(next)
			isFollowed := func() bool {
				id, _ := readClusterID(ctx, client)
				return id == "next"
			}
			if restoredFrom != "own" {
				expectedCount := seed.requestCount.Load() + 4
				waitUntil(ctx, t, "the client has checked its URL twice", func() bool {
					if isFollowed() {
						t.Fatal("the client has left its running cluster")
					}
					return seed.requestCount.Load() >= expectedCount
				})
				advertised.setHandler(nil)
			}
			waitUntil(ctx, t, "the client reads from the next cluster", isFollowed)
			expected := readings{}
			requireNoError(t, client.Write(ctx, buildBatch(t, expected, 1, 2, 2)))
			requireReadings(t, &next.engine, expected)
		})
	}
}

func TestClientWithARequiredClusterWritesNothingToItsRestore(t *testing.T) {
	own, next := newNamedCluster("own", ""), newNamedCluster("next", "own")
	seed := startReusableAddress(t, own)
	client, ctx := startClient(t, Config{URLs: []string{seed.url}, RequiredClusterID: "own"})
	requireNoError(t, client.Write(ctx, buildBatch(t, readings{}, 1, 2, 2)))
	seed.setHandler(next)
	if err := client.Write(ctx, buildBatch(t, readings{}, 1, 2, 2)); !errors.Is(err, ErrClusterReplaced) {
		t.Errorf("the write returned %v, expected ErrClusterReplaced", err)
	}
	requireReadings(t, &next.engine, readings{})
}

func TestForeignServerFailsNoBatch(t *testing.T) {
	for _, isURL := range []bool{false, true} {
		t.Run(fmt.Sprint("isURL=", isURL), func(t *testing.T) {
			t.Parallel()
			foreign := startReusableAddress(t, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
				if !isURL && request.Header.Get("Authorization") != "" {
					t.Errorf("the advertised address received the token with %s", request.URL.Path)
				}
				serveForeignRequest(response, request)
			}))
			own := newNamedCluster("own", "", foreign)
			config := Config{URLs: []string{startServer(t, own.ServeHTTP)}, Token: "secret"}
			if isURL {
				config.URLs = append(config.URLs, foreign.url)
			}
			client, ctx := startClient(t, config)
			waitUntil(ctx, t, "the foreign server has received 3 requests", func() bool {
				requireNoError(t, client.Write(ctx, buildBatch(t, nil, 1, 1, 1)))
				return foreign.requestCount.Load() >= 3
			})
		})
	}
}

func TestWrongURLFailsABatch(t *testing.T) {
	client, ctx := startClient(t, Config{URLs: []string{startServer(t, serveForeignRequest), startServer(t, serveForeignRequest)}})
	err := client.Write(ctx, buildBatch(t, nil, 1, 1, 1))
	if refusal, isRefused := errors.AsType[*StatusError](err); !isRefused || refusal.StatusCode != http.StatusNotFound {
		t.Fatalf("error = %v, expected status 404", err)
	}
}

func TestClientThatStartedWithoutAMajorityKeepsItsCluster(t *testing.T) {
	t.Parallel()
	own, other := newNamedCluster("own", ""), newNamedCluster("other", "")
	first, second := startReusableAddress(t, own), startReusableAddress(t, nil)
	var failureCount atomic.Int64
	client, ctx := startClient(t, Config{URLs: []string{first.url, second.url}, OnError: func(error) { failureCount.Add(1) }})
	expected := readings{}
	requireNoError(t, client.Write(ctx, buildBatch(t, expected, 1, 1, 1)))
	first.setHandler(nil)
	second.setHandler(other)
	receipt := requirePendingBatch(ctx, t, client, buildBatch(t, expected, 1, 2, 2), &failureCount)
	first.setHandler(own)
	requireNoError(t, receipt.Wait(ctx))
	requireReadings(t, &own.engine, expected)
}

func TestFailedSaveOfTheClusterIsRepeated(t *testing.T) {
	t.Parallel()
	config := Config{URLs: []string{startServer(t, newNamedCluster("own", "").ServeHTTP)}, SpoolDirectory: t.TempDir()}
	path := filepath.Join(config.SpoolDirectory, clusterFileName)
	requireNoError(t, os.MkdirAll(filepath.Join(path+vfs.TemporarySuffix, "entry"), 0o700)) // It fails the write, as a full disk does.
	client, ctx := startClient(t, config)
	requireNoError(t, client.Write(ctx, buildBatch(t, nil, 1, 1, 1)))
	requireNoError(t, os.RemoveAll(path+vfs.TemporarySuffix))
	waitUntil(ctx, t, "the spool names its cluster", func() bool {
		requireNoError(t, client.Write(ctx, buildBatch(t, nil, 1, 1, 1)))
		_, err := os.Stat(path)
		return err == nil
	})
}
