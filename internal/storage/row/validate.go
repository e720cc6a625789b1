package row

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"unicode/utf8"
)

// The limits on one row.
const (
	MaxKeyBytes       = 16 << 10 // An encoded source key.
	MaxFieldNameBytes = 1 << 10
	MaxStringBytes    = 64 << 10
	MaxFieldIndex     = 1<<24 - 1
)

// Summary describes validated rows.
type Summary struct {
	RowCount, NamedRowCount, ReadingCount int
	Times                                 TimeRange // Empty if there are no rows.
}

// Validate checks that every reader of this package can decode rows, that each row
// has a value, and that values and names respect their invariants and limits.
// It cannot tell whether source IDs and field indexes are defined.
func Validate(rows []byte) (Summary, error) {
	summary := Summary{Times: TimeRange{Min: math.MaxInt64, Max: math.MinInt64}}
	for validBytes := 0; len(rows) > 0; {
		var valueCount int
		if validBytes == 0 {
			validBytes, valueCount = measureValidPrefix(rows, true)
		}
		if validBytes == 0 {
			checked, count, err := validateRow(rows, true)
			if err != nil {
				return Summary{}, fmt.Errorf("%w: row %d: %w", ErrMalformed, summary.RowCount, err)
			}
			validBytes = len(checked)
			valueCount = count
		}
		current, _ := NextRow(rows)
		summary.RowCount++
		if current.Named() {
			summary.NamedRowCount++
		}
		summary.ReadingCount += valueCount
		summary.Times.Min = min(summary.Times.Min, current.Timestamp())
		summary.Times.Max = max(summary.Times.Max, current.Timestamp())
		rows = rows[len(current):]
		validBytes -= len(current)
	}
	return summary, nil
}

// CheckStructure is Validate without the limits on strings, which the cluster's own metadata exceeds.
// Every reader of this package can decode rows that pass.
func CheckStructure(rows []byte) error {
	for offset := 0; offset < len(rows); {
		length := skipShortRows(rows[offset:])
		offset += length
		if length < minShortRunBytes {
			length, _ = measureValidPrefix(rows[offset:], false)
			offset += length
		}
		if offset == len(rows) {
			break
		}
		current, _, err := validateRow(rows[offset:], false)
		if err != nil {
			return fmt.Errorf("%w: row at offset %d: %w", ErrMalformed, offset, err)
		}
		offset += len(current)
	}
	return nil
}

const (
	// maxShortRowBytes is the size up to which a row has so few values that skipShortRows outruns the vector kernels.
	maxShortRowBytes = 48
	// After minShortRunBytes of short rows, another kind of row is probably an exception.
	minShortRunBytes = 256
)

// skipShortRows returns the length of some leading numbered rows that are short and pass CheckStructure.
func skipShortRows(rows []byte) (length int) {
	for len(rows)-length > maxShortRowBytes { // So a payload's first byte can be loaded before its bounds are checked.
		window := (*[maxShortRowBytes + 1]byte)(rows[length:])
		end := uint(binary.LittleEndian.Uint32(window[:]))
		if end <= HeaderBytes || end > maxShortRowBytes {
			break
		}
		offset := uint(HeaderBytes)
		for offset < end {
			switch tag := window[offset]; {
			case uncheckedTags[tag]:
				offset += 1 + uint(payloadBytes(tag))
			case tag == byte(KindString)<<3|1:
				offset += 2 + uint(window[offset+1])
			case tag == byte(KindBool)<<3, tag == byte(KindBool)<<3|1 && window[offset+1] <= 1:
				offset += 1 + uint(tag&7)
			default:
				return length
			}
		}
		if offset != end {
			break
		}
		length += int(end)
	}
	return length
}

