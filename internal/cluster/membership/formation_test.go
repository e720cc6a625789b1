package membership_test

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapsync"
	"github.com/juniper-grid/sensorlog/internal/cluster/metadata"
	"github.com/juniper-grid/sensorlog/internal/cluster/metadata/metadatatest"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/replication/transport/transporttest"
)

func TestFormationSurvivesPowerLossAtRandomTimes(t *testing.T) {
	for seed := range uint64(15) {
		random := rand.New(rand.NewPCG(seed, 0))
		machines := metadatatest.NewMachines(t, 5)
		metadatatest.StartAll(machines)
		for range 12 {
			machine := machines[random.IntN(len(machines))]
			time.Sleep(time.Duration(random.IntN(10)) * time.Millisecond)
			machine.Disk = machine.Disk.Crash(random)
			machine.Start()
		}
		metadatatest.RequireOneCluster(t, machines)
		for _, machine := range machines {
			machine.Stop()
		}
	}
}

func TestWipedFoundersRejoinAndFormNoSecondCluster(t *testing.T) {
	machines := metadatatest.NewMachines(t, 3)
	metadatatest.StartAll(machines)
	expected := metadatatest.RequireOneCluster(t, machines)
	machines[2].Stop()
	machines[0].Wipe()
	machines[1].Wipe()
	metadatatest.StartAll(machines[:2])
	machines[0].RequireWaitReason("1 of 3 seeds have not answered")
	machines[2].Start()
	actual := metadatatest.RequireOneCluster(t, machines)
	if actual != expected {
		t.Fatalf("cluster ID = %s, expected %s", actual, expected)
	}
}

// A seed answers "not a member", and is a member by the time the last seed answers.
func TestCoordinatorDoesNotTrustOldAnswer(t *testing.T) {
	machines := metadatatest.NewMachines(t, 3)
	machines[1].Open()
	machines[0].Start()
	machines[0].RequireWaitReason("1 of 3 seeds have not answered")
	existing := placement.BuildFirstMap("existing", []clustermap.Node{machines[0].Config.Self, machines[1].Config.Self, machines[2].Config.Self}, 4, "turbine")
	err := machines[1].Agent.Member.Adopt(existing)
	if err != nil {
		t.Fatal(err)
	}
	machines[2].Open()
	actual := metadatatest.RequireOneCluster(t, machines[:1])
	if actual != "existing" {
		t.Fatalf("the coordinator created cluster %s beside an existing one", actual)
	}
}

// A map from an earlier cluster arrives after the founder has answered a new coordinator.
func TestFounderDiscardsMapRequestedBeforePoll(t *testing.T) {
	machines := metadatatest.NewMachines(t, 3)
	founder := machines[1]
	founder.Open()
	earlier := placement.BuildFirstMap("earlier", []clustermap.Node{founder.Config.Self}, 4, "turbine")
	sender := metadatatest.Listen(t, machines[0].Config.Self.PeerAddress)
	mapsync.HandshakeProcedure.Serve(rpc.NewEndpoint(sender), func(ctx context.Context, _ mapsync.HandshakeRequest) (mapsync.HandshakeReply, error) {
		_, err := mapsync.HandshakeProcedure.CallAddress(ctx, rpc.NewEndpoint(sender), founder.Config.Self.PeerAddress, rpc.CallTimeout, mapsync.HandshakeRequest{IsPoll: true})
		return mapsync.HandshakeReply{ClusterID: earlier.ClusterID, Map: earlier.Encoded()}, err
	})
	reply, err := founder.Agent.Member.JoinThrough(t.Context(), sender.Address())
	if reply.ClusterID != "earlier" || err == nil || founder.Agent.Map() != nil {
		t.Fatalf("reply from cluster %q, error %v, map %v; expected the map to be discarded", reply.ClusterID, err, founder.Agent.Map())
	}
}

func TestFoundersMustAgree(t *testing.T) {
	for expected, change := range map[string]func(*metadata.Config){
		"--shards 7":         func(config *metadata.Config) { config.Cluster.ShardCount = 7 },
		"different --seeds":  func(config *metadata.Config) { config.Seeds = config.Seeds[:2] },
		`have --name "n1"`:   func(config *metadata.Config) { config.Self.Name = "n1" },
		`--shard-key "farm"`: func(config *metadata.Config) { config.Cluster.ShardKey = "farm" },
	} {
		machines := metadatatest.NewMachines(t, 3)
		machines[0].Config.Cluster.ShardCount = 8
		machines[0].Config.Cluster.ShardKey = "turbine"
		change(&machines[1].Config)
		metadatatest.StartAll(machines)
		machines[0].RequireWaitReason(expected)
	}
}

