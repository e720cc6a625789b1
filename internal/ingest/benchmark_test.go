package ingest

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/catalog"
	"github.com/juniper-grid/sensorlog/internal/generator"
	"github.com/juniper-grid/sensorlog/internal/replica"
	"github.com/juniper-grid/sensorlog/internal/row"
)

// resolvingEngine assigns IDs and discards the values.
type resolvingEngine struct {
	catalogs [120]*catalog.Catalog
	rowBytes int
	observe  func([]replica.Part) // Optional.
}

func (e *resolvingEngine) Write(parts []replica.Part, _ time.Time, _ bool) {
	if e.observe != nil {
		e.observe(parts)
	}
	for index := range parts {
		part := &parts[index]
		part.Outcome = replica.Committed
		header, rows, _ := row.ParseBatch(part.Command)
		e.rowBytes += len(rows)
		for header.HasNamedRows && len(rows) > 0 {
			var current row.Row
			if current, rows = row.NextRow(rows); current.Named() {
				part.Resolution = appendDefinitions(part.Resolution, e.catalogs[part.Shard], current)
			}
		}
	}
}

func (e *resolvingEngine) PendingWriteBytes() int64 { return 0 }

func appendDefinitions(resolution []byte, definitions *catalog.Catalog, named row.Row) []byte {
	key, names := named.Names()
	source := definitions.DefineSource(key)
	var fields []row.FieldIndex
	for len(names) > 0 {
		var name []byte
		name, names = row.NextName(names)
		fields = append(fields, definitions.DefineField(source, name))
	}
	return row.AppendResolution(resolution, source, fields)
}

func newResolvingWriter() (*Writer, *resolvingEngine) {
	engine := &resolvingEngine{}
	for shard := range engine.catalogs {
		engine.catalogs[shard] = catalog.New()
	}
	return NewWriter(Config{ShardCount: len(engine.catalogs), ShardKey: "turbine", Engine: engine, MemoryBytes: 1 << 30}), engine
}

// generateBodies returns the first requests of a profile, up to readingLimit readings.
func generateBodies(t testing.TB, profile string, readingLimit int) (bodies [][]byte, readingCounts []int) {
	t.Helper()
	fleet, err := generator.New(generator.Config{Profile: profile, Seed: 1, Start: time.Now()})
	if err != nil {
		t.Fatal(err)
	}
	schedule := generator.NewSchedule(fleet.Gateways)
	var batch generator.Batch
	for slot, ok := schedule.Next(); ok && readingLimit > 0; slot, ok = schedule.Next() {
		slot.Gateway.Fill(&batch, slot.Tick)
		bodies, readingCounts = append(bodies, batch.AppendLineProtocol(nil)), append(readingCounts, batch.ReadingCount)
		readingLimit -= batch.ReadingCount
	}
	return bodies, readingCounts
}

// BenchmarkWriteLines measures everything from the body to the engine, with a warm source cache.
func BenchmarkWriteLines(b *testing.B) {
	for _, test := range []struct{ profile, encoding string }{
		{"tidy", ""}, {"fleet", ""}, {"narrow", ""}, {"narrow", "gzip"}, {"vibration", ""}, {"history", ""},
	} {
		b.Run(test.profile+test.encoding, func(b *testing.B) {
			bodies, readingCounts := generateBodies(b, test.profile, 4_500_000)
			writer, engine := newResolvingWriter()
			var reader bytes.Reader
			request := Request{Body: &reader, Encoding: test.encoding, BatchID: "id"}
			writeBody := func(index int) {
				reader.Reset(bodies[index])
				request.ContentLength = reader.Size()
				if err := writer.WriteLines(&request); err != nil {
					b.Fatal(err)
				}
			}
			for index := range bodies {
				bodies[index] = compress(b, test.encoding, bodies[index])
				writeBody(index)
			}
			engine.rowBytes = 0
			readingCount, bodyBytes := 0, 0
			b.ReportAllocs()
			for index := 0; b.Loop(); index = (index + 1) % len(bodies) {
				writeBody(index)
				readingCount += readingCounts[index]
				bodyBytes += len(bodies[index])
			}
			b.ReportMetric(float64(b.Elapsed())/float64(readingCount), "ns/reading")
			b.ReportMetric(float64(bodyBytes)/float64(readingCount), "body-B/reading")
			b.ReportMetric(float64(engine.rowBytes)/float64(readingCount), "row-B/reading")
		})
	}
}

// BenchmarkWriteBinary is BenchmarkWriteLines for the numbered rows of the same requests.
func BenchmarkWriteBinary(b *testing.B) {
	for _, profile := range []string{"tidy", "fleet"} {
		b.Run(profile, func(b *testing.B) {
			bodies, readingCounts := generateBodies(b, profile, 4_500_000)
			writer, engine := newResolvingWriter()
			for index, body := range bodies {
				requireWritten(b, writer, newRequest(string(body)))
				engine.observe = func(parts []replica.Part) { bodies[index] = encodeBinaryParts(writer, parts) }
				requireWritten(b, writer, newRequest(string(body)))
				engine.observe = nil
			}
			readingCount := 0
			for index := 0; b.Loop(); index = (index + 1) % len(bodies) {
				request := Request{Body: bytes.NewReader(bodies[index]), ContentLength: int64(len(bodies[index])), BatchID: "id"}
				if _, err := writer.WriteBinary(&request); err != nil && readingCounts[index] > 0 {
					b.Fatal(err)
				}
				readingCount += readingCounts[index]
			}
			b.ReportMetric(float64(b.Elapsed())/float64(readingCount), "ns/reading")
		})
	}
}

func encodeBinaryParts(writer *Writer, parts []replica.Part) []byte {
	request := binarywrite.Request{ClusterHash: writer.Cluster().Hash(), MaxTimestamp: math.MaxInt64}
	for _, part := range parts {
		request.Parts = append(request.Parts, binarywrite.Part{Shard: part.Shard, Rows: part.Command[row.BatchHeaderBytes:]})
	}
	slices.SortFunc(request.Parts, func(first, second binarywrite.Part) int { return cmp.Compare(first.Shard, second.Shard) })
	return binarywrite.AppendRequest(nil, &request)
}

func TestCachedRequestsDoNotAllocate(t *testing.T) {
	for _, profile := range []string{"tidy", "fleet", "narrow"} {
		bodies, _ := generateBodies(t, profile, 50000)
		writer, _ := newResolvingWriter()
		var reader bytes.Reader
		request := Request{Body: &reader, BatchID: "id"}
		writeBodies := func() {
			for _, body := range bodies {
				reader.Reset(body)
				requireWritten(t, writer, &request)
			}
		}
		// The race detector makes pools drop a quarter of their items.
		if perRequest := testing.AllocsPerRun(10, writeBodies) / float64(len(bodies)); perRequest > 20 {
			t.Errorf("%s: %.1f allocations per request", profile, perRequest)
		}
	}
}
