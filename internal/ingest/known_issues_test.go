package ingest

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// checkCopiesAreAtomic writes two copies of a batch of 400 strings of valueBytes. The first exceeds the series limit, and records
// that on one shard. The second has found room, and then writes. It returns an error if only some lines are stored.
func checkCopiesAreAtomic(t *testing.T, valueBytes int) (result error) {
	const lineCount = 400
	var body strings.Builder
	for line := range lineCount {
		fmt.Fprintf(&body, "m,turbine=t%d v=%q %d\n", line%10, strings.Repeat("x", valueBytes), line)
	}
	body.WriteString("m,turbine=t0 a=1,b=1,c=1,d=1,e=1,f=1,g=1,h=1,i=1,j=1,k=1 5\n")
	synctest.Test(t, func(t *testing.T) { // No request times out on its clock.
		engine := &ingesttest.Engine{SeriesLimit: 10}
		checked, resumed, secondResult := make(chan struct{}), make(chan struct{}), make(chan error, 1)
		second := &interruptedEngine{Engine: engine, beforeAppend: sync.OnceFunc(func() {
			close(checked)
			<-resumed
		})}
		var secondErr error
		appendCount := 0
		first := &interruptedEngine{Engine: engine, beforeAppend: func() {
			switch appendCount++; appendCount {
			case 1:
				engine.SeriesLimit = 0
				go func() { secondResult <- writeAtomically(newTestWriter(second), "id", body.String()) }()
				<-checked
			case 2:
				close(resumed)
				secondErr = <-secondResult
			}
		}}
		requireClass(t, writeAtomically(newTestWriter(first), "id", body.String()), Invalid)
		if failure := requireClass(t, secondErr, Invalid); failure.IsPartial != (len(engine.Readings()) > 0) {
			t.Fatalf("IsPartial = %t with %d readings, expected an answer that agrees with them", failure.IsPartial, len(engine.Readings()))
		}
		if actual := len(engine.Readings()); actual > 0 {
			result = errors.Join(fmt.Errorf("%d readings of %d lines are stored, expected none", actual, lineCount+1), secondErr)
		}
	})
	return result
}

// submitInPieces sends the other parts whatever the outcome of the deciding one.
func TestKnownIssueConcurrentCopiesOfALargeAtomicWriteStoreSomeLines(t *testing.T) {
	if err := checkCopiesAreAtomic(t, 100); err != nil {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, checkCopiesAreAtomic(t, MaxAtomicBytes/380))
}
