package consensus

import (
	"errors"
	"fmt"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

func (c *testCluster) fenceReplicas(survivor topology.ReplicaID, others ...topology.ReplicaID) {
	c.t.Helper()
	if err := c.nodes[survivor].WithholdReports(); err != nil {
		c.t.Fatal(err)
	}
	for _, id := range others {
		logEnd, err := c.nodes[id].Fence(0)
		if expected := c.nodes[id].log.last(); err != nil || logEnd != expected {
			c.t.Fatalf("replica %v: log end %+v, error %v; expected %+v", id, logEnd, err, expected)
		}
		c.step(id)
	}
}

// newClusterBeforeElection returns a leaderless group in which the emptied A and the rebooted B have ended their polls with the report of C.
func newClusterBeforeElection(t *testing.T) *testCluster {
	c := newCluster(t)
	c.commit(A, B, C)
	c.wipe(A)
	c.reboot(B, C)
	c.isHeld = func(m *Message) bool { return m.Kind == MessagePreVote }
	c.tick(electionTicks, A, B, C)
	c.isHeld = nil
	for _, id := range []topology.ReplicaID{A, B} {
		if n := c.nodes[id]; n.IsPolling() || n.Leader() != 0 {
			t.Fatalf("replica %v: polling %t, leader %v; expected neither", id, n.IsPolling(), n.Leader())
		}
	}
	return c
}

func TestFencedReplicasElectNoLeaderBesideTheSurvivor(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted ", isRestarted), func(t *testing.T) {
			c := newClusterBeforeElection(t)
			requireNoLeader := func(connected ...topology.ReplicaID) {
				t.Helper()
				for range 10 * electionTicks {
					c.tick(1, connected...)
					if c.nodes[A].Role() == Leader || c.nodes[B].Role() == Leader {
						t.Fatalf("with %v connected, a fenced replica leads", connected)
					}
				}
			}
			c.fenceReplicas(C, A, B)
			if isRestarted {
				c.start(A, c.copyDisk(A))
				c.start(B, c.copyDisk(B))
			}
			requireNoLeader(A, B, C)
			c.nodes[C].ForceRecovery(0)
			c.nodes[C].ResumeReports()
			requireNoLeader(A, B)
			requireNoLeader(A, B, C)
			requireNoLeader(A, B)
			c.requireProgress(C)
		})
	}
}

func TestAbandonedForcedRecoveryEndsTheFence(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		c := newClusterBeforeElection(t)
		c.fenceReplicas(C, A, B)
		c.tick(electionTicks, A, B, C)
		if isRestarted {
			c.start(C, c.copyDisk(C))
		} else {
			c.nodes[C].ResumeReports()
		}
		c.requireProgress(A, B, C)
	}
}

func TestFenceIsRefusedByAWorkingGroupAndByAnotherSurvivor(t *testing.T) {
	c := newCluster(t)
	c.commit(A, B, C)
	for _, id := range []topology.ReplicaID{A, B} {
		if _, err := c.nodes[id].Fence(0); !errors.Is(err, ErrLeaderKnown) {
			t.Errorf("replica %v: error %v, expected %v", id, err, ErrLeaderKnown)
		}
	}
	c.requireProgress(A, B, C)
	if _, err := c.nodes[A].Fence(1); err != nil || c.nodes[A].Role() == Leader {
		t.Errorf("the leader of an earlier epoch: error %v, role %v; expected it to step down", err, c.nodes[A].Role())
	}
	c.fenceReplicas(C)
	_, fenceErr := c.nodes[C].Fence(0)
	for _, err := range []error{fenceErr, c.nodes[C].WithholdReports()} {
		if !errors.Is(err, ErrForcedRecoveryInProgress) {
			t.Errorf("a survivor gave error %v, expected %v", err, ErrForcedRecoveryInProgress)
		}
	}
}
