package system

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/dashboard"
	"github.com/juniper-grid/sensorlog/test/harness"
	"github.com/juniper-grid/sensorlog/test/load"
)

// schedule injects faults in episodes. An episode is one or two overlapping
// faults on different nodes, and ends with all nodes running and connected.
type schedule struct {
	*workload
	dashboards  *dashboard.Workload
	random      *rand.Rand
	diskCopies  map[*harness.Node]harness.DiskCopy
	drainedNode *harness.Node
	// disksBeforeDrain holds copies of the disks of drainedNode and one other node.
	disksBeforeDrain map[*harness.Node]harness.DiskCopy
	// retentionCommand repeats the current retention settings.
	retentionCommand []string
	objects          *harness.ObjectStore // Nil without tiering.
}

type fault struct {
	name   string
	inject func(*schedule, *harness.Node)
	// losesData marks faults of which only one may be unrepaired at a time,
	// since two could destroy both copies of an acknowledged write.
	losesData bool
	pauses    bool
	// isExclusive marks faults that involve several nodes, and overlap no other.
	isExclusive bool
}

var faults = []fault{
	{name: "kill", inject: func(_ *schedule, node *harness.Node) { node.Kill() }},
	{name: "restart", inject: func(_ *schedule, node *harness.Node) { node.Restart() }},
	{name: "terminate", inject: func(_ *schedule, node *harness.Node) {
		if _, err := node.Get("/health"); err == nil { // A process that is still starting has no signal handler.
			node.Stop()
		}
	}},
	{name: "pause", pauses: true, inject: func(_ *schedule, node *harness.Node) { node.Pause() }},
	// The node runs a tenth of the time, but never stops for an election timeout.
	{name: "slow-down", pauses: true, inject: func(_ *schedule, node *harness.Node) {
		for range 16 {
			node.Pause()
			time.Sleep(315 * time.Millisecond)
			node.Resume()
			time.Sleep(35 * time.Millisecond)
		}
	}},
	{name: "reboot", inject: func(_ *schedule, node *harness.Node) { node.Reboot() }},
	{name: "reboot-cleanly-beside-dead", isExclusive: true, inject: (*schedule).rebootBesideDeadPeer},
	{name: "kill-all", inject: func(s *schedule, _ *harness.Node) {
		s.cluster.KillAll()
		s.cluster.StartStoppedNodes()
	}},
	{name: "reboot-all", inject: func(s *schedule, _ *harness.Node) {
		s.cluster.KillAll()
		for _, node := range s.cluster.Nodes {
			node.Reboot()
		}
	}},
	{name: "isolate", inject: func(s *schedule, node *harness.Node) { s.cluster.Isolate(node) }},
	// The node resumes as a deposed leader that has noticed nothing.
	{name: "pause-while-isolated", pauses: true, inject: func(s *schedule, node *harness.Node) {
		node.Pause()
		s.cluster.Isolate(node)
		time.Sleep(2500 * time.Millisecond)
		node.Resume()
		time.Sleep(time.Second)
	}},
	{name: "block-inbound", inject: (*schedule).blockInbound},
	// The writes that the node forwards commit, and time out on the node.
	{name: "block-inbound-past-timeout", inject: func(s *schedule, node *harness.Node) {
		s.blockInbound(node)
		time.Sleep(4 * time.Second)
	}},
	{name: "block-outbound", inject: func(s *schedule, node *harness.Node) {
		for _, other := range s.cluster.Others(node) {
			s.cluster.Block(node, other)
		}
	}},
	{name: "block-one-link", inject: func(s *schedule, node *harness.Node) {
		others := s.cluster.Others(node)
		s.cluster.Partition([]*harness.Node{node}, others[s.random.IntN(len(others)):][:1])
	}},
	{name: "reset-connections", inject: func(s *schedule, _ *harness.Node) {
		for range 10 {
			s.cluster.ResetConnections()
			s.sleepUpTo(100 * time.Millisecond)
		}
	}},
	{name: "wipe", losesData: true, inject: func(_ *schedule, node *harness.Node) {
		node.WipeDisk()
		node.Start()
	}},
	{name: "roll-back", losesData: true, pauses: true, inject: func(s *schedule, node *harness.Node) {
		diskCopy, exists := s.diskCopies[node]
		if !exists {
			diskCopy = node.CopyDisk()
			s.sleepUpTo(time.Second)
		}
		s.diskCopies[node] = node.CopyDisk()
		node.RestoreDisk(diskCopy)
		node.Start()
	}},
	{name: "return-to-former-host", losesData: true, inject: func(s *schedule, node *harness.Node) {
		formerHost := node.LeaveHost()
		node.Start()
		s.sleepUpTo(3 * time.Second)
		node.RestoreDisk(formerHost)
		node.Start()
	}},
	{name: "force-recovery-after-losing", losesData: true, isExclusive: true, inject: (*schedule).loseMajority},
}

