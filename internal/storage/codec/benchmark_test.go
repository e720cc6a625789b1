package codec

import "testing"

// runColumnBenchmarks measures encoding and decoding of the columns that generate returns.
func runColumnBenchmarks(b *testing.B, name string, effort Effort, generate func(b *testing.B) []*Column) {
	b.Run(name+"/"+effortNames[effort], func(b *testing.B) {
		encoder, columns := Encoder{Effort: effort}, generate(b)
		blocks := make([][]byte, len(columns))
		var valueCount, byteCount int
		for index, column := range columns {
			blocks[index] = encoder.AppendValues(nil, column)
			valueCount, byteCount = valueCount+column.Len(), byteCount+len(blocks[index])
		}
		reportMetrics := func(b *testing.B) {
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*valueCount), "ns/value")
			b.ReportMetric(8*float64(byteCount)/float64(valueCount), "bits/value")
		}
		b.Run("encode", func(b *testing.B) {
			var buffer []byte
			for b.Loop() {
				for _, column := range columns {
					buffer = encoder.AppendValues(buffer[:0], column)
				}
			}
			reportMetrics(b)
		})
		b.Run("decode", func(b *testing.B) {
			var decoder Decoder
			var decoded Column
			for b.Loop() {
				for index, block := range blocks {
					decoded.Reset()
					if err := decoder.DecodeValues(&decoded, block, columns[index].Len()); err != nil {
						b.Fatal(err)
					}
				}
			}
			reportMetrics(b)
		})
	})
}

func BenchmarkSignals(b *testing.B) {
	const valueCount = 1 << 17 // Too many for the branch predictor to memorize.
	for _, source := range signals {
		for effort, count := range [...]int{Fast: 120, Compact: 4096} {
			runColumnBenchmarks(b, source.name, Effort(effort), func(*testing.B) (columns []*Column) {
				for seed := range uint64(valueCount / count) {
					columns = append(columns, source.generateColumn(seed, count))
				}
				return columns
			})
		}
	}
}
