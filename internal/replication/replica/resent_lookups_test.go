package replica

import "testing"

// A lookup is never appended, so a lost attempt leaves nothing uncertain. That of a write does.
func TestOnlyALookupHasACertainOutcomeAfterALostAttempt(t *testing.T) {
	for name, test := range map[string]struct {
		command     []byte
		seriesLimit int
		isCanceled  bool
		expected    Outcome
	}{
		"check":          {encodeNewSeries(1, true, "other"), 2, false, Absent},
		"refused check":  {encodeNewSeries(1, true, "other"), 1, false, SeriesLimit},
		"canceled check": {encodeNewSeries(1, true, "other"), 2, true, Rejected},
		"refused write":  {encodeNewSeries(1, false, "other"), 1, false, Unknown},
		"canceled write": {encodeNewSeries(1, false, "other"), 2, true, Unknown},
	} {
		t.Run(name, func(t *testing.T) {
			m := newHostMesh(t)
			m.nodes[leaderNode].options.SeriesLimitPerShard = test.seriesLimit
			origin, link := m.nodes[originNode], meshLink{originNode, leaderNode}
			m.heldFrames[link] = nil
			isDone := false
			write := &Write{Parts: []Part{{Shard: remoteShard, Command: test.command}}, Done: func() { isDone = true }}
			origin.StartWrite(write)
			m.runTicks(1)
			delete(m.heldFrames, link)
			if test.isCanceled {
				origin.CancelWrite(write)
			} else {
				origin.router.HandleDisconnect(leaderNode)
				m.runTicks(ElectionTicks)
			}
			if part := write.Parts[0]; !isDone || part.Outcome != test.expected {
				t.Errorf("isDone = %v with the outcome %d (%s), expected %d", isDone, part.Outcome, part.Reason, test.expected)
			}
		})
	}
}
