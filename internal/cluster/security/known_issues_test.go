package security

import (
	"fmt"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// No budget is charged for the scopedTable, and saveFile encodes all of it as one JSON value after each change.
func TestKnownIssueSavingScopedTokensCopiesTheWholeTable(t *testing.T) {
	const tokenCount = 2000
	node := newTestCopy(t, &fakeLog{}, memfs.New(), &clustermap.Map{ClusterID: "c", FormatVersion: topology.Format6})
	match := []string{strings.Repeat("x", maxScopeBytes)}
	for index := range tokenCount {
		state := newTestState(strconv.Itoa(index), time.Time{})
		state.Match = match
		node.mergeState(state)
	}
	node.cursor.Store(&logCursor{})
	runtime.GC() // Two collections empty the encoder's pool of buffers.
	runtime.GC()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	if err := node.saveFile(); err != nil {
		t.Fatal(err)
	}
	runtime.ReadMemStats(&after)
	var result error
	if actual, limit := after.TotalAlloc-before.TotalAlloc, uint64(tokenCount*maxScopeBytes/2); actual > limit {
		result = fmt.Errorf("saving %d tokens allocated %d bytes, expected at most %d, which is half of their scopes", tokenCount, actual, limit)
	}
	knownissue.ExpectFailure(t, result)
}