// placementChanges start replica moves, which continue during the episodes after them.
var placementChanges = []func(*schedule){
	func(s *schedule) {
		s.recordFault("add a node", func() { s.cluster.AddNode() })
		s.recorder.SetURLs(s.cluster.URLs())
	},
	func(s *schedule) {
		s.drainedNode = s.cluster.Nodes[s.random.IntN(len(s.cluster.Nodes)-1)]
		others := s.cluster.Others(s.drainedNode)
		voter := others[s.random.IntN(len(others))]
		s.recordFault("copy the disks of "+s.drainedNode.Name+" and "+voter.Name, func() {
			s.disksBeforeDrain = map[*harness.Node]harness.DiskCopy{s.drainedNode: s.drainedNode.CopyDisk(), voter: voter.CopyDisk()}
		}, s.drainedNode, voter)
		s.runUntilSuccess("node", "drain", s.drainedNode.Name, "--no-wait")
	},
	func(s *schedule) {
		if s.disksBeforeDrain != nil {
			s.restoreDisksFromBeforeDrain()
		}
		s.runUntilSuccess("node", "activate", s.drainedNode.Name)
	},
}

// restoreDisksFromBeforeDrain returns the drained node and a current voter on their old disks, while a third node is cut off.
func (s *schedule) restoreDisksFromBeforeDrain() {
	s.runUntilSuccess("node", "drain", s.drainedNode.Name)
	waitUntilFullyReplicated(s.cluster)
	others := slices.DeleteFunc(slices.Clone(s.cluster.Nodes), func(node *harness.Node) bool {
		_, isRestored := s.disksBeforeDrain[node]
		return isRestored
	})
	isolated, isRebooted := others[s.random.IntN(len(others))], s.random.IntN(2) == 0
	s.recordFault("restore the copied disks, and isolate "+isolated.Name, func() {
		s.cluster.Isolate(isolated)
		for node, diskCopy := range s.disksBeforeDrain {
			node.RestoreDisk(diskCopy)
			if isRebooted {
				node.PowerOff()
			}
		}
		s.cluster.StartStoppedNodes()
		time.Sleep(5 * time.Second)
		s.cluster.Heal()
	})
	waitUntilFullyReplicated(s.cluster)
}

func (s *schedule) runUntilSuccess(arguments ...string) {
	s.recordFault(strings.Join(arguments, " "), func() { runUntilSuccess(s.cluster, s.cluster.Nodes[0], arguments...) })
}

func (s *schedule) blockInbound(node *harness.Node) {
	for _, other := range s.cluster.Others(node) {
		s.cluster.Block(other, node)
	}
}

// rebootBesideDeadPeer kills one node, and then stops and reboots two others in turn. Writes must resume without an operator.
func (s *schedule) rebootBesideDeadPeer(dead *harness.Node) {
	waitUntilFullyReplicated(s.cluster)
	s.cluster.WaitUntilReady()
	dead.Kill()
	others := s.cluster.Others(dead)
	for _, index := range s.random.Perm(len(others))[:2] {
		s.sleepUpTo(2 * time.Second)
		node := others[index]
		node.Stop()
		node.Reboot()
		s.cluster.WaitUntil(node.Name+" is ready without "+dead.Name, node.CheckReady)
	}
}

