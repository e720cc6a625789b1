package ingest

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

func TestShardLimitRejectsAllLinesOfAnAtomicWrite(t *testing.T) {
	for name, rejected := range map[string]string{"series limit": "m,turbine=t0 a=1,b=1,c=1,d=1,e=1,f=1,g=1,h=1,i=1,j=1,k=1 5\n", "floor": "m,turbine=t0 v=1i 1\n"} {
		for _, turbineCount := range []int{1, 10} {
			for _, id := range []string{"", "id"} {
				for _, losesIDs := range []bool{false, true} {
					engine := &ingesttest.Engine{SeriesLimit: 10, Intercept: refuseTimestampOne}
					writer := newTestWriter(engine)
					requireWritten(t, writer, newRequest(formatTurbineLines(turbineCount, 1, 5)))
					if losesIDs {
						engine.RollBackIDs()
					}
					expected, valid := engine.Readings(), formatTurbineLines(turbineCount, 2, 5)
					request := newRequestWithID(id, valid+rejected)
					request.RefusesPartialWrite = true
					err := writer.WriteLines(request)
					if !slices.Equal(listInvalidLines(t, err), []int{turbineCount + 1}) || !strings.Contains(err.Error(), "nothing was stored") {
						t.Fatalf("%s, %d turbines, ID %q: actual %v, expected a rejection for the last line", name, turbineCount, id, err)
					}
					requireReadings(t, engine, expected)

					request = newRequestWithID(id+id, valid) // The refusal has used up the ID.
					request.RefusesPartialWrite = true
					requireWritten(t, writer, request)
					for reading := range maps.Keys(expected) {
						expected[reading] = "2i"
					}
					requireReadings(t, engine, expected)
					requireNoMemoryHeld(t, writer)
				}
			}
		}
	}
}

// refuseTimestampOne acts as a shard whose floor is 2.
func refuseTimestampOne(part *replica.Part, _ bool, apply func()) {
	_, rows, _ := row.ParseBatch(part.Command)
	part.RefusedRows = nil
	for ordinal := 0; len(rows) > 0; ordinal++ {
		var current row.Row
		if current, rows = row.NextRow(rows); current.Timestamp() == 1 {
			part.Outcome, part.RefusedRows = replica.Expired, append(part.RefusedRows, ordinal)
		}
	}
	if len(part.RefusedRows) == 0 {
		apply()
	}
}

func TestLimitThatIsReachedAfterTheCheckIsReportedAsAPartialWrite(t *testing.T) {
	engine := &ingesttest.Engine{Intercept: func(part *replica.Part, isBackfill bool, apply func()) {
		if header, _, _ := row.ParseBatch(part.Command); header.IsLookup {
			apply()
		} else {
			refuseTimestampOne(part, isBackfill, apply)
		}
	}}
	request := newRequest(formatTurbineLines(10, 1, 5) + "m,turbine=t0 v=1i 1\n")
	request.RefusesPartialWrite = true
	failure := requireClass(t, newTestWriter(engine).WriteLines(request), Invalid)
	if !failure.IsPartial || !strings.HasPrefix(failure.Message, "partial write") || len(engine.Readings()) != 10 {
		t.Errorf("actual %v with %d readings, expected a partial write of 10", failure, len(engine.Readings()))
	}
}

