package ingest

import (
	"bytes"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

func buildBinaryRequest(writer *Writer) *binarywrite.Request {
	key := row.AppendSourceKey(nil, []row.Label{{Name: "turbine", Value: "t1"}})
	return &binarywrite.Request{ClusterHash: writer.Cluster().Hash(), MaxTimestamp: 5, Parts: []binarywrite.Part{{
		Destination: sharding.Destination{Shard: row.ShardOfValue("t1", writer.config.ShardCount)},
		Rows:        row.AppendNamedRow(nil, key, 5, row.NamedField{Name: "v", Value: row.IntValue(1)}),
	}}}
}

func writeBinaryBody(writer *Writer, body []byte) ([]byte, error) {
	return writer.WriteBinary(&Request{Body: bytes.NewReader(body), BatchID: "id"})
}

func TestBinaryRequestsAreNotTrusted(t *testing.T) {
	engine := &ingesttest.Engine{}
	writer := newTestWriter(engine)
	for _, test := range []struct {
		change   func(*binarywrite.Request)
		expected ErrorClass
	}{
		{func(request *binarywrite.Request) { request.ClusterHash++ }, OtherCluster},
		{func(request *binarywrite.Request) { request.MaxTimestamp-- }, Invalid},
		{func(request *binarywrite.Request) { request.Parts[0].Shard = (request.Parts[0].Shard + 1) % 7 }, Invalid},
		{func(request *binarywrite.Request) { request.Parts[0].Shard = topology.MetadataShard }, Invalid},
		{func(request *binarywrite.Request) { request.Parts[0].Rows = request.Parts[0].Rows[:20] }, Invalid},
		{func(request *binarywrite.Request) { request.Parts = slices.Repeat(request.Parts, 2) }, Invalid},
	} {
		request := buildBinaryRequest(writer)
		test.change(request)
		_, err := writeBinaryBody(writer, binarywrite.AppendRequest(nil, request))
		requireClass(t, err, test.expected)
	}
	request := buildBinaryRequest(writer)
	request.Parts[0].Rows = row.AppendRow(nil, 0, 5, row.Field{Value: row.IntValue(1)})
	encoded, err := writeBinaryBody(writer, binarywrite.AppendRequest(nil, request))
	if results, _ := binarywrite.DecodeResults(encoded); err != nil || len(results) != 1 || results[0].Outcome != binarywrite.Invalid {
		t.Fatalf("an undefined source ID gave %+v, %v, expected the outcome Invalid", results, err)
	}
	requireReadings(t, engine, nil)
	requireNoMemoryHeld(t, writer)
}

func FuzzWriteBinary(f *testing.F) {
	f.Add(binarywrite.AppendRequest(nil, buildBinaryRequest(newTestWriter(nil))))
	f.Add(binarywrite.AppendResult(binarywrite.BeginResults(nil, 1), &binarywrite.Result{Reason: "r", RefusedRows: []int{1}}))
	f.Fuzz(func(t *testing.T, body []byte) {
		_, _ = binarywrite.DecodeResults(body)
		writer := newTestWriter(&ingesttest.Engine{})
		if encoded, err := writeBinaryBody(writer, body); err == nil {
			if _, err := binarywrite.DecodeResults(encoded); err != nil {
				t.Fatal(err)
			}
		}
		requireNoMemoryHeld(t, writer)
	})
}

// A paused node finds the request and the end of its connection together, so it cannot tell for how long the request has waited.
func TestBinaryRequestOfADisconnectedClientIsDropped(t *testing.T) {
	for _, isAbandoned := range []bool{false, true} {
		engine := &ingesttest.Engine{}
		writer := newTestWriter(engine)
		body := binarywrite.AppendRequest(nil, buildBinaryRequest(writer))
		_, err := writer.WriteBinary(&Request{Body: bytes.NewReader(body), BatchID: "id", IsAbandoned: func() bool { return isAbandoned }})
		if (err != nil) != isAbandoned || (len(engine.Readings()) == 0) != isAbandoned {
			t.Errorf("with isAbandoned = %v, the error is %v and the readings are %v", isAbandoned, err, engine.Readings())
		}
	}
}
