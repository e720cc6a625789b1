package aggregate

import (
	"errors"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// Each read of a sensor costs more with each field of its source, so the copies may take more memory with each selected field.
const (
	copyBytesPerField = 4 << 10
	maxCopyBytes      = 16 << 20
)

var errCopyTooLarge = errors.New("the readings exceed the memory for copies")

// sensorCopies holds the readings of other sensors that all series of the current source are joined with.
type sensorCopies struct {
	sizeBytes, limitBytes int
	chunksByKey           map[sensorCopyKey][]copiedChunk
	memory                SpareMemory
	// isFull means that a sensor has exceeded limitBytes or the spare memory, so no further one is copied.
	isFull bool
}

type sensorCopyKey struct {
	source row.SourceID
	field  row.FieldIndex
	times  row.TimeRange
}

type copiedChunk struct {
	timestamps []int64
	values     codec.Column
}

// reset starts a source of which fieldCount series are read.
func (c *sensorCopies) reset(fieldCount int, memory SpareMemory) {
	c.memory = memory
	memory.Release()
	clear(c.chunksByKey)
	c.sizeBytes, c.limitBytes, c.isFull = 0, min(copyBytesPerField*fieldCount, maxCopyBytes), fieldCount < 2
}

// readSensor is readChunks for one series, which it reads only once per source if its copy fits.
func (j *Joiner) readSensor(reader *store.Reader, series catalog.Selection, times row.TimeRange, visit ChunkVisitor) error {
	if len(series.Fields) == 0 {
		return nil
	}
	key := sensorCopyKey{series.Source, series.Fields[0], times}
	if _, isCopied := j.copies.chunksByKey[key]; !isCopied && !j.copies.isFull {
		if err := j.copySensor(reader, series, key); err != nil {
			return err
		}
	}
	chunks, isCopied := j.copies.chunksByKey[key]
	if !isCopied {
		return readChunks(reader, series, times, visit)
	}
	for index := range chunks {
		if err := visit(chunks[index].timestamps, &chunks[index].values); err != nil {
			return err
		}
	}
	return nil
}

// copySensor adds key to j.copies, or sets its isFull.
func (j *Joiner) copySensor(reader *store.Reader, series catalog.Selection, key sensorCopyKey) error {
	const overheadBytes, readingBytes = 128, 17
	copies := &j.copies
	var chunks []copiedChunk
	sizeBytes := copies.sizeBytes + overheadBytes
	err := readChunks(reader, series, key.times, func(timestamps []int64, values *codec.Column) error {
		chunkBytes := overheadBytes + readingBytes*len(timestamps) + len(values.Text)
		if sizeBytes += chunkBytes; sizeBytes > copies.limitBytes || !copies.memory.TryGrow(chunkBytes) {
			return errCopyTooLarge
		}
		chunks = append(chunks, copiedChunk{
			slices.Clone(timestamps), codec.Column{Kinds: slices.Clone(values.Kinds), Bits: slices.Clone(values.Bits), Text: slices.Clone(values.Text)},
		})
		return j.meter.ChargeWork(len(timestamps))
	})
	if err != nil && !errors.Is(err, errCopyTooLarge) {
		return err
	}
	if copies.isFull = err != nil || sizeBytes > copies.limitBytes; copies.isFull {
		return nil
	}
	if copies.chunksByKey == nil {
		copies.chunksByKey = map[sensorCopyKey][]copiedChunk{}
	}
	copies.chunksByKey[key], copies.sizeBytes = chunks, sizeBytes
	return nil
}
