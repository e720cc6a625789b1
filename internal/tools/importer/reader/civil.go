package reader

import (
	"bytes"
	"strings"
	"time"
)

// civilTime is a date and time as it is written.
type civilTime struct {
	parts        [3]int
	order        string // Of parts; empty unless the spelling shows it.
	hasShortYear bool
	clock        time.Duration
	offset       time.Duration

	hasClock, hasOffset bool
	mayBeInterval       bool // The offset is spelled like the end of 10:00-11:00.
}

// timeScanner consumes the tokens of a date or time.
type timeScanner struct{ rest []byte }

func (s *timeScanner) skipByte(character byte) bool {
	if len(s.rest) == 0 || s.rest[0] != character {
		return false
	}
	s.rest = s.rest[1:]
	return true
}

// skipAny consumes a run of the given characters, and reports whether there was one.
func (s *timeScanner) skipAny(characters string) (found bool) {
	for len(s.rest) > 0 && strings.IndexByte(characters, s.rest[0]) >= 0 {
		s.rest = s.rest[1:]
		found = true
	}
	return found
}

// skipWord consumes word in any letter case.
func (s *timeScanner) skipWord(word string) bool {
	if len(s.rest) < len(word) || s.rest[0]|0x20 != word[0]|0x20 || !bytes.EqualFold(s.rest[:len(word)], []byte(word)) {
		return false
	}
	s.rest = s.rest[len(word):]
	return true
}

func (s *timeScanner) readDigits(maxCount int) (number, count int) {
	for ; count < maxCount && count < len(s.rest) && s.rest[count]-'0' <= 9; count++ {
		number = 10*number + int(s.rest[count]-'0')
	}
	s.rest = s.rest[count:]
	return number, count
}

// readMonthName returns 0 unless an English month name or its abbreviation follows.
func (s *timeScanner) readMonthName() int {
	for month := time.January; month <= time.December; month++ {
		if name := month.String(); s.skipWord(name) || month == time.September && s.skipWord("Sept") || s.skipWord(name[:3]) {
			return int(month)
		}
	}
	return 0
}

func (s *timeScanner) readDate(parsed *civilTime) bool {
	if len(s.rest) > 8 && s.rest[8] == 'T' && len(bytes.Trim(s.rest[:8], "0123456789")) == 0 {
		number, _ := s.readDigits(8)
		parsed.parts = [3]int{number / 10000, number / 100 % 100, number % 100}
		parsed.order = "ymd"
		return true
	}
	var digitCounts [3]int
	monthIndex := -1
	spaceCount := 0
	for index := range parsed.parts {
		if index > 0 && !s.skipByte('-') && !s.skipByte('/') {
			if hasPoint, hasSpace := s.skipByte('.'), s.skipAny(" ,"); !hasPoint && !hasSpace {
				return false
			} else if !hasPoint {
				spaceCount++
			}
		}
		parsed.parts[index], digitCounts[index] = s.readDigits(4)
		if digitCounts[index] == 0 {
			parsed.parts[index] = s.readMonthName()
			if parsed.parts[index] == 0 || monthIndex >= 0 || index == 2 {
				return false
			}
			monthIndex = index
		}
	}
	yearDigitCount := digitCounts[2]
	switch {
	case digitCounts[0] == 4 && digitCounts[2] <= 2:
		parsed.order = "ymd"
		yearDigitCount = 4
	case digitCounts[0] > 2:
		return false
	case monthIndex == 0:
		parsed.order = "mdy"
	case monthIndex == 1:
		parsed.order = "dmy"
	}
	parsed.hasShortYear = yearDigitCount == 2
	return digitCounts[1] <= 2 && (yearDigitCount == 2 || yearDigitCount == 4) && (spaceCount == 0 || monthIndex >= 0)
}

