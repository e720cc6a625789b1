package influxapi

import (
	"context"
	"errors"
	"io"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/fanout"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

const firstVersion = 7_000_000

var versionPattern = regexp.MustCompile(`\b70\d{5}\b`)

// newVersionedFixture has one shard, which node 2 leads. Each batch sets all readings to a new version, and one follows each snapshot.
func newVersionedFixture(t *testing.T, options querytest.Options, rowCount int64) (f *fixture, writeVersion func()) {
	options.ShardCount = 1
	f = newFixture(t, options)
	f.SetLeader(0, 2)
	f.engine.sliceBytes = 32 << 10
	var version atomic.Int64
	buildBatch := func() []byte {
		value := row.IntValue(firstVersion + version.Add(1))
		command := row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true})
		for _, turbine := range []string{"a", "b"} {
			key := querytest.MakeKey(row.MeasurementLabel, "m", "turbine", turbine)
			for second := range rowCount {
				command = row.AppendNamedRow(command, key, second*1e9, row.NamedField{Name: "v", Value: value}, row.NamedField{Name: "w", Value: value})
			}
		}
		return command
	}
	f.ApplyEverywhere(buildBatch())
	f.SetRacingCommand(buildBatch)
	return f, func() { f.ApplyEverywhere(buildBatch()) }
}

func requireOneVersion(t *testing.T, text string, answer []byte, err error, expectedCount int) {
	t.Helper()
	versions := versionPattern.FindAllString(string(answer), -1)
	if distinct := slices.Compact(slices.Clone(versions)); err != nil || len(distinct) != 1 || len(versions) != expectedCount {
		t.Errorf("%s: %d values of the versions %v with the error %v, expected %d of one version: %.200s", text, len(versions), distinct, err, expectedCount, answer)
	}
}

func TestStatementSeesOneSnapshotOfAShard(t *testing.T) {
	for _, allowsPeerReads := range []bool{false, true} {
		f, _ := newVersionedFixture(t, querytest.Options{AllowsPeerReads: allowsPeerReads}, 1000)
		for text, expectedCount := range map[string]int{
			"SELECT v, w FROM m": 4000,
			"SELECT * FROM m GROUP BY turbine ORDER BY time DESC":                     4000,
			"SELECT mean(v), median(w) FROM m":                                        2,
			"SELECT min(v), max(v) FROM m WHERE v + 1 > 0":                            2,
			"SELECT max(v), w FROM m GROUP BY turbine":                                4,
			"SELECT x FROM (SELECT min(v) AS x FROM m), (SELECT last(w) AS x FROM m)": 2,
		} {
			for _, answerFormat := range []Format{{}, {IsCSV: true}} {
				answer, err := f.execute(t, Request{Text: text}, answerFormat)
				requireOneVersion(t, text, answer, err, expectedCount)
			}
		}
		f.WaitForReleasedSnapshots()
	}
}

func TestStatementKeepsItsSnapshotAcrossFlushesDeletionsAndElections(t *testing.T) {
	f, writeVersion := newVersionedFixture(t, querytest.Options{}, 8000)
	f.afterSend = func() {
		writeVersion()
		f.Delete(`{turbine="b"}`, row.AllTime)
		f.Compact()
		f.SetLeader(0, 3)
	}
	const text = "SELECT v FROM m GROUP BY turbine"
	answer, err := f.execute(t, Request{Text: text}, Format{})
	requireOneVersion(t, text, answer, err, 16000)
}

// failingTransport fails the reads of node 2 once remainingCount is used up.
type failingTransport struct {
	query.Transport
	remainingCount *atomic.Int64
	beforeFailure  func()
}

func (f failingTransport) Exchange(ctx context.Context, node topology.NodeID, path string, body []byte) (io.ReadCloser, error) {
	if node == 2 && path == fanout.PeerPath && f.remainingCount.Add(-1) < 0 {
		f.beforeFailure()
		return nil, io.ErrUnexpectedEOF
	}
	return f.Transport.Exchange(ctx, node, path, body)
}

func TestLostSnapshotRestartsTheStatementOrAbortsItsAnswer(t *testing.T) {
	var f *fixture
	var remainingCount atomic.Int64
	f, _ = newVersionedFixture(t, querytest.Options{WrapTransport: func(_ topology.NodeID, base query.Transport) query.Transport {
		return failingTransport{base, &remainingCount, func() { f.SetLeader(0, 3) }}
	}}, 8000)
	const text = "SELECT v FROM m"
	for _, answerFormat := range []Format{{}, {IsCSV: true}} {
		f.SetLeader(0, 2)
		remainingCount.Store(8) // Some rows have been printed by then, and none has been sent.
		answer, err := f.execute(t, Request{Text: text}, answerFormat)
		requireOneVersion(t, text, answer, err, 16000)
		if remainingCount.Load() >= 0 || answerFormat.IsCSV && !strings.HasPrefix(string(answer), "name,") {
			t.Errorf("%d reads remain before the failure, and the answer starts with %.20q; expected none, and a header", remainingCount.Load(), answer)
		}
	}

	f.SetLeader(0, 2)
	remainingCount.Store(1 << 20)
	f.afterSend = func() { remainingCount.Store(0) }
	if _, err := f.execute(t, Request{Text: text}, Format{}); !errors.Is(err, query.ErrSnapshotLost) {
		t.Errorf("a failure after the first piece gave %v, expected %v", err, query.ErrSnapshotLost)
	}
}
