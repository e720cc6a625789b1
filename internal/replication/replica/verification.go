package replica

import (
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
)

const (
	// verificationTicks is how long a finished verification counts, so that a repeated command does not start another.
	verificationTicks = 600 * ticksPerSecond
	// A verification that takes less than quickVerificationTicks fits into each command, and never counts again.
	quickVerificationTicks = 2 * ticksPerSecond
)

// fileVerification is the state of a replica's latest VerifyFiles.
type fileVerification struct {
	isRunning          bool
	startTick, endTick uint64
	// epoch is the shard epoch at startTick.
	epoch uint32
	err   error
}

// isReusable reports whether the finished verification counts at tick now. The other replicas are deleted after a forced
// recovery, which therefore needs a new one.
func (v *fileVerification) isReusable(now uint64, epoch uint32) bool {
	return v.err == nil && v.epoch == epoch && v.endTick >= v.startTick+quickVerificationTicks && now < v.endTick+verificationTicks
}

// VerifyFiles checks all files of the replica in the background, unless it has done so lately. Once the Condition holds, Status shows any damage.
func (h *Host) VerifyFiles(shard topology.ShardID) (condition Condition, err error) {
	err = h.withGroup(shard, func(g *group) error {
		state := &g.transfer.verification
		if epoch := consensus.EpochOf(g.core.Term()); !state.isRunning && !state.isReusable(h.now, epoch) {
			*state = fileVerification{isRunning: true, startTick: h.now, epoch: epoch}
			var err error
			h.runGroupJob(g, func() { err = g.store.VerifyFiles(h.ctx) }, func() {
				state.isRunning = false
				state.endTick = h.now
				state.err = err
			})
		}
		condition = func() (bool, error) {
			if state.isRunning {
				return false, nil
			}
			return true, state.err
		}
		return nil
	})
	return condition, err
}

// ProbeDisk writes the replica's unchanged state to the WAL. The Condition holds once that is durable.
func (h *Host) ProbeDisk(shard topology.ShardID) (Condition, error) {
	return h.AwaitSync(), h.withGroup(shard, func(g *group) error {
		g.core.RewriteAfter(g.core.LastIndex())
		return nil
	})
}
