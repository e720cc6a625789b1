package system

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	sensorlog "github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/internal/api/changepage"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
	"github.com/juniper-grid/sensorlog/test/subscriber"
)

// nameBatch names the batch of package history that wrote a cell or a ledger. The ledger keeps each committed one.
func nameBatch(labels sensorlog.Labels, value any) string {
	if number, isNumber := value.(int64); isNumber && number > 0 && labels["__name__"] == "batch" {
		return fmt.Sprintf("batch %d of run %s in %s", number, labels["run"], labels["turbine"])
	}
	return ""
}

func startSubscriber(t *testing.T, options subscriber.Options) *subscriber.Subscriber {
	options.NameProof = nameBatch
	started, err := subscriber.Start(options)
	requireNoError(t, err)
	t.Cleanup(started.Close)
	return started
}

// startSubscribers starts one subscriber that stays, and one that leaves for long enough to need segments.
// They copy everything but the background load, and one series of that. verify catches up after stop, and requires that the writes have ended.
func startSubscribers(t *testing.T, cluster *harness.Cluster, seed uint64) (stop func(), verify func(requiredEvents ...string)) {
	var subscribers []*subscriber.Subscriber
	for _, maxAbsence := range []time.Duration{0, 8 * time.Second} {
		subscribers = append(subscribers, startSubscriber(t, subscriber.Options{
			URLs: cluster.URLs(), Credentials: cluster.Credentials, Seed: seed, MaxAbsence: maxAbsence,
			Selectors: []string{`{__name__!="",_measurement!="load"}`, `s0{_measurement="load",turbine="t0"}`},
		}))
	}
	stop = func() {
		for _, current := range subscribers {
			current.Stop()
		}
	}
	return stop, func(requiredEvents ...string) {
		t.Helper()
		for index, current := range subscribers {
			// A floor may still be on its way to some shards. No other difference ever disappears.
			cluster.WaitUntil(fmt.Sprintf("the copy of subscriber %d equals the stored readings", index), func() error { return current.Verify(t.Context()) })
			t.Logf("events of subscriber %d: %v", index, current.CountEvents())
		}
		for _, kind := range requiredEvents {
			if subscribers[0].CountEvents()[kind] == 0 {
				t.Errorf("the subscriber has received no event of kind %s", kind)
			}
		}
	}
}

// feedBug passes the event on to output, or misbehaves.
type feedBug func(event *changepage.Event, output *changepage.Encoder)

func copyEvent(event *changepage.Event, output *changepage.Encoder) {
	output.SetSource(event.Key)
	switch event.Type {
	case changepage.EventReadings:
		output.AppendReadings(string(event.Name), event.Timestamps, func(index int) row.Value { return event.Values[index] })
	case changepage.EventDeletion:
		output.AppendDeletion(string(event.Name), event.Times, event.StoredTimes)
	case changepage.EventFloors:
		output.AppendFloors(event.ReadingsFloor, event.RollupsFloor)
	case changepage.EventCursor:
		output.AppendCursor(string(event.Text))
	}
}

// newFaultyFeed returns a proxy of target whose answers without follow pass through bug.
func newFaultyFeed(t *testing.T, target string, bug feedBug) string {
	parsed, err := url.Parse(target)
	requireNoError(t, err)
	node := httputil.NewSingleHostReverseProxy(parsed)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		form, _ := io.ReadAll(request.Body) // The node refuses a truncated one.
		request.Body = io.NopCloser(bytes.NewReader(form))
		if request.URL.Path != "/api/v1/changes" {
			node.ServeHTTP(writer, request)
			return
		} else if bytes.Contains(form, []byte("follow=true")) {
			http.Error(writer, "only Verify reads the feed", http.StatusServiceUnavailable)
			return
		}
		answer := httptest.NewRecorder()
		node.ServeHTTP(answer, request)
		var output changepage.Encoder
		for page, err := changepage.ReadFramedPage(answer.Body, nil); err == nil; page, err = changepage.ReadFramedPage(answer.Body, nil) {
			_ = new(changepage.Decoder).VisitEvents(page, func(event *changepage.Event) error { bug(event, &output); return nil })
			_, _ = writer.Write(changepage.AppendFramedPage(nil, output.TakePage()))
		}
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL
}

