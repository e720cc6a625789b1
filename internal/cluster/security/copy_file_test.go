package security

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"reflect"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

func TestSavingScopedTokensDoesNotCopyTheTable(t *testing.T) {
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
	if actual, limit := after.TotalAlloc-before.TotalAlloc, uint64(tokenCount*maxScopeBytes/2); actual > limit {
		t.Errorf("saving %d tokens allocated %d bytes, expected at most %d, which is half of their scopes", tokenCount, actual, limit)
	}
}

// wholeCopyFile is how release 0.6.0 encodes and decodes a copyFile.
type wholeCopyFile struct {
	ClusterID string         `json:"cluster_id"`
	Cursor    logCursor      `json:"cursor"`
	States    []*scopedState `json:"states"`
}

func TestCopyFileIsOneJSONValueWithAChecksum(t *testing.T) {
	first, second := newTestState("1", time.Time{}), newRevocation("2")
	for _, states := range [][]*scopedState{nil, {&first}, {&first, &second}} {
		expected := copyFile{ClusterID: "c", Cursor: logCursor{Position: 3, Nonce: 4}, States: states}
		content, err := expected.encode()
		if err != nil {
			t.Fatal(err)
		}
		var whole wholeCopyFile
		reader, _ := gzip.NewReader(bytes.NewReader(content))
		if err := json.NewDecoder(reader).Decode(&whole); err != nil || whole.Cursor != expected.Cursor || len(whole.States) != len(states) {
			t.Fatalf("the JSON has %+v with the error %v, expected %+v", whole, err, expected)
		}
		var earlier bytes.Buffer
		writer := gzip.NewWriter(&earlier)
		_ = json.NewEncoder(writer).Encode(wholeCopyFile(expected))
		_ = writer.Close()
		for _, encoded := range [][]byte{content, earlier.Bytes()} {
			if actual, err := decodeCopyFile(encoded); err != nil || !reflect.DeepEqual(actual, expected) {
				t.Errorf("decoded %+v with the error %v, expected %+v", actual, err, expected)
			}
			for length := range len(encoded) {
				if _, err := decodeCopyFile(encoded[:length]); err == nil {
					t.Errorf("the first %d of %d bytes were accepted, expected an error", length, len(encoded))
				}
			}
			encoded[len(encoded)-5] ^= 1 // The checksum.
			if _, err := decodeCopyFile(encoded); err == nil {
				t.Error("a wrong checksum was accepted, expected an error")
			}
		}
	}
}

func TestScopedTokensBeyondTheirMemoryAreRefused(t *testing.T) {
	store := NewTokenStore(&fakeAgent{group: &fakeGroup{}}, true)
	store.scoped = newTestCopy(t, &fakeLog{}, memfs.New(), &clustermap.Map{FormatVersion: topology.Format6})
	store.MaxScopedBytes = 6000
	match := []string{strings.Repeat("x", 4000)}
	issued, err := store.CreateScoped(t.Context(), Read, match, "", "")
	if err != nil {
		t.Fatal(err)
	}
	if _, err := store.CreateScoped(t.Context(), Read, match, "", ""); !rpc.IsRefusal(err) || !strings.Contains(err.Error(), "--memory-limit") {
		t.Errorf("the error is %v, expected a refusal that names --memory-limit", err)
	}
	store.scoped.mergeState(newRevocation(issued.ID))
	if _, err := store.CreateScoped(t.Context(), Read, match, "", ""); err != nil {
		t.Errorf("the error after a revocation is %v, expected none", err)
	}
}
