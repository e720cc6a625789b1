package segment

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/internal/sys/objectstore/objectstoretest"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

const (
	tieredSourceCount, tieredBlockCount, tieredRowCount = 6, 12, 4000
	// skewedSource ends with a reading from the far future.
	skewedSource  = 2
	presentSecond = tieredBlockCount * tieredRowCount
)

// tieredSegment is a segment of many chunks, in a local file and as an object with its stub.
type tieredSegment struct {
	local, stub *File
	client      *objectstoretest.Client
	readCount   atomic.Int64
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newTieredSegment(t *testing.T, prefetches bool) *tieredSegment {
	disk, random := memfs.New(), rand.New(rand.NewPCG(1, 2))
	s := &tieredSegment{client: &objectstoretest.Client{Bucket: new(objectstoretest.Bucket)}}
	s.client.Hook = func(context.Context, objectstoretest.Operation, string, []byte) error {
		s.readCount.Add(1)
		return nil
	}
	cache := NewCache(memory.NewBudget(1<<30), 8)
	cache.UseObjectStore(s.client, prefetches)
	file, err := disk.Create("/local")
	requireSuccess(t, err)
	writer := Writer{SharesTimestamps: true}
	writer.Reset(file, Header{First: 1, Last: Position{Index: 9}, Floors: NoFloors, PurgedFloors: NoFloors}, codec.Fast)
	for source := range row.SourceID(tieredSourceCount) {
		writer.BeginSource(source)
		for ordinal := range int64(tieredBlockCount) {
			var block Block
			for index := range int64(tieredRowCount) {
				block.Timestamps = append(block.Timestamps, (ordinal*tieredRowCount+index)*1e9+index*index%1000)
			}
			if source == skewedSource && ordinal == tieredBlockCount-1 {
				block.Timestamps[tieredRowCount-1] = 100 * presentSecond * 1e9
			}
			for field := range row.FieldIndex(3 - min(ordinal/4, 1)) { // The last field falls silent.
				column := block.AddColumn(field)
				for range tieredRowCount {
					column.Values.Append(row.IntValue(random.Int64()))
				}
			}
			writer.WriteBlock(&block)
		}
		writer.EndSource()
	}
	result, err := writer.Finish(nil, nil)
	requireSuccess(t, err)
	s.local = NewFile(cache, disk, "/local", result.Size, result.Info)

	listing := &Listing{Index: 10, First: 1, Last: 9, URL: "s3://bucket/name", Object: Content{Size: result.Size, Hash: result.Hash}}
	body, err := PlanStubBody(t.Context(), s.local, 2*presentSecond*1e9)
	requireSuccess(t, err)
	var encoded bytes.Buffer
	requireSuccess(t, body.Write(&encoded, listing))
	contents, err := vfs.ReadFile(disk, "/local")
	requireSuccess(t, err)
	s.client.Bucket.Set(listing.ObjectURL(), contents)
	s.client.Bucket.Set(listing.StubBodyURL(), encoded.Bytes())
	file, err = disk.Create("/stub")
	requireSuccess(t, err)
	result, err = cache.FetchStub(t.Context(), file, listing)
	requireSuccess(t, err)
	s.stub = NewFile(cache, disk, "/stub", result.Size, result.Info)
	s.readCount.Store(0)
	return s
}

func openSource(file *File, access ObjectAccess, pattern Access, source row.SourceID) (*Reader, SourceIndex, error) {
	reader := new(Reader)
	reader.Reset(file, &Decoder{Objects: access}, pattern)
	var index SourceIndex
	entry, _, err := reader.FindSource(source)
	err = errors.Join(err, reader.ReadIndex(&index, entry))
	return reader, index, err
}

// compareBlocks returns the error of reading a source's blocks from the ordinal first on through the stub.
func (s *tieredSegment) compareBlocks(t *testing.T, access ObjectAccess, pattern Access, source row.SourceID, first int) error {
	local, _, _ := openSource(s.local, ObjectAccess{}, pattern, source)
	reader, index, err := openSource(s.stub, access, pattern, source)
	if err != nil {
		return err
	}
	var actual, expected Block
	for ordinal := first; ordinal < tieredBlockCount; ordinal++ {
		reader.PrefetchBlocks(index.Blocks[ordinal:], 1<<20)
		if err := errors.Join(reader.ReadBlock(&actual, index.Blocks[ordinal].Extent), local.ReadBlock(&expected, index.Blocks[ordinal].Extent)); err != nil {
			return err
		}
		if !slices.Equal(actual.Timestamps, expected.Timestamps) ||
			!slices.EqualFunc(actual.Columns, expected.Columns, func(left, right Column) bool { return slices.Equal(left.Values.Bits, right.Values.Bits) }) {
			t.Errorf("block %d of source %d differs", ordinal, source)
		}
	}
	return nil
}

func TestConcurrentReadersFetchEachChunkOnce(t *testing.T) {
	s := newTieredSegment(t, true)
	var readers sync.WaitGroup
	for index := range 4 * tieredSourceCount {
		readers.Go(func() {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel() // It ends this reader's requests, for which others may be waiting.
			if err := s.compareBlocks(t, ObjectAccess{Context: ctx}, Access(index%2), row.SourceID(index/4), 0); err != nil {
				t.Error(err)
			}
		})
	}
	readers.Wait()
	if chunkCount := s.local.Size/(chunkPages*pageBytes) + 1; chunkCount < 100 || s.readCount.Load() > chunkCount || s.stub.Size > s.local.Size/50 {
		t.Errorf("%d requests have fetched %d chunks, and the stub has %d bytes", s.readCount.Load(), chunkCount, s.stub.Size)
	}
}

func TestStubHoldsLastReadingsAndSkewedBlocks(t *testing.T) {
	s := newTieredSegment(t, false)
	if err := s.compareBlocks(t, ObjectAccess{}, RandomAccess, skewedSource, tieredBlockCount-1); err != nil {
		t.Errorf("the block that spans the present: %v", err)
	}
	if err := s.compareBlocks(t, ObjectAccess{}, RandomAccess, 0, tieredBlockCount-1); !errors.Is(err, ErrNoObjectAccess) {
		t.Errorf("another block has the error %v", err)
	}
	reader, _, err := openSource(s.stub, ObjectAccess{}, RandomAccess, 1)
	requireSuccess(t, err)
	readings, err := reader.ReadLastReadings(nil, 1)
	if err != nil || len(readings) != 3 || readings[1].Timestamp/1e9 != presentSecond-1 || readings[2].Timestamp/1e9 != 4*tieredRowCount-1 {
		t.Errorf("the last readings are %+v, error %v", readings, err)
	}
	if count := s.readCount.Load(); count > 0 {
		t.Errorf("%d requests were made", count)
	}
}

func TestDamagedObjectFailsOnlyItsOwnReads(t *testing.T) {
	s := newTieredSegment(t, false)
	access, contents := ObjectAccess{Context: t.Context()}, s.client.Bucket.Get(s.stub.Listing.ObjectURL())
	contents[len(contents)/4] ^= 1
	err := s.compareBlocks(t, access, RandomAccess, 1, 0)
	if !errors.Is(err, ErrObjectLost) || errors.Is(err, ErrCorruption) || s.stub.Damaged() || s.stub.ProbeObject(t.Context()) == nil {
		t.Errorf("the read has the error %v, and the stub the fault %v", err, s.stub.ObjectFault())
	}
	requireSuccess(t, s.compareBlocks(t, access, RandomAccess, 3, 0))
	contents[len(contents)/4] ^= 1
	requireSuccess(t, errors.Join(s.stub.ProbeObject(t.Context()), s.stub.ObjectFault(), s.compareBlocks(t, access, RandomAccess, 1, 0)))
}
