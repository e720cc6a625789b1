package client

import (
	"container/list"
	"errors"
	"unsafe"
)

const (
	// maxFailureBytes bounds the errors that are kept for Flush, which a program need never call. Further ones are counted.
	maxFailureBytes = 16 << 20
	// failureOverheadBytes estimates the memory of a failed Receipt and its error, without refused rows.
	failureOverheadBytes = 1 << 10
)

// failureList holds the failures that neither Flush nor Receipt.Wait has returned.
type failureList struct {
	listed        list.List // Of *Receipt, oldest first.
	sizeBytes     int
	unlistedCount int
	// takeCount is the number of calls of takeFailures.
	takeCount uint64
}

// failureState is what a failureList knows about one Receipt.
type failureState struct {
	isAdded   bool
	takeCount uint64        // That of the list when the Receipt was added.
	element   *list.Element // Nil if the failure is only counted.
}

func estimateFailureBytes(err error) int {
	if refusal, isRefusal := errors.AsType[*RefusedRowsError](err); isRefusal {
		return failureOverheadBytes + len(refusal.Rows)*int(unsafe.Sizeof(RefusedRow{}))
	}
	return failureOverheadBytes
}

func (l *failureList) addFailure(failed *Receipt) {
	failed.failureState = failureState{isAdded: true, takeCount: l.takeCount}
	if l.sizeBytes >= maxFailureBytes {
		l.unlistedCount++
		return
	}
	l.sizeBytes += estimateFailureBytes(failed.err)
	failed.failureState.element = l.listed.PushBack(failed)
}

// removeFailure has no effect if the failure has been removed or taken.
func (l *failureList) removeFailure(failed *Receipt) {
	state := failed.failureState
	failed.failureState = failureState{}
	switch {
	case !state.isAdded || state.takeCount != l.takeCount:
	case state.element == nil:
		l.unlistedCount--
	default:
		l.listed.Remove(state.element)
		l.sizeBytes -= estimateFailureBytes(failed.err)
	}
}

// takeFailures empties the list.
func (l *failureList) takeFailures() (failures []*Receipt, unlistedCount int) {
	for l.listed.Len() > 0 {
		failures = append(failures, l.listed.Remove(l.listed.Front()).(*Receipt))
	}
	unlistedCount = l.unlistedCount
	*l = failureList{takeCount: l.takeCount + 1}
	return failures, unlistedCount
}
