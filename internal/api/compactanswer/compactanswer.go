// Package compactanswer reads the answer of /api/v1/latest with format=compact. docs/queries.md has the layout.
package compactanswer

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"math"
	"strconv"
	"strings"
)

// Reading is the latest reading of one series.
type Reading struct {
	Labels    map[string]string // With __name__. Each reading has its own map.
	Timestamp int64
	Value     any // float64, int64, uint64, bool or string.
}

type source struct {
	Labels           map[string]string `json:"labels"`
	NewNames         []string          `json:"new_names"`
	Names            [][2]uint32       `json:"names"`
	Timestamps       []int64           `json:"timestamps"`
	TimestampIndexes []uint32          `json:"timestamp_indexes"`
	Types            string            `json:"types"`
	Values           []any             `json:"values"`
}

var errStopped = errors.New("the caller has stopped")

// Read streams the readings of body. An error, such as that of a truncated answer, ends the sequence.
func Read(body io.Reader) iter.Seq2[Reading, error] {
	return func(yield func(Reading, error) bool) {
		if err := readSources(body, yield); err != nil && !errors.Is(err, errStopped) {
			yield(Reading{}, fmt.Errorf("reading a compact answer: %w", err))
		}
	}
}

func readSources(body io.Reader, yield func(Reading, error) bool) error {
	decoder := json.NewDecoder(body)
	decoder.UseNumber()
	if err := skipTokens(decoder, json.Delim('{'), "sources", json.Delim('[')); err != nil {
		return err
	}
	var names []string
	for decoder.More() {
		var current source
		if err := decoder.Decode(&current); err != nil {
			return err
		}
		names = append(names, current.NewNames...)
		if err := current.yieldReadings(names, yield); err != nil {
			return err
		}
	}
	if err := skipTokens(decoder, json.Delim(']'), json.Delim('}')); err != nil {
		return err
	}
	_, err := io.Copy(io.Discard, body) // Reaching the end checks a gzip stream, and lets the connection be reused.
	return err
}

func skipTokens(decoder *json.Decoder, tokens ...json.Token) error {
	for _, expected := range tokens {
		if actual, err := decoder.Token(); errors.Is(err, io.EOF) {
			return io.ErrUnexpectedEOF
		} else if err != nil {
			return err
		} else if actual != expected {
			return fmt.Errorf("received %.50v, expected %v", actual, expected)
		}
	}
	return nil
}

func (s *source) yieldReadings(names []string, yield func(Reading, error) bool) error {
	if s.TimestampIndexes == nil {
		s.TimestampIndexes = make([]uint32, len(s.Values))
	}
	var nameCount uint64
	for _, run := range s.Names {
		if end := uint64(run[0]) + uint64(run[1]); end > uint64(len(names)) {
			return fmt.Errorf("a run of names ends at %d, expected at most %d", end, len(names))
		}
		nameCount += uint64(run[1])
	}
	if count := len(s.Values); nameCount != uint64(count) || len(s.Types) != count || len(s.TimestampIndexes) != count {
		return fmt.Errorf("a source has %d names, %d types and %d timestamp indexes for %d values", nameCount, len(s.Types), len(s.TimestampIndexes), count)
	}
	index := 0
	for _, run := range s.Names {
		for _, name := range names[run[0]:][:run[1]] {
			if uint64(s.TimestampIndexes[index]) >= uint64(len(s.Timestamps)) {
				return fmt.Errorf("a timestamp index is %d, expected less than %d", s.TimestampIndexes[index], len(s.Timestamps))
			}
			value, err := convertValue(s.Types[index], s.Values[index])
			if err != nil {
				return err
			}
			labels := make(map[string]string, len(s.Labels)+1)
			maps.Copy(labels, s.Labels)
			labels["__name__"] = name
			if !yield(Reading{labels, s.Timestamps[s.TimestampIndexes[index]], value}, nil) {
				return errStopped
			}
			index++
		}
	}
	return nil
}

func convertValue(typeLetter byte, decoded any) (any, error) {
	number, isNumber := decoded.(json.Number)
	text, isText := decoded.(string)
	_, isBoolean := decoded.(bool)
	switch {
	case typeLetter == 'f' && (isNumber || isText):
		return ParseFloat(string(number) + text)
	case typeLetter == 'i' && isNumber:
		return strconv.ParseInt(string(number), 10, 64)
	case typeLetter == 'u' && isNumber:
		return strconv.ParseUint(string(number), 10, 64)
	case typeLetter == 'b' && isBoolean, typeLetter == 's' && isText:
		return decoded, nil
	}
	return nil, fmt.Errorf("received the value %.50v with the type %q", decoded, typeLetter)
}

// ParseFloat reads a float of a compact or a CSV answer. That may be a NaN with a payload, such as a staleness marker.
func ParseFloat(text string) (float64, error) {
	if payload, found := strings.CutPrefix(text, "NaN(0x"); found {
		bits, err := strconv.ParseUint(strings.TrimSuffix(payload, ")"), 16, 64)
		return math.Float64frombits(bits), err
	}
	return strconv.ParseFloat(text, 64)
}
