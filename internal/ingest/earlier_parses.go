package ingest

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/linesplit"
	"github.com/juniper-grid/sensorlog/internal/replica"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/topology"
)

// A shard records a batch under the greatest timestamp of the lines that parse, and after a cut string those differ between
// releases. Such a batch is first looked up under the timestamp of each release (journal/bugs/unclosed-string-swallows-lines.md).

var errLookupFormat = errors.New("until the cluster's upgrade is complete, a batch with an Idempotency-Key is not stored if earlier releases parse the lines after its unclosed string differently")

// parseResult describes the rows of a request under one linesplit.Rule.
type parseResult struct {
	maxTimestamp int64
	lines        []uint32 // Ascending.
}

// parseWithEarlierRules follows parseRows, and leaves the same rows staged. It returns the results of the rules,
// oldest first and ending with the current one, or nil if no earlier release can have recorded another key.
func (b *batch) parseWithEarlierRules(body []byte, parse func() error) ([]parseResult, error) {
	if !b.dependsOnSplitRule || !b.hasID || len(b.records) == 0 {
		return nil, nil
	}
	startTime := time.Now()
	defer func() {
		b.parser.splitRule = linesplit.CurrentRule
		b.deadline = b.deadline.Add(time.Since(startTime)) // Otherwise every attempt of a large batch would time out.
	}()
	currentMaxTimestamp := b.key.MaxTimestamp
	var parses []parseResult
	for _, rule := range [...]linesplit.Rule{linesplit.OldestRule, linesplit.Format4Rule, linesplit.CurrentRule} {
		b.resetRows()
		b.key.MaxTimestamp = math.MinInt64
		b.requiredFloor = math.MinInt64
		b.parser.splitRule = rule
		if err := b.parseRows(body, parse); err != nil {
			return nil, err
		}
		if rule != linesplit.CurrentRule && (len(b.records) == 0 || b.key.MaxTimestamp == currentMaxTimestamp) {
			continue
		}
		if err := b.chargeBytes(4 * int64(len(b.records))); err != nil {
			return nil, err
		}
		lines := make([]uint32, len(b.records))
		for index := range b.records {
			lines[index] = b.records[index].line
		}
		parses = append(parses, parseResult{b.key.MaxTimestamp, lines})
	}
	if len(parses) == 1 {
		return nil, nil
	}
	if !b.writer.config.Format.Allows(topology.Format5) { // An earlier leader would append a lookup.
		return nil, rejectRequest(errLookupFormat)
	}
	return parses, nil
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
		if _, isParsed := slices.BinarySearch(state.storedParse.lines, b.records[next].line); !isParsed {
			refusal.RefusedRows = append(refusal.RefusedRows, ordinal)
		}
		next = b.records[next].next
	}
	b.removeRefusedRows(&refusal, state)
	part.Command = refusal.Command
	b.putHeader(part.Command, state)
}
