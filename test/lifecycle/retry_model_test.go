package lifecycle_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	goclient "github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

const (
	modelTurbineCount = 6
	modelDayCount     = 40
	unusedSelector    = "unused"
)

// modelRow identifies one reading. Its timestamp is unique to its batch.
type modelRow struct {
	turbine, field string
	timestamp      int64
}

func (r modelRow) formatLine(value int64) string {
	return fmt.Sprintf("m,farm=f%[1]s,turbine=%[1]s %s=%di %d\n", r.turbine, r.field, value, r.timestamp)
}

type modelBatch struct {
	id                     string
	rows                   []modelRow
	usesGoClient, isAtomic bool
	// refusedIndexes are the rows that the first answer did not confirm.
	refusedIndexes []int
	// predatesFormat7 means that the batch has no record of its expired rows, and is identified by the scope of the token at tokenIndex.
	predatesFormat7 bool
	tokenIndex      int
	isRetried       bool
	// hasKeptRow means that such a batch has stored a row below the floor, which only the replicas that have applied it can confirm.
	hasKeptRow bool
	// lastRefusedIndexes are those of the last retry of such a batch, if hasFinalAnswer.
	lastRefusedIndexes []int
	hasFinalAnswer     bool
}

// retryModel requires that every retry gets the first answer of its batch, and changes nothing.
type retryModel struct {
	t       *testing.T
	cluster *harness.Cluster
	random  *rand.Rand
	// tokens has the admin's token, and two of different scopes. clients is parallel to it.
	tokens  []string
	clients []*apiclient.Client
	batches []*modelBatch
	// values has the readings that were confirmed and not deleted, expired ones too.
	values       map[modelRow]int64
	floorAgeDays int
	step         int
	// retryCounts counts the retried rows below the floor, by whether the first answer has refused them.
	retryCounts map[bool]int
	// runsPreviousRelease holds while a node runs 0.6.0. upgradeFloor is the readings floor at the end of isBeforeFormat7.
	isBeforeFormat7, runsPreviousRelease, isRestored bool
	upgradeFloor                                     int64
	// lastMessage is the last answer to line protocol, and lastRefusedRows that to the Go client.
	lastMessage     string
	lastRefusedRows []goclient.RefusedRow
}

func newRetryModel(t *testing.T, seed uint64, options harness.Options) *retryModel {
	m := &retryModel{t: t, random: rand.New(rand.NewPCG(seed, 0)), values: map[modelRow]int64{}, floorAgeDays: modelDayCount - 10, retryCounts: map[bool]int{}}
	m.startCluster(options)
	return m
}

// selectTokenIndex takes nil for a write without a batch ID.
func (m *retryModel) selectTokenIndex(batch *modelBatch) int {
	// Only a batch without a scope has the shared key: TestKnownIssueRetryUnderAnotherScopeOfABatchFromBeforeFormat7.
	if batch != nil && batch.predatesFormat7 && (batch.tokenIndex != 0 || m.isBeforeFormat7) {
		return batch.tokenIndex
	}
	return m.random.IntN(len(m.tokens))
}

func (m *retryModel) startCluster(options harness.Options) {
	options.Shards, options.Flags = 3, []string{"--seal-size", "64KiB"}
	m.cluster = harness.Start(m.t, options)
	node := m.cluster.Nodes[0]
	createToken := func(arguments ...string) string {
		return strings.TrimSpace(requireOutput(m.t, node, "", append([]string{"token", "create", "--role"}, arguments...)...))
	}
	if options.Backup == "" {
		m.tokens = []string{createToken("admin")}
	} else {
		content, err := os.ReadFile(filepath.Join(node.DataDirectory, "admin-token"))
		m.requireNoError(err)
		m.tokens = []string{strings.TrimSpace(string(content))}
	}
	for _, selector := range []string{`{farm=~"f.*"}`, `{_measurement="m"}`} {
		m.tokens = append(m.tokens, createToken("write", "--match", selector, "--token", m.tokens[0]))
	}
	m.clients = nil
	for _, token := range m.tokens {
		m.clients = append(m.clients, apiclient.Credentials{Token: token}.NewClient(harness.Timeout))
	}
}

