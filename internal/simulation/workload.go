package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/replica"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/store"
	"github.com/juniper-grid/sensorlog/internal/topology"
)

const (
	day          = int64(24 * time.Hour)
	writeTimeout = 4 * time.Second
)

type sourceName struct {
	shard   topology.ShardID
	turbine string
}

type resolvedSource struct {
	id     row.SourceID
	fields map[string]row.FieldIndex
}

// line is one source's values at one timestamp.
type line struct {
	turbine   string
	timestamp int64
	fields    []row.NamedField
}

// request is what a client sends to one shard. Exactly one of lines, deletion and floor is set.
type request struct {
	model  *shardModel
	number uint64
	hasID  bool
	lines  []line

	deletedTurbine string
	deletedTimes   row.TimeRange
	floor          int64

	// appliedIndex is the committed entry that holds the request, or 0.
	appliedIndex uint64
	sendCount    int
	// rejectedCount is the number of sends that were reported never to take effect.
	rejectedCount int
}

func (s *simulation) newRequest(model *shardModel) *request {
	r := &request{model: model, number: uint64(len(s.requests) + 1), hasID: s.chance(0.5)}
	s.requests = append(s.requests, r)
	// Time advances by a day per simulated second. Few distinct timestamps make overwrites common.
	today := int64(s.now/time.Second) + 1
	pickTurbine := func() string { return fmt.Sprint("t", s.random.Int64N(2+today/3)) }
	switch {
	case s.chance(0.03):
		r.hasID, r.deletedTurbine = false, pickTurbine()
		first := s.random.Int64N(today + 1)
		r.deletedTimes = row.TimeRange{Min: first * day, Max: (first+1+s.random.Int64N(3))*day - 1}
	case s.chance(0.01):
		r.hasID, r.floor = false, (1+s.random.Int64N(today/2+1))*day
	default:
		for range 1 + s.random.IntN(3) {
			l := line{turbine: pickTurbine(), timestamp: (today-s.random.Int64N(pick(s, 1, 1, today)))*day + s.random.Int64N(3)}
			for _, field := range s.random.Perm(4)[:1+s.random.IntN(3)] {
				value := pick(s, row.IntValue(int64(r.number)), row.FloatValue(float64(r.number)/8), row.StringValue(fmt.Append(nil, r.number)))
				l.fields = append(l.fields, row.NamedField{Name: fmt.Sprint("f", field), Value: value})
			}
			r.lines = append(r.lines, l)
		}
	}
	return r
}

func sourceKey(turbine string) []byte {
	return row.AppendSourceKey(nil, []row.Label{{Name: "turbine", Value: turbine}})
}

// encode returns the request's command as process would send it, and the lines that it sends by name.
func (r *request) encode(p *process) (command []byte, named []line) {
	switch {
	case r.floor != 0:
		return store.EncodeRetention(r.floor, r.floor), nil
	case r.deletedTurbine != "":
		// The second selector matches nothing; it makes the command unique.
		command, err := store.EncodeDeletion([]string{fmt.Sprintf("{turbine=%q}", r.deletedTurbine), fmt.Sprintf(`{request="%d"}`, r.number)}, r.deletedTimes)
		if err != nil {
			panic(err)
		}
		return command, nil
	}
	header := row.BatchHeader{HasID: r.hasID, Key: row.BatchKey{ID: r.number * 0x9e3779b97f4a7c15, Content: r.number * 0xc2b2ae3d27d4eb4f}}
	command = row.AppendBatchHeader(nil, header)
	for _, l := range r.lines {
		header.Key.MaxTimestamp = max(header.Key.MaxTimestamp, l.timestamp)
		source := p.resolved[sourceName{r.model.shard, l.turbine}]
		var fields []row.Field
		for _, field := range l.fields {
			if index, ok := source.fields[field.Name]; ok {
				fields = append(fields, row.Field{Index: index, Value: field.Value})
			}
		}
		if len(fields) == len(l.fields) {
			command = row.AppendRow(command, source.id, l.timestamp, fields...)
		} else {
			command, named = row.AppendNamedRow(command, sourceKey(l.turbine), l.timestamp, l.fields...), append(named, l)
		}
	}
	header.HasNamedRows = len(named) > 0
	row.PutBatchHeader(command, header)
	return command, named
}

func (p *process) cacheResolution(shard topology.ShardID, named []line, resolution []byte) {
	for i := 0; len(resolution) > 0; i++ {
		id, indexes, rest, err := row.NextResolution(resolution, nil)
		if err != nil || i >= len(named) || len(indexes) != len(named[i].fields) {
			p.node.s.fail("resolution record %d does not fit the %d named rows: %v", i, len(named), err)
		}
		name := sourceName{shard, named[i].turbine}
		if p.resolved[name].fields == nil {
			p.resolved[name] = resolvedSource{id, map[string]row.FieldIndex{}}
		}
		for j, index := range indexes {
			p.resolved[name].fields[named[i].fields[j].Name] = index
		}
		resolution = rest
	}
}