// loseMajority empties two disks and forces a recovery. The first node stops well before the second,
// so that every acknowledged write is also on a third, and the recovery must lose nothing.
func (s *schedule) loseMajority(first *harness.Node) {
	waitUntilFullyReplicated(s.cluster)
	others := s.cluster.Others(first)
	s.random.Shuffle(len(others), reflect.Swapper(others))
	second, survivor := others[0], others[1]
	commitInEachGroup := func() error {
		err := writeFleetLines(s.cluster, survivor)
		if err == nil {
			_, err = survivor.Run(s.retentionCommand...)
		}
		return err
	}
	s.disksBeforeDrain = nil // Two given-up disks must not return together.
	first.WipeDisk()
	s.cluster.WaitUntil("the groups commit without "+first.Name, commitInEachGroup)
	s.sleepUpTo(2 * time.Second)
	second.WipeDisk()
	time.Sleep(1500 * time.Millisecond) // A group whose leader has not stepped down yet is not recovered.
	s.cluster.WaitUntil("the forced recovery succeeds", func() error {
		_, _ = survivor.Run("node", "force-recovery") // A listing exits with an error.
		if _, err := survivor.Run("node", "force-recovery", "--confirm"); err != nil {
			return err
		}
		return commitInEachGroup()
	})
}

// writeFleetLines sends one request that reaches many shards.
func writeFleetLines(cluster *harness.Cluster, node *harness.Node) error {
	result := cluster.Credentials.NewClient(harness.Timeout).Write(node.URL, apiclient.WriteRequest{Body: []byte(formatFleetLines(1))})
	if result.Status != http.StatusNoContent {
		return fmt.Errorf("%s answered %+v", node.Name, result)
	}
	return nil
}

func (s *schedule) sleepUpTo(limit time.Duration) {
	time.Sleep(time.Duration(s.random.Int64N(int64(limit))))
}

// runEpisode injects first, and half of the time a random second fault.
func (s *schedule) runEpisode(first fault) {
	selected := []fault{first}
	if second := faults[s.random.IntN(len(faults))]; s.random.IntN(2) == 0 && (!first.losesData || !second.losesData) && !first.isExclusive && !second.isExclusive {
		selected = append(selected, second)
	}
	var descriptions []string
	var targets, pausedNodes []*harness.Node
	for index, nodeIndex := range s.random.Perm(len(s.cluster.Nodes))[:len(selected)] {
		node := s.cluster.Nodes[nodeIndex]
		targets, descriptions = append(targets, node), append(descriptions, selected[index].name+" "+node.Name)
		if selected[index].pauses {
			pausedNodes = append(pausedNodes, node)
		}
	}
	s.recordFault(strings.Join(descriptions, ", then "), func() {
		for index, fault := range selected {
			fault.inject(s, targets[index])
			s.sleepUpTo([]time.Duration{300 * time.Millisecond, 3 * time.Second, 6 * time.Second}[s.random.IntN(3)])
		}
		if s.random.IntN(2) == 0 {
			s.cluster.ResetConnections()
		}
		s.cluster.Heal()
		if s.objects != nil {
			s.objects.SetFaults(harness.ObjectFaults{})
		}
		for _, node := range pausedNodes {
			node.Resume()
		}
		s.cluster.StartStoppedNodes()
	}, pausedNodes...)
	s.sleepUpTo(1500 * time.Millisecond)
	if slices.ContainsFunc(selected, func(fault fault) bool { return fault.losesData }) {
		waitUntilFullyReplicated(s.cluster)
		s.cluster.WaitUntilReady()
	}
}

