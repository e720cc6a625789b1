// Package influxapi evaluates InfluxQL's SELECT and SHOW over a query.Service, and prints the results as InfluxDB 1 does.
//
// A SELECT is compiled to a selection (selection.go, conditions.go, expression.go). The shards compute those of its
// aggregates that they can (pushdown.go). All else is computed from rows, which scan.go reads in slices of bounded
// size and merge.go puts in order. aggregates.go joins the aggregates into rows, and output.go evaluates the columns.
package influxapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/influxdata/influxql"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

const (
	// maxSliceBytes bounds the readings that a scan holds at a time.
	maxSliceBytes = 32 << 20
	// workPerTurn is the number of values that are processed before other work may take the core.
	workPerTurn = 16384
	// maxSessionCount bounds the evaluations of one statement.
	maxSessionCount = 4
)

// Retention is the part of retention.Service that an Engine uses.
type Retention interface {
	LoadSettings() (store.Floors, store.Directions)
	ReadingsPeriod() time.Duration
	HasKeptSeries() bool
}

// Engine runs InfluxQL queries. It is safe for concurrent use.
type Engine struct {
	service    *query.Service
	retention  Retention
	sliceBytes int
}

// NewEngine returns an Engine that reads only through service.
func NewEngine(service *query.Service, retention Retention) *Engine {
	return &Engine{service: service, retention: retention, sliceBytes: int(min(maxSliceBytes, service.QueryMemoryBytes()/4))}
}

func (e *Engine) loadFloors() store.Floors {
	floors, _ := e.retention.LoadSettings()
	return floors
}

// Request holds the parameters of /query.
type Request struct {
	Text                      string
	Parameters                string // A JSON object with the values of bound parameters, or empty.
	Database, RetentionPolicy string
	Timeout                   time.Duration // Of all statements together. Zero means query.DefaultTimeout.
}

// execution is the state of one request.
type execution struct {
	*Engine
	// ctx belongs to session, and requestContext to none.
	ctx, requestContext context.Context
	request             Request
	ticket              *query.Ticket
	now                 time.Time
	// hasLongRange means that the ticket has been admitted for a long range.
	hasLongRange bool
	// needsAllReadings is Request.NeedsAllReadings of the current reads.
	needsAllReadings bool

	pacer     *query.OutputPacer
	workCount int

	// The current statement.
	session       *query.Session
	memory        *query.Reservation
	warnings      []string
	mayAssumeTags bool // See markTags.
	// listedTags holds the sorted tag keys with which the wildcards of a SELECT of measurements were expanded.
	listedTags map[*influxql.SelectStatement][]string
}

// Execute writes the answer to request. The error of a statement is part of the answer, if it would recur and none of
// its rows have been sent. After any returned error, the caller must abort an answer that has begun.
func (e *Engine) Execute(ctx context.Context, ticket *query.Ticket, request Request, writer *Writer) (err error) {
	defer query.RecoverPanic(&err)
	statements, err := parseStatements(ticket, request)
	if err != nil {
		return err
	}
	request.Timeout = cmp.Or(request.Timeout, query.DefaultTimeout)
	ctx, cancel := context.WithTimeoutCause(ctx, request.Timeout, query.ErrTimeout)
	defer cancel()
	x := &execution{Engine: e, requestContext: ctx, request: request, ticket: ticket, now: e.service.Now(), pacer: e.service.NewOutputPacer(), memory: e.service.NewReservation()}
	defer x.memory.Release()
	defer x.pacer.Pause()
	writer.beforeSend = x.pacer.Pause
	var failure error
	for index, statement := range statements {
		writer.beginResult(index)
		if failure != nil {
			failure = errors.New("not executed")
		} else if failure = x.executeOnSnapshots(statement, writer); failure == nil {
			if err := writer.endResult(x.warnings); err != nil {
				return err
			}
			continue
		} else if !errors.Is(failure, query.ErrInvalid) && !errors.Is(failure, query.ErrLimit) {
			return failure
		}
		if !writer.replaceResult(failure) {
			return failure
		}
	}
	return writer.finish()
}

