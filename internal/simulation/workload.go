package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

const (
	day          = int64(24 * time.Hour)
	writeTimeout = 4 * time.Second

	// Few distinct series and timestamps make overwrites common. A slot is one of the timestamps.
	turbineCount, fieldCount = 8, 4
	dayCount, slotsPerDay    = 18, 3
	slotCount                = dayCount * slotsPerDay
)

// slotOffsets puts a day's timestamps on both of its edges.
var slotOffsets = [slotsPerDay]int64{0, 1, day - 1}

func convertSlot(slot int) int64 { return int64(slot/slotsPerDay)*day + slotOffsets[slot%slotsPerDay] }

// line is one source's values at one timestamp. Turbine 3 is named "t3", and field 2 "f2".
type line struct {
	turbine, slot int
	fields        []row.NamedField
}

// batch is what a client sends: one request to each of some shards.
type batch struct {
	number   uint64
	hasID    bool
	key      row.BatchKey
	requests []*request
	// rival has the same ID and shard, and other content.
	rival *batch
	// term, if not zero, is the only one that may append the batch.
	term topology.Term
}

// request is a batch's part for one shard. Exactly one of lines, deletion and floors is set.
type request struct {
	batch    *batch
	model    *shardModel
	lines    []line
	deletion *deletion
	floors   store.Floors

	// appliedIndex is the committed entry that holds the request, or 0.
	appliedIndex topology.LogIndex
	// mayBeLost means that the request was committed, but a forced recovery's survivor had not applied it.
	mayBeLost bool
	sendCount int
	// rejectedCount is the number of sends that were reported never to take effect.
	rejectedCount int
}

// totalDeletionChance is the share of batches that delete all readings of a turbine, and so drop its series.
const totalDeletionChance = 0.01

// deletion covers the days from firstDay to before endDay.
type deletion struct{ turbine, firstDay, endDay int }

// sourceCache holds the IDs that one epoch of a shard has assigned.
type sourceCache struct {
	epoch   uint32
	sources [turbineCount]resolvedSource
}

type resolvedSource struct {
	id     row.SourceID
	fields map[string]row.FieldIndex
}

// findToday returns the day of live readings, which advances once per simulated second.
func (s *simulation) findToday() int { return min(int(s.now/time.Second)+1, dayCount-2) }

func (s *simulation) drawTurbine() int { return s.random.IntN(2 + s.findToday()/3) }

func (s *simulation) drawLines(number int) (lines []line) {
	today := s.findToday()
	for range 1 + s.random.IntN(3) {
		l := line{turbine: s.drawTurbine(), slot: (today-s.random.IntN(pick(s, 1, 1, today)))*slotsPerDay + s.random.IntN(slotsPerDay)}
		for _, field := range s.random.Perm(fieldCount)[:1+s.random.IntN(3)] {
			value := pick(s, row.IntValue(int64(number)), row.FloatValue(float64(number)/8), row.StringValue(fmt.Append(nil, number)))
			l.fields = append(l.fields, row.NamedField{Name: fmt.Sprint("f", field), Value: value})
		}
		lines = append(lines, l)
	}
	return lines
}

// newBatch makes a batch of one request for each model.
func (s *simulation) newBatch(hasID bool, models []*shardModel, requests ...*request) *batch {
	b := &batch{number: uint64(len(s.batches) + 1), hasID: hasID, requests: requests}
	b.key = row.BatchKey{ID: b.number * 0x9e3779b97f4a7c15, Content: b.number * 0xc2b2ae3d27d4eb4f}
	for i, r := range requests {
		r.batch = b
		r.model = models[i]
		for _, l := range r.lines {
			b.key.MaxTimestamp = max(b.key.MaxTimestamp, convertSlot(l.slot))
		}
	}
	s.batches = append(s.batches, b)
	return b
}

func (s *simulation) drawBatch() *batch {
	today := s.findToday()
	models := []*shardModel{pick(s, s.shards...)}
	switch {
	case s.chance(0.03):
		first := s.random.IntN(today + 1)
		return s.newBatch(false, models, &request{deletion: &deletion{s.drawTurbine(), first, min(first+1+s.random.IntN(3), dayCount)}})
	case s.chance(totalDeletionChance):
		return s.newBatch(false, models, &request{deletion: &deletion{s.drawTurbine(), 0, dayCount}})
	case s.chance(0.01):
		days := 1 + s.random.Int64N(int64(today/2+1))
		return s.newBatch(false, models, &request{floors: store.Floors{Readings: days * day, Rollups: s.random.Int64N(days+1) * day}})
	case s.chance(0.3):
		models = s.shards
	}
	var requests []*request
	for range models {
		requests = append(requests, &request{lines: s.drawLines(len(s.batches) + 1)})
	}
	b := s.newBatch(s.chance(0.5), models, requests...)
	if !b.hasID && s.chance(0.05) {
		b.term = models[0].lastLeaderTerm
	}
	return b
}

// startWrite sends a new batch, or uses an ID again: a recent one, or one from long ago.
func (s *simulation) startWrite() {
	var earlier *batch
	if count := len(s.batches); count > 0 && s.chance(0.3) {
		earlier = s.batches[count-1-s.random.IntN(pick(s, 1, min(count, 10), count))]
	}
	switch n := pick(s, s.nodes...); {
	case earlier == nil || !earlier.hasID:
		s.send(s.drawBatch(), n)
	case earlier.rival == nil && len(earlier.requests) == 1 && s.chance(0.2):
		b := s.newBatch(true, []*shardModel{earlier.requests[0].model}, &request{lines: s.drawLines(len(s.batches) + 1)})
		b.key.ID = earlier.key.ID
		b.rival = earlier
		earlier.rival = b
		s.send(b, n)
	default:
		s.counts["client retry"]++
		s.send(earlier, n)
	}
}

