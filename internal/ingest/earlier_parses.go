package ingest

import (
	"errors"
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/ingest/linesplit"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// A shard records a batch under the greatest timestamp of the lines that parse, and after a cut string those differ between
// releases. Such a batch is first looked up under the timestamp of each release (journal/bugs/unclosed-string-swallows-lines.md).

var errLookupFormat = errors.New("until the cluster's upgrade is complete, a batch with an Idempotency-Key is not stored if earlier releases parse the lines after its unclosed string differently")

// parseResult describes the rows of a request under one linesplit.Rule.
type parseResult struct {
	rule         linesplit.Rule
	position     int // The start of the next line under rule.
	maxTimestamp int64
	hasRows      bool
	droppedLines []uint32 // The lines with a row that rule takes for the content of a string. Ascending.
}

// followEarlierRules advances the earlierParses past the line from start to newline, which has just been parsed.
// It parses text again only where a rule may differ, so a large batch stays within its deadline.
func (p *lineParser) followEarlierRules(start, newline int) {
	b := p.batch
	if !b.hasID {
		return
	}
	if b.earlierParses == nil {
		for _, rule := range [...]linesplit.Rule{linesplit.OldestRule, linesplit.Format4Rule} {
			b.earlierParses = append(b.earlierParses, parseResult{rule: rule, position: start, maxTimestamp: b.key.MaxTimestamp, hasRows: len(b.records) > 0})
		}
	}
	isShared, lineTimestamp := !b.dependsOnSplitRule, b.lastTimestamp
	hasRow := len(b.records) > 0 && b.records[len(b.records)-1].line == uint32(p.line)
	for index := range b.earlierParses {
		switch parse := &b.earlierParses[index]; {
		case parse.position == start && isShared:
			parse.position = newline + 1
			parse.maxTimestamp = max(parse.maxTimestamp, lineTimestamp)
			parse.hasRows = parse.hasRows || hasRow
		case hasRow:
			parse.droppedLines = append(parse.droppedLines, uint32(p.line))
			fallthrough
		default:
			p.parseThrough(parse, newline)
		}
	}
	b.dependsOnSplitRule, b.lastTimestamp = false, math.MinInt64
	p.previousEnd = "" // So that the next line sets lastTimestamp.
}

// parseThrough adds the lines that start up to the position limit to parse. It neither stages nor rejects them.
func (p *lineParser) parseThrough(parse *parseResult, limit int) {
	if parse.position > limit {
		return
	}
	b, startTime := p.batch, p.batch.writer.readParseClock()
	maxTimestamp, requiredFloor, stringLineCount := b.key.MaxTimestamp, b.requiredFloor, p.stringLineCount
	b.key.MaxTimestamp, p.splitRule, p.previousEnd = parse.maxTimestamp, parse.rule, ""
	for parse.position <= min(limit, len(p.text)-1) {
		newline, isIgnored := p.text.skipIgnoredLine(parse.position)
		if !isIgnored {
			var problem lineProblem
			if _, _, newline, problem = p.encodeNamedLine(parse.position); problem.cause == causeNone {
				parse.hasRows = true
			} else {
				newline = p.skipInvalidLine(parse.position)
			}
		}
		parse.position = newline + 1
	}
	parse.maxTimestamp, p.splitRule = b.key.MaxTimestamp, linesplit.CurrentRule
	b.key.MaxTimestamp, b.requiredFloor, p.stringLineCount = maxTimestamp, requiredFloor, stringLineCount
	b.deadline = b.deadline.Add(b.writer.readParseClock().Sub(startTime)) // Otherwise every attempt of a batch with a million cut strings could time out.
}

// listParses follows parseRows. It returns the results of the rules, oldest first and ending with the current one,
// or nil if no earlier release can have recorded another key.
func (b *batch) listParses() ([]parseResult, error) {
	parses := slices.DeleteFunc(b.earlierParses, func(parse parseResult) bool {
		return !parse.hasRows || parse.maxTimestamp == b.key.MaxTimestamp
	})
	if len(parses) == 0 || len(b.records) == 0 {
		return nil, nil
	}
	if !b.writer.config.Format.Allows(topology.Format5) { // An earlier leader would append a lookup.
		return nil, rejectRequest(errLookupFormat)
	}
	for _, parse := range parses {
		if err := b.chargeBytes(4 * int64(cap(parse.droppedLines))); err != nil {
			return nil, err
		}
	}
	return append(parses, parseResult{maxTimestamp: b.key.MaxTimestamp}), nil
}

// lookUpEarlierAttempts sets the storedParse of each destination that has the batch, and rejects the lines which that parse lacks.
func (b *batch) lookUpEarlierAttempts(parses []parseResult) error {
	if len(parses) == 0 || len(b.parts) == 0 {
		return nil
	}
	if err := b.admitParts(); err != nil {
		return err
	}
	defer b.endSubmission()
	// A record can match several timestamps. The newest rule is last, so no line that a concurrent attempt stores is rejected.
	for index := range parses {
		if err := b.lookUpParse(&parses[index]); err != nil {
			return err
		}
	}
	for index := range b.parts {
		if state := b.findState(&b.parts[index]); state.storedParse != nil {
			b.removeUnparsedRows(&b.parts[index], state)
		}
	}
	return nil
}

// lookUpParse makes parse the storedParse of each destination that finds the batch under parse.maxTimestamp.
func (b *batch) lookUpParse(parse *parseResult) error {
	key := b.key
	key.MaxTimestamp = parse.maxTimestamp
	lookups := make([]replica.Part, len(b.parts))
	for index := range b.parts {
		state := b.findState(&b.parts[index])
		header := row.BatchHeader{Key: state.DeriveBatchKey(key), HasID: true, Epoch: state.epoch, IsLookup: true}
		lookups[index] = replica.Part{Shard: state.Shard, Command: row.AppendBatchHeader(nil, header)}
	}
	b.writeParts(lookups)
	for index := range lookups {
		switch lookup := &lookups[index]; lookup.Outcome {
		case replica.Committed, replica.Omitted:
			b.findState(lookup).storedParse = parse
		case replica.Absent, replica.Conflict: // Conflict also means that the shard has no record of this content.
		default:
			return newError(Rejected, "shard %d: %s; nothing was stored, send the batch again", lookup.Shard, lookup.Reason)
		}
	}
	return nil
}

// removeUnparsedRows makes part a retry of state.storedParse, and rejects its other lines.
func (b *batch) removeUnparsedRows(part *replica.Part, state *destinationState) {
	refusal := replica.Part{Command: part.Command, Outcome: replica.Omitted}
	next := state.firstRecord
	for ordinal := range state.rowCount {
		if _, isDropped := slices.BinarySearch(state.storedParse.droppedLines, b.records[next].line); isDropped {
			refusal.RefusedRows = append(refusal.RefusedRows, ordinal)
		}
		next = b.records[next].next
	}
	b.removeRefusedRows(&refusal, state)
	part.Command = refusal.Command
	b.putHeader(part.Command, state)
}
