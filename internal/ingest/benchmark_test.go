package ingest

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/tools/generator"
)

// resolvingEngine assigns IDs and discards the values.
type resolvingEngine struct {
	catalogs [120]*catalog.Catalog
	rowBytes int
	observe  func([]replica.Part) // Optional.
}

func (e *resolvingEngine) Write(parts []replica.Part, _ time.Time, _ bool) {
	if len(parts) > 0 && store.IsSourceLookup(parts[0].Command) {
		for index := range parts {
			part := &parts[index]
			part.Outcome = replica.Described
			part.Resolution = e.catalogs[part.Shard].DescribeSources(store.ListLookupKeys(part.Command)).Encode()
		}
		return
	}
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
			current, rows = row.NextRow(rows)
			if current.Named() {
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
		fields = append(fields, definitions.DefineFields(nil, source, row.AppendName(nil, name))[0])
	}
	return row.AppendResolution(resolution, source, fields)
}

func newResolvingWriter() (*Writer, *resolvingEngine) {
	engine := &resolvingEngine{}
	for shard := range engine.catalogs {
		engine.catalogs[shard] = catalog.New()
	}
	return NewWriter(Config{ShardCount: len(engine.catalogs), ShardKey: "turbine", Engine: engine, Memory: newTestBudget(1 << 30)}), engine
}

// generateBodies returns the first requests of a profile, up to readingLimit readings.
func generateBodies(t testing.TB, profile string, readingLimit int) (bodies [][]byte, readingCounts []int) {
	t.Helper()
	return generateFleetBodies(t, generator.Config{Profile: profile}, readingLimit)
}

func generateFleetBodies(t testing.TB, config generator.Config, readingLimit int) (bodies [][]byte, readingCounts []int) {
	t.Helper()
	config.Seed, config.Start = 1, time.Now()
	fleet, err := generator.New(config)
	if err != nil {
		t.Fatal(err)
	}
	schedule := generator.NewSchedule(fleet.Gateways)
	var batch generator.Batch
	for slot, ok := schedule.Next(); ok && readingLimit > 0; slot, ok = schedule.Next() {
		slot.Gateway.Fill(&batch, slot.Tick)
		bodies = append(bodies, batch.AppendLineProtocol(nil))
		readingCounts = append(readingCounts, batch.ReadingCount)
		readingLimit -= batch.ReadingCount
	}
	return bodies, readingCounts
}

// bodyVariants rewrite one generated line. Any other variant is a Content-Encoding.
var bodyVariants = map[string]func(random *rand.Rand, tags, fields []string) ([]string, []string){
	"shuffled-fields": func(random *rand.Rand, tags, fields []string) ([]string, []string) {
		random.Shuffle(len(fields), reflect.Swapper(fields))
		return tags, fields
	},
	"shuffled-tags": func(random *rand.Rand, tags, fields []string) ([]string, []string) {
		random.Shuffle(len(tags)-1, reflect.Swapper(tags[1:]))
		return tags, fields
	},
	"exponents": func(_ *rand.Rand, tags, fields []string) ([]string, []string) {
		for index, field := range fields {
			name, value, _ := strings.Cut(field, "=")
			if number, err := strconv.ParseFloat(value, 64); err == nil {
				fields[index] = fmt.Sprintf("%s=%e", name, number)
			}
		}
		return tags, fields
	},
	"fixed-decimals": func(_ *rand.Rand, tags, fields []string) ([]string, []string) {
		for index, field := range fields {
			name, value, _ := strings.Cut(field, "=")
			if number, err := strconv.ParseFloat(value, 64); err == nil {
				fields[index] = fmt.Sprintf("%s=%.8f", name, number)
			} else if digits, isInteger := strings.CutSuffix(value, "i"); isInteger && value[0] != '-' {
				fields[index] = name + "=" + digits + "u"
			}
		}
		return tags, fields
	},
}

// rewriteBody applies the variant to lines without escapes.
func rewriteBody(t testing.TB, variant string, random *rand.Rand, body []byte) (rewritten []byte, encoding string) {
	rewrite := bodyVariants[variant]
	if rewrite == nil {
		return compress(t, variant, body), variant
	}
	for line := range strings.Lines(string(body)) {
		words := strings.Split(line, " ")
		tags, fields := rewrite(random, strings.Split(words[0], ","), strings.Split(words[1], ","))
		rewritten = fmt.Appendf(rewritten, "%s %s %s", strings.Join(tags, ","), strings.Join(fields, ","), words[2])
	}
	return rewritten, ""
}

