package replica

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// filteringEnvironment fails each call for whose reply checkReply returns an error.
type filteringEnvironment struct {
	Environment
	checkReply func(ctx context.Context, reply []byte) error
}

func (env filteringEnvironment) Call(ctx context.Context, node topology.NodeID, request []byte) ([]byte, error) {
	reply, err := env.Environment.Call(ctx, node, request)
	if err = errors.Join(err, env.checkReply(ctx, reply)); err != nil {
		return nil, err
	}
	return reply, nil
}

// disconnectNode holds all frames from and to node. Clearing heldFrames drops them, and reconnects it.
func (m *hostMesh) disconnectNode(node topology.NodeID) {
	for peer := range topology.NodeID(meshNodeCount + 1) {
		m.heldFrames[meshLink{node, peer}], m.heldFrames[meshLink{peer, node}] = nil, nil
	}
}

// encodeRandomString returns a batch with one incompressible reading of turbine t1, which has randomStringBytes.
func encodeRandomString(timestamp int64) []byte {
	text := make([]byte, randomStringBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(timestamp), byte(timestamp >> 8)}).Read(text) // It never fails.
	key := row.AppendSourceKey(nil, []row.Label{{Name: "turbine", Value: "t1"}})
	header := row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true})
	return row.AppendNamedRow(header, key, timestamp, row.NamedField{Name: "spectrum", Value: row.StringValue(text)})
}

const randomStringBytes = 32 << 10

// writeRandomStrings commits sizeBytes to remoteShard. It is far quicker than writeNoise.
func (m *hostMesh) writeRandomStrings(sizeBytes int) {
	for range sizeBytes / randomStringBytes {
		part := m.startCommand(originNode, encodeRandomString(int64(m.appliedCount)))
		m.runTicks(2)
		if part.Outcome != Committed {
			m.t.Fatalf("outcome is %d with reason %q, expected %d", part.Outcome, part.Reason, Committed)
		}
	}
}

// writeSegment commits sizeBytes to remoteShard, and waits for their flush.
func (m *hostMesh) writeSegment(sizeBytes int) {
	m.writeRandomStrings(sizeBytes)
	m.nodes[leaderNode].groups.find(remoteShard).core.ProposeSeal()
	m.runTicks(int(ticksPerSecond))
}

func checkReadDuringCatchUp(t *testing.T, hasDeletion bool) error {
	m := newHostMesh(t, func(options *HostOptions) { options.MemoryBytes = 8 << 20 })
	m.servesCalls = true
	m.disconnectNode(followerNode)
	m.requireCommandOutcome(encodeSecondDayBatch("power"), Committed)
	for range 2 {
		m.writeNoise(remoteShard, 128<<10)
		m.runTicks(int(idleSealTicks + ticksPerSecond))
	}
	if hasDeletion {
		m.requireCommandOutcome(encodeTestDeletion(t, row.AllTime), Committed)
		m.runTicks(int(idleSealTicks))
	}
	follower := m.nodes[followerNode]
	follower.env = filteringEnvironment{follower.env, func(context.Context, []byte) error {
		if follower.counters.Installs > 0 {
			m.disconnectNode(followerNode)
			return errors.New("the peers have failed")
		}
		return nil
	}}
	clear(m.heldFrames)
	m.runTicks(int(5 * ticksPerSecond))
	if actual := follower.counters.Installs; actual != 1 {
		t.Fatalf("the follower has installed %d segments, expected 1", actual)
	}
	err := errors.New("no result")
	follower.StartRead(&Read{Shards: []topology.ShardID{remoteShard}, Done: func(results []ReadResult) {
		if err = results[0].Err; err == nil {
			results[0].Snapshot.Release()
		}
	}})
	m.runTicks(ElectionTicks)
	if err != nil {
		return fmt.Errorf("a follower read after the first segment: %w", err)
	}
	return nil
}

// The installed segment was rewritten for a deletion that the follower's log lacks, so takeSnapshot refuses the whole shard.
func TestKnownIssueFollowerRefusesReadsDuringACatchUpPastADeletion(t *testing.T) {
	if err := checkReadDuringCatchUp(t, false); err != nil {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, checkReadDuringCatchUp(t, true))
}