func TestForeignDirectoryAndDuplicateNameAreRefused(t *testing.T) {
	machines := metadatatest.NewMachines(t, 3)
	foreign := metadatatest.NewMachines(t, 1)
	metadatatest.StartAll(append(machines, foreign...))
	metadatatest.RequireOneCluster(t, machines)
	foreignID := metadatatest.RequireOneCluster(t, foreign)
	foreign[0].Stop()
	machines[0].Disk = foreign[0].Disk
	machines[0].Start()
	if err := <-machines[0].Result; !rpc.IsRefusal(err) || !strings.Contains(err.Error(), "/data belongs to cluster "+foreignID) {
		t.Errorf("foreign directory: error = %v", err)
	}
	duplicate := foreign[0]
	duplicate.Wipe()
	duplicate.Config.Self.Name = "n2"
	duplicate.Config.Seeds = machines[0].Config.Seeds[1:]
	duplicate.Start()
	if err := <-duplicate.Result; !rpc.IsRefusal(err) || !strings.Contains(err.Error(), "already running") {
		t.Errorf("duplicate name: error = %v", err)
	}
}

func TestOnlyTheDiskThatCreatedTheClusterMayFoundGroups(t *testing.T) {
	machines := metadatatest.NewMachines(t, 3)
	// n2 answers the polls, and loses power before it has the map.
	machines[1].Open()
	machines[0].Start()
	machines[2].Start()
	metadatatest.RequireOneCluster(t, []*metadatatest.Machine{machines[0], machines[2]})
	machines[1].Disk = machines[1].Disk.Crash(rand.New(rand.NewPCG(1, 1)))
	machines[2].Wipe()
	metadatatest.StartAll(machines)
	metadatatest.RequireOneCluster(t, machines)
	for index, expected := range []bool{true, true, false} {
		if actual := machines[index].Agent.Member.IsFoundingDisk(); actual != expected {
			t.Errorf("n%d is on its founding disk: %t, expected %t", index+1, actual, expected)
		}
	}

	metadatatest.InstallChange(machines[:1], func(next *clustermap.Map) { next.Node(1).FounderDiskID = "" })
	if machines[0].Agent.Member.IsFoundingDisk() {
		t.Error("n1 may found groups after the controller has cleared its ID")
	}
}

// The only poll that an emptied seed answers comes from another emptied seed.
func TestEmptiedSeedFoundsNoGroupOfAnUnchangedFirstMap(t *testing.T) {
	machines := metadatatest.NewMachines(t, 3)
	first := placement.BuildFirstMap("cluster", []clustermap.Node{machines[0].Config.Self, machines[1].Config.Self, machines[2].Config.Self}, 1, "turbine")
	first.FormatVersion = 1
	first.Encode()
	machines[2].Open()
	if err := machines[2].Agent.Member.Adopt(first); err != nil {
		t.Fatal(err)
	}
	metadatatest.StartAll(machines)
	metadatatest.RequireOneCluster(t, machines)
	for _, machine := range machines[:2] {
		isFoundingDisk := machine.Agent.Member.IsFoundingDisk()
		machine.Open()
		if isFoundingDisk || machine.Agent.Member.IsFoundingDisk() {
			t.Errorf("%s may found its groups: %t, and after a restart: %t", machine.Config.Self.Name, isFoundingDisk, machine.Agent.Member.IsFoundingDisk())
		}
	}
}

