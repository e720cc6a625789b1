package query_test

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
)

// TestSharedAnswerStartsAfterArrival answers with a counter that every client increments before it asks. Some
// answers exceed the memory for recording, some fail, and some clients leave.
func TestSharedAnswerStartsAfterArrival(t *testing.T) {
	const clientCount, queryCount, pieceCount = 16, 60, 3
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1, MemoryBytes: 1 << 20})
	errPlanted := errors.New("planted failure")
	var version, executionCount atomic.Uint64
	produce := func(sink query.AnswerSink) error {
		execution := executionCount.Add(1)
		piece := binary.LittleEndian.AppendUint64(nil, version.Load())
		if execution%50 == 7 {
			piece = append(piece, make([]byte, 100<<10)...)
		}
		time.Sleep(time.Millisecond)
		for index := range pieceCount {
			if err := sink(piece, query.PieceFlags{IsLast: index == pieceCount-1}); err != nil {
				return err
			}
			if execution%10 == 3 {
				return errPlanted
			}
		}
		return nil
	}
	var clients sync.WaitGroup
	for client := range clientCount {
		clients.Go(func() {
			for range queryCount {
				ctx, cancel := context.WithCancel(t.Context())
				if client == 0 {
					cancel()
				}
				written, receivedCount := version.Add(1), 0
				err := cluster.Services[0].ShareAnswer(ctx, "key", func(data []byte, flags query.PieceFlags) error {
					receivedCount++
					if seen := binary.LittleEndian.Uint64(data); seen < written || flags.IsLast != (receivedCount == pieceCount) {
						t.Errorf("piece %d has version %d and isLast = %v after the write of version %d", receivedCount, seen, flags.IsLast, written)
					}
					return nil
				}, produce)
				cancel()
				if err == nil && receivedCount != pieceCount || err != nil && client > 0 && !errors.Is(err, errPlanted) {
					t.Errorf("client %d received %d pieces and error %v", client, receivedCount, err)
				}
			}
		})
	}
	clients.Wait()
	if executionCount.Load() >= clientCount*queryCount {
		t.Errorf("%d executions, expected fewer than queries", executionCount.Load())
	}
	waitUntilIdle(t, cluster)
}