// readClock consumes a time of day such as 7:05, 07:05:09.25, 070509 or 7:05 PM.
func (s *timeScanner) readClock() (clock time.Duration, ok bool) {
	hour, hourDigits := s.readDigits(2)
	hasColon := s.skipByte(':')
	minute, minuteDigits := s.readDigits(2)
	second := 0
	secondDigits := 0
	nanosecond := 0
	if !hasColon || s.skipByte(':') {
		second, secondDigits = s.readDigits(2)
		if secondDigits == 1 || hasColon && secondDigits == 0 {
			return 0, false
		}
	}
	if secondDigits == 2 && (s.skipByte('.') || s.skipByte(',')) {
		var count int
		for nanosecond, count = s.readDigits(9); count < 9; count++ {
			nanosecond *= 10
		}
		s.skipAny("0")
	}
	s.skipAny(" \u202f\u00a0")
	if isAfternoon := s.skipWord("pm"); isAfternoon || s.skipWord("am") {
		if hour < 1 || hour > 12 {
			return 0, false
		}
		hour %= 12
		if isAfternoon {
			hour += 12
		}
	}
	clock = time.Duration((hour*60+minute)*60+second)*time.Second + time.Duration(nanosecond)
	return clock, hourDigits > 0 && minuteDigits == 2 && minute < 60 && second < 60 && clock <= 24*time.Hour
}

// readOffset consumes Z, UTC, +01:00, -0500, GMT+1 or "+0000 UTC".
func (s *timeScanner) readOffset() (offset time.Duration, ok bool) {
	hasName := s.skipWord("z") || s.skipWord("utc") || s.skipWord("gmt")
	s.skipAny(" ")
	isNegative := s.skipByte('-')
	if !isNegative && !s.skipByte('+') {
		return 0, hasName
	}
	s.skipAny(" ")
	hour, hourDigits := s.readDigits(2)
	s.skipByte(':')
	minute, minuteDigits := s.readDigits(2)
	offset = time.Duration(hour*60+minute) * time.Minute
	if isNegative {
		offset = -offset
	}
	if s.skipByte(' ') {
		s.skipAny("ABCDEFGHIJKLMNOPQRSTUVWXYZ")
	}
	return offset, hourDigits > 0 && minuteDigits != 1 && hour <= 18 && minute < 60
}

// mayBeInterval reports whether rest, which follows clock, may be the end of an interval such as 10:00-11:00 instead of an offset.
// Both ends of an interval have one spelling, whereas an offset has no seconds, and no space after its sign.
func mayBeInterval(clock, rest []byte) bool {
	end, found := bytes.CutPrefix(rest, []byte{'-'})
	if !found {
		return false
	}
	clock = bytes.TrimRight(clock, " ")
	colonCount := bytes.Count(clock, []byte{':'})
	hasSeconds := colonCount == 2 || colonCount == 0 && len(clock) >= len("150405")
	return bytes.HasPrefix(end, []byte{' '}) || !hasSeconds && colonCount == bytes.Count(end, []byte{':'})
}

// parseCivilTime parses a date with an optional time of day and offset. It does not validate the date's parts.
func parseCivilTime(text []byte) (parsed civilTime, ok bool) {
	scanner := timeScanner{text}
	if !scanner.readDate(&parsed) {
		return parsed, false
	}
	if len(scanner.rest) == 0 {
		return parsed, true
	}
	if !scanner.skipAny("Tt ,_\u00a0") {
		return parsed, false
	}
	clockStart := len(text) - len(scanner.rest)
	parsed.clock, parsed.hasClock = scanner.readClock()
	if !parsed.hasClock || len(scanner.rest) == 0 {
		return parsed, parsed.hasClock
	}
	parsed.mayBeInterval = mayBeInterval(text[clockStart:len(text)-len(scanner.rest)], scanner.rest)
	if parsed.mayBeInterval && text[clockStart-1] != 'T' { // After a T it is valid ISO 8601, so the whole file decides.
		return parsed, false
	}
	parsed.offset, parsed.hasOffset = scanner.readOffset()
	return parsed, parsed.hasOffset && len(scanner.rest) == 0
}

func startsWithClock(text []byte) bool {
	_, ok := (&timeScanner{text}).readClock()
	return ok && bytes.IndexByte(text, ':') > 0
}
