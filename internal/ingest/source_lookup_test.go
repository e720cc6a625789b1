package ingest

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// formatModelLines returns line for each of 50 turbines. Its operand is the turbine's number.
func formatModelLines(line string) string {
	var text strings.Builder
	for turbine := range 50 {
		fmt.Fprintf(&text, line+"\n", turbine)
	}
	return text.String()
}

func TestSecondNodeLogsNamesOnlyForNewSeries(t *testing.T) {
	bodies := []string{
		formatModelLines(`m,turbine=t%d a=1,b\ c=2i,slow="x",d=t 1`),
		formatModelLines(`m,turbine=t%[1]d d=f,a=%[1]d,a=7 2` + "\n" + `m,turbine=t%[1]d b\ c=%[1]di 2`),
		formatModelLines(`m,turbine=t%[1]d slow="%[1]d" 3`),
	}
	engine, reference := &ingesttest.Engine{}, &ingesttest.Engine{}
	requireWritten(t, newTestWriter(engine), newRequest(bodies[0]))
	namedRowCount := engine.NamedRowCount()
	second := newTestWriter(engine)
	bodies[1] += "m,turbine=t0 a=5,new=1 2\nm,turbine=new a=1 2\n"
	requireWritten(t, second, newRequest(bodies[1]))
	lookupCount := engine.LookupCount()
	requireWritten(t, second, newRequest(bodies[2]))
	if actual := engine.NamedRowCount() - namedRowCount; actual != 2 || engine.LookupCount() != lookupCount {
		t.Errorf("the second node logged %d named rows and made %d further lookups, expected 2 and 0", actual, engine.LookupCount()-lookupCount)
	}
	first := newTestWriter(reference)
	for _, body := range bodies {
		requireWritten(t, first, newRequest(body))
	}
	requireReadings(t, engine, reference.Readings())
	requireNoMemoryHeld(t, second)
}

func TestFailedWriteStillCachesTheIDs(t *testing.T) {
	body := formatModelLines(`m,turbine=t%d a=1,b=2 1`)
	engine := &ingesttest.Engine{}
	requireWritten(t, newTestWriter(engine), newRequest(body))
	second := newTestWriter(engine)
	engine.Intercept = func(part *replica.Part, _ bool, _ func()) { part.Outcome = replica.Unknown }
	if err := second.WriteLines(newRequest(body)); err == nil {
		t.Fatal("the write succeeded, expected an unknown outcome")
	}
	engine.Intercept = nil
	namedRowCount, lookupCount := engine.NamedRowCount(), engine.LookupCount()
	requireWritten(t, second, newRequest(body))
	if engine.NamedRowCount() != namedRowCount || engine.LookupCount() != lookupCount {
		t.Errorf("the retry had %d named rows and %d lookups, expected none", engine.NamedRowCount()-namedRowCount, engine.LookupCount()-lookupCount)
	}
}

// A full cache does not learn the IDs of a lookup, so their names must come from the lookup itself.
func TestRowsOfALookupRegainTheirNamesWithoutTheCache(t *testing.T) {
	body := formatModelLines(`m,turbine=t%[1]d a=%[1]d,b\ c=2i 1`)
	engine := &ingesttest.Engine{}
	requireWritten(t, newTestWriter(engine), newRequest(body))
	expected := engine.Readings()
	engine.ClearReadings()
	second := newTestWriter(engine)
	second.cache.Store(newSourceCache(0))
	invalidateIDs := sync.OnceFunc(engine.RollBackIDs) // After the lookups, like a deletion that was not yet applied.
	engine.Intercept = func(_ *replica.Part, _ bool, apply func()) { invalidateIDs(); apply() }
	requireWritten(t, second, newRequest(body))
	requireReadings(t, engine, expected)
	requireNoMemoryHeld(t, second)
}

func TestLookupWaitsForTheUpgrade(t *testing.T) {
	engine := &ingesttest.Engine{}
	writer := newTestWriter(engine)
	writer.config.Format = new(topology.ClusterFormat)
	requireWritten(t, writer, newRequest("m a=1 1"))
	if count := engine.LookupCount(); count != 0 {
		t.Errorf("%d lookups at format version %d, expected none: a leader of that version would append them", count, writer.config.Format.Version())
	}
}

// The Go client can define fields whose names line protocol cannot spell.
func TestDescribedNamesMakeNoInvalidLineValid(t *testing.T) {
	for _, name := range []string{`a\`, "a\tb", "a\nb"} {
		engine := &ingesttest.Engine{}
		first := newTestWriter(engine)
		var shard topology.ShardID
		engine.Intercept = func(part *replica.Part, _ bool, apply func()) { shard = part.Shard; apply() }
		requireWritten(t, first, newRequest("m v=1 1"))
		key := row.AppendLabel(nil, measurementLabel, []byte("m"))
		command := row.AppendBatchHeader(nil, row.BatchHeader{Key: row.BatchKey{MaxTimestamp: 1}, HasNamedRows: true})
		command = row.AppendNamedRow(command, key, 1, row.NamedField{Name: name, Value: row.StringValue([]byte("x"))})
		engine.Write([]replica.Part{{Shard: shard, Command: command}}, time.Time{}, false)

		second := newTestWriter(engine)
		requireWritten(t, second, newRequest("m v=2 2"))
		if err := second.WriteLines(newRequest("m " + name + "=3 3")); err == nil {
			t.Errorf("a line with the field name %q was accepted, expected 400 as from a node without a cache", name)
		}
	}
}

// Requests rotate among nodes, as behind a round-robin proxy.
func TestRotatingNodesStoreWhatOneNodeStores(t *testing.T) {
	for _, profile := range []string{"fleet", "narrow"} {
		bodies, _ := generateBodies(t, profile, 40_000)
		engine, reference := &ingesttest.Engine{}, &ingesttest.Engine{}
		writers := []*Writer{newTestWriter(engine), newTestWriter(engine), newTestWriter(engine)}
		single := newTestWriter(reference)
		for _, body := range bodies {
			requireWritten(t, single, &Request{Body: bytes.NewReader(body)})
			requireWritten(t, writers[0], &Request{Body: bytes.NewReader(body)})
		}
		expected := engine.NamedRowCount()
		for _, writer := range writers[1:] {
			engine.ClearReadings()
			for range 2 { // With lookups, and then with the cache.
				for _, body := range bodies {
					requireWritten(t, writer, &Request{Body: bytes.NewReader(body)})
				}
				requireReadings(t, engine, reference.Readings())
				engine.ClearReadings()
			}
		}
		if actual := engine.NamedRowCount(); actual != expected {
			t.Errorf("%s: the other nodes logged %d named rows, expected none", profile, actual-expected)
		}
	}
}
