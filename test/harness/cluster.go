// Package harness runs clusters of real sensorlog processes for tests, and
// injects process, disk and network faults into them. It needs Linux.
//
//	cluster := harness.Start(t, harness.Options{Shards: 8, Proxies: true})
//	cluster.Nodes[0].Kill()
//	cluster.Nodes[0].Start()
//	cluster.Isolate(cluster.Nodes[1])
//	cluster.Heal()
//	cluster.WaitUntilReady()
//
// Methods report errors through testing.TB.Fatalf, so call them from the test's
// goroutine. Every process ends with the test, even if the test process is
// killed. A node that exits without being told to fails the test.
package harness

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/test/apiclient"
)

// Timeout bounds each wait for the cluster. It detects a hang, not slowness.
const Timeout = 90 * time.Second

// Options configures a cluster. The zero value gives three nodes and eight shards.
type Options struct {
	Nodes       int           // Number of founding nodes.
	Shards      int           // Value of --shards.
	MemoryLimit string        // Value of --memory-limit; default 512MiB.
	Flags       []string      // Further flags of every node.
	Environment []string      // Further environment variables of every node, as NAME=value.
	Proxies     bool          // Route peer traffic through proxies, which partitions require.
	PeerDelay   time.Duration // With Proxies, the delay between any two nodes in each direction.
	Failpoints  bool          // Run FailpointBinary.
	TLS         bool          // Use TLS, and an admin token that Start creates.
	Binary      string        // The executable, until SetBinary changes it; default Binary.
	Backup      string        // If set, nodes run restore on this directory in place of server.
}

// Cluster is a set of node processes on one loopback address.
type Cluster struct {
	Nodes       []*Node
	Credentials apiclient.Credentials

	client           *apiclient.Client
	tlsDirectory     string
	t                testing.TB
	options          Options
	binary           string
	directory        string
	witnessDirectory string
	host             string
	nextPort         int
	seeds            []string
	network          *network
}

// Start creates a cluster, starts its nodes and waits until they are ready.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	cluster := New(t, options)
	cluster.StartStoppedNodes()
	cluster.WaitUntilReady()
	if options.TLS {
		cluster.createToken()
	}
	return cluster
}

// New creates a cluster whose nodes are not started yet.
func New(t testing.TB, options Options) *Cluster {
	t.Helper()
	options.Nodes = cmp.Or(options.Nodes, 3)
	options.Shards = cmp.Or(options.Shards, 8)
	options.MemoryLimit = cmp.Or(options.MemoryLimit, "512MiB")
	cluster := &Cluster{
		t:       t,
		options: options,
		// A random address in 127.0.0.0/8 and ports below the ephemeral range keep
		// other processes from taking the ports of a node while it is down.
		host:     fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254)),
		nextPort: 20000 + rand.IntN(10000),
		network:  newNetwork(options.PeerDelay),
	}
	switch {
	case options.Binary != "":
		cluster.binary = options.Binary
	case options.Failpoints:
		cluster.binary = FailpointBinary(t)
	default:
		cluster.binary = Binary(t)
	}
	var err error
	cluster.directory, err = os.MkdirTemp("", "sensorlog-test-")
	cluster.requireNoError(err)
	cluster.witnessDirectory, err = os.MkdirTemp("/dev/shm", "sensorlog-test-")
	cluster.requireNoError(err)
	// The first call registers the removal of all temporary directories of t, which must follow the end of the nodes that write to them.
	t.TempDir()
	t.Cleanup(cluster.close)
	if options.TLS {
		cluster.issueCertificate()
	}
	cluster.client = cluster.Credentials.NewClient(requestTimeout)
	for range options.Nodes {
		cluster.seeds = append(cluster.seeds, cluster.NewNode().PeerAddress)
	}
	return cluster
}

// SetBinary selects the executable of the processes and commands that start from now on.
func (c *Cluster) SetBinary(path string) { c.binary = path }