// startWrite sends a new request, or retries one with a batch ID: a recent one, or one from long ago.
func (s *simulation) startWrite() {
	if count := len(s.requests); count > 0 && s.chance(0.25) {
		if r := s.requests[count-1-s.random.IntN(pick(s, 1, min(count, 10), count))]; r.hasID {
			s.counts["client retry"]++
			s.send(r, pick(s, s.nodes...))
			return
		}
	}
	s.send(s.newRequest(pick(s, s.shards...)), pick(s, s.nodes...))
}

func (s *simulation) send(r *request, n *node) {
	p := n.process
	if p == nil {
		return
	}
	p.deliver(0, func() {
		command, named := r.encode(p)
		r.model.register(r, command)
		r.sendCount++
		write := &replica.Write{Parts: []replica.Part{{Shard: r.model.shard, Command: command}}, IsBackfill: s.chance(0.1)}
		write.Done = func() {
			part := &write.Parts[0]
			s.log("request %d through node %d: outcome %d %s", r.number, n.id, part.Outcome, part.Reason)
			r.model.checkOutcome(r, part.Outcome)
			p.cacheResolution(part.Shard, named, part.Resolution)
		}
		p.host.StartWrite(write)
		p.deliver(pick(s, writeTimeout, writeTimeout, s.delay(writeTimeout)), func() { p.host.CancelWrite(write) })
	})
}

// startRead reads one shard on one node. It often picks a node that believes that it leads, rightly or not.
func (s *simulation) startRead() {
	model, n := pick(s, s.shards...), pick(s, s.nodes...)
	isLinearizable := s.chance(0.6)
	leaders := slices.DeleteFunc(slices.Clone(s.nodes), func(other *node) bool {
		status, _ := other.findStatus(model.shard)
		return !status.IsLeader
	})
	if isLinearizable && len(leaders) > 0 {
		n = pick(s, leaders...)
	}
	if p := n.process; p != nil {
		p.deliver(0, func() { s.read(p, model, isLinearizable, func(error) {}) })
	}
}

func (s *simulation) read(p *process, model *shardModel, isLinearizable bool, done func(error)) {
	var minIndex uint64
	if isLinearizable {
		minIndex = model.visibleIndex
	}
	p.host.StartRead(&replica.Read{Shards: []topology.ShardID{model.shard}, IsLinearizable: isLinearizable, Done: func(results []replica.ReadResult) {
		result := results[0]
		err := result.Err
		if err == nil {
			err = model.checkSnapshot(p.node.id, result, minIndex)
			result.Snapshot.Release()
		}
		switch {
		case err == nil && isLinearizable:
			s.counts["leader read"]++
			model.visibleIndex = max(model.visibleIndex, result.Index)
		case err == nil:
			s.counts["follower read"]++
		case errors.Is(err, replica.ErrRecovering):
			s.counts["read refused while recovering"]++
		case errors.Is(err, store.ErrCorruption):
			s.counts["read refused for corruption"]++
		}
		done(err)
	}})
}

// checkProgress requires every shard to commit a new write, and every member to hold exactly the committed log.
func (s *simulation) checkProgress() {
	deadline := s.now + healTimeout
	for _, model := range s.shards {
		r := s.newRequest(model)
		for len(r.lines) == 0 {
			r = s.newRequest(model)
		}
		r.hasID, r.lines[0].timestamp = true, 1000*day
		if !s.runUntil(deadline, func() bool {
			s.send(r, pick(s, s.nodes...))
			return r.appliedIndex != 0 && model.visibleIndex >= r.appliedIndex && s.move == nil
		}) {
			s.fail("shard %d made no progress within %v after the faults stopped; move: %+v", model.shard, healTimeout, s.move)
		}
		if !s.runUntil(deadline, func() bool { return s.hasConverged(model) }) {
			s.fail("the replicas of shard %d did not converge within %v after the faults stopped", model.shard, healTimeout)
		}
	}
}

func (s *simulation) hasConverged(model *shardModel) bool {
	for _, id := range model.membership.Voters {
		n := s.nodes[id.Node()-1]
		status, _ := n.findStatus(model.shard)
		if status.ID != id || status.AppliedIndex < uint64(len(model.entries)) {
			return false
		}
		var readError error
		if s.read(n.process, model, false, func(err error) { readError = err }); readError != nil {
			s.log("node %d cannot be read yet: %v", n.id, readError)
			return false
		}
	}
	return true
}
