package ingest

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/scope"
)

// ErrorClass tells a client what happened to its batch, and whether to send it again.
type ErrorClass uint8

// The classes.
const (
	// Invalid: the request is malformed, or Error.Lines are invalid. Nothing was written unless Error.IsPartial is set.
	Invalid      ErrorClass = iota
	TooLarge                // Nothing was written.
	Unsupported             // Nothing was written.
	Conflict                // The batch ID was recently used with different content.
	OtherCluster            // A binary request has the IDs of another cluster. Nothing was written.
	Forbidden               // A series is outside Request.Scope. Nothing was written.
	Rejected                // Temporary. No part of this attempt will ever take effect.
	Unknown                 // Temporary. Any part of this attempt may take effect.
)

var classNames = [...]string{"invalid", "too_large", "unsupported", "conflict", "other_cluster", "forbidden", "rejected", "unknown"}

func (c ErrorClass) String() string { return classNames[c] }

// Error is the type of every error that the methods of Writer return.
type Error struct {
	Class   ErrorClass
	Message string
	Lines   []InvalidLine // At most MaxReportedLines, ascending.
	// IsPartial means that every line but the invalid ones is persisted.
	IsPartial bool
}

func (e *Error) Error() string { return e.Message }

// discardPhrases rewords the phrases on which InfluxDB clients discard a batch,
// whatever the status code.
var discardPhrases = strings.NewReplacer(
	"partial write", "incomplete write",
	"unable to parse", "cannot parse",
	"points beyond retention policy", "readings beyond retention",
	"hinted handoff queue not empty", "queue not empty",
	"retention policy not found", "unknown retention policy",
	"database not found", "unknown database",
)

func newError(class ErrorClass, format string, arguments ...any) *Error {
	message := fmt.Sprintf(format, arguments...)
	if class == Rejected || class == Unknown {
		message = discardPhrases.Replace(message)
	}
	return &Error{Class: class, Message: message}
}

// InvalidLine describes a line, or a remote write series, that was not written.
type InvalidLine struct {
	Line int `json:"line"` // 1-based.
	// LastLine is set if the line has a string with newlines, and could not be parsed.
	LastLine int    `json:"last_line,omitempty"`
	Cause    string `json:"cause"`
	Message  string `json:"message"`
	Text     string `json:"text,omitempty"` // The start of the line.
}

// cause is the reason for which a line is rejected.
type cause uint8

const (
	causeNone cause = iota
	causeSyntax
	causeName
	causeValue
	causeTimestamp
	causeMissingTimestamp
	causeLimit
	causeRetention
	causeSeriesLimit
	causeDirectoryLimit
	causeEarlierAttempt
	causeScope
	causeCount
)

var causeNames = [causeCount]string{
	"", "syntax", "name", "value", "timestamp", "missing_timestamp", "size_limit", "retention", "series_limit", "directory_limit", "earlier_attempt", "scope",
}

// lineProblem is an unformatted InvalidLine, which costs no allocation.
type lineProblem struct {
	cause   cause
	subject []byte // The tag or field concerned, if any.
	err     error
}

const maxReportedTextBytes = 256

// rejections collects the invalid lines of one request.
type rejections struct {
	// hasTextLines is false for remote write, whose lines are series.
	hasTextLines bool
	invalidLines []InvalidLine // The first MaxReportedLines, ascending.
	invalidCount int
	countByCause [causeCount]int
	// savedTexts has, by line number, the text of some lines that the parser has accepted.
	savedTexts map[int][]byte
}

func (r *rejections) rejectLine(line int, problem lineProblem, text []byte) {
	r.invalidCount++
	r.countByCause[problem.cause]++
	// The directory and the shards refuse lines after the parser has, so they arrive in any order.
	index, _ := slices.BinarySearchFunc(r.invalidLines, line+1, func(listed InvalidLine, target int) int { return listed.Line - target })
	if index == MaxReportedLines {
		return
	}
	if index > 0 && r.invalidLines[index-1].Line == line && r.invalidLines[index-1].Cause == causeNames[problem.cause] {
		return // Another sample of the same remote write series.
	}
	if text == nil {
		text = r.savedTexts[line]
	}
	message := problem.err.Error()
	if len(problem.subject) > 0 {
		message = fmt.Sprintf("%.64q: %s", problem.subject, message)
	}
	listed := InvalidLine{Line: line, Cause: causeNames[problem.cause], Message: message, Text: string(text[:min(len(text), maxReportedTextBytes)])}
	if newlineCount := bytes.Count(text, []byte{'\n'}); newlineCount > 0 && r.hasTextLines {
		listed.LastLine = line + newlineCount
		listed.Message += fmt.Sprintf("; a string continues this line through line %d", listed.LastLine)
	}
	r.invalidLines = slices.Insert(r.invalidLines[:min(len(r.invalidLines), MaxReportedLines-1)], index, listed)
}

// RejectedLine is an entry of the node's list of recent invalid lines.
type RejectedLine struct {
	Time   time.Time `json:"time"`
	Client string    `json:"client"`
	Bucket string    `json:"bucket"`
	InvalidLine
	scopeKey string
}

const (
	maxRecentRejections = 1000
	// maxRejectionsPerRequest keeps one bad request from displacing all others.
	maxRejectionsPerRequest = 10
)

// rejectionLog holds the most recent invalid lines, oldest first.
type rejectionLog struct {
	mutex sync.Mutex
	lines []RejectedLine
}

func (l *rejectionLog) addLines(request *Request, lines []InvalidLine) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, line := range lines[:min(len(lines), maxRejectionsPerRequest)] {
		l.lines = append(l.lines, RejectedLine{time.Now().UTC(), request.Client, strings.Clone(request.Bucket), line, request.Scope.Key()})
	}
	l.lines = l.lines[max(0, len(l.lines)-maxRecentRejections):]
}

// RecentRejections returns the invalid lines that this node last received, newest first. A reader with a scope gets those of writers with that scope.
func (w *Writer) RecentRejections(permitted *scope.Scope) []RejectedLine {
	w.rejectionLog.mutex.Lock()
	defer w.rejectionLog.mutex.Unlock()
	lines := append([]RejectedLine{}, w.rejectionLog.lines...)
	lines = slices.DeleteFunc(lines, func(line RejectedLine) bool { return permitted != nil && line.scopeKey != permitted.Key() })
	slices.Reverse(lines)
	return lines
}
