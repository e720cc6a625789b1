package simulation

import (
	"bytes"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/catalog"
	"github.com/juniper-grid/sensorlog/internal/codec"
	"github.com/juniper-grid/sensorlog/internal/consensus"
	"github.com/juniper-grid/sensorlog/internal/replica"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/topology"
	"github.com/juniper-grid/sensorlog/internal/wire"
)

// committedEntry is an entry that some replica has applied.
type committedEntry struct {
	consensus.Entry
	request *request
}

type readingKey struct {
	turbine, field string
	timestamp      int64
}

// shardModel is the reference for one shard: the committed log, replayed into a plain map.
type shardModel struct {
	s       *simulation
	shard   topology.ShardID
	entries []committedEntry
	// membership is the last committed one.
	membership consensus.Membership
	requests   map[string]*request
	// visibleIndex is the greatest index that an acknowledgment or a leader read has shown to a client.
	visibleIndex uint64
	floor        int64
}

var everySeries = [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchNotEqual, labels.MetricName, "")}}

func newShardModel(s *simulation, shard topology.ShardID, founders []topology.NodeID) *shardModel {
	model := &shardModel{s: s, shard: shard, requests: map[string]*request{}}
	for _, node := range founders {
		model.membership.Voters = append(model.membership.Voters, topology.NewReplicaID(node, 0))
	}
	return model
}

func (model *shardModel) register(r *request, command []byte) { model.requests[string(command)] = r }

// observeEntry checks that all replicas apply the same entry at each index, and each request at most once.
func (model *shardModel) observeEntry(node topology.NodeID, index uint64, entry *consensus.Entry) {
	s := model.s
	if index <= uint64(len(model.entries)) {
		if expected := model.entries[index-1]; expected.Term != entry.Term || !bytes.Equal(expected.Data, entry.Data) {
			s.fail("shard %d diverged: node %d applied index %d of term %d, another replica that of term %d", model.shard, node, index, entry.Term, expected.Term)
		}
		return
	}
	if index != uint64(len(model.entries))+1 {
		s.fail("node %d applied index %d of shard %d, but no replica applied index %d", node, index, model.shard, len(model.entries)+1)
	}
	committed := committedEntry{Entry: *entry}
	switch entry.Kind {
	case consensus.EntryMembership:
		decoder := wire.NewDecoder(entry.Data)
		model.membership = consensus.DecodeMembership(&decoder)
	case consensus.EntryCommand:
		committed.request = model.requests[string(entry.Data[replica.RequestIDBytes:])]
		model.recordApplied(committed.request, index)
	}
	s.log("shard %d: node %d applied index %d, term %d, kind %d", model.shard, node, index, entry.Term, entry.Kind)
	model.entries = append(model.entries, committed)
}

func (model *shardModel) recordApplied(r *request, index uint64) {
	s := model.s
	switch {
	case r == nil:
		s.fail("index %d of shard %d holds a command that no client sent", index, model.shard)
	case r.floor != 0: // Equal floors are equal commands, and applying one twice changes nothing.
		s.counts["retention applied"]++
		model.floor = max(model.floor, r.floor)
	case r.rejectedCount == r.sendCount:
		s.fail("request %d was rejected, but took effect at index %d", r.number, index)
	case r.appliedIndex != 0 && !model.isExpired(r):
		s.fail("request %d took effect at both index %d and index %d", r.number, r.appliedIndex, index)
	case r.deletedTurbine != "":
		s.counts["deletion applied"]++
	}
	r.appliedIndex = index
}

// isExpired reports whether all of a batch's readings are past retention, so that its ID may be forgotten.
func (model *shardModel) isExpired(r *request) bool {
	return r.hasID && !slices.ContainsFunc(r.lines, func(l line) bool { return l.timestamp >= model.floor })
}

func (model *shardModel) checkOutcome(r *request, outcome replica.Outcome) {
	s := model.s
	switch {
	case outcome == replica.Unknown:
		s.counts["write outcome unknown"]++
	case r.floor != 0 && outcome == replica.Committed:
		if model.floor < r.floor {
			s.fail("retention floor %d was acknowledged, but the committed floor is %d", r.floor, model.floor)
		}
	case outcome == replica.Committed:
		s.counts["write acknowledged"]++
		if r.appliedIndex == 0 {
			s.fail("request %d was acknowledged before it committed", r.number)
		}
		model.visibleIndex = max(model.visibleIndex, r.appliedIndex)
	case outcome == replica.Rejected:
		s.counts["write rejected"]++
		if r.rejectedCount++; r.rejectedCount == r.sendCount && r.appliedIndex != 0 && r.floor == 0 {
			s.fail("request %d was rejected, but took effect at index %d", r.number, r.appliedIndex)
		}
	default:
		s.fail("request %d is valid, but has outcome %d", r.number, outcome)
	}
}

// replay returns the readings after the first count entries.
func (model *shardModel) replay(count uint64) map[readingKey]row.Value {
	readings := map[readingKey]row.Value{}
	var floor int64
	for _, entry := range model.entries[:count] {
		r := entry.request
		if r == nil {
			continue
		}
		floor = max(floor, r.floor)
		if r.deletedTurbine != "" {
			maps.DeleteFunc(readings, func(key readingKey, _ row.Value) bool {
				return key.turbine == r.deletedTurbine && r.deletedTimes.Contains(key.timestamp)
			})
		}
		for _, l := range r.lines {
			for _, field := range l.fields {
				readings[readingKey{l.turbine, field.Name, l.timestamp}] = field.Value
			}
		}
	}
	maps.DeleteFunc(readings, func(key readingKey, _ row.Value) bool { return key.timestamp < floor })
	return readings
}

// checkSnapshot requires a read to show exactly a committed prefix that reaches minIndex. It returns the read's own error.
func (model *shardModel) checkSnapshot(node topology.NodeID, result replica.ReadResult, minIndex uint64) (err error) {
	s := model.s
	if result.Index < minIndex || result.Index > uint64(len(model.entries)) {
		s.fail("node %d read shard %d at index %d, expected %d to %d", node, model.shard, result.Index, minIndex, len(model.entries))
	}
	expected := model.replay(result.Index)
	names, reader := result.Snapshot.Catalog(), result.Snapshot.NewReader()
	names.Select(everySeries, func(selection catalog.Selection) bool {
		turbine := string(row.FindLabel(names.SourceKey(selection.Source), "turbine"))
		err = reader.Read(selection, row.AllTime, func(field row.FieldIndex, timestamps []int64, values *codec.Column) error {
			for i, timestamp := range timestamps {
				key := readingKey{turbine, names.FieldName(selection.Source, field), timestamp}
				if value, ok := expected[key]; !ok || !value.Equal(values.Value(i)) {
					s.fail("node %d read %v = %v in shard %d at index %d, expected %v (present: %t)", node, key, values.Value(i), model.shard, result.Index, value, ok)
				}
				delete(expected, key)
			}
			return nil
		})
		return err == nil
	})
	if err == nil && len(expected) > 0 {
		s.fail("node %d lacks %d readings of shard %d at index %d: %v", node, len(expected), model.shard, result.Index, expected)
	}
	return err
}
