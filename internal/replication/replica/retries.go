package replica

import (
	"fmt"
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/replication/replica/frame"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/storage/store/dedup"
)

// A leader answers the retry of a batch from the batch's records alone. It reads no readings (journal/bugs/retry-answers.md).

// filterBatchID reports whether it has dealt with p, because its ID is known or needs a disk lookup.
func (h *proposalHandler) filterBatchID(g *group, p *proposal, key row.BatchKey) bool {
	sharedKey := row.ParseSharedKey(p.data[RequestIDBytes:], key)
	isPending := false
	for i := range g.waiters {
		if w := &g.waiters[i]; w.hasKey {
			isCopy := w.key.Content == key.Content || w.sharedContent == sharedKey.Content
			if isCopy && !w.isPartial && !g.needsRecordedAnswer(p) {
				h.answerDuplicate(g, p, w.index)
				return true
			}
			isPending = isPending || isCopy || w.key.ID == key.ID
		}
	}
	keys := []row.BatchKey{sharedKey, key}
	if sharedKey == key {
		keys = keys[:1]
	}
	for keyIndex, current := range keys {
		switch state := g.store.Batches().Find(current, p.checkedThrough[keyIndex]); {
		case state == dedup.Applied || state == dedup.Partial:
			h.answerRetry(g, p, current, state)
			return true
		case state == dedup.NeedsDisk:
			h.lookUpBatch(g, *p, current, keyIndex)
			return true
		case (state == dedup.Conflict || p.hasConflictOnDisk[keyIndex]) && current == key: // The ID of a shared key belongs to another scope.
			h.answer(g, p, Conflict, nil)
			return true
		}
	}
	if isPending { // The other batch may still be truncated, so neither a conflict nor its omitted rows are final yet.
		h.answer(g, p, frame.NotReady, nil)
	}
	return isPending
}

// lookUpBatch searches the segments for key in the background, and filters p again unless they have it.
func (h *proposalHandler) lookUpBatch(g *group, p proposal, key row.BatchKey, keyIndex int) {
	var state dedup.State
	h.runLookup(g, &p, func() (err error) {
		state, p.checkedThrough[keyIndex], err = g.store.Batches().FindOnDisk(key)
		return err
	}, func() {
		if state == dedup.Absent || state == dedup.Conflict {
			p.hasConflictOnDisk[keyIndex] = p.hasConflictOnDisk[keyIndex] || state == dedup.Conflict
			h.handleProposal(&p)
			return
		}
		h.answerRetry(g, &p, key, state)
	})
}

// needsRecordedAnswer reports whether a copy of p that has omitted nothing may still not confirm p as it is.
func (g *group) needsRecordedAnswer(p *proposal) bool {
	_, rows, _ := row.ParseBatch(p.data[RequestIDBytes:]) // handleBatch has checked it.
	return p.countOmissions() > 0 || store.HasRowsBelow(rows, g.store.UnlistedFloor())
}

// answerRetry answers p, whose batch the store has under key, in the state dedup.Applied or dedup.Partial.
func (h *proposalHandler) answerRetry(g *group, p *proposal, key row.BatchKey, state dedup.State) {
	if state == dedup.Applied && !g.needsRecordedAnswer(p) {
		h.answerDuplicate(g, p, 0)
		return
	}
	retry, names := *p, g.store.Catalog()
	var recorded recordedAnswer
	h.runLookup(g, &retry, func() (err error) {
		recorded, err = h.readAnswer(g.store, retry.data[RequestIDBytes:], key, state, names)
		return err
	}, func() {
		switch {
		case recorded.isCanceled:
			h.answer(g, &retry, Omitted, nil)
		case len(recorded.unlistedRows) > 0:
			// They may be stored or not. Expired claims neither, and advises no new ID.
			h.answerExpired(g, &retry, recorded.unlistedRows, names)
		case len(recorded.omittedRows) > 0:
			h.answer(g, &retry, Omitted, frame.EncodeOrdinals(recorded.omittedRows))
		case recorded.repetition != nil:
			h.counters.Duplicates++
			h.answer(g, &retry, frame.Repeated, recorded.repetition.Encode())
		default:
			h.answerDuplicate(g, &retry, 0)
		}
	})
}

// recordedAnswer is what the records of an applied batch say about the command of a retry.
type recordedAnswer struct {
	isCanceled bool
	// The batch has omitted the rows with the ordinals omittedRows. Its records do not tell about unlistedRows.
	omittedRows, unlistedRows []int
	// repetition is set if the batch has stored rows that the command omits.
	repetition *frame.Repetition
}

// readAnswer runs in the background, and may read segments. The command has passed Store.CheckIDs with names.
func (h *proposalHandler) readAnswer(shard *store.Store, command []byte, key row.BatchKey, state dedup.State, names *catalog.Catalog) (answer recordedAnswer, err error) {
	header, rows, _ := row.ParseBatch(command) // handleBatch has checked it.
	batches, omissions := shard.Batches(), row.ParseOmissions(command).Fingerprints
	repetition := frame.Repetition{ReadingsFloor: shard.UnlistedFloor()}
	if repetition.ReadingsFloor != math.MinInt64 {
		if isListed, err := batches.ListsExpiredRows(key); err != nil {
			return answer, err
		} else if isListed {
			repetition.ReadingsFloor = math.MinInt64
		}
	}
	answer.unlistedRows = store.FindRowsBelow(rows, repetition.ReadingsFloor)
	// A node has never submitted a part of text without a row or an omission. So if the retry has the whole part, one of its rows is stored.
	hasStoredRow := state == dedup.Applied && !header.Untrusted && header.ListsExpiredRows && omissions.Len() == 0
	if len(answer.unlistedRows) > 0 && (hasStoredRow && shard.ExpireTogether(rows, names) ||
		shard.HasStoredKeptRows(key, dedup.FingerprintRows(rows, answer.unlistedRows, names))) {
		answer.unlistedRows = nil
	}
	if state == dedup.Partial {
		if header.IsJoined { // After any refusal its sender sends the rows unjoined.
			answer.omittedRows = []int{0}
			return answer, nil
		}
		if answer.omittedRows, err = batches.FindOmittedRows(key, rows, names); err != nil || len(answer.omittedRows) > 0 {
			return answer, err
		}
		if answer.isCanceled, err = batches.IsCanceled(key); err != nil || omissions.Len() == 0 {
			return answer, err
		}
		if repetition.RecordedOmissions, err = batches.FindOmissions(key, omissions); err != nil {
			return answer, err
		}
	}
	if len(repetition.RecordedOmissions) == omissions.Len() {
		return answer, nil
	}
	if h.options.Shared.NeedsCompletenessRecord(header) {
		if isComplete, err := batches.HasCompleteOmissions(key); err != nil || !isComplete {
			return answer, err
		}
	}
	answer.repetition = &repetition
	return answer, nil
}

// runLookup calls search in the background, and then finish. It answers p instead if it cannot, or if search fails.
func (h *proposalHandler) runLookup(g *group, p *proposal, search func() error, finish func()) {
	if h.lookupCount >= maxLookups {
		h.answer(g, p, Rejected, fmt.Appendf(nil, "%d batch ID lookups are waiting for the disk", maxLookups))
		return
	}
	h.lookupCount++
	h.counters.DiskLookups++
	p.data = slices.Clone(p.data)
	var err error
	h.runGroupJob(g, func() { err = search() }, func() {
		h.lookupCount--
		if err != nil {
			h.answer(g, p, frame.NotReady, []byte(err.Error()))
			return
		}
		finish()
	})
}
