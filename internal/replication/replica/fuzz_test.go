package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica/frame"
	"github.com/juniper-grid/sensorlog/internal/replication/wal"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// hostPair is a deterministic group of two Hosts, which gives the fuzzers a live target and valid inputs.
type hostPair struct {
	hosts [3]*Host
	queue []func()
	// frames lists what each node has received.
	frames [3][][]byte
}

type pairEnvironment struct {
	pair *hostPair
	node topology.NodeID
}

func (env pairEnvironment) Send(node topology.NodeID, frame []byte) bool {
	pair := env.pair
	frame = slices.Clone(frame)
	if node != 3-env.node || pair.hosts[node] == nil {
		return false
	}
	pair.frames[node] = append(pair.frames[node], frame)
	pair.queue = append(pair.queue, func() { _ = pair.hosts[node].HandleFrame(env.node, frame) })
	return true
}

func (env pairEnvironment) Run(work, done func()) {
	env.pair.queue = append(env.pair.queue, work, done)
}

func (env pairEnvironment) ReadPlacement(_ context.Context, _ bool, done func(PlacementLookup)) {
	env.Run(func() {}, func() { done(func(topology.ShardID) consensus.Placement { return consensus.Placement{} }) })
}

func (pairEnvironment) Call(context.Context, topology.NodeID, []byte) ([]byte, error) {
	return nil, errors.ErrUnsupported
}

func newHostOptions(node topology.NodeID, disk *memfs.FS) HostOptions {
	placement := map[topology.ShardID][]topology.NodeID{0: {1, 2}}
	return HostOptions{
		Node: node, FS: disk, Directory: "/data", Witness: &wal.MemoryWitness{}, Placement: placement, FoundingReplicas: placement,
		MemoryBytes: 1 << 20, WorkerCount: 1, WAL: wal.Options{FileBytes: 1 << 16, BlockBytes: 64},
		Shared: store.NewShared(store.SharedOptions{}), Random: rand.New(rand.NewPCG(uint64(node), 0)), Logger: slog.New(slog.DiscardHandler),
	}
}

// newHostPair returns a group that node 1 leads, with a segment, entries after it and a digest snapshot.
func newHostPair(t testing.TB) *hostPair {
	pair := &hostPair{}
	for node := topology.NodeID(1); node <= 2; node++ {
		var err error
		pair.hosts[node], err = OpenHost(newHostOptions(node, memfs.New()), pairEnvironment{pair, node})
		if err != nil {
			t.Fatal(err)
		}
	}
	pair.runTicks(12)
	for i := range uint64(3) {
		command := row.AppendBatchHeader(nil, row.BatchHeader{HasID: true, HasNamedRows: true, Key: row.BatchKey{ID: i, Content: i}})
		key := row.AppendSourceKey(nil, []row.Label{{Name: "turbine", Value: "t1"}})
		write := &Write{Parts: []Part{{Command: row.AppendNamedRow(command, key, 0, row.NamedField{Name: "power", Value: row.IntValue(1)})}}, Done: func() {}}
		pair.hosts[1+i%2].StartWrite(write)
		pair.runTicks(2)
		if write.Parts[0].Outcome != Committed {
			t.Fatalf("write %d has outcome %d: %s", i, write.Parts[0].Outcome, write.Parts[0].Reason)
		}
		if i == 1 {
			pair.hosts[1].groups.find(0).core.ProposeSeal()
		}
	}
	if _, _, err := pair.hosts[1].ProposeDigest(0); err != nil {
		t.Fatal(err)
	}
	pair.runTicks(1)
	return pair
}

func (pair *hostPair) runTicks(count int) {
	const maxInputsPerTick = 1000 // Forged messages can start an endless exchange.
	for range count {
		for _, h := range pair.hosts[1:] {
			if h != nil {
				pair.queue = append(pair.queue, h.Tick)
			}
		}
		for i := 0; i < maxInputsPerTick && len(pair.queue) > 0; i++ {
			input := pair.queue[0]
			pair.queue = pair.queue[1:]
			input()
			for _, h := range pair.hosts[1:] {
				if h != nil {
					h.Advance()
					h.StartSync()
					h.SendFrames()
				}
			}
		}
	}
}

// checkAllocation fails if run allocates more than a fixed multiple of its input.
func checkAllocation(t *testing.T, input []byte, run func()) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	if actual, limit := after.TotalAlloc-before.TotalAlloc, uint64(8<<20+len(input)<<14); actual > limit {
		t.Fatalf("an input of %d bytes allocated %d bytes, expected at most %d", len(input), actual, limit)
	}
}

