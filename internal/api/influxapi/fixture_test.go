package influxapi

import (
	"bytes"
	"cmp"
	"encoding/json"
	"math"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// fixture is an Engine on a cluster of three nodes. It is that engine's Retention too.
type fixture struct {
	*querytest.Cluster
	engine    *Engine
	floors    store.Floors
	afterSend func() // May be nil.
}

func newFixture(t testing.TB, options querytest.Options) *fixture {
	options.NodeCount, options.ShardCount = 3, cmp.Or(options.ShardCount, 4)
	f := &fixture{Cluster: querytest.NewCluster(t, options), floors: store.Floors(segment.NoFloors)}
	f.engine = NewEngine(f.Services[0], f)
	return f
}

func (f *fixture) HasKeptSeries() bool { return false }

func (f *fixture) LoadSettings() (store.Floors, store.Directions) { return f.floors, "" }
func (*fixture) ReadingsPeriod() time.Duration                    { return 0 }

// execute returns all that was sent, also after an error.
func (f *fixture) execute(t testing.TB, request Request, answerFormat Format) (answer []byte, err error) {
	ticket, err := f.Services[0].Admit(t.Context())
	if err != nil {
		return nil, err
	}
	defer ticket.Release()
	writer := NewWriter(func(data []byte, _ bool) error {
		answer = append(answer, data...)
		if f.afterSend != nil {
			f.afterSend()
		}
		return nil
	}, answerFormat)
	defer writer.Release()
	err = f.engine.Execute(t.Context(), ticket, request, writer)
	return answer, err
}

func makeStoredFloat(number float64) row.Value {
	return row.Value{Kind: row.KindFloat64, Bits: math.Float64bits(number)}
}

// decodeDocuments returns the JSON documents of an answer, with numbers as json.Number.
func decodeDocuments(t testing.TB, answer []byte) (documents []any) {
	t.Helper()
	decoder := json.NewDecoder(bytes.NewReader(answer))
	decoder.UseNumber()
	for decoder.More() {
		var document any
		if err := decoder.Decode(&document); err != nil {
			t.Fatalf("decoding %.300s: %v", answer, err)
		}
		documents = append(documents, document)
	}
	return documents
}
