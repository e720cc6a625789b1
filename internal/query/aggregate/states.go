package aggregate

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"strconv"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// StateLabel holds the value whose time a group counts.
const StateLabel = "_state"

// maxStateBytes bounds a string that becomes the value of StateLabel.
const maxStateBytes = 4096

// stateCounter turns the readings of a series into intervals of one state, and those into buckets.
type stateCounter struct {
	*Evaluator
	series catalog.Selection

	// The current interval: its state, and the timestamps of its first and its last reading.
	isInState   bool
	state       []byte
	first, last int64

	events      map[eventKey][]interval // Of the current shard.
	eventBytes  int
	eventMemory peakReservation

	text, key []byte // Scratch memory.
	bucket    [1]Bucket
}

// interval is the half-open time [start, end).
type interval struct{ start, end int64 }

// countSeries outputs the time in each state. A state holds until the next reading or for MaxGap, and never past now.
func (c *stateCounter) countSeries(series catalog.Selection, times row.TimeRange) error {
	c.series, c.isInState = series, false
	times.Max = min(times.Max, c.plan.now)
	// Conditions need every reading. Below the floor, records do not say whether they leave out strings.
	scanned := segment.NoTime
	if floor := c.snapshot.Floors().Readings; len(c.plan.aggregation.Conditions) == 0 {
		scanned, times = segment.Intersect(times, segment.From(floor)), segment.Intersect(times, segment.Before(floor))
	}
	var err error
	if times.Min <= times.Max {
		err = c.joiner.ReadSeries(c.reader, series, times, true, c.addReadings)
	}
	if err == nil && scanned.Min <= scanned.Max {
		err = c.reader.Scan(series, scanned, &store.Scanner{
			VisitReadings: c.addScannedReadings, VisitRecords: c.addConstantRecords,
			MaxWidth: segment.Day, Omitted: rollup.FieldM2 | rollup.FieldDirections, NeedsStrings: true,
		})
	}
	if err != nil {
		return err
	}
	return c.endState(math.MaxInt64)
}

// addConstantRecords consumes the leading records that stand for one run of a state, or for staleness markers.
func (c *stateCounter) addConstantRecords(_ row.FieldIndex, records []rollup.Record) (count int, err error) {
	for ; count < len(records) && err == nil; count++ {
		record, isState := &records[count], false
		if !record.IsTerminator {
			if !isOneRun(record, int64(c.plan.aggregation.MaxGap)) {
				break
			}
			isState, err = c.formatState(record.First.Value())
		}
		if err == nil {
			err = c.addRun(isState, record.FirstTimestamp, record.LastTimestamp)
		}
	}
	return count, cmp.Or(err, c.output.ChargeWork(BucketCost*count))
}

// isOneRun reports whether the readings of record are equal, with neither a staleness marker nor more than maxGap between them.
// The extrema ignore a NaN, which shows in the sum.
func isOneRun(record *rollup.Record, maxGap int64) bool {
	return record.Min.Value().Equal(record.Max.Value()) && !math.IsNaN(record.Sum) &&
		record.HasIntegrals && record.LongestGap <= maxGap && record.LinearUncovered == 0
}

func (c *stateCounter) addScannedReadings(_ row.FieldIndex, timestamps []int64, values *codec.Column, start, end int) error {
	return c.addReadings(timestamps[start:end], &codec.Column{Kinds: values.Kinds[start:end], Bits: values.Bits[start:end], Text: values.Text})
}

func (c *stateCounter) addReadings(timestamps []int64, values *codec.Column) error {
	maxGap := uint64(c.plan.aggregation.MaxGap)
	kinds, bits := values.Kinds[:len(timestamps)], values.Bits[:len(timestamps)]
	for start := 0; start < len(timestamps); {
		end := start + 1
		for end < len(timestamps) && bits[end] == bits[start] && kinds[end] == kinds[start] && uint64(timestamps[end]-timestamps[end-1]) <= maxGap {
			end++
		}
		isState, err := c.formatState(values.Value(start))
		if err == nil {
			err = c.addRun(isState, timestamps[start], timestamps[end-1])
		}
		if err != nil {
			return err
		}
		start = end
	}
	return c.output.ChargeWork(len(timestamps))
}

