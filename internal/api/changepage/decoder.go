package changepage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// EventType is the kind of an Event.
type EventType uint8

// The event types.
const (
	EventReadings EventType = iota
	EventDeletion
	EventChanged
	EventFloors
	EventCursor
	EventError
	EventExpiry
)

// Event is one change. Its slices are valid only during the visitor's call.
type Event struct {
	Type      EventType
	Key, Name []byte
	// Timestamps are those of Values for EventReadings, and the starts of the buckets for EventChanged.
	Timestamps []int64
	Values     []row.Value
	// Times is the range of an EventDeletion. StoredTimes is the part of it in which the shard has held data, and may be empty.
	Times, StoredTimes row.TimeRange
	// MayExceedStoredTimes means that the deletion may have removed readings outside StoredTimes, of which the shard has no trace left.
	MayExceedStoredTimes bool
	// ReadingsFloor holds for every series, and OtherReadingsFloor for those that match none of the selectors Keep.
	// An EventExpiry has only the ReadingsFloor of its series.
	ReadingsFloor, RollupsFloor, OtherReadingsFloor int64
	Keep                                            []string
	Text                                            []byte // The cursor, or the message of an EventError.
}

var errMalformed = errors.New("a page of the change feed is malformed")

// VisitRecords passes the type and the payload of each record of page to visit.
func VisitRecords(page []byte, visit func(RecordType, []byte) error) error {
	for decoder := wire.NewDecoder(page); decoder.Len() > 0; {
		recordType, payload := RecordType(decoder.Byte()), decoder.Bytes()
		if decoder.Err() != nil {
			return fmt.Errorf("%w: a record of type %d is truncated", errMalformed, recordType)
		}
		if err := visit(recordType, payload); err != nil {
			return err
		}
	}
	return nil
}

// Decoder turns pages into events. Its zero value is ready for use.
type Decoder struct {
	event Event
	// pageNames holds the names of all lists of the page, and nameLists the range of each list in it.
	pageNames [][]byte
	nameLists [][2]int
	names     [][]byte
}

// VisitEvents passes the events of page to visit. Each value of a row is one event.
func (d *Decoder) VisitEvents(page []byte, visit func(*Event) error) error {
	d.pageNames, d.nameLists, d.names, d.event.Key = d.pageNames[:0], d.nameLists[:0], nil, nil
	return VisitRecords(page, func(recordType RecordType, payload []byte) error {
		if recordType == recordRow {
			return d.visitRow(payload, visit)
		}
		decoder := wire.NewDecoder(payload)
		isEvent := d.decodeRecord(recordType, &decoder)
		if decoder.Err() != nil {
			return fmt.Errorf("%w: a record of type %d with %d bytes is invalid", errMalformed, recordType, len(payload))
		}
		if !isEvent {
			return nil
		}
		return visit(&d.event)
	})
}

