package format

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	parquetformat "github.com/parquet-go/parquet-go/format"

	"github.com/juniper-grid/sensorlog/internal/query"
)

const (
	// maxRowGroupBytes is the size of the batches from which a row group is complete. It is held in memory, compressed.
	maxRowGroupBytes = 8 << 20
	// pageOverheadBytes is about the size of a page without values.
	pageOverheadBytes = 48
	// maxPendingJobs bounds the batches that are being encoded, and so the cores of one result.
	maxPendingJobs = 6
	parquetMagic   = "PAR1"
)

// ParquetLayoutKey is the file metadata key whose value is the version of the layout: ParquetLongLayout or ParquetWideLayout.
const (
	ParquetLayoutKey  = "sensorlog.layout"
	ParquetLongLayout = "1"
	ParquetWideLayout = "wide-1"
)

var parquetFormat = batchFormat{newEncoder: newParquetEncoder, maxRows: 16384, maxCells: math.MaxInt, coarsestUnit: 1e6}

// parquetEncoder turns each batch into one page per column, on further cores if the scheduler grants them. It assembles
// the file itself, because the library's writer spends more time on each label and null than a value needs (journal/bulk-reads.md).
type parquetEncoder struct {
	output  *output
	table   *Table
	columns []parquetColumn // In the order of the batches.
	order   []int           // Their indexes in the order of the file.
	footer  parquetformat.FileMetaData
	offset  int64 // The size of the file so far.

	// The row group that gets the next batch.
	dictionaries []textDictionary
	groupBytes   int

	pending     []*pageJob
	helperCount atomic.Int32
	// groupRowCount counts the rows whose pages are in columns.
	groupRowCount int64
}

// parquetColumn is a column, and its chunk in the current row group.
type parquetColumn struct {
	columnSchema
	nodeType parquet.Type
	chunk    encodedPages
}

// pageJob is the encoding of one batch. Whichever goroutine comes first does it.
type pageJob struct {
	once  sync.Once
	batch *batch
	pages []encodedPages
	err   error
	// dictionaries is nil unless the batch ends its row group.
	dictionaries []textDictionary
}

func newParquetEncoder(destination *output, table *Table, schema []columnSchema) batchEncoder {
	unit := map[int64]parquet.TimeUnit{1: parquet.Nanosecond, 1e3: parquet.Microsecond, 1e6: parquet.Millisecond, 1e9: parquet.Millisecond}[table.Precision]
	nodeTypes := [...]parquet.Type{
		cellFloat: parquet.DoubleType, cellInt: parquet.Int(64).Type(), cellUint: parquet.Uint(64).Type(), cellBool: parquet.BooleanType,
		cellString: parquet.String().Type(), cellTime: parquet.Timestamp(unit).Type(), cellLabel: parquet.String().Type(),
	}
	e := &parquetEncoder{output: destination, table: table, dictionaries: make([]textDictionary, len(schema)), offset: int64(len(parquetMagic))}
	for index, column := range schema {
		e.columns, e.order = append(e.columns, parquetColumn{columnSchema: column, nodeType: nodeTypes[column.cellType]}), append(e.order, index)
	}
	layout := ParquetWideLayout
	if !table.IsWide { // Release 0.5.0 wrote this order.
		layout = ParquetLongLayout
		slices.SortFunc(e.order, func(first, second int) int { return cmp.Compare(schema[first].name, schema[second].name) })
	}
	root := parquetformat.SchemaElement{Name: "sensorlog"}
	root.NumChildren.Set(int32(len(schema)))
	e.footer = parquetformat.FileMetaData{
		Version: 2, Schema: []parquetformat.SchemaElement{root}, RowGroups: []parquetformat.RowGroup{}, CreatedBy: "sensorlog",
		KeyValueMetadata: []parquetformat.KeyValue{{Key: ParquetLayoutKey, Value: layout}},
	}
	for _, index := range e.order {
		e.footer.Schema = append(e.footer.Schema, e.columns[index].describeSchema())
		e.footer.ColumnOrders = append(e.footer.ColumnOrders, *e.columns[index].nodeType.ColumnOrder())
	}
	destination.buffer = append(destination.buffer, parquetMagic...)
	return e
}

