package directory

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// slowPeer answers each exchange after replyDelay. fakeLeader leads until electionTime, and then nextLeader, which may be zero.
type slowPeer struct {
	Engine
	Transport
	replyDelay   time.Duration
	electionTime time.Time
	nextLeader   topology.NodeID
}

func (p *slowPeer) FindLeaders(context.Context, []topology.ShardID, bool) []topology.NodeID {
	if time.Now().Before(p.electionTime) {
		return []topology.NodeID{fakeLeader}
	}
	return []topology.NodeID{p.nextLeader}
}

func (p *slowPeer) Exchange(ctx context.Context, _ topology.NodeID, _ string, _ []byte) (io.ReadCloser, error) {
	select {
	case <-time.After(p.replyDelay):
		return io.NopCloser(bytes.NewReader([]byte{statusOK})), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (*slowPeer) WatchCall(ctx context.Context, _ topology.NodeID, _ time.Duration) (context.Context, context.CancelFunc) {
	return context.WithCancel(ctx)
}

func TestOnlyALookupOfAReplacedLeaderIsCanceled(t *testing.T) {
	const electionDelay = 5 * leaderCheckInterval / 2
	for _, test := range []struct {
		name                         string
		kind                         byte
		nextLeader                   topology.NodeID
		replyDelay, expectedDuration time.Duration
		expectedErr                  error
	}{
		{"replaced leader", callLookup, 2, time.Hour, 3 * leaderCheckInterval, errLeaderReplaced},
		{"slow leader", callLookup, fakeLeader, lookupTimeout, lookupTimeout, nil},
		{"no leader", callLookup, 0, time.Hour, callTimeout, context.DeadlineExceeded},
		{"relay", callRelayedLookup, 2, lookupTimeout, lookupTimeout, nil},
		{"inventory", callInventory, 2, lookupTimeout, lookupTimeout, nil},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				startTime := time.Now()
				peer := &slowPeer{replyDelay: test.replyDelay, electionTime: startTime.Add(electionDelay), nextLeader: test.nextLeader}
				environment := &nodeEnvironment{NodeConfig: NodeConfig{Engine: peer, Transport: peer}, node: 3}
				_, err := environment.sendCall(fakeLeader, []byte{callVersion, test.kind}, startTime.Add(callTimeout))
				if duration := time.Since(startTime); !errors.Is(err, test.expectedErr) || duration != test.expectedDuration {
					t.Errorf("sendCall returned %v after %v, expected %v after %v", err, duration, test.expectedErr, test.expectedDuration)
				}
			})
		})
	}
}
