package segment

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// stubCopyBytes is the size of one read while a stub's body is copied.
const stubCopyBytes = 1 << 20

// StubBody is the part of a stub that does not depend on its listing's log index. It is computed from the local segment.
type StubBody struct {
	file         *File
	tail         Extent
	table        stubTable
	lastReadings []byte
	encodedTable []byte
}

// PlanStubBody reads the indexes and the last blocks of a local segment. The stub also keeps each block whose range contains
// futureTimestamp: a reading from a wrong clock has stretched it over the times that live queries will ask for.
func PlanStubBody(ctx context.Context, file *File, futureTimestamp int64) (*StubBody, error) {
	planner := stubPlanner{body: &StubBody{file: file}, futureTimestamp: futureTimestamp}
	planner.reader.Reset(file, &planner.decoder, SequentialAccess)
	for chunk := range file.SourceChunkCount() {
		entries, err := planner.reader.ReadSources(chunk)
		for i := 0; i < len(entries) && err == nil; i++ {
			err = cmp.Or(planner.addSource(entries[i]), admission.Yield(ctx))
		}
		if err != nil {
			return nil, err
		}
	}
	body := planner.body
	body.tail.Length = computePayloadSize(file.Size) - body.tail.Offset
	for _, copied := range planner.copies {
		body.table.copies = append(body.table.copies, stubCopy{Extent: Extent{Offset: copied.Min, Length: copied.Max + 1 - copied.Min}})
	}
	body.encodedTable = body.table.appendEncoding(nil)
	return body, nil
}

type stubPlanner struct {
	body            *StubBody
	futureTimestamp int64
	copies          TimeSet // Of payload offsets.

	reader     Reader
	decoder    Decoder
	index      SourceIndex
	block      Block
	timestamps []int64
	readings   []LastReading
}

func (p *stubPlanner) addCopy(extent Extent) {
	p.copies = p.copies.Add(row.TimeRange{Min: extent.Offset, Max: extent.end() - 1})
}

func (p *stubPlanner) addSource(entry SourceEntry) error {
	index := Extent{Offset: entry.data.end(), Length: entry.indexBytes}
	p.body.tail.Offset = index.end()
	p.addCopy(index)
	if err := p.reader.ReadIndex(&p.index, entry); err != nil || entry.Source&ArchiveSource != 0 {
		return err
	}
	isLastBlock := map[int]bool{len(p.index.Blocks) - 1: true}
	for _, last := range p.index.lastBlocks {
		isLastBlock[int(last.block)] = true
	}
	p.readings = p.readings[:0]
	for ordinal, block := range p.index.Blocks {
		var err error
		if block.Times.Contains(p.futureTimestamp) {
			err = p.copyBlock(block.Extent)
		}
		if err == nil && isLastBlock[ordinal] {
			err = p.addLastReadings(ordinal)
		}
		if err != nil {
			return err
		}
	}
	slices.SortFunc(p.readings, func(left, right LastReading) int { return cmp.Compare(left.Field, right.Field) })
	body, start := p.body, len(p.body.lastReadings)
	body.lastReadings = appendLastReadings(body.lastReadings, p.readings)
	body.table.sources = append(body.table.sources, stubSource{source: entry.Source, lastReadings: Extent{Length: int64(len(body.lastReadings) - start)}})
	return nil
}

func (p *stubPlanner) copyBlock(extent Extent) error {
	columns := &p.decoder.columnSet
	if err := p.reader.ReadColumnSet(columns, extent, 0); err != nil {
		return err
	}
	p.addCopy(extent)
	if columns.isShared {
		p.addCopy(columns.lists[0].Extent)
	}
	return nil
}

// addLastReadings adds the last reading of each field that ends in the block with the given ordinal.
func (p *stubPlanner) addLastReadings(ordinal int) error {
	for start := (HeaderPosition{}); ; start = p.block.NextColumns {
		if err := p.reader.ReadColumns(&p.block, p.index.Blocks[ordinal].Extent, start, MaxLoadedColumns); err != nil {
			return err
		}
		for i := range p.block.Columns {
			if column := &p.block.Columns[i]; p.index.CountBlocks(column.Field) == ordinal+1 {
				timestamps := column.SelectTimestamps(p.block.Timestamps, &p.timestamps)
				value := column.Values.Value(len(timestamps) - 1)
				value.Text = bytes.Clone(value.Text)
				p.readings = append(p.readings, LastReading{Field: column.Field, Timestamp: timestamps[len(timestamps)-1], Value: value})
			}
		}
		if p.block.NextColumns.IsZero() {
			return nil
		}
	}
}

