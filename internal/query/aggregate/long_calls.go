package aggregate

import (
	"math"

	"github.com/prometheus/prometheus/promql"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// A window with too many readings to hold is long. Its series is read again, in bounded memory (journal/promql-long-windows.md).
const (
	// maxWindowPoints covers a day at 2 Hz.
	maxWindowPoints = 200_000
	// minEstimatePoints is the number of points from which their density predicts the size of their window.
	minEstimatePoints = 2048
)

// A longFunction evaluates a Call on the windows of one series, in ascending order.
type longFunction interface {
	// resetSeries precedes the first window of a series.
	resetSeries()
	// evaluateWindow returns the result for the milliseconds (start, end].
	evaluateWindow(start, end int64) (result float64, isDefined bool, err error)
}

// isWindowLong predicts whether the first window that has not been evaluated is long. Either answer gives the right result.
func (e *callEvaluator) isWindowLong() bool {
	points := e.points[e.start:]
	if len(points) < minEstimatePoints {
		return false
	}
	density := float64(len(points)) / float64(points[len(points)-1].T-points[0].T+1)
	return density*float64(e.plan.windows.computeEnd(e.nextIndex)-points[0].T+1) > maxWindowPoints
}

// evaluateLongWindows emits the results of the current series' remaining windows.
func (e *callEvaluator) evaluateLongWindows() error {
	windows := &e.plan.windows
	switch {
	case e.longFunction != nil:
	case windows.Call.Name == "quantile_over_time" || windows.Call.Name == "mad_over_time":
		e.longFunction = newRankFunction(e)
	default:
		e.longFunction = &runFunction{callEvaluator: e}
	}
	e.longFunction.resetSeries()
	for index := e.nextIndex; index < windows.Count; index++ {
		end := windows.computeEnd(index)
		result, isDefined, err := e.longFunction.evaluateWindow(end-windows.Length, end)
		if isDefined && err == nil {
			err = e.emitValue(end, makeFloat(result))
		}
		if err != nil {
			return err
		}
		if err := e.output.ChargeWork(BucketCost); err != nil {
			return err
		}
	}
	return nil
}

// scanPoints visits the points of the current series in the milliseconds (start, end], in non-empty ascending chunks, which visit may change.
func (e *callEvaluator) scanPoints(start, end int64, visit func([]promql.FPoint) error) error {
	if e.nestedReader == nil {
		e.nestedReader = e.reader.NewSibling()
	}
	e.points, e.start = e.points[:0], 0
	selection := catalog.Selection{Source: e.source, Fields: []row.FieldIndex{e.field}}
	err := e.nestedReader.Read(selection, convertWindow(start, end), func(_ row.FieldIndex, timestamps []int64, values *codec.Column) error {
		if err := e.appendPoints(timestamps, values, 0, len(timestamps)); err != nil {
			return err
		}
		if last := len(e.points) - 1; last > 0 { // The next chunk may replace the last point.
			if err := visit(e.points[:last]); err != nil {
				return err
			}
			e.points = append(e.points[:0], e.points[last])
		}
		return e.output.ChargeWork(len(timestamps))
	})
	if err != nil || len(e.points) == 0 {
		return err
	}
	return visit(e.points)
}

// noWindow is less than the start and the end of every window.
const noWindow = math.MinInt64
