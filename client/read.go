package client

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/juniper-grid/sensorlog/internal/api/compactanswer"
)

// Query selects readings.
type Query struct {
	// Selectors are Prometheus selectors, such as power{turbine="t00412"}. The result is their union.
	Selectors []string
	// The range is [Start, End). A zero time leaves that side open.
	Start, End time.Time
	// AllowStale permits follower reads, which need no majority but may miss recent writes.
	AllowStale bool
	// Where keeps the readings at whose time other sensors of the turbine satisfy all these comparisons, such as "status == 0". Latest refuses it.
	Where []string
	// MaxGap is the longest time that one reading covers: in Where, in bins, in states and in the time-weighted functions.
	MaxGap time.Duration
}

// Labels identify a series: __name__ is its field, then _measurement, _bucket and the
// tags. Consecutive results of one series share the map, so do not modify it.
type Labels = map[string]string

// Reading is one stored value.
type Reading struct {
	Labels Labels
	Time   time.Time
	Value  any // float64, int64, uint64, bool or string.
}

// Readings streams every selected reading, series by series in ascending time. An error ends the sequence.
func (c *Client) Readings(ctx context.Context, query Query) iter.Seq2[Reading, error] {
	return streamRecords(ctx, c, "/api/v1/readings", query.encode(), decodeReading)
}

// Latest streams the newest reading of each selected series. An error ends the sequence.
func (c *Client) Latest(ctx context.Context, query Query) iter.Seq2[Reading, error] {
	if query.End.IsZero() { // The node's default is 10 minutes from now.
		query.End = maxTime.Add(time.Nanosecond)
	}
	form := query.encode()
	form.Set("format", "compact")
	return func(yield func(Reading, error) bool) {
		for reading, err := range streamResults(ctx, c, "/api/v1/latest", form, readCompactAnswer) {
			if refusal, isAnswered := errors.AsType[*StatusError](err); isAnswered && refusal.StatusCode == http.StatusBadRequest && strings.Contains(refusal.Message, "unknown format") {
				streamRecords(ctx, c, "/api/v1/latest", query.encode(), decodeReading)(yield) // The node runs release 0.5.0 or older.
				return
			}
			if !yield(reading, err) {
				return
			}
		}
	}
}

// readCompactAnswer calls visit for each reading, until it returns false.
func readCompactAnswer(body io.Reader, visit func(Reading) bool) error {
	for reading, err := range compactanswer.Read(body) {
		if err != nil || !visit(Reading{reading.Labels, time.Unix(0, reading.Timestamp), reading.Value}) {
			return err
		}
	}
	return nil
}

// Aggregation describes the buckets of Client.Aggregate.
type Aggregation struct {
	// Step is the length of a bucket, in whole milliseconds. 0 gives one bucket.
	Step time.Duration
	// Functions names the results, such as count, sum, min, max, mean, stddev, first, last and p99.9.
	Functions []string
	// GroupBy, unless nil, combines the series that agree on these labels.
	GroupBy []string
	// BinBy, unless empty, names a sensor whose bins of BinWidth replace the time buckets. With a Step, the means of each step are binned.
	BinBy    string
	BinWidth float64
	// OrderBy names a function by which the series ascend, such as "mean", or descend, such as "-mean". Limit, unless 0, keeps the first ones.
	OrderBy string
	Limit   int
}

// Bucket is one non-empty bucket of a series or group.
type Bucket struct {
	Labels Labels
	Start  time.Time
	Values []float64 // One per function; NaN where it has no result. A boolean is 0 or 1.
	Bin    float64   // With Aggregation.BinBy, the center of the bin, in place of Start.
}

// Aggregate streams buckets, series by series in ascending time. An error ends the sequence.
func (c *Client) Aggregate(ctx context.Context, query Query, aggregation Aggregation) iter.Seq2[Bucket, error] {
	form := query.encode()
	form.Set("functions", strings.Join(aggregation.Functions, ","))
	Bucketing{Step: aggregation.Step, GroupBy: aggregation.GroupBy}.addTo(form)
	setUnlessEmpty(form, "bin_by", aggregation.BinBy)
	setUnlessEmpty(form, "order_by", aggregation.OrderBy)
	if aggregation.BinWidth != 0 {
		form.Set("bin_width", strconv.FormatFloat(aggregation.BinWidth, 'g', -1, 64))
	}
	if aggregation.Limit != 0 {
		form.Set("limit", strconv.Itoa(aggregation.Limit))
	}
	return streamRecords(ctx, c, "/api/v1/aggregate", form, decodeBucket)
}

func (q Query) encode() url.Values {
	form := url.Values{"match[]": q.Selectors, "format": {"csv"}, "where": q.Where}
	if q.MaxGap != 0 {
		form.Set("max_gap", formatDuration(q.MaxGap))
	}
	if !q.Start.IsZero() {
		form.Set("start", q.Start.UTC().Format(time.RFC3339Nano))
	}
	if !q.End.IsZero() {
		form.Set("end", q.End.UTC().Format(time.RFC3339Nano))
	}
	if q.AllowStale {
		form.Set("consistency", "follower")
	}
	return form
}

// record is one CSV line. cells are those after the timestamp.
type record struct {
	labels Labels
	time   time.Time
	bin    float64
	cells  []string
}

