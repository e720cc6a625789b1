package simulation

import (
	"bytes"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/ingest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// TestClientWithARefusedTurbineLearnsTheShardEpoch sends a part of shard epoch 0, as a new Go client does, after a forced recovery.
func TestClientWithARefusedTurbineLearnsTheShardEpoch(t *testing.T) {
	runDirectoryScript(t, 1, nil, func(r *directoryRun) {
		r.startScriptedCluster()
		r.config.EntryLimit = 2
		r.config.GroupSize = 2 // The refused turbine gets shard 0 too.
		turbine := &fleetTurbine{name: "t0", farm: "f0"}
		r.writeAndRead(turbine)
		r.loseFirstTwoNodes()
		r.writeAndRead(turbine)
		r.runTask(4, func(f *frontend) {
			sourceKey := row.AppendSourceKey(nil, []row.Label{{Name: "farm", Value: "f0"}, {Name: "turbine", Value: "t1"}})
			request := &binarywrite.Request{ClusterHash: f.writer.Cluster().Hash(), MaxTimestamp: 1, HasNameChecksums: true, Parts: []binarywrite.Part{{
				Rows: row.AppendNamedRow(nil, sourceKey, 1, row.NamedField{Name: "number", Value: row.IntValue(1)}),
			}}}
			var results []binarywrite.Result
			var err error
			for range 3 {
				var encoded []byte
				encoded, err = f.writer.WriteBinary(&ingest.Request{Body: bytes.NewReader(binarywrite.AppendRequest(nil, request)), BatchID: "refused"})
				if results, _ = binarywrite.DecodeResults(encoded); len(results) == 1 && results[0].Outcome == binarywrite.StaleEpoch {
					request.Parts[0].Epoch = results[0].Epoch
				}
			}
			if len(results) != 1 || results[0].Outcome != binarywrite.RowsRefused {
				r.fail("the third attempt returned %+v and %v, expected refused rows", results, err)
			}
		})
	})
}
