// Package metadatatest runs agents without replicas on loopback addresses and in-memory disks.
package metadatatest

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/metadata"
	"github.com/juniper-grid/sensorlog/internal/replication/transport"
	"github.com/juniper-grid/sensorlog/internal/replication/transport/transporttest"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// Machine keeps its address and disk while agents start and stop on it.
type Machine struct {
	T      *testing.T
	Config metadata.Config
	Disk   *memfs.FS
	Agent  *metadata.Agent
	Stop   func()
	Result chan error
}

func (m *Machine) Wipe() {
	m.Stop()
	m.Disk = memfs.New()
	err := m.Disk.MkdirAll("/data")
	if err != nil {
		m.T.Fatal(err)
	}
}

// Open creates an agent that answers calls and does nothing else.
func (m *Machine) Open() {
	m.T.Helper()
	m.Stop()
	listener := Listen(m.T, m.Config.Self.PeerAddress)
	m.Config.FS = m.Disk
	m.Config.Transport = listener
	m.Config.Registerer = prometheus.NewRegistry()
	var err error
	m.Agent, err = metadata.NewAgent(m.Config)
	if err != nil {
		m.T.Fatal(err)
	}
	m.Stop = func() { listener.Close() }
}

func (m *Machine) Start() {
	m.T.Helper()
	m.Open()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	var bootstrap sync.WaitGroup
	m.Result = make(chan error, 1)
	bootstrap.Go(func() { m.Result <- m.Agent.Member.Bootstrap(ctx) })
	closeListener := m.Stop
	m.Stop = func() {
		cancel()
		bootstrap.Wait()
		closeListener()
	}
}

func (m *Machine) RequireWaitReason(expected string) {
	m.T.Helper()
	for deadline := time.Now().Add(time.Minute); !strings.Contains(m.Agent.Member.WaitReason(), expected); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) || m.Agent.Map() != nil {
			m.T.Fatalf("wait reason = %q with map %v, expected %q", m.Agent.Member.WaitReason(), m.Agent.Map(), expected)
		}
	}
}

// MoveToNewAddress restarts the machine on another port.
func (m *Machine) MoveToNewAddress() {
	listener := Listen(m.T, transporttest.ChooseAddress())
	m.Config.Self.PeerAddress = listener.Address()
	listener.Close()
	m.Start()
	if err := <-m.Result; err != nil {
		m.T.Fatal(err)
	}
}

// Listen returns a transport that closes at the end of the test.
func Listen(t *testing.T, address string) *transport.Transport {
	t.Helper()
	listener, err := transport.Listen(transport.Config{Address: address, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

// NewMachines returns stopped founders, the coordinator first.
func NewMachines(t *testing.T, count int) []*Machine {
	var seeds []string
	for range count {
		listener := Listen(t, transporttest.ChooseAddress())
		seeds = append(seeds, listener.Address())
		defer listener.Close()
	}
	slices.Sort(seeds)
	var machines []*Machine
	for index, seed := range seeds {
		machine := &Machine{T: t, Stop: func() {}, Config: metadata.Config{
			Self: clustermap.Node{Name: fmt.Sprint("n", index+1), PeerAddress: seed}, Seeds: seeds, Directory: "/data", Logger: slog.New(slog.DiscardHandler),
		}}
		machine.Wipe()
		t.Cleanup(func() { machine.Stop() })
		machines = append(machines, machine)
	}
	return machines
}

// RequireOneCluster waits for every Bootstrap, and returns the common cluster ID.
func RequireOneCluster(t *testing.T, machines []*Machine) string {
	t.Helper()
	for _, machine := range machines {
		if err := <-machine.Result; err != nil {
			t.Fatalf("%s: %v: %s", machine.Config.Self.Name, err, machine.Agent.Member.WaitReason())
		}
		current := machine.Agent.Map()
		if expected := machines[0].Agent.Map().ClusterID; current.ClusterID != expected || current.Node(machine.Agent.NodeID()).Name != machine.Config.Self.Name {
			t.Fatalf("%s is node %d of cluster %s, expected cluster %s", machine.Config.Self.Name, machine.Agent.NodeID(), current.ClusterID, expected)
		}
	}
	return machines[0].Agent.Map().ClusterID
}

// StartAll opens an agent on each machine, and runs its Bootstrap in the background.
func StartAll(machines []*Machine) {
	for _, machine := range machines {
		machine.Start()
	}
}

// InstallChange gives the machines the next version of the first one's map.
func InstallChange(machines []*Machine, change func(next *clustermap.Map)) {
	next := machines[0].Agent.Map().Clone()
	next.Version++
	change(next)
	next.Encode()
	for _, machine := range machines {
		machine.Agent.Cache.Install(next)
	}
}

// StartWithMaps returns two founders that have installed the maps which buildMaps derives from their first one.
func StartWithMaps(t *testing.T, buildMaps func(first *clustermap.Map) [2]*clustermap.Map) []*Machine {
	machines := NewMachines(t, 2)
	StartAll(machines)
	RequireOneCluster(t, machines)
	for index, next := range buildMaps(machines[0].Agent.Map()) {
		next.Encode()
		machines[index].Agent.Cache.Install(next)
	}
	return machines
}