func decodeReading(line record) (reading Reading, err error) {
	if len(line.cells) != 2 {
		return reading, fmt.Errorf("received %d columns after the timestamp, expected value and type", len(line.cells))
	}
	reading = Reading{Labels: line.labels, Time: line.time}
	switch text := decodeCell(line.cells[0]); line.cells[1] {
	case "float":
		reading.Value, err = compactanswer.ParseFloat(text)
	case "int":
		reading.Value, err = strconv.ParseInt(text, 10, 64)
	case "uint":
		reading.Value, err = strconv.ParseUint(text, 10, 64)
	case "bool":
		reading.Value, err = strconv.ParseBool(text)
	case "string":
		reading.Value = text
	default:
		err = fmt.Errorf("received a value of the unknown type %q", line.cells[1])
	}
	return reading, err
}

func decodeBucket(line record) (bucket Bucket, err error) {
	bucket = Bucket{Labels: line.labels, Start: line.time, Bin: line.bin, Values: make([]float64, len(line.cells))}
	for index, cell := range line.cells {
		switch cell {
		case "":
			bucket.Values[index] = math.NaN()
		case "false":
		case "true":
			bucket.Values[index] = 1
		default:
			bucket.Values[index], err = compactanswer.ParseFloat(decodeCell(cell))
			if err != nil {
				return bucket, err
			}
		}
	}
	return bucket, nil
}

// maxReadAttempts, with the backoff between them, outlasts an election.
const maxReadAttempts = 8

// streamRecords is streamResults for a CSV answer.
func streamRecords[Result any](ctx context.Context, c *Client, path string, form url.Values, decode func(record) (Result, error)) iter.Seq2[Result, error] {
	return streamResults(ctx, c, path, form, func(body io.Reader, visit func(Result) bool) error {
		return readRecords(body, func(line record) (bool, error) {
			result, err := decode(line)
			return err == nil && visit(result), err
		})
	})
}

// streamResults retries a read until its first result arrives. Later, a retry could repeat results.
func streamResults[Result any](ctx context.Context, c *Client, path string, form url.Values, read func(io.Reader, func(Result) bool) error) iter.Seq2[Result, error] {
	request := call{path: path, contentType: "application/x-www-form-urlencoded", body: []byte(form.Encode()), isRead: true}
	return func(yield func(Result, error) bool) {
		var target *node
		for attempt, hasStarted := 1, false; ; attempt++ {
			err := c.cluster.prepareRead(ctx)
			if err == nil {
				target = c.cluster.selectNode(target)
				err = c.cluster.call(ctx, target, request, func(body io.Reader) error {
					return read(body, func(result Result) bool {
						hasStarted = true
						return yield(result, nil)
					})
				})
			}
			if err == nil {
				return
			}
			refusal, isAnswered := errors.AsType[*StatusError](err)
			isFinal := hasStarted || attempt == maxReadAttempts || (isAnswered && !refusal.isGatewayFailure())
			isRetried := !isFinal && waitBeforeRetry(ctx, attempt)
			if !isRetried {
				var zero Result
				yield(zero, errors.Join(err, ctx.Err()))
				return
			}
		}
	}
}

// isGatewayFailure reports whether another node may answer the read. A node's own 504 means that the query has used up its time.
func (e *StatusError) isGatewayFailure() bool {
	return e.StatusCode == http.StatusServiceUnavailable || e.StatusCode == http.StatusBadGateway || e.StatusCode == http.StatusGatewayTimeout && e.Code == ""
}

// prepareRead selects the cluster if there is a choice, so that the answer of another one is recognized.
func (c *cluster) prepareRead(ctx context.Context) error {
	if len(c.seeds) == 1 {
		return nil
	}
	_, err := c.openSession(ctx)
	if errors.Is(err, errUndecidedCluster) || ctx.Err() != nil {
		return err
	}
	return nil // The read reports other failures itself.
}

// readRecords calls visit for each line of a CSV answer, until it returns false.
func readRecords(body io.Reader, visit func(record) (bool, error)) error {
	reader := csv.NewReader(carriageReturnHider{body})
	header, err := reader.Read()
	if err != nil {
		return fmt.Errorf("reading the header of the answer: %w", err)
	}
	labelCount, hasBins := findPositionColumn(header)
	if labelCount < 0 {
		return fmt.Errorf("the answer has the columns %.200q, expected a timestamp", header)
	}
	var labels Labels
	var labelCells []string
	for {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if labels == nil || !slices.Equal(labelCells, cells[:labelCount]) {
			labels = Labels{}
			labelCells = cells[:labelCount]
			for index, cell := range labelCells {
				if cell != "" {
					labels[strings.TrimPrefix(decodeCell(header[index]), "label:")] = decodeCell(cell)
				}
			}
		}
		line := record{labels: labels, cells: cells[labelCount+1:]}
		if hasBins {
			line.bin, err = strconv.ParseFloat(cells[labelCount], 64)
		} else {
			var nanoseconds int64
			nanoseconds, err = strconv.ParseInt(cells[labelCount], 10, 64)
			line.time = time.Unix(0, nanoseconds)
		}
		if err != nil {
			return err
		}
		proceed, err := visit(line)
		if !proceed {
			return err
		}
	}
}

// carriageReturnHider replaces each carriage return with a byte that UTF-8 never uses,
// because encoding/csv drops one that precedes a newline in a quoted cell.
type carriageReturnHider struct{ io.Reader }

func (h carriageReturnHider) Read(buffer []byte) (int, error) {
	count, err := h.Reader.Read(buffer)
	for index, character := range buffer[:count] {
		if character == '\r' {
			buffer[index] = 0xff
		}
	}
	return count, err
}

// decodeCell undoes carriageReturnHider, and the apostrophe that keeps text from being a spreadsheet formula.
func decodeCell(cell string) string {
	return strings.ReplaceAll(strings.TrimPrefix(cell, "'"), "\xff", "\r")
}