// Both seeds lose their disks while n3, which is no seed, is stopped. Only n2 has kept its record of the members.
func TestEmptiedSeedsAwaitTheOtherMembers(t *testing.T) {
	for name, test := range map[string]struct {
		endWait       func(machines []*metadatatest.Machine)
		isSameCluster bool
	}{
		"member returns": {func(machines []*metadatatest.Machine) { machines[2].Open() }, true},
		"member is emptied too": {func(machines []*metadatatest.Machine) {
			machines[2].Wipe()
			machines[2].Open()
		}, false},
		"record is deleted": {func(machines []*metadatatest.Machine) {
			machines[1].Stop()
			_ = os.Remove(machines[1].Config.Cluster.MemberRecordPath) // The seeds go on waiting if this fails.
			machines[1].Start()
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			machines := metadatatest.NewMachines(t, 3)
			seeds := machines[:2]
			var nodes []clustermap.Node
			for _, machine := range machines {
				machine.Config.Seeds = []string{seeds[0].Config.Self.PeerAddress, seeds[1].Config.Self.PeerAddress}
				nodes = append(nodes, machine.Config.Self)
			}
			seeds[1].Config.Cluster.MemberRecordPath = filepath.Join(t.TempDir(), "members")
			for _, machine := range machines {
				machine.Open()
				if err := machine.Agent.Member.Adopt(placement.BuildFirstMap("existing", nodes, 1, "turbine")); err != nil {
					t.Fatal(err)
				}
				machine.Stop()
			}
			seeds[0].Wipe()
			seeds[1].Wipe()
			metadatatest.StartAll(seeds)
			seeds[0].RequireWaitReason("nodes of its cluster existing have not answered")
			test.endWait(machines)
			if actual := metadatatest.RequireOneCluster(t, seeds); (actual == "existing") != test.isSameCluster {
				t.Errorf("the seeds are in cluster %s, expected the existing one: %t", actual, test.isSameCluster)
			}
		})
	}
}

// The seeds of the former cluster advertised addresses that --seeds does not list, and at which nothing answers.
func TestEmptiedSeedsDoNotAwaitTheirFormerAddresses(t *testing.T) {
	machines := metadatatest.NewMachines(t, 2)
	formerNodes := []clustermap.Node{machines[0].Config.Self, machines[1].Config.Self}
	formerNodes[0].PeerAddress = transporttest.ChooseAddress()
	recorder := machines[1]
	recorder.Config.Cluster.MemberRecordPath = filepath.Join(t.TempDir(), "members")
	recorder.Open()
	if err := recorder.Agent.Member.Adopt(placement.BuildFirstMap("former", formerNodes, 1, "turbine")); err != nil {
		t.Fatal(err)
	}
	recorder.Stop()
	recorder.Wipe()
	if _, err := os.Stat(recorder.Config.Cluster.MemberRecordPath); err != nil {
		t.Fatal(err)
	}
	metadatatest.StartAll(machines)
	if actual := metadatatest.RequireOneCluster(t, machines); actual == "former" {
		t.Errorf("the seeds are in cluster %s, expected a new one", actual)
	}
}

func TestOnlyAProcessFromBeforeTheCreationIsFounding(t *testing.T) {
	machines := metadatatest.NewMachines(t, 3)
	machines[1].Open() // Its first process draws the disk ID.
	metadatatest.StartAll(machines)
	metadatatest.RequireOneCluster(t, machines)
	machines[2].Wipe()
	machines[2].Start()
	if err := <-machines[2].Result; err != nil {
		t.Fatal(err)
	}
	for index, expected := range []bool{true, false, false} {
		if actual := machines[index].Agent.Member.IsFoundingProcess(); actual != expected {
			t.Errorf("n%d is a founding process: %t, expected %t", index+1, actual, expected)
		}
	}
	machines[0].Open()
	if machines[0].Agent.Member.IsFoundingProcess() {
		t.Error("n1 is a founding process after a restart")
	}
}

func TestFirstMapSpreadsThroughTheSeedTree(t *testing.T) {
	machines := metadatatest.NewMachines(t, 40)
	for _, machine := range machines[1:] {
		machine.Open()
	}
	machines[0].Start()
	metadatatest.RequireOneCluster(t, machines[:1])
	for index, machine := range machines[1:] { // Each parent precedes its children.
		if index == 16 {
			machines[0].Stop()
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		err := machine.Agent.Member.JoinThroughParent(ctx)
		cancel()
		if err != nil || machine.Agent.Map() == nil {
			t.Fatalf("%s has no map from its parent: %v", machine.Config.Self.Name, err)
		}
	}
}

func TestFoundersWithParentsFormOneCluster(t *testing.T) {
	machines := metadatatest.NewMachines(t, 40)
	metadatatest.StartAll(machines)
	metadatatest.RequireOneCluster(t, machines)
}