func FuzzHandleFrame(f *testing.F) {
	for node, frames := range newHostPair(f).frames {
		for _, frame := range frames {
			f.Add(node == 1, frame)
		}
	}
	f.Fuzz(func(t *testing.T, isToLeader bool, frame []byte) {
		pair := newHostPair(t)
		to := topology.NodeID(2)
		if isToLeader {
			to = 1
		}
		defer func() { // A well-formed message from a second leader of one term proves a bug, and stops the node by design.
			if cause := recover(); cause != nil && !strings.Contains(fmt.Sprint(cause), "both lead term") {
				panic(cause)
			}
		}()
		checkAllocation(t, frame, func() {
			_ = pair.hosts[to].HandleFrame(3-to, frame)
			pair.runTicks(HeartbeatTicks + 1)
		})
	})
}

func FuzzPrepareCall(f *testing.F) {
	f.Add(encodeCall(callDescribe, 0, 1))
	f.Add(encodeCall(callRead, 0, 1, 5, 0, 0, 100))
	f.Add(encodeCall(callDigest, 0, 6))
	f.Add(encodeCall(callDigest, 0, 0))
	f.Fuzz(func(t *testing.T, request []byte) {
		for _, h := range newHostPair(t).hosts[1:] {
			_, _ = h.PrepareCall(encodeCall(callDescribe, 0, 1)) // A read needs a lease.
			checkAllocation(t, request, func() {
				if reply, err := h.PrepareCall(request); err == nil {
					_, _ = reply(t.Context())
				}
			})
		}
	})
}

// readWAL returns the records of all frames on the Host's disk as one payload.
func readWAL(t testing.TB, h *Host) []byte {
	records := []byte{walVersion}
	if _, _, err := wal.Open(h.options.FS.(*memfs.FS).Clone(), "/data/wal", h.options.WAL, func(_ uint64, payload []byte) error {
		records = append(records, payload[1:]...)
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	return records
}

// replayPayload opens a Host on a WAL of one frame.
func replayPayload(t *testing.T, payload []byte) error {
	options := newHostOptions(1, memfs.New())
	log, _, err := wal.Open(options.FS, "/data/wal", options.WAL, nil)
	if err == nil {
		_, err = log.Append(payload)
	}
	if err != nil {
		t.Fatal(err)
	}
	pair := &hostPair{}
	pair.hosts[1], err = OpenHost(options, pairEnvironment{pair, 1})
	if err == nil {
		pair.runTicks(HeartbeatTicks + 1)
	}
	return err
}

func FuzzReplayWAL(f *testing.F) {
	f.Add(readWAL(f, newHostPair(f).hosts[1]))
	f.Add(appendWALHeader([]byte{walVersion}, walDrop, 0, 1))
	f.Fuzz(func(t *testing.T, payload []byte) {
		checkAllocation(t, payload, func() { _ = replayPayload(t, payload) })
	})
}

func TestMalformedInputIsAnError(t *testing.T) {
	pair := newHostPair(t)
	leader := pair.hosts[1]
	for _, data := range pair.frames[1] {
		if err := leader.HandleFrame(2, append(slices.Clip(data), byte(frame.KindLeaderAnswer+1), 0)); err == nil {
			t.Errorf("frame %x with an unknown record was accepted", data)
		}
		if err := leader.HandleFrame(2, data[:len(data)-1]); err == nil {
			t.Errorf("frame %x without its last byte was accepted", data)
		}
	}
	for _, request := range [][]byte{
		nil, {callVersion + 1}, {callVersion}, encodeCall(callDigest+1, 0, 1), encodeCall(callDescribe, 0), encodeCall(callDigest, 0, 0),
	} {
		if _, err := leader.PrepareCall(request); err == nil {
			t.Errorf("call %x was accepted", request)
		}
	}
	valid := readWAL(t, leader)
	if err := replayPayload(t, valid); err != nil {
		t.Fatal(err)
	}
	withEntry := func(kind consensus.EntryKind, data ...byte) []byte {
		header := wire.AppendUvarints(appendWALHeader([]byte{walVersion}, walEntries, 0, 1), 0, 0, 1)
		return consensus.AppendEntries(header, []consensus.Entry{{Term: 1, Kind: kind, Data: data}})
	}
	for _, payload := range [][]byte{
		{walVersion + 1}, valid[:len(valid)-1], {walVersion, walDrop + 1, 0, 0},
		withEntry(consensus.EntryCommand, 1, 2, 3), withEntry(consensus.EntryMembership, 1),
	} {
		if err := replayPayload(t, payload); err == nil {
			t.Errorf("WAL payload %x was accepted", payload)
		}
	}
}