// BenchmarkWriteLines measures everything from the body to the engine, with a warm source cache.
func BenchmarkWriteLines(b *testing.B) {
	for _, name := range []string{
		"tidy", "fleet", "narrow", "vibration", "history", "tidy+gzip", "fleet+gzip", "narrow+gzip", "fleet+zstd", "narrow+zstd",
		"tidy+shuffled-fields", "tidy+shuffled-tags", "tidy+exponents", "tidy+fixed-decimals",
	} {
		b.Run(name, func(b *testing.B) {
			profile, variant, _ := strings.Cut(name, "+")
			bodies, readingCounts := generateBodies(b, profile, 4_500_000)
			writer, engine := newResolvingWriter()
			var reader bytes.Reader
			request := Request{Body: &reader, BatchID: "id"}
			random := rand.New(rand.NewPCG(1, 0))
			writeBody := func(index int) {
				reader.Reset(bodies[index])
				request.ContentLength = reader.Size()
				if err := writer.WriteLines(&request); err != nil {
					b.Fatal(err)
				}
			}
			for index := range bodies {
				bodies[index], request.Encoding = rewriteBody(b, variant, random, bodies[index])
				writeBody(index)
			}
			engine.rowBytes = 0
			readingCount := 0
			bodyBytes := 0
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

// BenchmarkWriteRemote sends a million series as Prometheus does: 2,000 to a request, with one sample each.
func BenchmarkWriteRemote(b *testing.B) {
	const requestCount, seriesCount = 500, 2000
	writer, _ := newResolvingWriter()
	var bodies [requestCount][]byte
	writeBody := func(body []byte) {
		if err := writer.WriteRemote(&Request{Body: bytes.NewReader(body), ContentLength: int64(len(body)), Encoding: "snappy"}); err != nil {
			b.Fatal(err)
		}
	}
	for index := range bodies {
		var request prompb.WriteRequest
		for series := index * seriesCount; len(request.Timeseries) < seriesCount; series++ {
			request.Timeseries = append(request.Timeseries, prompb.TimeSeries{
				Labels: []prompb.Label{
					{Name: "__name__", Value: fmt.Sprint("sensor_value_", series%67)}, {Name: "farm", Value: fmt.Sprint("f", series/6700)},
					{Name: "instance", Value: "gateway:9100"}, {Name: "job", Value: "turbines"}, {Name: "turbine", Value: fmt.Sprint("t", series/67)},
				},
				Samples: []prompb.Sample{{Value: float64(series%9973) / 100, Timestamp: time.Now().UnixMilli()}},
			})
		}
		encoded, _ := request.Marshal()
		bodies[index] = compress(b, "snappy", encoded)
		writeBody(bodies[index])
	}
	for index := 0; b.Loop(); index++ {
		writeBody(bodies[index%requestCount])
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*seriesCount), "ns/reading")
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
	request := binarywrite.Request{ClusterHash: writer.Cluster().Hash(), MaxTimestamp: math.MaxInt64, HasNameChecksums: true}
	for _, part := range parts {
		request.Parts = append(request.Parts, binarywrite.Part{
			Destination: sharding.Destination{Shard: part.Shard}, Rows: part.Command[row.BatchHeaderBytes:], NameChecksum: part.NameChecksum,
		})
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

// BenchmarkSecondNode times the requests of a node that starts without a cache while all series exist, and then the same requests again.
func BenchmarkSecondNode(b *testing.B) {
	for _, profile := range []string{"fleet", "tidy", "narrow"} {
		b.Run(profile, func(b *testing.B) {
			bodies, readingCounts := generateBodies(b, profile, 50_000_000)
			first, engine := newResolvingWriter()
			// Hashing spreads a farm over all shards, which the directory avoids.
			first.config.ShardCount, first.config.Router = 1, nil
			writeAll := func(writer *Writer, bodies [][]byte) time.Duration {
				start := time.Now()
				for _, body := range bodies {
					requireWritten(b, writer, &Request{Body: bytes.NewReader(body), ContentLength: int64(len(body))})
				}
				return time.Since(start)
			}
			writeAll(NewWriter(first.config), bodies)
			var readingCount, requestCount int
			for ; readingCount < 4_000_000; requestCount++ {
				readingCount += readingCounts[requestCount]
			}
			var uncached, cached time.Duration
			engine.rowBytes = 0
			for b.Loop() {
				second := NewWriter(first.config)
				uncached += writeAll(second, bodies[:requestCount])
				cached += writeAll(second, bodies[:requestCount])
			}
			total := float64(b.N * readingCount)
			b.ReportMetric(float64(uncached)/total, "uncached-ns/reading")
			b.ReportMetric(float64(cached)/total, "cached-ns/reading")
			b.ReportMetric(float64(engine.rowBytes)/2/total, "row-bytes/reading")
		})
	}
}