// SizeBytes returns the number of bytes that Write produces.
func (b *StubBody) SizeBytes() int64 {
	sizeBytes := b.tail.Length + int64(len(b.lastReadings)+len(b.encodedTable))
	for _, copied := range b.table.copies {
		sizeBytes += copied.Length
	}
	return sizeBytes
}

// Write writes the body to dst, and sets the fields of listing that describe it.
func (b *StubBody) Write(dst io.Writer, listing *Listing) error {
	hasher := xxh3.New()
	dst = io.MultiWriter(dst, hasher)
	var buffer readBuffer
	for _, copied := range slices.Concat([]stubCopy{{Extent: b.tail}}, b.table.copies) {
		if err := buffer.copyExtent(dst, b.file, copied.Extent); err != nil {
			return err
		}
	}
	if _, err := dst.Write(slices.Concat(b.lastReadings, b.encodedTable)); err != nil {
		return err
	}
	listing.StubBody = Content{Size: b.SizeBytes(), Hash: hasher.Sum128().Bytes()}
	listing.tailOffset, listing.tableOffset = b.tail.Offset, b.SizeBytes()-int64(len(b.encodedTable))
	return nil
}

// CopyStubBody writes the body of a stub to dst.
func (f *File) CopyStubBody(dst io.Writer) error {
	buffer := readBuffer{isPhysical: true}
	return buffer.copyExtent(dst, f, Extent{Length: f.Listing.StubBody.Size})
}

func (b *readBuffer) copyExtent(dst io.Writer, file *File, extent Extent) error {
	for offset := extent.Offset; offset < extent.end(); offset += stubCopyBytes {
		data, err := b.read(file, Extent{Offset: offset, Length: min(stubCopyBytes, extent.end()-offset)})
		if err == nil {
			_, err = dst.Write(data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// FetchStub writes the stub of an applied listing to the empty file, and syncs it. Success also shows that this node can read the object.
// The stub reflects the listing's entry, so it must not be read at an earlier log index.
func (c *Cache) FetchStub(ctx context.Context, file vfs.File, listing *Listing) (Result, error) {
	info, version, err := c.OpenObject(ctx, listing).readFooter()
	if err != nil {
		return Result{}, err
	}
	info.Listing, info.PurgedIndex = listing, max(info.PurgedIndex, listing.Index)
	if listing.Restored != nil {
		info.Last = *listing.Restored
	}
	var pages pageWriter
	pages.reset(file, computeSalt(listing.First, listing.Last))
	if err := c.ReadObject(ctx, listing.StubBodyURL(), listing.StubBody, func(data []byte) { pages.write(data) }); err != nil {
		return Result{}, err
	}
	pages.write(appendFooter(nil, &info, max(version, tieringFormatVersion)))
	err = pages.finish()
	return Result{Info: info, Size: pages.fileBytes, Hash: pages.hasher.Sum128().Bytes()}, err
}

// ReadObject passes the consecutive parts of an object to visit, and then returns an ErrObject unless it has the expected content.
func (c *Cache) ReadObject(ctx context.Context, url string, expected Content, visit func(data []byte)) error {
	hasher := xxh3.New()
	buffer := make([]byte, min(expected.Size, maxRequestChunks*chunkPages*pageBytes))
	for offset := int64(0); offset < expected.Size; offset += int64(len(buffer)) {
		data := buffer[:min(int64(len(buffer)), expected.Size-offset)]
		if err := c.objects.readAt(ctx, url, data, offset); err != nil {
			return wrapObjectError(url, err)
		}
		_, _ = hasher.Write(data) // A hasher never fails.
		visit(data)
	}
	if actual := hasher.Sum128().Bytes(); actual != expected.Hash {
		return wrapObjectError(url, fmt.Errorf("%w: its hash is %x, expected %x", ErrCorruption, actual, expected.Hash))
	}
	return nil
}