func (s *simulation) send(b *batch, n *node) {
	p := n.process
	if p == nil {
		return
	}
	p.deliver(0, func() {
		write := &replica.Write{IsBackfill: s.chance(0.1)}
		named := make([][]line, len(b.requests))
		epochs := make([]uint32, len(b.requests))
		for i, r := range b.requests {
			cache := &p.caches[r.model.shard]
			part := replica.Part{Shard: r.model.shard, Term: b.term}
			part.Command, named[i] = r.encode(cache)
			part.NameChecksum, part.SchemaChecksum = r.checksumNames(cache)
			r.model.requests[string(part.Command)] = r
			r.sendCount++
			write.Parts = append(write.Parts, part)
			epochs[i] = cache.epoch
		}
		if len(write.Parts) > 1 {
			s.counts["write to several shards"]++
		}
		write.Done = func() {
			for i, r := range b.requests {
				part := &write.Parts[i]
				cache := &p.caches[r.model.shard]
				s.log("batch %d to shard %d through node %d: outcome %d %s", b.number, part.Shard, n.id, part.Outcome, part.Reason)
				r.model.checkOutcome(r, part)
				if part.Outcome == replica.StaleEpoch && part.Epoch != cache.epoch {
					*cache = sourceCache{epoch: part.Epoch}
				} else if part.Outcome == replica.Dropped {
					*cache = sourceCache{epoch: cache.epoch}
				} else if epochs[i] == cache.epoch {
					s.cacheResolution(cache, named[i], part.Resolution)
				}
			}
		}
		p.startWrite(write, pick(s, writeTimeout, writeTimeout, s.delay(writeTimeout)))
	})
}

// encode returns the request's command, and the lines that it sends by name because cache lacks their IDs.
func (r *request) encode(cache *sourceCache) (command []byte, named []line) {
	switch d := r.deletion; {
	case r.floors.Readings != 0:
		return store.EncodeRetention(r.floors.Readings, r.floors.Rollups), nil
	case d != nil:
		// The second selector matches nothing; it makes the command unique.
		selectors := []string{fmt.Sprintf(`{turbine="t%d"}`, d.turbine), fmt.Sprintf(`{batch="%d"}`, r.batch.number)}
		times := row.TimeRange{Min: int64(d.firstDay) * day, Max: int64(d.endDay)*day - 1}
		if d.firstDay == 0 && d.endDay == dayCount {
			times = row.AllTime
		}
		command, err := store.EncodeDeletion(selectors, times)
		if err != nil {
			panic(err)
		}
		return command, nil
	}
	header := row.BatchHeader{HasID: r.batch.hasID, Key: r.batch.key, Epoch: cache.epoch}
	command = row.AppendBatchHeader(nil, header)
	for _, l := range r.lines {
		source := cache.sources[l.turbine]
		var fields []row.Field
		for _, field := range l.fields {
			if index, ok := source.fields[field.Name]; ok {
				fields = append(fields, row.Field{Index: index, Value: field.Value})
			}
		}
		if len(fields) == len(l.fields) {
			command = row.AppendRow(command, source.id, convertSlot(l.slot), fields...)
			continue
		}
		command = row.AppendNamedRow(command, l.encodeSourceKey(), convertSlot(l.slot), l.fields...)
		named = append(named, l)
	}
	header.HasNamedRows = len(named) > 0
	row.PutBatchHeader(command, header)
	return command, named
}

func (l line) encodeSourceKey() []byte {
	return row.AppendSourceKey(nil, []row.Label{{Name: "turbine", Value: fmt.Sprint("t", l.turbine)}})
}

// checksumNames covers the lines that encode sends by their IDs.
func (r *request) checksumNames(cache *sourceCache) (checksum row.NameChecksum, schemas row.SchemaChecksum) {
	for _, l := range r.lines {
		source := cache.sources[l.turbine]
		if slices.ContainsFunc(l.fields, func(field row.NamedField) bool { _, isCached := source.fields[field.Name]; return !isCached }) {
			continue
		}
		sourceHash := row.HashSource(source.id, row.HashName(l.encodeSourceKey()))
		for _, field := range l.fields {
			checksum += sourceHash.ChecksumField(source.fields[field.Name], row.HashName([]byte(field.Name)))
		}
		for name, field := range source.fields {
			schemas += sourceHash.ChecksumSchema(row.HashField(field, row.HashName([]byte(name))))
		}
	}
	return checksum, schemas
}

func (s *simulation) cacheResolution(cache *sourceCache, named []line, resolution []byte) {
	for ; len(resolution) > 0; named = slices.Delete(named, 0, 1) {
		id, indexes, rest, err := row.NextResolution(resolution, nil)
		if err != nil || len(named) == 0 || len(indexes) != len(named[0].fields) {
			s.fail("a resolution record with %d fields does not fit the named rows %v: %v", len(indexes), named, err)
		}
		source := &cache.sources[named[0].turbine]
		if source.fields == nil || source.id != id {
			*source = resolvedSource{id, map[string]row.FieldIndex{}}
		}
		for i, index := range indexes {
			source.fields[named[0].fields[i].Name] = index
		}
		resolution = rest
	}
}
