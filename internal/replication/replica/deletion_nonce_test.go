package replica

import (
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

const testDeletionID = 7

// nonceMesh is a hostMesh whose clock advances only through now, as in a paused process.
type nonceMesh struct {
	*hostMesh
	deletion []byte
	now      time.Duration
}

func newNonceMesh(t *testing.T) *nonceMesh {
	m := &nonceMesh{hostMesh: newHostMesh(t), deletion: encodeTestDeletion(t, row.AllTime)}
	for _, h := range m.nodes[1:] {
		h.options.ReadClock = func() time.Duration { return m.now }
	}
	return m
}

func (m *nonceMesh) issueNonce() DeletionNonce {
	m.t.Helper()
	part := m.startCommand(originNode, EncodeNonceRequest())
	m.runTicks(4 * ElectionTicks)
	decoder := wire.NewDecoder(part.Resolution)
	nonce := DecodeDeletionNonce(&decoder)
	if decoder.Err() != nil {
		m.t.Fatalf("the nonce request has outcome %d with reason %q", part.Outcome, part.Reason)
	}
	return nonce
}

// requireDeletion sends the deletion from node, and checks its outcome and the number of commands that the shard has applied in total.
func (m *nonceMesh) requireDeletion(node topology.NodeID, nonce DeletionNonce, expected Outcome, expectedCount int) {
	m.t.Helper()
	part := m.startCommand(node, EncodeDeletionWithNonce(testDeletionID, nonce, m.deletion))
	m.runTicks(4 * ElectionTicks)
	if part.Outcome != expected || m.appliedCount != expectedCount || expected == Invalid && part.Reason != StaleNonceReason {
		m.t.Fatalf("outcome is %d with reason %q after %d commands, expected %d after %d", part.Outcome, part.Reason, m.appliedCount, expected, expectedCount)
	}
}

func (m *nonceMesh) replaceLeader() {
	m.isolateLeader()
	m.runTicks(4 * ElectionTicks)
	m.releaseFrames()
	m.runTicks(4 * ElectionTicks)
}

func TestCopiesOfADeletionApplyOnce(t *testing.T) {
	m := newNonceMesh(t)
	nonce := m.issueNonce()
	m.startCommand(originNode+1, EncodeDeletionWithNonce(testDeletionID, nonce, m.deletion)) // Both copies are queued before either is appended.
	m.requireDeletion(originNode, nonce, Committed, 1)
	m.now += NonceLifetime
	m.requireDeletion(originNode+2, nonce, Committed, 1)
	m.requireDeletion(originNode, nonce.Renew(m.issueNonce()), Committed, 1)
}

func TestLaterLeaderRecognizesACopyOfADeletion(t *testing.T) {
	m := newNonceMesh(t)
	nonce := m.issueNonce()
	m.requireDeletion(originNode, nonce, Committed, 1)
	m.replaceLeader()
	renewed := nonce.Renew(m.issueNonce())
	if renewed.Term == nonce.Term {
		t.Fatalf("the term is still %d, expected an election", nonce.Term)
	}
	part := m.startCommand(originNode+1, EncodeDeletionWithNonce(testDeletionID, renewed, m.deletion))
	m.runTicks(4 * ElectionTicks)
	if part.Outcome != Committed && part.Outcome != Unknown || m.appliedCount != 1 { // A seal may have compacted the first copy.
		t.Fatalf("outcome is %d with reason %q after %d commands, expected no second one", part.Outcome, part.Reason, m.appliedCount)
	}
}

func TestStaleNonceDeletesNothingUntilItIsRenewed(t *testing.T) {
	for name, invalidate := range map[string]func(*nonceMesh){
		"expiry":        func(m *nonceMesh) { m.now += NonceLifetime },
		"leader change": (*nonceMesh).replaceLeader,
	} {
		t.Run(name, func(t *testing.T) {
			m := newNonceMesh(t)
			nonce := m.issueNonce()
			invalidate(m)
			m.requireDeletion(originNode, nonce, Invalid, 0)
			m.requireDeletion(originNode, nonce.Renew(m.issueNonce()), Committed, 1)
		})
	}
}

func TestNonceThatExpiresWhileSelectorsAreMatchedDeletesNothing(t *testing.T) {
	m := newNonceMesh(t)
	nonce := m.issueNonce()
	leader := m.nodes[leaderNode]
	leader.options.ReadClock = func() time.Duration {
		defer func() { m.now += NonceLifetime }()
		return m.now
	}
	m.requireDeletion(originNode, nonce, Invalid, 0)
}

func TestDeletionThatStatesALowerShardCountIsRefused(t *testing.T) {
	m := newNonceMesh(t)
	nonce := m.issueNonce()
	m.startCommand(originNode, store.EncodeMarkers(0, store.ListShardCountMarkers(5)...))
	m.runTicks(4 * ElectionTicks)
	m.requireDeletion(originNode, nonce, Invalid, 1)
	withoutNonce := m.startCommand(originNode, m.deletion)
	m.runTicks(4 * ElectionTicks)
	if withoutNonce.Outcome != Invalid {
		t.Errorf("a deletion without a nonce has outcome %d, expected Invalid", withoutNonce.Outcome)
	}
	renewed := nonce.Renew(m.issueNonce())
	if renewed.ShardCount != 5 {
		t.Fatalf("the renewed nonce has the shard count %d, expected 5", renewed.ShardCount)
	}
	m.requireDeletion(originNode, renewed, Committed, 2)
	empty := m.startCommand(originNode, encodeTestDeletion(t, segment.NoTime))
	m.runTicks(4 * ElectionTicks)
	if empty.Outcome != Committed {
		t.Errorf("an empty deletion has outcome %d with reason %q, expected Committed", empty.Outcome, empty.Reason)
	}
}