// runSchedule injects every kind of fault once, in an order that the seed determines,
// shortens the retention periods three times, and takes two backups during the faults. An odd seed also adds, drains and
// activates a node. The seed also selects TLS, --batch-delay and the size of the load's batches. Half of the seeds
// also move all readings to an object store every few seconds, and inject its faults.
// With hasChurn, the dashboards are those of dashboard.Options.Churn, which set the retention periods themselves.
func runSchedule(t *testing.T, seed uint64, nodeCount int, hasChurn bool) {
	runInParallel(t)
	options := newCompactingOptions()
	options.Nodes, options.Proxies = nodeCount, true
	options.TLS, options.Flags = seed%4 < 2, []string{"--batch-delay", []string{"25ms", "25ms", "25ms", "0s", "100ms"}[seed%5]}
	if hasChurn {
		options.Flags = append(options.Flags, "--group-size", "2")
	}
	var objects *harness.ObjectStore
	if seed/4%2 == 1 {
		objects = harness.NewObjectStore(t)
		options.Environment = objects.Environment()
	}
	t.Logf("options: %+v", options)
	cluster := harness.Start(t, options)
	if !hasChurn {
		writeExpiringReadings(cluster)
	}
	stopTiering := func() {}
	if objects != nil {
		stopTiering = startTiering(t, cluster, objects)
	}
	s := &schedule{
		objects:          objects,
		workload:         startWorkload(t, cluster, load.Options{Seed: seed, TicksPerBatch: []int{40, 8, 200}[seed/7%3]}),
		random:           rand.New(rand.NewPCG(seed, 2)),
		diskCopies:       map[*harness.Node]harness.DiskCopy{},
		dashboards:       startDashboards(t, cluster, dashboard.Options{Seed: seed, Churn: hasChurn}),
		retentionCommand: []string{"retention", "set", "--readings", "forever", "--confirm"},
	}
	stopSubscribers, verifySubscribers := startSubscribers(t, cluster, seed)
	backups := newBackups(s.workload, s.dashboards)
	requireAddedShardsUsed := func() {}
	const episodesPerPlacementChange = 5
	for episode, index := range s.random.Perm(len(faults)) {
		if (episode+1)%episodesPerPlacementChange == 0 && seed%2 == 1 && episode/episodesPerPlacementChange < len(placementChanges) {
			placementChanges[episode/episodesPerPlacementChange](s)
		}
		if (episode+1)%episodesPerPlacementChange == 1 && episode > 0 && !hasChurn {
			s.retentionCommand = formatRetentionCommand(floorYears[episode/episodesPerPlacementChange-1])
			s.runUntilSuccess(s.retentionCommand...)
		}
		if episode == 3 || episode == len(faults)-3 {
			backups.startBackup()
		}
		if hasChurn && episode == 2+int(seed%5) {
			requireAddedShardsUsed = startShardAddition(t, cluster, options.Shards)
		}
		s.runEpisode(faults[index])
		if objectFaults := listObjectFaults(objects); objects != nil && episode%6 == 5 {
			s.runEpisode(objectFaults[episode/6%len(objectFaults)])
		}
	}
	stopSubscribers()
	stopTiering()
	if objects != nil {
		requireTieredData(t, cluster, objects)
	}
	requireAddedShardsUsed()
	backups.verifyRestores(objects != nil)
	finishDashboards(t, cluster, s.dashboards, s.finishAndVerify)
	verifySubscribers("reading", "deletion", "floor")
	if !hasChurn {
		requireRetainedReadings(cluster, floorYears[len(floorYears)-1])
		return
	}
	counts := s.dashboards.CountOperations()
	for _, kind := range []string{"floor_raised", "directory_rebuilt", "series_deletion", "deletion_during_write", "write_repeated"} {
		if counts[kind] == 0 {
			t.Errorf("the dashboards made no operation of kind %s", kind)
		}
	}
}

// TestRandomFaults runs fixed seeds with three and five nodes. SENSORLOG_TEST_ROUNDS=N runs N new seeds
// instead, or N consecutive ones from SENSORLOG_TEST_SEED. One seed in three uses five nodes.
func TestRandomFaults(t *testing.T) { runSeeds(t, []int{1, 3, 5}, false) }

// TestRandomFaultsWithChurn is TestRandomFaults while farms grow, series are deleted, readings expire, shards are added and the directory is rebuilt.
func TestRandomFaultsWithChurn(t *testing.T) { runSeeds(t, []int{2, 4}, true) }

func runSeeds(t *testing.T, seeds []int, hasChurn bool) {
	roundCount := readIntegerSetting(t, "SENSORLOG_TEST_ROUNDS", 0)
	isRequested := roundCount > 0 || os.Getenv("SENSORLOG_TEST_SEED") != ""
	if isRequested {
		firstSeed := readIntegerSetting(t, "SENSORLOG_TEST_SEED", rand.IntN(1e9))
		seeds = nil
		for round := range max(1, roundCount) {
			seeds = append(seeds, firstSeed+round)
		}
	}
	t.Parallel()
	for _, seed := range seeds {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			nodeCount := []int{5, 3, 3}[seed%3]
			runSchedule(t, uint64(seed), readIntegerSetting(t, "SENSORLOG_TEST_NODES", nodeCount), hasChurn)
		})
	}
}
