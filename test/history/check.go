package history

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/juniper-grid/sensorlog/test/apiclient"
)

// Promise names one checked property.
type Promise string

// The properties that Check verifies.
const (
	// PromiseDurable: an acknowledged batch is in the final state of each of its groups.
	PromiseDurable Promise = "durable"
	// PromiseCommittedOnly: whatever any read has shown is in the final state.
	PromiseCommittedOnly Promise = "committed-only"
	// PromiseNoEffect: no read shows a batch that was not sent, was rejected, or reused an ID.
	PromiseNoEffect Promise = "no-effect"
	// PromiseFresh: a leader read shows each batch that was acknowledged or seen before it began.
	PromiseFresh Promise = "fresh"
	// PromiseLinearizable: the cells of a group behave as one object, in which each
	// batch takes effect atomically and at most once, and follower reads see an earlier state.
	PromiseLinearizable Promise = "linearizable"
	// PromiseDeletion: a deletion removes the writes before it in its range for good, and nothing else.
	PromiseDeletion Promise = "deletion"
	// PromiseExactValues: values return with their type and bits.
	PromiseExactValues Promise = "exact-values"
	// PromiseResponses: status codes, error fields and error wording are as documented.
	PromiseResponses Promise = "responses"
	// PromiseLatency: a running node answers a write before clients time out.
	PromiseLatency Promise = "latency"
	// PromiseConvergence: after the faults, each group accepts a write and all nodes agree on it.
	PromiseConvergence Promise = "convergence"
)

// maxWriteLatency is the documented 4 s plus the margin to Telegraf's timeout.
const maxWriteLatency = 5 * time.Second

// discardPhrases make InfluxDB clients discard a batch that got a 5xx status.
var discardPhrases = []string{
	"partial write", "unable to parse", "points beyond retention policy",
	"hinted handoff queue not empty", "retention policy not found", "database not found",
}

const never = time.Duration(math.MaxInt64)

// Violation is one broken promise and its evidence.
type Violation struct {
	Promise  Promise
	Evidence string
}

// effect is what is known about one batch in one group. All requests that carry
// the batch form a single effect, which is how "at most once" is checked.
type effect struct {
	batch    int32
	cellMask uint8
	// possibleFrom is the start of the first request that may have taken effect.
	possibleFrom time.Duration
	// acknowledgedAt is the end of the first acknowledged request.
	acknowledgedAt time.Duration
	// committedBy is the earlier of acknowledgedAt and the end of the first read that showed it.
	committedBy time.Duration
	// deletableFrom is the start of the first deletion that may have removed the deletable reading.
	deletableFrom time.Duration
	// deletedBy is the end of the first deletion that certainly did, or of the first read that showed it.
	deletedBy time.Duration
}

type checker struct {
	history *History
	// effects holds, for each group, the effects in ascending batch order.
	effects    [][]*effect
	violations []Violation
	counts     map[Promise]int
}

// Check returns the violations in a history, at most five for each promise.
func Check(history *History) []Violation {
	c := &checker{history: history, effects: make([][]*effect, history.GroupCount), counts: map[Promise]int{}}
	for _, batch := range history.Batches {
		for _, part := range batch.Parts {
			c.effects[part.Group] = append(c.effects[part.Group], &effect{int32(batch.Number), part.CellMask, never, never, never, never, never})
		}
	}
	for index := range history.Writes {
		c.checkResponse(&history.Writes[index])
		c.addWrite(&history.Writes[index])
	}
	readsByGroup := make([][]*Read, history.GroupCount)
	for index := range history.Reads {
		read := &history.Reads[index]
		if read.Malformed != "" {
			c.report(PromiseResponses, "%v: %s", read, read.Malformed)
		}
		if read.hasAnswer() {
			c.addObservations(read)
		}
		readsByGroup[read.Group] = append(readsByGroup[read.Group], read)
	}
	c.checkDeletions()
	for group, reads := range readsByGroup {
		c.checkFinalState(group, reads)
		reads = slices.DeleteFunc(reads, func(read *Read) bool { return !read.hasAnswer() })
		for _, read := range reads {
			c.checkFreshness(read)
		}
		c.checkLinearizability(group, reads)
	}
	return c.violations
}

func (c *checker) report(promise Promise, format string, arguments ...any) {
	c.counts[promise]++
	if c.counts[promise] <= 5 {
		c.violations = append(c.violations, Violation{promise, fmt.Sprintf(format, arguments...)})
	}
}

// findEffect returns nil if the batch does not write to the group.
func (c *checker) findEffect(group int, batch int32) *effect {
	index, isFound := slices.BinarySearchFunc(c.effects[group], batch, func(e *effect, batch int32) int { return int(e.batch - batch) })
	if !isFound {
		return nil
	}
	return c.effects[group][index]
}

// describeWrites lists the requests that carried a batch.
func (c *checker) describeWrites(batch int32) string {
	var text strings.Builder
	for index := range c.history.Writes {
		if write := &c.history.Writes[index]; write.Batch == int(batch) {
			fmt.Fprintf(&text, "\n\t%v", write)
		}
	}
	return text.String()
}

// isAcknowledgment includes status 400, which acknowledges the valid lines.
func isAcknowledgment(result apiclient.WriteResult) bool {
	return result.Status == http.StatusNoContent || result.Status == http.StatusBadRequest
}