func (d *Decoder) decodeRecord(recordType RecordType, decoder *wire.Decoder) (isEvent bool) {
	event := &d.event
	switch recordType {
	case recordSource:
		event.Key = decoder.FixedBytes(decoder.Len())
		return false
	case recordNames:
		start := len(d.pageNames)
		for decoder.Len() > 0 && decoder.Err() == nil {
			d.pageNames = append(d.pageNames, decoder.Bytes())
		}
		d.nameLists, d.names = append(d.nameLists, [2]int{start, len(d.pageNames)}), d.pageNames[start:]
		return false
	case recordEarlierNames:
		if ordinal := decoder.Uvarint(); ordinal < uint64(len(d.nameLists)) {
			d.names = d.pageNames[d.nameLists[ordinal][0]:d.nameLists[ordinal][1]]
		} else {
			decoder.Fail()
		}
		return false
	case recordReadings:
		d.decodeTimestamps(EventReadings, decoder)
		d.decodeValues(decoder)
	case recordDeletion:
		if d.decodeTimestamps(EventDeletion, decoder); len(event.Timestamps) != 4 {
			decoder.Fail()
			break
		}
		event.Times = row.TimeRange{Min: event.Timestamps[0], Max: event.Timestamps[1]}
		event.StoredTimes = row.TimeRange{Min: event.Timestamps[2], Max: event.Timestamps[3]}
		event.MayExceedStoredTimes = decoder.Len() > 0 && decoder.Byte() != 0
	case recordExpiry:
		if d.decodeTimestamps(EventExpiry, decoder); len(event.Timestamps) != 1 {
			decoder.Fail()
			break
		}
		event.ReadingsFloor = event.Timestamps[0]
	case recordChanged:
		d.decodeTimestamps(EventChanged, decoder)
	case recordFloors:
		event.Type, event.ReadingsFloor, event.RollupsFloor = EventFloors, int64(decoder.Uvarint()), int64(decoder.Uvarint())
		event.OtherReadingsFloor, event.Keep = event.ReadingsFloor, nil
		for decoder.Len() > 0 && decoder.Err() == nil {
			event.ReadingsFloor, event.Keep = event.RollupsFloor, append(event.Keep, string(decoder.Bytes()))
		}
	case recordCursor:
		event.Type, event.Text = EventCursor, decoder.FixedBytes(decoder.Len())
	case recordError:
		event.Type, event.Text = EventError, decoder.FixedBytes(decoder.Len())
	default:
		return false
	}
	return true
}

func (d *Decoder) decodeTimestamps(eventType EventType, decoder *wire.Decoder) {
	event := &d.event
	event.Type, event.Name, event.Timestamps = eventType, decoder.Bytes(), event.Timestamps[:0]
	var previous, interval int64
	for range decoder.Count() {
		interval += decoder.Varint()
		previous += interval
		event.Timestamps = append(event.Timestamps, previous)
	}
}

func (d *Decoder) decodeValues(decoder *wire.Decoder) {
	event := &d.event
	event.Values = event.Values[:0]
	if encoded := decoder.FixedBytes(decoder.Len()); isNumberedRow(encoded) {
		for values := row.Row(encoded).Values(); values.Next(); {
			event.Values = append(event.Values, values.Value)
		}
	}
	if len(event.Values) != len(event.Timestamps) {
		decoder.Fail()
	}
}

func isNumberedRow(encoded []byte) bool {
	return len(encoded) > row.HeaderBytes && int(binary.LittleEndian.Uint32(encoded)) == len(encoded) && row.CheckStructure(encoded) == nil
}

func (d *Decoder) visitRow(encoded row.Row, visit func(*Event) error) error {
	if !isNumberedRow(encoded) {
		return fmt.Errorf("%w: a row of %d bytes is invalid", errMalformed, len(encoded))
	}
	event := &d.event
	event.Type, event.Timestamps, event.Values = EventReadings, append(event.Timestamps[:0], encoded.Timestamp()), append(event.Values[:0], row.Value{})
	for values := encoded.Values(); values.Next(); {
		if uint64(values.Field) >= uint64(len(d.names)) {
			return fmt.Errorf("%w: a row has field index %d, expected less than %d", errMalformed, values.Field, len(d.names))
		}
		event.Name, event.Values[0] = d.names[values.Field], values.Value
		if err := visit(event); err != nil {
			return err
		}
	}
	return nil
}

// AppendFramedPage appends page as a part of a body of ContentType.
func AppendFramedPage(dst, page []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(dst, uint32(len(page))), page...)
}

// ReadFramedPage reads the next page of a body of ContentType into the memory of buffer. It returns io.EOF only between pages.
func ReadFramedPage(body io.Reader, buffer []byte) ([]byte, error) {
	var prefix [4]byte
	if _, err := io.ReadFull(body, prefix[:]); err != nil {
		return nil, err
	}
	sizeBytes := binary.LittleEndian.Uint32(prefix[:])
	if sizeBytes > MaxBytes {
		return nil, fmt.Errorf("%w: it has %d bytes, expected at most %d", errMalformed, sizeBytes, MaxBytes)
	}
	page := slices.Grow(buffer[:0], int(sizeBytes))[:sizeBytes]
	_, err := io.ReadFull(body, page)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return page, err
}