// An answer of "nothing was stored" would make the sender write those lines again, under another ID.
func TestRejectedRetryOfAnAtomicWriteReportsWhatItsFirstAttemptStored(t *testing.T) {
	for _, test := range []struct {
		name         string
		turbineCount int
		failsShard   bool
	}{
		{name: "one shard failed", turbineCount: 10, failsShard: true},
		{name: "floor of the only shard", turbineCount: 1},
		{name: "floor of one of several shards", turbineCount: 10},
	} {
		t.Run(test.name, func(t *testing.T) {
			isRetry := false
			engine := &ingesttest.Engine{Intercept: func(part *replica.Part, isBackfill bool, apply func()) {
				if header, _, _ := row.ParseBatch(part.Command); isRetry {
					refuseTimestampOne(part, isBackfill, apply)
				} else if test.failsShard && !header.IsLookup {
					part.Outcome = replica.Committed
					if refuseTimestampOne(part, isBackfill, apply); part.Outcome == replica.Expired {
						part.Outcome = replica.Rejected
					}
				} else {
					apply()
				}
			}}
			writer := newTestWriter(engine)
			write := func() error {
				request := newRequestWithID("id", formatTurbineLines(test.turbineCount, 1, 5)+"m,turbine=t0 v=1i 1\n")
				request.RefusesPartialWrite = true
				return writer.WriteLines(request)
			}
			if err := write(); (err != nil) != test.failsShard || len(engine.Readings()) == 0 {
				t.Fatalf("the first attempt returned %v and stored %d readings, expected some", err, len(engine.Readings()))
			}
			isRetry = true
			failure := requireClass(t, write(), Invalid)
			if !failure.IsPartial || len(failure.Lines) != 1 || len(engine.Readings()) < test.turbineCount {
				t.Errorf("actual %v with %d readings, expected a partial write of at least %d", failure, len(engine.Readings()), test.turbineCount)
			}
			requireNoMemoryHeld(t, writer)
		})
	}
}

func writeAtomically(writer *Writer, id, body string) error {
	request := newRequestWithID(id, body)
	request.RefusesPartialWrite = true
	return writer.WriteLines(request)
}

func requireNothingStored(t *testing.T, engine *ingesttest.Engine, err error) {
	t.Helper()
	if failure := requireClass(t, err, Invalid); failure.IsPartial || len(engine.Readings()) > 0 {
		t.Fatalf("actual %v with %d readings, expected that nothing was stored", failure, len(engine.Readings()))
	}
}

func TestRefusalOfAnAtomicWriteIsFinal(t *testing.T) {
	for _, turbineCount := range []int{0, 10} {
		engine := &ingesttest.Engine{SeriesLimit: 10}
		body := formatTurbineLines(turbineCount, 1, 5) + "m,turbine=t0 a=1,b=1,c=1,d=1,e=1,f=1,g=1,h=1,i=1,j=1,k=1 5\n"
		requireNothingStored(t, engine, writeAtomically(newTestWriter(engine), "id", body))
		engine.SeriesLimit = 0
		requireNothingStored(t, engine, writeAtomically(newTestWriter(engine), "id", body))

		// A node of 0.5.0 ignores the parameter.
		if lines := listInvalidLines(t, newTestWriter(engine).WriteLines(newRequestWithID("id", body))); len(lines) != turbineCount+1 || len(engine.Readings()) > 0 {
			t.Errorf("without the parameter, the lines %v were refused and %d readings stored, expected all and none", lines, len(engine.Readings()))
		}
	}
}

func TestAttemptBetweenTheLookupAndTheRefusalMakesAPartialWrite(t *testing.T) {
	body := formatTurbineLines(10, 1, 5) + "m,turbine=t0 v=1i 1\n"
	engine := &ingesttest.Engine{}
	isOtherAttemptDone := false
	engine.Intercept = func(part *replica.Part, isBackfill bool, apply func()) {
		if header, rows, _ := row.ParseBatch(part.Command); !header.IsLookup && len(rows) == 0 && !isOtherAttemptDone {
			isOtherAttemptDone = true
			requireClass(t, newTestWriter(engine).WriteLines(newRequestWithID("id", body)), Invalid)
		}
		refuseTimestampOne(part, isBackfill, apply)
	}
	if failure := requireClass(t, writeAtomically(newTestWriter(engine), "id", body), Invalid); !failure.IsPartial || len(failure.Lines) != 1 || len(engine.Readings()) != 10 {
		t.Errorf("actual %v with %d readings, expected a partial write of 10", failure, len(engine.Readings()))
	}
}

