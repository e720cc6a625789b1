package simulation

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

var everySeries = [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchNotEqual, row.FieldLabel, "")}}

// readPlan describes a read of one shard.
type readPlan struct {
	model          *shardModel
	isLinearizable bool
	// peer, unless nil, is the node whose state confirms a linearizable read in place of a heartbeat round.
	peer *node
	// usesFrames makes the Host choose the peer, and fetch its state through the network.
	usesFrames bool
	// isThorough makes the read run every kind of query, instead of one.
	isThorough bool
	// holdTime is how long the snapshot is kept before it is queried, while files are merged and replaced.
	holdTime time.Duration
	// isDropped means that the replica was deleted meanwhile, which closes the snapshot's files.
	isDropped bool
}

// startRead reads one shard on one node. It often picks a node that believes that it leads, rightly or not.
func (s *simulation) startRead() {
	plan := readPlan{model: pick(s, s.shards...), isLinearizable: s.chance(0.6)}
	n := pick(s, s.nodes...)
	if s.chance(0.2) {
		plan.holdTime = s.delay(time.Second)
	}
	if plan.isLinearizable {
		leaders := slices.DeleteFunc(slices.Clone(s.nodes), func(other *node) bool {
			status, _ := other.findStatus(plan.model.shard)
			return !status.IsLeader
		})
		if len(leaders) > 0 {
			leader := pick(s, leaders...)
			switch other := n; {
			case other == leader || s.chance(0.3):
				n = leader
			case s.chance(0.5):
				n = leader
				plan.peer = other
			default:
				plan.peer = leader
			}
		}
	}
	if p := n.process; p != nil && !n.isAbandoned {
		p.deliver(0, func() {
			s.read(p, plan, func(error) {})
			if plan.isLinearizable {
				s.read(p, readPlan{model: plan.model, isLinearizable: true, usesFrames: true}, func(error) {})
			}
		})
	}
}

// read requires the answer to be exactly a committed prefix, which for a linearizable read holds all that was visible before.
func (s *simulation) read(p *process, plan readPlan, done func(error)) {
	model := plan.model
	forced := s.forced
	var minIndex topology.LogIndex
	if plan.isLinearizable {
		minIndex = model.visibleIndex
	}
	read := &replica.Read{Shards: []topology.ShardID{model.shard}, IsLinearizable: plan.isLinearizable, Done: func(results []replica.ReadResult) {
		result := results[0]
		if result.Err != nil {
			if errors.Is(result.Err, replica.ErrRecovering) {
				s.counts["read refused while recovering"]++
			}
			done(result.Err)
			return
		}
		if result.Index < minIndex && forced == s.forced || result.Index > topology.LogIndex(len(model.entries)) {
			s.fail("node %d read shard %d at index %d, expected %d to %d", p.node.id, model.shard, result.Index, minIndex, len(model.entries))
		}
		if plan.isLinearizable {
			s.counts[describeRead(p.node, plan)]++
			model.visibleIndex = max(model.visibleIndex, result.Index)
		} else {
			s.counts["follower read"]++
		}
		if plan.holdTime == 0 {
			done(s.checkSnapshot(p.node, plan, result))
			return
		}
		before, _ := p.node.findStatus(model.shard)
		p.deliver(plan.holdTime, func() {
			after, _ := p.node.findStatus(model.shard)
			plan.isDropped = after.ID != before.ID
			s.counts["read of an old snapshot"]++
			done(s.checkSnapshot(p.node, plan, result))
		})
	}}
	switch {
	case plan.usesFrames:
		p.host.StartPeerRead(read)
	case plan.peer == nil:
		p.host.StartRead(read)
	default:
		s.readWithPeer(p, plan.peer, read)
	}
}

// readWithPeer fetches the peer's state through any partition, which pairs stale replicas more often than a network would.
func (s *simulation) readWithPeer(p *process, peer *node, read *replica.Read) {
	if peer.process == nil || peer.isAbandoned {
		return
	}
	read.PeerStates = append(read.PeerStates, peer.process.host.ReadState(read.Shards[0]))
	p.deliver(s.delay(pick(s, time.Millisecond, time.Second)), func() { p.host.StartRead(read) })
}

func describeRead(n *node, plan readPlan) string {
	if plan.usesFrames {
		return "peer read through frames"
	}
	if plan.peer == nil {
		return "leader read"
	}
	if status, _ := n.findStatus(plan.model.shard); status.IsLeader {
		return "peer read on a leader"
	}
	return "peer read on a follower"
}

// checkSnapshot compares queries of the snapshot with the model, and releases it. It returns their error.
func (s *simulation) checkSnapshot(n *node, plan readPlan, result replica.ReadResult) error {
	defer result.Snapshot.Release()
	model := plan.model
	if result.Index > topology.LogIndex(len(model.entries)) { // A forced recovery has truncated the model meanwhile.
		return nil
	}
	model.replay(&model.scratch, uint64(result.Index))
	queries := []query{readingsQuery, latestQuery, aggregateQuery}
	if !plan.isThorough {
		queries = []query{pick(s, readingsQuery, readingsQuery, latestQuery, aggregateQuery)}
	}
	for _, q := range queries {
		difference, err := q.compare(result.Snapshot, &model.scratch)
		switch {
		case errors.Is(err, store.ErrCorruption) && n.hasLostData:
			s.counts["read refused for corruption"]++
			return err
		case err != nil && s.mayFailRead(n, plan, err):
			s.counts["read refused for an object"]++
			return err
		case errors.Is(err, errInjected), errors.Is(err, fs.ErrClosed) && plan.isDropped:
			return err
		case err != nil || difference != "":
			s.fail("node %d, shard %d, index %d, %s: %s (error: %v)", n.id, model.shard, result.Index, q.name, difference, err)
		}
		s.counts[q.name]++
	}
	return nil
}