// addRun adds readings from first to last without a gap, which have the state c.text if isState.
func (c *stateCounter) addRun(isState bool, first, last int64) error {
	if !isState || !c.isInState || !bytes.Equal(c.text, c.state) || uint64(first-c.last) > uint64(c.plan.aggregation.MaxGap) {
		if err := c.endState(first); err != nil {
			return err
		}
		c.isInState, c.first, c.state = isState, first, append(c.state[:0], c.text...)
	}
	c.last = last
	return nil
}

// formatState sets c.text to the name of a value's state. A NaN, such as a staleness marker, is no state.
// A float that is a whole number counts as that integer, since many writers send only floats.
func (c *stateCounter) formatState(value row.Value) (isState bool, err error) {
	switch value.Type() {
	case row.TypeString:
		if len(value.Text) > maxStateBytes {
			return false, fmt.Errorf("%w: %s has a state of %d bytes, expected at most %d", ErrLimit, formatSeries(c.catalog, c.series), len(value.Text), maxStateBytes)
		}
		c.text = append(c.text[:0], value.Text...)
	case row.TypeBool:
		c.text = strconv.AppendBool(c.text[:0], value.Bits != 0)
	case row.TypeInt:
		c.text = strconv.AppendInt(c.text[:0], int64(value.Bits), 10)
	case row.TypeUint:
		c.text = strconv.AppendUint(c.text[:0], value.Bits, 10)
	default:
		number := value.Float64()
		if math.IsNaN(number) {
			return false, nil
		}
		if number != math.Trunc(number) || math.Abs(number) >= 1<<63 {
			return false, fmt.Errorf("%w: %s has the value %v, but a state is an integer, a boolean or a string", ErrInvalid, formatSeries(c.catalog, c.series), number)
		}
		c.text = strconv.AppendInt(c.text[:0], int64(number), 10)
	}
	return true, nil
}

// endState outputs the current interval, which ends at the timestamp next at the latest.
func (c *stateCounter) endState(next int64) error {
	if !c.isInState {
		return nil
	}
	c.isInState = false
	if err := c.buildKey(c.state); err != nil {
		return err
	}
	return c.writeInterval(c.key, c.groupName, interval{c.first, min(next, AddClamped(c.last, int64(c.plan.aggregation.MaxGap)))})
}

// buildKey sets c.key to the key of the current group with the label of state.
func (c *stateCounter) buildKey(state []byte) error {
	following := c.groupKey
	for name, _, rest, ok := row.CutLabel(following); ok && string(name) <= StateLabel; name, _, rest, ok = row.CutLabel(rest) {
		if string(name) == StateLabel {
			return fmt.Errorf("%w: %s already has the label %s; omit it with group_by", ErrInvalid, formatSeries(c.catalog, c.series), StateLabel)
		}
		following = rest
	}
	c.key = append(c.key[:0], c.groupKey[:len(c.groupKey)-len(following)]...)
	c.key = append(row.AppendLabel(c.key, []byte(StateLabel), state), following...)
	return nil
}

// writeInterval adds one entry to the bucket in which times starts, and spreads the time over its buckets.
func (c *stateCounter) writeInterval(key, name []byte, times interval) error {
	whole := c.plan.Range
	end := min(times.end, c.plan.now)
	for first := max(times.start, whole.Min); first <= whole.Max && (first < end || first == times.start); {
		bounds := c.locator.locate(first)
		bucket := &c.bucket[0]
		*bucket = Bucket{Start: c.labelBucket(bounds)}
		if first == times.start {
			bucket.Count = 1
		}
		next := min(end, AddClamped(min(bounds.Max, whole.Max), 1))
		bucket.CoveredNanoseconds = float64(uint64(next - first))
		if err := c.output.WriteGroup(key, name, c.bucket[:]); err != nil {
			return err
		}
		if err := c.output.ChargeWork(4 * BucketCost); err != nil || next == end {
			return err
		}
		first = next
	}
	return nil
}
