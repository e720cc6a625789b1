package replica

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// A replica with little memory cuts segments by itself, and repairs them from peers that have those entries in a memtable.
func TestRequestForUnsealedEntriesSealsThem(t *testing.T) {
	pair := newHostPair(t)
	pair.writePart(Part{Command: append(row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true}), makeNamedRow("t1", "power")...)})
	for _, host := range pair.hosts[1:] {
		call := encodeCall(callDescribe, 0, uint64(host.groups.find(0).core.Applied()))
		if _, err := host.PrepareCall(call); err == nil {
			t.Fatalf("node %d has a segment for its last entry before the request", host.options.Node)
		}
		pair.runTicks(2)
		if _, err := host.PrepareCall(call); err != nil {
			t.Fatalf("node %d: %v, expected a segment for the repeated request", host.options.Node, err)
		}
	}
}
