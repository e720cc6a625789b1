package codec

import (
	"fmt"
	"testing"
)

// benchmarkValueCount is large enough that the branch predictor cannot memorize the data.
const benchmarkValueCount = 1 << 17

// runBlockBenchmarks calls process repeatedly for the blocks of every signal and effort.
func runBlockBenchmarks(b *testing.B, process func(encoder *Encoder, column *Column, block []byte)) {
	for effort, count := range [...]int{Fast: 120, Compact: 4096} {
		for _, source := range signals {
			b.Run(fmt.Sprintf("%s/%s", effortNames[effort], source.name), func(b *testing.B) {
				encoder := Encoder{Effort: Effort(effort)}
				columns, blocks := make([]*Column, benchmarkValueCount/count), make([][]byte, benchmarkValueCount/count)
				byteCount := 0
				for index := range columns {
					columns[index] = source.generateColumn(uint64(index), count)
					blocks[index] = encoder.AppendValues(nil, columns[index])
					byteCount += len(blocks[index])
				}
				for b.Loop() {
					for index, column := range columns {
						process(&encoder, column, blocks[index])
					}
				}
				valueCount := float64(len(columns) * count)
				b.ReportMetric(float64(b.Elapsed())/float64(b.N)/valueCount, "ns/value")
				b.ReportMetric(8*float64(byteCount)/valueCount, "bits/value")
			})
		}
	}
}

func BenchmarkAppendValues(b *testing.B) {
	var buffer []byte
	runBlockBenchmarks(b, func(encoder *Encoder, column *Column, _ []byte) {
		buffer = encoder.AppendValues(buffer[:0], column)
	})
}

func BenchmarkDecodeValues(b *testing.B) {
	var decoder Decoder
	var decoded Column
	runBlockBenchmarks(b, func(_ *Encoder, column *Column, block []byte) {
		decoded.Reset()
		if err := decoder.DecodeValues(&decoded, block, column.Len()); err != nil {
			b.Fatal(err)
		}
	})
}
