package node

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/replication/wal/waltest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

func TestBatchedWritesKeepTheirOwnOutcomes(t *testing.T) {
	const clientCount, writesPerClient, floor = 16, 20, int64(24 * time.Hour)
	address := fmt.Sprintf("127.%d.%d.1:17100", 1+rand.IntN(254), rand.IntN(256))
	nodes, _ := startNodes(t, []Config{{
		Name: "n0", DataDirectory: t.TempDir(), WitnessDirectory: waltest.MakeWitnessDirectory(t), PeerAddress: address, HTTPAddress: address, Seeds: []string{address},
		ShardCount: 1, HealDelay: time.Hour, Memory: memory.NewBudget(MinMemoryLimit), MaxBatchDelay: 25 * time.Millisecond, Logger: slog.New(slog.DiscardHandler),
	}})
	engine := nodes[0].Engine
	write := func(command []byte) replica.Part {
		parts := []replica.Part{{Command: command}}
		engine.Write(parts, time.Now().Add(30*time.Second), false)
		return parts[0]
	}
	key := row.AppendSourceKey(nil, []row.Label{{Name: "turbine", Value: "t1"}})
	definition := row.AppendNamedRow(row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true}), key, floor, row.NamedField{Name: "power", Value: row.IntValue(0)})
	for _, command := range [][]byte{definition, store.EncodeRetention(floor, floor)} {
		if part := write(command); part.Outcome != replica.Committed {
			t.Fatalf("outcome = %d: %s", part.Outcome, part.Reason)
		}
	}
	var clients sync.WaitGroup
	for client := range int64(clientCount) {
		clients.Go(func() {
			for i := range int64(writesPerClient) {
				field := row.Field{Value: row.IntValue(i)}
				command := row.AppendRow(row.AppendBatchHeader(nil, row.BatchHeader{}), 0, floor+1+client*writesPerClient+i, field)
				expected := replica.Part{Outcome: replica.Committed}
				if client == 0 {
					command, expected = row.AppendRow(command, 0, floor-1, field), replica.Part{Outcome: replica.Expired, RefusedRows: []int{1}}
				}
				if actual := write(command); actual.Outcome != expected.Outcome || !slices.Equal(actual.RefusedRows, expected.RefusedRows) {
					t.Errorf("client %d: outcome %d with refused rows %v, expected %d with %v", client, actual.Outcome, actual.RefusedRows, expected.Outcome, expected.RefusedRows)
				}
			}
		})
	}
	clients.Wait()
	result := engine.Read(t.Context(), []topology.ShardID{0}, true)[0]
	if result.Err != nil {
		t.Fatal(result.Err)
	}
	defer result.Snapshot.Release()
	digest, err := result.Snapshot.Digest(t.Context())
	if expected := uint64(1 + (clientCount-1)*writesPerClient); err != nil || digest.ReadingCount != expected {
		t.Errorf("the shard holds %d readings with error %v, expected %d", digest.ReadingCount, err, expected)
	}
	if pendingBytes := engine.PendingWriteBytes(); pendingBytes != 0 {
		t.Errorf("%d bytes are pending after all writes have ended", pendingBytes)
	}
}
