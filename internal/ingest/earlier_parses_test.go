package ingest

import (
	"slices"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
	"github.com/juniper-grid/sensorlog/internal/replica"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/topology"
)

// cutStringsBody has another greatest timestamp under each linesplit.Rule.
const cutStringsBody = "m v=1 1\nm s=\"cut\nm v=3 3\nm s=\" OK\" 4\nm s=\"cut\nm v=6 6\nm s=\"\nQUI=\" 7\n"

// newTimestampKeyedEngine returns an engine that finds a batch only under its MaxTimestamp, as a segment does.
// It ignores the content hash, so a request with only the lines that an earlier release parses stands for its attempt.
func newTimestampKeyedEngine() *ingesttest.Engine {
	return &ingesttest.Engine{Intercept: func(part *replica.Part, _ bool, apply func()) {
		header, _, _ := row.ParseBatch(part.Command)
		keyed := header
		keyed.Key.ID += uint64(header.Key.MaxTimestamp)
		keyed.Key.Content = 0
		row.PutBatchHeader(part.Command, keyed)
		apply()
		row.PutBatchHeader(part.Command, header)
	}}
}

func TestBatchWithACutStringAppliesOnceAcrossUpgrade(t *testing.T) {
	for release, test := range map[string]struct {
		parsedLines   string
		readingCount  int
		expectedLines []int
	}{
		"0.4.0":    {"m v=1 1", 1, []int{2, 3, 4, 5, 6, 7}},
		"format 4": {"m v=1 1\nm v=3 3\nm s=\" OK\" 4", 3, []int{2, 5, 6, 7}},
		"current":  {cutStringsBody, 5, []int{2, 5}},
	} {
		t.Run(release, func(t *testing.T) {
			engine := newTimestampKeyedEngine()
			writer := newTestWriter(engine)
			if err := writer.WriteLines(newRequestWithID("id", test.parsedLines)); len(engine.Readings()) != test.readingCount {
				t.Fatalf("the first attempt stored %v with error %v, expected %d readings", engine.Readings(), err, test.readingCount)
			}
			requireWritten(t, writer, newRequest("m v=100 1"))
			expected := engine.Readings()
			for _, receiver := range []*Writer{writer, newTestWriter(engine)} { // With cached IDs, and with names.
				lines := listInvalidLines(t, receiver.WriteLines(newRequestWithID("id", cutStringsBody)))
				requireReadings(t, engine, expected)
				if !slices.Equal(lines, test.expectedLines) {
					t.Errorf("invalid lines = %v, expected %v", lines, test.expectedLines)
				}
				requireNoMemoryHeld(t, receiver)
			}
		})
	}
}

func TestFailedLookupStoresNothing(t *testing.T) {
	// Committed stands for a match in a memtable that is flushed before the rows arrive.
	for outcome, expected := range map[replica.Outcome]ErrorClass{replica.Unknown: Rejected, replica.Rejected: Rejected, replica.Committed: Unknown} {
		engine := &ingesttest.Engine{Intercept: func(part *replica.Part, _ bool, apply func()) {
			part.Outcome = outcome
			if len(part.Command) > row.BatchHeaderBytes {
				apply()
			}
		}}
		writer := newTestWriter(engine)
		requireClass(t, writer.WriteLines(newRequestWithID("id", cutStringsBody)), expected)
		requireReadings(t, engine, nil)
		requireNoMemoryHeld(t, writer)
	}
}

func TestLookupNeedsFormat5(t *testing.T) {
	engine := &ingesttest.Engine{}
	format := new(topology.ClusterFormat)
	format.Raise(topology.Format4)
	writer := NewWriter(Config{ShardCount: 1, Engine: engine, Memory: newTestBudget(1 << 20), Format: format})
	requireClass(t, writer.WriteLines(newRequestWithID("id", cutStringsBody)), Rejected)
	requireReadings(t, engine, nil)

	// Neither a request without an ID nor one that every release parses alike needs a lookup.
	requireClass(t, writer.WriteLines(newRequest(cutStringsBody)), Invalid)
	requireClass(t, writer.WriteLines(newRequestWithID("other", "m v=1 1\nm s=\"cut\nm s=\"OK\" 3")), Invalid)
	requireNoMemoryHeld(t, writer)
}

func TestEarlierParsesDoNotCountAgainstTheDeadline(t *testing.T) {
	const parseDuration = 10 * time.Millisecond
	var extension time.Duration
	err := newTestWriter(&ingesttest.Engine{}).handleRequest(LineProtocol, newRequestWithID("id", "m v=1 1"), func(b *batch, body []byte) error {
		b.parser.namespace, b.parser.precision = newNamespace(LineProtocol, b.bucket), time.Nanosecond
		deadline := b.deadline
		defer func() { extension = b.deadline.Sub(deadline) }()
		return b.writeParsedRows(LineProtocol, time.Nanosecond, body, func() error {
			time.Sleep(parseDuration)
			b.dependsOnSplitRule = true
			return b.parser.parseLines(padText(body))
		})
	})
	if err != nil || extension < 3*parseDuration {
		t.Errorf("actual error %v and a deadline that is %v later, expected at least %v", err, extension, 3*parseDuration)
	}
}
