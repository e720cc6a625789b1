package plan

import (
	"bytes"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
)

func FuzzDecodeRequest(f *testing.F) {
	selectors, _ := ParseSelectors([]string{`power{turbine=~"t1|t2"}`})
	f.Add(AppendRequest(nil, &Plan{
		Request: Request{Selectors: selectors}, Operation: OperationAggregate,
		Aggregation: aggregate.Aggregation{Functions: []aggregate.Function{aggregate.FunctionMean}, Grouping: &aggregate.Grouping{Labels: []string{"farm"}}},
	}, Assignment{Shards: []topology.ShardID{1}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoded, assigned, err := DecodeRequest(encoded)
		if err != nil {
			return
		}
		canonical := AppendRequest(nil, decoded, assigned)
		decoded, assigned, err = DecodeRequest(canonical)
		if err != nil || !bytes.Equal(AppendRequest(nil, decoded, assigned), canonical) {
			t.Fatalf("request %x changes when it is decoded and encoded; error %v", canonical, err)
		}
	})
}

// A relay forwards pages as they are, so it must not ask for more than its coordinator reads.
func TestRequestKeepsTheRecordsOfItsCoordinator(t *testing.T) {
	for _, expected := range []bool{false, true} {
		selectors, _ := ParseSelectors([]string{"power"})
		encoded := AppendRequest(nil, &Plan{Request: Request{Selectors: selectors}, NeedsWholeNames: expected}, Assignment{})
		decoded, _, err := DecodeRequest(encoded)
		if packing := encoded[len(encoded)-2]; err != nil || decoded.NeedsWholeNames != expected || (packing == 1) != expected {
			t.Errorf("the request with NeedsWholeNames = %t has the packing %d, and gives %+v and the error %v", expected, packing, decoded, err)
		}
	}
}
