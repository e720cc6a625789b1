package httpapi

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapsync"
	"github.com/juniper-grid/sensorlog/internal/cluster/security"
	"github.com/juniper-grid/sensorlog/internal/ingest"
	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

// delayedCluster delivers its records after groupDelay from the metadata group, and after peerDelay from another node.
type delayedCluster struct {
	groupDelay, peerDelay time.Duration
	records               map[string]string
	observe               func(*clustermap.Map)
}

func (c *delayedCluster) Subscribe(observe func(*clustermap.Map)) { c.observe = observe }
func (c *delayedCluster) ReadMap(ctx context.Context, level mapsync.ReadLevel) (*clustermap.Map, error) {
	delay := c.groupDelay
	if level == mapsync.NodeQuorum {
		delay = c.peerDelay
	}
	return &clustermap.Map{Records: c.records}, c.deliverMap(ctx, delay)
}

func (*delayedCluster) ReplicateMap(context.Context) []string { return nil }

func (c *delayedCluster) UpdateRecord(_ context.Context, key string, change func(string) (string, error)) (err error) {
	c.records[key], err = change(c.records[key])
	c.observe(&clustermap.Map{Records: c.records})
	return err
}

func (c *delayedCluster) ChangeRecord(ctx context.Context, _, key string, change func(string) (string, error)) error {
	return c.UpdateRecord(ctx, key, change)
}

func (c *delayedCluster) deliverMap(ctx context.Context, delay time.Duration) error {
	select {
	case <-time.After(delay):
		c.observe(&clustermap.Map{Records: c.records})
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// delayedEngine commits after commitDelay, or gives up at the deadline.
type delayedEngine struct {
	ingesttest.Engine
	commitDelay time.Duration
}

func (e *delayedEngine) Write(parts []replica.Part, deadline time.Time, isBackfill bool) {
	time.Sleep(min(e.commitDelay, time.Until(deadline)))
	if time.Now().Before(deadline) {
		e.Engine.Write(parts, deadline, isBackfill)
		return
	}
	for index := range parts {
		parts[index].Outcome = replica.Unknown
	}
}

// delayedEOF ends an upload after its duration.
type delayedEOF time.Duration

func (d delayedEOF) Read([]byte) (int, error) {
	time.Sleep(time.Duration(d))
	return 0, io.EOF
}

func TestTokenCheckCountsAgainstTheWriteTimeout(t *testing.T) {
	const never, late = time.Hour, 1990 * time.Millisecond
	for _, test := range []struct {
		name                                           string
		hasToken                                       bool
		secretSuffix                                   string
		groupDelay, peerDelay, uploadTime, commitDelay time.Duration
		expectedStatus                                 int
		maxDuration                                    time.Duration
	}{
		{name: "no tokens", groupDelay: never, peerDelay: late, commitDelay: never, expectedStatus: 503, maxDuration: 3700 * time.Millisecond},
		{name: "new token", hasToken: true, groupDelay: late, peerDelay: never, commitDelay: never, expectedStatus: 503, maxDuration: 3700 * time.Millisecond},
		{name: "two waits", hasToken: true, secretSuffix: "x", groupDelay: never, peerDelay: late, expectedStatus: 503, maxDuration: 3700 * time.Millisecond},
		{name: "commit in the remaining time", groupDelay: never, peerDelay: late, commitDelay: 1700 * time.Millisecond, expectedStatus: 204, maxDuration: 4 * time.Second},
		{name: "slow upload", groupDelay: never, peerDelay: late, uploadTime: 8 * time.Second, commitDelay: 1700 * time.Millisecond, expectedStatus: 204, maxDuration: 12 * time.Second},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				request := httptest.NewRequest(http.MethodPost, "/write", io.MultiReader(strings.NewReader("m v=1"), delayedEOF(test.uploadTime)))
				records := map[string]string{}
				if test.hasToken {
					issued, err := security.NewTokenStore(&delayedCluster{records: records}, false).Create(t.Context(), security.Admin, "", "")
					if err != nil {
						t.Fatal(err)
					}
					request.Header.Set("Authorization", "Bearer "+issued.Secret+test.secretSuffix)
				}
				routes := &routeTable{}
				engine := &delayedEngine{commitDelay: test.commitDelay}
				registerWriteRoutes(routes, ingest.NewWriter(ingest.Config{ShardCount: 1, Engine: engine, Memory: memory.NewBudget(64 << 20)}))
				cluster := &delayedCluster{groupDelay: test.groupDelay, peerDelay: test.peerDelay, records: records}
				access := &accessControl{tokens: security.NewTokenStore(cluster, false)}

				response, startTime := httptest.NewRecorder(), time.Now()
				access.buildHandler(routes).ServeHTTP(response, request)
				if duration := time.Since(startTime); response.Code != test.expectedStatus || duration < late || duration > test.maxDuration {
					t.Errorf("status %d after %v, expected %d after %v to %v: %s", response.Code, duration, test.expectedStatus, late, test.maxDuration, response.Body)
				}
				time.Sleep(time.Minute) // The token store's calls time out.
			})
		})
	}
}

func TestTokenCheckCountsAgainstTheQueryTimeout(t *testing.T) {
	for _, peerDelay := range []time.Duration{time.Hour, 300 * time.Millisecond} {
		for _, timeout := range []string{"500ms", "0.5"} {
			synctest.Test(t, func(t *testing.T) {
				routes := &routeTable{}
				routes.add("GET /query", roleRead, func(response http.ResponseWriter, request *http.Request) {
					select {
					case <-request.Context().Done():
					case <-time.After(500 * time.Millisecond): // The query's own timeout.
					}
					response.WriteHeader(http.StatusServiceUnavailable)
				})
				access := &accessControl{tokens: security.NewTokenStore(&delayedCluster{groupDelay: time.Hour, peerDelay: peerDelay}, false)}
				response, startTime := httptest.NewRecorder(), time.Now()
				access.buildHandler(routes).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "http://localhost/query?timeout="+timeout, nil))
				if duration := time.Since(startTime); response.Code != http.StatusServiceUnavailable || duration != 500*time.Millisecond {
					t.Errorf("peerDelay %v: status %d after %v, expected 503 after 500ms", peerDelay, response.Code, duration)
				}
				time.Sleep(time.Minute) // The token store's calls time out.
			})
		}
	}
}
