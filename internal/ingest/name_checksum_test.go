package ingest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
)

func TestRowsKeepTheirSeriesAfterUnnoticedRollback(t *testing.T) {
	const turbineCount = 200
	for _, test := range []struct{ name, otherLines, sameNodeLines string }{
		{name: "IDs are undefined"},
		{name: "sources are reassigned", otherLines: "m,turbine=t%[2]d a=0i,b\\ c=0i 2\n"},
		{name: "fields are reassigned", otherLines: "m,turbine=t%[1]d b\\ c=0i,a=0i 2\n"},
		{name: "the cache has two sources for an ID", sameNodeLines: "m,turbine=t%[1]d,mast=%[2]d a=0i,b\\ c=0i 2\n"},
	} {
		t.Run(test.name, func(t *testing.T) {
			engine := &ingesttest.Engine{}
			writeLines := func(writer *Writer, format string) {
				t.Helper()
				var text strings.Builder
				for turbine := 0; format != "" && turbine < turbineCount; turbine++ {
					fmt.Fprintf(&text, format, turbine, turbineCount-1-turbine)
				}
				requireWritten(t, writer, newRequest(text.String()))
			}
			writer := newTestWriter(engine)
			writeLines(writer, "m,turbine=t%[1]d a=0i,b\\ c=0i 1\n")
			engine.RollBackIDs()
			writeLines(newTestWriter(engine), test.otherLines)
			writeLines(writer, test.sameNodeLines)
			engine.ClearReadings()

			writeLines(writer, "m,turbine=t%[1]d a=%[1]di,b\\ c=-%[1]di 3\n")
			reference := &ingesttest.Engine{}
			writeLines(newTestWriter(reference), "m,turbine=t%[1]d a=%[1]di,b\\ c=-%[1]di 3\n")
			requireReadings(t, engine, reference.Readings())
		})
	}
}

func TestValidCachedIDsPassTheChecksum(t *testing.T) {
	engine := &ingesttest.Engine{}
	requireWritten(t, newTestWriter(engine), newRequest(`m unknown=0,a=0,b\,c=0,other=0,e=0 1`))
	writer := newTestWriter(engine)
	requireWritten(t, writer, newRequest(`m e=1,a=1,b\,c=1 2`))
	expected := engine.NamedRowCount()
	requireWritten(t, writer, newRequest("m b\\,c=\"text\",e=2,a=2,a=3 3\nm a=4 4\nm e=4 4\nm b\\,c=4 4"))
	if actual := engine.NamedRowCount(); actual != expected {
		t.Fatalf("%d named rows were applied, expected %d", actual, expected)
	}
}

func TestSchemaChecksumMatchesWhileTheCacheHasEveryField(t *testing.T) {
	engine := &ingesttest.Engine{}
	writer := newTestWriter(engine)
	requireWritten(t, writer, newRequest(`m a=0,b\,c=0,d=0 1`))
	for _, step := range []struct {
		writer             *Writer
		text               string
		expectedMatchCount int
	}{
		{writer, "m d=1,a=1 2\nm b\\,c=\"text\" 3", 1},
		{newTestWriter(engine), "m unknown=2 4", 1},
		{writer, "m d=3,a=3 5", 1},
		{writer, "m unknown=4 6", 1},
		{writer, "m d=5,a=5 7", 2},
	} {
		requireWritten(t, step.writer, newRequest(step.text))
		if actual := engine.SchemaMatchCount(); actual != step.expectedMatchCount {
			t.Fatalf("after %q, %d parts had the leader's schemas, expected %d", step.text, actual, step.expectedMatchCount)
		}
	}
}
