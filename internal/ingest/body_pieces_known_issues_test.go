package ingest

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// A request with DiscardsLargeBatch keeps its compressed body for writeLinesInPieces, even after all lines have been parsed.
func TestKnownIssueCollectorBatchAlsoHoldsItsCompressedBody(t *testing.T) {
	var body []byte
	random := rand.New(rand.NewPCG(1, 2))
	for index := range 40_000 {
		body = fmt.Appendf(body, "m,turbine=t1 v=%di %d\n", random.Int64(), index)
	}
	compressed := compress(t, "gzip", body)
	measureHeldBytes := func(discardsLargeBatch bool) int64 {
		engine := &ingesttest.Engine{}
		writer := NewWriter(Config{ShardCount: 1, ShardKey: "turbine", Engine: engine, Memory: newTestBudget(32 << 20)})
		var heldBytes atomic.Int64
		engine.Intercept = func(_ *replica.Part, _ bool, apply func()) {
			heldBytes.Store(writer.flow.memory.UsedBytes(memory.Writes))
			apply()
		}
		request := newGzipRequest(compressed)
		request.DiscardsLargeBatch = discardsLargeBatch
		if err := writer.WriteLines(request); err != nil {
			t.Fatal(err)
		}
		return heldBytes.Load()
	}
	var result error
	if actual, expected := measureHeldBytes(true), measureHeldBytes(false); actual >= expected+int64(len(compressed)) {
		result = fmt.Errorf("the batch holds %d bytes while it is replicated, expected %d as from another client", actual, expected)
	}
	knownissue.ExpectFailure(t, result)
}
