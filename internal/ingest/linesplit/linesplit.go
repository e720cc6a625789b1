// Package linesplit decides where a line of line protocol ends. A string may hold newlines, so after a line that
// is cut inside a string, the opening quote of a later line looks like a closing quote.
//
// A shard files a batch's record under the greatest timestamp of the lines that parse, so a change to these decisions
// would let a retry apply twice across an upgrade.
package linesplit

import (
	"bytes"
	"regexp"
)

// FindStringEnd returns the position of the quote that closes the string whose content is at start,
// or -1 if the string is unclosed or malformed. Its line then ends at the next newline.
func FindStringEnd(text []byte, start int) int {
	quote := findQuote(text, start)
	switch {
	case quote < 0 || !isValueEnd(text, quote+1):
		return -1
	case bytes.IndexByte(text[start:quote], '\n') < 0:
		return quote
	case !isLineRemainder(text, quote+1) || IsOpeningQuote(text, quote):
		return -1
	}
	return quote
}

// MayEndWithinString reports whether the last quote of text lies before end, and may open a string that only further text closes.
func MayEndWithinString(text []byte, end int) bool {
	last := -1
	for quote := findQuote(text, 0); quote >= 0 && last < end; quote = findQuote(text, quote+1) {
		last = quote
	}
	// A closing quote can follow an equals sign too, as in Base64. The rest of its line then follows.
	return last > 0 && last < end && text[last-1] == '=' && (!isValueEnd(text, last+1) || !isLineRemainder(text, last+1))
}

// IsOpeningQuote reports whether the quote at position, the first after a newline in a string, opens a string of its own line.
// That holds if it follows an equals sign, and the next quote can only be a closing one.
func IsOpeningQuote(text []byte, position int) bool {
	if text[position-1] != '=' {
		return false
	}
	next := findQuote(text, position+1)
	if next < 0 || mayOpenString(text, position, next) || !isLineRemainder(text, next+1) {
		return false
	}
	lineStart := bytes.LastIndexByte(text[:next], '\n') + 1
	isInComment := bytes.HasPrefix(bytes.TrimLeft(text[lineStart:next], " "), []byte{'#'})
	return !isInComment
}

const (
	sourceSyntax = ` *[^ #"\n](?:[^ "\n]|\\ )* +`
	keySyntax    = `(?:[^ ,="\n]|\\[ ,=])+=`
	fieldSyntax  = keySyntax + `(?:-?[0-9.][0-9.eE+-]*[iu]?|(?i:t|f|true|false))`
)

var (
	wholeLinePattern = regexp.MustCompile(`\n` + sourceSyntax + fieldSyntax + `(?:,` + fieldSyntax + `)*(?: +-?[0-9]+)? *\r?\n`)
	cutLinePattern   = regexp.MustCompile(`^` + sourceSyntax + `(?:` + fieldSyntax + `,)*` + keySyntax + `$`)
)

// JoinsCutLines reports whether the string text[start:quote] reads as the rest of a cut line, at least one whole line, and a line that is cut
// after its opening quote. It is false if anything follows the quote in its line. So it concerns only a line without a timestamp,
// which no batch with an ID can store.
func JoinsCutLines(text []byte, start, quote int) bool {
	if text[quote-1] != '=' {
		return false
	}
	content := text[start:quote]
	rest, _, _ := bytes.Cut(text[quote+1:], []byte{'\n'})
	return len(bytes.Trim(rest, " \r")) == 0 && cutLinePattern.Match(content[bytes.LastIndexByte(content, '\n')+1:]) && wholeLinePattern.Match(content)
}

// mayOpenString reports whether the quote at position can open a field value, if the one at previous closes a string.
func mayOpenString(text []byte, previous, position int) bool {
	if text[position-1] != '=' {
		return false
	}
	between := text[previous:position]
	if newline := bytes.LastIndexByte(between, '\n'); newline >= 0 && bytes.IndexByte(between[newline:], ' ') < 0 {
		return false // The fields of a line follow a space.
	}
	if !startsWithFieldOrTimestamp(text[position+1:]) {
		return true // The line may be cut inside this string, which then has no closing quote.
	}
	closing := findQuote(text, position+1)
	return closing >= 0 && isValueEnd(text, closing+1)
}

// startsWithFieldOrTimestamp reports whether text, which follows a quote, starts with a comma or a number after any spaces.
func startsWithFieldOrTimestamp(text []byte) bool {
	text = bytes.TrimLeft(text, " ")
	return len(text) > 0 && bytes.IndexByte([]byte(",-0123456789"), text[0]) >= 0
}

// findQuote returns the position of the first unescaped quote from position on, or -1.
func findQuote(text []byte, position int) int {
	for ; position < len(text); position++ {
		switch text[position] {
		case '"':
			return position
		case '\\':
			position++
		}
	}
	return -1
}

func isValueEnd(text []byte, position int) bool {
	return position == len(text) || bytes.IndexByte([]byte(", \r\n"), text[position]) >= 0
}

// isLineRemainder reports whether the text from position to the next newline has the shape of what follows a field value:
// further fields, and a timestamp. It does not check their values.
func isLineRemainder(text []byte, position int) bool {
	rest, _, _ := bytes.Cut(text[position:], []byte{'\n'})
	for len(rest) > 0 && rest[0] == ',' {
		var hasName bool
		rest, hasName = skipFieldName(rest[1:])
		if !hasName {
			return false
		}
		if len(rest) == 0 || rest[0] != '"' {
			rest = skipToken(rest)
			continue
		}
		quote := findQuote(rest, 1)
		if quote < 0 { // This string continues in the next line too.
			return true
		}
		rest = rest[quote+1:]
	}
	if len(rest) > 0 && rest[0] == ' ' {
		rest = skipToken(bytes.TrimLeft(rest, " "))
	}
	return len(bytes.TrimRight(rest, " \r")) == 0
}

// skipFieldName returns the text after a field name and its equals sign.
func skipFieldName(text []byte) (rest []byte, hasName bool) {
	for index, character := range text {
		isEscaped := index > 0 && text[index-1] == '\\'
		if !isEscaped && (character == '=' || character == ',' || character == ' ') {
			return text[index+1:], character == '='
		}
	}
	return nil, false
}

// skipToken returns the text after an unquoted value or a timestamp.
func skipToken(text []byte) []byte {
	if end := bytes.IndexAny(text, `, ="`); end >= 0 {
		return text[end:]
	}
	return nil
}
