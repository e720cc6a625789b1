package directory

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// nodePair is a singleNode and node 2, which has no replica.
type nodePair struct {
	*singleNode
	second *Server
	// pauseEndTime is when node 2 answers again.
	pauseEndTime time.Time
}

func (*nodePair) ListNodes() []topology.NodeID { return []topology.NodeID{1, 2} }

func (p *nodePair) Call(node topology.NodeID, request []byte, deadline time.Time) ([]byte, error) {
	switch {
	case node == 1:
		return p.server.HandleCall(request), nil
	case time.Now().Before(p.pauseEndTime):
		time.Sleep(time.Until(deadline))
		return nil, errLookupTimeout
	}
	return p.second.HandleCall(request), nil
}

// assignAndRestart caches the route of lostKey on node 2, writes no row, and restarts node 1.
func assignAndRestart(t *testing.T, isRolledBack bool, pauseDuration time.Duration) *nodePair {
	p := &nodePair{singleNode: newSingleNode(t)}
	config := p.server.config
	config.Environment = p
	secondConfig := config
	secondConfig.Node = 2
	p.server, p.second = NewServer(NewRouter(config)), NewServer(NewRouter(secondConfig))
	if _, _, err := p.second.router.ResolveRoutes([]sharding.Demand{{Key: lostKey}}, time.Now().Add(lookupTimeout)); err != nil {
		t.Fatal(err)
	}
	time.Sleep(time.Minute) // The markers of the farm are written in the background.
	synctest.Wait()
	if isRolledBack {
		p.stores[topology.MetadataShard] = newSingleNode(t).stores[topology.MetadataShard]
	}
	p.server = NewServer(NewRouter(config))
	p.pauseEndTime = time.Now().Add(pauseDuration)
	t.Cleanup(func() { time.Sleep(time.Minute) }) // Background calls must end within the synctest bubble.
	return p
}

// checkCachedRoute returns an error if the directory denies the turbine in an epoch in which node 2 can write it.
func (p *nodePair) checkCachedRoute(t *testing.T) error {
	routes, epoch, err := p.server.router.LookUpTurbines([]sharding.NameHash{lostKey.Turbine}, time.Now().Add(10*time.Second))
	if err != nil {
		t.Fatal(err)
	}
	if routes[0].Shard == sharding.NoShard && epoch == 0 {
		return fmt.Errorf("the directory denies turbine %d in epoch %d, in which node 2 has its route", lostKey.Turbine, epoch)
	}
	return nil
}

func TestLeaderRebuildsATableThatLacksACachedRoute(t *testing.T) {
	for _, isRolledBack := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			p := assignAndRestart(t, isRolledBack, 0)
			if err := p.checkCachedRoute(t); err != nil {
				t.Error(err)
			}
			if isRebuilt := p.server.router.DirectoryEpoch() > 0; isRebuilt != isRolledBack {
				t.Errorf("isRebuilt = %t, expected %t", isRebuilt, isRolledBack)
			}
		})
	}
}

func TestLeaderComparesTheTableWithANodeThatAnswersLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := assignAndRestart(t, true, 10*time.Second)
		go p.server.Run(t.Context())
		time.Sleep(20 * time.Second)
		if err := p.checkCachedRoute(t); err != nil {
			t.Error(err)
		}
	})
}

// Without a node's answer, a rolled-back table equals a current one, and one unreachable node must not block the directory.
func TestLookupDoesNotWaitForAnUnreachableNode(t *testing.T) {
	for _, isRolledBack := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			if err := assignAndRestart(t, isRolledBack, time.Hour).checkCachedRoute(t); (err != nil) != isRolledBack {
				t.Errorf("isRolledBack = %t: error = %v, expected that only the rolled-back table lacks the route", isRolledBack, err)
			}
		})
	}
}
