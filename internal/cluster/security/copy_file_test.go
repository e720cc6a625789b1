package security

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"reflect"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// largestWriteMeter records the size of the largest write.
type largestWriteMeter struct{ sizeBytes int }

func (m *largestWriteMeter) Write(data []byte) (int, error) {
	m.sizeBytes = max(m.sizeBytes, len(data))
	return len(data), nil
}

func TestSavingScopedTokensDoesNotCopyTheTable(t *testing.T) {
	var file copyFile
	for index := range 100 {
		state := newTestState(strconv.Itoa(index), time.Time{})
		state.Match = []string{strings.Repeat("x", maxScopeBytes)}
		file.States = append(file.States, &state)
	}
	var meter largestWriteMeter
	if err := file.writeJSON(&meter); err != nil || meter.sizeBytes > 2*maxScopeBytes {
		t.Errorf("%d bytes were encoded at once with the error %v, expected one token of at most %d", meter.sizeBytes, err, 2*maxScopeBytes)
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
			for length := range encoded {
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