// point is one row of a query's answer. A reading has no summary.
type point struct {
	timestamp       int64
	value           row.Value
	count           uint64
	sum, first, max float64
}

func (p point) isEqual(other point) bool {
	return p.timestamp == other.timestamp && p.value.Equal(other.value) && p.count == other.count &&
		p.sum == other.sum && p.first == other.first && p.max == other.max
}

// query is one kind of read, computed by the store and from the model.
type query struct {
	name   string
	run    func(*store.Reader, catalog.Selection, func(row.FieldIndex, point)) error
	expect func([]point, *seriesState, store.Floors) []point
}

var readingsQuery = query{
	name: "readings query",
	run: func(reader *store.Reader, selection catalog.Selection, visit func(row.FieldIndex, point)) error {
		return reader.Read(selection, row.AllTime, func(field row.FieldIndex, timestamps []int64, values *codec.Column) error {
			for i, timestamp := range timestamps {
				visit(field, point{timestamp: timestamp, value: values.Value(i)})
			}
			return nil
		})
	},
	expect: appendReadings,
}

var latestQuery = query{
	name: "latest query",
	run: func(reader *store.Reader, selection catalog.Selection, visit func(row.FieldIndex, point)) error {
		return reader.Latest(selection, row.AllTime, func(field row.FieldIndex, timestamp int64, value row.Value) error {
			visit(field, point{timestamp: timestamp, value: value})
			return nil
		})
	},
	expect: func(dst []point, series *seriesState, floors store.Floors) []point {
		dst = appendReadings(dst, series, floors)
		return slices.Delete(dst, 0, max(len(dst)-1, 0))
	},
}

// aggregateQuery summarizes each day. All values are multiples of 1/8, so sums are exact in any order.
var aggregateQuery = query{
	name: "aggregate query",
	run: func(reader *store.Reader, selection catalog.Selection, visit func(row.FieldIndex, point)) error {
		return reader.Summarize(selection, row.AllTime, day, func(field row.FieldIndex, start int64, summary *rollup.Summary) error {
			visit(field, point{timestamp: start, count: summary.Count, sum: summary.Sum, first: summary.First.Float64(), max: summary.Max.Float64()})
			return nil
		})
	},
	expect: func(dst []point, series *seriesState, floors store.Floors) []point {
		for slot, value := range series {
			start := int64(slot/slotsPerDay) * day
			if value == nil || value.Type() == row.TypeString || start < floors.Rollups {
				continue
			}
			if len(dst) == 0 || dst[len(dst)-1].timestamp != start {
				dst = append(dst, point{timestamp: start, first: value.Float64()})
			}
			bucket := &dst[len(dst)-1]
			bucket.count++
			bucket.sum += value.Float64()
			bucket.max = max(bucket.max, value.Float64())
		}
		return dst
	},
}

func appendReadings(dst []point, series *seriesState, floors store.Floors) []point {
	for slot, value := range series {
		if value != nil && convertSlot(slot) >= floors.Readings {
			dst = append(dst, point{timestamp: convertSlot(slot), value: *value})
		}
	}
	return dst
}

// compare runs the query on every series, and describes the first one whose answer differs from state.
func (q query) compare(snapshot *store.Snapshot, state *shardState) (difference string, err error) {
	names := snapshot.Catalog()
	reader := snapshot.NewReader()
	reader.SetObjectAccess(store.ObjectAccess{Context: context.Background()})
	var selections [turbineCount]*catalog.Selection
	names.Select(everySeries, func(selection catalog.Selection) bool {
		selection.Fields = slices.Clone(selection.Fields)
		selections[parseOrdinal(string(row.FindLabel(names.SourceKey(selection.Source), "turbine")))] = &selection
		return true
	})
	var actual [fieldCount][]point
	var expected []point
	for turbine, selection := range selections {
		if selection != nil {
			err := q.run(reader, *selection, func(index row.FieldIndex, p point) {
				field := parseOrdinal(names.FieldName(selection.Source, index))
				p.value.Text = slices.Clone(p.value.Text)
				actual[field] = append(actual[field], p)
			})
			if err != nil {
				return "", err
			}
		}
		for field := range actual {
			expected = q.expect(expected[:0], &state.series[turbine][field], state.floors)
			if !slices.EqualFunc(actual[field], expected, point.isEqual) {
				return fmt.Sprintf("field f%d of turbine t%d is %v, expected %v", field, turbine, actual[field], expected), nil
			}
			actual[field] = actual[field][:0]
		}
	}
	return "", nil
}