// executeOnSnapshots evaluates statement on one snapshot of each shard. Most statements take one read, so the shards hold their
// snapshots only once a second is needed. The statement then starts again, as it does after the loss of a snapshot.
func (x *execution) executeOnSnapshots(statement influxql.Statement, writer *Writer) error {
	x.mayAssumeTags = true
	for sessionCount := 1; ; sessionCount++ {
		err := x.executeStatement(statement, writer, sessionCount > 1)
		if errors.Is(err, errTagsUnproven) { // Nothing has been written.
			x.mayAssumeTags = false
			err = x.executeStatement(statement, writer, sessionCount > 1)
		}
		mayRestart := errors.Is(err, query.ErrSnapshotsNotHeld) || errors.Is(err, query.ErrSnapshotLost)
		if !mayRestart || sessionCount == maxSessionCount || !writer.restartResult() {
			return err
		}
	}
}

// detachSession returns an execution for reads of the schema, which see the current state of the shards.
func (x *execution) detachSession() *execution {
	detached := *x
	detached.ctx = x.requestContext
	return &detached
}

func (x *execution) executeStatement(statement influxql.Statement, writer *Writer, holdsSnapshots bool) error {
	x.memory.Release()
	x.warnings, x.listedTags = nil, map[*influxql.SelectStatement][]string{}
	x.ctx, x.session = x.service.OpenSession(x.requestContext)
	defer x.session.Close()
	if holdsSnapshots {
		x.session.HoldSnapshots()
	}
	switch statement := statement.(type) {
	case *influxql.SelectStatement:
		statement = statement.Clone() // Its compilation changes it.
		if err := x.expandWildcards(statement); err != nil {
			return err
		}
		compiled, err := x.compileSelection(statement, nil, row.AllTime)
		if err != nil {
			return err
		}
		writer.location = compiled.grid.location
		if err := compiled.writeResult(writer); err != nil || !compiled.hasAssumedTags || len(compiled.groups) > 0 {
			return err
		}
		return errTagsUnproven
	case *influxql.CreateDatabaseStatement:
		if statement.RetentionPolicyCreate {
			return newUnsupportedError("CREATE DATABASE with a retention policy")
		}
		return nil // A bucket exists once it is written.
	}
	x.session.HoldSnapshots() // A SHOW may send rows before its second read.
	return x.executeShow(statement, writer)
}

// prepareRead must precede each call of the service, because a goroutine must not wait for a read during its turn.
func (x *execution) prepareRead(selectors [][]*labels.Matcher, times row.TimeRange) query.Request {
	x.pacer.Pause()
	return query.Request{Selectors: selectors, Range: times, Timeout: x.request.Timeout, NeedsAllReadings: x.needsAllReadings}
}

// requireAllReadings runs read such that the shards refuse a range in which only rollups of a series are left.
func (x *execution) requireAllReadings(read func() error) error {
	defer func(previous bool) { x.needsAllReadings = previous }(x.needsAllReadings)
	x.needsAllReadings = true
	return read()
}

// prepareScan is prepareRead for a read whose cost grows with its range.
func (x *execution) prepareScan(selectors [][]*labels.Matcher, times row.TimeRange) (query.Request, error) {
	request := x.prepareRead(selectors, times)
	if times.Max == row.AllTime.Max {
		times.Max = x.now.UnixNano()
	}
	bounded := query.Request{Range: times}
	if x.hasLongRange || !bounded.HasLongRange() {
		return request, nil
	}
	x.hasLongRange = true
	return request, x.ticket.AdmitRange(x.ctx, bounded)
}

// chargeWork is where an evaluation is paced and canceled. A visitor of the service must not call it.
func (x *execution) chargeWork(valueCount int) error {
	if x.workCount += valueCount; x.workCount < workPerTurn {
		return nil
	}
	x.workCount = 0
	x.pacer.Pause()
	return x.pacer.Resume(x.ctx)
}

func (x *execution) addWarning(text string) {
	if !slices.Contains(x.warnings, text) {
		x.warnings = append(x.warnings, text)
	}
}

// invalidError is a query.ErrInvalid without that prefix, since clients match the start of InfluxDB's messages.
type invalidError string

func (e invalidError) Error() string { return string(e) }
func (invalidError) Unwrap() error   { return query.ErrInvalid }

func newInvalidError(message string, arguments ...any) error {
	return invalidError(fmt.Sprintf(message, arguments...))
}

func newUnsupportedError(feature string, arguments ...any) error {
	return newInvalidError(feature+" is not supported", arguments...)
}
