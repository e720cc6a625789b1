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