// NewNode adds a stopped node. Once started, it joins through the founding nodes.
func (c *Cluster) NewNode() *Node {
	c.t.Helper()
	name := "n" + strconv.Itoa(len(c.Nodes)+1)
	node := &Node{
		Name:             name,
		DataDirectory:    filepath.Join(c.directory, name),
		LogPath:          filepath.Join(c.directory, name+".log"),
		cluster:          c,
		witnessDirectory: filepath.Join(c.witnessDirectory, name),
		httpAddress:      c.AllocateAddress(),
		listenAddress:    c.AllocateAddress(),
	}
	node.URL = "http://" + node.httpAddress
	if c.options.TLS {
		node.URL = "https://" + node.httpAddress
	}
	node.PeerAddress = node.listenAddress
	if c.options.Proxies {
		node.PeerAddress = c.AllocateAddress()
		c.network.addNode(node)
	}
	c.Nodes = append(c.Nodes, node)
	return node
}

// AddNode starts a node that joins the cluster.
func (c *Cluster) AddNode() *Node {
	c.t.Helper()
	node := c.NewNode()
	node.Start()
	return node
}

// Node returns the node with the given name.
func (c *Cluster) Node(name string) *Node {
	c.t.Helper()
	for _, node := range c.Nodes {
		if node.Name == name {
			return node
		}
	}
	c.t.Fatalf("no node is named %q", name)
	return nil
}

// Others returns every node but the given one.
func (c *Cluster) Others(excluded *Node) []*Node {
	var others []*Node
	for _, node := range c.Nodes {
		if node != excluded {
			others = append(others, node)
		}
	}
	return others
}

// URLs returns the base URL of each node.
func (c *Cluster) URLs() []string {
	var urls []string
	for _, node := range c.Nodes {
		urls = append(urls, node.URL)
	}
	return urls
}

// StartStoppedNodes starts every node that has no process.
func (c *Cluster) StartStoppedNodes() {
	c.t.Helper()
	for _, node := range c.Nodes {
		if !node.IsRunning() {
			node.Start()
		}
	}
}

// KillAll sends SIGKILL to every node before it waits for any of them.
func (c *Cluster) KillAll() {
	for _, node := range c.Nodes {
		node.sendKill()
	}
	for _, node := range c.Nodes {
		node.Kill()
	}
}

// Run executes a client command such as "status" against the node, and returns
// its stdout. The error includes its stderr. The commands of a cluster share a cache directory, which is not the user's.
func (n *Node) Run(arguments ...string) (string, error) {
	return n.RunWithEnvironment(nil, arguments...)
}

// RunWithEnvironment is Run with further variables, as NAME=value.
func (n *Node) RunWithEnvironment(environment []string, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	command := exec.CommandContext(ctx, n.cluster.binary, arguments...)
	command.Env = append(slices.Concat(os.Environ(), environment), "SENSORLOG_URL="+n.URL, "XDG_CACHE_HOME="+filepath.Join(n.cluster.directory, "cache"))
	if c := n.cluster; c.options.TLS {
		command.Env = append(command.Env, "SENSORLOG_CA_FILE="+filepath.Join(c.tlsDirectory, "ca.pem"), "SENSORLOG_TOKEN="+c.Credentials.Token)
	}
	var stderr bytes.Buffer
	command.Stderr = &stderr
	stdout, err := command.Output()
	if err != nil {
		err = fmt.Errorf("sensorlog %s: %w: %s", strings.Join(arguments, " "), err, stderr.Bytes())
	}
	return string(stdout), err
}

// AllocateAddress returns a free port on the loopback address of the cluster.
func (c *Cluster) AllocateAddress() string {
	c.t.Helper()
	for range 100 {
		c.nextPort++
		listener, err := net.Listen("tcp", net.JoinHostPort(c.host, strconv.Itoa(c.nextPort)))
		if err == nil {
			c.requireNoError(closeListener(listener))
			return listener.Addr().String()
		}
	}
	c.t.Fatalf("no free port on %s in the 100 ports up to %d", c.host, c.nextPort)
	return ""
}

func (c *Cluster) requireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// close ends all processes. After a failure it prints the end of each log, and
// keeps the directories if SENSORLOG_TEST_KEEP is set.
func (c *Cluster) close() {
	c.KillAll()
	c.network.close()
	directories := []string{c.witnessDirectory, c.directory}
	if c.t.Failed() {
		for _, node := range c.Nodes {
			c.t.Logf("end of the log of %s:\n%s", node.Name, node.readLogTail(20))
		}
		if os.Getenv("SENSORLOG_TEST_KEEP") != "" {
			c.t.Logf("data directories and logs are in %s", c.directory)
			directories = directories[:1]
		}
	}
	for _, directory := range directories {
		if err := os.RemoveAll(directory); err != nil {
			c.t.Error(err)
		}
	}
}