func (c *checker) checkResponse(write *Write) {
	batch, result := c.history.Batches[write.Batch-1], write.Result
	var isValid bool
	switch {
	case result.Status == 0:
		isValid = true
	case result.Status == http.StatusServiceUnavailable:
		isValid = (result.Outcome == "rejected" || result.Outcome == "unknown") &&
			!slices.ContainsFunc(discardPhrases, func(phrase string) bool { return strings.Contains(result.Message, phrase) })
	case batch.ReusesID:
		isValid = result.Status == http.StatusUnprocessableEntity
	case batch.HasInvalidLine:
		isValid = result.Status == http.StatusBadRequest && slices.Equal(result.InvalidLines, []int{1})
	default:
		isValid = result.Status == http.StatusNoContent
	}
	if !isValid {
		c.report(PromiseResponses, "%v; the batch is %+v", write, *batch)
	}
	isPaused := func(fault Fault) bool {
		return fault.Call <= write.Return && write.Call <= fault.Return && slices.Contains(fault.PausedURLs, write.URL)
	}
	if c.history.ChecksLatency && !batch.IsBinary && write.Return-write.Call > maxWriteLatency && !slices.ContainsFunc(c.history.Faults, isPaused) {
		c.report(PromiseLatency, "%v took over %v", write, maxWriteLatency)
	}
}

func (c *checker) addWrite(write *Write) {
	batch := c.history.Batches[write.Batch-1]
	if batch.ReusesID || write.Result.IsUnsent || write.Result.Outcome == "rejected" {
		return
	}
	for _, part := range batch.Parts {
		effect := c.findEffect(part.Group, int32(batch.Number))
		effect.possibleFrom = min(effect.possibleFrom, write.Call)
		if isAcknowledgment(write.Result) {
			effect.acknowledgedAt = min(effect.acknowledgedAt, write.Return)
			effect.committedBy = effect.acknowledgedAt
		}
	}
}

// addObservations treats a follower read like a leader read: what it shows must have committed.
func (c *checker) addObservations(read *Read) {
	observe := func(batch int32) {
		effect := c.findEffect(read.Group, batch)
		if effect == nil || effect.possibleFrom > read.Return {
			if c.counts[PromiseNoEffect] < 5 {
				c.report(PromiseNoEffect, "%v shows batch %d%s", read, batch, c.describeWrites(batch))
			}
			return
		}
		effect.committedBy = min(effect.committedBy, read.Return)
	}
	for _, batch := range read.Batches {
		observe(batch)
	}
	for cell, batch := range read.Cells {
		expected := ""
		if batch != 0 {
			observe(batch)
			expected = apiclient.FormatValue(computeCellValue(batch, cell))
		}
		if read.Values[cell] != expected {
			c.report(PromiseExactValues, "%v: cell %d of batch %d is %q, expected %q", read, cell, batch, read.Values[cell], expected)
		}
	}
}

func (c *checker) checkFinalState(group int, reads []*Read) {
	finalReads := map[ReadKind]*Read{}
	for _, read := range reads {
		if !read.IsFinal {
			continue
		}
		if finalReads[read.Kind] == nil {
			finalReads[read.Kind] = read
		}
		if first := finalReads[read.Kind]; !haveSameAnswer(first, read) {
			c.report(PromiseConvergence, "%v has cells %v, %d ledger readings and error %q; %v has %v, %d and %q",
				first, first.Cells, len(first.Batches), first.Unavailable, read, read.Cells, len(read.Batches), read.Unavailable)
		}
	}
	ledger := finalReads[ReadLedger]
	if ledger == nil || !ledger.hasAnswer() {
		c.report(PromiseConvergence, "group %d accepted no write or answered no read after the faults", group)
		return
	}
	for _, effect := range c.effects[group] {
		if _, isFound := slices.BinarySearch(ledger.Batches, effect.batch); isFound {
			continue
		}
		if effect.acknowledgedAt != never {
			c.report(PromiseDurable, "group %d lost batch %d%s", group, effect.batch, c.describeWrites(effect.batch))
		} else if effect.committedBy != never {
			c.report(PromiseCommittedOnly, "group %d lacks batch %d, which a read showed at %v", group, effect.batch, effect.committedBy)
		}
	}
}

func (c *checker) checkFreshness(read *Read) {
	if read.Kind == ReadCounts {
		c.checkCounts(read)
	}
	if read.IsFollower || read.Kind != ReadLedger && read.Kind != ReadLatest {
		return
	}
	for _, effect := range c.effects[read.Group] {
		if effect.committedBy >= read.Call || int(effect.batch) < read.FirstBatch {
			continue
		}
		index, isFound := slices.BinarySearch(read.Batches, effect.batch)
		if isSuperseded := read.Kind == ReadLatest && index < len(read.Batches); !isFound && !isSuperseded {
			c.report(PromiseFresh, "%v lacks batch %d, committed by %v", read, effect.batch, effect.committedBy)
			return
		}
	}
}

// checkCounts bounds each count of a query over many shards, which also detects a partial answer.
func (c *checker) checkCounts(read *Read) {
	for group, count := range read.Counts {
		minimum, maximum := 0, 0
		for _, effect := range c.effects[group] {
			if !read.IsFollower && effect.committedBy < read.Call {
				minimum++
			}
			if effect.possibleFrom <= read.Return && effect.committedBy != never {
				maximum++
			}
		}
		if count < minimum {
			c.report(PromiseFresh, "%v counts %d batches in group %d, expected at least %d", read, count, group, minimum)
		} else if count > maximum {
			c.report(PromiseCommittedOnly, "%v counts %d batches in group %d, expected at most %d", read, count, group, maximum)
		}
	}
}
