package importer

import (
	"io"
	"os"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/tools/importer/reader"
)

// BenchmarkDryRun parses the file that SENSORLOG_BENCHMARK_FILE names.
func BenchmarkDryRun(b *testing.B) {
	path := os.Getenv("SENSORLOG_BENCHMARK_FILE")
	if path == "" {
		b.Skip("SENSORLOG_BENCHMARK_FILE names no file")
	}
	var readingCount int64
	for b.Loop() {
		summary, err := Run(b.Context(), Config{Paths: []string{path}, Options: reader.Options{TimeZone: "UTC"}, Log: io.Discard})
		if err != nil {
			b.Fatal(err)
		}
		readingCount += summary.ReadingCount
	}
	b.ReportMetric(float64(b.Elapsed())/float64(readingCount), "ns/reading")
}
