package system

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	goclient "github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

// modelRow identifies one reading. Its second is unique to its batch.
type modelRow struct {
	farm, turbine, field string
	second               int64
}

func (r modelRow) formatLine(value int64) string {
	return fmt.Sprintf("m,farm=%s,turbine=%s %s=%di %d\n", r.farm, r.turbine, r.field, value, r.second*int64(time.Second))
}

type modelBatch struct {
	id           string
	rows         []modelRow
	usesGoClient bool
}

// retryModel predicts the stored readings from the answers alone: a row takes effect at the first answer that does not refuse it.
type retryModel struct {
	t       *testing.T
	cluster *harness.Cluster
	random  *rand.Rand
	batches []modelBatch
	values  map[modelRow]int64
	// isApplied stays true after a deletion.
	isApplied    map[modelRow]bool
	refusedCount int
}

func (m *retryModel) selectNode() *harness.Node {
	return m.cluster.Nodes[m.random.IntN(len(m.cluster.Nodes))]
}

func (m *retryModel) addBatch() modelBatch {
	batch := modelBatch{id: fmt.Sprint("batch", len(m.batches)), usesGoClient: m.random.IntN(2) == 0}
	for _, turbine := range m.random.Perm(24)[:8] {
		batch.rows = append(batch.rows, modelRow{
			farm: fmt.Sprint("f", turbine%4), turbine: fmt.Sprint("t", turbine), field: fmt.Sprint("x", m.random.IntN(3)), second: 1700000000 + int64(len(m.batches)),
		})
	}
	m.batches = append(m.batches, batch)
	return batch
}

// sendLines returns the indexes of the refused rows.
func (m *retryModel) sendLines(batch modelBatch) (refusedIndexes []int) {
	var body strings.Builder
	for _, current := range batch.rows {
		body.WriteString(current.formatLine(1))
	}
	node := m.selectNode()
	m.cluster.WaitUntil("the write has a final result", func() error {
		result := apiclient.New(harness.Timeout).Write(node.URL, apiclient.WriteRequest{Body: []byte(body.String()), BatchID: batch.id})
		if result.Status != http.StatusNoContent && result.Status != http.StatusBadRequest {
			return fmt.Errorf("%+v", result)
		}
		for _, line := range result.InvalidLines {
			refusedIndexes = append(refusedIndexes, line-1)
		}
		return nil
	})
	return refusedIndexes
}

// sendThroughClient returns the indexes of the refused rows.
func (m *retryModel) sendThroughClient(writer *goclient.Client, batch modelBatch) (refusedIndexes []int) {
	encoded := goclient.Batch{ID: batch.id}
	for _, current := range batch.rows {
		source, err := goclient.NewSource("", "m", map[string]string{"farm": current.farm, "turbine": current.turbine})
		requireNoError(m.t, err)
		requireNoError(m.t, encoded.Add(source, time.Unix(current.second, 0), goclient.Int(current.field, 1)))
	}
	ctx, cancel := context.WithTimeout(m.t.Context(), harness.Timeout)
	defer cancel()
	err := writer.Write(ctx, &encoded)
	refusal, isRefused := errors.AsType[*goclient.RefusedRowsError](err)
	if !isRefused {
		requireNoError(m.t, err)
		return nil
	}
	for _, refused := range refusal.Rows {
		refusedIndexes = append(refusedIndexes, refused.Index)
	}
	return refusedIndexes
}

func (m *retryModel) sendBatch(writer *goclient.Client, batch modelBatch) string {
	var refusedIndexes []int
	if batch.usesGoClient {
		refusedIndexes = m.sendThroughClient(writer, batch)
	} else {
		refusedIndexes = m.sendLines(batch)
	}
	m.refusedCount += len(refusedIndexes)
	for index, current := range batch.rows {
		if !slices.Contains(refusedIndexes, index) && !m.isApplied[current] {
			m.isApplied[current] = true
			m.values[current] = 1
		}
	}
	return fmt.Sprintf("%+v, refused %v", batch, refusedIndexes)
}

// runStep performs one random operation, and describes it.
func (m *retryModel) runStep(writer *goclient.Client) string {
	switch choice := m.random.IntN(20); {
	case choice < 5 || len(m.batches) == 0:
		return "write of " + m.sendBatch(writer, m.addBatch())
	case choice < 13:
		return "retry of " + m.sendBatch(writer, m.batches[m.random.IntN(len(m.batches))])
	case choice < 15:
		var body string
		for _, current := range m.batches[m.random.IntN(len(m.batches))].rows {
			if m.values[current] > 0 {
				m.values[current]++
				body += current.formatLine(m.values[current])
			}
		}
		writeUntilAcknowledged(m.cluster, m.selectNode(), "", body)
		return "correction"
	case choice < 19:
		first := m.random.IntN(22)
		turbines := []string{fmt.Sprint("t", first), fmt.Sprint("t", first+1), fmt.Sprint("t", first+2)}
		requireCommand(m.t, m.selectNode(), "delete", "--confirm", fmt.Sprintf("{turbine=~%q}", strings.Join(turbines, "|")))
		maps.DeleteFunc(m.values, func(stored modelRow, _ int64) bool { return slices.Contains(turbines, stored.turbine) })
		return fmt.Sprint("deletion of ", turbines)
	default:
		requireCommand(m.t, m.selectNode(), "directory", "rebuild")
		return "rebuild"
	}
}

// requireValues reads by farm, so that it also checks the directory's lists.
func (m *retryModel) requireValues(reader *goclient.Client, event string) {
	actual := map[modelRow]int64{}
	for reading, err := range reader.Readings(m.t.Context(), goclient.Query{Selectors: []string{`{farm=~"f0|f1|f2|f3"}`}}) {
		requireNoError(m.t, err)
		value, _ := reading.Value.(int64)
		actual[modelRow{reading.Labels["farm"], reading.Labels["turbine"], reading.Labels["__name__"], reading.Time.Unix()}] += value
	}
	for _, batch := range m.batches {
		for _, current := range batch.rows {
			if actual[current] != m.values[current] {
				m.t.Fatalf("after the %s, %+v is %d, expected %d (0 is absent)", event, current, actual[current], m.values[current])
			}
		}
	}
}

func TestRetriesMatchTheirAnswersAtTheLimits(t *testing.T) {
	runInParallel(t)
	const seed, clientCount, stepCount = 0, 10, 15
	cluster := harness.Start(t, harness.Options{Nodes: 3, Shards: 3, Flags: []string{"--series-limit", "8", "--directory-limit", "18"}})
	model := &retryModel{t: t, cluster: cluster, random: rand.New(rand.NewPCG(seed, 0)), values: map[modelRow]int64{}, isApplied: map[modelRow]bool{}}
	// A new client has no cached routes or IDs.
	for range clientCount {
		writer, err := goclient.New(goclient.Config{URLs: cluster.URLs()})
		requireNoError(t, err)
		for range stepCount {
			model.requireValues(writer, model.runStep(writer))
		}
		requireNoError(t, writer.Close())
	}
	if model.refusedCount == 0 {
		t.Error("no row was refused, expected some")
	}
}
