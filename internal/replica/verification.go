package replica

import "github.com/juniper-grid/sensorlog/internal/topology"

// verificationTicks is how long a finished verification counts, so that a repeated command does not start another.
const verificationTicks = 600 * ticksPerSecond

// fileVerification is the state of a replica's latest VerifyFiles.
type fileVerification struct {
	isRunning bool
	expiry    uint64
	err       error
}

// VerifyFiles checks all files of the replica in the background, unless it has done so lately. Once the Condition holds, Status shows any damage.
func (h *Host) VerifyFiles(shard topology.ShardID) (condition Condition, err error) {
	err = h.withGroup(shard, func(g *group) error {
		state := &g.transfer.verification
		if !state.isRunning && (state.err != nil || h.now >= state.expiry) {
			state.isRunning = true
			var err error
			h.runGroupJob(g, func() { err = g.store.VerifyFiles(h.ctx) }, func() { *state = fileVerification{expiry: h.now + verificationTicks, err: err} })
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