func (c *parquetColumn) describeSchema() parquetformat.SchemaElement {
	element := parquetformat.SchemaElement{Name: c.name}
	element.Type.Set(*c.nodeType.PhysicalType())
	if element.RepetitionType.Set(parquetformat.Optional); c.isRequired {
		element.RepetitionType.Set(parquetformat.Required)
	}
	if logical := c.nodeType.LogicalType(); logical != nil {
		element.LogicalType = *logical
	}
	if converted := c.nodeType.ConvertedType(); converted != nil {
		element.ConvertedType.Set(*converted)
	}
	return element
}

// addJob replaces the words of each label with its indexes in the row group's dictionary.
func (e *parquetEncoder) addJob(full *batch, pages []encodedPages, isLast bool) *pageJob {
	for index := range full.columns {
		column, start := &full.columns[index], uint64(0)
		for ordinal := 0; e.columns[index].cellType == cellLabel && ordinal < len(column.words); ordinal++ {
			end := column.words[ordinal]
			column.words[ordinal], start = uint64(e.dictionaries[index].assignIndex(column.text[start:end])), end
		}
	}
	job := &pageJob{batch: full, pages: pages}
	if e.groupBytes += full.sizeBytes + pageOverheadBytes*len(e.columns); isLast || e.groupBytes >= maxRowGroupBytes {
		job.dictionaries, e.dictionaries, e.groupBytes = e.dictionaries, make([]textDictionary, len(e.columns)), 0
	}
	e.pending = append(e.pending, job)
	return job
}

// runJob returns once job is done. It reads only the immutable parts of e.columns.
func (e *parquetEncoder) runJob(job *pageJob) {
	job.once.Do(func() {
		defer query.RecoverPanic(&job.err)
		encoder := pageEncoderPool.Get().(*pageEncoder)
		defer pageEncoderPool.Put(encoder)
		for index := 0; index < len(job.pages) && job.err == nil && job.batch.rowCount > 0; index++ {
			job.err = encoder.encodeDataPage(&job.pages[index], &e.columns[index], &job.batch.columns[index], job.batch.rowCount)
		}
	})
}

func (e *parquetEncoder) writeBatch(full *batch) (*batch, error) {
	var spare *pageJob
	if len(e.pending) == maxPendingJobs {
		spare = e.pending[0]
		if err := e.collectOldestJob(); err != nil {
			return nil, err
		}
		spare.batch.reset()
	} else {
		// A short result needs neither the further batches nor a whole row group.
		if err := e.table.Resources.GrowBuffers(4*maxBatchBytes + maxRowGroupBytes/2/maxPendingJobs); err != nil {
			return nil, err
		}
		spare = &pageJob{batch: &batch{columns: make([]batchColumn, len(e.columns))}, pages: make([]encodedPages, len(e.columns))}
	}
	job := e.addJob(full, spare.pages, false)
	if e.helperCount.Load() < maxPendingJobs {
		e.helperCount.Add(1)
		go func() {
			defer e.helperCount.Add(-1)
			_ = e.table.Resources.RunPaced(func() error { e.runJob(job); return nil }) // Without a core, collectOldestJob runs the job.
		}()
	}
	return spare.batch, nil
}

// collectOldestJob adds the pages of a pending job to the row group. It never waits for a job that has no core.
func (e *parquetEncoder) collectOldestJob() error {
	job := e.pending[0]
	e.pending = slices.Delete(e.pending, 0, 1)
	if e.runJob(job); job.err != nil {
		return job.err
	}
	for index := range e.columns {
		column := &e.columns[index]
		column.chunk.appendPages(&job.pages[index], column.nodeType)
		job.pages[index].reset()
	}
	if e.groupRowCount += int64(job.batch.rowCount); job.dictionaries == nil || e.groupRowCount == 0 {
		return nil
	}
	return e.writeRowGroup(job.dictionaries)
}

