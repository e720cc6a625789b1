package replica

import (
	"testing"
	"time"
)

func TestWriteThatSkipsTheBatchDelayOvertakesHeldWrites(t *testing.T) {
	const batchDelay = 25 * time.Millisecond
	m := newHostMesh(t, func(options *HostOptions) { options.MaxBatchDelay = batchDelay })
	origin, now := m.nodes[originNode], 1000*time.Hour
	for id := range uint64(600) { // 1,000 writes a second make the node busy.
		now += time.Millisecond
		origin.scheduler.RecordLoad(id)
		origin.EmitOutputs(now)
	}
	var writes [2]Write
	for index := range writes {
		writes[index] = Write{Parts: []Part{{Shard: remoteShard, Command: encodeNamedBatch("power"), SkipsBatchDelay: index == 1}}, Done: func() {}}
		origin.AddWrite(&writes[index], now)
		origin.EmitOutputs(now)
	}
	m.awaitCommit(&writes[1], 2)
	if writes[0].Parts[0].Outcome == Committed {
		t.Error("the held write was released before the end of the batch delay")
	}
	origin.EmitOutputs(now + batchDelay)
	m.awaitCommit(&writes[0], 2)
}
