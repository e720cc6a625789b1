package ingest

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
)

func TestSecondNodeLooksUpEachSourceOnceBeforeParsing(t *testing.T) {
	engine, reference := &ingesttest.Engine{}, &ingesttest.Engine{}
	first := formatModelLines(`m,turbine=t%d a=1,b\ c=2i,s="x" 1`)
	// The string holds the line of a known source, and the last line is invalid after one.
	second := "# comment\n" + formatModelLines(`m,turbine=t%[1]d b\ c=%[1]di 2`+"\n"+`m,turbine=t%[1]d s="`+"\n"+`m,turbine=t1 a=9 9`+"\n"+`y",a=3 3`) + "m,turbine=t2 a=x 4\n"
	requireWritten(t, newTestWriter(engine), newRequest(first))
	namedRowCount, writer := engine.NamedRowCount(), newTestWriter(engine)
	actualErr := writer.WriteLines(newRequest(second))

	single := newTestWriter(reference)
	requireWritten(t, single, newRequest(first))
	if expectedErr := single.WriteLines(newRequest(second)); actualErr == nil || actualErr.Error() != expectedErr.Error() {
		t.Errorf("the error is %v, expected %v", actualErr, expectedErr)
	}
	requireReadings(t, engine, reference.Readings())
	// Without the prefetch, each of the 100 valid lines would be parsed with names and then looked up.
	if count := testutil.ToFloat64(writer.metrics.lookedUpRows); count != 50 || engine.NamedRowCount() != namedRowCount {
		t.Errorf("%v lines were looked up and %d logged with names, expected 50 and 0", count, engine.NamedRowCount()-namedRowCount)
	}
	requireNoMemoryHeld(t, writer)
}