// sendLines returns the indexes of the rows that the answer does not confirm.
func (m *retryModel) sendLines(batch *modelBatch, request apiclient.WriteRequest, rowCount int) (refusedIndexes []int) {
	var result apiclient.WriteResult
	m.cluster.WaitUntil("the write has a final result", func() error {
		if result = m.clients[m.selectTokenIndex(batch)].Write(m.cluster.Nodes[0].URL, request); result.Status == http.StatusServiceUnavailable {
			return fmt.Errorf("%+v", result)
		}
		return nil
	})
	m.lastMessage = result.Message
	// The retry of a batch from before format version 7 may report a stored line as expired, and is then a partial write.
	isAtomic := request.RefusesPartialWrite && !batch.isRetried
	if result.Status != http.StatusNoContent && len(result.InvalidLines) == 0 || isAtomic && strings.Contains(result.Message, "partial write") {
		m.t.Fatalf("batch %q got %+v, expected status 204 or invalid lines, and no partial write with accept_partial=false", request.BatchID, result)
	}
	for index := range rowCount {
		if slices.Contains(result.InvalidLines, index+1) || strings.Contains(result.Message, "nothing was stored") {
			refusedIndexes = append(refusedIndexes, index)
		}
	}
	return refusedIndexes
}

func (m *retryModel) sendThroughClient(batch *modelBatch) (refusedIndexes []int) {
	writer, err := goclient.New(goclient.Config{URLs: m.cluster.URLs(), Token: m.tokens[m.selectTokenIndex(batch)]})
	m.requireNoError(err)
	encoded := goclient.Batch{ID: batch.id}
	for _, current := range batch.rows {
		source, err := goclient.NewSource("", "m", map[string]string{"farm": "f" + current.turbine, "turbine": current.turbine})
		m.requireNoError(err)
		m.requireNoError(encoded.Add(source, time.Unix(0, current.timestamp), goclient.Int(current.field, 1)))
	}
	err = writer.Write(m.t.Context(), &encoded)
	if refusal, isRefused := errors.AsType[*goclient.RefusedRowsError](err); isRefused {
		m.lastRefusedRows = refusal.Rows
		for _, refused := range refusal.Rows {
			refusedIndexes = append(refusedIndexes, refused.Index)
		}
		err = nil
	}
	m.requireNoError(errors.Join(err, writer.Close()))
	return refusedIndexes
}

func (m *retryModel) requireNoError(err error) {
	m.t.Helper()
	if err != nil {
		m.t.Fatal(err)
	}
}

func (m *retryModel) sendBatch(batch *modelBatch) (refusedIndexes []int) {
	if batch.usesGoClient {
		return m.sendThroughClient(batch)
	}
	request := apiclient.WriteRequest{BatchID: batch.id, RefusesPartialWrite: batch.isAtomic}
	for _, current := range batch.rows {
		request.Body = append(request.Body, current.formatLine(1)...)
	}
	return m.sendLines(batch, request, len(batch.rows))
}

// writeBatch sends a new batch, and returns the rows that the answer confirms.
func (m *retryModel) writeBatch() (confirmed []modelRow) {
	kind := m.random.IntN(4)
	batch := &modelBatch{id: fmt.Sprint("batch", len(m.batches)), usesGoClient: kind == 0, isAtomic: kind == 1}
	for _, turbine := range m.random.Perm(modelTurbineCount)[:1+m.random.IntN(4)] {
		timestamp := computeMidnight(1 + m.random.IntN(modelDayCount)).Add(time.Duration(len(m.batches)) * time.Second).UnixNano()
		batch.rows = append(batch.rows, modelRow{fmt.Sprint("t", turbine), fmt.Sprint("x", m.random.IntN(2)), timestamp})
	}
	if m.isBeforeFormat7 {
		batch.tokenIndex, batch.predatesFormat7 = m.selectTokenIndex(nil), true
	}
	m.batches = append(m.batches, batch)
	batch.refusedIndexes = m.sendBatch(batch)
	for index, current := range batch.rows {
		if !slices.Contains(batch.refusedIndexes, index) {
			m.values[current], confirmed = 1, append(confirmed, current)
		} else if !batch.isAtomic && !m.isBelowFloor(current) {
			m.t.Fatalf("%+v was refused, expected only rows below the floor", current)
		}
	}
	batch.hasKeptRow = m.isBeforeFormat7 && slices.ContainsFunc(confirmed, m.isBelowFloor)
	return confirmed
}

