package aggregate

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// maxChunkMeans is the number of means from which a meanReader passes them on.
const maxChunkMeans = 2048

// meanReader turns a series into one float reading per time bucket: the mean, at the bucket's start.
// It reuses one Bucket, since a power curve has millions of steps with one reading each.
type meanReader struct {
	evaluator *Evaluator
	locator   bucketLocator
	visit     ChunkVisitor
	// isDirection selects the circular mean for each bucket whose readings can be angles.
	isDirection bool

	open   Bucket // Of the bucket that covers bounds.
	floats []float64
	bounds row.TimeRange

	timestamps []int64
	means      codec.Column
}

// readMeans visits the means of the readings that satisfy the conditions. Without conditions, it reads rollups.
func (m *meanReader) readMeans(reader *store.Reader, series catalog.Selection, visit ChunkVisitor) (err error) {
	e := m.evaluator
	m.visit, m.open, m.timestamps = visit, Bucket{}, m.timestamps[:0]
	m.means.Reset()
	if len(e.plan.aggregation.Conditions) > 0 {
		err = e.joiner.ReadSeries(reader, series, e.plan.Range, false, func(timestamps []int64, values *codec.Column) error {
			return m.addReadings(0, timestamps, values, 0, len(timestamps))
		})
	} else {
		statistics := functionDefinitions[FunctionMean].statistics
		if m.isDirection {
			statistics |= StatisticDirection | StatisticMin
		}
		err = reader.Scan(series, e.plan.Range, &store.Scanner{
			VisitReadings: m.addReadings, VisitRecords: m.addRecords, MaxWidth: e.scanner.MaxWidth,
			Omitted: statistics.listOmittedFields(),
		})
		if m.isDirection && errors.Is(err, store.ErrSplitsRollup) {
			return fmt.Errorf("%w, and %s must have been a direction when its readings expired", err, formatSeries(e.catalog, series))
		}
	}
	if err != nil {
		return err
	}
	m.closeBucket()
	return m.flushMeans(1)
}

func (m *meanReader) appendMean(kind row.Kind, bits uint64) {
	m.timestamps = append(m.timestamps, m.bounds.Min)
	m.means.Kinds, m.means.Bits = append(m.means.Kinds, kind), append(m.means.Bits, bits)
}

func (m *meanReader) closeBucket() {
	if m.open.Count == 0 {
		return
	}
	mean, isDefined := m.open.Mean(), true
	// Other quantities can have a direction's name, as azimuth_motor_power does.
	if least, greatest := m.open.Min.Float64(), m.open.Max.Float64(); m.isDirection && least != greatest && least >= -360 && greatest <= 360 {
		mean, isDefined = m.computeCircularMean()
	}
	if math.IsNaN(mean) {
		mean = math.NaN() // It must not look like a staleness marker.
	}
	if isDefined {
		m.appendMean(row.KindFloat64, math.Float64bits(mean))
	}
	m.open.Summary, m.open.SineSum, m.open.CosineSum = rollup.Summary{}, 0, 0
}

// computeCircularMean has no result if the directions cancel out. The mean of a sensor with negative angles is at most 180.
func (m *meanReader) computeCircularMean() (degrees float64, isDefined bool) {
	if degrees, isDefined = m.open.computeDirection(); degrees > 180 && m.open.Min.Float64() < 0 {
		degrees -= 360
	}
	return degrees, isDefined
}

func (m *meanReader) flushMeans(minCount int) error {
	if len(m.timestamps) < minCount {
		return nil
	}
	err := m.visit(m.timestamps, &m.means)
	m.timestamps = m.timestamps[:0]
	m.means.Reset()
	return err
}

func (m *meanReader) addReadings(_ row.FieldIndex, timestamps []int64, values *codec.Column, first, limit int) error {
	timestamps = timestamps[:limit]
	if m.isDirection {
		m.floats = values.AppendFloats(m.floats[:0])
	}
	for start := first; start < limit; {
		if m.open.Count == 0 || timestamps[start] > m.bounds.Max {
			m.closeBucket()
			m.bounds = m.locator.locate(timestamps[start])
			kind, bits := values.Kinds[start], values.Bits[start]
			if start+1 < limit && timestamps[start+1] > m.bounds.Max && kind.Type() == row.TypeFloat && rollup.IsNumeric(kind, bits) {
				m.appendMean(kind, bits)
				start++
				continue
			}
		}
		end := start + countThrough(timestamps[start:], m.bounds.Max)
		m.open.AddColumn(timestamps, values, start, end)
		for index := start; index < end && m.isDirection; index++ {
			if rollup.IsNumeric(values.Kinds[index], values.Bits[index]) {
				m.open.addDirection(m.floats[index])
			}
		}
		start = end
	}
	return cmp.Or(m.flushMeans(maxChunkMeans), m.evaluator.output.ChargeWork(limit-first))
}

// addRecords takes the leading records that each lie within one bucket.
func (m *meanReader) addRecords(_ row.FieldIndex, records []rollup.Record) (count int, err error) {
	for ; count < len(records); count++ {
		summary := &records[count].Summary
		if m.open.Count == 0 || summary.FirstTimestamp > m.bounds.Max {
			m.closeBucket()
			m.bounds = m.locator.locate(summary.FirstTimestamp)
			if m.locator.Calendar != CalendarNone && m.evaluator.splitsRollup(m.bounds) {
				return count, m.evaluator.floors.ReportSplitRollup()
			}
		}
		if summary.LastTimestamp > m.bounds.Max || m.isDirection && !records[count].HasDirections {
			break
		}
		m.open.MergeExtremes(summary)
		m.open.SineSum += records[count].SineSum
		m.open.CosineSum += records[count].CosineSum
	}
	return count, cmp.Or(m.flushMeans(maxChunkMeans), m.evaluator.output.ChargeWork(BucketCost*count))
}
