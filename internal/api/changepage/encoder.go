// Package changepage encodes the events of the change feed as pages of records. Nodes exchange the pages, and
// /api/v1/changes sends them unchanged with format=compact. docs/formats/changes.md has the layout.
package changepage

import (
	"encoding/binary"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// RecordType is the first byte of a record. The length of the payload follows, so that a reader can skip other types.
type RecordType byte

// The record types.
const (
	recordSource       RecordType = iota // The key of the series in the following records of the page.
	recordNames                          // The field names of the following rows of the page, by field index.
	recordEarlierNames                   // The ordinal of a recordNames of the page, whose names become current.
	recordRow                            // A numbered row.
	recordReadings                       // Readings of one series.
	recordDeletion                       // The deleted range of one series.
	recordChanged                        // The changed buckets of one series.
	RecordPosition                       // How far a shard has been read. Only nodes decode it.
	recordFloors
	recordCursor
	recordError
	recordExpiry // The readings floor of one series.
)

const (
	// ContentType is that of a sequence of pages, each after its length as a 32-bit little-endian integer.
	ContentType = "application/vnd.sensorlog.changes"
	// TargetBytes is the size from which a producer ends a page.
	TargetBytes = 64 << 10
	// MaxBytes bounds a page.
	MaxBytes = 4 << 20
)

// Encoder builds one page at a time. No page refers to another.
type Encoder struct {
	Page []byte

	key            []byte
	isKeyInPage    bool
	ordinalByNames map[string]int
	names          string // The current ones.
	payload        []byte // Scratch memory.
}

// TakePage ends the page, and returns it. It is valid until the next record.
func (e *Encoder) TakePage() []byte {
	page := e.Page
	e.Page, e.isKeyInPage, e.names = e.Page[:0], false, ""
	clear(e.ordinalByNames)
	return page
}

// AppendRecord appends a record with the given payload.
func (e *Encoder) AppendRecord(recordType RecordType, payload []byte) {
	e.Page = wire.AppendBytes(append(e.Page, byte(recordType)), payload)
}

// SetSource selects the source of the following series. key must not change until the next call.
func (e *Encoder) SetSource(key []byte) { e.key, e.isKeyInPage = key, false }

func (e *Encoder) appendSeriesRecord(recordType RecordType, payload []byte) {
	if !e.isKeyInPage {
		e.AppendRecord(recordSource, e.key)
		e.isKeyInPage = true
	}
	e.AppendRecord(recordType, payload)
}

// AppendRow appends a numbered row. names is a non-empty catalog.NameList with a name for each of its field indexes.
func (e *Encoder) AppendRow(names string, encoded row.Row) {
	if names != e.names {
		e.selectNames(names)
	}
	e.appendSeriesRecord(recordRow, encoded)
}

func (e *Encoder) selectNames(names string) {
	e.names = names
	if ordinal, isInPage := e.ordinalByNames[names]; isInPage {
		e.payload = binary.AppendUvarint(e.payload[:0], uint64(ordinal))
		e.AppendRecord(recordEarlierNames, e.payload)
		return
	}
	if e.ordinalByNames == nil {
		e.ordinalByNames = map[string]int{}
	}
	e.ordinalByNames[names] = len(e.ordinalByNames)
	e.Page = wire.AppendStrings(append(e.Page, byte(recordNames)), names)
}

// beginPayload starts a record of a series with its name and the second differences of timestamps, which wrap around.
func (e *Encoder) beginPayload(name string, timestamps []int64) []byte {
	payload := binary.AppendUvarint(wire.AppendStrings(e.payload[:0], name), uint64(len(timestamps)))
	var previous, interval int64
	for _, timestamp := range timestamps {
		payload = binary.AppendVarint(payload, timestamp-previous-interval)
		previous, interval = timestamp, timestamp-previous
	}
	return payload
}

// AppendReadings appends readings of one series. getValue returns the value for each index of timestamps, which is not empty.
func (e *Encoder) AppendReadings(name string, timestamps []int64, getValue func(index int) row.Value) {
	values := row.BeginRow(e.beginPayload(name, timestamps), 0, 0)
	for index := range timestamps {
		values.Add(row.FieldIndex(index), getValue(index))
	}
	e.payload = values.Finish()
	e.appendSeriesRecord(recordReadings, e.payload)
}

// AppendDeletion appends the deletion of times from one series. stored contains every timestamp that its shard has held.
func (e *Encoder) AppendDeletion(name string, times, stored row.TimeRange) {
	e.payload = e.beginDeletion(name, times, stored)
	e.appendSeriesRecord(recordDeletion, e.payload)
}

// AppendPurgedDeletion is AppendDeletion for a stored that may lack timestamps of the deleted readings; see Event.MayExceedStoredTimes.
func (e *Encoder) AppendPurgedDeletion(name string, times, stored row.TimeRange) {
	e.payload = wire.AppendBool(e.beginDeletion(name, times, stored), true)
	e.appendSeriesRecord(recordDeletion, e.payload)
}

func (e *Encoder) beginDeletion(name string, times, stored row.TimeRange) []byte {
	return e.beginPayload(name, []int64{times.Min, times.Max, max(times.Min, stored.Min), min(times.Max, stored.Max)})
}

// AppendExpiry appends the readings floor of one series.
func (e *Encoder) AppendExpiry(name string, floor int64) {
	e.payload = e.beginPayload(name, []int64{floor})
	e.appendSeriesRecord(recordExpiry, e.payload)
}

// AppendChanged appends the starts of the changed buckets of one series.
func (e *Encoder) AppendChanged(name string, starts []int64) {
	e.payload = e.beginPayload(name, starts)
	e.appendSeriesRecord(recordChanged, e.payload)
}

// AppendFloors appends the retention floors, and the selectors of the kept series.
func (e *Encoder) AppendFloors(readings, rollups int64, keep ...string) {
	e.AppendRecord(recordFloors, wire.AppendStrings(wire.AppendUvarints(nil, uint64(readings), uint64(rollups)), keep...))
}

// AppendCursor appends the cursor that resumes the feed after the preceding records.
func (e *Encoder) AppendCursor(cursor string) { e.AppendRecord(recordCursor, []byte(cursor)) }

// AppendError appends the reason why the answer is aborted next.
func (e *Encoder) AppendError(message string) { e.AppendRecord(recordError, []byte(message)) }