func (m *retryModel) isBelowFloor(subject modelRow) bool {
	return subject.timestamp < computeMidnight(m.floorAgeDays).UnixNano()
}

// isReportedAsExpired reports whether the last answer gives the row at index the cause retention.
func (m *retryModel) isReportedAsExpired(index int) bool {
	return regexp.MustCompile(fmt.Sprintf(`"line":%d,[^}]*"retention"`, index+1)).MatchString(m.lastMessage) ||
		slices.ContainsFunc(m.lastRefusedRows, func(refused goclient.RefusedRow) bool {
			return refused.Index == index && strings.Contains(refused.Reason, "retention")
		})
}

// retryEarlierBatch retries a batch from before format version 7, and returns the rows that the retry stores.
// Those are rows that all earlier answers have refused. Only below upgradeFloor may it report a stored row, and only as expired.
func (m *retryModel) retryEarlierBatch(batch *modelBatch) (confirmed []modelRow) {
	if m.isBeforeFormat7 {
		m.upgradeFloor = computeMidnight(m.floorAgeDays).UnixNano()
	}
	batch.isRetried, m.lastMessage, m.lastRefusedRows = true, "", nil
	actual := m.sendBatch(batch)
	if batch.hasFinalAnswer && !slices.Equal(actual, batch.lastRefusedIndexes) {
		m.t.Fatalf("the retry of %+v refused the rows %v, expected those of the previous retry: %s", batch, actual, m.lastMessage)
	}
	batch.lastRefusedIndexes, batch.hasFinalAnswer = actual, m.isRestored || !m.isBeforeFormat7 && !batch.hasKeptRow
	for index, current := range batch.rows {
		switch wasRefused, isRefused := slices.Contains(batch.refusedIndexes, index), slices.Contains(actual, index); {
		case wasRefused && !isRefused:
			batch.refusedIndexes = slices.DeleteFunc(batch.refusedIndexes, func(refused int) bool { return refused == index })
			m.values[current], confirmed = 1, append(confirmed, current)
			batch.hasKeptRow = batch.hasKeptRow || m.isBeforeFormat7
		case !wasRefused && isRefused:
			if current.timestamp >= m.upgradeFloor || strings.Contains(m.lastMessage, "nothing was stored") || !m.isReportedAsExpired(index) {
				m.t.Fatalf("the retry of %+v refused the stored row %d, expected that only below %d and with the cause retention: %s%v", batch, index, m.upgradeFloor, m.lastMessage, m.lastRefusedRows)
			}
		}
	}
	return confirmed
}

// retryBatch returns the rows that the retry stores.
func (m *retryModel) retryBatch(batch *modelBatch) (confirmed []modelRow) {
	if batch.predatesFormat7 {
		return m.retryEarlierBatch(batch)
	}
	if actual := m.sendBatch(batch); !slices.Equal(actual, batch.refusedIndexes) {
		m.t.Fatalf("the retry of %+v refused the rows %v, expected those of the first answer", batch, actual)
	}
	for index, current := range batch.rows {
		if m.isBelowFloor(current) {
			m.retryCounts[slices.Contains(batch.refusedIndexes, index)]++
		}
	}
	return nil
}

// correctRow writes another value without a batch ID, and returns the row if the answer confirms it.
func (m *retryModel) correctRow(corrected modelRow) (confirmed []modelRow) {
	value := m.values[corrected] + 2
	if refusedIndexes := m.sendLines(nil, apiclient.WriteRequest{Body: []byte(corrected.formatLine(value))}, 1); len(refusedIndexes) > 0 {
		return nil
	}
	m.values[corrected] = value
	return []modelRow{corrected}
}

