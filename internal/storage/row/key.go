package row

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// The labels that do not come from tags.
const (
	FieldLabel       = "__name__"
	MeasurementLabel = "_measurement"
	BucketLabel      = "_bucket"
)

// ErrMalformed is wrapped by every decoding error of this package.
var ErrMalformed = errors.New("malformed binary rows")

// Label is one name and value of a source.
type Label struct{ Name, Value string }

// AppendSourceKey appends the canonical key of a source. The labels must ascend
// strictly by name, have non-empty names and values, and exclude FieldLabel.
func AppendSourceKey(dst []byte, sorted []Label) []byte {
	for _, label := range sorted {
		dst = AppendLabel(dst, label.Name, label.Value)
	}
	return dst
}

// AppendLabel appends one label to a source key, under the rules of AppendSourceKey.
func AppendLabel[Text string | []byte](dst []byte, name, value Text) []byte {
	return appendText(appendText(dst, name), value)
}

func appendText[Text string | []byte](dst []byte, text Text) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(text))), text...)
}

// cutText splits a length-prefixed string off data. It refuses a padded length,
// which would give one source two keys.
func cutText(data []byte) (text, rest []byte, ok bool) {
	if len(data) > 0 && data[0] < 0x80 && int(data[0]) < len(data) {
		end := 1 + int(data[0])
		return data[1:end:end], data[end:], true
	}
	length, size := binary.Uvarint(data)
	if size <= 0 || length > uint64(len(data)-size) || (size > 1 && data[size-1] == 0) {
		return nil, nil, false
	}
	end := size + int(length)
	return data[size:end:end], data[end:], true
}

// CutLabel splits the first label off a source key. ok is false if key is empty or truncated.
func CutLabel(key []byte) (name, value, rest []byte, ok bool) {
	if len(key) > 0 && key[0] < 0x80 && int(key[0])+1 < len(key) { // Nearly every label has two lengths of one byte.
		nameEnd := 1 + int(key[0])
		valueEnd := nameEnd + 1 + int(key[nameEnd])
		if key[nameEnd] < 0x80 && valueEnd <= len(key) {
			return key[1:nameEnd:nameEnd], key[nameEnd+1 : valueEnd : valueEnd], key[valueEnd:], true
		}
	}
	name, rest, ok = cutText(key)
	if ok {
		value, rest, ok = cutText(rest)
	}
	return name, value, rest, ok
}

// VisitLabels calls visit for each label of key, in ascending order of name.
func VisitLabels(key []byte, visit func(name, value []byte)) error {
	for len(key) > 0 {
		name, value, rest, ok := CutLabel(key)
		if !ok {
			return fmt.Errorf("%w: source key ends in a truncated label of %d bytes", ErrMalformed, len(key))
		}
		visit(name, value)
		key = rest
	}
	return nil
}

// FindLabel returns the value of the label called name, or nil if key has none.
func FindLabel(key []byte, name string) []byte {
	for {
		labelName, value, rest, ok := CutLabel(key)
		if !ok || string(labelName) == name {
			return value
		}
		key = rest
	}
}

// ValidateSourceKey checks that key is canonical, valid UTF-8 and within MaxKeyBytes.
func ValidateSourceKey(key []byte) error {
	if len(key) > MaxKeyBytes {
		return fmt.Errorf("source key of %d bytes exceeds the limit of %d", len(key), MaxKeyBytes)
	}
	var previous []byte
	needsDecoding := !isASCII(key)
	for len(key) > 0 {
		name, value, rest, ok := CutLabel(key)
		switch {
		case !ok:
			return fmt.Errorf("source key ends in a truncated label of %d bytes", len(key))
		case len(name) == 0 || len(value) == 0:
			return fmt.Errorf("label %.64q has an empty name or value", name)
		case string(name) == FieldLabel:
			return fmt.Errorf("label name %q is reserved", name)
		case needsDecoding && (!utf8.Valid(name) || !utf8.Valid(value)):
			return fmt.Errorf("label %.64q or its value is not valid UTF-8", name)
		case len(previous) == 0 || previous[0] < name[0]:
		case bytes.Equal(previous, name):
			return fmt.Errorf("label %.64q occurs twice", name)
		case bytes.Compare(previous, name) > 0:
			return fmt.Errorf("label %.64q follows %.64q, expected ascending names", name, previous)
		}
		previous = name
		key = rest
	}
	return nil
}

// isASCII checks many short strings and their lengths at once, in a fraction of the time that utf8.Valid takes for each.
func isASCII(text []byte) bool {
	var union uint64
	for ; len(text) >= 8; text = text[8:] {
		union |= binary.LittleEndian.Uint64(text)
	}
	for _, character := range text {
		union |= uint64(character)
	}
	return union&0x8080808080808080 == 0
}

// ShardOf returns the shard of a source: a hash of the value of its shardKey
// label, or of the whole key if it has no such label.
func ShardOf(key []byte, shardKey string, shardCount int) topology.ShardID {
	if value := FindLabel(key, shardKey); len(value) > 0 {
		key = value
	}
	return topology.ShardID(xxh3.Hash(key) % uint64(shardCount))
}

// ShardOfValue returns the shard of every source whose shard key label has the non-empty value.
func ShardOfValue(value string, shardCount int) topology.ShardID {
	return topology.ShardID(xxh3.HashString(value) % uint64(shardCount))
}
