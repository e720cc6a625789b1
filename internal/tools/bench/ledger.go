package bench

import (
	"slices"
	"sync"

	"github.com/juniper-grid/sensorlog/internal/tools/generator"
)

// batchState is what the client knows about one batch.
type batchState uint8

const (
	stateAbsent  batchState = iota // Never sent, or every attempt was rejected.
	statePending                   // Dispatched and not finished.
	stateUnknown                   // Never acknowledged; some attempt may take effect.
	stateAcknowledged
	// stateReplayable is acknowledged, but has no batch ID and an attempt with an
	// unknown outcome, which may take effect again after a correction.
	stateReplayable
)

func (s batchState) isAcknowledged() bool { return s >= stateAcknowledged }

// ledger records the state of each batch of one gateway, in one byte per batch.
type ledger struct {
	mutex    sync.Mutex
	finished sync.Cond
	states   []batchState // Indexed by tick.
	// firstPending is the least tick that has not finished.
	firstPending int64
}

func newLedgers(fleet *generator.Fleet) []ledger {
	ledgers := make([]ledger, len(fleet.Gateways))
	for index := range ledgers {
		ledgers[index].finished.L = &ledgers[index].mutex
	}
	return ledgers
}

// beginNext marks the next tick as pending.
func (l *ledger) beginNext() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.states = append(l.states, statePending)
}

func (l *ledger) finish(tick int64, state batchState) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.states[tick] = state
	for l.firstPending < int64(len(l.states)) && l.states[l.firstPending] != statePending {
		l.firstPending++
	}
	l.finished.Broadcast()
}

// waitForTicks blocks until none of ticks is pending.
func (l *ledger) waitForTicks(ticks []int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, tick := range ticks {
		for l.states[tick] == statePending {
			l.finished.Wait()
		}
	}
}

func (l *ledger) countTicks() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return int64(len(l.states))
}

// ledgerSnapshot says which batches of a gateway were concurrent with a query.
type ledgerSnapshot struct {
	firstTick int64        // Earlier batches had finished when the query began.
	states    []batchState // From firstTick on, when the query began.
	endTick   int64        // Batches from this one on were dispatched after its answer.
}

// takeSnapshot leaves endTick to the caller.
func (l *ledger) takeSnapshot() ledgerSnapshot {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return ledgerSnapshot{firstTick: l.firstPending, states: slices.Clone(l.states[l.firstPending:])}
}

// buildStates returns the states for the query: a concurrent batch may be visible or not, unless it was rejected.
func (s ledgerSnapshot) buildStates(final []batchState) []batchState {
	states := slices.Clone(final[:s.endTick])
	for offset := range states[s.firstTick:] {
		isConcurrent := offset >= len(s.states) || s.states[offset] == statePending
		if state := &states[s.firstTick+int64(offset)]; isConcurrent && *state != stateAbsent {
			*state = stateUnknown
		}
	}
	return states
}

// lookUp returns the state of any tick. It may be called only after the load has ended.
func (l *ledger) lookUp(tick int64) batchState {
	if tick < 0 || tick >= int64(len(l.states)) {
		return stateAbsent
	}
	return l.states[tick]
}

// packetExpectation says what the server may hold of one packet.
type packetExpectation struct {
	required          bool // Every reading must exist.
	originalAllowed   bool
	correctionAllowed bool
}

// computeExpectation relies on the load's rule that a correction is sent only
// after the last attempt of its original has returned.
func (l *ledger) computeExpectation(route generator.Route) packetExpectation {
	first := l.lookUp(route.FirstTick)
	repeat := l.lookUp(route.RepeatTick)
	expectation := packetExpectation{required: first.isAcknowledged() || repeat.isAcknowledged()}
	if !route.Corrected {
		expectation.originalAllowed = first != stateAbsent || repeat != stateAbsent
		return expectation
	}
	overwritten := first == stateAcknowledged && repeat.isAcknowledged()
	expectation.originalAllowed = first != stateAbsent && !overwritten
	expectation.correctionAllowed = repeat != stateAbsent
	return expectation
}
