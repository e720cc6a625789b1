// Package segment reads and writes segment files. A segment is the immutable net effect of a range of
// log entries: readings by source and time, definitions, tombstones and batch IDs. Rollup files share its
// pages and its source directory. docs/formats/segment.md and rollup.md have the layouts.
package segment

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// ErrCorruption is wrapped by every error that damaged or missing bytes cause.
var ErrCorruption = errors.New("corrupt data")

// ErrRead is wrapped by the other errors of opening or reading pages, which do not show that the file is damaged.
var ErrRead = errors.New("read segment")

// ErrUnsupportedVersion marks an intact file of a format version that this program does not know.
var ErrUnsupportedVersion = errors.New("unsupported format version")

// ArchiveSource is set in the ID of a source that holds, instead of readings, the rollups that replace
// the expired readings of the source without this bit. Only earlier releases wrote such sources.
const ArchiveSource row.SourceID = 1 << 31

// The bucket widths of the rollups, in nanoseconds.
const (
	Day        = int64(24 * time.Hour)
	Hour       = int64(time.Hour)
	TenMinutes = int64(10 * time.Minute)
)

// LevelCount is the number of rollup levels. Level 0 is the coarsest.
const LevelCount = 3

// LevelWidths holds the bucket width of each level.
var LevelWidths = [LevelCount]int64{Day, Hour, TenMinutes}

// NoTime is the empty time range, and the identity of Union.
var NoTime = row.TimeRange{Min: math.MaxInt64, Max: math.MinInt64}

// Union returns the smallest range that contains both ranges.
func Union(left, right row.TimeRange) row.TimeRange {
	return row.TimeRange{Min: min(left.Min, right.Min), Max: max(left.Max, right.Max)}
}

// LocateBucket returns the epoch-aligned bucket of the given width that contains timestamp.
func LocateBucket(timestamp, width int64) row.TimeRange { return rollup.LocateBucket(timestamp, width) }

// Indexes store time in ticks of 2^tickShift nanoseconds, about a second, and round bounds outward.
const tickShift = 30

func toTick(timestamp int64) int64 { return timestamp >> tickShift }

func expandTicks(first, last int64) row.TimeRange {
	return row.TimeRange{Min: first << tickShift, Max: last<<tickShift | (1<<tickShift - 1)}
}

// appendTicks appends the bounds of times, relative to the tick base.
func appendTicks(dst []byte, times row.TimeRange, base int64) []byte {
	dst = binary.AppendVarint(dst, toTick(times.Min)-base)
	return binary.AppendUvarint(dst, uint64(toTick(times.Max)-toTick(times.Min)))
}

// Extent is a range of a file's payload, which is its bytes without the page checksums.
type Extent struct{ Offset, Length int64 }

func (e Extent) end() int64 { return e.Offset + e.Length }

// Parser reads the primitive encodings of this package. After a failure, every method returns zero.
type Parser struct {
	data   []byte
	offset int
	failed bool
}

// NewParser returns a parser at the start of data.
func NewParser(data []byte) Parser { return Parser{data: data} }

func (p *Parser) fail() { p.failed, p.offset = true, len(p.data) }

func (p *Parser) remaining() int { return len(p.data) - p.offset }

// Uvarint reads an unsigned varint.
func (p *Parser) Uvarint() uint64 {
	if rest := p.data[p.offset:]; len(rest) >= 2 && rest[0]&rest[1] < 0x80 {
		// One or two bytes, without a branch: lengths near 128 alternate unpredictably.
		extended := uint64(rest[0] >> 7)
		p.offset += 1 + int(extended)
		return uint64(rest[0]&0x7f) | uint64(rest[1])<<7&-extended
	}
	value, size := binary.Uvarint(p.data[p.offset:])
	if size <= 0 {
		p.fail()
		return 0
	}
	p.offset += size
	return value
}

// Varint reads a signed varint.
func (p *Parser) Varint() int64 {
	value := p.Uvarint()
	return int64(value>>1) ^ -int64(value&1)
}

// Bounded reads an unsigned varint, and fails if it exceeds limit.
func (p *Parser) Bounded(limit int64) int64 {
	value := p.Uvarint()
	if limit < 0 || value > uint64(limit) {
		p.fail()
		return 0
	}
	return int64(value)
}

// Count reads the length of a list whose elements take at least one byte each.
func (p *Parser) Count() int { return int(p.Bounded(int64(p.remaining()))) }

// Fixed reads size bytes without copying them. It returns nil if fewer remain.
func (p *Parser) Fixed(size int) []byte {
	if size > p.remaining() {
		p.fail()
		return nil
	}
	p.offset += size
	return p.data[p.offset-size : p.offset : p.offset]
}

// Bytes reads what AppendBytes wrote, without copying it.
func (p *Parser) Bytes() []byte { return p.Fixed(p.Count()) }

// TimeRange reads what AppendTimeRange wrote.
func (p *Parser) TimeRange() row.TimeRange {
	first := p.Varint()
	return row.TimeRange{Min: first, Max: first + p.Varint()}
}

func (p *Parser) ticks(base int64) row.TimeRange {
	first := base + p.Varint()
	return expandTicks(first, first+p.Bounded(1<<(64-tickShift)))
}

// Finish returns an error that names subject if parsing failed or left bytes over.
func (p *Parser) Finish(subject string) error {
	if p.failed || p.remaining() != 0 {
		return fmt.Errorf("%w: malformed %s of %d bytes", ErrCorruption, subject, len(p.data))
	}
	return nil
}

// AppendBytes appends the length of data, and data.
func AppendBytes(dst, data []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(data))), data...)
}

// AppendTimeRange appends the exact bounds of times.
func AppendTimeRange(dst []byte, times row.TimeRange) []byte {
	return binary.AppendVarint(binary.AppendVarint(dst, times.Min), times.Max-times.Min)
}

func toFlag(condition bool) uint64 {
	if condition {
		return 1
	}
	return 0
}

// IsAligned reports whether times is empty or consists of whole buckets of the given width.
func IsAligned(times row.TimeRange, width int64) bool {
	return times.Min > times.Max || LocateBucket(times.Min, width).Min == times.Min && LocateBucket(times.Max, width).Max == times.Max
}

// FormatTimestamp returns a timestamp in nanoseconds as RFC 3339 in UTC, for messages.
func FormatTimestamp(timestamp int64) string {
	return time.Unix(0, timestamp).UTC().Format(time.RFC3339Nano)
}