// A node of 0.5.0 writes as this one does without the parameter.
func TestMalformedAtomicWriteAgreesWithAnAttemptAtAnEarlierRelease(t *testing.T) {
	body := formatTurbineLines(10, 1, 5) + "m v=\n"
	engine := &ingesttest.Engine{}
	writer := newTestWriter(engine)
	requireClass(t, writer.WriteLines(newRequestWithID("earlier", body)), Invalid)
	if failure := requireClass(t, writeAtomically(writer, "earlier", body), Invalid); !failure.IsPartial || len(failure.Lines) != 1 {
		t.Errorf("the retry of a stored batch got %v, expected a partial write without one line", failure)
	}

	engine = &ingesttest.Engine{}
	writer = newTestWriter(engine)
	writer.config.Format = new(topology.ClusterFormat)
	requireNothingStored(t, engine, writeAtomically(writer, "later", body))
	if lines := listInvalidLines(t, newTestWriter(engine).WriteLines(newRequestWithID("later", body))); len(lines) != 11 || len(engine.Readings()) > 0 {
		t.Errorf("a delayed attempt refused the lines %v and stored %d readings, expected all and none", lines, len(engine.Readings()))
	}
	requireNoMemoryHeld(t, writer)
}

// One copy of a batch exceeds the series limit. Then a deletion makes room, and a second copy passes its checks.
func TestConcurrentCopiesOfAnAtomicWriteStoreAllLinesOrNone(t *testing.T) {
	const readingCount = 21
	body := formatTurbineLines(10, 1, 5) + "m,turbine=t0 a=1,b=1,c=1,d=1,e=1,f=1,g=1,h=1,i=1,j=1,k=1 5\n"
	for recordCount := range 4 { // The refusals that the first copy has recorded when the second writes.
		engine := &ingesttest.Engine{SeriesLimit: 10}
		checked, resumed, secondResult := make(chan struct{}), make(chan struct{}), make(chan error, 1)
		reportChecked := sync.OnceFunc(func() { close(checked) })
		second := &interruptedEngine{Engine: engine, beforeAppend: func() {
			reportChecked()
			<-resumed
		}}
		finishSecond := sync.OnceValue(func() error {
			close(resumed)
			return <-secondResult
		})
		appendCount := 0
		first := &interruptedEngine{Engine: engine, beforeAppend: func() {
			if appendCount == 0 {
				engine.SeriesLimit = 0
				go func() { secondResult <- writeAtomically(newTestWriter(second), "id", body) }()
				<-checked
			}
			if appendCount++; appendCount > recordCount {
				_ = finishSecond() // It is checked below.
			}
		}}
		errs := []error{writeAtomically(newTestWriter(first), "id", body), finishSecond()}
		for _, err := range errs {
			if recordCount > 0 {
				requireNothingStored(t, engine, err)
			} else if err != nil || len(engine.Readings()) != readingCount {
				t.Errorf("actual %v with %d readings, expected all %d", err, len(engine.Readings()), readingCount)
			}
		}
	}
}

// interruptedEngine writes one part at a time, and calls beforeAppend before each that is no lookup.
type interruptedEngine struct {
	*ingesttest.Engine
	beforeAppend func()
}

func (e *interruptedEngine) Write(parts []replica.Part, deadline time.Time, isBackfill bool) {
	for index := range parts {
		if header, _, err := row.ParseBatch(parts[index].Command); err == nil && !header.IsLookup {
			e.beforeAppend()
		}
		e.Engine.Write(parts[index:index+1], deadline, isBackfill)
	}
}

// holdCountingEngine counts the calls of Write that a busy node would hold for the batch delay.
type holdCountingEngine struct {
	*ingesttest.Engine
	heldCount int
}

func (e *holdCountingEngine) Write(parts []replica.Part, deadline time.Time, isBackfill bool) {
	if row.IsBatch(parts[0].Command) && !parts[0].SkipsBatchDelay {
		e.heldCount++
	}
	e.Engine.Write(parts, deadline, isBackfill)
}

func TestWriteIsHeldForOneBatchDelay(t *testing.T) {
	engine := &holdCountingEngine{Engine: &ingesttest.Engine{}}
	writer := newTestWriter(engine)
	for _, refusesPartialWrite := range []bool{true, false} {
		for _, id := range []string{"", fmt.Sprint(refusesPartialWrite)} {
			engine.heldCount = 0
			request := newRequestWithID(id, formatTurbineLines(20, 1, 5))
			request.RefusesPartialWrite = refusesPartialWrite
			if requireWritten(t, writer, request); engine.heldCount != 1 {
				t.Errorf("with RefusesPartialWrite = %v and the ID %q, %d calls were held, expected 1", refusesPartialWrite, id, engine.heldCount)
			}
		}
	}
}
