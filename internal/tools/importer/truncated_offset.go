package importer

import (
	"strings"
	"time"
)

// offsetSpellings finds a last time that is truncated before the end of its offset from UTC. With a fraction, that need not be the shortest.
type offsetSpellings struct {
	texts map[string]bool
	// newestText first occurs on newestLine.
	newestText string
	newestLine int64
}

// addOffset takes what follows the time of day in each row, in order. Further passes over the file change nothing.
func (s *offsetSpellings) addOffset(line int64, text []byte) {
	if s.texts[string(text)] || len(s.texts) == maxTrackedValues {
		return
	}
	if s.texts == nil {
		s.texts = map[string]bool{}
	}
	s.newestText, s.newestLine = string(text), line
	s.texts[s.newestText] = true
}

// isSuspect reports whether line introduces the newest spelling, and that is a prefix of an earlier one with another meaning.
func (s *offsetSpellings) isSuspect(line int64) bool {
	if line != s.newestLine {
		return false
	}
	parseOffset := func(text string) (time.Duration, bool) { return (&timeScanner{[]byte(text)}).readOffset() }
	newest, hasOffset := parseOffset(s.newestText)
	for text := range s.texts {
		if earlier, ok := parseOffset(text); ok && strings.HasPrefix(text, s.newestText) && (!hasOffset || earlier != newest) {
			return true
		}
	}
	return false
}
