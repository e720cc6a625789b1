package ingest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
	"github.com/juniper-grid/sensorlog/internal/ingest/linesplit"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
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
	const repeatCount = 100
	// OldestRule parses all lines but the first again, and Format4Rule all but lines 1, 3 and 4.
	const reparsedBytes = 2*len(cutStringsBody) - len("m v=1 1\n") - len("m v=1 1\nm v=3 3\nm s=\" OK\" 4\n")
	const expectedExtension = time.Duration(repeatCount*reparsedBytes) * time.Millisecond
	parseCount := 0
	var extension time.Duration
	request := newRequestWithID("id", strings.Repeat(cutStringsBody, repeatCount))
	err := newTestWriter(&ingesttest.Engine{}).handleRequest(LineProtocol, request, func(b *batch, body []byte) error {
		b.writer.readParseClock = func() time.Time { // Advances 1 s per line of the current rule, and 1 ms per byte of an earlier rule.
			now := time.Unix(int64(b.parser.line), 0)
			for _, parse := range b.earlierParses {
				now = now.Add(time.Duration(parse.position) * time.Millisecond)
			}
			return now
		}
		b.parser.namespace, b.parser.precision = newNamespace(LineProtocol, b.bucket), time.Nanosecond
		deadline := b.deadline
		defer func() { extension = b.deadline.Sub(deadline) }()
		return b.writeParsedRows(LineProtocol, time.Nanosecond, body, func() error {
			parseCount++
			return b.parser.parseLines(padText(body))
		})
	})
	requireClass(t, err, Invalid)
	if parseCount != 1 || extension != expectedExtension {
		t.Errorf("%d parses moved the deadline by %v, expected 1 parse and %v", parseCount, extension, expectedExtension)
	}
}

func generateBodyWithCutStrings(random *rand.Rand) string {
	texts := []string{"OK", " OK", ",x", "QUI=", " QUI=", "\nQUI=", "", " ", "a\nb", " 5", " 70\n", ",a=", `a\"b`, "\r", "\nm v=2 60\n", "\n# c\n\n"}
	var body strings.Builder
	for range 2 + random.IntN(10) {
		line := []string{"m v=1", "m v=1", "m v=1", "n w=1", "m v=x", "# m v=1"}[random.IntN(6)]
		for index := range random.IntN(3) {
			line += fmt.Sprintf(`,s%d="%s"`, index, texts[random.IntN(len(texts))])
		}
		line += fmt.Sprint(" ", random.IntN(1+random.IntN(40)))
		if random.IntN(3) == 0 {
			line = line[:random.IntN(len(line))]
		}
		body.WriteString(line + "\n")
	}
	return body.String()[:body.Len()-random.IntN(2)]
}

// wholeParse is the result of parsing every line of a body under one rule.
type wholeParse struct {
	maxTimestamp, requiredFloor int64
	lines                       []uint32
	invalidLines                []InvalidLine
}

// takeWholeParse describes and removes the rows of b.
func takeWholeParse(b *batch) wholeParse {
	result := wholeParse{maxTimestamp: b.key.MaxTimestamp, requiredFloor: b.requiredFloor, invalidLines: b.invalidLines}
	for _, record := range b.records {
		result.lines = append(result.lines, record.line)
	}
	b.resetRows()
	b.key.MaxTimestamp, b.requiredFloor = math.MinInt64, math.MinInt64
	return result
}

func TestEarlierParsesEqualParsesOfTheWholeBody(t *testing.T) {
	writer := newTestWriter(&ingesttest.Engine{})
	requireWritten(t, writer, newRequest(`m v=1,s0="",s1="" 1`)) // Caches the source m.
	random := rand.New(rand.NewPCG(1, 0))
	droppedCount := 0
	for range 20_000 {
		err := writer.handleRequest(LineProtocol, newRequestWithID("id", generateBodyWithCutStrings(random)), func(b *batch, body []byte) error {
			p := &b.parser
			p.namespace, p.precision, b.retentionFloor = newNamespace(LineProtocol, b.bucket), time.Nanosecond, 5*random.Int64N(2)
			if err := b.parseRows(body, func() error { return p.parseLines(padText(body)) }); err != nil {
				return err
			}
			parses := b.earlierParses
			current := takeWholeParse(b)
			for index, rule := range []linesplit.Rule{linesplit.OldestRule, linesplit.Format4Rule, linesplit.CurrentRule} {
				p.text, p.splitRule, p.line = padText(body), rule, 1
				for p.lookaheads[0].start = 0; p.lookaheads[0].start < len(body); p.line += 1 + p.stringLineCount {
					p.lookaheads[0].start = p.parseUncachedLine(0) + 1
				}
				p.dropReferences()
				expected := takeWholeParse(b)
				expectedDropped := slices.DeleteFunc(slices.Clone(current.lines), func(line uint32) bool { return slices.Contains(expected.lines, line) })
				droppedCount += len(expectedDropped)
				actual := parseResult{maxTimestamp: current.maxTimestamp, hasRows: len(current.lines) > 0}
				if index < len(parses) {
					actual = parses[index]
				}
				if actual.maxTimestamp != expected.maxTimestamp || actual.hasRows != (len(expected.lines) > 0) || !slices.Equal(actual.droppedLines, expectedDropped) ||
					rule == linesplit.CurrentRule && !reflect.DeepEqual(current, expected) {
					return fmt.Errorf("rule %d parses %q as %+v beside %+v, expected %+v", rule, body, actual, current, expected)
				}
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	if droppedCount < 1000 {
		t.Errorf("earlier rules dropped %d lines, expected at least 1000", droppedCount)
	}
}

// The parse with the cache has already seen the timestamps that 0.4.0 dropped.
func TestBatchThatIsParsedAgainWithoutTheCacheAppliesOnceAcrossUpgrade(t *testing.T) {
	engine := newTimestampKeyedEngine()
	writer := NewWriter(Config{ShardCount: 1, Engine: engine, Memory: newTestBudget(8 << 20)})
	requireWritten(t, writer, newRequestWithID("id", "m v=1 1"))
	requireWritten(t, writer, newRequest("m v=100 1"))
	expected := engine.Readings()
	requireClass(t, writer.WriteLines(newRequestWithID("id", cutStringsBody+strings.Repeat("#", 1500<<10))), Invalid)
	requireReadings(t, engine, expected)
}
