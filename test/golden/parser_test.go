package golden

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"os"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/ingest"
	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

const corpusPath = "testdata/line-protocol.jsonl"

var recordsDecisions = flag.Bool("record-decisions", false, "fill in the decisions of the cases in "+corpusPath+" that have none")

// parserCase is one line of the corpus.
type parserCase struct {
	// Body is a Go string literal without its outer quotes, which can hold invalid UTF-8. Each "…" stands for RepeatCount times Filler.
	Body        string           `json:"body"`
	Filler      string           `json:"filler,omitempty"`
	RepeatCount int              `json:"repeat_count,omitempty"`
	Precision   string           `json:"precision,omitempty"`
	Decisions   *parserDecisions `json:"decisions"`
}

// parserDecisions is what a node derives from a request with a batch ID.
type parserDecisions struct {
	// BatchKey is the content hash and the greatest timestamp, under which a shard records the batch.
	BatchKey string `json:"batch_key,omitempty"`
	// InvalidLines has the first line, the last line of a multi-line one, and the cause.
	InvalidLines []string `json:"invalid_lines,omitempty"`
	Readings     []string `json:"readings,omitempty"`
}

// abbreviateText keeps the corpus small where a case tests a size limit.
func abbreviateText(text string) string {
	if len(text) <= 200 {
		return text
	}
	return fmt.Sprintf("%d bytes with checksum %08x", len(text), crc32.ChecksumIEEE([]byte(text)))
}

// parseRepeatedly writes the case twice through one writer, so that the second result comes from the parser of cached sources.
func (c parserCase) parseRepeatedly(t *testing.T) (results [2]parserDecisions) {
	body, err := strconv.Unquote(`"` + c.Body + `"`)
	requireNoError(t, err)
	body = strings.ReplaceAll(body, "…", strings.Repeat(c.Filler, c.RepeatCount))
	precision, err := time.ParseDuration("1" + cmp.Or(c.Precision, "ns"))
	requireNoError(t, err)
	engine := &ingesttest.Engine{}
	writer := ingest.NewWriter(ingest.Config{ShardCount: 1, ShardKey: "turbine", Engine: engine, Memory: memory.NewBudget(4 << 30)})
	for index := range results {
		result := &results[index]
		engine.ClearReadings()
		engine.Intercept = func(part *replica.Part, _ bool, apply func()) {
			header, _, _ := row.ParseBatch(part.Command)
			result.BatchKey = fmt.Sprintf("%016x %d", header.Key.Content, header.Key.MaxTimestamp)
			defer row.PutBatchHeader(part.Command, header)
			header.Key.ID += uint64(index) // Otherwise the engine would skip the second attempt.
			row.PutBatchHeader(part.Command, header)
			apply()
		}
		err := writer.WriteLines(&ingest.Request{
			Body: strings.NewReader(body), ContentLength: int64(len(body)), BatchID: "id", Precision: precision,
		})
		failure, _ := errors.AsType[*ingest.Error](err)
		if err != nil && (failure == nil || failure.Class != ingest.Invalid) {
			t.Fatalf("body %q: %v, expected success or invalid lines", c.Body, err)
		}
		if err != nil {
			for _, line := range failure.Lines {
				result.InvalidLines = append(result.InvalidLines, fmt.Sprintf("%d-%d %s", line.Line, max(line.Line, line.LastLine), line.Cause))
			}
		}
		var readings []string
		for reading, value := range engine.Readings() {
			readings = append(readings, abbreviateText(fmt.Sprintf("%s %s %d", reading.Series, value, reading.Timestamp)))
		}
		slices.Sort(readings)
		if result.Readings = readings; len(readings) > 20 {
			result.Readings = []string{abbreviateText(strings.Join(readings, "\n"))}
		}
	}
	return results
}

// A shard files a batch's record under the greatest timestamp of the lines that parse. So a release that decides
// otherwise on any body can store a retry twice across an upgrade, or omit its lines.
func TestLineProtocolDecisionsAreUnchanged(t *testing.T) {
	corpus, err := os.ReadFile(corpusPath)
	requireNoError(t, err)
	var recorded bytes.Buffer
	for line := range bytes.Lines(corpus) {
		var test parserCase
		requireNoError(t, json.Unmarshal(line, &test))
		results := test.parseRepeatedly(t)
		if test.Decisions == nil && *recordsDecisions {
			test.Decisions = &results[0]
		}
		for index, actual := range results {
			if !reflect.DeepEqual(&actual, test.Decisions) {
				t.Errorf("body %q, attempt %d: decisions = %+v, expected %+v", test.Body, index+1, actual, test.Decisions)
			}
		}
		requireNoError(t, json.NewEncoder(&recorded).Encode(test))
	}
	if *recordsDecisions {
		requireNoError(t, os.WriteFile(corpusPath, recorded.Bytes(), 0o644))
	}
}
