package metadata

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/juniper-grid/sensorlog/internal/replication/transport"
	"github.com/juniper-grid/sensorlog/internal/replication/transport/transporttest"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// testMachine keeps its address and disk while agents start and stop on it.
type testMachine struct {
	t      *testing.T
	config Config
	disk   *memfs.FS
	agent  *Agent
	stop   func()
	result chan error
}

func listen(t *testing.T, address string) *transport.Transport {
	t.Helper()
	listener, err := transport.Listen(transport.Config{Address: address, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

// newTestMachines returns stopped founders, the coordinator first.
func newTestMachines(t *testing.T, count int) []*testMachine {
	var seeds []string
	for range count {
		listener := listen(t, transporttest.ChooseAddress())
		seeds = append(seeds, listener.Address())
		defer listener.Close()
	}
	slices.Sort(seeds)
	var machines []*testMachine
	for index, seed := range seeds {
		machine := &testMachine{t: t, stop: func() {}, config: Config{
			Self: Node{Name: fmt.Sprint("n", index+1), PeerAddress: seed}, Seeds: seeds, Directory: "/data", Logger: slog.New(slog.DiscardHandler),
		}}
		machine.wipe()
		t.Cleanup(func() { machine.stop() })
		machines = append(machines, machine)
	}
	return machines
}

func (m *testMachine) wipe() {
	m.stop()
	m.disk = memfs.New()
	err := m.disk.MkdirAll("/data")
	if err != nil {
		m.t.Fatal(err)
	}
}

// open creates an agent that answers calls and does nothing else.
func (m *testMachine) open() {
	m.t.Helper()
	m.stop()
	listener := listen(m.t, m.config.Self.PeerAddress)
	m.config.FS = m.disk
	m.config.Transport = listener
	m.config.Registerer = prometheus.NewRegistry()
	var err error
	m.agent, err = NewAgent(m.config)
	if err != nil {
		m.t.Fatal(err)
	}
	m.stop = func() { listener.Close() }
}

func (m *testMachine) start() {
	m.t.Helper()
	m.open()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	var bootstrap sync.WaitGroup
	m.result = make(chan error, 1)
	bootstrap.Go(func() { m.result <- m.agent.Bootstrap(ctx) })
	closeListener := m.stop
	m.stop = func() {
		cancel()
		bootstrap.Wait()
		closeListener()
	}
}

// requireOneCluster waits for every Bootstrap, and returns the common cluster ID.
func requireOneCluster(t *testing.T, machines []*testMachine) string {
	t.Helper()
	for _, machine := range machines {
		if err := <-machine.result; err != nil {
			t.Fatalf("%s: %v: %s", machine.config.Self.Name, err, machine.agent.WaitReason())
		}
		current := machine.agent.Map()
		if expected := machines[0].agent.Map().ClusterID; current.ClusterID != expected || current.Node(machine.agent.NodeID()).Name != machine.config.Self.Name {
			t.Fatalf("%s is node %d of cluster %s, expected cluster %s", machine.config.Self.Name, machine.agent.NodeID(), current.ClusterID, expected)
		}
	}
	return machines[0].agent.Map().ClusterID
}

func startAll(machines []*testMachine) {
	for _, machine := range machines {
		machine.start()
	}
}

func (m *testMachine) requireWaitReason(expected string) {
	m.t.Helper()
	for deadline := time.Now().Add(time.Minute); !strings.Contains(m.agent.WaitReason(), expected); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) || m.agent.Map() != nil {
			m.t.Fatalf("wait reason = %q with map %v, expected %q", m.agent.WaitReason(), m.agent.Map(), expected)
		}
	}
}

func TestFormationSurvivesPowerLossAtRandomTimes(t *testing.T) {
	for seed := range uint64(15) {
		random := rand.New(rand.NewPCG(seed, 0))
		machines := newTestMachines(t, 5)
		startAll(machines)
		for range 12 {
			machine := machines[random.IntN(len(machines))]
			time.Sleep(time.Duration(random.IntN(10)) * time.Millisecond)
			machine.disk = machine.disk.Crash(random)
			machine.start()
		}
		requireOneCluster(t, machines)
		for _, machine := range machines {
			machine.stop()
		}
	}
}

func TestWipedFoundersRejoinAndFormNoSecondCluster(t *testing.T) {
	machines := newTestMachines(t, 3)
	startAll(machines)
	expected := requireOneCluster(t, machines)
	machines[2].stop()
	machines[0].wipe()
	machines[1].wipe()
	startAll(machines[:2])
	machines[0].requireWaitReason("1 of 3 seeds have not answered")
	machines[2].start()
	actual := requireOneCluster(t, machines)
	if actual != expected {
		t.Fatalf("cluster ID = %s, expected %s", actual, expected)
	}
}

// A seed answers "not a member", and is a member by the time the last seed answers.
func TestCoordinatorDoesNotTrustOldAnswer(t *testing.T) {
	machines := newTestMachines(t, 3)
	machines[1].open()
	machines[0].start()
	machines[0].requireWaitReason("1 of 3 seeds have not answered")
	existing := newMap("existing", []Node{machines[0].config.Self, machines[1].config.Self, machines[2].config.Self}, 4, "turbine")
	machines[1].agent.mutex.Lock()
	err := machines[1].agent.adoptLocked(existing)
	machines[1].agent.mutex.Unlock()
	if err != nil {
		t.Fatal(err)
	}
	machines[2].open()
	actual := requireOneCluster(t, machines[:1])
	if actual != "existing" {
		t.Fatalf("the coordinator created cluster %s beside an existing one", actual)
	}
}

// A map from an earlier cluster arrives after the founder has answered a new coordinator.
func TestFounderDiscardsMapRequestedBeforePoll(t *testing.T) {
	machines := newTestMachines(t, 3)
	founder := machines[1]
	founder.open()
	earlier := newMap("earlier", []Node{founder.config.Self}, 4, "turbine")
	sender := listen(t, machines[0].config.Self.PeerAddress)
	var handler http.Handler = &procedure[helloRequest, helloReply]{handle: func(ctx context.Context, _ helloRequest) (helloReply, error) {
		_, err := founder.agent.handleHello(ctx, helloRequest{IsPoll: true})
		return helloReply{ClusterID: earlier.ClusterID, Map: earlier.encoded}, err
	}}
	sender.HandleOpen(founder.agent.helloProcedure.path, handler)
	reply, err := founder.agent.joinThrough(t.Context(), sender.Address())
	if reply.ClusterID != "earlier" || err == nil || founder.agent.Map() != nil {
		t.Fatalf("reply from cluster %q, error %v, map %v; expected the map to be discarded", reply.ClusterID, err, founder.agent.Map())
	}
}

func TestFoundersMustAgree(t *testing.T) {
	for expected, change := range map[string]func(*Config){
		"--shards 7":         func(config *Config) { config.ShardCount = 7 },
		"different --seeds":  func(config *Config) { config.Seeds = config.Seeds[:2] },
		`have --name "n1"`:   func(config *Config) { config.Self.Name = "n1" },
		`--shard-key "farm"`: func(config *Config) { config.ShardKey = "farm" },
	} {
		machines := newTestMachines(t, 3)
		machines[0].config.ShardCount = 8
		machines[0].config.ShardKey = "turbine"
		change(&machines[1].config)
		startAll(machines)
		machines[0].requireWaitReason(expected)
	}
}

func TestForeignDirectoryAndDuplicateNameAreRefused(t *testing.T) {
	machines := newTestMachines(t, 3)
	foreign := newTestMachines(t, 1)
	startAll(append(machines, foreign...))
	requireOneCluster(t, machines)
	foreignID := requireOneCluster(t, foreign)
	foreign[0].stop()
	machines[0].disk = foreign[0].disk
	machines[0].start()
	if err := <-machines[0].result; !isRefusal(err) || !strings.Contains(err.Error(), "/data belongs to cluster "+foreignID) {
		t.Errorf("foreign directory: error = %v", err)
	}
	duplicate := foreign[0]
	duplicate.wipe()
	duplicate.config.Self.Name = "n2"
	duplicate.config.Seeds = machines[0].config.Seeds[1:]
	duplicate.start()
	if err := <-duplicate.result; !isRefusal(err) || !strings.Contains(err.Error(), "already running") {
		t.Errorf("duplicate name: error = %v", err)
	}
}

func TestPushReachesEveryRunningNode(t *testing.T) {
	machines := newTestMachines(t, 100)
	startAll(machines)
	requireOneCluster(t, machines)
	for index := 1; index < len(machines); index += 6 {
		machines[index].stop()
	}
	next := machines[0].agent.Map().clone()
	next.Version++
	next.encode()
	machines[0].agent.pushMap(t.Context(), next.encoded, next.listNodeIDs())
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for index, machine := range machines {
		for index%6 != 1 && machine.agent.Map().Version != next.Version {
			isRunning := sleep(ctx, time.Millisecond)
			if !isRunning {
				t.Fatalf("%s has not received the map", machine.config.Self.Name)
			}
		}
	}
}