func (m *retryModel) postForm(endpoint string, form url.Values) {
	form.Set("confirm", "true")
	if result := m.clients[0].PostForm(m.cluster.Nodes[0].URL+"/api/v1/"+endpoint, form); result.Status != http.StatusOK {
		m.t.Fatalf("%s with %v got %+v, expected status 200", endpoint, form, result)
	}
}

// runStep performs one random operation, and returns the rows that it has written.
func (m *retryModel) runStep() (confirmed []modelRow) {
	choice := m.random.IntN(40)
	if choice < 10 || len(m.batches) == 0 {
		return m.writeBatch()
	}
	batch := m.batches[m.random.IntN(len(m.batches))]
	switch {
	case choice < 28 && m.runsPreviousRelease: // 0.6.0 guesses the answer to a retry.
		return m.writeBatch()
	case choice < 28:
		return m.retryBatch(batch)
	case choice < 34:
		return m.correctRow(batch.rows[0])
	case choice < 38:
		deleted := batch.rows[0].turbine
		m.postForm("delete", url.Values{"match[]": {fmt.Sprintf("{turbine=%q}", deleted)}})
		maps.DeleteFunc(m.values, func(stored modelRow, _ int64) bool { return stored.turbine == deleted })
	default:
		m.floorAgeDays = max(1, m.floorAgeDays-m.random.IntN(4))
		selectors := []string{"none", "x0", `{turbine=~"t[0-2]"}`, `{_measurement="m"}`}
		if m.isBeforeFormat7 { // Without a selector, 0.6.0 forgets batch IDs: TestKnownIssueRetryOfABatchThatAnEarlierReleaseHasForgotten.
			selectors[0] = unusedSelector
		}
		m.postForm("retention", url.Values{"readings": {formatPeriod(m.floorAgeDays)}, "keep": {selectors[m.random.IntN(len(selectors))]}})
	}
	return nil
}

// requireValues requires that every reading has the model's value. Below the floor, only the confirmed rows must still be readable.
func (m *retryModel) requireValues(confirmed []modelRow) {
	readings, err := m.clients[0].ReadReadings(m.cluster.Nodes[0].URL, apiclient.Query{Selector: `{_measurement="m"}`})
	m.requireNoError(err)
	missing := maps.Clone(m.values)
	for _, reading := range readings {
		stored := modelRow{reading.Tags["turbine"], reading.Field, reading.Timestamp}
		if reading.Value != missing[stored] {
			m.t.Fatalf("after step %d, %+v is %v, expected %d (0 is absent)", m.step, stored, reading.Value, missing[stored])
		}
		delete(missing, stored)
	}
	for absent := range missing {
		if !m.isBelowFloor(absent) || slices.Contains(confirmed, absent) {
			m.t.Fatalf("after step %d, %+v is absent, expected %d", m.step, absent, missing[absent])
		}
	}
}

func (m *retryModel) runSteps(stepCount int) {
	for range stepCount {
		m.requireValues(m.runStep())
		m.step++
	}
}

// runAcrossARestore runs stepCount steps before a restore and after it, and then retries every batch.
func (m *retryModel) runAcrossARestore(stepCount int) {
	m.runSteps(stepCount)
	backup := m.t.TempDir()
	requireOutput(m.t, m.cluster.Nodes[0], "000001-", "backup", backup, "--token", m.tokens[0])
	m.startCluster(harness.Options{Nodes: 1, Backup: backup})
	m.isRestored = true
	m.runSteps(stepCount)
	for _, batch := range m.batches {
		m.requireValues(m.retryBatch(batch))
	}
	if m.retryCounts[false] == 0 || m.retryCounts[true] == 0 {
		m.t.Errorf("%d stored and %d refused rows below the floor were retried, expected some of both", m.retryCounts[false], m.retryCounts[true])
	}
}

func TestRetriesGetTheirFirstAnswerAcrossRetentionScopesAndARestore(t *testing.T) {
	m := newRetryModel(t, 0, harness.Options{Nodes: 1})
	m.postForm("retention", url.Values{"readings": {formatPeriod(m.floorAgeDays)}})
	m.runAcrossARestore(200)
}
