package client

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
)

// A refusal of one request says nothing about earlier attempts. So the client cancels the batch ID on a shard before it
// gives up a part or divides it. Whoever then sends that part learns of the cancellation, and delivers the rows as
// successors, whose IDs derive from the canceled one (journal/bugs/refusal-is-not-final.md).

const (
	// minSplitBytes is the size of a request up to which status 413 is an error.
	minSplitBytes = 4 << 10
	// pieceCount is the number of successors of a divided batch. It determines their IDs, so it must not change.
	pieceCount = 4
)

// errClusterChanged ends a successor, whose predecessor must start anew.
var errClusterChanged = errors.New("the client has changed its cluster")

// rowSpan is the row indexes in [start, end).
type rowSpan struct{ start, end int }

// succession is how the rows of a finished part continue.
type succession uint8

const (
	noSuccessor          succession = iota
	underNewID                      // The shard has canceled the ID.
	underSameID                     // The shard has applied the part, which is too large to ask for its refused rows at once.
	underNormalizedNames            // No shard has stored the rows under their bucket alias, and none will.
)

func (p *part) finishWithSuccessor(kind succession) {
	p.isFinished, p.succession, p.err = true, kind, nil
}

// provesNoEffect reports whether the request that has failed with err can never take effect. A proxy's 5xx proves nothing.
func provesNoEffect(err error) bool {
	refusal, isRefused := errors.AsType[*StatusError](err)
	if !isRefused {
		return errors.Is(err, errForeignAnswer)
	}
	return refusal.StatusCode < http.StatusInternalServerError && refusal.StatusCode != http.StatusRequestTimeout ||
		refusal.StatusCode == http.StatusServiceUnavailable && refusal.Code == "unavailable"
}

// handleRefusal finishes the parts of a refused request, unless they must be sent again.
func (d *delivery) handleRefusal(target *node, parts []*part, refusal *StatusError) {
	rowCount, sizeBytes := 0, 0
	for _, p := range parts {
		rowCount += len(p.rows)
		sizeBytes += len(p.sent.Rows)
	}
	isTooLarge := refusal.StatusCode == http.StatusRequestEntityTooLarge
	maySplit := isTooLarge && rowCount > 1 && sizeBytes > minSplitBytes && (d.client.config.SplitLargeBatches || d.isRecorded)
	isUncertain := d.isUncertain.Load() && !d.isRecorded
	switch {
	case !maySplit && !d.client.isPermanent(refusal):
	case maySplit && d.isRecorded:
		for _, p := range parts {
			p.finishWithSuccessor(underSameID)
		}
	case !maySplit && !isUncertain:
		for _, p := range parts {
			p.isFinished = true
		}
	case !isTooLarge && refusal.StatusCode != http.StatusBadRequest && !isScopeRefusal(refusal): // A cancellation would be refused too.
	default:
		d.cancelParts(target, parts, refusal, maySplit)
	}
}

// cancelParts finishes the parts whose shards answer. The first round records the ID, and the second tells whether it was free.
func (d *delivery) cancelParts(target *node, parts []*part, refusal error, maySplit bool) {
	if err := d.retainTurbines(target, parts); err != nil {
		for _, p := range parts {
			p.err = fmt.Errorf("%s; canceling the batch ID: %w", refusal.Error(), err)
		}
		return
	}
	for round := 0; round < 2 && len(parts) > 0; round++ {
		var request binarywrite.Request
		for _, p := range parts {
			request.Parts = append(request.Parts, binarywrite.Part{Destination: p.Destination, Epoch: p.sent.Epoch})
		}
		results, err := d.postParts(target, &request, nil)
		var recorded []*part
		for index, p := range parts {
			switch {
			case err != nil:
				p.err = fmt.Errorf("%s; canceling the batch ID: %w", refusal.Error(), err)
			case results[index].Outcome == binarywrite.Committed && round == 0:
				recorded = append(recorded, p)
			case results[index].Outcome == binarywrite.Committed:
				p.finishWithSuccessor(underSameID)
			case results[index].Outcome == binarywrite.Canceled && d.changesShards && (round == 1 || d.isIndivisible()):
				p.finishWithSuccessor(underNormalizedNames)
			case results[index].Outcome == binarywrite.Canceled && round == 1 && !maySplit:
				p.isFinished = true
			default:
				p.err = nil
				p.applyResult(&results[index], d.session)
			}
		}
		parts = recorded
	}
}

// retainTurbines makes the directory keep the destinations of the turbines of parts, even if they never get a row.
// A delayed attempt could otherwise go to a destination that lacks the cancellation.
func (d *delivery) retainTurbines(target *node, parts []*part) error {
	var names []sharding.NameHash
	for _, p := range parts {
		for _, pending := range p.rows {
			if pending.key != (sharding.Key{}) {
				names = append(names, pending.key.NameTurbine())
			}
		}
	}
	slices.Sort(names)
	for chunk := range slices.Chunk(slices.Compact(names), binarywrite.MaxCanceledTurbines) {
		var request binarywrite.Request
		for _, name := range chunk {
			request.UnroutedRows = binary.LittleEndian.AppendUint64(request.UnroutedRows, uint64(name))
		}
		if _, err := d.postParts(target, &request, nil); err != nil {
			return err
		}
	}
	return nil
}

// listContinuedRows returns the ascending indexes of the rows whose part in one of deliveries has the succession kind.
func listContinuedRows(deliveries []*delivery, kind succession) (indexes []int) {
	for _, d := range deliveries {
		for _, p := range d.parts {
			if p.succession == kind {
				for _, pending := range p.rows {
					indexes = append(indexes, pending.index)
				}
			}
		}
	}
	slices.Sort(indexes)
	return indexes
}

// planSuccessors returns the deliveries that continue the finished parts of d, in the order of their rows.
// Their IDs and spans depend on those of d alone, so every Client that sends the batch arrives at the same ones.
func (d *delivery) planSuccessors() (plans []*deliveryPlan) {
	for _, kind := range [...]succession{underSameID, underNewID} {
		indexes := listContinuedRows([]*delivery{d}, kind)
		if kind == underSameID && d.isCancellation {
			continue
		}
		count := 1
		if kind == underSameID || d.client.config.SplitLargeBatches {
			count = pieceCount
		}
		for piece, length := 0, d.span.end-d.span.start; piece < count && len(indexes) > 0; piece++ {
			span := rowSpan{d.span.start + length*piece/count, d.span.start + length*(piece+1)/count}
			rowCount, _ := slices.BinarySearch(indexes, span.end)
			if rowCount == 0 {
				continue
			}
			plan := &deliveryPlan{
				client: d.client, id: d.id, rows: d.rows, fingerprint: d.fingerprint,
				span: span, predecessor: d, indexes: indexes[:rowCount], isRecorded: kind == underSameID, isCancellation: d.isCancellation,
			}
			if kind == underNewID {
				plan.id, plan.isInherited, plan.changesShards = deriveBatchID(d.id, fmt.Sprint(span.start, span.end)), d.isInherited, d.changesShards
			}
			plans = append(plans, plan)
			indexes = indexes[rowCount:]
		}
	}
	return plans
}
