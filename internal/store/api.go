// Package store holds one shard's readings. This file declares its interface; the implementation replaces it.
package store

import (
	"context"
	"errors"
	"time"

	"github.com/juniper-grid/sensorlog/internal/catalog"
	"github.com/juniper-grid/sensorlog/internal/codec"
	"github.com/juniper-grid/sensorlog/internal/rollup"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/vfs"
)

var (
	ErrCorruption   = errors.New("corrupt data")
	ErrSplitsRollup = errors.New("splits a rollup")
	errPending      = errors.New("not implemented")
)

type (
	SharedOptions struct {
		CacheBytes                              int64
		MaxOpenFiles                            int
		Now                                     func() time.Time
		MergeFanIn, UnmergedSegments, BlockRows int
		MaxSegmentBytes                         int64
	}
	Shared   struct{}
	Counters struct{ FlushBytes, CompactionBytes, TransferBytes int64 }
	Position struct {
		Index, Term uint64
		Membership  []byte
	}
	IndexRange struct{ First, Last uint64 }
	OpenReport struct {
		Damaged bool
		Cause   error
	}
	Store      struct{}
	BatchState uint8
	Stats      struct {
		SegmentCount, FrozenCount, SourceCount, SeriesCount      int
		SegmentBytes, MemtableBytes, FrozenBytes, StoredReadings int64
	}
	Floors        struct{ Readings, Rollups int64 }
	Snapshot      struct{}
	Reader        struct{}
	PinnedSegment struct{}
	FileInfo      struct {
		Size int64
		Hash [16]byte
	}
	Descriptor struct {
		First uint64
		Last  Position
		Files []FileInfo
	}
	Download struct{}
	Digest   struct{ ReadingCount, Sum uint64 }
)

const (
	BatchAbsent BatchState = iota
	BatchApplied
	BatchConflict
	BatchNeedsDisk
)

func NewShared(SharedOptions) *Shared                                           { return &Shared{} }
func (*Shared) Counters() Counters                                              { return Counters{} }
func Open(vfs.FS, string, *Shared) (*Store, OpenReport, error)                  { return nil, OpenReport{}, errPending }
func (*Store) Apply(index uint64, command []byte) []byte                        { panic(errPending) }
func (*Store) Seal(Position)                                                    { panic(errPending) }
func (*Store) MemtableBytes() int64                                             { panic(errPending) }
func (*Store) FrozenBytes() int64                                               { panic(errPending) }
func (*Store) FrozenCount() int                                                 { panic(errPending) }
func (*Store) Durable() Position                                                { panic(errPending) }
func (*Store) FindBatch(key row.BatchKey, checkedThrough uint64) BatchState     { panic(errPending) }
func (*Store) FindBatchOnDisk(key row.BatchKey) (bool, uint64, error)           { panic(errPending) }
func (*Store) CheckBatch(command []byte, seriesLimit int) ([]int, error)        { panic(errPending) }
func (*Store) Snapshot() *Snapshot                                              { panic(errPending) }
func (*Store) PinSegment(index uint64) *PinnedSegment                           { panic(errPending) }
func (*Store) NeedsMerge() bool                                                 { panic(errPending) }
func (*Store) DamagedRanges() []IndexRange                                      { panic(errPending) }
func (*Store) Stats() Stats                                                     { panic(errPending) }
func (*Store) Flush() error                                                     { return errPending }
func (*Store) Merge(context.Context) error                                      { return errPending }
func (*Store) Compact(context.Context) error                                    { return errPending }
func (*Store) Scrub(maxBytes int64) error                                       { return errPending }
func (*Store) BeginDownload(Descriptor) (*Download, error)                      { return nil, errPending }
func (*Store) Install(*Download, Position) error                                { return errPending }
func (*Store) Close()                                                           { panic(errPending) }
func (*PinnedSegment) Descriptor() Descriptor                                   { panic(errPending) }
func (*PinnedSegment) ReadFile(file int, offset int64, dst []byte) (int, error) { return 0, errPending }
func (*PinnedSegment) Release()                                                 { panic(errPending) }
func (Descriptor) Encode(dst []byte) []byte                                     { panic(errPending) }
func (Descriptor) Bytes() int64                                                 { panic(errPending) }
func DecodeDescriptor([]byte) (Descriptor, error)                               { return Descriptor{}, errPending }
func (*Download) Next() (file int, offset, remaining int64, done bool)          { panic(errPending) }
func (*Download) Write([]byte) error                                            { return errPending }
func (*Download) Finish() error                                                 { return errPending }
func (*Download) Close()                                                        { panic(errPending) }
func EncodeDeletion(selectors []string, times row.TimeRange) ([]byte, error)    { return nil, errPending }
func EncodeRetention(readingsFloor, rollupsFloor int64) []byte                  { panic(errPending) }
func (Floors) CheckDeletion(row.TimeRange) error                                { return errPending }
func (*Snapshot) Catalog() *catalog.Catalog                                     { panic(errPending) }
func (*Snapshot) Floors() Floors                                                { panic(errPending) }
func (*Snapshot) NewReader() *Reader                                            { panic(errPending) }
func (*Snapshot) Release()                                                      { panic(errPending) }
func (*Snapshot) Digest(context.Context) (Digest, error)                        { return Digest{}, errPending }
func (*Snapshot) PinSegments() []*PinnedSegment                                 { panic(errPending) }
func (d Digest) Add(other Digest) Digest {
	return Digest{d.ReadingCount + other.ReadingCount, d.Sum + other.Sum}
}
func (*Reader) Read(catalog.Selection, row.TimeRange, func(field row.FieldIndex, timestamps []int64, values *codec.Column) error) error {
	return errPending
}
func (*Reader) Latest(catalog.Selection, row.TimeRange, func(field row.FieldIndex, timestamp int64, value row.Value) error) error {
	return errPending
}
func (*Reader) Summarize(catalog.Selection, row.TimeRange, int64, func(field row.FieldIndex, bucketStart int64, summary *rollup.Summary) error) error {
	return errPending
}