func (e *parquetEncoder) writeRowGroup(dictionaries []textDictionary) error {
	group := parquetformat.RowGroup{
		NumRows: e.groupRowCount, FileOffset: e.offset, Ordinal: int16(len(e.footer.RowGroups)), Columns: make([]parquetformat.ColumnChunk, 0, len(e.columns)),
	}
	for _, index := range e.order {
		metadata, err := e.writeChunk(&e.columns[index], dictionaries[index].texts)
		if err != nil {
			return err
		}
		group.Columns = append(group.Columns, parquetformat.ColumnChunk{MetaData: metadata})
		group.TotalByteSize += metadata.TotalUncompressedSize
		group.TotalCompressedSize += metadata.TotalCompressedSize
	}
	e.footer.RowGroups, e.footer.NumRows = append(e.footer.RowGroups, group), e.footer.NumRows+e.groupRowCount
	e.groupRowCount = 0
	return e.table.Resources.GrowBuffers(2 * len(e.columns) * int(unsafe.Sizeof(parquetformat.ColumnChunk{}))) // The footer, and later its encoding.
}

func (e *parquetEncoder) writeChunk(column *parquetColumn, dictionary []string) (parquetformat.ColumnMetaData, error) {
	chunk := &column.chunk
	defer chunk.reset()
	metadata := parquetformat.ColumnMetaData{
		Type: *column.nodeType.PhysicalType(), Encoding: []parquetformat.Encoding{parquetformat.RLE, column.chooseEncoding()}, PathInSchema: []string{column.name},
		Codec: parquetformat.Zstd, NumValues: e.groupRowCount, Statistics: parquetformat.Statistics{NullCount: chunk.nullCount},
	}
	if !chunk.minimum.IsNull() {
		metadata.Statistics.MinValue, metadata.Statistics.MaxValue = chunk.minimum.Bytes(), chunk.maximum.Bytes()
	}
	var first encodedPages
	if column.cellType == cellLabel {
		encoder := pageEncoderPool.Get().(*pageEncoder)
		defer pageEncoderPool.Put(encoder)
		if err := encoder.encodeDictionaryPage(&first, dictionary); err != nil {
			return metadata, err
		}
		metadata.DictionaryPageOffset, metadata.Encoding = e.offset, append(metadata.Encoding, parquetformat.Plain)
		if len(dictionary) > 0 {
			metadata.Statistics.MinValue, metadata.Statistics.MaxValue = []byte(slices.Min(dictionary)), []byte(slices.Max(dictionary))
		}
	}
	metadata.DataPageOffset = e.offset + int64(len(first.data))
	metadata.TotalCompressedSize, metadata.TotalUncompressedSize = int64(len(first.data)+len(chunk.data)), first.uncompressedBytes+chunk.uncompressedBytes
	e.offset += metadata.TotalCompressedSize
	e.output.buffer = append(e.output.buffer, first.data...)
	for piece := range slices.Chunk(chunk.data, flushBytes/2) {
		if _, err := e.output.Write(piece); err != nil {
			return metadata, err
		}
	}
	return metadata, nil
}

func (e *parquetEncoder) finish(last *batch) error {
	for e.addJob(last, make([]encodedPages, len(e.columns)), true); len(e.pending) > 0; {
		if err := e.collectOldestJob(); err != nil {
			return err
		}
	}
	footer, err := thrift.Marshal(new(thrift.CompactProtocol), &e.footer)
	if err != nil {
		return err
	}
	e.output.buffer = append(binary.LittleEndian.AppendUint32(append(e.output.buffer, footer...), uint32(len(footer))), parquetMagic...)
	return e.output.Finish()
}