func validateRow(rows []byte, checksText bool) (current Row, valueCount int, err error) {
	if len(rows) < HeaderBytes {
		return nil, 0, fmt.Errorf("header has %d bytes, expected %d", len(rows), HeaderBytes)
	}
	if length := int(binary.LittleEndian.Uint32(rows) &^ namedFlag); length <= HeaderBytes || length > len(rows) {
		return nil, 0, fmt.Errorf("length is %d, expected %d to %d", length, HeaderBytes+1, len(rows))
	}
	current, _ = NextRow(rows)
	if offset := int(current.valuesOffset()); offset < HeaderBytes || offset >= len(current) {
		return nil, 0, fmt.Errorf("values start at offset %d of %d", offset, len(current))
	}
	valueCount, err = validateValues(current, checksText)
	if err == nil && current.Named() {
		err = validateNames(current, valueCount)
	}
	return current, valueCount, err
}

// uncheckedTags marks the tags that are valid with any payload.
var uncheckedTags = func() (table [256]bool) {
	for tag := range table {
		kind := Kind(tag >> 3)
		table[tag] = kind <= MaxScale && tag&7 < 7 || kind == KindFloat64 || kind == KindInt || kind == KindUint
	}
	return table
}()

func validateValues(current Row, checksText bool) (valueCount int, err error) {
	offset := int(current.valuesOffset())
	jumpEnd := 0
	for offset < len(current) {
		tag := current[offset]
		end := offset + 1 + payloadBytes(tag)
		if uncheckedTags[tag] || end > len(current) {
			offset = end
			valueCount++
			continue
		}
		kind, payload, _ := readNumber(current, offset)
		if !isValidPayload(kind, payload) {
			return 0, fmt.Errorf("kind %d at offset %d cannot have payload %d", kind, offset, payload)
		}
		switch kind {
		case KindJump:
			if current.Named() || offset == jumpEnd || end == len(current) {
				return 0, fmt.Errorf("unexpected jump at offset %d", offset)
			}
			jumpEnd = end
		case KindString:
			start := end
			end += int(payload)
			if checksText && end <= len(current) && (payload > MaxStringBytes || !utf8.Valid(current[start:end])) {
				return 0, fmt.Errorf("string of %d bytes at offset %d is not valid UTF-8 of at most %d bytes", payload, offset, MaxStringBytes)
			}
			valueCount++
		default:
			valueCount++
		}
		offset = end
	}
	if offset != len(current) {
		return 0, fmt.Errorf("last value ends at offset %d of %d", offset, len(current))
	}
	return valueCount, nil
}

func isValidPayload(kind Kind, payload uint64) bool {
	switch kind {
	case KindFloat32:
		return payload <= math.MaxUint32 && payload&0x7fffffff <= 0x7f800000
	case KindBool:
		return payload <= 1
	case KindString:
		return payload < namedFlag
	case KindJump:
		return payload <= MaxFieldIndex
	default:
		return kind <= MaxScale && payload <= 2*MaxMantissa
	}
}

func validateNames(current Row, valueCount int) error {
	key, names, ok := cutText(current[HeaderBytes:current.valuesOffset()])
	if !ok {
		return errors.New("source key is truncated")
	}
	if err := ValidateSourceKey(key); err != nil {
		return err
	}
	nameCount := 0
	hasShortASCIINames := isASCII(names)
	for ; len(names) > 0; nameCount++ {
		if size := int(names[0]); hasShortASCIINames && size > 0 && size < len(names) {
			names = names[1+size:]
			continue
		}
		var name []byte
		name, names, ok = cutText(names)
		if !ok {
			return fmt.Errorf("field name %d is truncated", nameCount)
		}
		if err := ValidateFieldName(name); err != nil {
			return err
		}
	}
	if nameCount != valueCount {
		return fmt.Errorf("row has %d names and %d values", nameCount, valueCount)
	}
	return nil
}

// ValidateFieldName checks that name is non-empty, valid UTF-8 and within MaxFieldNameBytes.
func ValidateFieldName(name []byte) error {
	if len(name) == 0 || len(name) > MaxFieldNameBytes {
		return fmt.Errorf("field name has %d bytes, expected 1 to %d", len(name), MaxFieldNameBytes)
	}
	if !utf8.Valid(name) {
		return fmt.Errorf("field name %.64q is not valid UTF-8", name)
	}
	return nil
}