func TestSubscriberFindsPlantedBugs(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Nodes: 1, Shards: 4})
	node := cluster.Nodes[0]
	dropEvents := func(dropped changepage.EventType) feedBug {
		return func(event *changepage.Event, output *changepage.Encoder) {
			if event.Type != dropped {
				copyEvent(event, output)
			}
		}
	}
	tests := []struct {
		name     string
		bug      feedBug
		expected error
	}{
		{"no bug", copyEvent, nil},
		{"readings are lost", dropEvents(changepage.EventReadings), subscriber.ErrCopyDiffers},
		{"deletions are lost", dropEvents(changepage.EventDeletion), subscriber.ErrCopyDiffers},
		{"floors are lost", dropEvents(changepage.EventFloors), subscriber.ErrCopyDiffers},
		{"an uncommitted value precedes the committed one", func(event *changepage.Event, output *changepage.Encoder) {
			if event.Type == changepage.EventReadings {
				output.SetSource(event.Key)
				output.AppendReadings(string(event.Name), event.Timestamps, func(int) row.Value { return row.IntValue(99) })
			}
			copyEvent(event, output)
		}, subscriber.ErrUncommitted},
	}
	writeUntilAcknowledged(cluster, node, "first", fmt.Sprintf("ledger,turbine=t1 batch=1i,deletable=1i 1000\nledger,turbine=t1 expiring=1i %d\n", getExpiringTime(1900)))
	var subscribers []*subscriber.Subscriber
	for _, test := range tests {
		started := startSubscriber(t, subscriber.Options{URLs: []string{newFaultyFeed(t, node.URL, test.bug)}, Selectors: []string{`{turbine="t1"}`}})
		_ = started.Verify(t.Context()) // It copies the first batch.
		subscribers = append(subscribers, started)
	}
	if result := client.Delete(node.URL, apiclient.Query{Selector: "deletable"}); result.Status != http.StatusOK {
		t.Fatalf("the deletion answered %+v", result)
	}
	runUntilSuccess(cluster, node, formatRetentionCommand(1950)...)
	cluster.WaitUntil("the subscriber without a bug has the stored readings", func() error {
		if readings, err := client.ReadReadings(node.URL, apiclient.Query{Selector: "expiring"}); err != nil || len(readings) > 0 {
			return fmt.Errorf("the expired readings are %v with error %w, expected none", readings, err)
		}
		return subscribers[0].Verify(t.Context())
	})
	for index, test := range tests {
		if err := subscribers[index].Verify(t.Context()); !errors.Is(err, test.expected) {
			t.Errorf("%s: Verify returned %v, expected %v", test.name, err, test.expected)
		}
	}
}

func TestCursorContinuesIntoAddedShards(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Shards: 2, Flags: []string{"--group-size", "1"}})
	writeFarm := func(farm string, turbineCount int) {
		var body string
		for turbine := range turbineCount {
			body += fmt.Sprintf("fleet,farm=%s,turbine=%[1]s%d power=1 1\n", farm, turbine)
		}
		writeUntilAcknowledged(cluster, cluster.Nodes[0], farm, body)
	}
	writeFarm("old", 40)
	options := subscriber.Options{URLs: cluster.URLs(), Selectors: []string{"power"}}
	following, absent := startSubscriber(t, options), startSubscriber(t, options)
	requireNoError(t, absent.Verify(t.Context()))
	runUntilSuccess(cluster, cluster.Nodes[0], "shard", "add", "2", "--from", "2")
	writeFarm("new", 4)
	requireSeriesOnShards(t, cluster, 2, 4)
	requireNoError(t, errors.Join(following.Verify(t.Context()), absent.Verify(t.Context())))
}

func TestIdleSubscribersLeaveMemoryForLongQueries(t *testing.T) {
	runInParallel(t)
	const maxSubscriberCount = 60 // Their buffers would exceed the node's whole memory for queries.
	cluster := harness.Start(t, harness.Options{Nodes: 1, Shards: 1, Flags: []string{"--memory-limit", "256MiB"}})
	node := cluster.Nodes[0]
	writeUntilAcknowledged(cluster, node, "first", "fleet,turbine=t1 power=1 1\n")
	var bodies []io.Closer
	subscribe := func() error {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, node.URL+"/api/v1/changes?match[]=power&cursor=now&follow=true", nil)
		requireNoError(t, err)
		response, err := http.DefaultClient.Do(request) //nolint:bodyclose // The end of t.Context closes it.
		requireNoError(t, err)
		if response.StatusCode == http.StatusOK {
			bodies = append(bodies, response.Body)
			return nil
		}
		message, _ := io.ReadAll(response.Body) // A truncated one fails the test.
		return fmt.Errorf("status %d: %s", response.StatusCode, message)
	}
	cluster.WaitUntil("the node refuses a subscriber for lack of memory", func() (err error) {
		for err == nil && len(bodies) < maxSubscriberCount {
			err = subscribe()
		}
		if err == nil || strings.HasPrefix(err.Error(), "status 503") && strings.Contains(err.Error(), "subscribers") {
			return nil
		}
		return err
	})
	cluster.WaitUntil("a query of all times succeeds beside the subscribers", func() error {
		_, err := client.ReadReadings(node.URL, apiclient.Query{Selector: "power"})
		return err
	})
	if len(bodies) < 10 {
		t.Fatalf("the node has accepted %d subscribers, expected at least 10", len(bodies))
	}
	requireNoError(t, bodies[0].Close())
	cluster.WaitUntil("a new subscriber replaces one that has left", subscribe)
}
